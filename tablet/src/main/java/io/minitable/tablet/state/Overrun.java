package io.minitable.tablet.state;

import io.minitable.core.Micros;
import io.minitable.protocol.TabletOverrun;
import io.minitable.rpc.cluster.ClusterClock;

/**
 * Without a clock a tablet counts on by a microsecond a request, and a long outage takes it past the time at which the
 * controllers would start their clock again. Its timestamps would then pass for new ones. So it notes how far it ran, and
 * its changes wait for a clock that cannot mistake them.
 */
public final class Overrun {
    private static final long MARGIN_MICROS = ClusterClock.OVERRUN_MICROS / 2;

    private static final long AFTER_BREAK_MICROS = 30 * Micros.PER_SECOND;

    private Overrun() {}

    /** The state after an entry that was proposed at one time, and left the tablet at another. */
    static TabletOverrun after(TabletOverrun before, long proposed, long last) {
        TabletOverrun.Builder overrun = before.toBuilder().setProposed(Math.max(before.getProposed(), proposed));
        if (last - overrun.getProposed() >= MARGIN_MICROS) {
            overrun.setFrom(overrun.getProposed() > before.getTo() ? overrun.getProposed() : before.getFrom())
                    .setTo(last + MARGIN_MICROS);
        }
        return overrun.build();
    }

    /** Whether the clock has started again in the middle of the overrun, and so has to leap over the rest. */
    public static boolean needsLeap(TabletOverrun overrun, ClusterClock clock) {
        return overrun.getTo() != 0
                && clock.maxAgeMicros(overrun.getFrom()).isEmpty()
                && clock.maxAgeMicros(overrun.getTo()).isPresent();
    }

    /**
     * Whether a client's timestamp is ahead of a clock that has only just started again, and so comes from an overrun that
     * the clock has yet to leap over. Later on it is let through, lest a clock that is behind for good stop the writes.
     */
    public static boolean awaitsLeap(long timestamp, ClusterClock clock) {
        long lower = clock.lowerBoundMicros();
        if (timestamp <= lower || lower == 0) {
            return false;
        }
        long upper = lower + clock.maxAgeMicros(lower).orElse(0);
        return timestamp > upper
                && clock.maxAgeMicros(upper - AFTER_BREAK_MICROS).isEmpty();
    }

    /** Whether the clock is past the overrun, and did not start within it. */
    public static boolean isOver(TabletOverrun overrun, ClusterClock clock) {
        return overrun.getTo() == 0 || (clock.lowerBoundMicros() > overrun.getTo() && !needsLeap(overrun, clock));
    }
}
