package io.minitable.estimate.statistics;

/** A 95% interval. An open side is infinite. */
public record Bounds(double low, double high) {
    /** The standard normal quantile that leaves 2.5% on each side. */
    static final double Z = 1.959964;

    public boolean holds(double value) {
        return low <= value && value <= high;
    }

    public double width() {
        return high - low;
    }
}
