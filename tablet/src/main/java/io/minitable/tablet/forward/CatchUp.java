package io.minitable.tablet.forward;

import io.minitable.core.HashBand;
import io.minitable.core.KeyRange;
import io.minitable.protocol.ClockEra;
import io.minitable.protocol.Gap;
import io.minitable.protocol.Lineage;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Patience;
import io.minitable.rpc.Throttle;
import io.minitable.rpc.methods.ForwardMethods;
import io.minitable.sql.sampling.BandFilter;
import io.minitable.tablet.api.Changes;
import io.minitable.tablet.api.TabletView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings one peer's feeds from the stored change log to where the live stream reaches, the furthest behind first. */
final class CatchUp {
    private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    static final int MAX_STEPS = 4;

    private final ForwardContext context;
    private final Peer peer;
    private final Throttle throttle;
    private final ForwardContext.Traffic traffic;
    private final ChunkSize size;
    private final Patience patience;

    /** The tablets that have a step under way. */
    private final Set<Long> running = new HashSet<>();

    /**
     * How many steps may be under way. It rises while the peer takes a step in less time than its reading took, as with a few busy
     * tablet servers. A peer that a hundred of them keep waiting gets one step from each.
     */
    private int width = 1;

    /** The bands of one tablet, shard and sampling that are equally far behind, which share one pass over its log. */
    private record Step(List<Feed> feeds, Feed.Source source, KeyRange keys, long from, long end) {
        boolean isSharedBy(Feed feed, Feed.Source itsSource, long itsFrom) {
            Feed.Id first = feeds.getFirst().id();
            return itsFrom == from
                    && feed.id().tabletId() == first.tabletId()
                    && feed.id().shardId() == first.shardId()
                    && feed.hashes().by().equals(feeds.getFirst().hashes().by())
                    && feed.keysFromFirstAt(itsSource, from).equals(keys);
        }

        HashBand hashes() {
            return HashBand.extents(feeds.stream().map(Feed::hashes).toList()).getFirst();
        }
    }

    CatchUp(ForwardContext context, Peer peer, Throttle throttle) {
        this.context = context;
        this.peer = peer;
        this.throttle = throttle;
        this.traffic = context.traffic("catch_up");
        this.size = new ChunkSize(context.messageBytes());
        this.patience = new Patience(context.environment().loop(), TIMEOUT);
    }

    void advance() {
        while (running.size() < width) {
            Step step = furthestBehind();
            if (step == null) {
                return;
            }
            start(step);
        }
    }

    private void start(Step step) {
        long tabletId = step.feeds.getFirst().id().tabletId();
        running.add(tabletId);
        TabletView view = step.source.tablet().view();
        Lineage lineage = step.source.tablet().lineage();
        ClockEra era = step.source.tablet().era();

        Loop loop = context.environment().loop();
        long startNanos = loop.nanoTime();
        int maxBytes = size.bytes();
        context.reader()
                .call(() -> read(view, lineage, era, step, maxBytes))
                .thenCompose(draft -> send(draft, draft.reaches(step.end) ? 0 : maxBytes, loop.nanoTime() - startNanos))
                .whenComplete((_, failure) -> loop.execute(() -> {
                    running.remove(tabletId);
                    if (failure != null) {
                        LOG.debug("A catch-up of {} failed", peer.address(), failure);
                        traffic.failures().increment();
                        step.feeds.forEach(Feed::forget);
                    }
                    advance();
                }));
    }

    private @Nullable Step furthestBehind() {
        Step furthest = null;
        for (Feed feed : peer.feeds()) {
            Feed.Source source =
                    feed.hasFrontier() && !running.contains(feed.id().tabletId())
                            ? feed.source(context.tablets()).orElse(null)
                            : null;
            if (source != null) {
                long from = feed.catchUpFrom(source).orElse(Long.MAX_VALUE);
                if (from < (furthest == null ? Long.MAX_VALUE : furthest.from)) {
                    furthest = new Step(
                            new ArrayList<>(List.of(feed)),
                            source,
                            feed.keysFromFirstAt(source, from),
                            from,
                            source.endAfter(from));
                } else if (furthest != null && furthest.isSharedBy(feed, source, from)) {
                    furthest.feeds.add(feed);
                }
            }
        }
        return furthest;
    }

    private DeliveryDraft read(TabletView view, Lineage lineage, ClockEra era, Step step, int maxBytes) {
        try (view) {
            Changes all = view.changes(step.keys, step.hashes(), step.from, step.end, maxBytes);
            DeliveryDraft draft = new DeliveryDraft();
            step.feeds.forEach(feed -> draft.add(feed, within(all, feed.hashes()), lineage, era));
            return draft;
        }
    }

    private static Changes within(Changes all, HashBand hashes) {
        var band = new BandFilter(hashes);
        return new Changes(
                all.keys(),
                all.from(),
                all.to(),
                all.changes().stream()
                        .filter(change -> band.holds(change.key(), change.hash()))
                        .toList());
    }

    /** The size is that which the draft has filled, or 0. */
    private CompletableFuture<Void> send(DeliveryDraft draft, int filledBytes, long readNanos) {
        traffic.sent(draft.bytes());
        CompletableFuture<Void> paid = throttle.pay(draft.bytes());
        Loop loop = context.environment().loop();
        long sentNanos = loop.nanoTime();
        return patience.call(timeout -> context.environment()
                        .rpc()
                        .call(peer.address(), ForwardMethods.CATCH_UP, draft.build(), timeout))
                .whenComplete((_, failure) -> {
                    long callNanos = loop.nanoTime() - sentNanos;
                    size.observe(failure == null ? filledBytes : 0, Duration.ofNanos(callNanos));
                    width = Math.clamp(width + (failure == null && callNanos < readNanos ? 1L : -1L), 1, MAX_STEPS);
                })
                .thenAccept(reply -> draft.answered(reply, CatchUp::answered))
                .thenCompose(_ -> paid);
    }

    private static void answered(Feed feed, Feed.Advance sent, List<Gap> gaps) {
        if (gaps.stream().anyMatch(Gap::getDeclined)) {
            feed.forget();
        } else {
            feed.bulkAnswered(sent);
        }
    }
}
