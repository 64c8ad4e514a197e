package io.minitable.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.control.VirtualCluster.Node;
import io.minitable.core.Key;
import io.minitable.core.SqlState;
import io.minitable.protocol.HeartbeatRequest;
import io.minitable.protocol.KeySpan;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.TableDescriptor;
import io.minitable.replication.disk.MemoryDisk;
import io.minitable.simulation.VirtualNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ControllersTest {
    private final VirtualCluster cluster = new VirtualCluster(2, 3);

    @Test
    void noClusterIsFoundedUntilEveryControllerHasAnswered() {
        cluster.node("c3").crash();
        cluster.runSeconds(20);
        assertThat(cluster.gateway.agent.isHealthy()).isFalse();

        cluster.node("c3").restart();
        cluster.runUntil(() -> cluster.controllers().stream().allMatch(node -> node.controller.isHealthy()));
        cluster.createTable("docs", 1);
    }

    @Test
    void theCatalogAndThePlacementSurviveACrashOfEverything() {
        cluster.createTable("docs", 5);
        cluster.runSeconds(120);
        cluster.await(cluster.client.splitTablet("docs", Key.of(7L)));
        List<KeySpan> ranges = cluster.tablets().stream()
                .map(tablet -> tablet.getRoute().getKeys())
                .toList();
        TableDescriptor table = cluster.table("docs");

        cluster.controllers().forEach(Node::crash);
        cluster.controllers().forEach(Node::restart);

        assertThat(cluster.tablets())
                .extracting(tablet -> tablet.getRoute().getKeys())
                .isEqualTo(ranges);
        assertThat(cluster.table("docs")).isEqualTo(table);
    }

    @Test
    void aServerThatRestartsKeepsItsBackupDisksUntilItHasLookedAgain() {
        cluster.createTable("docs", 1);
        Node server = cluster.node("t1");
        for (Map<String, String> disks : List.of(Map.of("/backups", "nas"), Map.of("/backups", "other"))) {
            server.agent.describeBackupDisks(disks);
            cluster.runSeconds(5);

            server.crash();
            server.restart();
            cluster.runSeconds(5);

            assertThat(cluster.listing("t1").getNode().getBackupDisksMap()).isEqualTo(disks);
        }
    }

    @Test
    void eachControllerInTurnLosesItsDiskAndIsReplaced() {
        cluster.createTable("docs", 1);

        for (String name : VirtualCluster.CONTROLLERS) {
            cluster.node(name).crash();
            Node fresh = cluster.start(name, NodeRole.CONTROLLER);
            cluster.runUntil(fresh.controller::isHealthy);
        }

        cluster.leader().crash();
        cluster.createTable("more", 1);
        assertThat(cluster.table("docs").getName()).isEqualTo("docs");
    }

    @Test
    void twoEmptyControllersFoundNoSecondClusterAndAnOperatorCanGoOnFromTheThird() {
        cluster.createTable("docs", 1);
        cluster.runSeconds(1);
        cluster.controllers().forEach(Node::crash);
        cluster.start("c1", NodeRole.CONTROLLER);
        cluster.start("c2", NodeRole.CONTROLLER);
        cluster.node("c3").restart();
        cluster.assertRefused(cluster.client.listTablets(), SqlState.UNAVAILABLE);

        cluster.settings.put("controller.force_recovery", "c3@1");
        cluster.node("c3").crash();
        cluster.node("c3").restart();

        cluster.runUntil(() -> cluster.controllers().stream().allMatch(node -> node.controller.isHealthy()));
        cluster.createTable("more", 1);
        assertThat(cluster.tablets()).hasSize(2);
    }

    @Test
    void aLateHeartbeatFromBeforeForcedControllersWentBackInTimeDisplacesNoLivingNode() {
        VirtualNetwork network = cluster.world.network();
        cluster.createTable("docs", 1);
        Node survivor = cluster.leader();
        MemoryDisk oldCopy = survivor.disk.copy();
        cluster.runSeconds(120);
        network.hold(packet -> packet.message() instanceof HeartbeatRequest beat && beat.getAskedAtMicros() != 0);
        Node ended = cluster.start("t4", NodeRole.TABLET);
        cluster.runUntil(() -> network.heldCount() > 0);
        ended.crash();
        network.hold(_ -> false);

        cluster.controllers().forEach(Node::crash);
        cluster.settings.put("controller.force_recovery", survivor.name() + "@1");
        survivor.disk = oldCopy;
        survivor.dateError = Duration.ofHours(-1);
        survivor.restart();
        Node living = cluster.start("t4", NodeRole.TABLET);
        cluster.runUntil(living.agent::isHealthy);
        network.release();

        for (int second = 0; second < 10; second++) {
            cluster.runSeconds(1);
            assertThat(cluster.listing("t4").getNode().getNode()).isEqualTo(living.process.self());
        }
    }

    @Test
    void aControllerWithAnOldDiskDoesNotHelpAnotherToForgetATable() {
        cluster.createTable("first", 1);
        Node leader = cluster.leader();
        List<Node> followers =
                cluster.controllers().stream().filter(node -> node != leader).toList();
        MemoryDisk oldCopy = followers.getFirst().disk.copy();
        cluster.world.network().isolate(followers.getLast().name());
        cluster.createTable("second", 1);

        leader.crash();
        followers.getFirst().crash();
        followers.getFirst().disk = oldCopy;
        followers.getFirst().restart();
        cluster.world.network().heal();
        cluster.assertRefused(cluster.client.listTablets(), SqlState.UNAVAILABLE);

        leader.restart();
        assertThat(cluster.table("second").getName()).isEqualTo("second");
    }

    @Test
    void controllersThatLostOnlyTheirLogsFoundNoNewCluster() {
        cluster.createTable("docs", 1);
        for (Node controller : cluster.controllers()) {
            controller.crash();
            controller.disk = new MemoryDisk();
        }

        cluster.controllers().forEach(Node::restart);

        cluster.assertRefused(cluster.client.listTablets(), SqlState.UNAVAILABLE);
    }

    @Test
    void aDataFolderOfAnotherClusterIsRefused() {
        cluster.createTable("docs", 1);
        Node stranger = cluster.node("t1");
        stranger.crash();
        stranger.memory.saveClusterId(stranger.memory.clusterId() + 1);
        stranger.restart();
        List<String> reasons = new ArrayList<>();
        stranger.process.onHalt((reason, _) -> reasons.add(reason));

        cluster.runSeconds(3);

        assertThat(reasons).singleElement().asString().contains("this data folder belongs to cluster");
        assertThat(stranger.agent.catalog().tables()).isEmpty();
    }

    @Test
    void aLeaderThatShutsDownHandsOverAtOnce() {
        cluster.createTable("docs", 1);
        Node leader = cluster.leader();

        cluster.await(leader.controller.shutDown());

        assertThat(cluster.leader()).isNotSameAs(leader);
    }

    @Test
    void aNodeKnowsWhetherItHearsTheControllers() {
        cluster.createTable("docs", 1);
        cluster.runUntil(cluster.gateway.agent::hearsControllers);

        cluster.controllers().forEach(Node::crash);
        cluster.runUntil(() -> !cluster.gateway.agent.hearsControllers());

        cluster.controllers().forEach(Node::restart);
        cluster.runUntil(cluster.gateway.agent::hearsControllers);
    }
}
