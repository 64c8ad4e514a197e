package io.minitable.tablet;

import static io.minitable.tablet.Requests.TABLE;
import static io.minitable.tablet.Requests.TABLET;
import static io.minitable.tablet.Requests.delete;
import static io.minitable.tablet.Requests.key;
import static io.minitable.tablet.Requests.mutation;
import static io.minitable.tablet.Requests.put;
import static io.minitable.tablet.Requests.puts;
import static io.minitable.tablet.Requests.request;
import static io.minitable.tablet.Requests.value;
import static io.minitable.tablet.VirtualServers.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.minitable.core.Key;
import io.minitable.core.SqlState;
import io.minitable.protocol.DeleteReplicaRequest;
import io.minitable.protocol.GetRequest;
import io.minitable.protocol.GetResponse;
import io.minitable.protocol.InspectReplicaRequest;
import io.minitable.protocol.KeySpan;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.ScanRequest;
import io.minitable.protocol.ScanResponse;
import io.minitable.protocol.SealTabletRequest;
import io.minitable.protocol.TabletReport;
import io.minitable.protocol.TabletRoute;
import io.minitable.protocol.TabletServerReport;
import io.minitable.protocol.WriteRequest;
import io.minitable.protocol.WriteResponse;
import io.minitable.rpc.methods.TabletAdminMethods;
import io.minitable.rpc.methods.TabletMethods;
import io.minitable.simulation.VirtualNetwork;
import io.minitable.simulation.VirtualProcess;
import io.minitable.tablet.VirtualServers.Server;
import io.minitable.tablet.api.LocalTablet;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.Span;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TabletServerTest {
    private final VirtualServers cluster = new VirtualServers(Map.of("tablet.pending_write_bytes", "100KB"));

    private static GetRequest get(long... keys) {
        return GetRequest.newBuilder()
                .setTableId(TABLE)
                .setTabletId(TABLET)
                .addAllKeys(Arrays.stream(keys)
                        .mapToObj(key -> key(key).toByteString())
                        .toList())
                .build();
    }

    @Test
    void aRestartedServerIsWarmingUpUntilItHasKeptUpForAWhile() {
        Server server = cluster.servers.getFirst();
        BooleanSupplier warmingUp = () -> cluster.call(
                        server,
                        TabletAdminMethods.INSPECT,
                        InspectReplicaRequest.newBuilder().setTabletId(TABLET).build())
                .getWarmingUp();
        cluster.world.runFor(Duration.ofSeconds(10));
        assertThat(warmingUp.getAsBoolean()).isFalse();

        cluster.servers.forEach(Server::losePower);
        server.restart();
        cluster.world.runFor(Duration.ofSeconds(10));
        assertThat(warmingUp.getAsBoolean()).isTrue();

        cluster.servers.subList(1, cluster.servers.size()).forEach(Server::restart);
        cluster.world.runFor(Duration.ofSeconds(10));
        assertThat(warmingUp.getAsBoolean()).isFalse();
    }

    @Test
    void aReadSeesAnAcknowledgedWrite() {
        long timestamp = cluster.write(puts(0, 20, "a")).getFirst();
        assertThat(cluster.call(cluster.leader(0), TabletMethods.GET, get(3, 99))
                        .getRowsList())
                .singleElement()
                .satisfies(row -> {
                    assertThat(row.getValue()).isEqualTo(value("a"));
                    assertThat(row.getCommitTimestamp()).isEqualTo(timestamp);
                });
        assertThat(cluster.call(
                                cluster.leader(0),
                                TabletMethods.GET,
                                get(LongStream.range(5, 50).toArray()))
                        .getRowsCount())
                .isEqualTo(15);
    }

    @Test
    void aRequestWithoutATimeIsToldTheTimeAndNotApplied() {
        cluster.world.runFor(Duration.ofSeconds(1));
        WriteRequest unstamped = cluster.next(puts(0, 1, "a")).toBuilder()
                .clearFirstSentTimestamp()
                .build();
        long now =
                cluster.call(cluster.leader(0), TabletMethods.WRITE, unstamped).getTooOldAt();
        assertThat(now).isGreaterThan(VirtualProcess.EPOCH_MICROS);
        assertThat(cluster.leader(0).rowsAround(0)).isEmpty();
        assertThat(cluster.write(unstamped.toBuilder()
                                .setFirstSentTimestamp(now + 5000)
                                .build())
                        .getFirst())
                .isGreaterThan(now + 5000);
    }

    @Test
    void writesThatOverlapShareMessagesAndALoneClientIsNotKeptWaiting() {
        cluster.world
                .network()
                .setConditions(new VirtualNetwork.Conditions(Duration.ofNanos(50_000), 0, 0, 0, Duration.ZERO));
        cluster.servers.forEach(server -> server.process.setMaxWorkTime(Duration.ofNanos(100_000)));
        long startNanos = cluster.world.nowNanos();
        for (int key = 0; key < 100; key++) {
            cluster.write(puts(key, key + 1, "a"));
        }
        assertThat(Duration.ofNanos(cluster.world.nowNanos() - startNanos)).isLessThan(Duration.ofMillis(100));

        Server leader = cluster.leader(0);
        String follower = cluster.follower(0).node().getAddress();
        AtomicInteger messages = new AtomicInteger();
        cluster.world.network().observe(packet -> messages.addAndGet(packet.to().equals(follower) ? 1 : 0));
        for (int client = 2; client < 1002; client++) {
            cluster.send(leader, TabletMethods.WRITE, request(client, 1, put(client, "a")));
            cluster.world.runFor(Duration.ofNanos(100_000));
        }
        assertThat(messages).hasValueLessThan(100);
    }

    @Test
    void aFollowerRedirectsToItsLeader() {
        cluster.world.runFor(Duration.ofSeconds(1));
        WriteResponse response = cluster.call(cluster.follower(0), TabletMethods.WRITE, cluster.next(puts(0, 1, "a")));
        assertThat(response.getRedirect().getRoutesList())
                .extracting(TabletRoute::getLeaderId)
                .containsExactly(cluster.leader(0).node().getId());
        assertThat(cluster.call(cluster.follower(0), TabletMethods.GET, get(0)).hasRedirect())
                .isTrue();
    }

    @Test
    void aLeaderThatIsCutOffServesNoRead() {
        cluster.write(puts(0, 1, "old"));
        Server deposed = cluster.leader(0);
        cluster.servers.forEach(other -> cluster.world
                .network()
                .cut(deposed.node().getAddress(), other.node().getAddress()));
        CompletableFuture<GetResponse> read = cluster.send(deposed, TabletMethods.GET, get(0));
        cluster.until(read::isDone);
        assertThat(read.isCompletedExceptionally() || read.join().hasRedirect()).isTrue();
    }

    @Test
    void aScanPagesInKeyOrderAndStopsAtTheTabletsEnd() {
        cluster.write(puts(0, 100, "a"));
        cluster.split(70, 2);
        ScanRequest.Builder scan =
                ScanRequest.newBuilder().setTableId(TABLE).setTabletId(TABLET).setMaxRows(30);
        List<Key> seen = new ArrayList<>();
        ScanResponse page = cluster.call(cluster.leader(0), TabletMethods.SCAN, scan.build());
        while (!page.hasRedirect()) {
            page.getRowsList().forEach(row -> seen.add(Key.from(row.getKey())));
            page = cluster.call(
                    cluster.leader(0),
                    TabletMethods.SCAN,
                    scan.setKeys(KeySpan.newBuilder().setStart(page.getResumeKey()))
                            .build());
        }
        assertThat(seen)
                .isEqualTo(LongStream.range(0, 70).mapToObj(Requests::key).toList());
        assertThat(page.getRedirect().getRoutesList())
                .extracting(TabletRoute::getTabletId)
                .containsExactly(TABLET, 2L);
    }

    @Test
    void malformedWritesAreRefusedBeforeTheyReachTheLog() {
        ByteString junk = ByteString.copyFrom(new byte[] {(byte) 0xEE, 100});
        Server leader = cluster.leader(0);
        for (WriteRequest bad : List.of(
                request(1, 1, put(1, "a").toBuilder().setKey(junk).build()),
                request(1, 1, mutation(Mutation.Kind.UPDATE, 1, junk)),
                request(1, 1, put(1, "a")).toBuilder()
                        .setAfterTimestamp(Long.MAX_VALUE)
                        .build())) {
            assertFails(() -> cluster.call(leader, TabletMethods.WRITE, bad), SqlState.INVALID_PARAMETER_VALUE);
        }
        assertThat(cluster.write(puts(0, 1, "a"))).hasSize(1);
    }

    @Test
    void aTimestampAheadOfThisNodesClockIsRefusedInAWayThatClientsRetry() {
        long ahead = cluster.write(puts(0, 1, "a")).getFirst() + 7_200_000_000L;
        WriteRequest early =
                request(1, 1, put(1, "a")).toBuilder().setAfterTimestamp(ahead).build();

        assertFails(() -> cluster.call(cluster.leader(0), TabletMethods.WRITE, early), SqlState.UNAVAILABLE);
    }

    @Test
    void anIdleTabletTicksAndTellsItsListeners() {
        List<Long> lasts = new ArrayList<>();
        LocalTablet tablet = cluster.led(0);
        cluster.leader(0).role.tablets().afterTick(() -> lasts.add(tablet.last()));
        cluster.world.runFor(Duration.ofSeconds(2));
        assertThat(lasts).hasSizeBetween(38, 42).isSorted().doesNotHaveDuplicates();
        assertThat(lasts.getLast() % 50_000).isLessThan(5000);
    }

    @Test
    void aBacklogIsAnsweredWithOverloadAndPassesWithoutHoldingTheTicks() {
        Server leader = cluster.leader(0);
        leader.memory().setBacklogged(true);
        cluster.world.runFor(Duration.ofMillis(200));
        long lastBefore = cluster.led(0).last();
        List<CompletableFuture<WriteResponse>> answers = IntStream.range(0, 50)
                .mapToObj(i ->
                        cluster.send(leader, TabletMethods.WRITE, request(100 + i, 1, put(i, "x".repeat(10_000)))))
                .toList();
        cluster.world.runFor(Duration.ofMillis(100));
        assertThat(answers).filteredOn(answer -> !answer.isDone()).hasSizeBetween(1, 10);
        answers.forEach(answer -> assertFails(() -> cluster.world.await(answer), SqlState.OVERLOADED));
        assertThat(leader.rowsAround(0)).isEmpty();
        assertThat(cluster.led(0).last()).isGreaterThan(lastBefore);
        leader.memory().setBacklogged(false);
        assertThat(cluster.write(puts(0, 1, "a"))).hasSize(1);
    }

    @Test
    void aFullDiskRefusesWritesButNotDeletesAndLosesNothing() {
        cluster.write(puts(0, 10, "a"));
        Server leader = cluster.leader(0);
        leader.memory().setFreeBytes(400 << 20);
        cluster.until(() -> cluster.reports.stream().anyMatch(TabletServerReport::getDiskFull));
        assertFails(() -> cluster.write(puts(10, 20, "a")), SqlState.DISK_FULL);
        cluster.write(List.of(delete(0)));
        leader.memory().setFreeBytes(0);
        cluster.world.runFor(Duration.ofSeconds(5));
        leader.memory().setFreeBytes(Long.MAX_VALUE);
        cluster.world.runFor(Duration.ofSeconds(1));
        cluster.write(puts(10, 11, "a"));
        assertThat(cluster.leader(0).rowsAround(0)).hasSize(10);
    }

    @Test
    void reportsCarryOnlyChangesUntilTheControllersAskForAll() {
        cluster.write(puts(0, 1000, "a"));
        cluster.world.runFor(Duration.ofSeconds(60));
        TabletReport latest = cluster.reports.stream()
                .flatMap(report -> report.getLedList().stream())
                .toList()
                .getLast();
        assertThat(latest.getBytes()).isPositive();
        assertThat(Key.from(latest.getSizeSplitKey())).isBetween(key(400), key(600));

        cluster.reports.clear();
        cluster.world.runFor(Duration.ofSeconds(5));
        assertThat(cluster.reports)
                .hasSizeBetween(16, 24)
                .allMatch(report -> report.getLedCount() + report.getReplicasCount() == 0);
        cluster.wantFullReports = true;
        cluster.until(() -> cluster.reports.stream()
                .anyMatch(report -> report.getFull() && report.getLedList().equals(List.of(latest))));
    }

    @Test
    void underRisingKeysTheLoadSplitKeyIsNearTheEndAndOneHotKeyHasNone() {
        for (int batch = 0; batch < 100; batch++) {
            cluster.write(puts(batch * 50L, batch * 50L + 50, "a"));
            cluster.world.runFor(Duration.ofMillis(100));
        }
        assertThat(latestLed().getWritesPerSecond()).isBetween(300.0, 600.0);
        assertThat(Key.from(latestLed().getLoadSplitKey())).isBetween(key(3500), key(5000));
        for (int batch = 0; batch < 50; batch++) {
            cluster.write(Collections.nCopies(50, put(7, "a")));
            cluster.world.runFor(Duration.ofMillis(100));
        }
        assertThat(latestLed().getLoadSplitKey()).isEmpty();
    }

    private TabletReport latestLed() {
        return cluster.reports.stream()
                .flatMap(report -> report.getLedList().stream())
                .toList()
                .getLast();
    }

    @Test
    void aDroppedTableRefusesRequestsFreesItsRowsAndIsNotCreatedAgain() {
        cluster.sampleEverything();
        cluster.write(puts(0, 10, "a"));
        Server leader = cluster.leader(0);
        cluster.call(
                leader,
                TabletAdminMethods.SEAL,
                SealTabletRequest.newBuilder().setTabletId(TABLET).build());
        assertFails(
                () -> cluster.call(leader, TabletMethods.WRITE, request(2, 1, put(1, "b"))), SqlState.UNDEFINED_TABLE);
        assertFails(() -> cluster.call(leader, TabletMethods.GET, get(1)), SqlState.UNDEFINED_TABLE);

        cluster.call(
                leader,
                TabletAdminMethods.DELETE_REPLICA,
                DeleteReplicaRequest.newBuilder()
                        .setTabletId(TABLET)
                        .setTableDropped(true)
                        .build());
        cluster.until(() -> cluster.reports.stream()
                .anyMatch(report -> report.getDeletedTabletIdsList().contains(TABLET)));
        cluster.create(leader);
        for (Space space : Space.values()) {
            assertThat(leader.store.approximateBytes(new Span(space, new byte[0], new byte[] {-1})))
                    .isZero();
        }
    }

    @Test
    void aServerHandsOverItsLeadershipsBeforeItStops() {
        Server leader = cluster.leader(0);
        cluster.until(leader.role::isHealthy);
        cluster.world.await(leader.role.shutDown());
        leader.process.crash();
        long stoppedAt = cluster.world.nowNanos();
        cluster.write(puts(0, 1, "a"));
        assertThat(Duration.ofNanos(cluster.world.nowNanos() - stoppedAt)).isLessThan(Duration.ofMillis(100));
    }
}
