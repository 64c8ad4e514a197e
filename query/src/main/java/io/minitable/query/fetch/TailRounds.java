package io.minitable.query.fetch;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.minitable.core.KeyRange;
import io.minitable.core.TableSchema;
import io.minitable.estimate.StoredColumn;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.TabletRoute;
import io.minitable.protocol.TailsReply;
import io.minitable.protocol.TailsRequest;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.TailRows;
import io.minitable.rpc.tails.TailCaller;
import io.minitable.rpc.tails.TailDifferences;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The rounds in which a gateway asks for one column's tail or limits, and which all its queries share. A round asks each
 * server that leads tablets of the table, or their relays, and a tail that has not changed takes a few bytes. The controllers are
 * asked only who leads the keys that the last round lacked, and only once no server has said that it has more to come.
 */
final class TailRounds {
    /** A round serves for this long for each server, so that a busy gateway makes few calls. */
    private static final Duration REUSE_PER_SERVER = Duration.ofMillis(2);

    /** An older round would not reach the watermark that is taken next. Then only their running one at a time limits the rounds. */
    private static final Duration LONGEST_REUSE = Duration.ofMillis(20);

    /** Keys that are missing in rounds further apart than this may have been there in between. */
    private static final Duration SAME_GAP = Duration.ofSeconds(30);

    /** For each round. One leader that is found usually closes many gaps. */
    private static final int MAX_LOOKUPS = 16;

    /** A server's rows may be larger than the others', so it sends more than its share. */
    private static final int SURPLUS = 4;

    private static final int LEAST_BYTES = 4096;

    private final TailCaller caller;
    private final Function<KeyRange, CompletableFuture<List<TabletRoute>>> locator;
    private final long tableId;
    private final TableSchema schema;
    private final int position;
    private final boolean wantsRows;
    private CompletableFuture<Round> latest;

    /** The least and the greatest timestamp that the queries want which wait for the next round. */
    private long nextWantedSince = Long.MAX_VALUE;

    private long nextWantedThrough = Long.MIN_VALUE;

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
            long wantedThrough,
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

        private TailsReply replyOf(String server) {
            return leaders.getOrDefault(server, TailsReply.getDefaultInstance());
        }

        private boolean serves(long timestamp, long askedNanos) {
            return wantedSince <= timestamp
                    && (timestamp <= wantedThrough || !isWhole() || pieces.holdsAt(timestamp))
                    && askedNanos - startedNanos
                            <= Math.min(REUSE_PER_SERVER.toNanos() * leaders.size(), LONGEST_REUSE.toNanos());
        }
    }

    TailRounds(
            TailCaller caller,
            Function<KeyRange, CompletableFuture<List<TabletRoute>>> locator,
            StoredColumn column,
            boolean wantsRows) {
        this.caller = caller;
        this.locator = locator;
        this.tableId = column.table().id();
        this.schema = column.table().schema();
        this.position = column.position();
        this.wantsRows = wantsRows;
        long longAgo = System.nanoTime() - Duration.ofDays(1).toNanos();
        var nothing = new TailPieces(schema, position, List.of(), null);
        this.latest = CompletableFuture.completedFuture(
                new Round(nothing, Map.of(), nothing.gaps(), Long.MAX_VALUE, 0, longAgo, longAgo));
    }

    boolean wantsRows() {
        return wantsRows;
    }

    /** Blocks for a round that began just now or later, and whose replies were asked to hold at the timestamp. */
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
        nextWantedThrough = Math.max(nextWantedThrough, wantedSince);
        if (latest.isDone()) {
            latest = start(latest.join(), nextWantedSince, nextWantedThrough);
            nextWantedSince = Long.MAX_VALUE;
            nextWantedThrough = Long.MIN_VALUE;
        }
        return latest;
    }

    private CompletableFuture<Round> start(Round last, long wantedSince, long wantedThrough) {
        long startedNanos = System.nanoTime();
        return servers(last)
                .thenCompose(servers -> ask(servers, last, wantedSince, wantedThrough))
                .thenApplyAsync(answers -> after(
                        last,
                        answers.stream()
                                .flatMap(Optional::stream)
                                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)),
                        wantedSince,
                        wantedThrough,
                        startedNanos));
    }

    private Round after(
            Round last, Map<String, TailsReply> leaders, long wantedSince, long wantedThrough, long startedNanos) {
        var pieces = new TailPieces(schema, position, leaders.values(), last.pieces);
        List<KeyRange> gaps = pieces.gaps();
        if (!gaps.isEmpty()) {
            List<TailsReply> replies = new ArrayList<>(leaders.values());
            replies.addAll(last.pieces.replies());
            pieces = new TailPieces(schema, position, replies, last.pieces);
        }
        boolean isSameGap = !last.isWhole() && startedNanos - last.startedNanos < SAME_GAP.toNanos();
        return new Round(
                pieces,
                leaders,
                gaps,
                wantedSince,
                wantedThrough,
                startedNanos,
                isSameGap ? last.missingSinceNanos : startedNanos);
    }

    /** The last round's leaders, and those that the controllers name in time for its gaps. */
    private CompletableFuture<Set<String>> servers(Round last) {
        List<KeyRange> lookups = last.isScanning()
                ? List.of()
                : last.gaps.stream()
                        .skip(ThreadLocalRandom.current().nextInt(Math.max(1, last.gaps.size() - MAX_LOOKUPS + 1)))
                        .limit(MAX_LOOKUPS)
                        .toList();
        return Futures.all(lookups.stream().map(locator).toList())
                .exceptionally(_ -> List.of())
                .completeOnTimeout(List.of(), TailCaller.TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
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

    /** Each server with its whole reply, or empty if it does not answer or leads nothing. */
    private CompletableFuture<List<Optional<Map.Entry<String, TailsReply>>>> ask(
            Set<String> servers, Round last, long wantedSince, long wantedThrough) {
        int share =
                Math.clamp(SURPLUS * TailRows.MAX_BYTES / Math.max(1, servers.size()), LEAST_BYTES, TailRows.MAX_BYTES);
        TailsRequest.Builder request = TailsRequest.newBuilder()
                .setTableId(tableId)
                .setSchema(Messages.of(schema))
                .setColumn(position)
                .setMaxBytes(wantsRows ? share : 0)
                .setWantedSince(wantedSince);
        Map<String, TailsRequest> requests = Maps.toMap(
                servers,
                server -> request.setKnownVersion(last.replyOf(server).getVersion())
                        .setKnownThrough(last.replyOf(server).getThrough())
                        .build());
        Map<String, CompletableFuture<TailsReply>> replies = caller.callAll(requests, wantedThrough);
        return Futures.all(requests.entrySet().stream()
                .map(asked -> requireNonNull(replies.get(asked.getKey()))
                        .thenCompose(reply -> TailDifferences.completed(
                                reply, last.replyOf(asked.getKey()), caller, asked.getKey(), asked.getValue()))
                        .thenApply(reply -> Optional.of(Map.entry(asked.getKey(), reply))
                                .filter(_ -> reply.getRangesCount() > 0 || reply.getIsScanning()))
                        .exceptionally(_ -> Optional.empty()))
                .toList());
    }
}
