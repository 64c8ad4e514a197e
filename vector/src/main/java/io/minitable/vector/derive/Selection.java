package io.minitable.vector.derive;

import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.Block;
import java.util.stream.IntStream;

/** The rows that a loop visits, in order: those that are wanted, or all of them if listing those would cost more. */
final class Selection {
    static final int[] ALL_ROWS = IntStream.range(0, Block.MAX_ROWS).toArray();

    final int rowCount;
    final long[] wanted;

    /** Its first {@link #count} are the rows. */
    final int[] rows;

    final int count;

    /** Whether each row is at its own position. */
    final boolean isDense;

    Selection(int rowCount, long[] wanted) {
        this.isDense = 2 * Bitmaps.count(wanted) > rowCount;
        this.rowCount = rowCount;
        this.wanted = wanted;
        this.rows = isDense ? ALL_ROWS : Bitmaps.rows(wanted);
        this.count = isDense ? rowCount : rows.length;
    }

    /** Whether these are the rows of a dense selection. */
    @SuppressWarnings("ReferenceEquality")
    static boolean isAll(int[] rows) {
        return rows == ALL_ROWS;
    }

    /** A bitmap of the wanted rows at whose positions the array has another value than this. None is negative. */
    long[] wantedExcept(int[] byPosition, int value) {
        long[] kept = Bitmaps.none(rowCount);
        for (int i = 0; !isDense && i < count; i++) {
            kept[rows[i] >>> 6] |= (byPosition[i] == value ? 0L : 1L) << rows[i];
        }
        for (int word = 0; isDense && word < kept.length; word++) {
            long bits = 0;
            for (int row = word * Long.SIZE, end = Math.min(count, row + Long.SIZE); row < end; row++) {
                bits |= (long) (-(byPosition[row] ^ value) >>> 31) << row;
            }
            kept[word] = bits & wanted[word];
        }
        return kept;
    }

    /** Whether a row was asked for. The inputs at any other may be nonsense. */
    boolean wants(int position) {
        return Bitmaps.get(wanted, rows[position]);
    }
}
