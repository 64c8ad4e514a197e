package io.minitable.query.fetch;

import io.minitable.core.KeyRange;
import io.minitable.core.TableSchema;
import io.minitable.estimate.StoredColumn;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.TabletRoute;
import io.minitable.protocol.TailRow;
import io.minitable.protocol.TailsReply;
import io.minitable.protocol.TailsRequest;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.TailRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The rounds in which a gateway asks for one column's tail or limits, and which all its queries share. A round asks each
 * server that leads tablets of the table, and one whose tail has not changed answers with a few bytes. The controllers are
 * asked only who leads the keys that the last round lacked.
 */
final class TailRounds {
    /** A round serves for this long for each server, so that a busy gateway makes few calls. */
    private static final Duration REUSE_PER_SERVER = Duration.ofMillis(2);

    /** An older round would not reach the watermark that is taken next. Then only their running one at a time limits the rounds. */
    private static final Duration LONGEST_REUSE = Duration.ofMillis(20);

    static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** Keys that are missing in rounds further apart than this may have been there in between. */
    private static final Duration SAME_GAP = Duration.ofSeconds(30);

    /** More gaps are looked up together with the keys between them. */
    private static final int MAX_LOOKUPS = 16;

    /** A server's rows may be larger than the others', so it sends more than its share. */
    private static final int SURPLUS = 4;

    private static final int LEAST_BYTES = 4096;

    private final BiFunction<String, TailsRequest, CompletableFuture<TailsReply>> caller;
    private final Function<KeyRange, CompletableFuture<List<TabletRoute>>> locator;
    private final BooleanSupplier mayNameRows;
    private final long tableId;
    private final TableSchema schema;
    private final int position;
    private final boolean wantsRows;
    private CompletableFuture<Round> latest;
    private long nextWantedSince = Long.MAX_VALUE;

    /**
     * One round.
     *
     * @param pieces its replies, and earlier ones for its gaps
     * @param leaders the replies of the servers that lead any tablet, by address
     * @param gaps the keys that none of those has
     * @param missingSinceNanos since when rounds have had gaps, if this one has
     */
    record Round(
            TailPieces pieces,
            Map<String, TailsReply> leaders,
            List<KeyRange> gaps,
            long wantedSince,
            long startedNanos,
            long missingSinceNanos) {
        boolean isWhole() {
            return gaps.isEmpty();
        }

        boolean isScanning() {
            return leaders.values().stream().anyMatch(TailsReply::getIsScanning);
        }

        /** The most that any server has yet to scan. */
        long unscannedBytes() {
            return leaders.values().stream()
                    .mapToLong(TailsReply::getUnscannedBytes)
                    .max()
                    .orElse(0);
        }

        private boolean serves(long since, long askedNanos) {
            return wantedSince <= since
                    && askedNanos - startedNanos
                            <= Math.min(REUSE_PER_SERVER.toNanos() * leaders.size(), LONGEST_REUSE.toNanos());
        }
    }

    /** {@code mayNameRows} says whether all servers know how to leave out the rows that a gateway has. */
    TailRounds(
            BiFunction<String, TailsRequest, CompletableFuture<TailsReply>> caller,
            Function<KeyRange, CompletableFuture<List<TabletRoute>>> locator,
            BooleanSupplier mayNameRows,
            StoredColumn column,
            boolean wantsRows) {
        this.caller = caller;
        this.locator = locator;
        this.mayNameRows = mayNameRows;
        this.tableId = column.table().id();
        this.schema = column.table().schema();
        this.position = column.position();
        this.wantsRows = wantsRows;
        long longAgo = System.nanoTime() - Duration.ofDays(1).toNanos();
        var nothing = new TailPieces(schema, position, List.of(), null);
        this.latest = CompletableFuture.completedFuture(
                new Round(nothing, Map.of(), nothing.gaps(), Long.MAX_VALUE, longAgo, longAgo));
    }

    boolean wantsRows() {
        return wantsRows;
    }

    /** Blocks for a round that began just now or later, and whose replies were asked to reach back to the timestamp. */
    Round recent(long wantedSince, Cancellation cancellation) {
        return cancellation.await(begin(wantedSince));
    }

    /** The same without blocking. */
    CompletableFuture<Round> begin(long wantedSince) {
        long askedNanos = System.nanoTime();
        return next(wantedSince, askedNanos)
                .thenCompose(round -> round.serves(wantedSince, askedNanos)
                        ? CompletableFuture.completedFuture(round)
                        : next(wantedSince, askedNanos));
    }

    private synchronized CompletableFuture<Round> next(long wantedSince, long askedNanos) {
        if (latest.isDone() && latest.join().serves(wantedSince, askedNanos)) {
            return latest;
        }
        nextWantedSince = Math.min(nextWantedSince, wantedSince);
        if (latest.isDone()) {
            latest = start(latest.join(), nextWantedSince);
            nextWantedSince = Long.MAX_VALUE;
        }
        return latest;
    }

    private CompletableFuture<Round> start(Round last, long wantedSince) {
        long startedNanos = System.nanoTime();
        return servers(last)
                .thenCompose(servers -> Futures.all(servers.stream()
                        .map(server -> ask(server, servers.size(), last, wantedSince))
                        .toList()))
                .thenApplyAsync(answers -> after(
                        last,
                        answers.stream()
                                .flatMap(Optional::stream)
                                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)),
                        wantedSince,
                        startedNanos));
    }

    private Round after(Round last, Map<String, TailsReply> leaders, long wantedSince, long startedNanos) {
        var pieces = new TailPieces(schema, position, leaders.values(), last.pieces);
        List<KeyRange> gaps = pieces.gaps();
        if (!gaps.isEmpty()) {
            List<TailsReply> replies = new ArrayList<>(leaders.values());
            replies.addAll(last.pieces.replies());
            pieces = new TailPieces(schema, position, replies, last.pieces);
        }
        boolean isSameGap = !last.isWhole() && startedNanos - last.startedNanos < SAME_GAP.toNanos();
        return new Round(
                pieces, leaders, gaps, wantedSince, startedNanos, isSameGap ? last.missingSinceNanos : startedNanos);
    }

    /** The last round's leaders, and those that the controllers name in time for its gaps. */
    private CompletableFuture<Set<String>> servers(Round last) {
        List<KeyRange> lookups = last.gaps.size() <= MAX_LOOKUPS
                ? last.gaps
                : List.of(new KeyRange(
                        last.gaps.getFirst().start(), last.gaps.getLast().end()));
        return Futures.all(lookups.stream().map(locator).toList())
                .exceptionally(_ -> List.of())
                .completeOnTimeout(List.of(), TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .thenApply(routes -> Stream.concat(
                                last.leaders.keySet().stream(),
                                routes.stream().flatMap(Collection::stream).flatMap(TailRounds::mayLead))
                        .collect(Collectors.toSet()));
    }

    private static Stream<String> mayLead(TabletRoute route) {
        return route.getReplicasList().stream()
                .filter(replica -> route.getLeaderId() == 0 || replica.getId() == route.getLeaderId())
                .map(NodeRef::getAddress);
    }

    /** Empty if the server does not answer, or leads nothing. */
    private CompletableFuture<Optional<Map.Entry<String, TailsReply>>> ask(
            String server, int serverCount, Round last, long wantedSince) {
        TailsReply known = last.leaders.getOrDefault(server, TailsReply.getDefaultInstance());
        int share = Math.clamp(SURPLUS * TailRows.MAX_BYTES / serverCount, LEAST_BYTES, TailRows.MAX_BYTES);
        TailsRequest request = TailsRequest.newBuilder()
                .setTableId(tableId)
                .setSchema(Messages.of(schema))
                .setColumn(position)
                .setMaxBytes(wantsRows ? share : 0)
                .setKnownVersion(known.getVersion())
                .setWantedSince(wantedSince)
                .setKnownThrough(mayNameRows.getAsBoolean() ? known.getThrough() : 0)
                .build();
        return caller.apply(server, request)
                .thenCompose(reply -> completed(reply, known)
                        .map(CompletableFuture::completedFuture)
                        .orElseGet(() -> caller.apply(
                                server,
                                request.toBuilder()
                                        .clearKnownVersion()
                                        .clearKnownThrough()
                                        .build())))
                .thenApply(reply -> Optional.of(Map.entry(server, reply))
                        .filter(_ -> reply.getRangesCount() > 0 || reply.getIsScanning()))
                .exceptionally(_ -> Optional.empty());
    }

    /** The reply with what it has left to the known one. Empty if that lacks a row, as it does once a threshold has moved. */
    private static Optional<TailsReply> completed(TailsReply reply, TailsReply known) {
        if (reply.getVersion() == known.getVersion()) {
            return Optional.of(known.toBuilder()
                    .setThrough(reply.getThrough())
                    .setSince(reply.getSince())
                    .setLimits(reply.getLimits())
                    .setIsScanning(reply.getIsScanning())
                    .setUnscannedBytes(reply.getUnscannedBytes())
                    .build());
        }
        Map<Long, TailRow> byId = HashMap.newHashMap(known.getRowsCount());
        known.getRowsList().forEach(row -> byId.put(TailRows.id(row), row));
        TailsReply.Builder whole = reply.toBuilder().clearKnownRows();
        for (int i = 0; i < reply.getKnownRowsCount(); i++) {
            TailRow row = byId.get(reply.getKnownRows(i));
            if (row == null) {
                return Optional.empty();
            }
            whole.addRows(row);
        }
        return Optional.of(whole.build());
    }
}
