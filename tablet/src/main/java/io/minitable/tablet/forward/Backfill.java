package io.minitable.tablet.forward;

import io.micrometer.core.instrument.Counter;
import io.minitable.core.KeyRange;
import io.minitable.protocol.Lineage;
import io.minitable.protocol.SnapshotChunk;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Throttle;
import io.minitable.rpc.methods.ForwardMethods;
import io.minitable.tablet.api.TabletView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends snapshots to the feeds that no change log can help, one chunk at a time for the whole node. A chunk is read once
 * and goes to every replica that needs it. Where to go on is whatever the replicas still lack, so it resumes by itself
 * after any crash, split or move.
 */
final class Backfill {
    private static final Logger LOG = LoggerFactory.getLogger(Backfill.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(15);
    private static final Duration REST_AFTER_FAILURE = Duration.ofMillis(500);

    /** How long the replicas wait for a slow one to keep sharing their scan. It gets what it missed afterwards. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private final ForwardContext context;
    private final Loop loop;
    private final Supplier<Collection<Peer>> peers;
    private final Throttle throttle;
    private final ForwardContext.Traffic traffic;
    private final Counter rowsRead;
    private final Set<Peer> busy = new HashSet<>();
    private boolean running;

    private record Need(Peer peer, Feed feed, Feed.Source source, KeyRange keys) {}

    /** A chunk with its message, which is made and measured on the reader's thread so that writes need not wait. */
    private record Encoded(RowChunk chunk, SnapshotChunk whole) {
        static Encoded of(RowChunk chunk, Lineage lineage) {
            SnapshotChunk whole = chunk.message(chunk.keys(), lineage).build();
            var _ = whole.getSerializedSize();
            return new Encoded(chunk, whole);
        }

        SnapshotChunk.Builder message(KeyRange part) {
            return part.equals(chunk.keys()) ? whole.toBuilder() : chunk.message(part, whole.getLineage());
        }
    }

    Backfill(ForwardContext context, Supplier<Collection<Peer>> peers, Throttle throttle) {
        this.context = context;
        this.loop = context.environment().loop();
        this.peers = peers;
        this.throttle = throttle;
        this.traffic = context.traffic("snapshot");
        this.rowsRead = context.counter("rows.read", "Stored rows that were read", "snapshot");
    }

    void advance() {
        List<Need> needs = running ? List.of() : needs();
        if (needs.isEmpty()) {
            return;
        }
        running = true;
        Need first = needs.getFirst();
        TabletView view = first.source.tablet().view();
        Lineage lineage = first.source.tablet().lineage();
        context.reader()
                .call(() -> {
                    try (view) {
                        return Encoded.of(
                                RowChunk.read(view, first.keys, first.feed.hashes(), context.messageBytes()), lineage);
                    }
                })
                .thenCompose(encoded -> share(encoded, first.feed.id()))
                .whenComplete((_, failure) -> loop.execute(() -> {
                    running = false;
                    if (failure != null) {
                        LOG.warn(
                                "Tablet {} could not be read for a snapshot",
                                first.feed.id().tabletId(),
                                failure);
                        first.feed.forget();
                    }
                    advance();
                }));
    }

    private List<Need> needs() {
        List<Need> needs = new ArrayList<>();
        for (Peer peer : peers.get()) {
            for (Feed feed : busy.contains(peer) ? List.<Feed>of() : peer.feeds()) {
                feed.source(context.tablets())
                        .ifPresent(source -> feed.needingSnapshot(source)
                                .forEach(keys -> needs.add(new Need(peer, feed, source, keys))));
            }
        }
        return needs;
    }

    /** Completes when the next chunk may be read. */
    private CompletableFuture<Void> share(Encoded encoded, Feed.Id readFor) {
        RowChunk chunk = encoded.chunk;
        rowsRead.increment((double) chunk.rowsRead());
        CompletableFuture<Void> paid = throttle.pay(chunk.bytesRead());
        List<CompletableFuture<Void>> sent = new ArrayList<>();
        for (Need need : needs()) {
            Optional<KeyRange> shared = need.keys.intersection(chunk.keys());
            if (need.feed.id().bandId() == readFor.bandId()
                    && need.feed.id().tableId() == readFor.tableId()
                    && shared.isPresent()
                    && busy.add(need.peer)) {
                sent.add(send(need, encoded, shared.get()));
            }
        }
        CompletableFuture<Void> waited = CompletableFuture.allOf(sent.toArray(new CompletableFuture<?>[0]));
        Loop.Timer patience = loop.schedule(PATIENCE, () -> Futures.complete(waited));
        return waited.thenRun(patience::cancel).thenCompose(_ -> paid);
    }

    private CompletableFuture<Void> send(Need need, Encoded encoded, KeyRange keys) {
        Feed feed = need.feed;
        SnapshotChunk message = encoded.message(keys)
                .setShardId(feed.id().shardId())
                .setBandId(feed.id().bandId())
                .build();
        Feed.Advance advance = new Feed.Advance(keys, Feed.NOTHING, message.getAt());
        traffic.sent(message.getSerializedSize());
        CompletableFuture<Void> answered = new CompletableFuture<>();
        context.environment()
                .rpc()
                .call(need.peer.address(), ForwardMethods.INSTALL, message, TIMEOUT)
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        feed.bulkAnswered(advance);
                        busy.remove(need.peer);
                    } else {
                        LOG.debug("A snapshot for {} failed", need.peer.address(), failure);
                        traffic.failures().increment();
                        loop.schedule(REST_AFTER_FAILURE, () -> busy.remove(need.peer));
                    }
                    Futures.complete(answered);
                });
        return answered;
    }
}
