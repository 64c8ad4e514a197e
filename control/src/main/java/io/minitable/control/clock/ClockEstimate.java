package io.minitable.control.clock;

import io.minitable.protocol.ClockReading;
import io.minitable.protocol.ReachedTime;

/**
 * Bounds on the cluster's time, from readings of one epoch. The leader took a reading at some instant between the
 * request and the answer, so the time was no later than the reading at the first and no earlier at the second.
 *
 * @param latest the reading with the highest ceiling
 * @param atNanos the instant, on this node's monotonic clock, at which the bounds held
 */
record ClockEstimate(ClockReading latest, long atNanos, long lowerMicros, long upperMicros) {
    /** Two monotonic clocks drift apart by at most one part in this many: twice the most that NTP may slew one. */
    private static final long DRIFT_ONE_IN = 1_000;

    static ClockEstimate of(ClockReading reading, long sentNanos, long receivedNanos) {
        long upper = reading.getNowMicros() + atMost(receivedNanos - sentNanos);
        return new ClockEstimate(reading, receivedNanos, reading.getNowMicros(), upper);
    }

    long lowerAt(long nowNanos) {
        long elapsedMicros = Math.floorDiv(nowNanos - atNanos, 1_000);
        return lowerMicros + elapsedMicros - Math.ceilDiv(Math.abs(elapsedMicros), DRIFT_ONE_IN);
    }

    long upperAt(long nowNanos) {
        return upperMicros + atMost(nowNanos - atNanos);
    }

    /** The tighter of both bounds, so that one slow round trip does not blur the clock. */
    ClockEstimate refinedBy(ClockEstimate next) {
        if (next.latest.getEpoch() != latest.getEpoch()) {
            return next.latest.getEpoch() > latest.getEpoch() ? next : this;
        }
        if (next.latest.getRun() != latest.getRun()) {
            // The controllers have gone back, and will move to a later epoch once this node has told them.
            return this;
        }
        long lower = Math.max(lowerAt(next.atNanos), next.lowerMicros);
        long upper = Math.min(upperAt(next.atNanos), next.upperMicros);
        if (lower > upper) {
            // A monotonic clock stood still, as in a suspended virtual machine. Only the new reading can be trusted.
            return next;
        }
        ClockReading highest = next.latest.getCeilingMicros() >= latest.getCeilingMicros() ? next.latest : latest;
        return new ClockEstimate(highest, next.atNanos, lower, upper);
    }

    /** Only the controllers' own word moves a node to another clock, or past its upper bound. */
    ClockEstimate raisedBy(ReachedTime reached, long nowNanos) {
        boolean isSameClock = reached.getEpoch() == latest.getEpoch() && reached.getRun() == latest.getRun();
        return isSameClock && lowerAt(nowNanos) < reached.getMicros() && reached.getMicros() <= upperAt(nowNanos)
                ? new ClockEstimate(latest, nowNanos, reached.getMicros(), upperAt(nowNanos))
                : this;
    }

    /** The most that the cluster's clock can have gained in this time, with a microsecond for the reading's rounding. */
    static long atMost(long elapsedNanos) {
        long elapsedMicros = Math.ceilDiv(elapsedNanos, 1_000);
        return elapsedMicros + Math.ceilDiv(Math.abs(elapsedMicros), DRIFT_ONE_IN) + 1;
    }
}
