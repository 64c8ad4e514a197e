package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.lab.sim.history.Excuses;
import io.minitable.protocol.FrontierReport;
import io.minitable.protocol.HeartbeatRequest;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.RelayedCall;
import io.minitable.rpc.cluster.WatermarkReading;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Restored or forced controllers keep a second clock. No timestamp of one may be given an age by the other. */
class TwoClocksTest {
    private final SampleScene scene = new SampleScene(1, Map.of(), "100%");
    private final List<SimulatedNode> controllers = scene.cluster.nodes(NodeRole.CONTROLLER);
    private final SimulatedNode reader = scene.cluster.operator();

    /** The frontier is ahead of the old clock when it stops, so it would look new once that clock had reached it. */
    @Test
    void controllersThatAForceLeftBehindGiveNoAgeToATimestampOfTheForcedOne() {
        assertHonestAgesBesideAForce(scene);
    }

    @Test
    void norDoTheyIfRelaysJoinTheSidesAndMayEndThem() {
        World world = new World(1);
        world.network().allowRelays();
        var relayed = new SampleScene(world, 1, Map.of(), "100%");
        relayed.cluster.nodes(NodeRole.CONTROLLER).subList(0, 2).forEach(node -> node.allowHaltAsReplaced(true));
        List<String> relayers = new ArrayList<>();
        relayed.network.tap(packet -> {
            if (packet.message() instanceof RelayedCall) {
                relayers.add(packet.to());
            }
        });

        assertHonestAgesBesideAForce(relayed);

        assertThat(relayers).isNotEmpty();
    }

    private static void assertHonestAgesBesideAForce(SampleScene scene) {
        List<SimulatedNode> controllers = scene.cluster.nodes(NodeRole.CONTROLLER);
        SimulatedNode reader = scene.cluster.operator();
        SimulatedNode forced = controllers.getLast();
        List<SimulatedNode> leftBehind = controllers.subList(0, 2);
        List<SimulatedNode> tablets = scene.cluster.nodes(NodeRole.TABLET);
        List<SimulatedNode> samples = scene.cluster.nodes(NodeRole.SAMPLE);
        cut(scene, List.of(forced, scene.cluster.node("g1"), scene.cluster.node("g2")), leftBehind);
        cut(scene, tablets, leftBehind);
        cut(scene, samples, List.of(forced));
        cut(scene, List.of(reader), List.of(forced));
        scene.runSeconds(2);
        String token = forced.controller().forceToken().orElseThrow();
        forced.stop();
        forced.reviveWith(Map.of("controller.force_recovery", token));
        scene.runSeconds(15);
        cut(scene, tablets, samples);
        scene.runSeconds(1);
        scene.put(0);

        readWatermarksFor(scene, Duration.ofSeconds(10));

        scene.workload.history().check(new Excuses());
    }

    @Test
    void aGatewayThatStillFollowsAForgottenClockGivesNoAge() {
        List<SimulatedNode.Backup> backups =
                controllers.stream().map(SimulatedNode::backUp).toList();
        cut(
                scene,
                controllers,
                scene.cluster.nodes().stream()
                        .filter(node -> node.role() != NodeRole.CONTROLLER)
                        .toList());
        long epoch = reader.agent().clock().latest().getEpoch();
        while (reader.agent().clock().latest().getEpoch() < epoch + 4) {
            for (SimulatedNode controller : controllers) {
                controller.restart();
                scene.runSeconds(4);
            }
        }
        long tableId = scene.table().id();
        Analyst analyst = new Analyst(scene.cluster, reader, scene.workload.history());
        scene.network.hold(
                packet -> packet.from().equals(reader.name()) && packet.message() instanceof HeartbeatRequest);
        controllers.forEach(SimulatedNode::crash);
        scene.network.heal();
        for (int i = 0; i < controllers.size(); i++) {
            controllers.get(i).setDateError(Duration.ofHours(1));
            controllers.get(i).restore(backups.get(i));
        }
        scene.runSeconds(10);

        WatermarkReading reading = scene.world.await(analyst.readWatermark(tableId));

        assertThat(reading.watermark(tableId))
                .isGreaterThan(reader.agent().clock().upperBoundMicros());
        assertThat(reading.maxAgeMicros(reading.watermark(tableId))).isEmpty();
        scene.finish();
    }

    @Test
    void restoredControllersGiveNoWatermarkBelowOneThatTheyHaveForgotten() {
        List<SimulatedNode.Backup> backups =
                controllers.stream().map(SimulatedNode::backUp).toList();
        scene.runSeconds(5);
        long tableId = scene.table().id();
        Analyst analyst = new Analyst(scene.cluster, reader, scene.workload.history());
        long before = scene.world.await(analyst.readWatermark(tableId)).watermark(tableId);
        controllers.forEach(SimulatedNode::crash);
        scene.network.hold(packet -> packet.message() instanceof FrontierReport);
        for (int i = 0; i < controllers.size(); i++) {
            controllers.get(i).restore(backups.get(i));
        }
        scene.world.schedule(Duration.ofSeconds(2).toNanos(), scene.network::release);

        List<Long> after = new ArrayList<>();
        for (int read = 0; read < 50; read++) {
            var _ = analyst.readWatermark(tableId).thenAccept(reading -> after.add(reading.watermark(tableId)));
            scene.world.runFor(Duration.ofMillis(100));
        }

        assertThat(after).isNotEmpty().allMatch(watermark -> watermark >= before);
    }

    private static void cut(SampleScene scene, List<SimulatedNode> some, List<SimulatedNode> others) {
        some.forEach(node -> others.forEach(other -> scene.network.cut(node.name(), other.name())));
    }

    private static void readWatermarksFor(SampleScene scene, Duration time) {
        long endNanos = scene.world.nowNanos() + time.toNanos();
        Analyst analyst = new Analyst(scene.cluster, scene.cluster.operator(), scene.workload.history());
        long tableId = scene.cluster
                .operator()
                .agent()
                .catalog()
                .requireTable(SampleScene.TABLE)
                .id();
        while (scene.world.nowNanos() < endNanos) {
            boolean isAnswered =
                    scene.world.await(analyst.readWatermark(tableId).handle((_, failure) -> failure == null));
            assertThat(isAnswered || scene.cluster.nodes().stream().anyMatch(SimulatedNode::hasHalted))
                    .as("the read is answered unless a controller has exited")
                    .isTrue();
            scene.world.runFor(Duration.ofMillis(20));
        }
    }
}
