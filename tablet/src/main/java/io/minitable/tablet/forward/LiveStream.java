package io.minitable.tablet.forward;

import io.minitable.core.MinitableException;
import io.minitable.protocol.Delivery;
import io.minitable.protocol.Gap;
import io.minitable.protocol.IdleSegments;
import io.minitable.protocol.SentAhead;
import io.minitable.rpc.NoAnswerException;
import io.minitable.rpc.methods.ForwardMethods;
import io.minitable.tablet.api.Changes;
import io.minitable.tablet.api.LocalTablet;
import io.minitable.tablet.api.LocalTablet.LargeCommit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Sends one peer the newest segments of all its feeds, in one message a tick, read from memory. */
final class LiveStream {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** How often a feed that waits for its snapshot asks again what the replica has. Thousands may wait in a backfill. */
    private static final long REASK_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long LEAST_PROBE_NANOS = Duration.ofMillis(15).toNanos();
    private static final int MAX_PROBES = 6;
    private static final int REMEMBERED_TRIPS = 8;

    private final ForwardContext context;
    private final Peer peer;
    private final ForwardContext.Traffic traffic;
    private final Runnable afterAnswer;
    private final ListedFeeds listed;
    private long intervalMicros;
    private long sentTickMicros;
    private long askedAllNanos;
    private long sentNanos;
    private long usualTripNanos;
    private int probes;
    private boolean inFlight;
    private boolean due;
    private boolean unanswered;
    private int firstFeed;

    LiveStream(ForwardContext context, Peer peer, Runnable afterAnswer) {
        this.context = context;
        this.peer = peer;
        this.askedAllNanos = context.environment().loop().nanoTime();
        this.traffic = context.traffic("live");
        this.afterAnswer = afterAnswer;
        this.listed = new ListedFeeds(context, peer);
        this.intervalMicros = context.tablets().tickRates().usualMicros();
    }

    /** As {@link Peer#adoptPlan}. The feeds that stay go on resting. */
    void adoptPlan() {
        peer.adoptPlan();
        listed.wakeUnplanned();
    }

    /** Has every feed know its frontier. */
    void wakeAll() {
        listed.wakeAll();
    }

    /** Whether the last message got no answer. */
    boolean isUnanswered() {
        return unanswered;
    }

    /** How often the peer would like a message, as one of the node's tick rates. */
    long intervalMicros() {
        return intervalMicros;
    }

    /** Sends, unless the node ticks at this interval only for another peer. A tick comes again when slow tablets have reached it. */
    void tick(long quickestMicros) {
        probeIfOverdue();
        long tickMicros = context.tablets().tickMicros();
        if (intervalMicros == quickestMicros
                || tickMicros == sentTickMicros
                || tickMicros / intervalMicros != sentTickMicros / intervalMicros) {
            sentTickMicros = tickMicros;
            send();
        }
    }

    /**
     * TCP repeats a lost packet within a round trip if a later one arrives, and otherwise only after 200 ms. With one message in flight
     * no later one comes, in either direction. So an empty message follows one that is overdue, and brings an answer of its own.
     */
    private void probeIfOverdue() {
        long waitedNanos = context.environment().loop().nanoTime() - sentNanos;
        if (inFlight && !unanswered && probes < MAX_PROBES && waitedNanos > (probes + 1) * probeNanos()) {
            probes++;
            var _ = context.environment()
                    .rpc()
                    .call(peer.address(), ForwardMethods.DELIVER, Delivery.getDefaultInstance(), TIMEOUT);
        }
    }

    private long probeNanos() {
        return Math.max(LEAST_PROBE_NANOS, 2 * usualTripNanos);
    }

    /** A lost packet says nothing of the usual, so a trip counts for no more than the time until the first probe. */
    private void noteTrip() {
        long nanos = Math.min(context.environment().loop().nanoTime() - sentNanos, probeNanos());
        usualTripNanos += (nanos - usualTripNanos) / REMEMBERED_TRIPS;
    }

    /** Sends now, or as soon as the message in flight has been answered. */
    private void send() {
        due = inFlight;
        if (inFlight) {
            return;
        }
        Optional<IdleSegments> resting = listed.draft();
        DeliveryDraft draft = draft();
        if (draft.isEmpty() && resting.isEmpty()) {
            return;
        }
        Delivery.Builder delivery = draft.build().toBuilder().setIntervalMicros(intervalMicros);
        resting.ifPresent(delivery::setIdle);
        inFlight = true;
        sentNanos = context.environment().loop().nanoTime();
        probes = 0;
        traffic.sent(draft.bytes() + listed.draftedBytes());
        context.environment()
                .rpc()
                .call(peer.address(), ForwardMethods.DELIVER, delivery.build(), TIMEOUT)
                .whenComplete((reply, failure) -> context.environment().loop().execute(() -> {
                    inFlight = false;
                    noteTrip();
                    due |= unanswered && failure == null;
                    unanswered = failure != null && MinitableException.from(failure) instanceof NoAnswerException;
                    intervalMicros = context.tablets()
                            .tickRates()
                            .intervalFor(failure == null ? reply.getOfferedIntervalMicros() : 0);

                    if (failure == null && !reply.getIdleRefused()) {
                        resting.ifPresent(listed::taken);
                    } else {
                        listed.wakeAll();
                    }
                    if (failure == null) {
                        context.clock().observe(reply.getReached());
                        draft.answered(reply, this::answered);
                    } else {
                        traffic.failures().increment();
                        peer.feeds().forEach(Feed::forget);
                    }
                    if (due) {
                        send();
                    }
                    afterAnswer.run();
                }));
    }

    /** When the message fills up, the next one starts with the feed that did not fit, so that none starves. */
    private DeliveryDraft draft() {
        DeliveryDraft draft = new DeliveryDraft();
        List<Feed> feeds = new ArrayList<>(peer.feeds());
        Collections.rotate(feeds, -firstFeed);
        long nowNanos = context.environment().loop().nanoTime();
        boolean asksAll = nowNanos - askedAllNanos > REASK_NANOS;
        askedAllNanos = asksAll ? nowNanos : askedAllNanos;
        // One segment is enough to find out whether a silent peer is back.
        for (int i = 0; i < feeds.size() && (!unanswered || draft.isEmpty()); i++) {
            if (draft.bytes() >= context.messageBytes()) {
                firstFeed = (firstFeed + i) % feeds.size();
                due = true;
                break;
            }
            Feed feed = feeds.get(i);
            if (asksAll || !feed.lacksAll()) {
                feed.source(context.tablets()).ifPresent(source -> add(draft, feed, source));
            }
        }
        return draft;
    }

    private void add(DeliveryDraft draft, Feed feed, Feed.Source source) {
        LocalTablet tablet = source.tablet();
        long from = feed.liveFrom(source);
        List<LargeCommit> ahead = feed.sentAhead(source);
        long end = ahead.isEmpty()
                ? source.endAfter(from)
                : tablet.settledAfter(from, ahead.stream().map(LargeCommit::id).collect(Collectors.toSet()));
        Changes changes = tablet.changes(source.keys(), feed.hashes(), from, end, context.messageBytes());
        if (!changes.keys().equals(source.keys())) {
            // A transfer has all the keys, so a segment of fewer cannot name it.
            ahead = List.of();
            changes = tablet.changes(
                    feed.keysFromFirstAt(source, from),
                    feed.hashes(),
                    from,
                    source.endAfter(from),
                    context.messageBytes());
        }
        due |= !changes.reach(source.keys(), end);
        long to = changes.to();
        List<SentAhead> crossed = ahead.stream()
                .filter(commit -> from < commit.timestamp() && commit.timestamp() <= to)
                .map(feed::name)
                .toList();
        draft.add(feed, changes, crossed, feed.liveSent(tablet.lineage()), tablet.era());
    }

    private void answered(Feed feed, Feed.Advance sent, List<Gap> gaps) {
        feed.liveAnswered(sent, gaps);
        if (!gaps.isEmpty()) {
            due |= feed.source(context.tablets())
                    .filter(source -> feed.liveFrom(source) < sent.from())
                    .isPresent();
        }
    }
}
