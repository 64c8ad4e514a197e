package io.minitable.sql.statistics;

/**
 * What the intervals of a sum and of an average need to know of the sampled values. Shards can merge each part.
 *
 * <p>The normal interval fails on skewed values because the sample usually lacks the largest ones, and then looks both
 * low and precise. So each side is shifted for skewness, and widened for one unseen value that is a multiple of the
 * most extreme one seen. The multiple grows with how far that extreme stands out, and shrinks with more rows. A side is
 * open if that one value would dwarf everything seen.
 *
 * @param nonZero how many of the values are not zero
 * @param magnitudes the sum of the absolute values
 * @param roots the sum of their square roots
 */
public record Moments(
        double count,
        double nonZero,
        double sum,
        double squares,
        double cubes,
        double magnitudes,
        double roots,
        double min,
        double max) {
    private static final double SKEW_SHIFT = 0.75;
    private static final double DWARFS = 5.5;

    /** A side with no tail is drawn in further when values are few, or it would hardly ever be wrong. */
    private static final double BARE_SIDE_SHIFT = 1.2;

    private static final double FEW_VALUES = 20;
    private static final int LEAST_VALUES = 3;

    /** Fitted to some fifty distributions, from uniform to Pareto, with 10 to 10,000 sampled rows. */
    private static final Weights FOR_SUMS = new Weights(0.97, 3.45, 0, 0.42, 1.26, 1.29, -1.33);

    private static final Weights FOR_AVERAGES = new Weights(0.38, 3.6, 0.44, 1.56, 0.55, 0, 1.58);

    /**
     * One side of the values.
     *
     * @param step what its extreme adds to the total
     * @param size that extreme as a multiple of a typical value
     * @param lopsidedness its distance from the mean, as a multiple of the opposite extreme's
     */
    private record Tail(double step, double size, double lopsidedness) {}

    /** The terms of the logarithm of the unseen value's multiple. */
    private record Weights(
            double base, double few, double size, double rootLean, double lean, double sizeAndLean, double fewAndLean) {
        /** A tail's size and lean are taken as powers of the row count, which for a Pareto tail do not depend on it. */
        double multiple(Tail tail, double rows, double nonZeroShare) {
            double fewness = 1 / Math.log(rows);
            double sizePower = power(tail.size, fewness);
            // Zeros pull the mean aside, but make no tail.
            double leanPower = power((1 + tail.lopsidedness) / 2 * nonZeroShare, fewness);
            return Math.exp(base
                    + few * fewness
                    + size * sizePower
                    + (rootLean + fewAndLean * fewness) * Math.sqrt(leanPower)
                    + (lean + sizeAndLean * sizePower) * leanPower);
        }

        private static double power(double ratio, double fewness) {
            return Math.min(2, Math.log(Math.max(1, ratio)) * fewness);
        }
    }

    public Bounds sumBounds(double fraction) {
        double spread = Bounds.Z * Math.sqrt(squares);
        double shift = squares == 0 ? 0 : SKEW_SHIFT * cubes / squares;
        double unseen = Math.sqrt(1 - fraction);
        double low = (sum - unseen * reach(FOR_SUMS, spread, -shift, lowTail(-min))) / fraction;
        double high = (sum + unseen * reach(FOR_SUMS, spread, shift, highTail(max))) / fraction;
        // Values of one sign are taken to go on that way, so what was seen is a bound in itself.
        return new Bounds(min >= 0 ? Math.max(low, sum) : low, max < 0 ? Math.min(high, sum) : high);
    }

    public Bounds averageBounds(double fraction) {
        // Values that are all the same, as of a flag that is nearly always set, say nothing of how far others may lie.
        if (count < LEAST_VALUES || min == max) {
            return Bounds.OPEN;
        }
        double mean = mean();
        double above = max - mean;
        double below = mean - min;
        // Rounding spoils central moments where the values lie far from zero, but the extremes still bound them.
        double deviations =
                Math.max(Math.max(above * above, below * below), Math.min(squares - mean * sum, count * above * below));
        double skew = cubes - 3 * mean * squares + 2 * mean * mean * sum;
        double shift = deviations == 0 ? 0 : SKEW_SHIFT * Math.clamp(skew / deviations, -below, above);
        double spread = Bounds.Z * Math.sqrt(deviations * count / (count - 1));
        double perRow = Math.sqrt(1 - fraction) / count;
        boolean hasNoLowTail = count < FEW_VALUES && above > below && min >= 0;
        double low = mean - perRow * reach(FOR_AVERAGES, spread, -shift, lowTail(hasNoLowTail ? 0 : below));
        double high = mean + perRow * reach(FOR_AVERAGES, spread, shift, highTail(above));
        // A few values of a long tail look like a few of a short one, so the side to which they lean is left open.
        if (count < FEW_VALUES && above > below) {
            high = Double.POSITIVE_INFINITY;
        } else if (count < FEW_VALUES) {
            low = Double.NEGATIVE_INFINITY;
        }
        return new Bounds(min >= 0 ? Math.max(low, 0) : low, high);
    }

    private double mean() {
        return Math.max(min, Math.min(max, sum / count));
    }

    private Tail highTail(double step) {
        return new Tail(step, max / typical(), mean() == min ? 1 : (max - mean()) / (mean() - min));
    }

    private Tail lowTail(double step) {
        return new Tail(step, -min / typical(), mean() == max ? 1 : (mean() - min) / (max - mean()));
    }

    private double typical() {
        return Math.pow(roots / nonZero, 2);
    }

    /** How far a total may be off on one side. */
    private double reach(Weights weights, double spread, double shift, Tail tail) {
        if (nonZero < LEAST_VALUES) {
            return Double.POSITIVE_INFINITY;
        }
        double unseen = Math.max(0, tail.step) * weights.multiple(tail, nonZero, nonZero / count);
        double shiftWeight = tail.step > 0 ? 1 : 1 + BARE_SIDE_SHIFT / Math.sqrt(nonZero);
        return unseen > DWARFS * magnitudes
                ? Double.POSITIVE_INFINITY
                : Math.max(0, Math.hypot(spread, unseen) + shiftWeight * shift);
    }
}
