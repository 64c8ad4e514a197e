package io.minitable.tablet.sweep;

import io.minitable.protocol.ExpiryMark;
import io.minitable.rpc.cluster.ClusterClock;

/**
 * The time by which rows expire. A delete cannot be taken back, so no one source is believed when it says that it is late.
 *
 * <p>The cluster's clock counts only as far as it is believed, and the leader's own date must agree too. A leap that comes to be
 * believed is followed gradually, which leaves time to undo a mistake: nine hours take one.
 */
record ExpiryTime(ClusterClock.Bounds clock, long believedMicros, long dateMicros) {
    private static final int CATCH_UP_FACTOR = 10;

    /** For a tablet that has just come under a rule. */
    ExpiryMark first() {
        return mark(believedMicros, Math.min(believedMicros, dateMicros));
    }

    /** Whether time can be counted from the mark: it is of this era, and is still believed. */
    boolean follows(ExpiryMark last) {
        return last.getClockEra() == clock.era() && last.getTrustedMicros() <= believedMicros;
    }

    /** The same mark on the present clock. No time passes between the two. */
    ExpiryMark carriedOver(ExpiryMark last) {
        return mark(Math.min(last.getTrustedMicros(), believedMicros), last.getJudgedMicros());
    }

    /** For a sweep that begins now. */
    ExpiryMark next(ExpiryMark last) {
        long elapsedMicros = clock.lowerMicros() - last.getClockMicros();
        long trustedMicros = Math.min(believedMicros, last.getTrustedMicros() + CATCH_UP_FACTOR * elapsedMicros);
        return mark(trustedMicros, Math.min(trustedMicros, dateMicros));
    }

    private ExpiryMark mark(long trustedMicros, long judgedMicros) {
        return ExpiryMark.newBuilder()
                .setClockEra(clock.era())
                .setClockMicros(clock.lowerMicros())
                .setTrustedMicros(trustedMicros)
                .setJudgedMicros(judgedMicros)
                .build();
    }
}
