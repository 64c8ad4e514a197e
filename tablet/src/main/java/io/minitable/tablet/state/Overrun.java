package io.minitable.tablet.state;

import io.minitable.core.Micros;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.ClockEra;
import io.minitable.protocol.PinStep;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.TabletCommandOrBuilder;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.cluster.ClusterClock;
import io.minitable.rpc.cluster.Leads;
import java.time.Duration;
import java.util.List;

/**
 * A timestamp that a clock had not reached when it was given would pass for newer than it is. A tablet gives such ones when it
 * counts on without a clock, follows a client's timestamp, or has followed another clock.
 *
 * <p>So it keeps the {@link ClockEra} in which its timestamps are honest, and the keeper takes no others for a watermark. The era also has the {@link
 * Leads} that the error of a leader's clock may hide. That alone keeps ages right. The waits, refusals and leaps here only keep watermarks moving.
 */
public final class Overrun {
    /** No entry commits in less. One whose mutations may count further has its answers held for as long. */
    private static final long COUNTING_MICROS = 1_000;

    private static final long AFTER_BREAK_MICROS = 30 * Micros.PER_SECOND;

    /** More than the clock jumps when its leader changes, which a node may hear of a second after its clients. */
    private static final long SMALL_LEAD_MICROS = 100_000;

    /** A timestamp further ahead than this was never given out, and would drag the tablet's time with it for good. */
    private static final long MAX_LEAD_MICROS = 3600 * Micros.PER_SECOND;

    private Overrun() {}

    /** Notes in an entry what its leader's clock shows. */
    public static void stamp(TabletCommand.Builder entry, ClusterClock.Bounds now) {
        entry.setProposedTimestamp(now.lowerMicros())
                .setClockEra(now.era())
                .setClockBeyondMicros(now.reachedMicros() - now.lowerMicros())
                .setClockErrorMicros(now.upperMicros() - now.lowerMicros());
    }

    /** The era after an entry that took the tablet from one time to the other. */
    static ClockEra eraAfter(ClockEra era, TabletCommand entry, long from, long to) {
        long lead = to - entry.getProposedTimestamp() - entry.getHeldMicros() - COUNTING_MICROS;
        if (lead > entry.getClockErrorMicros()) {
            return newEra(entry, to);
        }
        ClockEra next = entry.getClockEra() == era.getId() ? era : newEra(entry, from);
        List<Long> leads = entry.hasClockBeyondMicros()
                ? Leads.with(next.getLeadsList(), to, lead - entry.getClockBeyondMicros())
                : next.getLeadsList();
        return leads.equals(next.getLeadsList())
                ? next
                : next.toBuilder().clearLeads().addAllLeads(leads).build();
    }

    /**
     * How far a tablet's time is ahead of the clock in an entry, as it is just after a restart or an election, which begin at a stored floor.
     * It is 0 for a lead that the clock's error explains, and for one that the clock will leap over.
     */
    static long smallLead(TabletCommand entry, long time) {
        long lead = time - entry.getProposedTimestamp() - entry.getClockBeyondMicros();
        long sureLead = lead - entry.getClockErrorMicros();
        return entry.getProposedTimestamp() != 0 && sureLead > COUNTING_MICROS && sureLead <= SMALL_LEAD_MICROS
                ? lead
                : 0;
    }

    private static ClockEra newEra(TabletCommand entry, long afterTimestamp) {
        return ClockEra.newBuilder()
                .setId(entry.getClockEra())
                .setSince(afterTimestamp + 1)
                .build();
    }

    /** The latest timestamp that a client has seen, which its write has to follow. */
    public static long carriedBy(WriteRequest write) {
        long carried = Math.max(write.getAfterTimestamp(), write.getFirstSentTimestamp());
        carried =
                write.hasStage() ? Math.max(carried, write.getStage().getHold().getAfterTimestamp()) : carried;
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
        requireNear(carried, clock);
        if (awaitsLeap(carried, clock)) {
            throw aheadOfClock(carried);
        }
    }

    /** The same for a time that is meant to lie a little ahead, as a commit's timestamp or deadline does. */
    public static void requireNear(long time, ClusterClock clock) {
        if (time > Long.MAX_VALUE / 2) {
            throw SqlState.INVALID_PARAMETER_VALUE.error(time + " is not a timestamp");
        }
        long now = clock.lowerBoundMicros();
        if (now != 0 && time > now + MAX_LEAD_MICROS) {
            throw aheadOfClock(time);
        }
    }

    /** Worth a retry: the cluster's clock may have leapt, and this node not have heard yet. */
    private static MinitableException aheadOfClock(long time) {
        return SqlState.UNAVAILABLE.error("timestamp " + time + " is ahead of this node's clock");
    }

    /** The time that the clock should leap over so that watermarks need not wait for it to reach the tablet's, or 0. */
    public static long leapTo(Tablet tablet, ClusterClock clock) {
        long upper = clock.upperBoundMicros();
        return upper != 0 && tablet.last() - SMALL_LEAD_MICROS > upper ? tablet.last() : 0;
    }

    /**
     * Whether a client's timestamp is ahead of a clock that has only just started again or leapt. It is then refused, or
     * the nodes that hear of each leap late would ask for the next. Later on it is taken, as writes need no controllers.
     */
    private static boolean awaitsLeap(long timestamp, ClusterClock clock) {
        long upper = clock.upperBoundMicros();
        return upper != 0
                && timestamp > upper
                && clock.maxAgeMicros(upper - AFTER_BREAK_MICROS).isEmpty();
    }

    /** How long a write waits for the clock to pass its client's timestamp. A small lead is not worth a leap. */
    public static Duration delayFor(long timestamp, ClusterClock clock) {
        long leadMicros = timestamp - clock.upperBoundMicros();
        return leadMicros > 0 && leadMicros <= SMALL_LEAD_MICROS
                ? Duration.ofNanos(1_000 * leadMicros).plusMillis(5)
                : Duration.ZERO;
    }
}
