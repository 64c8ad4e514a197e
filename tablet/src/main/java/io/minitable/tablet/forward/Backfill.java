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
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends snapshots to the feeds that no change log can help, one chunk at a time for the whole node. A chunk is read once
 * and goes to every replica that needs it, while the next is read. Where to go on is whatever the replicas still lack, so it resumes by itself
 * after any crash, split or move.
 */
final class Backfill {
    private static final Logger LOG = LoggerFactory.getLogger(Backfill.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(15);
    private static final Duration REST_AFTER_FAILURE = Duration.ofMillis(500);

    /** How long the replicas wait for a slow one to keep sharing their scan. It gets what it missed afterwards. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private static final int CHUNKS_A_TURN = 8;

    private final ForwardContext context;
    private final Loop loop;
    private final Supplier<Collection<Peer>> peers;
    private final Throttle throttle;
    private final ForwardContext.Traffic traffic;
    private final Counter rowsRead;
    private final Set<Peer> busy = new HashSet<>();
    private boolean running;
    private @Nullable Reading ahead;
    private long turnBandId;
    private int chunksLeftInTurn;

    /** A chunk from the start of these keys, which is being read. */
    private record Reading(Feed.Id feed, KeyRange keys, CompletableFuture<Encoded> chunk) {}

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
        if (running) {
            return;
        }
        List<Need> needs = needs();
        Reading guessed = ahead;
        ahead = null;
        if (needs.isEmpty()) {
            return;
        }
        running = true;
        Need first = inTurn(needs);
        Reading reading = guessed != null && guessed.feed.equals(first.feed.id()) && guessed.keys.equals(first.keys)
                ? guessed
                : read(first.feed, first.source, first.keys);
        reading.chunk
                .thenCompose(encoded -> {
                    first.keys.after(encoded.chunk.keys()).ifPresent(rest -> readAhead(first.feed, rest));
                    return share(encoded, first.feed.id());
                })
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

    /** Bands take turns in the order of their ids, so that a small sample does not wait for a large one. */
    private Need inTurn(List<Need> needs) {
        long from = chunksLeftInTurn > 0 ? turnBandId : turnBandId + 1;
        Need next = Collections.min(
                needs,
                (a, b) -> Long.compareUnsigned(
                        a.feed.id().bandId() - from, b.feed.id().bandId() - from));
        boolean sameTurn = chunksLeftInTurn > 0 && next.feed.id().bandId() == turnBandId;
        chunksLeftInTurn = (sameTurn ? chunksLeftInTurn : CHUNKS_A_TURN) - 1;
        turnBandId = next.feed.id().bandId();
        return next;
    }

    private Reading read(Feed feed, Feed.Source source, KeyRange keys) {
        TabletView view = source.tablet().view();
        Lineage lineage = source.tablet().lineage();
        return new Reading(feed.id(), keys, context.reader().call(() -> {
            try (view) {
                return Encoded.of(RowChunk.read(view, keys, feed.hashes(), context.messageBytes()), lineage);
            }
        }));
    }

    private void readAhead(Feed feed, KeyRange keys) {
        feed.source(context.tablets())
                .filter(source -> source.keys().encloses(keys))
                .ifPresent(source -> ahead = read(feed, source, keys));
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
