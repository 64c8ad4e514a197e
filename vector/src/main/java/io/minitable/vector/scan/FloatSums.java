package io.minitable.vector.scan;

import static java.lang.Double.longBitsToDouble;

import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.heap.Heap;
import java.util.Arrays;

/**
 * Sums of doubles, each with the error of its roundings beside it (Knuth's TwoSum). That makes about 30 digits, so the
 * result hardly depends on the order of the rows, or on rows that were added and removed again.
 */
final class FloatSums implements Accumulator {
    private boolean isShifted;

    /** Each sum, and then its error. */
    private double[] sums = {};

    private double[] removed = {};

    @Override
    public void grow(int groupCount) {
        sums = Heap.copyOf(sums, 2 * groupCount);
        removed = Heap.copyOf(removed, groupCount);
    }

    @Override
    public void add(Updates rows, Arguments arguments) {
        long[] values = arguments.x();
        int count = rows.count();
        if (rows.only() == Updates.SEVERAL) {
            int[] groups = rows.groups();
            for (int i = 0; i < count; i++) {
                add(groups[i], longBitsToDouble(values[i]));
            }
            return;
        }
        double sum = 0;
        double error = 0;
        for (int i = 0; i < count; i++) {
            double value = longBitsToDouble(values[i]);
            error += TwoSum.errorOf(sum, value);
            sum += value;
        }
        add(rows.only(), sum);
        sums[2 * rows.only() + 1] += error;
    }

    private void add(int group, double value) {
        double sum = sums[2 * group];
        sums[2 * group] = sum + value;
        sums[2 * group + 1] += TwoSum.errorOf(sum, value);
    }

    @Override
    public void remove(Updates rows, Arguments arguments) {
        int[] groups = rows.groups();
        for (int i = 0; i < rows.count(); i++) {
            double value = longBitsToDouble(arguments.x()[i]);
            add(groups[i], -value);
            removed[groups[i]] += Math.abs(value);
        }
    }

    @Override
    public boolean settle(int group, long remainingRows) {
        if (remainingRows == 0) {
            Arrays.fill(sums, 2 * group, 2 * group + 2, 0);
            removed[group] = 0;
        }
        return TwoSum.isSure(total(group), removed[group], isShifted);
    }

    private double total(int group) {
        return TwoSum.total(sums[2 * group], sums[2 * group + 1]);
    }

    @Override
    public void shift(int group, long rows, long x, long y) {
        add(group, rows * longBitsToDouble(x));
        isShifted = true;
    }

    @Override
    public void merge(Accumulator other, int[] into) {
        double[] more = ((FloatSums) other).sums;
        for (int group = 0; group < into.length; group++) {
            add(into[group], more[2 * group]);
            sums[2 * into[group] + 1] += more[2 * group + 1];
        }
    }

    @Override
    public BlockColumn column(int[] groups, long[] nulls) {
        return ResultColumns.floats(groups, nulls, group -> Double.doubleToRawLongBits(total(group)));
    }

    /** What {@link #column} loses of each sum by its rounding. */
    BlockColumn residues(int[] groups, long[] nulls) {
        return ResultColumns.floats(
                groups,
                nulls,
                group -> Double.doubleToRawLongBits(TwoSum.residue(sums[2 * group], sums[2 * group + 1])));
    }

    /** The magnitudes that have been removed from each sum, added up. */
    BlockColumn removed(int[] groups, long[] nulls) {
        return ResultColumns.floats(groups, nulls, group -> Double.doubleToRawLongBits(removed[group]));
    }

    @Override
    public long sizeBytes() {
        return 3L * Double.BYTES * removed.length;
    }
}
