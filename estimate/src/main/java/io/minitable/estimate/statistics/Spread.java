package io.minitable.estimate.statistics;

/**
 * The bounds of a variance. It is the mean of squared distances, and has the normal error of one. Squares make much of the values that a sample
 * lacks, so the high side allows in full for those of the tail, and for those that may hide from it.
 *
 * @param fourths the sum of the values' fourth powers
 * @param certainFrom the size from which the tail has every value; zero for values that need no tail
 * @param below the tail of the negated values
 */
public record Spread(
        Moments values, double fraction, double fourths, double certainFrom, GroupTail below, GroupTail above) {
    public Bounds bounds() {
        double count = values.count();
        if (count < Amounts.FEW_VALUES || values.min() == values.max()) {
            return new Bounds(0, Double.POSITIVE_INFINITY);
        }
        double mean = values.mean();
        double squares = values.variance();
        double centralFourths = fourths
                - 4 * mean * values.cubes()
                + 6 * mean * mean * values.squares()
                - 3 * Math.pow(mean, 3) * values.sum();
        double rounding = count * Math.ulp(fourths);
        double farthest = Math.max(values.above(), values.below());
        double reach = Bounds.Z
                        * Math.sqrt((1 - fraction) * Math.max(0, centralFourths + rounding - squares * squares / count))
                + Amounts.LACKING * farthest * farthest;
        // A tail draws by size, so it shows no value near zero.
        double hidden = Amounts.LACKING * (mean * mean + fraction * certainFrom * certainFrom);
        double lacking = squaresBeyond(above, values) + squaresBeyond(below, values.mirrored()) + hidden;
        return new Bounds(
                Math.max(0, squares - reach) / count,
                (squares + reach) / count
                        + lacking / (fraction * Counts.bounds(count, fraction).low()));
    }

    /** At most what a sample's worth of the tail's values add to the squared distances by exceeding the largest sampled one. */
    private double squaresBeyond(GroupTail tail, Moments side) {
        Excess excess = tail.beyond(side.max(), fraction);
        return excess.total() == 0
                ? 0
                : (excess.total() + Bounds.Z * Math.sqrt(excess.variance()))
                        * (tail.largest() - side.mean() + side.above());
    }
}
