package io.minitable.tablet.state;

import io.minitable.core.Micros;
import io.minitable.core.SqlState;
import io.minitable.protocol.PinStep;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.TabletCommandOrBuilder;
import io.minitable.protocol.TabletOverrun;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.cluster.ClusterClock;
import java.time.Duration;

/**
 * A timestamp that the clock had not reached when it was given would pass for newer than it is. A tablet gives such ones in
 * two ways. Without a clock it counts on by a microsecond a request, and a long outage takes it past the time at which the
 * controllers would start their clock again. Or a client carries one to it from a tablet that did so.
 *
 * <p>So it notes how far it ran, and its changes wait until the clock has passed that, or leapt over it.
 */
public final class Overrun {
    private static final long MARGIN_MICROS = ClusterClock.OVERRUN_MICROS / 2;

    private static final long AFTER_BREAK_MICROS = 30 * Micros.PER_SECOND;

    /** More than the clock jumps when its leader changes, which a node may hear of a second after its clients. */
    private static final long SMALL_LEAD_MICROS = 100_000;

    /** A timestamp further ahead than this was never given out, and would drag the tablet's time with it for good. */
    private static final long MAX_LEAD_MICROS = 3600 * Micros.PER_SECOND;

    private Overrun() {}

    /** The state after an entry that left the tablet at this time. */
    static TabletOverrun after(TabletOverrun before, TabletCommand entry, long last) {
        TabletOverrun.Builder overrun = before.toBuilder()
                .setProposed(Math.max(before.getProposed(), entry.getProposedTimestamp()))
                .setAheadTo(Math.max(before.getAheadTo(), entry.getAheadTo()));
        if (last - overrun.getProposed() >= MARGIN_MICROS) {
            overrun.setFrom(overrun.getProposed() > before.getTo() ? overrun.getProposed() : before.getFrom())
                    .setTo(last + MARGIN_MICROS);
        }
        return overrun.build();
    }

    /** The latest timestamp that a client has seen, which its write has to follow. */
    public static long carriedBy(WriteRequest write) {
        long carried = Math.max(write.getAfterTimestamp(), write.getFirstSentTimestamp());
        for (int i = 0; i < write.getMutationsCount() && Mutations.restores(write.getMutations(i)); i++) {
            carried = Math.max(carried, write.getMutations(i).getIfCommitTimestamp());
        }
        return carried;
    }

    /** The highest timestamp at which the entry fixes a pin, or 0. A reader has carried it from another tablet. */
    static long fixedBy(TabletCommandOrBuilder entry) {
        long highest = 0;
        for (PinStep step : entry.getPinStepsList()) {
            highest = Math.max(highest, step.getFixAt());
        }
        return highest;
    }

    /** Refuses a timestamp that a client has carried here, unless the tablet may follow it. */
    public static void requirePlausible(long carried, ClusterClock clock) {
        if (carried > Long.MAX_VALUE / 2) {
            throw SqlState.INVALID_PARAMETER_VALUE.error(carried + " is not a timestamp");
        }
        long now = clock.lowerBoundMicros();
        if (now != 0 && (carried > now + MAX_LEAD_MICROS || awaitsLeap(carried, clock))) {
            // Worth a retry: the cluster's clock may have leapt, and this node not have heard yet.
            throw SqlState.UNAVAILABLE.error("timestamp " + carried + " is ahead of this node's clock");
        }
    }

    /**
     * For an entry that is about to be proposed: the time up to which the leader sees a need to leap, or 0. A need that is known is
     * repeated, lest another overrun replace its span. A leader without a clock can trust no timestamp that is new to it.
     */
    public static long aheadTo(Tablet tablet, TabletCommandOrBuilder entry, ClusterClock clock) {
        long carried = fixedBy(entry);
        for (WriteRequest write : entry.getWritesList()) {
            carried = Math.max(carried, carriedBy(write));
        }
        boolean ahead = carried > Math.max(tablet.last(), clock.upperBoundMicros());
        return Math.max(ahead ? carried + MARGIN_MICROS : 0, leapTo(tablet, clock));
    }

    /**
     * The time that the clock has yet to leap over, or 0: a span within which it started again, a timestamp that came too
     * early, or all of the tablet's time if forced controllers have gone back behind it.
     */
    public static long leapTo(Tablet tablet, ClusterClock clock) {
        TabletOverrun overrun = tablet.overrun();
        long upper = clock.upperBoundMicros();
        long to = hasAge(overrun.getAheadTo(), clock) ? overrun.getAheadTo() : 0;
        if (hasAge(overrun.getTo(), clock) && !hasAge(overrun.getFrom(), clock)) {
            to = Math.max(to, overrun.getTo());
        }
        if (upper != 0 && tablet.last() - SMALL_LEAD_MICROS > upper) {
            to = Math.max(to, tablet.last() + MARGIN_MICROS);
        }
        return to;
    }

    /** Whether the clock is past all that the tablet ran ahead, and can mistake none of it. */
    public static boolean isOver(Tablet tablet, ClusterClock clock) {
        long to = Math.max(tablet.overrun().getTo(), tablet.overrun().getAheadTo());
        return (to == 0 || clock.lowerBoundMicros() > to) && leapTo(tablet, clock) == 0;
    }

    /**
     * Whether a client's timestamp is ahead of a clock that has only just started again or leapt. It is then refused, or
     * the nodes that hear of each leap late would ask for the next. Later on it is taken, as writes need no controllers.
     */
    private static boolean awaitsLeap(long timestamp, ClusterClock clock) {
        long upper = clock.upperBoundMicros();
        return upper != 0 && timestamp > upper && !hasAge(upper - AFTER_BREAK_MICROS, clock);
    }

    /** How long a write waits for the clock to pass its client's timestamp. A small lead is not worth a leap. */
    public static Duration delayFor(long timestamp, ClusterClock clock) {
        long leadMicros = timestamp - clock.upperBoundMicros();
        return leadMicros > 0 && leadMicros <= SMALL_LEAD_MICROS
                ? Duration.ofNanos(1_000 * leadMicros).plusMillis(5)
                : Duration.ZERO;
    }

    private static boolean hasAge(long timestamp, ClusterClock clock) {
        return timestamp != 0 && clock.maxAgeMicros(timestamp).isPresent();
    }
}
