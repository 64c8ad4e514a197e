package io.minitable.replication.group;

import io.minitable.core.RecentPeak;
import java.time.Duration;

/**
 * The share of the recent past in which one node was late, from 0 to 1. A delay of 120 ms that is seen at 1,000 ms says that the node was
 * late from 880 to 1,000. Each instant counts once, and fades with a half-life of 1.8 ticks.
 *
 * <p>A delay of 0.8 ticks or more counts in full, and a shorter one by the square of its part of that. So with ticks of 50 ms the share
 * passes a half after 90 ms without a break, whether that is one stall or stops of 40 ms in a row. Steady delays of 10 ms keep it at 0.06.
 */
final class LateShare {
    private static final double HALF_LIFE_TICKS = 1.8;
    private static final double FULL_DELAY_TICKS = 0.8;
    private static final Duration PEAK_PERIOD = Duration.ofMillis(2_500);
    private static final double PEAK_UNITS = 1_000;

    private final RecentPeak peak = new RecentPeak(PEAK_PERIOD);
    private final long tickNanos;
    private double share;

    /** The instant that the share is of. Nothing before it counts again, since one delay is told many times. */
    private long notedNanos;

    LateShare(long tickNanos, long nowNanos) {
        this.tickNanos = tickNanos;
        this.notedNanos = nowNanos;
    }

    /** Takes a delay that lasts, or has just ended. No more than the last {@code mostNanos} of it count. */
    void add(long delayNanos, long mostNanos, long nowNanos) {
        var _ = peak.note(Math.round(PEAK_UNITS * with(delayNanos, Long.MAX_VALUE, nowNanos)), nowNanos);
        share = with(delayNanos, mostNanos, nowNanos);
        notedNanos = nowNanos;
    }

    /** What the share would be with such a delay. */
    double with(long delayNanos, long mostNanos, long nowNanos) {
        long lateNanos = Math.clamp(delayNanos, 0, Math.min(mostNanos, nowNanos - notedNanos));
        double part = Math.min(1, delayNanos / (FULL_DELAY_TICKS * tickNanos));
        return at(nowNanos) + part * part * (1 - leftAfter(lateNanos));
    }

    /** The highest share of the last 2.5 to 5 s, with each delay counted whole. */
    double peak(long nowNanos) {
        return peak.note(0, nowNanos) / PEAK_UNITS;
    }

    double at(long nowNanos) {
        return share * leftAfter(nowNanos - notedNanos);
    }

    private double leftAfter(long nanos) {
        return StrictMath.pow(0.5, nanos / (HALF_LIFE_TICKS * tickNanos));
    }
}
