package io.minitable.rpc.cluster;

import io.minitable.protocol.ClockReading;
import io.minitable.protocol.ReachedTime;
import java.util.OptionalLong;

/** A node's bounds on the cluster's time, in microseconds since the Unix epoch. Any thread may read them. */
public interface ClusterClock {
    /**
     * Both bounds at one instant, and the era of the clock that they bound. All are 0 without a clock.
     *
     * @param reachedMicros the lower bound as it would be if it did not stop at the ceiling
     */
    record Bounds(long era, long lowerMicros, long reachedMicros, long upperMicros) {
        public static final Bounds NONE = new Bounds(0, 0, 0, 0);
    }

    /**
     * Names the stretch of one clock, from one break to the next, that a reading is of. Restored or forced controllers keep a
     * second clock, so two times can be compared only within an era.
     */
    static long eraOf(ClockReading reading) {
        return reading.getRun() ^ reading.getUnbrokenSinceMicros();
    }

    /** Says that the clock of this reading has reached a time. */
    static ReachedTime reached(ClockReading reading, long micros) {
        return ReachedTime.newBuilder()
                .setEpoch(reading.getEpoch())
                .setRun(reading.getRun())
                .setMicros(micros)
                .build();
    }

    Bounds bounds();

    /**
     * A time that the cluster's clock has certainly reached, and that is under its committed ceiling: the one to propose
     * for a write. It is 0 while this node has no clock.
     */
    long lowerBoundMicros();

    /** A time that the cluster's clock has not passed, unless it has jumped since this node heard. 0 without a clock. */
    long upperBoundMicros();

    /** A lower bound of the {@link MeasuredDate}, or 0 if this node has not heard of one. */
    default long measuredDateMicros() {
        return lowerBoundMicros();
    }

    /**
     * No less than the true time since the cluster's clock showed the timestamp. It is empty if that cannot be known:
     * this node has no clock, or the clock has had a break since.
     */
    OptionalLong maxAgeMicros(long timestamp);

    /** The same for a timestamp of this era. It is also empty while this node follows another. */
    OptionalLong maxAgeMicros(long era, long timestamp);

    /**
     * Takes the reading that came with an answer of the controllers, to a call made at {@code sentNanos} on the node's
     * monotonic clock. Do so before asking the age of a timestamp in that answer: a new leader may have moved the clock
     * forward since this node last heard.
     */
    default void observe(ClockReading reading, long sentNanos) {}

    /** The lower bound, for another node to {@link #observe(ReachedTime)}. */
    default ReachedTime reached() {
        return ReachedTime.getDefaultInstance();
    }

    /**
     * Takes another node's lower bound, which holds here too once it has arrived. A bound trails by the quickest recent trip, so frequent
     * messages keep it much closer than heartbeats do. Ticks go by it, and every watermark waits for the latest of them.
     */
    default void observe(ReachedTime reached) {}
}
