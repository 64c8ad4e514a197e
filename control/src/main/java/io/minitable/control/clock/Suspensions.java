package io.minitable.control.clock;

import io.minitable.rpc.Environment;

/**
 * Notices that the monotonic clock may have stood still, as it does while a machine sleeps: the date has then gained on
 * it. A date that was set forward looks the same, so a caller may only grow more cautious. For one thread at a time.
 */
public final class Suspensions {
    static final long TOLERANCE_MICROS = 10_000;

    private final Environment environment;
    private long highestOffsetMicros;

    public Suspensions(Environment environment) {
        this.environment = environment;
        var _ = takeMicros();
    }

    /** How much the date has gained since the last call, or 0. */
    public long takeMicros() {
        // The date is read between two readings of the monotonic clock, so that a pause of this thread shows no gain.
        long beforeMicros = environment.loop().nanoTime() / 1_000;
        long date = environment.wallClockMicros();
        long gain = date - environment.loop().nanoTime() / 1_000 - highestOffsetMicros;
        highestOffsetMicros = date - beforeMicros;
        return gain > TOLERANCE_MICROS ? gain : 0;
    }
}
