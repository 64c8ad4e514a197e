package io.minitable.lab.sim;

import static io.minitable.lab.sim.SampleScene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Key;
import io.minitable.protocol.Delivery;
import io.minitable.protocol.GroupSnapshotRequest;
import io.minitable.protocol.NodeRole;
import io.minitable.rpc.Role;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What {@code /health} goes by. A replica that comes or goes is no trouble, and one in service that falls behind is. */
class HealthDuringCopiesTest {
    private final SampleScene scene = new SampleScene(1, Map.of(), "100%");

    @Test
    void sampleServersStayHealthyThroughASplit() {
        scene.runSeconds(3);

        CompletableFuture<String> split = scene.cluster.samples().splitShard(TABLE, Key.of(20L));

        assertStayHealthy(scene.cluster.nodes(NodeRole.SAMPLE).stream()
                .map(SimulatedNode::sampleServer)
                .toList());
        assertThat(split).isCompleted();
    }

    @Test
    void aTabletServerStaysHealthyWhileItWaitsForANewReplicasRows() {
        scene.runSeconds(5);
        SimulatedNode target = scene.outsider(1);
        scene.network.hold(packet -> packet.message() instanceof GroupSnapshotRequest);

        var _ = scene.cluster
                .control()
                .moveTablet(
                        scene.tablet(1).getRoute().getTabletId(),
                        scene.leader(1).name(),
                        target.name());

        assertStayHealthy(List.of(target.tabletServer()));
        assertThat(scene.network.heldCount()).isPositive();
    }

    @Test
    void aReplicaThatHasArrivedCountsWhenItFallsBehind() {
        scene.runSeconds(3);
        scene.world.await(scene.cluster.samples().splitShard(TABLE, Key.of(20L)));
        SimulatedNode target = scene.outsider(1);
        scene.moveOffLeader(1);
        scene.runSeconds(3);

        scene.network.isolate(target.name());
        scene.network.hold(
                packet -> packet.message() instanceof Delivery && packet.to().equals("s2"));
        scene.runSeconds(8);

        assertThat(target.tabletServer().isHealthyButForArrivals()).isFalse();
        assertThat(scene.cluster.node("s2").sampleServer().isHealthyButForArrivals())
                .isFalse();
    }

    private void assertStayHealthy(List<? extends Role> roles) {
        assertThat(scene.world.runUntil(
                        () -> !roles.stream().allMatch(Role::isHealthyButForArrivals), Duration.ofSeconds(15)))
                .as("a moment without health")
                .isFalse();
    }
}
