package io.minitable.lab.sim;

import static io.minitable.lab.sim.SampleScene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Key;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.ReadExportRequest;
import io.minitable.protocol.ShardHistoryRecord.Defect;
import io.minitable.rpc.methods.ForwardMethods;
import io.minitable.sample.memory.MemoryShardStorage.Aside;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A sample replica with no rows copies another's files, and the source fills it only if that fails. */
class ReplicaCopyTest {
    private final SampleScene scene = new SampleScene(2, Map.of(), "30%", "100%");
    private final SimulatedNode first = scene.cluster.node("s1");
    private final SimulatedNode second = scene.cluster.node("s2");
    private final long backfilled = scene.count("sample.snapshot.rows");

    @Test
    void aWipedReplicaIsCopiedFromItsTwinWithTheWholeRetention() {
        scene.churn();
        scene.runSeconds(3);
        first.wipe();
        awaitCopies(1);
        long beforeTheCopy = scene.watermark() - 1_000_000;
        scene.cluster.await("the past on both replicas", () -> scene.isReadable("100%", beforeTheCopy));

        scene.finish();
        assertThatTheSourceWasNotScanned();
    }

    @Test
    void aCopyIsAuditedAtOnceAndGetsWhatItsDonorLackedFromTheSource() {
        scene.runSeconds(4);
        second.disks().samples().loseRow(Key.of(40L));
        first.wipe();
        awaitCopies(1);

        scene.runUntil(() -> scene.count("sample.snapshot.rows") > backfilled);

        assertThat(scene.count("sample.audit.mismatches")).isEqualTo(1);
    }

    @Test
    void splitsAndMovesScanNoTablet() {
        scene.churn();
        scene.world.await(scene.cluster.samples().splitShard(TABLE, Key.of(20L)));
        scene.cluster.add("s3", NodeRole.SAMPLE);
        scene.cluster.awaitHealthy();
        scene.world.await(scene.cluster.control().drainNode("s1"));

        scene.finish();
        assertThat(scene.count("sample.copies")).isEqualTo(6);
        assertThatTheSourceWasNotScanned();
    }

    @Test
    void theSourceTakesOverWhenTheTwinDiesInACopy() {
        scene.churn();
        wipeAndPauseTheCopy();
        second.crash();
        scene.stopHolding();
        scene.runUntil(() -> scene.count("sample.snapshot.rows") > backfilled);

        scene.finish();
        assertThat(scene.count("sample.failed.copies")).isEqualTo(1);
        assertThat(scene.count("sample.copies")).isZero();
    }

    @Test
    void aCopyOutlastsTheTwinsFolds() {
        scene.churn();
        wipeAndPauseTheCopy();
        scene.runSeconds(2);
        scene.stopHolding();
        scene.network.release();
        awaitCopies(1);

        scene.finish();
        assertThatTheSourceWasNotScanned();
    }

    @Test
    void aReplicaThatCrashesInACopyBeginsAnother() {
        scene.churn();
        wipeAndPauseTheCopy();
        first.crash();
        scene.stopHolding();
        scene.cluster.heal();
        awaitCopies(1);

        scene.finish();
        assertThatTheSourceWasNotScanned();
    }

    @Test
    void aTableThatIsDroppedInACopyLeavesNoFiles() {
        wipeAndPauseTheCopy();
        scene.world.await(scene.cluster.control().dropTable(TABLE));
        scene.runSeconds(2);
        scene.stopHolding();
        scene.network.release();

        scene.runUntil(() -> first.disks().samples().shards().isEmpty());
        assertThat(scene.count("sample.copies")).isZero();
    }

    @Test
    void aCopyCarriesTheLineagesOfItsRows() {
        Map<SimulatedNode, SimulatedNode.Backup> source = backUpTheSourceAndWriteMore();
        hearNoTablet(first);
        first.wipe();
        awaitCopies(1);
        first.restart();
        source.forEach(SimulatedNode::restore);
        scene.cluster.heal();
        scene.stopHolding();

        scene.runUntil(() -> !first.disks().samples().aside().isEmpty());
        assertThat(first.disks().samples().aside()).extracting(Aside::defect).containsExactly(Defect.LOST_HISTORY);
    }

    @Test
    void aTwinThatStillHasALostHistoryIsNotCopied() {
        Map<SimulatedNode, SimulatedNode.Backup> source = backUpTheSourceAndWriteMore();
        hearNoTablet(second);
        source.forEach(SimulatedNode::restore);

        scene.runUntil(() -> scene.count("sample.snapshot.rows") > backfilled);
        assertThat(first.disks().samples().aside()).hasSize(1);
        assertThat(second.disks().samples().aside()).isEmpty();
        assertThat(scene.count("sample.copied.bytes")).isZero();
    }

    private Map<SimulatedNode, SimulatedNode.Backup> backUpTheSourceAndWriteMore() {
        Map<SimulatedNode, SimulatedNode.Backup> backups = new LinkedHashMap<>();
        scene.cluster.nodes(NodeRole.TABLET).forEach(node -> backups.put(node, node.backUp()));
        scene.put(40);
        scene.workload.awaitFresh(TABLE);
        return backups;
    }

    private void hearNoTablet(SimulatedNode sample) {
        scene.network.hold(
                packet -> packet.to().equals(sample.name()) && packet.method().equals(ForwardMethods.DELIVER));
    }

    private void wipeAndPauseTheCopy() {
        scene.network.hold(packet -> packet.message() instanceof ReadExportRequest read && read.getOffset() > 0);
        first.wipe();
        scene.runUntil(() -> scene.network.heldCount() > 0);
    }

    private void awaitCopies(int count) {
        scene.runUntil(() -> scene.count("sample.copies") >= count);
    }

    private void assertThatTheSourceWasNotScanned() {
        assertThat(scene.count("sample.snapshot.rows")).isEqualTo(backfilled);
    }
}
