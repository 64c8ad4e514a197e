package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.protocol.AlterSettings;
import io.minitable.protocol.NodeRole;
import io.minitable.tablet.api.LocalTablet;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The sample servers are away for longer than the change log's age. */
class LongStopTest {
    private final SampleScene scene = new SampleScene(3, Map.of("tablet.change_log_age", "20s"), "100%");
    private final List<SimulatedNode> samples = scene.cluster.nodes(NodeRole.SAMPLE);

    @Test
    void samplesThatLackNoChangeAreNotRebuilt() {
        scene.put(1);
        scene.workload.awaitFresh(SampleScene.TABLE);
        samples.forEach(SimulatedNode::stop);

        assertNoRowIsSentAfter(this::stopTheRestForLong);
    }

    @Test
    void norAreThoseThatLackTheLastChangesBeforeTheClusterStopped() {
        samples.forEach(SimulatedNode::stop);
        scene.put(1);

        assertNoRowIsSentAfter(this::stopTheRestForLong);
    }

    @Test
    void norThoseOfATableThatWasIdleWhileOnlyTheyWereStopped() {
        // Cuts are then 10 s apart.
        scene.world.await(scene.cluster
                .control()
                .alterSettings(AlterSettings.newBuilder()
                        .putSet("tablet.change_log_age", "80s")
                        .build()));
        long written = scene.put(1);
        scene.world.runFor(Duration.ofMillis(250));
        samples.forEach(SimulatedNode::stop);

        assertNoRowIsSentAfter(() -> {
            scene.runSeconds(2);
            // New leaders log entries, which take the tablets' time past the frontiers.
            scene.cluster.nodes(NodeRole.TABLET).forEach(SimulatedNode::restart);
            scene.runSeconds(95);
            LocalTablet tablet =
                    scene.leader(1).tabletServer().tablets().find(scene.table().id(), Key.of(1L));
            assertThat(tablet.completeFrom(HashBand.ALL).orElseThrow())
                    .as("the start of the change log")
                    .isGreaterThanOrEqualTo(written);
        });
    }

    private void stopTheRestForLong() {
        scene.cluster.nodes().forEach(SimulatedNode::stop);
        scene.runSeconds(25);
        scene.cluster.nodes().stream().filter(node -> !samples.contains(node)).forEach(SimulatedNode::revive);
        scene.runSeconds(8);
    }

    private void assertNoRowIsSentAfter(Runnable absence) {
        long sent = scene.count("sample.snapshot.rows");
        absence.run();
        scene.finish();
        assertThat(scene.count("sample.snapshot.rows") - sent)
                .as("rows sent again")
                .isZero();
    }
}
