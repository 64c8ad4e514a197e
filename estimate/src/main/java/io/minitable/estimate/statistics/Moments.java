package io.minitable.estimate.statistics;

/**
 * What the intervals of a sum and of an average need to know of the sampled values. Shards can merge each part.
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
    /** The moments of the negated values. A lower bound is their upper bound, negated. */
    Moments mirrored() {
        return new Moments(count, nonZero, -sum, squares, -cubes, magnitudes, roots, -max, -min);
    }

    double mean() {
        return Math.max(min, Math.min(max, sum / count));
    }

    /** How far the values reach above their mean. */
    double above() {
        return max - mean();
    }

    double below() {
        return mean() - min;
    }

    /** The size of a value that is not zero. It hardly changes when the sample lacks the largest ones. */
    double typical() {
        return Math.pow(roots / nonZero, 2);
    }

    /** The variance of a total of so many values, estimated without bias. */
    double variance() {
        return squaredDeviations() == 0 ? 0 : squaredDeviations() * count / (count - 1);
    }

    /** The third moment about the mean over the second: a distance, which is positive if the tail lies above. It is NaN unless all values are finite. */
    double centralSkew() {
        double cubedDeviations = cubes - 3 * mean() * squares + 2 * mean() * mean() * sum;
        return squaredDeviations() == 0
                ? 0
                : Math.min(Math.max(cubedDeviations / squaredDeviations(), -below()), above());
    }

    /** Rounding spoils central moments where the values lie far from zero, but the extremes still bound them. */
    private double squaredDeviations() {
        double farthest = Math.max(above(), below());
        return Math.max(farthest * farthest, Math.min(squares - mean() * sum, count * above() * below()));
    }
}
