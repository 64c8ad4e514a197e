package io.minitable.tablet;

import static io.minitable.tablet.CommitRequests.committedAt;
import static io.minitable.tablet.Requests.TABLET;
import static io.minitable.tablet.Requests.delete;
import static io.minitable.tablet.Requests.mutation;
import static io.minitable.tablet.Requests.put;
import static io.minitable.tablet.Requests.puts;
import static io.minitable.tablet.Requests.value;
import static io.minitable.tablet.VirtualServers.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.HashBand;
import io.minitable.core.Micros;
import io.minitable.core.SqlState;
import io.minitable.protocol.CommitOutcome;
import io.minitable.protocol.CommitRequest;
import io.minitable.protocol.CommitState;
import io.minitable.protocol.CommitStep;
import io.minitable.protocol.FenceTabletRequest;
import io.minitable.protocol.FreezeTabletRequest;
import io.minitable.protocol.GroupBatch;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.SplitTabletRequest;
import io.minitable.protocol.TabletAdminResponse;
import io.minitable.protocol.WriteRequest;
import io.minitable.protocol.WriteResponse;
import io.minitable.rpc.Messages;
import io.minitable.rpc.methods.TabletAdminMethods;
import io.minitable.rpc.methods.TabletMethods;
import io.minitable.tablet.VirtualServers.Server;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What tablet servers do for the parts of commits, with the test as the coordinator. No loop may read its store. */
class PartUpkeepTest {
    private static final int LARGE = 20_000;

    private final VirtualServers cluster = new VirtualServers(Map.of());
    private final List<Server> members = cluster.servers.subList(0, 3);
    private final CommitRequests commit = cluster.commit(0);

    @Test
    void aPartThatIsInTheWayLapsesUnlessItIsRenewedOrHeld() {
        CommitRequests renewed = cluster.commit(0);
        CommitRequests held = cluster.commit(0);
        cluster.stage(commit.stage(put(0, "a")));
        cluster.stage(renewed.stage(put(1, "a")));
        cluster.stage(held.stageAndHold(put(2, "a")));

        for (int key = 0; key < 3; key++) {
            List<Mutation> rival = List.of(put(key, "b"));
            assertFails(() -> cluster.write(rival), SqlState.OVERLOADED);
        }

        for (int i = 0; i < 5; i++) {
            cluster.world.runFor(Duration.ofSeconds(1));
            assertThat(cluster.step(0, renewed.renew()).getStagedKeys()).isOne();
        }

        assertThat(cluster.write(List.of(put(0, "b")))).hasSize(1);
        assertFails(() -> cluster.write(List.of(put(2, "b"))), SqlState.OVERLOADED);
    }

    @Test
    void aPartThatIsInNobodysWayLapsesAfterHalfAMinute() {
        cluster.stage(commit.stage(put(0, "a")));

        cluster.world.runFor(Duration.ofSeconds(31));

        assertThat(cluster.write(List.of(put(0, "b")))).hasSize(1);
    }

    @Test
    void aCommittedPartIsDrainedAtItsTimeByWhicheverReplicaLeadsThen() {
        long timestamp = stageAndHold(10) + 10 * Micros.PER_SECOND;
        cluster.step(0, commit.decide(timestamp));
        members.forEach(Server::losePower);
        members.forEach(Server::restart);

        cluster.until(() -> cluster.servers.stream()
                .anyMatch(server -> !server.rowsAround(0).isEmpty()));

        assertThat(cluster.leader(0).cluster.lowerBoundMicros()).isBetween(timestamp - 5_000, timestamp + 20_000);
        assertThat(cluster.leader(0).rowsAround(0)).hasSize(10).allMatch(row -> row.endsWith("@" + timestamp));
    }

    @Test
    void aLargePartSurvivesAMoveAndASplitInTheMiddleOfItsDrain() {
        cluster.sampleEverything();
        long heldAt = stageAndHold(LARGE);
        cluster.place(0, cluster.servers.subList(1, 4));
        Server newcomer = cluster.servers.get(3);
        cluster.lead(0, newcomer);
        cluster.step(0, commit.tell(CommitRequests.committedAt(heldAt)));
        cluster.until(() -> hasRow(newcomer, 0));

        var _ = cluster.send(
                newcomer,
                TabletAdminMethods.SPLIT,
                SplitTabletRequest.newBuilder()
                        .setTabletId(TABLET)
                        .setChildId(TABLET + 1)
                        .setKey(Requests.key(LARGE - 100).toByteString())
                        .build());
        cluster.until(() -> newcomer.holds(0, tablet -> tablet.range().hasEnd()));
        assertThat(hasRow(newcomer, LARGE - 101)).isFalse();

        cluster.world.runFor(Duration.ofSeconds(2));
        for (Server server : cluster.servers.subList(1, 4)) {
            assertThat(server.rowsAround(0).size()).isEqualTo(LARGE - 100);
            assertThat(server.rowsAround(LARGE)).hasSize(100).allMatch(row -> row.endsWith("@" + heldAt));
        }
    }

    @Test
    void aDrainThatCannotCommitWaitsInsteadOfSpinning() {
        cluster.step(0, commit.decide(stageAndHold(LARGE)));
        Server leader = cluster.leader(0);
        cluster.until(() -> hasRow(leader, 0));
        cluster.world
                .network()
                .hold(packet -> packet.message() instanceof GroupBatch batch
                        && !batch.getRaft().isEmpty());
        long before = cluster.world.eventsScheduled();
        // A command that is repeated takes the rest of the room that a leader has for entries in flight.
        SplitTabletRequest split = SplitTabletRequest.newBuilder()
                .setTabletId(TABLET)
                .setChildId(TABLET + 1)
                .setKey(Requests.key(2 * LARGE).toByteString())
                .build();
        for (int i = 0; i < 12; i++) {
            var _ = cluster.send(leader, TabletAdminMethods.SPLIT, split);
        }

        cluster.world.runFor(Duration.ofSeconds(1));

        assertThat(cluster.world.eventsScheduled() - before).isLessThan(20_000);
        cluster.world.network().release();
        cluster.until(() -> hasRow(leader, LARGE - 1));
    }

    @Test
    void aWriteRightBehindADrainSeesItsRow() {
        cluster.write(List.of(put(0, "old")));
        long heldAt = cluster.stage(commit.stageAndHold(delete(0))).getStaged().getHeldAt();
        Server leader = cluster.leader(0);
        cluster.world
                .network()
                .hold(packet ->
                        !(packet.message() instanceof CommitRequest || packet.message() instanceof WriteRequest));

        var _ = cluster.send(leader, TabletMethods.COMMIT, cluster.requestFor(0, commit.decide(heldAt)));
        cluster.world.runFor(Duration.ofMillis(10));
        CompletableFuture<WriteResponse> insert = cluster.send(
                leader, TabletMethods.WRITE, cluster.next(List.of(mutation(Mutation.Kind.INSERT, 0, value("new")))));
        cluster.world.runFor(Duration.ofMillis(10));
        cluster.world.network().hold(_ -> false);

        assertThat(cluster.world.await(insert).getCommitTimestamps(0)).isGreaterThan(heldAt);
    }

    @Test
    void aStageThatWouldStandInLineIsNotHeld() {
        members.forEach(server -> server.memory().setBacklogged(true));
        cluster.world.runFor(Duration.ofSeconds(1));
        CompletableFuture<WriteResponse> plain =
                cluster.send(cluster.leader(0), TabletMethods.WRITE, commit.stage(put(0, "a")));
        cluster.world.runFor(Duration.ofMillis(100));

        assertFails(() -> cluster.stage(cluster.commit(1).stageAndHold(put(1, "a"))), SqlState.SERIALIZATION_FAILURE);

        members.forEach(server -> server.memory().setBacklogged(false));
        assertThat(cluster.world.await(plain).getStaged().getStagedKeys()).isOne();
    }

    @Test
    void aFullDiskRefusesStagedRowsButNotADrain() {
        long heldAt = stageAndHold(10);
        members.forEach(server -> server.memory().setFreeBytes(1 << 20));
        cluster.world.runFor(Duration.ofSeconds(2));

        assertFails(() -> cluster.stage(cluster.commit(0).stage(put(20, "a"))), SqlState.DISK_FULL);
        cluster.step(0, commit.decide(heldAt));

        cluster.until(() -> cluster.leader(0).rowsAround(0).size() == 10);
    }

    @Test
    void aFullDiskStillLocksAKeyThatIsOnlyChecked() {
        members.forEach(server -> server.memory().setFreeBytes(1 << 20));
        cluster.world.runFor(Duration.ofSeconds(2));
        Mutation check = mutation(Mutation.Kind.CHECK, 0, value());

        assertThat(cluster.stage(commit.stage(check)).getCommitTimestampsList()).containsExactly(1L);
        assertThat(cluster.stage(cluster.commit(0).stage(delete(0))).getLockedKeysList())
                .hasSize(1);
    }

    @Test
    void aLargePartStopsGrowingWhenItsDrainWouldNotFit() {
        members.forEach(server -> server.memory().setFreeBytes(513L << 20));
        cluster.world.runFor(Duration.ofSeconds(2));
        cluster.stage(commit.stage(puts(0, 3, "x".repeat(500_000))));

        assertThat(cluster.stage(commit.stage(put(3, "a"))).getCommitTimestampsList())
                .containsExactly((long) -Mutation.Refusal.DISK_FULL_VALUE);
        assertThat(cluster.write(List.of(put(4, "a")))).hasSize(1);
    }

    @Test
    void aPartWhoseListOfPagesOutgrowsItsMemoryIsRefusedAndSmallOnesGoOn() {
        var cramped = new VirtualServers(Map.of("tablet.lock_bytes", "10kB"));
        CommitRequests load = cramped.commit(0);
        assertFails(
                () -> {
                    for (int key = 0; key < 100_000; key += 5_000) {
                        cramped.stage(load.stage(puts(key, key + 5_000, "a")));
                    }
                },
                SqlState.TOO_MANY_LOCKS);

        assertThat(cramped.stage(cramped.commit(0).stage(put(-1, "a")))
                        .getStaged()
                        .getStagedKeys())
                .isOne();
    }

    @Test
    void aNewCaptureWaitsUntilAVeryLargePartHasEnded() {
        var roomy = new VirtualServers(Map.of());
        CommitRequests load = roomy.commit(0);
        for (int key = 0; key <= 300_000; key += 20_000) {
            roomy.stage(load.stage(puts(key, key + 20_000, "")));
        }
        long began = roomy.leader(0).cluster.lowerBoundMicros();

        roomy.sampleEverything();

        assertThat(roomy.leader(0).cluster.lowerBoundMicros() - began).isGreaterThan(3 * Micros.PER_SECOND);
    }

    @Test
    void aNewCaptureDoesNotWaitForAVeryLargePartThatBeganAfterIt() {
        var roomy = new VirtualServers(Map.of());
        CommitRequests found = roomy.commit(0);
        CommitRequests later = roomy.commit(400_000);
        for (int key = 0; key <= 300_000; key += 20_000) {
            roomy.stage(found.stage(puts(key, key + 20_000, "")));
        }
        roomy.askToSampleEverything();
        for (int key = 400_000; key <= 700_000; key += 20_000) {
            roomy.stage(later.stage(puts(key, key + 20_000, "")));
            roomy.step(0, found.renew());
        }
        assertThat(roomy.led(0).completeFrom(HashBand.ALL)).isEmpty();

        roomy.step(0, found.tell(CommitRequests.ABORTED));

        for (int i = 0; i < 20; i++) {
            roomy.step(0, later.renew());
            roomy.world.runFor(Duration.ofSeconds(1));
        }
        assertThat(roomy.led(0).completeFrom(HashBand.ALL)).isPresent();
        CommitState held = roomy.step(0, later.hold());
        assertThat(held.getStagedKeys()).isEqualTo(320_000);
        roomy.world.runFor(Duration.ofSeconds(20));
        assertThat(roomy.led(0).settled()).as("its rows count as sampled").isLessThan(held.getHeldAt());
    }

    @Test
    void aFenceStandsOnlyOnceTheHeldPartsAreInPlaceAndAllAreTold() {
        long heldAt = stageAndHold(10);
        FenceTabletRequest fence = FenceTabletRequest.newBuilder()
                .setTabletId(TABLET)
                .setFenceId(7)
                .build();
        assertFails(() -> cluster.call(cluster.leader(0), TabletAdminMethods.FENCE, fence), SqlState.OVERLOADED);

        CompletableFuture<TabletAdminResponse> fenced =
                cluster.send(cluster.leader(0), TabletAdminMethods.FENCE, fence);
        cluster.step(0, commit.decide(heldAt));
        cluster.world.runFor(Duration.ofMillis(200));
        assertThat(cluster.leader(0).rowsAround(0)).hasSize(10);
        assertThat(fenced).isNotDone();

        cluster.step(0, commit.allTold());
        assertThat(cluster.world.await(fenced).hasTablet()).isTrue();
    }

    @Test
    void aTabletWithAPartIsNotFrozen() {
        cluster.split(5, TABLET + 1);
        cluster.stage(commit.stage(put(5, "a")));

        assertFails(
                () -> cluster.call(
                        cluster.leader(5),
                        TabletAdminMethods.FREEZE,
                        FreezeTabletRequest.newBuilder()
                                .setTabletId(TABLET + 1)
                                .setKeys(Messages.of(cluster.led(5).range()))
                                .build()),
                SqlState.OVERLOADED);
        assertThat(cluster.step(5, commit.hold()).getStagedKeys()).isOne();
    }

    @Test
    void whatNoCoordinatorWouldSendIsRefused() {
        assertFails(() -> cluster.stage(commit.whole(put(0, "a"), put(0, "b"))), SqlState.INVALID_PARAMETER_VALUE);
        for (CommitStep step : List.of(
                CommitStep.newBuilder().setCommit(commit.id()).build(),
                commit.tell(CommitOutcome.getDefaultInstance()),
                commit.tell(committedAt(0)),
                commit.tell(committedAt(Long.MAX_VALUE)),
                commit.decide(-1),
                new CommitRequests(9, 0, 0).hold())) {
            assertFails(() -> cluster.step(0, step), SqlState.INVALID_PARAMETER_VALUE);
        }
    }

    private long stageAndHold(int rows) {
        for (int key = 0; key < rows; key += 5_000) {
            cluster.stage(commit.stage(puts(key, Math.min(rows, key + 5_000), "a")));
        }
        return cluster.step(0, commit.hold()).getHeldAt();
    }

    private static boolean hasRow(Server server, long key) {
        return server.holds(key, tablet -> {
            try (var view = tablet.view()) {
                return view.get(Requests.key(key)) != null;
            }
        });
    }
}
