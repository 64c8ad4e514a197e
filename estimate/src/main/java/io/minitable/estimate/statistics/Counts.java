package io.minitable.estimate.statistics;

/** How many rows the source may have, given how many the sample has. */
public final class Counts {
    private Counts() {}

    /**
     * The sampled rows are certain, so only the others are estimated. Their number has a gamma distribution to a close
     * approximation, which keeps the interval right down to no sampled rows at all.
     */
    public static Bounds bounds(double sampledRows, double fraction) {
        double unseenPerRow = (1 - fraction) / fraction;
        double low = sampledRows == 0 ? 0 : gammaQuantile((sampledRows + 0.25) * (1 - fraction), -Bounds.Z);
        double high = gammaQuantile((sampledRows + 0.75) * (1 - fraction), Bounds.Z);
        double estimate = sampledRows * (1 + unseenPerRow);
        return new Bounds(
                Math.min(estimate, sampledRows + low / fraction), Math.max(estimate, sampledRows + high / fraction));
    }

    /** By the cube-root approximation of Wilson and Hilferty. */
    private static double gammaQuantile(double shape, double normalQuantile) {
        if (shape == 0) {
            return 0;
        }
        double root = 1 - 1 / (9 * shape) + normalQuantile / (3 * Math.sqrt(shape));
        return shape * Math.pow(Math.max(0, root), 3);
    }
}
