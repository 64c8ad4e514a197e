package io.minitable.vector.scan;

import io.minitable.vector.block.BlockColumn;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** How many rows each group has. */
final class Counts implements Accumulator {
    private long[] counts = {};

    long get(int group) {
        return counts[group];
    }

    /** For each of some groups, its count less that in another. */
    long[] less(@Nullable Counts other, int[] groups) {
        long[] rest = new long[groups.length];
        for (int i = 0; i < groups.length; i++) {
            rest[i] = counts[groups[i]] - (other == null ? 0 : other.counts[groups[i]]);
        }
        return rest;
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
    public BlockColumn column(int[] groups, long[] nulls) {
        return ResultColumns.integers(groups, nulls, this::get);
    }

    @Override
    public long sizeBytes() {
        return (long) Long.BYTES * counts.length;
    }
}
