package io.minitable.replication.group;

import io.micrometer.core.instrument.Gauge;
import io.minitable.protocol.GroupBatch;
import io.minitable.protocol.NodeRef;
import io.minitable.replication.exchange.Surroundings;
import io.minitable.rpc.Loop;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Notices within about two ticks that a peer has stalled, and tells the others. A group elects another leader once most of its voters
 * suspect this one. That is an ordinary election, so a false alarm costs time and never safety.
 *
 * <p>Every node sends each peer something at least every 1.2 ticks. How much longer a silence must last depends on how long those of the
 * last 20 seconds were: if they reached 120 ms in three of those seconds, as on a crowded machine, it must last 240 ms.
 */
final class StallWatch {
    private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int REMEMBERED_SECONDS = 20;

    /** So many seconds may have had longer silences than those that count as usual. */
    private static final int UNUSUAL_SECONDS = 2;

    /** A process that has just started compiles its code, and so may its peers. */
    private static final int STARTING_SECONDS = 5;

    private static final int LEAST_PATIENCE_TICKS = 2;
    private static final double ALL_LATE_SHARE = 1.0 / 3;
    private static final int STRETCH_IF_ALL_ARE_LATE = 5;

    /** A silence this long was worth an election, so it is no reason to be more patient, unless it soon follows another. */
    private static final int STALL_TICKS = 8;

    private static final long RECURRENCE_NANOS = 2 * SECOND_NANOS;

    /** A node that was held up for over a tick is unsteady for ten times as long, up to 5 s. */
    private static final int UNSTEADY_FACTOR = 10;

    private static final long LONGEST_UNSTEADY_NANOS = 5 * SECOND_NANOS;

    private final Surroundings surroundings;
    private final Loop loop;
    private final long tickNanos;
    private final Supplier<Collection<NodeRef>> members;
    private final Consumer<Event> onVerdict;
    private final LateWatch lateness;
    private final long[] longestSilenceNanos = new long[REMEMBERED_SECONDS];
    private Map<Long, Heard> heard = new HashMap<>();
    private int second;
    private long secondBeganNanos;
    private long dueNanos;
    private Loop.@Nullable Timer timer;
    private long unsteadyUntilNanos;
    private long stallsRecurUntilNanos;
    private boolean watching;

    private static final class Heard {
        long atNanos;
    }

    /** {@code onVerdict} hears that a peer is suspected or late, and has to tell the others. */
    StallWatch(Surroundings surroundings, Duration tick, Peers peers, Consumer<Event> onVerdict) {
        this.surroundings = surroundings;
        this.loop = surroundings.environment().loop();
        this.tickNanos = tick.toNanos();
        this.members = peers::members;
        this.onVerdict = onVerdict;
        this.lateness = new LateWatch(
                surroundings, tick, peers::isMember, this::checkSoon, () -> onVerdict.accept(Event.PEER_LATE));
    }

    /** The longest that a node sends a peer nothing. */
    static long greetingNanos(long tickNanos) {
        return tickNanos * 6 / 5;
    }

    void start() {
        Gauge.builder("minitable.replication.usual.late.share", lateness::lastUsualShare)
                .description(
                        "How late this node or its median peer is, from 0 to 1. From a half on, no leader is replaced for being late")
                .register(surroundings.environment().meters());
        surroundings.environment().rpc().onRefusal(this::suspectAt);
        watching = true;
        unsteadyUntilNanos = loop.nanoTime();
        stallsRecurUntilNanos = loop.nanoTime();
        secondBeganNanos = loop.nanoTime();
        checkAfter(tickNanos);
    }

    /** Whether this node has lately run on time. One that has not is no judge of others, and no better a leader. */
    private boolean isSteady() {
        long nowNanos = loop.nanoTime();
        return watching && nowNanos - dueNanos < tickNanos && nowNanos - unsteadyUntilNanos >= 0;
    }

    void stop() {
        watching = false;
    }

    void hear(GroupBatch batch) {
        hear(batch.getSender().getId());
        lateness.hear(batch);
    }

    void hearPulse(long peerId) {
        hear(peerId);
        lateness.hearPulse(peerId);
    }

    /** By how much its own timer is overdue. After a stall, beats may leave before that has fired. */
    long overdueNanos() {
        return watching ? loop.nanoTime() - dueNanos : 0;
    }

    /** Whether this node, or most of its peers, are so late that any change of leader would take long. */
    boolean areAllLate() {
        return watching && lateness.usualShare() > ALL_LATE_SHARE;
    }

    /** As {@link LateWatch#isFarBehind}. */
    boolean isFarBehind() {
        return lateness.isFarBehind();
    }

    /** To be called at each tick. */
    void tick() {
        lateness.tick();
    }

    private void hear(long peerId) {
        if (!watching) {
            return;
        }
        long nowNanos = loop.nanoTime();
        Heard last = heard.get(peerId);
        if (last == null) {
            last = new Heard();
            heard.put(peerId, last);
        } else {
            noteSilence(peerId, nowNanos - last.atNanos);
        }
        last.atNanos = nowNanos;
    }

    /** A restarted peer's silences say nothing of the machine, and would blunt the watch all through a rolling restart. Nor do a late one's. */
    private void noteSilence(long peerId, long nanos) {
        boolean isLoneStall = false;
        if (nanos >= STALL_TICKS * tickNanos) {
            isLoneStall = loop.nanoTime() - stallsRecurUntilNanos > 0;
            stallsRecurUntilNanos = loop.nanoTime() + RECURRENCE_NANOS;
        }
        int slot = second % REMEMBERED_SECONDS;
        if (nanos > longestSilenceNanos[slot]
                && !isLoneStall
                && !surroundings.contacts().isLate(peerId)
                && !surroundings.contacts().isNewcomer(peerId)) {
            longestSilenceNanos[slot] = nanos;
        }
    }

    private void checkSoon() {
        if (timer != null && dueNanos - loop.nanoTime() > tickNanos / 5) {
            timer.cancel();
            checkAfter(tickNanos / 5);
        }
    }

    private void checkAfter(long nanos) {
        dueNanos = loop.nanoTime() + nanos;
        timer = loop.schedule(Duration.ofNanos(nanos), () -> {
            if (watching) {
                check(loop.nanoTime() - dueNanos);
            }
        });
    }

    /** A late timer means that this node stood still itself. It then reads what has arrived meanwhile before it judges others. */
    private void check(long lateNanos) {
        countSeconds();
        surroundings.outbox().delays().note(lateNanos);
        if (lateNanos > tickNanos) {
            long nanos = Math.min(UNSTEADY_FACTOR * lateNanos, LONGEST_UNSTEADY_NANOS);
            unsteadyUntilNanos = loop.nanoTime() + Math.max(nanos, unsteadyUntilNanos - loop.nanoTime());
        }
        long untilGreetingNanos = surroundings.outbox().greetAfter(greetingNanos(tickNanos), members.get());
        long untilJudgingNanos =
                lateNanos > tickNanos / 4 ? lateNanos : Math.min(suspectTheSilent(), lateness.judgeSilences());
        checkAfter(Math.max(tickNanos / 10, Math.min(untilGreetingNanos, untilJudgingNanos)));
    }

    /** Gives the time until the next peer could have been silent for too long. */
    private long suspectTheSilent() {
        long nowNanos = loop.nanoTime();
        long patienceNanos = patienceNanos();
        long untilNextNanos = patienceNanos;
        for (NodeRef member : members.get()) {
            Heard last = heard.get(member.getId());
            long leftNanos = last == null ? patienceNanos : last.atNanos + patienceNanos - nowNanos;
            if (leftNanos > 0) {
                untilNextNanos = Math.min(untilNextNanos, leftNanos);
            } else if (surroundings.contacts().suspect(member.getId())) {
                onVerdict.accept(Event.SUSPECTED);
            }
        }
        return untilNextNanos;
    }

    /** A process that has died need not be waited for. */
    private void suspectAt(String address) {
        for (NodeRef member : members.get()) {
            if (watching
                    && heard.containsKey(member.getId())
                    && surroundings.outbox().current(member).getAddress().equals(address)
                    && surroundings.contacts().suspect(member.getId())) {
                onVerdict.accept(Event.SUSPECTED);
            }
        }
    }

    private long patienceNanos() {
        if (second < STARTING_SECONDS || !isSteady()) {
            return 2 * STALL_TICKS * tickNanos;
        }
        long[] sorted = longestSilenceNanos.clone();
        Arrays.sort(sorted);
        // Those silences are of whole seconds, and so show too late that all have just become slow.
        long leastNanos = (long) (LEAST_PATIENCE_TICKS
                * (double) tickNanos
                * Math.max(1, STRETCH_IF_ALL_ARE_LATE * lateness.usualShare()));
        return Math.max(leastNanos, 2 * sorted[REMEMBERED_SECONDS - 1 - UNUSUAL_SECONDS]);
    }

    private void countSeconds() {
        if (loop.nanoTime() - secondBeganNanos < SECOND_NANOS) {
            return;
        }
        secondBeganNanos = loop.nanoTime();
        longestSilenceNanos[++second % REMEMBERED_SECONDS] = 0;
        Map<Long, Heard> ofMembers = new HashMap<>();
        members.get().forEach(member -> ofMembers.computeIfAbsent(member.getId(), heard::get));
        heard = ofMembers;
    }
}
