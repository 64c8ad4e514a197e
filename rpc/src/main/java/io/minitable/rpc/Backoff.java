package io.minitable.rpc;

import java.time.Duration;

/** The pauses between the attempts of one operation: none at first, then doubling to a limit, up to a deadline. */
public final class Backoff {
    private static final long FIRST_PAUSE_NANOS = Duration.ofMillis(2).toNanos();
    private static final Duration LONGEST_PAUSE = Duration.ofMillis(100);

    private final Loop loop;
    private final long deadlineNanos;
    private long pauseNanos;

    public Backoff(Loop loop, Duration timeout) {
        this.loop = loop;
        this.deadlineNanos = loop.nanoTime() + timeout.toNanos();
    }

    /** The time to the deadline, or the limit if that is less. */
    public Duration remaining(Duration limit) {
        return Duration.ofNanos(Math.clamp(deadlineNanos - loop.nanoTime(), 0, limit.toNanos()));
    }

    /** Schedules the next attempt, or returns false if it would start after the deadline. */
    public boolean retry(Runnable attempt) {
        return retry(attempt, LONGEST_PAUSE);
    }

    public boolean retry(Runnable attempt, Duration longestPause) {
        pauseNanos = Math.min(pauseNanos, longestPause.toNanos());
        if (deadlineNanos - loop.nanoTime() <= pauseNanos) {
            return false;
        }
        loop.schedule(Duration.ofNanos(pauseNanos), attempt);
        pauseNanos = Math.max(pauseNanos * 2, FIRST_PAUSE_NANOS);
        return true;
    }
}
