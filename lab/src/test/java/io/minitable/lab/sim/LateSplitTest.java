package io.minitable.lab.sim;

import static io.minitable.lab.sim.SampleScene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Key;
import io.minitable.protocol.NodeRole;
import io.minitable.rpc.methods.TabletAdminMethods;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A split is planned and given up, the tablet servers restart, and it is asked for again. */
class LateSplitTest {
    private static final long KEY = 40;

    private final SampleScene scene = new SampleScene(
            1,
            Map.of(
                    "replication.segment_bytes",
                    "2kb",
                    "controller.repair_after",
                    "5min",
                    "replication.retained_log_bytes",
                    "8kb"),
            "100%");

    private void giveUpASplitAndRestart() {
        scene.network.hold(packet -> packet.method().equals(TabletAdminMethods.SPLIT));
        CompletableFuture<String> split = scene.cluster.control().splitTablet(TABLE, Key.of(KEY));
        scene.runSeconds(1);
        split.cancel(false);
        scene.runSeconds(5);
        scene.stopHolding();
        scene.cluster.nodes(NodeRole.TABLET).forEach(SimulatedNode::restart);
        scene.runSeconds(10);
    }

    @Test
    void theChildGoesOnWhenOneFounderIsLostBeforeAnotherHasHeardOfIt() {
        giveUpASplitAndRestart();
        List<String> founders =
                SampleScene.names(scene.cluster.tablets().getFirst().getRoute().getReplicasList());
        scene.network.isolate(founders.getFirst());
        scene.churn();
        scene.runSeconds(10);
        scene.split(KEY);
        scene.cluster.node(founders.getLast()).wipe();
        scene.runSeconds(1);

        scene.network.heal();

        scene.cluster.await("whole tablets", () -> Simulation.isWhole(scene.cluster));
        assertThat(scene.cluster.tablets()).hasSize(2);
        scene.finish();
    }
}
