package io.minitable.vector.scan;

import io.minitable.vector.block.IntegerColumn;
import io.minitable.vector.block.Nulls;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.simd.Packing;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The least and the greatest time in each stretch of 256 rows of a block whose times mostly follow its keys, as under the key
 * {@code (tenant, event_id)}. The end of a window then lies in a few stretches, and only those are read. It never changes.
 *
 * <p>Making it costs one scan of the column, where a {@link TimeIndex} costs ten and takes thirty times the memory.
 */
final class StretchBounds implements TimeIndexes.Finder {
    private static final int WORDS = 4;
    private static final int ROWS = WORDS * Long.SIZE;

    /** A time lies within the bounds of at most one stretch in so many, on average. */
    private static final int MIN_GAIN = 8;

    /** A stretch of NULLs has its least above its greatest. */
    private final long[] least;

    private final long[] greatest;

    private StretchBounds(int stretches) {
        this.least = Heap.longs(stretches);
        this.greatest = Heap.longs(stretches);
    }

    /** Null if the stretches overlap too much, which shows after an eighth of a block in no order. */
    static @Nullable StretchBounds of(IntegerColumn times) {
        var bounds = new StretchBounds(Math.ceilDiv(times.rowCount(), ROWS));
        double spansLeft = ((double) times.max() - (double) times.min()) * bounds.least.length / MIN_GAIN;
        long[] values = new long[ROWS];
        for (int stretch = 0; stretch < bounds.least.length && spansLeft >= 0; stretch++) {
            int count = Math.min(ROWS, times.rowCount() - stretch * ROWS);
            times.read(stretch * ROWS, count, values);
            bounds.set(stretch, values, withoutNulls(values, count, times.nulls(), stretch * WORDS));
            spansLeft -= Math.max(0, (double) bounds.greatest[stretch] - (double) bounds.least[stretch]);
        }
        return spansLeft >= 0 ? bounds : null;
    }

    /** Moves the values that are not NULL to the front, and says how many they are. */
    private static int withoutNulls(long[] values, int count, Nulls nulls, int firstWord) {
        if (!nulls.any()) {
            return count;
        }
        int kept = 0;
        for (int from = 0; from < count; from += Long.SIZE) {
            long present = ~nulls.word(firstWord + from / Long.SIZE) & (-1L >>> Math.max(0, from + Long.SIZE - count));
            Packing.pack(values, from, present, kept);
            kept += Long.bitCount(present);
        }
        return kept;
    }

    private void set(int stretch, long[] values, int count) {
        long low = Long.MAX_VALUE;
        long high = Long.MIN_VALUE;
        for (int i = 0; i < count; i++) {
            low = Math.min(low, values[i]);
            high = Math.max(high, values[i]);
        }
        least[stretch] = low;
        greatest[stretch] = high;
    }

    @Override
    public void keep(Selection rows, IntegerColumn times, ValueSet set, Condition scanned) {
        var doubtful = new Selection();
        for (int from = 0, to = 0; from < rows.size; from = to) {
            int stretch = rows.words[from] / WORDS;
            while (to < rows.size && rows.words[to] / WORDS == stretch) {
                to++;
            }
            if (least[stretch] > greatest[stretch] || !set.hasAny(least[stretch], greatest[stretch])) {
                Arrays.fill(rows.bits, from, to, 0);
            } else if (!set.hasAll(least[stretch], greatest[stretch])) {
                doubtful.copy(rows, from, to);
                scanned.keep(doubtful);
                System.arraycopy(doubtful.bits, 0, rows.bits, from, to - from);
            }
        }
        rows.changed();
    }

    @Override
    public int sizeBytes() {
        return 2 * Long.BYTES * least.length;
    }
}
