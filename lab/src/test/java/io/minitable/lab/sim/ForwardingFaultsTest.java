package io.minitable.lab.sim;

import static io.minitable.lab.sim.SampleScene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Key;
import io.minitable.core.Rate;
import io.minitable.protocol.Holdback;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.NodeListing;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.Segment;
import io.minitable.protocol.SnapshotChunk;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.WatermarkReading;
import io.minitable.rpc.methods.ForwardMethods;
import io.minitable.simulation.VirtualNetwork;
import io.minitable.simulation.VirtualNetwork.Packet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Faults that other systems have shipped, each named after its report, staged on the whole production code. */
class ForwardingFaultsTest {
    private static final long X = 7;
    private static final long Y = 9;
    private static final Map<String, String> SLOW_BACKFILL =
            Map.of("tablet.forward_message_bytes", "100", "tablet.forward_snapshot_bytes_per_second", "200");

    /** HBASE-9465. */
    @Test
    void aPutHeldAcrossAMoveDoesNotResurrectARowWhoseDeleteWasFoldedAway() {
        SampleScene scene = new SampleScene(1, Map.of(), "100%");
        String oldLeader = scene.leader(X).name();
        scene.network.hold(packet ->
                packet.from().equals(oldLeader) && scene.deliveries.carries(packet, ForwardingFaultsTest::hasChanges));
        long put = scene.put(X);
        // To each replica it goes first as a step of a list, and then again as a segment of its own.
        scene.runUntil(() -> scene.network.heldCount() >= 4);
        scene.moveOffLeader(X);
        scene.stopHolding();
        long deleted = scene.delete(X);
        scene.runSeconds(5);
        assertThat(scene.isReadable("100%", deleted))
                .as("the delete is below the floors")
                .isFalse();
        assertThat(scene.network.heldCount()).isPositive();
        assertThat(put).isLessThan(deleted);

        long skipped = scene.count("sample.skipped.changes");
        scene.finish();
        assertThat(scene.count("sample.skipped.changes")).isGreaterThan(skipped);
    }

    /** CockroachDB 64014, YugabyteDB 6811. */
    @Test
    void aPausedBackfillDoesNotWriteBackRowsThatWereDeletedOrReplacedMeanwhile() {
        SampleScene scene = pausedAfterReadingTheRows(Map.of());
        scene.runSeconds(5);

        scene.finish();
        assertThat(scene.count("sample.snapshot.rows"))
                .as("it went on from the held rows")
                .isEqualTo(2 * Workload.KEYS);
    }

    /** YugabyteDB 32522. */
    @Test
    void aBackfillPausedPastTheChangeLogsBoundStartsAgain() {
        SampleScene scene = pausedAfterReadingTheRows(Map.of("tablet.change_log_age", "1s"));
        scene.runSeconds(12);

        scene.finish();
        assertThat(scene.count("sample.snapshot.rows")).isGreaterThan(2 * Workload.KEYS);
    }

    @Test
    void aSnapshotThatArrivesAfterANewerOneIsIgnored() {
        SampleScene scene = pausedAfterReadingTheRows(Map.of());
        scene.stopHolding();
        scene.workload.awaitFresh(TABLE);
        long installed = scene.count("sample.snapshot.rows");

        scene.finish();
        assertThat(scene.count("sample.snapshot.rows")).isEqualTo(installed);
    }

    private static SampleScene pausedAfterReadingTheRows(Map<String, String> settings) {
        SampleScene scene = new SampleScene(1, settings);
        scene.network.hold(packet -> packet.message() instanceof SnapshotChunk);
        scene.createSample("100%");
        scene.runUntil(() -> scene.network.heldCount() >= 2);
        scene.delete(X);
        scene.delete(Y);
        scene.put(Y);
        return scene;
    }

    /** CockroachDB 43967. */
    @Test
    void theWatermarkWaitsForBothChildrenOfASplitAndNamesTheOneItWaitsFor() {
        SampleScene scene = new SampleScene(1, Map.of(), "100%");
        scene.split(32);
        while (scene.leader(0).equals(scene.leader(32))) {
            scene.moveOffLeader(32);
        }
        scene.network.hold(packet -> scene.deliveries.carries(
                packet, segment -> Messages.range(segment.getKeys()).contains(Key.of(32L))));
        long left = scene.put(0);
        scene.put(32);
        scene.runSeconds(3);

        assertThat(scene.watermark()).isLessThan(left);
        Holdback holdback = scene.status().getHoldback();
        assertThat(Key.from(holdback.getKeys().getStart())).isEqualTo(Key.of(32L));
        assertThat(holdback.getTabletNode()).isEqualTo(scene.leader(32).name());
        scene.finish();
    }

    /** CockroachDB 60929. */
    @Test
    void aNewOwnerWhoseDateIsAnHourBehindNeverCommitsBelowTheWatermark() {
        SampleScene scene = new SampleScene(1, Map.of(), "100%");
        SimulatedNode first = scene.leader(X);
        scene.cluster.nodes().stream()
                .filter(node -> !node.equals(first))
                .forEach(node -> node.setDateError(Duration.ofHours(-1)));
        scene.churn();
        List<Runnable> handovers =
                List.of(first::crash, first::revive, () -> scene.split(X), () -> scene.moveOffLeader(X));
        for (Runnable handover : handovers) {
            long closed = scene.watermark();
            handover.run();
            assertThat(scene.put(X)).isGreaterThan(closed);
        }
        scene.finish();
    }

    /** TiCDC 10157 and 667. {@code CoverageTest} compares random histories with a naive frontier. */
    @Test
    void lagRecoversUnaidedAfterEverySplit() {
        SampleScene scene = new SampleScene(1, Map.of(), "100%");
        scene.churn();
        for (long key : List.of(40L, 8L, 41L, 24L, 9L, 56L, 16L)) {
            scene.split(key);
            scene.runSeconds(2);
            assertThat(scene.ageMillis()).isLessThan(500);
        }
        scene.finish();
    }

    /** HBASE-29463. */
    @Test
    void idleTabletsAndWritesThatMissTheSampleStillMoveTheWatermark() {
        SampleScene scene = new SampleScene(2, Map.of(), "10%");
        long unsampled = LongStream.range(0, 32)
                .filter(key -> !Rate.parse("10%").hashes().contains(Key.of(key).hash()))
                .findFirst()
                .orElseThrow();
        long changes = scene.count("sample.changes");
        long written = scene.put(unsampled);
        scene.runSeconds(5);
        assertThat(scene.watermark()).isGreaterThan(written);
        assertThat(scene.count("sample.changes")).isEqualTo(changes);

        scene.cluster.nodes().forEach(SimulatedNode::restart);
        scene.cluster.awaitHealthy();
        scene.put(unsampled);
        scene.workload.awaitFresh(TABLE);
        scene.finish();
    }

    /** HBASE-22839. Without controllers the clock stops at its ceiling. */
    @Test
    void underAFrozenClockTheLastWriteWinsHoweverSegmentsAreReorderedOrRepeated() {
        SampleScene scene = new SampleScene(1, Map.of("sample.retention", "10min"), "100%");
        scene.cluster.nodes(NodeRole.CONTROLLER).forEach(SimulatedNode::crash);
        scene.runUntil(() -> {
            return scene.cluster.operator().agent().clock().lowerBoundMicros() + 5_000_000
                    < scene.cluster.operator().process().wallClockMicros();
        });
        scene.network.setConditions(
                new VirtualNetwork.Conditions(Duration.ofMillis(1), 0, 0.5, 0.3, Duration.ofMillis(1500)));
        List<Long> timestamps = new ArrayList<>();
        for (int round = 0; round < 5; round++) {
            List<CompletableFuture<Long>> writes = Stream.of(Mutation.Kind.PUT, Mutation.Kind.DELETE, Mutation.Kind.PUT)
                    .map(kind -> scene.write(kind, X))
                    .toList();
            timestamps.addAll(scene.world.await(Futures.all(writes)));
            scene.runSeconds(1);
        }
        assertThat(timestamps).isSorted().doesNotHaveDuplicates();
        assertThat(timestamps.getLast() - timestamps.getFirst())
                .as("microseconds, in all")
                .isLessThan(1_000);

        scene.cluster.heal();
        scene.workload.awaitFresh(TABLE);
        assertThat(timestamps).allMatch(timestamp -> scene.isReadable("100%", timestamp));
        scene.finish();
    }

    /** CockroachDB 125956. */
    @Test
    void aServerPausedDuringABackfillIsSentAlmostNothingAndHoldsNobodyBack() {
        SampleScene scene = new SampleScene(3, SLOW_BACKFILL, "30%");
        scene.churn();
        scene.createSample("100%");
        long installed = scene.count("sample.snapshot.rows");
        scene.runUntil(() -> scene.count("sample.snapshot.rows") > installed);
        scene.cluster.node("s1").pause();
        scene.runSeconds(2);
        List<Packet> toPaused = new ArrayList<>();
        scene.network.observe(packet -> {
            if (packet.to().equals("s1")
                    && (packet.message() instanceof SnapshotChunk
                            || scene.deliveries.carries(packet, ForwardingFaultsTest::hasChanges))) {
                toPaused.add(packet);
            }
        });
        for (int second = 2; second < 30; second++) {
            scene.runSeconds(1);
            assertThat(scene.ageMillis()).isLessThan(500);
        }

        assertThat(toPaused).isEmpty();
        assertThat(scene.reading().isReady(scene.table().id(), Rate.WHOLE)).isTrue();
        scene.finish();
        assertThat(scene.count("forward.messages catch_up")).isPositive();
    }

    @Test
    void aFullIntakeHasNoRowReadTwice() {
        SampleScene scene =
                new SampleScene(8, Map.of("tablet.forward_message_bytes", "100", "sample.intake_bytes", "1"), "30%");
        long before = scene.count("forward.rows.read snapshot");
        scene.createSample("100%");
        scene.workload.awaitFresh(SampleScene.TABLE);

        assertThat(scene.count("forward.rows.read snapshot") - before).isBetween(1L, (long) Workload.KEYS);
        scene.finish();
    }

    @Test
    void aReplicaIsTriedLastUntilItHasCaughtUpAndSettled() {
        SampleScene scene = new SampleScene(1, Map.of(), "100%");
        scene.churn();
        SimulatedNode paused = scene.cluster.node("s1");
        paused.pause();
        scene.runSeconds(10);
        paused.revive();
        scene.runSeconds(2);
        assertThat(scene.status().getWatermark().getLaggingList())
                .extracting(replica -> replica.getNodeId())
                .containsExactly(paused.process().self().getId());
        // A read may linger for over a second, so it comes second.
        assertThat(scene.isReadable("100%", scene.watermark())).isTrue();

        scene.runSeconds(3);
        assertThat(scene.status().getWatermark().getLaggingList()).isEmpty();
    }

    /** Flink CDC 2538. */
    @Test
    void bothReplicasMayCrashAtAnyStepBetweenApplyingSyncingAndAcknowledging() {
        SampleScene scene = new SampleScene(2, SLOW_BACKFILL, "30%");
        scene.churn();
        scene.createSample("100%");
        AtomicInteger sent = new AtomicInteger();
        for (int step = 0; step < 40; step++) {
            boolean snapshots =
                    step % 2 == 0 && !scene.reading().isReady(scene.table().id(), Rate.WHOLE);
            scene.network.observe(packet -> {
                boolean awaited = snapshots
                        ? packet.message() instanceof SnapshotChunk
                        : scene.deliveries.carries(packet, ForwardingFaultsTest::hasChanges);
                sent.addAndGet(awaited ? 1 : 0);
            });
            sent.set(0);
            scene.world.runUntil(() -> sent.get() > 0, Duration.ofSeconds(3));
            scene.world.runFor(Duration.ofNanos(step * 60_000L));
            scene.cluster.nodes(NodeRole.SAMPLE).forEach(SimulatedNode::restart);
            scene.world.runFor(Duration.ofMillis(700));
        }
        scene.finish();
    }

    /** AtlasDB 1310. */
    @Test
    void aDeposedKeeperGivesNoWatermarkToTheGatewayBesideIt() {
        SampleScene scene = new SampleScene(1, Map.of(), "100%");
        scene.churn();
        long tableId = scene.table().id();
        String keeper = scene.world.await(scene.cluster.control().listNodes()).stream()
                .filter(NodeListing::getLeadsControllers)
                .map(node -> node.getNode().getNode().getName())
                .findFirst()
                .orElseThrow();
        Analyst beside = new Analyst(scene.cluster, scene.cluster.node("g1"), scene.workload.history());
        long before = scene.world.await(beside.readWatermark(tableId)).watermark(tableId);
        List<String> minority = List.of(keeper, "g1");
        Stream.concat(scene.cluster.nodes().stream(), Stream.of(scene.cluster.operator()))
                .filter(node -> !minority.contains(node.name()))
                .forEach(node -> minority.forEach(name -> scene.network.cut(name, node.name())));

        List<CompletableFuture<WatermarkReading>> reads = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            reads.add(beside.readWatermark(tableId));
            scene.world.runFor(Duration.ofMillis(100));
        }
        scene.runSeconds(3);

        assertThat(reads).allMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(scene.watermark()).isGreaterThan(before + 5_000_000);
        scene.finish();
    }

    @Test
    void aTruncatedTableGetsNoneOfTheOldOnesMessagesAndItsWatermarkGoesOn() {
        SampleScene scene = new SampleScene(1, Map.of(), "100%");
        scene.network.hold(packet -> scene.deliveries.carries(packet, ForwardingFaultsTest::hasChanges));
        scene.put(X);
        scene.runUntil(() -> scene.network.heldCount() >= 2);
        scene.stopHolding();
        long before = scene.watermark();

        scene.world.await(scene.cluster.control().truncateTable(TABLE));
        scene.workload.awaitFresh(TABLE);
        assertThat(scene.watermark()).isGreaterThan(before);
        scene.network.release();
        scene.runSeconds(1);
        assertThat(scene.isReadable("100%", scene.watermark())).isTrue();
        scene.finish();
    }

    @Test
    void aServerSendsEachPeerOneMessageATickWhateverItsTabletsAndBands() {
        SampleScene scene = new SampleScene(
                16, Map.of("tablet.tick", "100ms", "tablet.shortest_tick", "1min"), "10%", "30%", "100%");
        scene.churn();
        scene.runSeconds(2);
        AtomicInteger messages = new AtomicInteger();
        scene.network.observe(packet ->
                messages.addAndGet(!packet.isAnswer() && packet.method().equals(ForwardMethods.DELIVER) ? 1 : 0));
        scene.runSeconds(5);

        int ticks = 50;
        assertThat(messages.get()).isBetween(2 * ticks, 4 * 2 * (ticks + 1));
    }

    @Test
    void oneScanFeedsBothReplicasAndResumesByKeyAfterTheLeaderCrashes() {
        SampleScene scene = new SampleScene(1, SLOW_BACKFILL);
        scene.createSample("100%");
        scene.runUntil(() -> scene.count("sample.snapshot.rows") >= Workload.KEYS);
        assertThat(scene.status().getProgressMap().values()).singleElement().matches(done -> done > 0 && done < 1);
        scene.leader(X).crash();
        scene.workload.awaitFresh(TABLE);

        assertThat(scene.count("sample.snapshot.rows")).isBetween(2L * Workload.KEYS, 2L * Workload.KEYS + 12);
        // A cursor looks one row beyond each chunk.
        assertThat(scene.count("forward.rows.read snapshot")).isLessThan(Workload.KEYS * 3 / 2);
        scene.finish();
    }

    private static boolean hasChanges(Segment segment) {
        return segment.getBandsList().stream().anyMatch(band -> band.getChangesCount() > 0);
    }
}
