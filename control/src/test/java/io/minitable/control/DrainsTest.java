package io.minitable.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.control.VirtualCluster.Node;
import io.minitable.control.agent.NodeAgent;
import io.minitable.control.agent.NodeMemory;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.protocol.KeptData;
import io.minitable.protocol.NodeRole;
import io.minitable.replication.disk.MemoryDisk;
import io.minitable.simulation.VirtualProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node holds beside the replicas of tables in service. */
class DrainsTest {
    private final VirtualCluster cluster = new VirtualCluster(1, 6);
    private final ControlClient client = cluster.client;

    @TempDir
    Path folder;

    @Test
    void aForgottenTablesReplicaHoldsADrainUpUntilTheTableIsRecovered() {
        cluster.runUntil(cluster.gateway.agent::isHealthy);
        List<MemoryDisk> copies =
                cluster.controllers().stream().map(node -> node.disk.copy()).toList();
        cluster.createTable("payroll", 1);
        long payroll = cluster.table("payroll").getId();
        String holder = VirtualCluster.replicas(cluster.tablets().getFirst()).getFirst();
        cluster.controllers().forEach(Node::crash);
        for (int i = 0; i < copies.size(); i++) {
            cluster.controllers().get(i).disk = copies.get(i);
            cluster.controllers().get(i).restart();
        }
        cluster.runUntil(() -> !kept().isEmpty() && kept().getFirst().getNodesCount() == 3);

        cluster.assertRefused(client.drainNode(holder), SqlState.NOT_IN_PREREQUISITE_STATE);
        assertThat(cluster.listing(holder).getState()).isEqualTo("draining");

        cluster.await(client.recoverTable(payroll, "payroll"));
        cluster.await(client.drainNode(holder));
        assertThat(VirtualCluster.replicas(cluster.tablets().getFirst()))
                .hasSize(3)
                .doesNotContain(holder);
    }

    @Test
    void theReplicasOfARoleThatItNoLongerHasHoldNothingUp() {
        cluster.createTable("docs", 1);
        String holder = VirtualCluster.replicas(cluster.tablets().getFirst()).getFirst();
        cluster.node(holder).crash();
        cluster.node(holder).role = NodeRole.GATEWAY;
        cluster.node(holder).restart();
        cluster.runSeconds(2);

        cluster.await(client.drainNode(holder));

        assertThat(VirtualCluster.replicas(cluster.tablets().getFirst()))
                .hasSize(3)
                .doesNotContain(holder);
    }

    @Test
    void aFileThatIsSetAsideHoldsADrainUpUntilItIsRemoved() throws IOException {
        var _ = startKeeper();

        cluster.assertRefused(client.drainNode("keeper"), SqlState.NOT_IN_PREREQUISITE_STATE);

        Files.delete(Path.of(kept().getFirst().getName()));
        cluster.runUntil(() -> kept().isEmpty());
        assertThat(cluster.await(client.drainNode("keeper"))).isEmpty();
    }

    @Test
    void soDoesOneThatNoHeartbeatHasListedYet() throws IOException {
        var _ = startKeeper();
        Path file = Path.of(kept().getFirst().getName());
        Files.delete(file);
        cluster.runUntil(() -> kept().isEmpty());
        Files.createFile(file);

        cluster.assertRefused(client.drainNode("keeper"), SqlState.NOT_IN_PREREQUISITE_STATE);
    }

    @Test
    void theFilesOfANodeThatIsDownStayListedUnderANewLeaderUntilItIsGivenUp() throws IOException {
        startKeeper().crash();
        cluster.leader().crash();
        cluster.runSeconds(30);

        assertThat(kept())
                .singleElement()
                .satisfies(file -> assertThat(file.getNodesList()).containsExactly("keeper"));
        assertThat(cluster.await(client.drainNode("keeper"))).contains("old.rows");
        assertThat(kept()).isEmpty();
    }

    @Test
    void aControllerIsNotDrainedWithoutAnotherForItsPlace() {
        cluster.runUntil(() -> cluster.controllers().stream().allMatch(node -> node.agent.isHealthy()));

        cluster.assertRefused(client.drainNode("c3"), SqlState.NOT_IN_PREREQUISITE_STATE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNewControllerTakesThePlaceOfOneThatIsDrainedOrGone(boolean drained) {
        cluster.createTable("docs", 1);
        Node old = cluster.leader();
        List<Node> others =
                cluster.controllers().stream().filter(node -> node != old).toList();
        List<String> join = List.of(others.getFirst().name(), others.getLast().name(), "c4");
        ControllerRole added = startController(
                cluster.world.start("c4", new Settings(Map.of())), join, new NodeMemory.OnHeap(), new MemoryDisk());
        for (Node other : others) {
            other.crash();
            other.process = cluster.world.start(other.process.self(), new Settings(Map.of()));
            cluster.runUntil(startController(other.process, join, other.memory, other.disk)::isHealthy);
        }

        if (drained) {
            cluster.await(client.drainNode(old.name()));
        }
        old.crash();
        cluster.runUntil(added::isHealthy);
        cluster.runSeconds(5);
        others.getFirst().crash();

        cluster.createTable("more", 1);
    }

    private static ControllerRole startController(
            VirtualProcess process, List<String> join, NodeMemory memory, MemoryDisk disk) {
        return ControllerRole.start(
                process, NodeAgent.start(process, join, List.of(NodeRole.CONTROLLER), memory), disk);
    }

    private VirtualProcess startKeeper() throws IOException {
        Files.createFile(Files.createDirectories(folder.resolve("sample/aside")).resolve("old.rows"));
        VirtualProcess process = cluster.world.start("keeper", new Settings(Map.of()));
        var _ = NodeAgent.start(process, VirtualCluster.CONTROLLERS, List.of(NodeRole.SAMPLE), folder);
        cluster.runUntil(() -> !kept().isEmpty());
        return process;
    }

    private List<KeptData> kept() {
        return cluster.await(client.listKeptData());
    }
}
