package io.minitable.estimate.statistics;

/**
 * How large a value a sample may lack, judged by its own values alone: a multiple of its largest. The multiple grows with
 * how far that one stands out and how far the values lean to its side, and shrinks with more rows.
 *
 * <p>The components are the terms of the multiple's logarithm. They were fitted to some fifty distributions, from
 * uniform to Pareto, with 10 to 10,000 sampled rows.
 */
record UnseenValue(
        double base, double few, double size, double rootLean, double lean, double sizeAndLean, double fewAndLean) {
    static final UnseenValue IN_SUM = new UnseenValue(0.97, 3.45, 0, 0.42, 1.26, 1.29, -1.33);
    static final UnseenValue IN_AVERAGE = new UnseenValue(0.28, 3.6, 0.44, 1.56, 0.55, 0, 1.58);

    private static final int LEAST_VALUES = 3;
    private static final double DWARFS = 5.5;

    /** What it adds to the total, where the largest sampled value adds the step. Infinite if it would dwarf them all. */
    double addition(Moments values, double step) {
        if (values.nonZero() < LEAST_VALUES) {
            return Double.POSITIVE_INFINITY;
        }
        double addition = step * multiple(values);
        return addition > DWARFS * values.magnitudes() ? Double.POSITIVE_INFINITY : addition;
    }

    /** Size and lean are taken as powers of the row count, which for a Pareto tail do not depend on it. */
    private double multiple(Moments values) {
        double fewness = 1 / Math.log(values.nonZero());
        double sizePower = power(values.max() / values.typical(), fewness);
        double lopsidedness = values.below() == 0 ? 1 : values.above() / values.below();
        // Zeros pull the mean aside, but make no tail.
        double leanPower = power((1 + lopsidedness) / 2 * values.nonZero() / values.count(), fewness);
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
