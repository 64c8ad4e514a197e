package io.minitable.tablet;

import static io.minitable.tablet.Requests.TABLE;
import static io.minitable.tablet.Requests.TABLET;
import static io.minitable.tablet.Requests.delete;
import static io.minitable.tablet.Requests.mutation;
import static io.minitable.tablet.Requests.part;
import static io.minitable.tablet.Requests.put;
import static io.minitable.tablet.Requests.puts;
import static io.minitable.tablet.Requests.request;
import static io.minitable.tablet.Requests.value;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.SetReplicasRequest;
import io.minitable.protocol.WriteRequest;
import io.minitable.protocol.WriteResponse;
import io.minitable.rpc.Futures;
import io.minitable.rpc.methods.TabletAdminMethods;
import io.minitable.rpc.methods.TabletMethods;
import io.minitable.tablet.VirtualServers.Server;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.api.LocalTablet;
import io.minitable.tablet.api.TabletView;
import io.minitable.tablet.state.ChangeLog;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.StoreOptions;
import io.minitable.tablet.storage.rocks.RocksStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TabletFaultsTest {
    private static final Span ALL_ROWS = new Span(Space.ROWS, new byte[0], new byte[] {-1});

    private static List<String> changes(LocalTablet tablet, long from) {
        try (TabletView view = tablet.view()) {
            return view.changes(view.range(), HashBand.ALL, from, Integer.MAX_VALUE).changes().stream()
                    .map(Requests::describe)
                    .toList();
        }
    }

    @Test
    void acknowledgedWritesSplitsAndRetryRecordsSurviveALossOfPowerEverywhere() {
        VirtualServers cluster = new VirtualServers(Map.of());
        cluster.sampleEverything();
        WriteRequest first = cluster.next(puts(0, 100, "a"));
        long timestamp = cluster.write(first).getFirst();
        cluster.split(50, 2);
        cluster.write(request(2, 1, delete(60)).toBuilder().setTabletId(2).build());
        List<String> rows = cluster.leader(60).rowsAround(60);
        List<String> changes = changes(cluster.led(60), timestamp - 1);

        cluster.servers.forEach(Server::losePower);
        cluster.servers.forEach(Server::restart);
        cluster.until(() -> cluster.led(60).id() == 2);

        assertThat(cluster.write(part(first, 2, cluster.led(60).range()))).containsOnly(timestamp);
        assertThat(cluster.leader(60).rowsAround(60)).hasSize(49).isEqualTo(rows);
        assertThat(changes(cluster.led(60), timestamp - 1)).hasSize(51).isEqualTo(changes);
    }

    @Test
    void aMoveCarriesRowsChangesRetryRecordsAndLastToANodeWhoseClockIsAnHourBehind() {
        VirtualServers cluster = new VirtualServers(Map.of());
        cluster.sampleEverything();
        WriteRequest first = cluster.next(puts(0, 3000, "x".repeat(300)));
        long timestamp = cluster.write(first).getFirst();
        cluster.split(1000, 2);
        List<String> changes = changes(cluster.led(1000), timestamp - 1);
        Server target = cluster.servers.get(3);
        target.process.setWallClockError(Duration.ofHours(-1));

        cluster.place(1000, cluster.servers.subList(1, 4));
        long closed = cluster.led(1000).last();
        cluster.lead(1000, target);

        assertThat(target.rowsAround(1000)).hasSize(2000);
        assertThat(target.holding(0)).isNull();
        assertThat(changes(cluster.led(1000), timestamp - 1)).hasSize(2000).isEqualTo(changes);
        assertThat(cluster.write(part(first, 2, cluster.led(1000).range()))).containsOnly(timestamp);
        assertThat(cluster.write(puts(1000, 1001, "b")).getFirst()).isGreaterThan(closed);
        cluster.until(() -> cluster.servers.getFirst().holding(1000) == null);
        cluster.awaitSameRows(0, cluster.servers.getFirst());
    }

    @Test
    void compactingBetweenAllTheStepsOfASplitAndAMoveResurrectsNoRow(@TempDir Path folder) {
        VirtualServers cluster =
                new VirtualServers(Map.of(), i -> new RocksStore(folder.resolve("store" + i), StoreOptions.DEFAULT));
        List<Runnable> steps = List.of(
                () -> cluster.write(puts(0, 200, "a")),
                () -> cluster.write(List.of(delete(10), delete(110))),
                () -> cluster.split(100, 2),
                () -> cluster.write(List.of(delete(120))),
                () -> cluster.place(100, cluster.servers.subList(1, 4)),
                () -> cluster.write(List.of(delete(130))),
                () -> cluster.place(100, cluster.servers.subList(0, 3)),
                () -> cluster.awaitSameRows(100, cluster.servers.getFirst()));
        try {
            for (Runnable step : steps) {
                step.run();
                cluster.servers.forEach(server -> server.store.reclaim(ALL_ROWS));
            }
            assertThat(cluster.servers.getFirst().rowsAround(100)).hasSize(97);
            assertThat(cluster.servers.getFirst().rowsAround(0)).hasSize(99);
        } finally {
            cluster.servers.forEach(server -> server.store.close());
        }
    }

    @Test
    void followersReadNoRowsAndStillAgreeWhenEntriesInFlightShareKeys() {
        VirtualServers cluster = new VirtualServers(Map.of());
        cluster.sampleEverything();
        long from = cluster.led(0).last();
        Server leader = cluster.leader(0);
        Random random = new Random(1);
        List<CompletableFuture<WriteResponse>> answers = new ArrayList<>();
        for (int client = 0; client < 500; client++) {
            Mutation.Kind kind = List.of(Mutation.Kind.INSERT, Mutation.Kind.UPDATE, Mutation.Kind.DELETE)
                    .get(random.nextInt(3));
            answers.add(cluster.send(
                    leader,
                    TabletMethods.WRITE,
                    request(client, 1, mutation(kind, random.nextInt(8), value("v" + client)))));
            cluster.world.runFor(Duration.ofNanos(300_000));
        }
        cluster.world.await(Futures.all(answers));
        cluster.awaitSameRows(0, cluster.follower(0));
        Map<Key, String> latest = new HashMap<>();
        List<Change> changes = cluster.led(0)
                .changes(KeyRange.ALL, HashBand.ALL, from, cluster.led(0).last(), Integer.MAX_VALUE)
                .changes();
        assertThat(changes)
                .hasSizeGreaterThan(200)
                .allSatisfy(change -> assertThat(Requests.describe(change.before()))
                        .isEqualTo(Objects.requireNonNullElse(
                                latest.put(change.key(), Requests.describe(change.after())), "none")));

        long readsBefore = cluster.follower(0).memory().rowReads();
        cluster.write(LongStream.range(0, 8).mapToObj(Requests::delete).toList());
        cluster.awaitSameRows(0, cluster.follower(0));
        assertThat(cluster.follower(0).memory().rowReads()).isEqualTo(readsBefore);
    }

    @Test
    void aCrashInTheMiddleOfASnapshotLeavesNoRowBehind() {
        VirtualServers cluster = new VirtualServers(Map.of("tablet.transfer_bytes_per_second", "256KB"));
        cluster.write(puts(0, 4000, "x".repeat(300)));
        Server target = cluster.servers.get(3);
        beginMove(cluster, target);
        cluster.until(() -> target.store.cursor(ALL_ROWS).valid());
        target.store.flush();
        target.losePower();
        cluster.write(LongStream.range(0, 3990).mapToObj(Requests::delete).toList());
        target.restart();
        cluster.awaitSameRows(0, target);
        assertThat(target.rowsAround(0)).hasSize(10);
    }

    @Test
    void aCrashAfterAFileOfASnapshotWasIngestedLeavesNoRowBehind() {
        VirtualServers cluster = new VirtualServers(
                Map.of("tablet.transfer_bytes_per_second", "256KB", "tablet.write_buffer_bytes", "16KB"));
        cluster.write(puts(0, 4000, "x".repeat(300)));
        Server target = cluster.servers.get(3);
        beginMove(cluster, target);
        cluster.until(() -> target.memory().afterCrash().cursor(ALL_ROWS).valid());

        target.losePower();
        cluster.write(LongStream.range(0, 3990).mapToObj(Requests::delete).toList());
        target.restart();

        cluster.awaitSameRows(0, target);
        assertThat(target.rowsAround(0)).hasSize(10);
    }

    @Test
    void aTabletThatMovesAwayAndBackInFilesKeepsItsRowsAndRegainsNone(@TempDir Path folder) {
        VirtualServers cluster = new VirtualServers(
                Map.of("tablet.write_buffer_bytes", "256KB"),
                i -> new RocksStore(folder.resolve("store" + i), new StoreOptions(256 << 10, 1 << 20)));
        try {
            cluster.write(puts(0, 4000, "x".repeat(300)));
            cluster.split(100, 2);
            cluster.place(100, cluster.servers.subList(1, 4));
            cluster.write(LongStream.range(100, 600).mapToObj(Requests::delete).toList());
            cluster.place(100, cluster.servers.subList(0, 3));

            cluster.awaitSameRows(100, cluster.servers.getFirst());
            assertThat(cluster.servers.getFirst().rowsAround(100)).hasSize(3400);
            assertThat(cluster.servers.getFirst().rowsAround(0)).hasSize(100);
            assertThat(folder.resolve("store0")).isDirectoryNotContaining("glob:**.incoming");
        } finally {
            cluster.servers.forEach(server -> server.store.close());
        }
    }

    private static void beginMove(VirtualServers cluster, Server target) {
        cluster.call(
                cluster.leader(0),
                TabletAdminMethods.SET_REPLICAS,
                SetReplicasRequest.newBuilder()
                        .setTabletId(TABLET)
                        .addAllVoters(VirtualServers.nodes(List.of(cluster.leader(0), cluster.follower(0), target)))
                        .build());
    }

    @Test
    void aLeaderWithACorruptFileAnswersNothingFromItAndIsRebuilt() {
        VirtualServers cluster = new VirtualServers(Map.of());
        cluster.write(puts(0, 100, "a"));
        cluster.split(50, 2);
        Server damaged = cluster.leader(0);
        WriteRequest request = cluster.next(List.of(delete(1)));
        CompletableFuture<WriteResponse> attempt = cluster.send(damaged, TabletMethods.WRITE, request);
        cluster.world.runFor(Duration.ofMillis(1));
        damaged.memory().corrupt();
        cluster.until(() -> attempt.isDone() && !damaged.store.isCorrupt());
        cluster.world.runFor(Duration.ofSeconds(10));

        assertThat(cluster.write(request).getFirst()).isPositive();
        cluster.awaitSameRows(0, damaged);
        cluster.awaitSameRows(50, damaged);
        assertThat(damaged.rowsAround(0)).hasSize(49);
    }

    @ParameterizedTest
    @CsvSource({"tablet.change_log_bytes, 100kB", "tablet.change_log_age, 3s"})
    void theBoundsOfTheChangeLogAreLive(String name, String value) {
        VirtualServers cluster = new VirtualServers(Map.of());
        cluster.sampleEverything();
        for (int i = 0; i < 100; i++) {
            cluster.write(List.of(put(i, "x".repeat(5000))));
            cluster.world.runFor(Duration.ofMillis(100));
        }
        Server server = cluster.leader(0);
        assertThat(server.store.approximateBytes(ChangeLog.since(TABLE, 0))).isGreaterThan(400 << 10);

        var _ = server.process.settings().alter(Map.of(name, value));
        cluster.world.runFor(Duration.ofSeconds(5));
        assertThat(server.store.approximateBytes(ChangeLog.since(TABLE, 0))).isLessThanOrEqualTo(100 << 10);
    }

    @Test
    void theChangeLogDropsItsOldestPastItsBoundAndSaysFromWhenItIsComplete() {
        VirtualServers cluster = new VirtualServers(Map.of("tablet.change_log_bytes", "100KB"));
        cluster.sampleEverything();
        List<Long> timestamps = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            timestamps.addAll(cluster.write(List.of(put(i, "x".repeat(5000)))));
            cluster.world.runFor(Duration.ofMillis(100));
        }
        cluster.world.runFor(Duration.ofSeconds(2));
        long from = cluster.led(0).completeFrom(HashBand.ALL).orElseThrow();
        assertThat(cluster.leader(0).store.approximateBytes(ChangeLog.since(TABLE, 0)))
                .isLessThanOrEqualTo(100 << 10);
        assertThat(changes(cluster.led(0), from)).hasSizeBetween(10, 20).hasSize((int)
                timestamps.stream().filter(timestamp -> timestamp > from).count());
    }
}
