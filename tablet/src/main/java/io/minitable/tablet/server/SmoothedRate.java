package io.minitable.tablet.server;

/** Events a second, averaged over the last few. */
final class SmoothedRate {

    private static final double SMOOTHING_SECONDS = 3;

    private long events;
    private double perSecond;

    void add(int count) {
        events += count;
    }

    /** Ends an interval of this length. */
    void advance(double seconds) {
        perSecond += (events / seconds - perSecond) * -Math.expm1(-seconds / SMOOTHING_SECONDS);
        events = 0;
    }

    double perSecond() {
        return perSecond < 0.1 ? 0 : perSecond;
    }
}
