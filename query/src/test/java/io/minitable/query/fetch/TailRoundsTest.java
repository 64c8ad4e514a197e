package io.minitable.query.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.TableSchema;
import io.minitable.estimate.ColumnTail;
import io.minitable.estimate.StoredColumn;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.TabletRoute;
import io.minitable.protocol.TailRow;
import io.minitable.protocol.TailsReply;
import io.minitable.protocol.TailsRequest;
import io.minitable.rpc.Messages;
import io.minitable.rpc.TailRows;
import io.minitable.rpc.tails.TailCaller;
import io.minitable.sql.tree.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TailRoundsTest {
    private static final TableSchema SCHEMA = TableSchema.of(List.of(Column.of("id", ColumnType.BIGINT)), "id");
    private static final StoredColumn COLUMN = new StoredColumn(new Table.Stored("t", 1, SCHEMA), 0);
    private static final TailFetcher.Patience PATIENCE = TailFetcher.Patience.of(Duration.ofSeconds(10));
    private static final List<KeyRange> HALVES = KeyRange.ALL.splitAt(Key.of(10L));

    private final Map<KeyRange, Integer> leaders = new HashMap<>(Map.of(HALVES.getFirst(), 1, HALVES.getLast(), 2));
    private final List<KeyRange> lookups = new ArrayList<>();
    private final List<String> asked = new ArrayList<>();
    private final TailRounds rounds = new TailRounds(this::ask, this::locate, COLUMN, true);
    private final Set<String> lateOnce = new HashSet<>();
    private long wantedSince = 100;

    private CompletableFuture<List<TabletRoute>> locate(KeyRange keys) {
        lookups.add(keys);
        return completedFuture(HALVES.stream()
                .filter(keys::overlaps)
                .map(half -> TabletRoute.newBuilder()
                        .setLeaderId(leaders.get(half))
                        .addAllReplicas(IntStream.rangeClosed(1, 3)
                                .mapToObj(id -> NodeRef.newBuilder()
                                        .setId(id)
                                        .setAddress("server-" + id)
                                        .build())
                                .toList())
                        .build())
                .toList());
    }

    private CompletableFuture<TailsReply> ask(String server, TailsRequest request) {
        asked.add(server);
        if (lateOnce.remove(server)) {
            return new CompletableFuture<TailsReply>().orTimeout(TailCaller.TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        }
        TailsReply.Builder reply = TailsReply.newBuilder().setVersion(request.getKnownVersion() + 1);
        HALVES.stream()
                .filter(half -> server.equals("server-" + leaders.get(half)))
                .forEach(half -> reply.addRanges(Messages.of(half)));
        return completedFuture(reply.build());
    }

    /** No earlier round reaches back as far, so this is a new one. */
    private TailRounds.Round newRound() {
        asked.clear();
        lookups.clear();
        return rounds.recent(--wantedSince, new Cancellation());
    }

    @Test
    void onlyTheTablesLeadersAreAskedAndTheControllersOnlyAboutGaps() {
        assertThat(newRound().isWhole()).isTrue();
        assertThat(lookups).containsExactly(KeyRange.ALL);
        assertThat(newRound().isWhole()).isTrue();
        assertThat(asked).containsExactlyInAnyOrder("server-1", "server-2");
        assertThat(lookups).isEmpty();

        leaders.put(HALVES.getLast(), 3);
        assertThat(newRound().isWhole()).isFalse();
        assertThat(newRound().isWhole()).isTrue();
        assertThat(lookups).containsExactly(HALVES.getLast());
        assertThat(asked).containsExactlyInAnyOrder("server-1", "server-3");
    }

    @Test
    void aServerThatWasTooSlowOnceIsAskedAgainBeforeBoundsGoWithoutTheirTail() {
        lateOnce.add("server-2");
        var scans = new TailFetcher.Scans(0, PATIENCE, new Cancellation());

        scans.begin(COLUMN, rounds).run();

        assertThat(scans.at(0).tails()).containsKey(COLUMN);
    }

    @Test
    void aQueryGoesOnWaitingForAFirstScanWhoseTabletGetsAnotherLeader() {
        long handoverNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(1_200);
        var changing = new TailRounds(
                (server, request) -> {
                    if (System.nanoTime() - handoverNanos > 0) {
                        leaders.put(HALVES.getLast(), 3);
                    } else if (server.equals("server-2")) {
                        return completedFuture(TailsReply.newBuilder()
                                .setVersion(1)
                                .setIsScanning(true)
                                .build());
                    }
                    return ask(server, request);
                },
                this::locate,
                COLUMN,
                true);
        var scans = new TailFetcher.Scans(0, PATIENCE, new Cancellation());

        scans.begin(COLUMN, changing).run();

        assertThat(scans.at(0).tails()).containsKey(COLUMN);
    }

    @Test
    void noQueryWaitsForAScanThatCannotEndInTime() {
        var replies = new AtomicInteger();
        var huge = new TailRounds(
                (_, _) -> completedFuture(TailsReply.newBuilder()
                        .setVersion(replies.incrementAndGet())
                        .setIsScanning(true)
                        .setUnscannedBytes(10L << 30)
                        .build()),
                this::locate,
                COLUMN,
                true);
        var scans = new TailFetcher.Scans(0, PATIENCE, new Cancellation());

        scans.begin(COLUMN, huge).run();

        assertThat(scans.at(0).tails()).isEmpty();
        assertThat(replies).as("two rounds of two servers at most").hasValueLessThanOrEqualTo(4);
    }

    @Test
    void rowsThatAreOnlyNamedComeFromTheLastReplyOrAreAskedForAgain() {
        List<TailRow> rows = new ArrayList<>(List.of(row(1), row(2)));
        List<Integer> sent = new ArrayList<>();
        leaders.put(HALVES.getLast(), 1);
        var changing = new TailRounds(
                (_, request) -> {
                    TailsReply.Builder reply = TailsReply.newBuilder()
                            .setVersion(rows.hashCode())
                            .setThrough(10)
                            .addRanges(Messages.of(KeyRange.ALL));
                    for (TailRow row : rows) {
                        if (row.getCommitTimestamp() <= request.getKnownThrough()) {
                            reply.addKnownRows(TailRows.id(row));
                        } else {
                            reply.addRows(row);
                        }
                    }
                    sent.add(reply.getRowsCount());
                    return completedFuture(reply.build());
                },
                this::locate,
                COLUMN,
                true);
        Supplier<ColumnTail> tail = () ->
                changing.recent(--wantedSince, new Cancellation()).pieces().tailAt(10);

        assertThat(tail.get().size()).isEqualTo(2);
        rows.removeFirst();
        ColumnTail shorter = tail.get();
        assertThat(shorter.size()).isEqualTo(1);
        rows.add(row(11));
        assertThat(tail.get()).as("the tail before the newest row").isSameAs(shorter);
        rows.add(row(3));
        assertThat(tail.get().size()).isEqualTo(2);
        assertThat(sent).containsExactly(2, 0, 1, 1, 3);
    }

    private static TailRow row(long id) {
        return TailRow.newBuilder()
                .setKey(Key.of(id).toByteString())
                .setValue(SCHEMA.encode(List.of(id)))
                .setCommitTimestamp(id)
                .setSize((double) id)
                .setPriority((double) id)
                .build();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aQueryWaitsForTheScanOfANewLeaderThoughTheTailWasKnownBefore(boolean hasAskedAlready) {
        long watermark = 7;
        var repliesUntilScanned = new AtomicInteger();
        var through = new AtomicLong();
        var changing = new TailRounds(
                (server, request) -> server.equals("server-2") && repliesUntilScanned.getAndDecrement() > 0
                        ? completedFuture(TailsReply.newBuilder()
                                .setVersion(request.getKnownVersion() + 1)
                                .setIsScanning(true)
                                .build())
                        : ask(server, request)
                                .thenApply(reply -> reply.toBuilder()
                                        .setThrough(through.get())
                                        .build()),
                this::locate,
                COLUMN,
                true);
        var scans = new TailFetcher.Scans(
                watermark + 1, new TailFetcher.Patience(Duration.ofHours(1), Duration.ZERO), new Cancellation());
        assertThat(changing.recent(watermark + 2, new Cancellation()).isWhole()).isTrue();

        if (hasAskedAlready) {
            scans.begin(COLUMN, changing).run();
        }
        repliesUntilScanned.set(5);
        through.set(watermark);
        if (!hasAskedAlready) {
            scans.begin(COLUMN, changing).run();
        }

        assertThat(scans.at(watermark).tails()).containsKey(COLUMN);
    }
}
