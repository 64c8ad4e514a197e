package io.minitable.lab.sim;

import static io.minitable.lab.sim.SampleScene.TABLE;
import static io.minitable.lab.sim.SampleScene.names;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.control.SampleClient.Audited;
import io.minitable.core.Key;
import io.minitable.core.Rate;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.ShardDescriptor;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sample shards split, move, are rebuilt and are audited, under load. */
class SampleShardsTest {
    private static final long RETENTION_MICROS = 2_000_000;

    @Test
    void aSplitKeepsTheWholeRetentionReadableAtEveryMoment() {
        SampleScene scene = new SampleScene(2, Map.of(), "30%", "100%");
        scene.churn();
        scene.runSeconds(3);
        CompletableFuture<String> split = scene.cluster.samples().splitShard(TABLE, Key.of(20L));
        scene.cluster.await("the split", () -> {
            boolean done = split.isDone();
            assertThat(scene.isReadable("100%", scene.watermark() - RETENTION_MICROS + 200_000))
                    .isTrue();
            return done;
        });

        assertThat(scene.shards()).hasSize(2).noneMatch(ShardDescriptor::getBuilding);
        assertThat(Key.from(scene.shards().getLast().getKeys().getStart())).isEqualTo(Key.of(20L));
        scene.runSeconds(12);
        assertThat(scene.cluster.node("s1").disks().samples().shards())
                .containsExactlyElementsOf(
                        scene.shards().stream().map(ShardDescriptor::getId).toList());
        scene.finish();
    }

    @Test
    void shardsSplitBySizeAtTabletBoundaries() {
        SampleScene scene = new SampleScene(4, Map.of("controller.shard_rows", "20"), "100%");
        scene.cluster.await(
                "four shards",
                () -> scene.shards().size() == 4 && scene.shards().stream().noneMatch(ShardDescriptor::getBuilding));

        assertThat(scene.shards())
                .extracting(shard -> Key.from(shard.getKeys().getStart()))
                .containsExactly(Key.EMPTY, Key.of(16L), Key.of(32L), Key.of(48L));
        scene.finish();
    }

    @Test
    void aDrainedServersReplicasMoveAndItsFilesAreFreed() {
        SampleScene scene = new SampleScene(2, Map.of(), "100%");
        scene.churn();
        scene.cluster.add("s3", NodeRole.SAMPLE);
        scene.cluster.awaitHealthy();
        scene.world.await(scene.cluster.control().drainNode("s1"));

        assertThat(names(scene.shards().getFirst().getReplicasList())).containsExactlyInAnyOrder("s2", "s3");
        scene.runUntil(() -> scene.cluster.node("s1").disks().samples().shards().isEmpty());
        scene.finish();
    }

    @ParameterizedTest
    @ValueSource(strings = {"drain", "split", "balance"})
    void aServerThatDiesBeforeItHasACopyTakesNoGoodReplicasPlace(String cause) {
        boolean balances = cause.equals("balance");
        SampleScene scene = new SampleScene(
                2, Map.of("controller.balance", balances ? "on" : "off", "controller.repair_after", "1min"), "100%");
        if (balances) {
            scene.world.await(scene.cluster.samples().splitShard(TABLE, Key.of(20L)));
        }
        scene.network.hold(packet -> packet.to().equals("s3") && !packet.from().startsWith("c"));
        scene.cluster.add("s3", NodeRole.SAMPLE);
        if (!balances) {
            scene.cluster.awaitHealthy();
            var _ = cause.equals("drain")
                    ? scene.cluster.control().drainNode("s1")
                    : scene.cluster.samples().splitShard(TABLE, Key.of(20L));
        }
        scene.runUntil(() -> scene.shards().stream()
                .anyMatch(shard -> names(shard.getReplicasList()).contains("s3")));
        scene.cluster.node("s3").crash();
        scene.network.loseHeld();
        scene.stopHolding();
        scene.runSeconds(20);

        assertThat(scene.shards())
                .filteredOn(shard -> !shard.getBuilding())
                .allSatisfy(shard -> assertThat(names(shard.getReplicasList())).contains("s1", "s2"));
        scene.cluster.node("s3").restart();
        scene.cluster.await(
                "the change to end",
                () -> scene.shards().stream().allMatch(shard -> !shard.getBuilding() && shard.getReplicasCount() == 2));
        scene.finish();
    }

    @Test
    void newServersTakeTheirShareAndThenNothingMoves() {
        SampleScene scene =
                new SampleScene(4, Map.of("controller.shard_rows", "20", "controller.balance", "on"), "100%");
        scene.cluster.add("s3", NodeRole.SAMPLE);
        scene.cluster.add("s4", NodeRole.SAMPLE);
        scene.cluster.await(
                "two replicas on each server",
                () -> scene.shards().size() == 4
                        && scene.shards().stream().noneMatch(ShardDescriptor::getBuilding)
                        && Stream.of("s1", "s2", "s3", "s4")
                                .allMatch(server -> scene.shards().stream()
                                                .filter(shard -> names(shard.getReplicasList())
                                                        .contains(server))
                                                .count()
                                        == 2));
        List<ShardDescriptor> settled = scene.shards();
        scene.runSeconds(10);

        assertThat(scene.shards()).isEqualTo(settled);
        scene.finish();
    }

    @Test
    void aServerThatIsGoneIsReplacedOnlyIfThereIsAnother() {
        SampleScene scene = new SampleScene(2, Map.of("controller.repair_after", "3s"), "100%");
        scene.churn();
        scene.cluster.node("s1").crash();
        scene.runSeconds(10);
        assertThat(names(scene.shards().getFirst().getReplicasList())).contains("s1");

        scene.cluster.add("s3", NodeRole.SAMPLE);
        scene.cluster.await(
                "the repair",
                () -> names(scene.shards().getFirst().getReplicasList()).equals(List.of("s2", "s3")));
        scene.finish();
    }

    @Test
    void wipedRolledBackAndDamagedReplicasAreRebuilt() {
        SampleScene scene = new SampleScene(2, Map.of("tablet.change_log_age", "4s"), "30%", "100%");
        scene.churn();
        SimulatedNode first = scene.cluster.node("s1");
        SimulatedNode.Backup old = first.backUp();
        scene.runSeconds(15);
        assertRebuilt(scene, () -> first.restore(old), "sample.snapshot.rows");
        assertRebuilt(
                scene,
                () -> first.disks().samples().damage(scene.shards().getFirst().getId()),
                "sample.copies");
        assertRebuilt(
                scene, () -> scene.cluster.nodes(NodeRole.SAMPLE).forEach(SimulatedNode::wipe), "sample.snapshot.rows");
        scene.finish();
    }

    private static void assertRebuilt(SampleScene scene, Runnable loss, String counter) {
        long before = scene.count(counter);
        loss.run();
        scene.runSeconds(3);
        scene.workload.awaitFresh(TABLE);
        assertThat(scene.count(counter)).as(counter).isGreaterThan(before);
    }

    @Test
    void droppingASampleFreesItsRowsAndDroppingTheTableFreesTheRest() {
        SampleScene scene = new SampleScene(1, Map.of(), "30%", "100%");
        scene.world.await(scene.cluster.control().dropSample(TABLE, Rate.WHOLE));
        scene.runSeconds(5);
        assertThat(scene.status().getRows()).isEqualTo(keysIn("30%"));

        scene.world.await(scene.cluster.control().dropTable(TABLE));
        scene.runUntil(() -> scene.cluster.nodes(NodeRole.SAMPLE).stream()
                .allMatch(node -> node.disks().samples().shards().isEmpty()));
    }

    @Test
    void anAuditComparesEveryRowAtOneWatermarkWhileWritesGoOn() {
        SampleScene scene = new SampleScene(
                3,
                Map.of(
                        "tablet.forward_message_bytes",
                        "400",
                        "sample.audit_bytes_per_second",
                        "1kb",
                        "sample.retention",
                        "1min"),
                "30%",
                "100%");
        CompletableFuture<List<Audited>> audit = scene.cluster.samples().audit(TABLE);
        scene.runUntil(() -> scene.count("sample.audit.rows") > 0);
        for (long key = 0; key < Workload.KEYS; key += 8) {
            scene.delete(key);
        }
        assertThat(audit).isNotDone();

        assertThat(scene.world.await(audit))
                .extracting(audited -> List.of(audited.rowsChecked(), audited.mismatches()))
                .containsExactly(List.of(keysIn("30%"), 0L), List.of((long) Workload.KEYS, 0L));
    }

    @Test
    void anAuditFindsALostRowAndTheReplicaIsRepaired() {
        SampleScene scene = withARowLost(Map.of());

        assertThat(scene.world.await(scene.cluster.samples().audit(TABLE)))
                .extracting(Audited::mismatches)
                .containsExactly(0L, 1L);
        scene.finish();
        assertThat(scene.world.await(scene.cluster.samples().audit(TABLE))).allMatch(found -> found.mismatches() == 0);
    }

    @Test
    void theBackgroundAuditDoesTheSameUnasked() {
        SampleScene scene = withARowLost(Map.of("sample.audit_interval", "20s"));

        scene.cluster.await("the mismatch to be counted", () -> scene.count("sample.audit.mismatches") == 1);
        scene.runSeconds(1);
        assertThat(scene.status().getAuditMismatches()).isOne();
        scene.finish();
    }

    @Test
    void anAuditFailsRatherThanPassAShardThatItCannotReach() {
        SampleScene scene = new SampleScene(1, Map.of(), "100%");
        scene.cluster.nodes(NodeRole.SAMPLE).forEach(SimulatedNode::crash);

        assertThatThrownBy(() -> scene.world.await(scene.cluster.samples().audit(TABLE)))
                .hasMessageContaining("could be audited");
    }

    /** The row is outside the smaller sample. */
    private static SampleScene withARowLost(Map<String, String> settings) {
        SampleScene scene = new SampleScene(2, settings, "30%", "100%");
        scene.runSeconds(4);
        scene.cluster
                .node("s1")
                .disks()
                .samples()
                .loseRow(Workload.keys()
                        .filter(key -> !Rate.parse("30%").hashes().contains(key.hash()))
                        .findFirst()
                        .orElseThrow());
        return scene;
    }

    private static long keysIn(String rate) {
        return Workload.keys()
                .filter(key -> Rate.parse(rate).hashes().contains(key.hash()))
                .count();
    }
}
