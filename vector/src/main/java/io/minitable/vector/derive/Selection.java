package io.minitable.vector.derive;

import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.Nulls;
import io.minitable.vector.simd.Ranges;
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
        for (int word = 0, from = 0; word < kept.length; word++) {
            int to = isDense ? Math.min(count, from + Long.SIZE) : from + Long.bitCount(wanted[word]);
            long others = ~Ranges.equal(byPosition, from, to, value);
            kept[word] = isDense ? others & wanted[word] : Long.expand(others, wanted[word]);
            from = to;
        }
        return kept;
    }

    /** Writes a value at the positions of the wanted rows that are NULL. */
    void fillNulls(Nulls nulls, int[] byPosition, int value) {
        for (int word = 0, from = 0; nulls.any() && word < wanted.length; word++) {
            long visited = isDense ? -1 : wanted[word];
            for (long left = Long.compress(nulls.word(word) & wanted[word], visited); left != 0; left &= left - 1) {
                byPosition[from + Long.numberOfTrailingZeros(left)] = value;
            }
            from += Long.bitCount(visited);
        }
    }

    /** Whether a row was asked for. The inputs at any other may be nonsense. */
    boolean wants(int position) {
        return Bitmaps.get(wanted, rows[position]);
    }
}
