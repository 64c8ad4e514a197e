package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.protocol.NodeRole;
import io.minitable.testing.KnownBug;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LongStopTest {
    private final SampleScene scene = new SampleScene(3, Map.of("tablet.change_log_age", "20s"), "100%");

    @Test
    @KnownBug(
            value = "a change log's start moves by the date, past replicas that lack nothing",
            failsWith = "rows sent again")
    void samplesThatLackNoChangeAreNotRebuilt() {
        List<SimulatedNode> samples = scene.cluster.nodes(NodeRole.SAMPLE);
        scene.put(1);
        scene.workload.awaitFresh(SampleScene.TABLE);
        long sent = scene.count("sample.snapshot.rows");
        samples.forEach(SimulatedNode::stop);
        scene.cluster.nodes().forEach(SimulatedNode::stop);
        scene.runSeconds(25);

        scene.cluster.nodes().stream().filter(node -> !samples.contains(node)).forEach(SimulatedNode::revive);
        scene.runSeconds(8);
        scene.finish();

        assertThat(scene.count("sample.snapshot.rows") - sent)
                .as("rows sent again")
                .isZero();
    }
}
