package io.minitable.core;

import java.time.Duration;

/** The highest of the values noted in the last one to two periods. Note the negative of a value for the lowest. */
public final class RecentPeak {
    private final long periodNanos;
    private long period;
    private long present = Long.MIN_VALUE;
    private long previous = Long.MIN_VALUE;

    public RecentPeak(Duration period) {
        this.periodNanos = period.toNanos();
    }

    /** Takes a value, and gives the peak with it. */
    public long note(long value, long nowNanos) {
        long now = Math.floorDiv(nowNanos, periodNanos);
        if (now != period) {
            previous = now == period + 1 ? present : Long.MIN_VALUE;
            present = Long.MIN_VALUE;
            period = now;
        }
        present = Math.max(present, value);
        return Math.max(present, previous);
    }
}
