package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.protocol.NodeRole;
import io.minitable.rpc.cluster.Catalog;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The controllers are far away, or have moved. */
class FarControllersTest {
    private static final long KEY = 40;

    private final SampleScene scene = new SampleScene(1, Map.of(), "100%");

    @Test
    void aNewLeaderBehindASlowLinkFeedsTheSamples() {
        delayCallsOf(NodeRole.TABLET);
        scene.split(KEY);

        assertWatermarkPassesAWrite();
    }

    @Test
    void sampleServersBehindOneLearnTheWatermarkAndBecomeHealthy() {
        delayCallsOf(NodeRole.SAMPLE);
        scene.cluster.nodes(NodeRole.SAMPLE).forEach(SimulatedNode::restart);

        scene.cluster.awaitHealthy();
        assertWatermarkPassesAWrite();
    }

    @Test
    void aFenceBehindOneIsLifted() {
        Catalog.Table before = scene.table();
        delayCallsOf(NodeRole.TABLET);

        scene.world.await(scene.cluster
                .control()
                .alterTable(
                        before,
                        before.schema()
                                .withColumn(1, before.schema().columns().get(1).asDropped(1)),
                        List.of()));

        assertThat(scene.delete(KEY)).isPositive();
    }

    @Test
    void aClientThatNeedsNoRoutesHearsOfTheControllersAllTheSame() {
        scene.network.allowRelays();
        var process = scene.world.start("program", scene.cluster.settingsOf("program", Map.of()));
        var _ = scene.world.await(MinitableClient.named("loader", process, List.of("c1"), ClientOptions.DEFAULTS)
                .tableAsync(SampleScene.TABLE));

        assertThat(process.rpc().controllers()).containsExactlyInAnyOrderElementsOf(SimulatedCluster.CONTROLLERS);
    }

    private void assertWatermarkPassesAWrite() {
        long written = scene.put(KEY);
        scene.runSeconds(10);
        assertThat(scene.watermark()).isGreaterThanOrEqualTo(written);
    }

    @SuppressWarnings("ReferenceEquality") // Equal packets that were sent later have to wait longer.
    private void delayCallsOf(NodeRole role) {
        List<String> far =
                scene.cluster.nodes(role).stream().map(SimulatedNode::name).toList();
        scene.network.hold(packet -> {
            boolean isLate = far.contains(packet.from()) && SimulatedCluster.CONTROLLERS.contains(packet.to());
            if (isLate) {
                scene.world.schedule(
                        Duration.ofMillis(600).toNanos(), () -> scene.network.release(held -> held == packet));
            }
            return isLate;
        });
    }
}
