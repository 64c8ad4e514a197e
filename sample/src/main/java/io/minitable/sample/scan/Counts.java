package io.minitable.sample.scan;

import io.minitable.sample.block.BlockColumn;
import java.util.Arrays;

/** How many rows each group has. */
final class Counts implements Accumulator {
    private long[] counts = {};

    long get(int group) {
        return counts[group];
    }

    void add(Updates rows, long sign) {
        if (rows.only() != Updates.SEVERAL) {
            counts[rows.only()] += sign * rows.count();
            return;
        }
        long[] totals = counts;
        int[] groups = rows.groups();
        for (int i = 0, count = rows.count(); i < count; i++) {
            totals[groups[i]] += sign;
        }
    }

    @Override
    public void grow(int groupCount) {
        counts = Arrays.copyOf(counts, groupCount);
    }

    @Override
    public void add(Updates rows, Arguments arguments) {
        add(rows, 1);
    }

    @Override
    public void remove(Updates rows, Arguments arguments) {
        add(rows, -1);
    }

    @Override
    public void merge(Accumulator other, int[] into) {
        long[] more = ((Counts) other).counts;
        for (int group = 0; group < into.length; group++) {
            counts[into[group]] += more[group];
        }
    }

    @Override
    public BlockColumn column(int from, int count, long[] nulls) {
        return ResultColumns.integers(from, count, nulls, this::get);
    }

    @Override
    public long sizeBytes() {
        return (long) Long.BYTES * counts.length;
    }
}
