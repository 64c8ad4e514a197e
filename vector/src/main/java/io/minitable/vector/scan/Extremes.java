package io.minitable.vector.scan;

import io.minitable.vector.block.BlockColumn;
import java.util.Arrays;

/** The least or the greatest number of each group, and how many rows have it, so that it outlasts all but the last. */
final class Extremes implements Accumulator {
    private final boolean floats;

    /** All ones for a minimum, which is kept as the maximum of the complements. */
    private final long flip;

    private long[] greatest = {};
    private long[] holders = {};

    Extremes(boolean least, boolean floats) {
        this.floats = floats;
        this.flip = least ? -1 : 0;
    }

    /** Unlike {@link Domain#order}, it keeps -0 apart from 0, so that the result is a value that some row has. */
    private long rank(long value) {
        return (floats ? flipNegative(Double.doubleToLongBits(Double.longBitsToDouble(value))) : value) ^ flip;
    }

    private static long flipNegative(long bits) {
        return bits ^ (bits >> 63 >>> 1);
    }

    @Override
    public void grow(int groupCount) {
        int before = greatest.length;
        greatest = Arrays.copyOf(greatest, groupCount);
        holders = Arrays.copyOf(holders, groupCount);
        Arrays.fill(greatest, before, groupCount, Long.MIN_VALUE);
    }

    @Override
    public void add(Updates rows, Arguments arguments) {
        long[] values = arguments.x();
        if (rows.only() != Updates.SEVERAL) {
            addTo(rows.only(), values, rows.count());
            return;
        }
        long[] known = greatest;
        int[] groups = rows.groups();
        for (int i = 0, count = rows.count(); i < count; i++) {
            long rank = rank(values[i]);
            if (rank >= known[groups[i]]) {
                reach(groups[i], rank, 1);
            }
        }
    }

    private void addTo(int group, long[] values, int count) {
        long best = Long.MIN_VALUE;
        for (int i = 0; i < count; i++) {
            best = Math.max(best, rank(values[i]));
        }
        for (int i = 0; best >= greatest[group] && i < count; i++) {
            if (rank(values[i]) == best) {
                reach(group, best, 1);
            }
        }
    }

    private void reach(int group, long rank, long rows) {
        holders[group] = (rank > greatest[group] ? 0 : holders[group]) + rows;
        greatest[group] = rank;
    }

    @Override
    public void remove(Updates rows, Arguments arguments) {
        int[] groups = rows.groups();
        for (int i = 0; i < rows.count(); i++) {
            if (rank(arguments.x()[i]) == greatest[groups[i]]) {
                holders[groups[i]]--;
            }
        }
    }

    @Override
    public boolean settle(int group, long remainingRows) {
        if (remainingRows == 0) {
            greatest[group] = Long.MIN_VALUE;
        }
        return remainingRows == 0 || holders[group] > 0;
    }

    @Override
    public void merge(Accumulator other, int[] into) {
        var more = (Extremes) other;
        for (int group = 0; group < into.length; group++) {
            if (more.greatest[group] >= greatest[into[group]]) {
                reach(into[group], more.greatest[group], more.holders[group]);
            }
        }
    }

    @Override
    public BlockColumn column(int[] groups, long[] nulls) {
        return floats
                ? ResultColumns.floats(groups, nulls, group -> flipNegative(greatest[group] ^ flip))
                : ResultColumns.integers(groups, nulls, group -> greatest[group] ^ flip);
    }

    @Override
    public long sizeBytes() {
        return 2L * Long.BYTES * greatest.length;
    }
}
