package io.minitable.vector.block;

import io.minitable.vector.heap.Heap;
import java.util.Arrays;

/**
 * A block's rows, sorted into <i>periods</i> of equal length by their commit timestamps. So the rows on either side of a timestamp are found
 * by reading only those of its own period. It never changes.
 */
final class CommitOrder {
    private static final int ROWS_A_PERIOD = 16;

    private final IntegerColumn commits;

    /** A period is 2 to this power long. */
    private final int shift;

    private final char[] rows;

    /** Where each period's rows begin, and where the last one's end. */
    private final char[] starts;

    CommitOrder(IntegerColumn commits) {
        int count = commits.rowCount();
        int periodBits = Integer.SIZE - Integer.numberOfLeadingZeros(count / (2 * ROWS_A_PERIOD) + 1);
        this.commits = commits;
        this.shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(commits.max() - commits.min()) - periodBits);
        this.rows = Heap.chars(count);
        this.starts = Heap.chars(periodOf(commits.max()) + 2);
        long[] times = Heap.longs(count);
        commits.read(0, count, times);
        for (long time : times) {
            starts[periodOf(time)]++;
        }
        for (int period = 1; period < starts.length; period++) {
            starts[period] = (char) (starts[period] + starts[period - 1]);
        }
        for (int row = count - 1; row >= 0; row--) {
            rows[--starts[periodOf(times[row])]] = (char) row;
        }
    }

    /** Of a timestamp from the block's first commit to its last, as in all the methods here. */
    int periodOf(long timestamp) {
        return (int) ((timestamp - commits.min()) >>> shift);
    }

    /** The rows of a timestamp's own period that were committed after it, or else up to it. */
    int[] besides(long timestamp, boolean isAfter) {
        int first = starts[periodOf(timestamp)];
        int[] found = Heap.ints(starts[periodOf(timestamp) + 1] - first);
        Arrays.setAll(found, i -> rows[first + i]);
        long[] times = Heap.longs(found.length);
        commits.gather(found, 0, found.length, times);
        int count = 0;
        for (int i = 0; i < found.length; i++) {
            if (times[i] > timestamp == isAfter) {
                found[count++] = found[i];
            }
        }
        return Heap.copyOf(found, count);
    }

    void clearUpTo(long timestamp, long[] bitmap) {
        clear(0, starts[periodOf(timestamp)], besides(timestamp, false), bitmap);
    }

    void clearAfter(long timestamp, long[] bitmap) {
        clear(starts[periodOf(timestamp) + 1], rows.length, besides(timestamp, true), bitmap);
    }

    private void clear(int from, int to, int[] others, long[] bitmap) {
        for (int i = from; i < to; i++) {
            Bitmaps.clear(bitmap, rows[i]);
        }
        for (int row : others) {
            Bitmaps.clear(bitmap, row);
        }
    }

    /** For each period, the sum of the values of the rows in all the later ones. */
    long[] sumsAfterPeriods(long[] valuesByRow) {
        long[] sums = Heap.longs(starts.length - 1);
        for (int period = sums.length - 1; period > 0; period--) {
            long sum = sums[period];
            for (int i = starts[period]; i < starts[period + 1]; i++) {
                sum += valuesByRow[rows[i]];
            }
            sums[period - 1] = sum;
        }
        return sums;
    }
}
