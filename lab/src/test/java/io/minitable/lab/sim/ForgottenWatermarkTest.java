package io.minitable.lab.sim;

import static io.minitable.lab.sim.SampleScene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.protocol.NodeRole;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The controllers start again while a table is stuck, so that no newer watermark can stand in for the last. */
class ForgottenWatermarkTest {
    private final SampleScene scene = new SampleScene(1, Map.of("controller.repair_after", "5min"), "100%");
    private final List<SimulatedNode> controllers = scene.cluster.nodes(NodeRole.CONTROLLER);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoredControllersRefuseUntilTheyHaveANewerOne(boolean samplesRestart) {
        List<SimulatedNode.Backup> backups =
                controllers.stream().map(SimulatedNode::backUp).toList();
        long last = writeAndGetStuck();

        controllers.forEach(SimulatedNode::crash);
        if (samplesRestart) {
            scene.cluster.nodes(NodeRole.SAMPLE).forEach(SimulatedNode::restart);
        }
        controllers.forEach(node -> node.restore(backups.get(controllers.indexOf(node))));

        assertRefusedUntilItIsAbove(last);
    }

    @Test
    void aForcedControllerThatHadFallenBehindRefusesToo() {
        SimulatedNode survivor = controllers.getLast();
        survivor.crash();
        scene.runSeconds(3);
        long last = writeAndGetStuck();

        controllers.forEach(SimulatedNode::crash);
        survivor.revive();
        scene.runSeconds(2);
        new Rescuer(scene.cluster, _ -> {}).forceControllers(survivor);
        controllers.subList(0, 2).forEach(SimulatedNode::wipe);

        assertRefusedUntilItIsAbove(last);
    }

    @Test
    void controllersThatOnlyRestartedGiveTheLastOneAgain() {
        long last = writeAndGetStuck();

        controllers.forEach(SimulatedNode::restart);
        scene.runSeconds(10);

        assertThat(scene.watermark()).isEqualTo(last);
        scene.finish();
    }

    private long writeAndGetStuck() {
        scene.runSeconds(2);
        scene.put(1);
        scene.workload.awaitFresh(TABLE);
        scene.replicas(1).subList(0, 2).forEach(SimulatedNode::pause);
        scene.runSeconds(2);
        return scene.watermark();
    }

    private void assertRefusedUntilItIsAbove(long last) {
        scene.runSeconds(10);
        assertThatThrownBy(scene::watermark).hasMessageContaining("may have forgotten");

        scene.finish();
        assertThat(scene.watermark()).isGreaterThan(last);
    }
}
