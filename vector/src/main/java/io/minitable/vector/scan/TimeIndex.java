package io.minitable.vector.scan;

import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.IntegerColumn;
import io.minitable.vector.heap.Heap;
import org.jspecify.annotations.Nullable;

/**
 * A block's rows in order of the leading 24 bits of their times, less the least. The first 12 of those are a row's bucket. The
 * greatest time is less than 2 to the 63rd after the least. It never changes.
 *
 * <p>With a period, the times are taken modulo that. So the rows whose age in days is about to rise lie side by side.
 */
final class TimeIndex implements TimeIndexes.Finder {
    private static final int DIGIT_BITS = 12;
    private static final int BUCKETS = 1 << DIGIT_BITS;

    private final long period;
    private final long min;
    private final long max;
    private final int shift;
    private final char[] starts;
    private final char[] rows;

    TimeIndex(IntegerColumn times, long period) {
        this.period = period;
        min = period == 0 ? times.min() : 0;
        max = period == 0 ? times.max() : period - 1;
        shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(max - min) - 2 * DIGIT_BITS);
        int[] bits = leadingBitsOfRows(times);
        char[] lowStarts = startsOf(bits, 0);
        starts = startsOf(bits, DIGIT_BITS);
        // Two stable sorts by counting. Each moves its starts on by one digit, to where they belong.
        int[] byLowDigit = Heap.ints(bits.length);
        for (int row = 0; row < bits.length; row++) {
            byLowDigit[lowStarts[(bits[row] & (BUCKETS - 1)) + 1]++] =
                    (bits[row] >>> DIGIT_BITS) << Character.SIZE | row;
        }
        rows = Heap.chars(bits.length);
        for (int entry : byLowDigit) {
            rows[starts[(entry >>> Character.SIZE) + 1]++] = (char) entry;
        }
    }

    private int[] leadingBitsOfRows(IntegerColumn times) {
        int[] bits = Heap.ints(times.rowCount());
        long[] batch = new long[Selection.BATCH_ROWS];
        for (int from = 0; from < bits.length; from += batch.length) {
            int count = Math.min(batch.length, bits.length - from);
            times.read(from, count, batch);
            for (int i = 0; i < count; i++) {
                bits[from + i] = (int) leadingBits(reduced(batch[i]));
            }
        }
        return bits;
    }

    /** For each value of a digit, and for one more, how many rows have a lower one. That stands one place late. */
    private static char[] startsOf(int[] bits, int digitShift) {
        char[] starts = new char[BUCKETS + 2];
        for (int each : bits) {
            starts[((each >>> digitShift) & (BUCKETS - 1)) + 2]++;
        }
        for (int digit = 1; digit < starts.length; digit++) {
            starts[digit] = (char) (starts[digit] + starts[digit - 1]);
        }
        return starts;
    }

    /** Every panel probes the same few rows, and values that are gathered come from a cache. */
    private long timeOf(IntegerColumn times, int row) {
        long[] time = new long[1];
        times.gather(new int[] {row}, 0, 1, time);
        return reduced(time[0]);
    }

    private long reduced(long time) {
        return period == 0 ? time : Math.floorMod(time, period);
    }

    private long leadingBits(long time) {
        return (time - min) >>> shift;
    }

    /** How many rows have leading bits below these. */
    private int rank(IntegerColumn times, long bits) {
        int bucket = (int) (bits >>> DIGIT_BITS);
        if (bucket == BUCKETS) {
            return rows.length;
        }
        int low = starts[bucket];
        int high = starts[bucket + 1];
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (leadingBits(timeOf(times, rows[middle])) < bits) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    @Override
    public void keep(Selection selected, IntegerColumn times, ValueSet set, Condition scanned) {
        selected.keepAmong(rowsOf(times, set));
    }

    /** A bitmap of the rows with one of some times, and perhaps those that are NULL. It may be null for none. */
    private long @Nullable [] rowsOf(IntegerColumn times, ValueSet set) {
        ValueSet wanted = set.within(min, max);
        int most = 0;
        for (int run = 0; run < wanted.runs(); run++) {
            most += starts[(int) (leadingBits(wanted.last(run)) >>> DIGIT_BITS) + 1]
                    - starts[(int) (leadingBits(wanted.first(run)) >>> DIGIT_BITS)];
        }
        long[] bitmap = 2 * most > rows.length ? Bitmaps.all(rows.length) : null;
        ValueSet flipped = bitmap == null ? wanted : wanted.complement().within(min, max);
        for (int run = 0; run < flipped.runs(); run++) {
            bitmap = flip(times, flipped.first(run), flipped.last(run), bitmap);
        }
        return bitmap;
    }

    /** Flips the bits of the rows between two times, in a bitmap that it makes if there is none and it needs one. */
    private long @Nullable [] flip(IntegerColumn times, long first, long last, long @Nullable [] known) {
        int from = first == min ? 0 : rank(times, leadingBits(first));
        int to = last == max ? rows.length : rank(times, leadingBits(last) + 1);
        if (from == to) {
            return known;
        }
        long[] bitmap = known == null ? Bitmaps.none(rows.length) : known;
        // Rows that share their leading bits with an end may lie on either side of it.
        while (shift > 0 && first > min && from < to && leadingBits(timeOf(times, rows[from])) == leadingBits(first)) {
            flipIfBetween(times, rows[from++], first, last, bitmap);
        }
        while (shift > 0 && last < max && from < to && leadingBits(timeOf(times, rows[to - 1])) == leadingBits(last)) {
            flipIfBetween(times, rows[--to], first, last, bitmap);
        }
        for (int i = from; i < to; i++) {
            bitmap[rows[i] >>> 6] ^= 1L << rows[i];
        }
        return bitmap;
    }

    private void flipIfBetween(IntegerColumn times, int row, long first, long last, long[] bitmap) {
        long time = timeOf(times, row);
        bitmap[row >>> 6] ^= (first <= time && time <= last ? 1L : 0L) << row;
    }

    @Override
    public int sizeBytes() {
        return Character.BYTES * (starts.length + rows.length);
    }
}
