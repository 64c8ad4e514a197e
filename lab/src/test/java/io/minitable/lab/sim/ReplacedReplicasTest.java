package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.protocol.NodeRole;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Restored controllers list a shard's replicas as they were, and their later watermarks may have rested on others. */
class ReplacedReplicasTest {
    private final SampleScene scene = new SampleScene(1, Map.of(), "100%");
    private final List<SimulatedNode> controllers = scene.cluster.nodes(NodeRole.CONTROLLER);

    @Test
    void replicasThatWereReplacedEndNoDoubt() {
        List<SimulatedNode> replaced = scene.cluster.nodes(NodeRole.SAMPLE);
        scene.cluster.add("s3", NodeRole.SAMPLE);
        scene.runSeconds(2);
        replaced.forEach(SimulatedNode::pause);
        scene.runSeconds(1);
        List<SimulatedNode.Backup> backups =
                controllers.stream().map(SimulatedNode::backUp).toList();
        long written = scene.put(1);
        scene.runSeconds(40);
        scene.replicas(1).subList(0, 2).forEach(SimulatedNode::crash);
        assertThat(scene.watermark()).isGreaterThan(written);

        controllers.forEach(SimulatedNode::crash);
        scene.cluster
                .nodes(NodeRole.TABLET)
                .forEach(tablet -> replaced.forEach(sample -> scene.network.cut(tablet.name(), sample.name())));
        replaced.forEach(SimulatedNode::revive);
        controllers.forEach(node -> node.restore(backups.get(controllers.indexOf(node))));
        scene.runSeconds(6);

        assertThatThrownBy(scene::watermark).hasMessageContaining("may have forgotten");
    }
}
