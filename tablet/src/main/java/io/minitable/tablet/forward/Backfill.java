package io.minitable.tablet.forward;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import io.minitable.core.CellSet;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.Empty;
import io.minitable.protocol.Lineage;
import io.minitable.protocol.SnapshotChunk;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Patience;
import io.minitable.rpc.Throttle;
import io.minitable.rpc.Worker;
import io.minitable.rpc.methods.ForwardMethods;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Sends snapshots to the feeds that no change log can help. A few scans run at once, each of one band of one tablet. A chunk
 * is read once and goes to every replica that needs it, while the next is read. Where to go on is whatever the replicas
 * still lack, so it resumes by itself after any crash, split or move.
 */
final class Backfill {
    private static final Logger LOG = LoggerFactory.getLogger(Backfill.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(15);
    private static final Duration REST_AFTER_FAILURE = Duration.ofMillis(500);

    /** How long the replicas wait for a slow one to keep sharing their scan. It gets what it missed afterwards. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private static final int OFFERS = 15;
    private static final Duration BETWEEN_OFFERS = Duration.ofMillis(100);

    private static final int CHUNKS_A_TURN = 8;

    /** Enough that a replica has the next chunks by the time that it has stored the last. */
    private static final int MAX_SCANS = 3;

    private static final int READER_THREADS = 2;
    /** With more changes than this above the settled time, a chunk is read again later. */
    private static final int MAX_WOUND_BYTES = 8 << 20;

    private final ForwardContext context;
    private final Loop loop;
    private final Worker reader;
    private final Supplier<Collection<Peer>> peers;
    private final Throttle throttle;
    private final ForwardContext.Traffic traffic;
    private final Counter rowsRead;
    private final ChunkSize chunkSize;
    private final Patience calls;

    /** The feeds that lacked rows at the last tick. */
    private final NavigableMap<Scan, List<Target>> wanted = new TreeMap<>(Comparator.comparingLong(Scan::bandId)
            .thenComparingLong(Scan::tabletId)
            .thenComparing(scan -> scan.unsampled.bits(), ByteString.unsignedLexicographicalComparator()));

    private final Set<Scan> running = new HashSet<>();

    /** Those with a chunk that is unanswered, or has just failed. */
    private final Set<Feed> busyFeeds = new HashSet<>();

    private final Multiset<Peer> busyPeers = HashMultiset.create();
    private long lastBandId;

    private record Scan(long bandId, long tabletId, CellSet unsampled) {}

    private record Target(Peer peer, Feed feed) {}

    private record Need(Target target, Feed.Source source, KeyRange keys) {}

    /** A chunk from the start of these keys, which is being read. */
    private record Reading(KeyRange keys, Lineage lineage, CompletableFuture<RowChunk> chunk) {}

    Backfill(ForwardContext context, Supplier<Collection<Peer>> peers, Throttle throttle) {
        this.context = context;
        this.loop = context.environment().loop();
        this.reader = context.environment().newBackgroundWorker("snapshot-read", READER_THREADS);
        this.peers = peers;
        this.throttle = throttle;
        this.chunkSize = new ChunkSize(context.messageBytes());
        this.calls = new Patience(loop, TIMEOUT);
        this.traffic = context.traffic("snapshot");
        this.rowsRead = context.counter("rows.read", "Stored rows that were read", "snapshot");
    }

    /** Call it once a tick. */
    void advance() {
        wanted.clear();
        for (Peer peer : peers.get()) {
            for (Feed feed : peer.feeds()) {
                var target = new Target(peer, feed);
                // Thousands of feeds may wait, and looking up each one's tablet would be most of a tick.
                if (feed.lacksAll() || firstNeed(target).isPresent()) {
                    wanted.computeIfAbsent(
                                    new Scan(feed.id().bandId(), feed.id().tabletId(), feed.unsampledCells()),
                                    _ -> new ArrayList<>())
                            .add(target);
                }
            }
        }
        startScans();
    }

    private Optional<Need> firstNeed(Target target) {
        return target.feed
                .source(context.tablets())
                .filter(source ->
                        SettledRows.areAvailable(source.tablet(), target.feed.hashes(), target.feed.unsampledCells()))
                .flatMap(source -> target.feed.needingSnapshot(source).stream()
                        .findFirst()
                        .map(keys -> new Need(target, source, keys)));
    }

    private void startScans() {
        while (running.size() < MAX_SCANS) {
            Scan scan = nextInTurn();
            if (scan == null) {
                return;
            }
            if (step(scan, CHUNKS_A_TURN, null)) {
                running.add(scan);
                lastBandId = scan.bandId;
            } else {
                wanted.remove(scan);
            }
        }
    }

    /** Bands take turns in the order of their ids, so that a small sample does not wait for a large one. */
    private @Nullable Scan nextInTurn() {
        var last = new Scan(lastBandId, Long.MAX_VALUE, CellSet.NONE);
        for (var scans : List.of(wanted.tailMap(last, false), wanted.headMap(last, true))) {
            for (Scan scan : scans.keySet()) {
                if (!running.contains(scan)) {
                    return scan;
                }
            }
        }
        return null;
    }

    /** Begins the scan's next chunk, and says whether any replica can take one now. */
    private boolean step(Scan scan, int chunksLeft, @Nullable Reading ahead) {
        Need first = ready(scan)
                .flatMap(target -> firstNeed(target).stream())
                .findFirst()
                .orElse(null);
        if (first == null) {
            return false;
        }
        Feed feed = first.target.feed;
        Reading reading = ahead != null && ahead.keys.equals(first.keys) ? ahead : read(feed, first.source, first.keys);
        reading.chunk
                .thenCompose(chunk -> {
                    Optional<Reading> next = first.keys
                            .after(chunk.keys())
                            .filter(_ -> chunksLeft > 1)
                            .flatMap(rest -> readAhead(feed, rest));
                    return share(scan, chunk, reading.lineage).thenApply(_ -> next);
                })
                .whenComplete((next, failure) -> loop.execute(() -> {
                    if (failure != null) {
                        LOG.atLevel(
                                        MinitableException.from(failure).is(SqlState.UNAVAILABLE)
                                                ? Level.DEBUG
                                                : Level.WARN)
                                .setCause(failure)
                                .log("Tablet {} could not be read for a snapshot", scan.tabletId);
                        feed.forget();
                    }
                    if (failure != null || chunksLeft == 1 || !step(scan, chunksLeft - 1, next.orElse(null))) {
                        running.remove(scan);
                        startScans();
                    }
                }));
        return true;
    }

    private Stream<Target> ready(Scan scan) {
        return wanted.getOrDefault(scan, List.of()).stream().filter(this::isReady);
    }

    private boolean isReady(Target target) {
        return !busyFeeds.contains(target.feed) && busyPeers.count(target.peer) < MAX_SCANS;
    }

    private Reading read(Feed feed, Feed.Source source, KeyRange keys) {
        SettledRows rows = SettledRows.of(source.tablet(), feed.hashes(), feed.unsampledCells());
        int maxBytes = chunkSize.bytes();
        return new Reading(
                keys, rows.lineage(), reader.call(() -> rows.read(keys, Long.MAX_VALUE, maxBytes, MAX_WOUND_BYTES)));
    }

    private Optional<Reading> readAhead(Feed feed, KeyRange keys) {
        return feed.source(context.tablets())
                .filter(source -> source.keys().encloses(keys)
                        && SettledRows.areAvailable(source.tablet(), feed.hashes(), feed.unsampledCells()))
                .map(source -> read(feed, source, keys));
    }

    /** Completes when the next chunk may be sent. */
    private CompletableFuture<Void> share(Scan scan, RowChunk chunk, Lineage lineage) {
        rowsRead.increment((double) chunk.rowsRead());
        CompletableFuture<Void> paid = throttle.pay(chunk.bytesRead());
        List<CompletableFuture<Void>> sent = new ArrayList<>();
        for (Target target : wanted.getOrDefault(scan, List.of())) {
            target.feed.source(context.tablets()).filter(_ -> isReady(target)).stream()
                    .flatMap(source -> target.feed.needingSnapshot(source).stream())
                    .flatMap(keys -> keys.intersection(chunk.keys()).stream())
                    .findFirst()
                    .ifPresent(shared -> sent.add(send(target, shared, chunk.message(shared, lineage))));
        }
        CompletableFuture<Void> waited = CompletableFuture.allOf(sent.toArray(new CompletableFuture<?>[0]));
        Loop.Timer patience = loop.schedule(PATIENCE, () -> Futures.complete(waited));
        return waited.thenRun(patience::cancel).thenCompose(_ -> paid);
    }

    private CompletableFuture<Void> send(Target target, KeyRange keys, SnapshotChunk.Builder rows) {
        Feed feed = target.feed;
        SnapshotChunk message = rows.setShardId(feed.id().shardId())
                .setBandId(feed.id().bandId())
                .build();
        Feed.Advance advance = new Feed.Advance(keys, Feed.NOTHING, message.getAt());
        busyFeeds.add(feed);
        busyPeers.add(target.peer);
        CompletableFuture<Void> answered = new CompletableFuture<>();
        long sentNanos = loop.nanoTime();
        install(target.peer, message, OFFERS).whenComplete((_, failure) -> {
            chunkSize.observe(
                    failure == null ? message.getSerializedSize() : 0, Duration.ofNanos(loop.nanoTime() - sentNanos));
            if (failure == null) {
                feed.bulkAnswered(advance);
                release(target);
            } else {
                LOG.debug("A snapshot for {} failed", target.peer.address(), failure);
                traffic.failures().increment();
                loop.schedule(REST_AFTER_FAILURE, () -> release(target));
            }
            Futures.complete(answered);
        });
        return answered;
    }

    /** A replica whose intake is full is offered the same chunk again. If the scan went on without it, all the rest would be read twice. */
    private CompletableFuture<Empty> install(Peer peer, SnapshotChunk chunk, int offersLeft) {
        traffic.sent(chunk.getSerializedSize());
        return calls.call(timeout ->
                        context.environment().rpc().call(peer.address(), ForwardMethods.INSTALL, chunk, timeout))
                .exceptionallyCompose(failure -> {
                    if (offersLeft == 1 || !MinitableException.from(failure).is(SqlState.OVERLOADED)) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    CompletableFuture<Void> pause = new CompletableFuture<>();
                    loop.schedule(BETWEEN_OFFERS, () -> Futures.complete(pause));
                    return pause.thenCompose(_ -> install(peer, chunk, offersLeft - 1));
                });
    }

    private void release(Target target) {
        busyFeeds.remove(target.feed);
        busyPeers.remove(target.peer);
    }
}
