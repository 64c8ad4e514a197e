package io.minitable.estimate.statistics;

import java.util.stream.DoubleStream;

/**
 * What one group has in the source beyond an edge that its sampled values do not pass, going by the rows of the tablets'
 * tail that fall into it.
 *
 * @param excess the sum of their distances from the edge, each times the rows that it stands for
 * @param variance of that sum; zero if each stands for itself alone
 * @param largest the largest of their values
 */
public record GroupTail(double excess, double variance, double largest) {
    public static final GroupTail NONE = new GroupTail(0, 0, -Double.MAX_VALUE);

    /** A sample lacks so many expected values in under 1% of the cases. It limits what a rough account can claim. */
    public static final double MOST_LACKING = 5;

    public DoubleStream numbers() {
        return DoubleStream.of(excess, variance, largest);
    }

    Excess beyond(double edge, double fraction) {
        if (largest == Double.POSITIVE_INFINITY) {
            return new Excess(largest, 0);
        }
        double most = MOST_LACKING * Math.max(0, largest - edge);
        double total = Math.min(most, excess * fraction);
        return new Excess(total, Math.min(variance * fraction * fraction, Math.pow((most - total) / Bounds.Z, 2)));
    }
}
