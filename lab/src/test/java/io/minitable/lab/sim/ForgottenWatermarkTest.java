package io.minitable.lab.sim;

import static io.minitable.lab.sim.SampleScene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.protocol.FrontierReport;
import io.minitable.protocol.NodeRole;
import io.minitable.rpc.cluster.WatermarkReader;
import io.minitable.rpc.cluster.WatermarkReading;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The controllers start again while a table is stuck, so that no newer watermark can stand in for the last. */
class ForgottenWatermarkTest {
    private final SampleScene scene = new SampleScene(1, Map.of("controller.repair_after", "5min"), "100%");
    private final List<SimulatedNode> controllers = scene.cluster.nodes(NodeRole.CONTROLLER);
    private final List<SimulatedNode> samples = scene.cluster.nodes(NodeRole.SAMPLE);
    private final long tableId = scene.table().id();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoredControllersLearnItFromTheSamplesOrRefuse(boolean witnessesRestart) {
        List<SimulatedNode.Backup> backups =
                controllers.stream().map(SimulatedNode::backUp).toList();
        long last = writeAndGetStuck();

        controllers.forEach(SimulatedNode::crash);
        if (witnessesRestart) {
            restartWitnesses();
        }
        controllers.forEach(node -> node.restore(backups.get(controllers.indexOf(node))));

        assertLearnedOrRefused(last, witnessesRestart);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesAForcedControllerThatHadFallenBehind(boolean witnessesRestart) {
        SimulatedNode survivor = controllers.getLast();
        survivor.crash();
        scene.runSeconds(3);
        long last = writeAndGetStuck();

        controllers.forEach(SimulatedNode::crash);
        if (witnessesRestart) {
            restartWitnesses();
        }
        survivor.revive();
        scene.runSeconds(2);
        new Rescuer(scene.cluster, _ -> {}).forceControllers(survivor);
        controllers.subList(0, 2).forEach(SimulatedNode::wipe);

        assertLearnedOrRefused(last, witnessesRestart);
    }

    @Test
    void controllersThatOnlyRestartedGiveTheLastOneAgain() {
        long last = writeAndGetStuck();

        controllers.forEach(SimulatedNode::restart);
        scene.runSeconds(10);

        assertThat(scene.watermark()).isEqualTo(last);
        scene.finish();
    }

    @ParameterizedTest
    @ValueSource(strings = {"one is down", "both restart", "both stop"})
    void theyRefuseIfNoShardHasBothReplicasAsWitnesses(String fate) {
        long last = writeAndGetStuck();
        scene.runSeconds(2);

        controllers.forEach(SimulatedNode::crash);
        switch (fate) {
            case "one is down" -> samples.getFirst().crash();
            case "both restart" -> samples.forEach(SimulatedNode::restart);
            default -> stopAndStart(samples);
        }
        controllers.forEach(SimulatedNode::revive);

        assertRefusedUntilItIsAbove(last);
    }

    @Test
    void aTableWhoseTabletServersDoNotReturnWithTheOthersIsAnswered() {
        long last = scene.watermark();

        controllers.forEach(SimulatedNode::crash);
        scene.runSeconds(1);
        scene.cluster.nodes(NodeRole.TABLET).forEach(SimulatedNode::crash);
        controllers.forEach(SimulatedNode::revive);
        scene.runSeconds(10);

        assertThat(scene.watermark()).isGreaterThanOrEqualTo(last);
        assertThat(scene.isReadable("100%", scene.watermark())).isTrue();
        scene.finish();
    }

    @Test
    void soIsOneWhileAControllerAndEveryTabletServerAreDown() {
        controllers.getLast().crash();
        scene.runSeconds(5);
        long last = scene.watermark();

        scene.cluster.nodes(NodeRole.TABLET).forEach(SimulatedNode::crash);
        scene.runSeconds(10);

        assertThat(scene.watermark()).isGreaterThanOrEqualTo(last);
        assertThat(scene.cluster.node("g1").agent().catalogVouchedFor()).isDone();
    }

    @Test
    void copiesFromAnEarlierStandstillEndNoDoubt() {
        var _ = writeAndGetStuck();
        scene.runSeconds(2);
        List<SimulatedNode.Backup> backups =
                controllers.stream().map(SimulatedNode::backUp).toList();
        scene.cluster.heal();
        scene.runSeconds(5);
        long last = writeAndGetStuck();

        controllers.forEach(SimulatedNode::crash);
        restartWitnesses();
        controllers.forEach(node -> node.restore(backups.get(controllers.indexOf(node))));

        assertRefusedUntilItIsAbove(last);
    }

    @Test
    void norDoCopiesOfSampleServersThatHadBeenStopped() {
        Map<SimulatedNode, SimulatedNode.Backup> backups = new LinkedHashMap<>();
        controllers.forEach(node -> backups.put(node, node.backUp()));
        for (SimulatedNode sample : samples) {
            sample.stop();
            backups.put(sample, sample.backUp());
            sample.revive();
            scene.cluster.awaitHealthy();
        }
        long last = writeAndGetStuckBriefly();

        backups.keySet().forEach(SimulatedNode::crash);
        scene.cluster.nodes(NodeRole.TABLET).forEach(SimulatedNode::pause);
        backups.forEach(SimulatedNode::restore);

        assertRefusedUntilItIsAbove(last);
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
        samples.forEach(SimulatedNode::pause);
        controllers.forEach(SimulatedNode::crash);
        controllers.forEach(node -> node.restore(backups.get(controllers.indexOf(node))));
        scene.runSeconds(10);

        scene.network.release();
        scene.world.runFor(Duration.ofMillis(10));

        assertThatThrownBy(scene::watermark).hasMessageContaining("may have forgotten");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void nodesThatAllCameFromCopiesOfAStandstillDoNotGiveItsWatermark(int restoredTabletServers) {
        List<SimulatedNode> servers = scene.replicas(1);
        List<SimulatedNode> victims = scene.cluster.nodes().stream()
                .filter(node -> node.role() != NodeRole.TABLET
                        || servers.subList(0, restoredTabletServers).contains(node))
                .toList();
        scene.cluster.nodes(NodeRole.TABLET).forEach(SimulatedNode::pause);
        scene.runSeconds(4);
        List<SimulatedNode.Backup> backups =
                victims.stream().map(SimulatedNode::backUp).toList();
        scene.cluster.heal();
        scene.runSeconds(10);
        long last = scene.watermark();

        scene.network.isolate("operator");
        scene.cluster.nodes().forEach(SimulatedNode::crash);
        victims.forEach(node -> node.restore(backups.get(victims.indexOf(node))));
        scene.runSeconds(10);

        assertThatThrownBy(() -> readAt("g1").watermark(tableId)).hasMessageContaining("may have forgotten");
        scene.cluster.heal();
        scene.runSeconds(10);
        assertThat(scene.watermark()).isGreaterThan(last);
    }

    @Test
    void gatewaysThatKeptRunningDoNotVouchForOneThatCameAfterTheCopies() {
        var _ = writeAndGetStuck();
        scene.runSeconds(2);
        List<SimulatedNode> victims =
                Stream.concat(controllers.stream(), samples.stream()).toList();
        List<SimulatedNode.Backup> backups =
                victims.stream().map(SimulatedNode::backUp).toList();
        SimulatedNode added = scene.cluster.add("g3", NodeRole.GATEWAY);
        scene.cluster.heal();
        scene.runSeconds(10);
        long last = readAt("g3").watermark(tableId);

        scene.cluster.nodes(NodeRole.TABLET).forEach(SimulatedNode::pause);
        added.crash();
        victims.forEach(SimulatedNode::crash);
        victims.forEach(node -> node.restore(backups.get(victims.indexOf(node))));

        assertRefusedUntilItIsAbove(last);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGatewayThatHadAHigherOneAndEndedIsNoWitness(boolean restarts) {
        List<SimulatedNode.Backup> backups =
                controllers.stream().map(SimulatedNode::backUp).toList();
        scene.runSeconds(2);
        SimulatedNode gateway = scene.cluster.node("g1");
        long last = readAt("g1").watermark(tableId);

        samples.forEach(SimulatedNode::pause);
        controllers.forEach(SimulatedNode::crash);
        if (restarts) {
            gateway.restart();
        } else {
            gateway.crash();
        }
        controllers.forEach(node -> node.restore(backups.get(controllers.indexOf(node))));

        assertRefusedUntilItIsAbove(last);
    }

    @Test
    void restoredControllersThatAreBehindAGatewayRefuse() {
        List<SimulatedNode.Backup> backups =
                controllers.stream().map(SimulatedNode::backUp).toList();
        long last = writeAndGetStuck();

        samples.forEach(SimulatedNode::pause);
        controllers.forEach(SimulatedNode::crash);
        controllers.forEach(node -> node.restore(backups.get(controllers.indexOf(node))));

        assertRefusedUntilItIsAbove(last);
    }

    @Test
    void afterARestartOfAllNodesItIsRefusedOnlyWhileTheTableIsStuck() {
        long last = writeAndGetStuck();
        List<SimulatedNode> late = scene.replicas(1).subList(0, 2);

        scene.cluster.nodes().forEach(SimulatedNode::crash);
        scene.cluster.nodes().stream().filter(node -> !late.contains(node)).forEach(SimulatedNode::revive);
        scene.runSeconds(10);
        assertThatThrownBy(scene::watermark).hasMessageContaining("may have forgotten");
        assertThat(readAt("g1").covers(tableId, last)).isTrue();

        late.forEach(SimulatedNode::revive);
        scene.runSeconds(10);
        assertThat(scene.watermark()).isGreaterThan(last);
    }

    @Test
    void aGatewayThatIsCutOffWithForcedOutControllersGivesNoLowerOne() {
        SimulatedNode gateway = scene.cluster.node("g1");
        forceBesideTwoControllersAnd(gateway);
        long last = readAt("g2").watermark(tableId);

        long later = scene.world.await(new WatermarkReader(gateway.process(), gateway.agent())
                .read(List.of(tableId), Duration.ofSeconds(5))
                .thenApply(reading -> reading.watermark(tableId))
                .exceptionally(_ -> last));

        assertThat(later).as("the later watermark").isGreaterThanOrEqualTo(last);
    }

    @Test
    void ifATabletServerIsWithThemTheForcedOneGivesNoneUntilThatGatewayIsDrained() {
        SimulatedNode gateway = scene.cluster.node("g1");
        forceBesideTwoControllersAnd(gateway, scene.outsider(1));
        scene.runSeconds(15);

        long old = readAt("g1").watermark(tableId);
        assertThatThrownBy(() -> readAt("g2").watermark(tableId)).hasMessageContaining("may have forgotten");

        gateway.crash();
        scene.world.await(scene.cluster.control().drainNode("g1"));
        scene.runSeconds(10);
        assertThat(readAt("g2").watermark(tableId)).isGreaterThan(old);
    }

    private void forceBesideTwoControllersAnd(SimulatedNode... cutOff) {
        SimulatedNode follower = scene.world.await(scene.cluster.control().listNodes()).stream()
                .filter(listed -> !listed.getLeadsControllers())
                .map(listed -> listed.getNode().getNode().getName())
                .filter(SimulatedCluster.CONTROLLERS::contains)
                .map(scene.cluster::node)
                .findFirst()
                .orElseThrow();
        scene.cluster.cutOff(
                Stream.concat(Stream.of(cutOff), controllers.stream().filter(node -> !node.equals(follower)))
                        .toList());
        scene.runSeconds(5);
        new Rescuer(scene.cluster, _ -> {}).forceControllers(follower);
        scene.runSeconds(15);
    }

    private WatermarkReading readAt(String name) {
        SimulatedNode gateway = scene.cluster.node(name);
        return scene.world.await(
                new WatermarkReader(gateway.process(), gateway.agent()).read(List.of(tableId), Duration.ofSeconds(5)));
    }

    private void restartWitnesses() {
        samples.forEach(SimulatedNode::restart);
    }

    private static void stopAndStart(List<SimulatedNode> nodes) {
        nodes.forEach(SimulatedNode::stop);
        nodes.forEach(SimulatedNode::revive);
    }

    private long writeAndGetStuck() {
        var _ = writeAndGetStuckBriefly();
        scene.runSeconds(2);
        return scene.watermark();
    }

    private long writeAndGetStuckBriefly() {
        scene.runSeconds(2);
        scene.put(1);
        scene.workload.awaitFresh(TABLE);
        scene.replicas(1).subList(0, 2).forEach(SimulatedNode::pause);
        return scene.watermark();
    }

    private void assertLearnedOrRefused(long last, boolean witnessesRestarted) {
        if (witnessesRestarted) {
            assertRefusedUntilItIsAbove(last);
        } else {
            scene.runSeconds(10);
            assertThat(scene.watermark()).isEqualTo(last);
            scene.finish();
        }
    }

    private void assertRefusedUntilItIsAbove(long last) {
        scene.runSeconds(10);
        assertThatThrownBy(scene::watermark).hasMessageContaining("may have forgotten");

        scene.finish();
        assertThat(scene.watermark()).isGreaterThan(last);
    }
}
