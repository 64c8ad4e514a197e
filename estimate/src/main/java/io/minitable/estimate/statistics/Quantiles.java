package io.minitable.estimate.statistics;

/** Which sampled values bound a quantile of the source. It needs no assumption about the values' distribution. */
public final class Quantiles {
    private Quantiles() {}

    /** The ranks, from 1 for the smallest sampled value. A side is open if the sample does not reach that far. */
    public static Bounds ranks(double sampledRows, double quantile, double fraction) {
        // How many sampled values lie below the true quantile is binomial; the shift corrects for its skewness.
        double centre = sampledRows * quantile + 0.5 + (1 - 2 * quantile) * (Bounds.Z * Bounds.Z - 1) / 6;
        double spread = Bounds.Z * Math.sqrt(sampledRows * quantile * (1 - quantile) * (1 - fraction));
        double low = Math.floor(centre - spread + 0.25);
        double high = Math.ceil(centre + spread - 0.25);
        return new Bounds(
                low < 1 || quantile == 0 ? Double.NEGATIVE_INFINITY : Math.min(low, sampledRows),
                high > sampledRows || quantile == 1 ? Double.POSITIVE_INFINITY : Math.max(high, 1));
    }
}
