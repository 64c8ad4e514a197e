package io.minitable.vector.scan;

import static java.lang.Double.longBitsToDouble;

import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.heap.Heap;
import java.util.Arrays;

/**
 * Sums of {@code (x - mean of x) * (y - mean of y)}. Each is kept as plain sums of the distances from a pivot, which moves to
 * the mean whenever the count doubles. That is as stable as updating the mean for each row, and needs no division.
 */
final class CoMoments implements Accumulator {
    private static final int COUNT = 0;
    private static final int PIVOT_X = 1;
    private static final int PIVOT_Y = 2;
    private static final int SUM_X = 3;
    private static final int SUM_Y = 4;
    private static final int PRODUCTS = 5;
    private static final int REMOVED = 6;
    private static final int NEXT_CENTERING = 7;
    private static final int STRIDE = 8;

    /** How much larger than a result the terms that were taken from it may be. */
    private static final double MAX_CANCELLATION = 1000;

    private double[] states = {};

    @Override
    public void grow(int groupCount) {
        states = Heap.copyOf(states, Math.multiplyExact(STRIDE, groupCount));
    }

    @Override
    public void add(Updates rows, Arguments arguments) {
        double[] state = states;
        int[] groups = rows.groups();
        long[] xs = arguments.x();
        long[] ys = arguments.y();
        // If the pivot stays for the whole batch, the sums can be in registers.
        if (rows.only() != Updates.SEVERAL
                && state[rows.only() * STRIDE + COUNT] + rows.count() < state[rows.only() * STRIDE + NEXT_CENTERING]) {
            addTo(rows.only() * STRIDE, xs, ys, rows.count());
            return;
        }
        for (int i = 0, count = rows.count(); i < count; i++) {
            int at = groups[i] * STRIDE;
            double x = longBitsToDouble(xs[i]);
            double y = longBitsToDouble(ys[i]);
            if (state[at + COUNT] >= state[at + NEXT_CENTERING]) {
                center(at, x, y);
            }
            double dx = x - state[at + PIVOT_X];
            double dy = y - state[at + PIVOT_Y];
            state[at + COUNT]++;
            state[at + SUM_X] += dx;
            state[at + SUM_Y] += dy;
            state[at + PRODUCTS] += dx * dy;
        }
    }

    private void addTo(int at, long[] xs, long[] ys, int count) {
        double sumX = 0;
        double sumY = 0;
        double products = 0;
        for (int i = 0; i < count; i++) {
            double dx = longBitsToDouble(xs[i]) - states[at + PIVOT_X];
            double dy = longBitsToDouble(ys[i]) - states[at + PIVOT_Y];
            sumX += dx;
            sumY += dy;
            products += dx * dy;
        }
        states[at + COUNT] += count;
        states[at + SUM_X] += sumX;
        states[at + SUM_Y] += sumY;
        states[at + PRODUCTS] += products;
    }

    /** Moves the pivot to the mean, or to the point if there are no rows. */
    private void center(int at, double x, double y) {
        double count = states[at + COUNT];
        if (count == 0) {
            states[at + PIVOT_X] = x;
            states[at + PIVOT_Y] = y;
        } else {
            movePivot(
                    at,
                    states[at + PIVOT_X] + states[at + SUM_X] / count,
                    states[at + PIVOT_Y] + states[at + SUM_Y] / count);
        }
        states[at + NEXT_CENTERING] = 2 * count + 2;
    }

    private void movePivot(int at, double x, double y) {
        double count = states[at + COUNT];
        double dx = x - states[at + PIVOT_X];
        double dy = y - states[at + PIVOT_Y];
        states[at + PRODUCTS] += count * dx * dy - dx * states[at + SUM_Y] - dy * states[at + SUM_X];
        states[at + SUM_X] -= count * dx;
        states[at + SUM_Y] -= count * dy;
        states[at + PIVOT_X] = x;
        states[at + PIVOT_Y] = y;
    }

    @Override
    public void remove(Updates rows, Arguments arguments) {
        int[] groups = rows.groups();
        for (int i = 0; i < rows.count(); i++) {
            int at = groups[i] * STRIDE;
            double dx = longBitsToDouble(arguments.x()[i]) - states[at + PIVOT_X];
            double dy = longBitsToDouble(arguments.y()[i]) - states[at + PIVOT_Y];
            states[at + COUNT]--;
            states[at + SUM_X] -= dx;
            states[at + SUM_Y] -= dy;
            states[at + PRODUCTS] -= dx * dy;
            states[at + REMOVED] += Math.abs(dx * dy);
        }
    }

    @Override
    public boolean settle(int group, long remainingRows) {
        int at = group * STRIDE;
        if (remainingRows == 0) {
            Arrays.fill(states, at, at + STRIDE, 0);
            return true;
        }
        return states[at + REMOVED] + Math.abs(offCenter(at)) <= MAX_CANCELLATION * Math.abs(result(at));
    }

    private double offCenter(int at) {
        return states[at + SUM_X] * (states[at + SUM_Y] / states[at + COUNT]);
    }

    private double result(int at) {
        double result = states[at + PRODUCTS] - offCenter(at);
        if (!Double.isFinite(result) && Double.isFinite(states[at + SUM_X]) && Double.isFinite(states[at + SUM_Y])) {
            throw new Unsupported("huge moment");
        }
        return Double.isFinite(result) ? result : Double.NaN;
    }

    /** The sums make up for what rounding takes from the pivots' move. */
    @Override
    public void shift(int group, long rows, long x, long y) {
        int at = group * STRIDE;
        double pivotX = states[at + PIVOT_X] + longBitsToDouble(x);
        double pivotY = states[at + PIVOT_Y] + longBitsToDouble(y);
        movePivot(at, pivotX - longBitsToDouble(x), pivotY - longBitsToDouble(y));
        states[at + PIVOT_X] = pivotX;
        states[at + PIVOT_Y] = pivotY;
    }

    @Override
    public void merge(Accumulator other, int[] into) {
        var more = (CoMoments) other;
        for (int group = 0; group < into.length; group++) {
            int from = group * STRIDE;
            int at = into[group] * STRIDE;
            if (states[at + COUNT] == 0) {
                System.arraycopy(more.states, from, states, at, STRIDE);
            } else if (more.states[from + COUNT] > 0) {
                double share = more.states[from + COUNT] / (more.states[from + COUNT] + states[at + COUNT]);
                double x = states[at + PIVOT_X] + share * (more.states[from + PIVOT_X] - states[at + PIVOT_X]);
                double y = states[at + PIVOT_Y] + share * (more.states[from + PIVOT_Y] - states[at + PIVOT_Y]);
                movePivot(at, x, y);
                more.movePivot(from, x, y);
                for (int sum : new int[] {COUNT, SUM_X, SUM_Y, PRODUCTS}) {
                    states[at + sum] += more.states[from + sum];
                }
            }
        }
    }

    @Override
    public BlockColumn column(int[] groups, long[] nulls) {
        return ResultColumns.floats(groups, nulls, group -> Double.doubleToRawLongBits(result(group * STRIDE)));
    }

    @Override
    public long sizeBytes() {
        return (long) Double.BYTES * states.length;
    }
}
