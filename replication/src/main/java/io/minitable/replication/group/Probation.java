package io.minitable.replication.group;

import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time for which a node that its peers have found late should be given no leaders. It looks well as soon as it has none, so a node
 * that soon fails again waits twice as long. A probation deposes nobody.
 */
final class Probation {
    private static final Logger LOGGER = LoggerFactory.getLogger(Probation.class);
    private static final long FIRST_NANOS = Duration.ofSeconds(5).toNanos();
    private static final long LONGEST_NANOS = Duration.ofSeconds(80).toNanos();

    private long lengthNanos = FIRST_NANOS;
    private long endNanos;

    Probation(long nowNanos) {
        this.endNanos = nowNanos - LONGEST_NANOS;
    }

    /** Begins one, or has the present one begin again. */
    void noteLate(long nowNanos) {
        if (!lasts(nowNanos)) {
            lengthNanos = nowNanos - endNanos < LONGEST_NANOS ? Math.min(LONGEST_NANOS, 2 * lengthNanos) : FIRST_NANOS;
            LOGGER.warn(
                    "This server is far later than its peers, and gets no leaders until it has kept up for {} s",
                    Duration.ofNanos(lengthNanos).toSeconds());
        }
        endNanos = nowNanos + lengthNanos;
    }

    boolean lasts(long nowNanos) {
        return endNanos - nowNanos > 0;
    }
}
