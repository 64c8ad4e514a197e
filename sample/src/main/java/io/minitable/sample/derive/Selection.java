package io.minitable.sample.derive;

import io.minitable.sample.block.Bitmaps;
import io.minitable.sample.block.Block;
import java.util.stream.IntStream;

/** The rows that a loop visits, in order: those that are wanted, or all of them if listing those would cost more. */
final class Selection {
    private static final int[] ALL_ROWS = IntStream.range(0, Block.MAX_ROWS).toArray();

    final int rowCount;
    final long[] wanted;

    /** Its first {@link #count} are the rows. */
    final int[] rows;

    final int count;

    Selection(int rowCount, long[] wanted) {
        boolean isDense = rowCount <= ALL_ROWS.length && 2 * Bitmaps.count(wanted) > rowCount;
        this.rowCount = rowCount;
        this.wanted = wanted;
        this.rows = isDense ? ALL_ROWS : Bitmaps.rows(wanted);
        this.count = isDense ? rowCount : rows.length;
    }

    /** Whether a row was asked for. The inputs at any other may be nonsense. */
    boolean wants(int position) {
        return Bitmaps.get(wanted, rows[position]);
    }
}
