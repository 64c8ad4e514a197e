package io.minitable.tablet.sweep;

import io.minitable.protocol.ExpiryMark;
import io.minitable.rpc.cluster.ClusterClock;

/**
 * The time by which rows expire. A delete cannot be taken back, so no one source is believed when it says that it is late.
 *
 * <p>The cluster's clock runs on monotonic clocks within an era, but begins the next at the controllers' date. Such a leap is trusted only
 * gradually, and the leader's own date must agree too. If all machines restart with dates ten years ahead, then a minute later rows
 * expire nine minutes early. After a true stop of nine hours, expiry has caught up in one.
 */
final class ExpiryTime {
    private static final int CATCH_UP_FACTOR = 10;

    private ExpiryTime() {}

    /** For a tablet that has just come under a rule. */
    static ExpiryMark first(ClusterClock.Bounds clock, long dateMicros) {
        return mark(clock, clock.lowerMicros(), Math.min(clock.lowerMicros(), dateMicros));
    }

    /** The same mark on the clock of a new era. No time passes between the two. */
    static ExpiryMark carriedOver(ExpiryMark last, ClusterClock.Bounds clock) {
        return mark(clock, Math.min(last.getTrustedMicros(), clock.lowerMicros()), last.getJudgedMicros());
    }

    /** For a sweep that begins now, in the era of the last mark. */
    static ExpiryMark next(ExpiryMark last, ClusterClock.Bounds clock, long dateMicros) {
        long elapsedMicros = clock.lowerMicros() - last.getClockMicros();
        long trustedMicros = Math.min(clock.lowerMicros(), last.getTrustedMicros() + CATCH_UP_FACTOR * elapsedMicros);
        return mark(clock, trustedMicros, Math.min(trustedMicros, dateMicros));
    }

    private static ExpiryMark mark(ClusterClock.Bounds clock, long trustedMicros, long judgedMicros) {
        return ExpiryMark.newBuilder()
                .setClockEra(clock.era())
                .setClockMicros(clock.lowerMicros())
                .setTrustedMicros(trustedMicros)
                .setJudgedMicros(judgedMicros)
                .build();
    }
}
