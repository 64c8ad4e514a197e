package io.minitable.rpc.cluster;

import io.minitable.protocol.ClockReading;
import java.util.OptionalLong;

/** A node's bounds on the cluster's time, in microseconds since the Unix epoch. Any thread may read them. */
public interface ClusterClock {
    /**
     * Writes go on at the ceiling, each a microsecond after the last. After a break the clock starts this far above it, or a
     * watermark from the outage would pass for a new one.
     */
    long OVERRUN_MICROS = 1_000_000;

    /**
     * A time that the cluster's clock has certainly reached, and that is under its committed ceiling: the one to propose
     * for a write. It is 0 while this node has no clock.
     */
    long lowerBoundMicros();

    /** A time that the cluster's clock has not passed, unless it has jumped since this node heard. 0 without a clock. */
    long upperBoundMicros();

    /**
     * No less than the true time since the cluster's clock showed the timestamp. It is empty if that cannot be known:
     * this node has no clock, or the clock has had a break since.
     */
    OptionalLong maxAgeMicros(long timestamp);

    /**
     * Takes the reading that came with an answer of the controllers, to a call made at {@code sentNanos} on the node's
     * monotonic clock. Do so before asking the age of a timestamp in that answer: a new leader may have moved the clock
     * forward since this node last heard.
     */
    default void observe(ClockReading reading, long sentNanos) {}
}
