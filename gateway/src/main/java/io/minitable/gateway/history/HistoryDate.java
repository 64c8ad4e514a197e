package io.minitable.gateway.history;

import static io.minitable.rpc.cluster.KeptTimes.DATE_SLACK_MICROS;

import io.minitable.rpc.cluster.ClusterClock;
import io.minitable.rpc.cluster.MeasuredDate;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * The date by which histories are scheduled and labelled. The true one lies between the {@link MeasuredDate}, which leaves out a stop of
 * every node, and the cluster's clock, which never comes back from a leap. As a rule those agree, and the date is the clock. Otherwise
 * this machine's date chooses between them, but not just after it has leapt itself. Any thread may use it.
 */
final class HistoryDate {
    /** How long a leap of this machine's date must have lasted. It may also be the end of a sleep. */
    private static final Duration DOUBT = Duration.ofMinutes(1);

    private final ClusterClock clock;
    private final LongSupplier wallMicros;
    private final LongSupplier nanoTime;

    /** This machine's date less its monotonic time, when they were last read. */
    private long offsetMicros;

    private long doubtEndNanos;

    /**
     * @param isClock whether it is the cluster's clock, so that a timestamp is its own date
     * @param isDoubted whether it may be behind, so that no time is to be labelled by it yet
     */
    record Reading(long micros, boolean isClock, boolean isDoubted) {}

    HistoryDate(ClusterClock clock, LongSupplier wallMicros, LongSupplier nanoTime) {
        this.clock = clock;
        this.wallMicros = wallMicros;
        this.nanoTime = nanoTime;
        this.doubtEndNanos = nanoTime.getAsLong();
        this.offsetMicros = wallMicros.getAsLong() - doubtEndNanos / 1_000;
    }

    /** To be called often, since a leap counts from when it is noticed. */
    synchronized Reading read() {
        long nanos = nanoTime.getAsLong();
        long wall = wallMicros.getAsLong();
        if (wall - nanos / 1_000 - offsetMicros > DATE_SLACK_MICROS) {
            doubtEndNanos = nanos + DOUBT.toNanos();
        }
        offsetMicros = wall - nanos / 1_000;

        long now = clock.lowerBoundMicros();
        long measured = Math.min(now, clock.measuredDateMicros());
        long date = Math.clamp(wall, measured, now);
        if (measured == 0 || (nanos - doubtEndNanos < 0 && date - measured > DATE_SLACK_MICROS)) {
            return new Reading(measured == 0 ? date : measured, false, true);
        }
        return now - date <= DATE_SLACK_MICROS ? new Reading(now, true, false) : new Reading(date, false, false);
    }
}
