package io.minitable.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.control.VirtualCluster.Node;
import io.minitable.control.agent.NodeMemory;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.ProbeControllerResponse;
import io.minitable.replication.disk.MemoryDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Controllers that start again with too little knowledge of their own. */
class RestartedControllersTest {
    private final VirtualCluster cluster = new VirtualCluster(1, 3);
    private final Node first = cluster.node("c1");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLogFromBeforeTheClusterHadAnIdIsForcedToTheSameId(boolean crashesMeanwhile) {
        long clusterId = goBackToBeforeTheId();
        if (crashesMeanwhile) {
            cluster.world.network().isolate("c1");
            cluster.settings.put("controller.force_recovery", "c1@1");
            first.restart();
            cluster.runUntil(() -> !((ControllerRole) first.controller)
                    .forceToken()
                    .orElse("c1@1")
                    .equals("c1@1"));
            first.crash();
            cluster.world.network().heal();
        }
        force();

        assertThat(first.agent.id()).isEqualTo(clusterId);
        cluster.runUntil(() -> !cluster.await(cluster.client.listKeptData()).isEmpty());
    }

    @Test
    void anIdThatAnEarlierReleaseDrewIsTakenFromTheNodes() {
        long drawnId = goBackToBeforeTheId() + 1;
        List.of("gateway", "t1", "t2", "t3").forEach(name -> cluster.node(name).crash());
        Node server = cluster.node("t1");
        server.memory.saveClusterId(drawnId);
        server.restart();

        force();

        assertThat(first.agent.id()).isEqualTo(drawnId);
        cluster.runUntil(server.agent::isHealthy);
    }

    /** Leaves the controllers down, and returns the cluster's id. */
    private long goBackToBeforeTheId() {
        while (((ControllerRole) first.controller).forceToken().isEmpty()) {
            cluster.world.runFor(Duration.ofMillis(1));
        }
        cluster.world.network().isolate("c1");
        cluster.runSeconds(2);
        MemoryDisk oldCopy = first.disk.copy();
        cluster.world.network().heal();
        cluster.createTable("docs", 1);
        long clusterId = cluster.gateway.agent.id();

        cluster.controllers().forEach(Node::crash);
        first.disk = oldCopy;
        first.memory = new NodeMemory.OnHeap();
        return clusterId;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSettingThatWasLeftInPlaceDoesNotForceAnOldCopyAgain(boolean allRestart) {
        cluster.createTable("old", 1);
        MemoryDisk oldCopy = first.disk.copy();
        cluster.controllers().forEach(Node::crash);
        force();
        cluster.createTable("new", 1);
        long forcedAt = forcedAt();

        first.crash();
        first.disk = oldCopy;
        if (allRestart) {
            cluster.node("c2").crash();
            cluster.node("c3").crash();
        }
        // The others would soon overwrite a forced log, and hide the force.
        cluster.world
                .network()
                .hold(packet -> packet.to().equals("c1") && !(packet.message() instanceof ProbeControllerResponse));
        first.restart();
        cluster.runSeconds(3);
        if (allRestart) {
            cluster.node("c2").restart();
            cluster.node("c3").restart();
        }
        cluster.runSeconds(10);
        assertThat(((ControllerRole) first.controller).forceToken()).contains("c1@1");
        cluster.world.network().hold(_ -> false);
        cluster.runUntil(this::allHealthy);

        assertThat(forcedAt()).isEqualTo(forcedAt);
        assertThat(cluster.gateway.agent.catalog().table("new")).isPresent();
    }

    @Test
    void aSettingThatWasLeftInPlaceDoesNotForceAnOldCopyThatIsAlone() {
        cluster.createTable("old", 1);
        MemoryDisk oldCopy = first.disk.copy();
        cluster.controllers().forEach(Node::crash);
        force();
        long forcedAt = forcedAt();

        cluster.controllers().forEach(Node::crash);
        first.disk = oldCopy;
        first.restart();
        cluster.runSeconds(20);

        String token = ((ControllerRole) first.controller).forceToken().orElseThrow();
        assertThat(token).isEqualTo("c1@1@" + forcedAt);

        first.crash();
        force(token);
        assertThat(forcedAt()).isGreaterThan(forcedAt);
    }

    @Test
    void aLeaderThatHearsNoOtherDateDoesNotSetTheClockByItsOwn() {
        cluster.runUntil(this::allHealthy);
        cluster.controllers().forEach(Node::crash);
        cluster.runSeconds(60);
        cluster.world
                .network()
                .hold(packet -> packet.message() instanceof ProbeControllerResponse
                        && !packet.from().equals(packet.to()));
        Duration error = Duration.ZERO;
        for (Node controller : cluster.controllers()) {
            error = error.plusDays(1);
            controller.dateError = error;
            controller.restart();
        }
        cluster.runUntil(this::allHealthy);
        cluster.createTable("docs", 1);

        cluster.world.network().hold(_ -> false);
        cluster.controllers().forEach(node -> node.process.setWallClockError(Duration.ZERO));
        cluster.runSeconds(10);

        assertThat(cluster.gateway.agent.clock().lowerBoundMicros() - cluster.gateway.process.wallClockMicros())
                .isBetween(-200_000L, 200_000L);
    }

    @Test
    void aControllerThatIsForcedAloneDoesNotSetTheClockByItsOwnDate() {
        cluster.createTable("docs", 1);
        cluster.controllers().forEach(Node::crash);
        first.dateError = Duration.ofDays(1);
        cluster.settings.put("controller.force_recovery", "c1@1");
        first.restart();
        cluster.runSeconds(10);
        cluster.start("c2", NodeRole.CONTROLLER);
        cluster.start("c3", NodeRole.CONTROLLER);
        cluster.runUntil(this::allHealthy);

        first.process.setWallClockError(Duration.ZERO);
        cluster.runSeconds(10);

        assertThat(cluster.gateway.agent.clock().lowerBoundMicros() - cluster.gateway.process.wallClockMicros())
                .as("the clock's lead on the date")
                .isLessThan(10_000_000L);
    }

    @Test
    void aForceOutranksOneThatWasMadeAtAWrongDate() {
        cluster.createTable("docs", 1);
        MemoryDisk oldCopy = first.disk.copy();
        cluster.controllers().forEach(Node::crash);
        first.dateError = Duration.ofDays(1);
        force();
        long forcedAt = forcedAt();

        cluster.controllers().forEach(Node::crash);
        first.disk = oldCopy;
        first.dateError = Duration.ZERO;
        force("c1@1@" + forcedAt);

        assertThat(forcedAt()).isGreaterThan(forcedAt);
    }

    private void force() {
        force("c1@1");
    }

    private void force(String token) {
        cluster.settings.put("controller.force_recovery", token);
        first.restart();
        cluster.start("c2", NodeRole.CONTROLLER);
        cluster.start("c3", NodeRole.CONTROLLER);
        cluster.runUntil(this::allHealthy);
    }

    private boolean allHealthy() {
        return cluster.controllers().stream().allMatch(node -> node.controller.isHealthy() && node.agent.isHealthy());
    }

    private long forcedAt() {
        return cluster.await(cluster.gateway.agent.refreshCatalog()).state().getForcedAt();
    }
}
