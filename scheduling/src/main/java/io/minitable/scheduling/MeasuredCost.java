package io.minitable.scheduling;

import java.util.OptionalLong;

/**
 * What some work is expected to take: the lesser of its last two measures. A pause of the JVM or one rebuild spoils a single
 * measure, and must not send a light query to wait among dear ones. Any thread may call.
 */
public final class MeasuredCost {
    private static final long NONE = Long.MAX_VALUE;

    private long lastNanos = NONE;
    private long earlierNanos = NONE;

    public synchronized void add(long nanos) {
        earlierNanos = lastNanos;
        lastNanos = nanos;
    }

    /** Work that was cut short shows only that it takes at least so long. */
    public synchronized void addLowerBound(long nanos) {
        if (Lane.of(nanos, false) != Lane.LIGHT && nanos > nanos().orElse(0)) {
            add(nanos);
        }
    }

    /** Empty before the first measure. */
    public synchronized OptionalLong nanos() {
        return lastNanos == NONE ? OptionalLong.empty() : OptionalLong.of(Math.min(lastNanos, earlierNanos));
    }

    public Lane lane(boolean isBuild) {
        OptionalLong nanos = nanos();
        return nanos.isPresent() ? Lane.of(nanos.getAsLong(), isBuild) : Lane.UNTRIED;
    }
}
