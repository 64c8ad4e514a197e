package io.minitable.sql.fetch;

import com.google.common.cache.CacheBuilder;
import io.minitable.protocol.Empty;
import io.minitable.protocol.ListNodesResponse;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.TailsReply;
import io.minitable.protocol.TailsRequest;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.TailRows;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.methods.ControlMethods;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.sql.estimate.ColumnTail;
import io.minitable.sql.estimate.StoredColumn;
import io.minitable.sql.tree.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps a gateway's copies of columns' tails, for the queries that ask for bounds. A round asks each tablet server, not each
 * tablet, and one whose tails have not changed answers with a few bytes. All queries share the rounds.
 */
public final class TailFetcher {
    /** A round serves for this long for each server, so a gateway makes at most 500 calls a second for a column. */
    private static final Duration REUSE_PER_SERVER = Duration.ofMillis(2);

    /** While a key range has no leader that has scanned it, its last tail is used for this long. */
    private static final Duration MAX_AGE = Duration.ofSeconds(30);

    /** How long after a range went missing queries still wait for its scan, with no tail of it and with an old one. */
    private static final Duration WAIT_FOR_FIRST = Duration.ofSeconds(15);

    private static final Duration WAIT_FOR_NEWER = Duration.ofSeconds(1);
    private static final Duration POLL = Duration.ofMillis(50);
    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    private static final int MAX_COLUMNS = 64;

    /** A server's rows may be larger than the others', so it sends more than its share. */
    private static final int SURPLUS = 4;

    private static final int LEAST_BYTES = 4096;

    private final Environment environment;
    private final Cluster cluster;
    private final ControllerChannel controllers;
    private final Map<Key, Copy> copies = CacheBuilder.newBuilder()
            .maximumSize(MAX_COLUMNS)
            .<Key, Copy>build()
            .asMap();
    private volatile List<NodeRef> servers = List.of();
    private volatile long listedAtNanos;

    /** A column that is added to the table makes its rows wider, and so needs a new copy. */
    private record Key(long tableId, int width, int position) {}

    /** {@code missingSinceNanos} counts only unless it {@code isCurrent}: unless the round itself covered all keys. */
    private record Round(TailPieces pieces, long startedNanos, boolean isCurrent, long missingSinceNanos) {}

    public TailFetcher(Environment environment, Cluster cluster) {
        this.environment = environment;
        this.cluster = cluster;
        this.controllers = new ControllerChannel(environment, cluster);
    }

    /**
     * Blocks. A column is left out if some key range has no tail of it, or only an old one, or if the query's watermark is
     * fixed and the column may have lost an outlier since.
     */
    public Map<StoredColumn, ColumnTail> fetch(
            List<StoredColumn> columns, OptionalLong fixedWatermark, Cancellation cancellation) {
        Map<StoredColumn, ColumnTail> tails = new HashMap<>();
        long askedNanos = System.nanoTime();
        columns.forEach(column -> fetch(column, askedNanos, cancellation)
                .filter(pieces -> pieces.hasOutliersOf(fixedWatermark.orElse(Long.MAX_VALUE)))
                .ifPresent(pieces -> tails.put(column, pieces.tail())));
        return tails;
    }

    private Optional<TailPieces> fetch(StoredColumn column, long askedNanos, Cancellation cancellation) {
        Table.Stored table = column.table();
        Copy copy = copies.computeIfAbsent(
                new Key(table.id(), table.schema().columns().size(), column.position()),
                _ -> new Copy(table, column.position()));
        while (true) {
            Round round = copy.startedSince(
                    System.nanoTime()
                            - REUSE_PER_SERVER.multipliedBy(servers.size()).toNanos(),
                    cancellation);
            boolean isUsable =
                    round.pieces.isWholeThrough(cluster.clock().lowerBoundMicros() - MAX_AGE.toNanos() / 1_000);
            Duration patience = isUsable ? WAIT_FOR_NEWER : WAIT_FOR_FIRST;
            long waitedNanos = Math.max(System.nanoTime() - round.missingSinceNanos, System.nanoTime() - askedNanos);
            if (round.isCurrent || waitedNanos > patience.toNanos()) {
                return isUsable ? Optional.of(round.pieces) : Optional.empty();
            }
            cancellation.pause(POLL);
        }
    }

    /** The last list serves while the controllers do not answer. */
    private CompletableFuture<List<NodeRef>> servers() {
        if (!servers.isEmpty() && System.nanoTime() - listedAtNanos < TIMEOUT.toNanos()) {
            return CompletableFuture.completedFuture(servers);
        }
        listedAtNanos = System.nanoTime();
        return controllers
                .call(ControlMethods.LIST_NODES, Empty.getDefaultInstance(), TIMEOUT)
                .thenApply(TailFetcher::liveTabletServers)
                .thenApply(listed -> servers = listed)
                .exceptionally(_ -> servers);
    }

    private static List<NodeRef> liveTabletServers(ListNodesResponse listing) {
        return listing.getNodesList().stream()
                .filter(node -> node.getNode().getRolesList().contains(NodeRole.TABLET)
                        && !Set.of("down", "gone", "drained").contains(node.getState()))
                .map(node -> node.getNode().getNode())
                .toList();
    }

    private final class Copy {
        private final Table.Stored table;
        private final int position;
        private final Map<Long, TailsReply> byServer = new ConcurrentHashMap<>();
        private CompletableFuture<Round> latest;

        Copy(Table.Stored table, int position) {
            this.position = position;
            this.table = table;
            long longAgo = System.nanoTime() - Duration.ofDays(1).toNanos();
            this.latest = CompletableFuture.completedFuture(
                    new Round(new TailPieces(table.schema(), List.of(), null), longAgo, false, longAgo));
        }

        Round startedSince(long nanos, Cancellation cancellation) {
            Round round = cancellation.await(next(nanos));
            return round.startedNanos - nanos >= 0 ? round : cancellation.await(next(nanos));
        }

        private synchronized CompletableFuture<Round> next(long sinceNanos) {
            if (latest.isDone() && latest.join().startedNanos - sinceNanos < 0) {
                Round last = latest.join();
                long startedNanos = System.nanoTime();
                latest = servers()
                        .thenCompose(asked -> Futures.all(asked.stream()
                                .map(server -> ask(server, asked.size()))
                                .toList()))
                        .thenApplyAsync(answers -> after(
                                last,
                                startedNanos,
                                answers.stream().flatMap(Optional::stream).toList()));
            }
            return latest;
        }

        private Round after(Round last, long startedNanos, List<TailsReply> answers) {
            var current = new TailPieces(table.schema(), answers, last.pieces);
            if (current.isWholeThrough(0)) {
                return new Round(current, startedNanos, true, startedNanos);
            }
            List<TailsReply> replies = new ArrayList<>(answers);
            replies.addAll(last.pieces.replies());
            boolean isSameGap = !last.isCurrent && startedNanos - last.startedNanos < MAX_AGE.toNanos();
            return new Round(
                    new TailPieces(table.schema(), replies, last.pieces),
                    startedNanos,
                    false,
                    isSameGap ? last.missingSinceNanos : startedNanos);
        }

        private CompletableFuture<Optional<TailsReply>> ask(NodeRef server, int serverCount) {
            TailsReply known = byServer.getOrDefault(server.getId(), TailsReply.getDefaultInstance());
            TailsRequest request = TailsRequest.newBuilder()
                    .setTableId(table.id())
                    .setSchema(Messages.of(table.schema()))
                    .setColumn(position)
                    .setMaxBytes(
                            Math.clamp(SURPLUS * TailRows.MAX_BYTES / serverCount, LEAST_BYTES, TailRows.MAX_BYTES))
                    .setKnownVersion(known.getVersion())
                    .build();
            return environment
                    .rpc()
                    .call(server.getAddress(), QueryMethods.TAILS, request, TIMEOUT)
                    .thenApply(reply -> {
                        TailsReply whole = reply.getVersion() == known.getVersion()
                                ? known.toBuilder()
                                        .setThrough(reply.getThrough())
                                        .build()
                                : reply;
                        byServer.put(server.getId(), whole);
                        return Optional.of(whole);
                    })
                    .exceptionally(_ -> Optional.empty());
        }
    }
}
