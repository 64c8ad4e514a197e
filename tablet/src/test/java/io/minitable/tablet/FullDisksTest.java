package io.minitable.tablet;

import static io.minitable.tablet.Requests.TABLET;
import static io.minitable.tablet.Requests.puts;
import static io.minitable.tablet.VirtualServers.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.SqlState;
import io.minitable.protocol.FenceTabletRequest;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.SealTabletRequest;
import io.minitable.protocol.TransferLeaderRequest;
import io.minitable.rpc.methods.TabletAdminMethods;
import io.minitable.rpc.methods.TabletMethods;
import io.minitable.tablet.VirtualServers.Server;
import io.minitable.tablet.api.LocalTablet;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.Span;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FullDisksTest {
    private static final Span CHANGES = new Span(Space.CHANGES, new byte[0], new byte[] {-1});

    @Test
    void aTabletIsServedAfterANearlyFullServerWasOfferedTheLead() {
        VirtualServers cluster = new VirtualServers(Map.of("tablet.write_buffer_bytes", "128MB"));
        cluster.write(puts(0, 10, "a"));
        Server nearlyFull = cluster.follower(0);
        cluster.awaitSameRows(0, nearlyFull);
        nearlyFull.log.setFreeBytes(200L << 20);
        nearlyFull.memory().setFreeBytes(200L << 20);
        cluster.world.runFor(Duration.ofSeconds(5));

        var _ = cluster.send(
                cluster.leader(0),
                TabletAdminMethods.TRANSFER_LEADER,
                TransferLeaderRequest.newBuilder()
                        .setTabletId(TABLET)
                        .setTo(nearlyFull.node())
                        .build());
        cluster.world.runFor(Duration.ofSeconds(30));

        assertThat(cluster.servers.stream().anyMatch(server -> server.holds(0, LocalTablet::leading)))
                .as("a server leads the tablet")
                .isTrue();
    }

    @Test
    void aTableCanBeDroppedAfterDeletesOnFullDisks() {
        VirtualServers cluster = new VirtualServers(Map.of("tablet.reserved_disk_bytes", "1MB"));
        for (int from = 0; from < 800; from += 100) {
            cluster.write(puts(from, from + 100, "x".repeat(1000)));
        }
        cluster.sampleEverything();

        // Only the change log takes room here. Deleted rows give none back before a compaction.
        Runnable chargeDisks = () -> {
            cluster.world.runFor(Duration.ofSeconds(2));
            cluster.servers.forEach(
                    server -> server.memory().setFreeBytes(1_000_000 - server.store.approximateBytes(CHANGES)));
            cluster.world.runFor(Duration.ofSeconds(1));
        };
        chargeDisks.run();
        Server leader = cluster.leader(0);
        for (int from = 0; from < 800; from += 100) {
            CompletableFuture<?> deleted = cluster.send(
                    leader,
                    TabletMethods.WRITE,
                    cluster.next(LongStream.range(from, from + 100)
                            .mapToObj(Requests::delete)
                            .toList()));
            chargeDisks.run();
            if (deleted.state() != Future.State.SUCCESS) {
                assertThat(from).as("rows deleted while there was room").isPositive();
                break;
            }
        }

        CompletableFuture<?> sealed = cluster.send(
                leader,
                TabletAdminMethods.SEAL,
                SealTabletRequest.newBuilder().setTabletId(TABLET).build());
        cluster.until(sealed::isDone);
        assertThat(sealed.state()).as("the seal that a drop needs").isEqualTo(Future.State.SUCCESS);
    }

    @Test
    void aHoldKeepsTheRoomOfItsDrainFromOtherWritesAndIsRefusedWithoutIt() {
        VirtualServers cluster = new VirtualServers(Map.of());
        CommitRequests load = cluster.commit(0);
        cluster.stage(load.stage(puts(0, 10, "x".repeat(500_000))));
        leaveFreeEverywhere(cluster, 514 << 20);
        cluster.write(puts(20, 21, "a"));
        assertFails(() -> cluster.step(0, load.hold()), SqlState.DISK_FULL);

        leaveFreeEverywhere(cluster, 520 << 20);
        long heldAt = cluster.step(0, load.hold()).getHeldAt();
        leaveFreeEverywhere(cluster, 514 << 20);
        assertFails(() -> cluster.write(puts(21, 22, "a")), SqlState.DISK_FULL);
        cluster.write(List.of(Requests.delete(20)));

        cluster.step(0, load.decide(heldAt));
        cluster.world.runFor(Duration.ofSeconds(1));
        cluster.write(puts(21, 22, "a"));
    }

    @Test
    void aLargeDeleteCommitsOnAFullDiskAndEachReplicaDrainsOnlyAsItsChangeLogIsCut() {
        VirtualServers cluster = new VirtualServers(Map.of());
        cluster.write(puts(0, 400, "x".repeat(10_000)));
        cluster.sampleEverything();
        leaveFreeEverywhere(cluster, 200 << 20);
        CommitRequests purge = cluster.commit(0);
        cluster.stage(purge.stage(deletes(0, 400)));
        long heldAt = cluster.step(0, purge.hold()).getHeldAt();
        cluster.servers.forEach(server -> server.memory().setChangeBytes(200 << 20));
        cluster.world.runFor(Duration.ofSeconds(1));

        cluster.step(0, purge.decide(heldAt));
        cluster.world.runFor(Duration.ofSeconds(3));
        assertThat(cluster.leader(0).rowsAround(0)).hasSize(400);
        cluster.step(0, purge.allTold());
        FenceTabletRequest fence = FenceTabletRequest.newBuilder()
                .setTabletId(TABLET)
                .setFenceId(1)
                .build();
        assertThat(cluster.call(cluster.leader(0), TabletAdminMethods.FENCE, fence)
                        .getChangedAt())
                .as("a drop does not wait for it")
                .isGreaterThanOrEqualTo(heldAt);

        Server follower = cluster.follower(0);
        cluster.leader(0).memory().setChangeBytes(0);
        cluster.world.runFor(Duration.ofSeconds(3));
        assertThat(cluster.leader(0).rowsAround(0)).isEmpty();
        assertThat(follower.rowsAround(0)).hasSize(400);

        follower.memory().setChangeBytes(0);
        cluster.world.runFor(Duration.ofSeconds(3));
        assertThat(follower.rowsAround(0)).isEmpty();
    }

    @Test
    void whatIsDrainedBelowTheLastCutOfAFullDiskIsCutToo() {
        VirtualServers cluster = new VirtualServers(Map.of("tablet.reserved_disk_bytes", "1MB"));
        cluster.write(puts(0, 400, "x".repeat(1000)));
        cluster.sampleEverything();
        cluster.servers.forEach(server -> server.memory().setFreeBytes(900_000));
        CommitRequests purge = cluster.commit(0);
        cluster.stage(purge.stage(deletes(0, 200)));
        long heldAt = cluster.step(0, purge.hold()).getHeldAt();
        cluster.world.runFor(Duration.ofSeconds(2));
        cluster.write(deletes(200, 400));
        cluster.world.runFor(Duration.ofSeconds(3));

        cluster.step(0, purge.decide(heldAt));
        cluster.world.runFor(Duration.ofSeconds(10));

        assertThat(cluster.leader(0).rowsAround(0)).isEmpty();
        assertThat(cluster.leader(0).store.approximateBytes(CHANGES)).isZero();
    }

    private static List<Mutation> deletes(long from, long to) {
        return LongStream.range(from, to).mapToObj(Requests::delete).toList();
    }

    private static void leaveFreeEverywhere(VirtualServers cluster, long bytes) {
        cluster.servers.forEach(server -> leaveFree(server, bytes));
        cluster.world.runFor(Duration.ofSeconds(2));
    }

    private static void leaveFree(Server server, long bytes) {
        server.log.setFreeBytes(bytes);
        server.memory().setFreeBytes(bytes);
    }

    private static void assertCanBeSealed(VirtualServers cluster) {
        assertThat(cluster.call(
                                cluster.leader(0),
                                TabletAdminMethods.SEAL,
                                SealTabletRequest.newBuilder()
                                        .setTabletId(TABLET)
                                        .build())
                        .getTablet()
                        .getSealed())
                .isTrue();
    }

    @Test
    void withNoRoomForWritesTheyAreRefusedAndTheTableCanStillBeDroppedAfterARestart() {
        VirtualServers cluster = new VirtualServers(Map.of());
        cluster.write(puts(0, 10, "a"));
        cluster.servers.forEach(server -> leaveFree(server, 20 << 20));
        cluster.world.runFor(Duration.ofSeconds(5));
        assertFails(() -> cluster.write(List.of(Requests.delete(0))), SqlState.DISK_FULL);
        assertThat(cluster.leader(0).role.trouble()).contains("no room");

        cluster.servers.forEach(Server::losePower);
        cluster.servers.forEach(server -> leaveFree(server, 20 << 20));
        cluster.servers.forEach(Server::restart);
        assertThat(cluster.leader(0).rowsAround(0)).hasSize(10);
        assertCanBeSealed(cluster);
    }

    @Test
    void aLeaderWithRoomRefusesWritesThatItsFollowersCannotTake() {
        VirtualServers cluster = new VirtualServers(Map.of());
        cluster.write(puts(0, 10, "a"));
        Server leader = cluster.leader(0);
        cluster.servers.stream()
                .filter(server -> !server.equals(leader))
                .forEach(server -> leaveFree(server, 20 << 20));
        cluster.world.runFor(Duration.ofSeconds(5));
        assertFails(() -> cluster.write(puts(10, 11, "a")), SqlState.DISK_FULL);
        assertCanBeSealed(cluster);
    }

    @Test
    void whileAServerIsDownWritesWaitForItAndLeaveTheLastRoomToADrop() {
        VirtualServers cluster = new VirtualServers(Map.of());
        cluster.write(puts(0, 10, "a"));
        Server full = cluster.follower(0);
        leaveFree(full, 20 << 20);
        cluster.world.runFor(Duration.ofSeconds(5));
        cluster.write(puts(10, 11, "a"));
        cluster.leader(0).losePower();
        assertThat(cluster.leader(0)).isNotEqualTo(full);
        assertFails(() -> cluster.write(puts(11, 12, "a")), SqlState.OVERLOADED);
        assertCanBeSealed(cluster);
    }

    @Test
    void aLeaderWithoutRoomHandsOverToFollowersThatCanStillTakeDeletes() {
        VirtualServers cluster = new VirtualServers(Map.of());
        cluster.write(puts(0, 10, "a"));
        Server first = cluster.leader(0);
        cluster.servers.forEach(server -> leaveFree(server, 300 << 20));
        cluster.world.runFor(Duration.ofSeconds(5));
        leaveFree(first, 20 << 20);
        cluster.until(() -> !first.holds(0, LocalTablet::leading));
        cluster.write(List.of(Requests.delete(0)));
        assertThat(cluster.leader(0).rowsAround(0)).hasSize(9);
    }

    @Test
    void aStoreThatHasStoppedGivesUpItsLeadersAndGoesOnOnceItHasRoom() {
        VirtualServers cluster = new VirtualServers(Map.of());
        cluster.write(puts(0, 10, "a"));
        Server stopped = cluster.leader(0);
        stopped.memory().setFreeBytes(0);
        cluster.until(() -> !stopped.holds(0, LocalTablet::leading));
        cluster.write(puts(10, 20, "a"));
        cluster.until(() -> !stopped.role.isHealthy());

        stopped.memory().setFreeBytes(Long.MAX_VALUE);
        cluster.awaitSameRows(0, stopped);
        cluster.until(stopped.role::isHealthy);
    }
}
