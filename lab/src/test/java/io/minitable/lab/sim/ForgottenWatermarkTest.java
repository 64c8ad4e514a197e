package io.minitable.lab.sim;

import static io.minitable.lab.sim.SampleScene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.protocol.FrontierReport;
import io.minitable.protocol.NodeRole;
import io.minitable.rpc.cluster.WatermarkReader;
import io.minitable.rpc.cluster.WatermarkReading;
import java.time.Duration;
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

    @Test
    void aWholeClusterThatWentBackWaitsForAGatewayThatRemembersItsClock() {
        List<SimulatedNode> victims = scene.cluster.nodes().stream()
                .filter(node -> !node.name().equals("g1"))
                .toList();
        List<SimulatedNode.Backup> backups =
                victims.stream().map(SimulatedNode::backUp).toList();
        // Each of these puts the clock further ahead of the date.
        for (int restart = 0; restart < 5; restart++) {
            controllers.forEach(SimulatedNode::restart);
            scene.cluster.awaitHealthy();
            scene.put(1);
            scene.workload.awaitFresh(TABLE);
        }
        long tableId = scene.table().id();
        long last = scene.watermark();
        scene.network.isolate("operator");
        scene.network.isolate("g1");
        victims.forEach(SimulatedNode::crash);
        victims.forEach(node -> node.restore(backups.get(victims.indexOf(node))));
        scene.world.schedule(Duration.ofSeconds(2).toNanos(), scene.network::heal);

        SimulatedNode gateway = scene.cluster.node("g2");
        WatermarkReading first = scene.world.await(new WatermarkReader(gateway.process(), gateway.agent())
                .readAtLeast(List.of(tableId), 0, Duration.ofSeconds(20)));

        assertThat(first.watermark(tableId)).isGreaterThan(last);
    }

    @Test
    void reportsFromBeforeTheCopiesEndNoDoubt() {
        scene.network.hold(packet -> packet.message() instanceof FrontierReport);
        scene.runSeconds(4);
        scene.stopHolding();
        scene.runSeconds(2);
        List<SimulatedNode.Backup> backups =
                controllers.stream().map(SimulatedNode::backUp).toList();
        var _ = writeAndGetStuck();
        controllers.forEach(SimulatedNode::crash);
        controllers.forEach(node -> node.restore(backups.get(controllers.indexOf(node))));
        scene.runSeconds(10);

        scene.cluster.nodes(NodeRole.SAMPLE).forEach(SimulatedNode::pause);
        scene.network.release();
        scene.world.runFor(Duration.ofMillis(10));

        assertThatThrownBy(scene::watermark).hasMessageContaining("may have forgotten");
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
