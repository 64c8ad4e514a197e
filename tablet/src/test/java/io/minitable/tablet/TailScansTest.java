package io.minitable.tablet;

import static io.minitable.tablet.Requests.TABLE;
import static io.minitable.tablet.Requests.delete;
import static io.minitable.tablet.Requests.mutation;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.KeyRange;
import io.minitable.core.TableSchema;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.TailRow;
import io.minitable.protocol.TailsReply;
import io.minitable.protocol.TailsRequest;
import io.minitable.rpc.Messages;
import io.minitable.rpc.TailRows;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.tablet.VirtualServers.Server;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A scan for tails comes to its end whatever happens to its tablet, and a large table's has ended before anyone asks. */
class TailScansTest extends OnTails {
    private static final int ROWS = 1_000;

    private long nextTabletId = 2;

    /** A piece of a scan has about 200 rows, and a table is large from about 500. */
    TailScansTest() {
        super(Map.of("tablet.merge_bytes", "512", "tablet.tail_table_bytes", "16kB"));
    }

    private long load(int rows) {
        return cluster.write(LongStream.rangeClosed(1, rows)
                        .mapToObj(key -> put(key, key))
                        .toList())
                .getLast();
    }

    private void slowScans(Duration longest) {
        cluster.servers.forEach(
                server -> server.process.setMaxWorkTime(name -> name.startsWith("tablet-tail-"), longest));
    }

    /** Splits off the last few keys, runs the action, and merges them again. */
    private void splitAndMerge(long key, Runnable between) {
        cluster.split(key, nextTabletId++);
        between.run();
        cluster.merge(0, key);
    }

    /** The first tablet's leader then misses the changes to this key's tablet. */
    private void takeOffLeader(long key) {
        Server leader = cluster.leader(0);
        cluster.place(
                key,
                cluster.servers.stream()
                        .filter(server -> !server.equals(leader) && server.holding(0) != null)
                        .toList());
    }

    private static boolean isWhole(TailsReply reply) {
        return reply.getRangesList().equals(List.of(Messages.of(KeyRange.ALL)));
    }

    private void declareSample() {
        cluster.declare(TableDescriptor.newBuilder()
                .setId(TABLE)
                .setName("sales")
                .setSchema(Messages.of(SCHEMA))
                .addSampleRates("1%"));
    }

    @Test
    void aSlowScanGetsThroughATabletThatMergesAgainAndAgain() {
        long loaded = load(ROWS);
        slowScans(Duration.ofSeconds(4));
        long atFirst = 0;
        for (int merge = 0; merge < 60; merge++) {
            long unscanned = ask(cluster.leader(0), AMOUNT, loaded).getUnscannedBytes();
            atFirst = Math.max(atFirst, unscanned);
            splitAndMerge(ROWS - 5, () -> {});
            cluster.world.runFor(Duration.ofMillis(200));
        }

        assertThat(ask(cluster.leader(0), AMOUNT, loaded).getUnscannedBytes()).isLessThan(atFirst / 50);
        TailsReply reply = awaitReply(loaded, TailScansTest::isWhole);
        assertThat(limits(reply)).isEqualTo(seconds(1, ROWS));
        assertThat(ask(cluster.leader(0), AMOUNT, loaded).getRowsCount()).isEqualTo(ROWS);
    }

    @Test
    void piecesThatAreScannedBesideWritesSplitsAndMergesHoldAtAllTheirTimestamps() {
        var random = new SplittableRandom(3);
        NavigableMap<Long, Long> rows = new TreeMap<>();
        LongStream.rangeClosed(1, ROWS).forEach(key -> rows.put(key, key));
        var history = new TreeMap<Long, List<Long>>(Map.of(load(ROWS), List.copyOf(rows.values())));
        Runnable change = () -> {
            long key = random.nextBoolean() ? random.nextLong(1, ROWS + 1) : ROWS - random.nextLong(8);
            long number = random.nextLong(1, 5_000);
            boolean isDeleted = rows.containsKey(key) && random.nextInt(3) == 0;
            rows.compute(key, (_, _) -> isDeleted ? null : number);
            history.put(write(isDeleted ? delete(key) : put(key, number)), List.copyOf(rows.values()));
        };
        slowScans(Duration.ofMillis(600));
        int checked = 0;
        for (int step = 1; step <= 200; step++) {
            change.run();
            if (step % 7 == 0) {
                splitAndMerge(ROWS - random.nextLong(8), () -> {
                    takeOffLeader(ROWS);
                    Stream.generate(() -> change).limit(5).forEach(Runnable::run);
                });
            } else if (step % 45 == 0) {
                cluster.lead(0, cluster.follower(0));
            }
            cluster.world.runFor(Duration.ofMillis(random.nextLong(300)));
            long since = history.lastKey() - random.nextLong(1_000_000);
            TailsReply ends = ask(cluster.leader(0), AT, since);
            for (long timestamp : timestamps(history, ends)) {
                LongSummaryStatistics values = history.get(timestamp).stream()
                        .mapToLong(value -> value)
                        .summaryStatistics();
                assertThat(limits(ends).union(seconds(values.getMin(), values.getMax())))
                        .isEqualTo(limits(ends));
            }
            TailsReply tail = ask(cluster.leader(0), AMOUNT, since);
            for (long timestamp : timestamps(history, tail)) {
                assertThat(sizesAt(timestamp, tail).stream().sorted())
                        .isEqualTo(history.get(timestamp).stream().sorted().toList());
                checked++;
            }
        }
        assertThat(checked).isGreaterThan(200);
    }

    @Test
    void aPieceDoesNotServeForKeysThatHaveBeenAwayWhileItWasScanned() {
        long loaded = load(10);
        Server leader = cluster.leader(0);
        leader.process.hangWorkers(name -> name.startsWith("tablet-tail-"));
        cluster.until(() -> ask(leader, AMOUNT, loaded).getUnscannedBytes() > 0);
        splitAndMerge(9, () -> {
            takeOffLeader(9);
            write(put(9, 9_000));
        });
        cluster.world.runFor(Duration.ofSeconds(1));
        leader.process.endHang();

        assertThat(limits(awaitReply(loaded, TailScansTest::isWhole))).isEqualTo(seconds(1, 9_000));
    }

    @Test
    void aLargeTableWithASampleIsReportedAtTheFirstQuestionEvenAfterAllServersHaveRestarted() {
        long loaded = load(ROWS);
        declareSample();
        cluster.world.runFor(Duration.ofSeconds(20));
        cluster.servers.forEach(Server::losePower);
        cluster.servers.forEach(Server::restart);
        serveTails();
        cluster.world.runFor(Duration.ofSeconds(30));
        cluster.lead(0, cluster.follower(0));

        slowScans(Duration.ofHours(1));
        assertThat(ask(cluster.leader(0), AMOUNT, loaded).getRowsCount()).isEqualTo(ROWS);
    }

    @Test
    void noTableIsScannedUnaskedUnlessItIsLargeAndHasASample() {
        long loaded = load(ROWS / 10);
        declareSample();
        cluster.world.runFor(Duration.ofSeconds(20));
        cluster.declare(
                TableDescriptor.newBuilder().setId(TABLE).setName("sales").setSchema(Messages.of(SCHEMA)));
        load(ROWS);
        cluster.world.runFor(Duration.ofSeconds(20));

        slowScans(Duration.ofHours(1));
        assertThat(ask(cluster.leader(0), AMOUNT, loaded).getIsScanning()).isTrue();
    }

    @Test
    void theOtherColumnsAreReportedWhileAnAddedOneIsScanned() {
        long loaded = load(ROWS);
        awaitReply(loaded, TailScansTest::isWhole);
        List<Column> columns = new ArrayList<>(SCHEMA.columns());
        columns.add(Column.of("fee", ColumnType.BIGINT));
        TableSchema wider = TableSchema.of(columns, "id");
        write(mutation(Mutation.Kind.PUT, 7, wider.encode(List.of(7L, Instant.EPOCH, 7L, 500L))));
        TailsRequest.Builder request = TailsRequest.newBuilder()
                .setTableId(TABLE)
                .setSchema(Messages.of(wider))
                .setMaxBytes(TailRows.MAX_BYTES);
        IntFunction<TailsReply> tailOf = column -> cluster.call(
                cluster.leader(0), QueryMethods.TAILS, request.setColumn(column).build());

        slowScans(Duration.ofSeconds(1));
        assertThat(sizesAt(loaded, tailOf.apply(AMOUNT))).hasSize(ROWS);
        assertThat(tailOf.apply(AMOUNT + 1).getIsScanning()).isTrue();
        cluster.world.runFor(Duration.ofSeconds(20));
        assertThat(tailOf.apply(AMOUNT + 1).getRowsList()).map(TailRow::getSize).containsExactly(500.0);
    }
}
