package io.minitable.estimate.statistics;

/** By how much a sample's values would exceed some edge, in total, and the variance of that knowledge. */
record Excess(double total, double variance) {
    static final Excess NONE = new Excess(0, 0);

    Excess with(double moreVariance) {
        return new Excess(total, variance + moreVariance);
    }
}
