package io.minitable.vector.scan;

import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.simd.Ranges;

/** How many rows each group has. */
sealed class Counts implements Accumulator {
    private long[] counts = {};

    /** Counts only the rows whose argument is 0. */
    static final class OfZeros extends Counts {
        private final boolean floats;

        OfZeros(boolean floats) {
            this.floats = floats;
        }

        @Override
        void add(Updates rows, Arguments arguments, long sign) {
            long[] values = arguments.x();
            for (int from = 0; from < rows.count(); from += Long.SIZE) {
                int to = Math.min(rows.count(), from + Long.SIZE);
                long zeros = Ranges.zeros(values, from, to, floats ? Long.MAX_VALUE : -1);
                // The second arguments are the first again, or their high halves.
                zeros &= floats || zeros == 0 ? -1 : Ranges.zeros(arguments.y(), from, to, -1);
                for (; zeros != 0; zeros &= zeros - 1) {
                    all()[rows.groups()[from + Long.numberOfTrailingZeros(zeros)]] += sign;
                }
            }
        }
    }

    /** By group, until they next grow. */
    long[] all() {
        return counts;
    }

    long get(int group) {
        return counts[group];
    }

    long[] of(int[] groups) {
        long[] some = Heap.longs(groups.length);
        for (int i = 0; i < groups.length; i++) {
            some[i] = counts[groups[i]];
        }
        return some;
    }

    /** Takes the count of each of some groups from the number in its place. */
    void takeFrom(long[] numbers, int[] groups) {
        for (int i = 0; i < groups.length; i++) {
            numbers[i] -= counts[groups[i]];
        }
    }

    int nonZero() {
        int found = 0;
        for (long count : counts) {
            found += (int) (-count >>> 63);
        }
        return found;
    }

    void add(Updates rows, long sign) {
        if (rows.only() != Updates.SEVERAL) {
            counts[rows.only()] += sign * rows.count();
            return;
        }
        long[] totals = counts;
        int[] groups = rows.groups();
        if (totals.length <= Stripes.MAX_GROUPS && rows.count() >= Stripes.MIN_ROWS) {
            Stripes.count(groups, rows.count(), sign, totals);
            return;
        }
        for (int i = 0, count = rows.count(); i < count; i++) {
            totals[groups[i]] += sign;
        }
    }

    @Override
    public void grow(int groupCount) {
        counts = Heap.copyOf(counts, groupCount);
    }

    @Override
    public void add(Updates rows, Arguments arguments) {
        add(rows, arguments, 1);
    }

    void add(Updates rows, Arguments arguments, long sign) {
        add(rows, sign);
    }

    @Override
    public void remove(Updates rows, Arguments arguments) {
        add(rows, arguments, -1);
    }

    @Override
    public void merge(Accumulator other, int[] into) {
        long[] more = ((Counts) other).counts;
        for (int group = 0; group < into.length; group++) {
            counts[into[group]] += more[group];
        }
    }

    @Override
    public BlockColumn column(int[] groups, long[] nulls) {
        return ResultColumns.integers(groups, nulls, this::get);
    }

    @Override
    public long sizeBytes() {
        return (long) Long.BYTES * counts.length;
    }
}
