package io.minitable.tablet.replica;

import io.minitable.core.Micros;

/**
 * Tells from a leader's last two entries whether its log is slow. A coordinator would learn that only by attempts that come too late, each
 * of which costs seconds then.
 */
final class LogDelay {
    private static final long SLOW_MICROS = 100_000;

    /** The slowest part's hold has to be logged within two thirds of the lead, and the decision to be on its way. */
    private static final int ENTRIES_A_LEAD = 4;

    private static final long MAX_LEAD_MICROS = 10 * Micros.PER_SECOND;

    private long lastMicros;
    private long earlierMicros;

    /** Takes the time from an entry's proposal until it was applied. */
    void observe(long nanos) {
        earlierMicros = lastMicros;
        lastMicros = nanos / 1_000;
    }

    /** The least lead with which a part should be held, which is 0 unless the log is slow. */
    long leastLeadMicros() {
        return Math.min(lastMicros, earlierMicros) < SLOW_MICROS
                ? 0
                : Math.min(MAX_LEAD_MICROS, ENTRIES_A_LEAD * Math.max(lastMicros, earlierMicros));
    }
}
