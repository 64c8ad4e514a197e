package io.minitable.replication.group;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.minitable.core.RecentPeak;
import io.minitable.protocol.GroupBatch;
import io.minitable.protocol.GroupBeat;
import io.minitable.protocol.NodeRef;
import io.minitable.replication.consensus.Contacts;
import io.minitable.replication.exchange.Outbox;
import io.minitable.replication.exchange.OwnDelays;
import io.minitable.replication.exchange.Surroundings;
import io.minitable.rpc.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;

/**
 * Notices a peer that is heard, but is far later with its work than the others, and has the beats say so. A group elects another leader
 * once most of its voters take this one for late, and no leader hands over to it. That is an ordinary election, so a false alarm costs
 * time and never safety.
 *
 * <p>A peer's <em>delay</em> is what its beat says of its {@link OwnDelays}, plus the time by which the beat took longer than the quickest
 * of late. So it covers a starved processor, a slow disk and a lossy link alike, and neither clocks that differ nor distance count.
 *
 * <p>A peer is late once its {@link LateShare} is above both of these:
 *
 * <ul>
 *   <li>A half, plus the <em>usual</em> share, which is this node's own or the median node's, whichever is higher. An election takes
 *       about ten steps of the two followers, so it pays only while those are quick.
 *   <li>A quarter, plus the median node's peak of the last seconds. Where such stalls are common, the next leader would have one too.
 * </ul>
 *
 * <p>A group needs the verdicts of both followers, and lost packets hold up each connection at other moments. So the first bar is a quarter
 * lower, and the second is gone, for a peer that this node or two others take for late already. A verdict falls a second after the peer
 * was last above it, or as soon as the usual share is a half.
 *
 * <p>Saturated servers are all about a tick late, and their shares cannot tell that from ten ticks. So while the usual share is over a
 * quarter, the same bars also apply on a {@linkplain Scale#COARSE coarser scale}.
 */
final class LateWatch {
    private static final Duration QUICKEST_PERIOD = Duration.ofSeconds(10);
    private static final Duration GAP_PERIOD = Duration.ofMillis(150);

    /** A peer that is silent for longer is not late but gone. */
    private static final int GONE_TICKS = 8;

    private static final int LARGE_BYTES = 128 << 10;
    private static final double LATE_SHARE = 0.5;
    private static final long VERDICT_NANOS = Duration.ofSeconds(1).toNanos();

    private final Contacts contacts;
    private final OwnDelays own;
    private final Loop loop;
    private final long tickNanos;
    private final LongPredicate isMember;
    private final long greetingNanos;
    private final Runnable checkSoon;
    private final Runnable onLate;
    private final Map<Scale, LateShare> ownShares;
    private final Map<Long, Peer> peers = new LinkedHashMap<>();
    private long checkedNanos;
    private volatile double lastUsualShare;

    /** The unit in which a {@link LateShare} counts delays and fades. */
    private enum Scale {
        FINE(1),
        COARSE(4);

        final int ticks;

        Scale(int ticks) {
            this.ticks = ticks;
        }

        static Map<Scale, LateShare> newShares(long tickNanos, long nowNanos) {
            return Maps.toMap(List.of(values()), scale -> new LateShare(scale.ticks * tickNanos, nowNanos));
        }
    }

    /** One run of a peer's process. */
    private static final class Peer {
        final NodeRef node;
        final long run;

        /** The receiver's clock less the sender's at the first beat. Those of later beats are relative to it, and so do not wrap. */
        final int firstOffsetMicros;

        final RecentPeak quickest = new RecentPeak(QUICKEST_PERIOD);
        final RecentPeak gaps = new RecentPeak(GAP_PERIOD);
        final Map<Scale, LateShare> shares;
        long heardNanos;

        /** The silence after its last beat that is no sign of a delay. */
        long usualGapNanos;

        /** Beats until then have waited for a large batch, as any leader's would. */
        long loadedUntilNanos;

        /** When it was last above the bar. */
        long lateNanos;

        Peer(NodeRef node, long run, int offsetMicros, long tickNanos, long nowNanos) {
            this.node = node;
            this.heardNanos = nowNanos;
            this.loadedUntilNanos = nowNanos;
            this.run = run;
            this.firstOffsetMicros = offsetMicros;
            this.shares = Scale.newShares(tickNanos, nowNanos);
        }

        LateShare share(Scale scale) {
            return requireNonNull(shares.get(scale));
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
        this.checkedNanos = loop.nanoTime();
        this.ownShares = Scale.newShares(tickNanos, checkedNanos);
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
            peer = new Peer(batch.getSender(), batch.getStamp().getRun(), offsetMicros, tickNanos, nowNanos);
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
        // A delay that is over when it is first seen is not worth an election, however long it was.
        long mostNanos = Math.max(tickNanos, nowNanos - peer.heardNanos - peer.usualGapNanos);
        peer.shares.values().forEach(share -> share.add(delayNanos, mostNanos, nowNanos));
        long gapNanos = Math.min(greetingNanos, peer.gaps.note(nowNanos - peer.heardNanos, nowNanos));
        boolean isFollowedUp = beat.getDelayMillis() >= Outbox.FOLLOWED_DELAY_MILLIS;
        peer.usualGapNanos = isFollowedUp ? 0 : gapNanos;
        peer.heardNanos = nowNanos;
        judge(peer);
        if (isFollowedUp && !contacts.isLate(peerId)) {
            checkSoon.run();
        }
    }

    /** Notes that a peer lives, and that its beats wait behind a large batch. */
    void hearPulse(long peerId) {
        Peer peer = peers.get(peerId);
        if (peer != null) {
            peer.heardNanos = loop.nanoTime();
        }
    }

    /** A starved peer may run too seldom to tell of its delay, so unusual silence counts too. Gives the time until it should be called again. */
    long judgeSilences() {
        long untilNextNanos = greetingNanos;
        for (Peer peer : peers.values()) {
            long silenceNanos = loop.nanoTime() - peer.heardNanos;
            if (silenceNanos < GONE_TICKS * tickNanos && !contacts.isLate(peer.node.getId())) {
                judge(peer);
                untilNextNanos =
                        Math.min(untilNextNanos, Math.max(0, peer.usualGapNanos - silenceNanos) + tickNanos / 5);
            }
        }
        return untilNextNanos;
    }

    /** With the silence since its last beat. */
    private double shareOf(Peer peer, Scale scale) {
        long nowNanos = loop.nanoTime();
        long silenceNanos = nowNanos - peer.heardNanos;
        return silenceNanos >= GONE_TICKS * tickNanos * scale.ticks
                ? 0
                : peer.share(scale).with(silenceNanos - peer.usualGapNanos, Long.MAX_VALUE, nowNanos);
    }

    private LateShare ownShare(Scale scale) {
        long nowNanos = loop.nanoTime();
        long delayNanos = own.longestSince(checkedNanos);
        ownShares.values().forEach(share -> share.add(delayNanos, Long.MAX_VALUE, nowNanos));
        checkedNanos = nowNanos;
        return requireNonNull(ownShares.get(scale));
    }

    /** How late a node that is nothing special is just now, from 0 to 1. */
    double usualShare() {
        return usualShare(Scale.FINE);
    }

    private double usualShare(Scale scale) {
        double ofThisNode = ownShare(scale).at(loop.nanoTime());
        return Math.max(ofThisNode, median(ofThisNode, peer -> shareOf(peer, scale)));
    }

    /** As of the last tick. Any thread may ask. */
    double lastUsualShare() {
        return lastUsualShare;
    }

    private double usualPeak(Scale scale) {
        long nowNanos = loop.nanoTime();
        return median(ownShare(scale).peak(nowNanos), peer -> peer.share(scale).peak(nowNanos));
    }

    private double median(double ofThisNode, ToDoubleFunction<Peer> ofPeer) {
        double[] sorted = DoubleStream.concat(
                        DoubleStream.of(ofThisNode), peers.values().stream().mapToDouble(ofPeer))
                .sorted()
                .toArray();
        return sorted[(sorted.length - 1) / 2];
    }

    private void judge(Peer peer) {
        long peerId = peer.node.getId();
        boolean wasLate = contacts.isLate(peerId);
        if (!wasLate && shareOf(peer, Scale.FINE) <= LATE_SHARE / 2) {
            return;
        }
        double usualShare = usualShare();
        boolean isAbove = isAboveBar(peer, Scale.FINE, usualShare)
                || (usualShare > LATE_SHARE / 2 && isAboveBar(peer, Scale.COARSE, usualShare(Scale.COARSE)));
        peer.lateNanos = isAbove ? loop.nanoTime() : peer.lateNanos;
        boolean isLate =
                isAbove || (wasLate && usualShare < LATE_SHARE && loop.nanoTime() - peer.lateNanos < VERDICT_NANOS);
        contacts.setLate(peerId, isLate);
        contacts.setLateNow(peerId, isAbove);
        if (isLate && !wasLate) {
            onLate.run();
        }
    }

    private boolean isAboveBar(Peer peer, Scale scale, double usualShare) {
        long peerId = peer.node.getId();
        double lowerBar = LATE_SHARE / 2 + usualShare;
        return (contacts.isLate(peerId) || contacts.isLateByTwo(peerId))
                ? shareOf(peer, scale) > lowerBar
                : shareOf(peer, scale) > LATE_SHARE / 2 + Math.max(lowerBar, usualPeak(scale));
    }

    /** Whether this node is later than a saturated one, and has been for so long that its followers would have replaced it, if both could. */
    boolean isFarBehind() {
        return ownShare(Scale.COARSE).at(loop.nanoTime()) > LATE_SHARE;
    }

    /** To be called at each tick. */
    void tick() {
        lastUsualShare = usualShare();
        peers.values().removeIf(peer -> {
            boolean hasLeft = !isMember.test(peer.node.getId());
            if (hasLeft) {
                contacts.setLate(peer.node.getId(), false);
            } else {
                judge(peer);
            }
            return hasLeft;
        });
    }
}
