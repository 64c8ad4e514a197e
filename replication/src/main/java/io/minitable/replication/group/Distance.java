package io.minitable.replication.group;

import io.minitable.core.RecentPeak;
import io.minitable.protocol.GroupBeat;
import java.time.Duration;

/** The way to one peer and back, without its queues: the quickest round trip of the last 10 to 20 seconds. */
final class Distance {
    private static final Duration PERIOD = Duration.ofSeconds(10);

    /** No way is taken for longer, and a peer that is later than this with its own work says nothing of the way. */
    private static final Duration LONGEST = Duration.ofMillis(150);

    private final RecentPeak quickest = new RecentPeak(PERIOD);
    private long roundBeganNanos;
    private long nanos;

    Distance(long nowNanos) {
        this.roundBeganNanos = nowNanos;
    }

    /** Takes the beat that ends a round trip, and begins the next. */
    void endRound(GroupBeat beat, long nowNanos) {
        long tookNanos = nowNanos - roundBeganNanos;
        roundBeganNanos = nowNanos;
        if (tookNanos > 0 && beat.getDelayMillis() < LONGEST.toMillis()) {
            nanos = Math.min(LONGEST.toNanos(), -quickest.note(-tookNanos, nowNanos));
        }
    }

    /** 0 until it is known. */
    long nanos() {
        return nanos;
    }
}
