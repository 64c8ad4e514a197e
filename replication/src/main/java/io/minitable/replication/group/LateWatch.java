package io.minitable.replication.group;

import com.google.common.primitives.Longs;
import io.minitable.core.RecentPeak;
import io.minitable.protocol.GroupBatch;
import io.minitable.protocol.GroupBeat;
import io.minitable.protocol.NodeRef;
import io.minitable.replication.consensus.Contacts;
import io.minitable.replication.exchange.OwnDelays;
import io.minitable.replication.exchange.Surroundings;
import io.minitable.rpc.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices a peer that is heard, but is far later with its work than the others, and has the beats say so. A group elects another leader
 * once most of its voters take this one for late, and no leader hands over to it. That is an ordinary election, so a false alarm costs
 * time and never safety.
 *
 * <p>A peer's <em>delay</em> is what its beat says of its {@link OwnDelays}, plus the time by which the beat took longer than the quickest
 * of late. So it covers a starved processor, a slow disk and a lossy link alike, and neither clocks that differ nor distance count.
 *
 * <p>A delay counts if it is above the <em>limit</em>. That is one tick, plus three times the amount by which the median node's recent peak
 * is above a tick, or twice this node's own. With peaks of 100 ms it is 200 ms. So where all are slow, or this node is, nobody is late.
 * Fewer than half of the nodes are, since the rest must carry their leaders.
 */
final class LateWatch {
    private static final Logger LOGGER = LoggerFactory.getLogger(LateWatch.class);
    private static final Duration PEAK_PERIOD = Duration.ofMillis(2_500);
    private static final Duration QUICKEST_PERIOD = Duration.ofSeconds(10);
    private static final Duration LATEST_PERIOD = Duration.ofMillis(150);

    /** A peer that is silent for longer is not late but gone. */
    private static final int GONE_TICKS = 8;

    private static final int LARGE_BYTES = 128 << 10;
    private static final int TIMES_THE_MEDIAN = 3;
    private static final int TIMES_ITS_OWN = 2;

    /** A late peer has to stay under half the limit for so long. It doubles when the peer soon fails again, as under load it may. */
    private static final long FIRST_PROBATION_NANOS = Duration.ofSeconds(5).toNanos();

    private static final long LONGEST_PROBATION_NANOS = Duration.ofSeconds(80).toNanos();

    private final Contacts contacts;
    private final OwnDelays own;
    private final Loop loop;
    private final long tickNanos;
    private final LongPredicate isMember;
    private final long greetingNanos;
    private final Runnable checkSoon;
    private final Runnable onLate;
    private final RecentPeak ownPeak = new RecentPeak(PEAK_PERIOD);
    private final RecentPeak ownLatest = new RecentPeak(LATEST_PERIOD);
    private final Map<Long, Peer> peers = new LinkedHashMap<>();
    private long limitNanos;

    /** Then no verdict stands, since each would only bring more elections that take seconds. */
    private boolean areMostSlow;

    private long checkedNanos;

    /** One run of a peer's process. */
    private static final class Peer {
        final NodeRef node;
        final long run;

        /** The receiver's clock less the sender's at the first beat. Those of later beats are relative to it, and so do not wrap. */
        final int firstOffsetMicros;

        final RecentPeak quickest = new RecentPeak(QUICKEST_PERIOD);
        final RecentPeak peak = new RecentPeak(PEAK_PERIOD);
        final RecentPeak latest = new RecentPeak(LATEST_PERIOD);
        final RecentPeak gaps = new RecentPeak(LATEST_PERIOD);
        long usualGapNanos;
        long heardNanos;

        /** Beats until then have waited for a large batch, as any leader's would. */
        long loadedUntilNanos;

        /** The delay that its last beat told of. */
        long admittedNanos;

        /** It was found late by its silence, and its next beat will show whether it was. */
        boolean isUnconfirmed;

        List<Long> lateIds = List.of();
        LateTime lateTime;
        long probationNanos;
        long probationEndNanos;

        Peer(NodeRef node, long run, int offsetMicros, long nowNanos) {
            this.node = node;
            this.heardNanos = nowNanos;
            this.loadedUntilNanos = nowNanos;
            this.run = run;
            this.firstOffsetMicros = offsetMicros;
            this.lateTime = new LateTime(nowNanos);
        }
    }

    /** {@code checkSoon} has {@link #judgeSilences} called within a fraction of a tick. */
    LateWatch(Surroundings surroundings, Duration tick, LongPredicate isMember, Runnable checkSoon, Runnable onLate) {
        this.greetingNanos = StallWatch.greetingNanos(tick.toNanos());
        this.checkSoon = checkSoon;
        this.contacts = surroundings.contacts();
        this.own = surroundings.outbox().delays();
        this.loop = surroundings.environment().loop();
        this.tickNanos = tick.toNanos();
        this.isMember = isMember;
        this.onLate = onLate;
        this.limitNanos = tickNanos;
        this.checkedNanos = loop.nanoTime();
    }

    void hear(GroupBatch batch) {
        GroupBeat beat = batch.getBeat();
        if (beat.getSentMicros() == 0 || !own.areReported()) {
            return;
        }
        long nowNanos = loop.nanoTime();
        long peerId = batch.getSender().getId();
        int offsetMicros = (int) TimeUnit.NANOSECONDS.toMicros(nowNanos) - beat.getSentMicros();
        Peer peer = peers.get(peerId);
        if (peer == null || peer.run != batch.getStamp().getRun()) {
            peer = new Peer(batch.getSender(), batch.getStamp().getRun(), offsetMicros, nowNanos);
            peers.put(peerId, peer);
            contacts.setLate(peerId, false);
        }
        int transitMicros = offsetMicros - peer.firstOffsetMicros;
        long queuedNanos = TimeUnit.MICROSECONDS.toNanos(transitMicros + peer.quickest.note(-transitMicros, nowNanos));
        if (batch.getRaft().size() >= LARGE_BYTES) {
            peer.loadedUntilNanos = nowNanos + tickNanos;
        }
        long delayNanos = (nowNanos - peer.loadedUntilNanos < 0 ? 0 : queuedNanos)
                + TimeUnit.MILLISECONDS.toNanos(beat.getDelayMillis());
        var _ = peer.peak.note(delayNanos, nowNanos);
        peer.usualGapNanos = Math.min(greetingNanos, peer.gaps.note(nowNanos - peer.heardNanos, nowNanos));
        peer.heardNanos = nowNanos;
        peer.admittedNanos = TimeUnit.MILLISECONDS.toNanos(beat.getDelayMillis());
        judge(peer, delayNanos);
        if (peer.admittedNanos > limitNanos && !contacts.isLate(peerId)) {
            checkSoon.run();
        }
        peer.lateIds = beat.getLateIdsList();
        peer.lateIds.forEach(this::concurIfLate);
    }

    /**
     * A group needs the verdicts of both its followers, and one of them may be more patient just now, after a hiccup of its own. So once two
     * others have found a peer late, a delay of one tick is enough.
     */
    private void concurIfLate(long peerId) {
        Peer peer = peers.get(peerId);
        if (peer == null || contacts.isLate(peerId) || !hasRoom()) {
            return;
        }
        long delayNanos = peer.latest.note(0, loop.nanoTime());
        long verdicts = peers.values().stream()
                .filter(other -> other.lateIds.contains(peerId) && contacts.isHeard(other.node.getId()))
                .count();
        if (delayNanos > tickNanos && verdicts >= 2 && areMostOnTime()) {
            markLate(peer, delayNanos);
        }
    }

    private boolean hasRoom() {
        return contacts.lateCount() < peers.size() / 2;
    }

    /** Notes that a peer lives, and that its beats wait behind a large batch. */
    void hearPulse(long peerId) {
        Peer peer = peers.get(peerId);
        if (peer != null) {
            peer.heardNanos = loop.nanoTime();
        }
    }

    /**
     * A starved peer may run too seldom to tell of its delay, so silence counts too: what is beyond the usual gap between its beats, or all
     * of it after a beat that admitted a delay, since such a one is followed at once. Gives the time until it should be called again.
     */
    long judgeSilences() {
        long untilNextNanos = greetingNanos;
        for (Peer peer : peers.values()) {
            long silenceNanos = loop.nanoTime() - peer.heardNanos;
            if (silenceNanos < GONE_TICKS * tickNanos && !contacts.isLate(peer.node.getId())) {
                long delayNanos = silenceNanos + (peer.admittedNanos > limitNanos ? limitNanos : -peer.usualGapNanos);
                var _ = peer.latest.note(delayNanos, loop.nanoTime());
                long leftNanos = (long) (LateTime.UNBROKEN_LIMITS * (double) limitNanos) - delayNanos;
                untilNextNanos = Math.min(untilNextNanos, leftNanos);
                if (leftNanos <= 0 && standsOut(delayNanos)) {
                    markLate(peer, delayNanos);
                }
            }
        }
        return untilNextNanos;
    }

    private void judge(Peer peer, long delayNanos) {
        long nowNanos = loop.nanoTime();
        var _ = peer.latest.note(delayNanos, nowNanos);
        if (peer.isUnconfirmed && delayNanos <= tickNanos / 2) {
            // It had nothing to say, as a member that has yet to hear that it is one.
            contacts.setLate(peer.node.getId(), false);
            peer.probationNanos = 0;
        } else if (contacts.isLate(peer.node.getId())) {
            if (peer.lateTime.add(delayNanos, limitNanos / 2, nowNanos)) {
                peer.probationEndNanos = nowNanos + peer.probationNanos;
            }
        } else if (peer.lateTime.add(delayNanos, limitNanos, nowNanos) && standsOut(delayNanos)) {
            markLate(peer, delayNanos);
        }
        peer.isUnconfirmed = false;
    }

    private boolean standsOut(long delayNanos) {
        updateLimit();
        return delayNanos > limitNanos && areMostOnTime() && hasRoom();
    }

    /** When all become slow at once, the limit lags behind, and an election would take seconds. */
    private boolean areMostOnTime() {
        long nowNanos = loop.nanoTime();
        long ownNanos = ownLatest.note(0, nowNanos);
        return !areMostSlow
                && Math.max(ownNanos, median(ownNanos, peer -> peer.latest.note(0, nowNanos))) <= tickNanos / 2;
    }

    private void markLate(Peer peer, long delayNanos) {
        NodeRef node = peer.node;
        long nowNanos = loop.nanoTime();
        boolean failsAgain = peer.probationNanos != 0 && nowNanos - peer.probationEndNanos < LONGEST_PROBATION_NANOS;
        peer.probationNanos =
                failsAgain ? Math.min(LONGEST_PROBATION_NANOS, 2 * peer.probationNanos) : FIRST_PROBATION_NANOS;
        peer.probationEndNanos = nowNanos + peer.probationNanos;
        LOGGER.info(
                "{} is {} ms late, and should not lead until it keeps up",
                node.getName(),
                TimeUnit.NANOSECONDS.toMillis(delayNanos));
        peer.isUnconfirmed = nowNanos - peer.heardNanos > tickNanos / 2;
        contacts.setLate(node.getId(), true);
        onLate.run();
    }

    /** To be called at each tick. */
    void tick() {
        if (peers.isEmpty()) {
            return;
        }
        updateLimit();
        peers.entrySet().removeIf(entry -> {
            Peer peer = entry.getValue();
            boolean hasLeft = !isMember.test(entry.getKey());
            if (contacts.isLate(entry.getKey())
                    && (hasLeft || areMostSlow || loop.nanoTime() - peer.probationEndNanos > 0)) {
                contacts.setLate(entry.getKey(), false);
                peer.lateTime = new LateTime(loop.nanoTime());
            }
            return hasLeft;
        });
    }

    private void updateLimit() {
        long nowNanos = loop.nanoTime();
        long delayNanos = own.longestSince(checkedNanos);
        checkedNanos = nowNanos;
        var _ = ownLatest.note(delayNanos, nowNanos);
        long ownNanos = ownPeak.note(delayNanos, nowNanos);
        long medianNanos = median(ownNanos, peer -> peer.peak.note(0, nowNanos));
        areMostSlow = medianNanos > 2 * tickNanos;
        limitNanos = tickNanos
                + Longs.max(0, TIMES_THE_MEDIAN * (medianNanos - tickNanos), TIMES_ITS_OWN * (ownNanos - tickNanos));
    }

    /** Over this node and its peers. */
    private long median(long ownNanos, ToLongFunction<Peer> nanos) {
        long[] sorted = LongStream.concat(
                        LongStream.of(ownNanos), peers.values().stream().mapToLong(nanos))
                .sorted()
                .toArray();
        return sorted[(sorted.length - 1) / 2];
    }
}
