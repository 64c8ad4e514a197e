package io.minitable.lab.sim;

import static io.minitable.lab.sim.SampleScene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.core.Key;
import io.minitable.protocol.KeptData;
import io.minitable.protocol.NodeRole;
import io.minitable.rpc.Messages;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code recover_table} says of the writes that a table may lack. */
class RecoveredTableTest {
    private static final long KEY = 40;

    private final SampleScene scene = new SampleScene(2, Map.of(), "100%");
    private final Map<SimulatedNode, SimulatedNode.Backup> backups = new LinkedHashMap<>();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneThatEndedAndCameBackFromOldCopiesHasItsLossListed(boolean truncated) {
        long tableId = scene.table().id();
        backUp(scene.cluster.nodes().stream()
                .filter(node -> node.role() != NodeRole.GATEWAY)
                .toList());
        long lostWrite = scene.put(KEY);
        scene.world.await(
                truncated
                        ? scene.cluster.control().truncateTable(TABLE)
                        : scene.cluster.control().dropTable(TABLE));
        restore();

        assertThat(kept().getFirst().getDetail()).contains("may lack its last writes");
        assertThat(recover(tableId)).contains("minitable.lost_writes");

        assertThat(scene.cluster.lostWrites()).singleElement().satisfies(loss -> {
            assertThat(loss.getTableId()).isEqualTo(tableId);
            assertThat(Messages.range(loss.getKeys()).contains(Key.of(KEY))).isTrue();
            assertThat(lostWrite).isGreaterThan(loss.getFrom()).isLessThanOrEqualTo(loss.getTo());
        });
    }

    @Test
    void soHasOneThatWasDroppedWhileItsNewNameWasForgotten() {
        long tableId = scene.table().id();
        backUp(scene.cluster.nodes());
        backUp(List.of(scene.cluster.operator()));
        scene.world.await(scene.cluster.control().rename(TABLE, "archive"));
        scene.runSeconds(2);
        Map<SimulatedNode, SimulatedNode.Backup> renamed = new LinkedHashMap<>();
        scene.cluster.nodes(NodeRole.TABLET).forEach(node -> renamed.put(node, node.backUp()));
        restore();
        Table table = MinitableClient.on(
                        scene.cluster.operator().process(), SimulatedCluster.CONTROLLERS, ClientOptions.DEFAULTS)
                .table(scene.table());
        long lostWrite = scene.world.await(table.put(List.of(KEY, 1L))).commitTimestamp();
        scene.world.await(scene.cluster.control().dropTable(TABLE));
        backups.clear();
        backups.putAll(renamed);
        restore();

        assertThat(kept().getFirst().getDetail()).contains("forgotten its restore, rename");
        assertThat(recover(tableId)).contains("minitable.lost_writes");
        assertThat(scene.cluster.lostWrites())
                .anyMatch(loss ->
                        loss.getTableId() == tableId && loss.getFrom() < lostWrite && lostWrite <= loss.getTo());
    }

    @Test
    void oneThatOnlyTheControllersForgotHasLostNothing() {
        backUp(scene.cluster.nodes(NodeRole.CONTROLLER));
        scene.workload.createTable("later", 1, 1);
        restore();

        assertThat(recover(kept().getFirst().getTableId())).isEmpty();

        assertThat(scene.cluster.lostWrites()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soHasOneWhoseMakingWasForgottenToo(boolean endIsHeardFirst) {
        backUp(scene.cluster.nodes(NodeRole.CONTROLLER));
        scene.workload.createTable("later", 1, 1);
        List<SimulatedNode> servers = Stream.of(NodeRole.TABLET, NodeRole.SAMPLE)
                .flatMap(role -> scene.cluster.nodes(role).stream())
                .toList();
        backUp(servers);
        scene.world.await(scene.cluster.control().dropTable("later"));
        scene.runSeconds(2);
        (endIsHeardFirst ? servers.stream().map(SimulatedNode::name) : Stream.of("g1", "g2", "operator"))
                .forEach(scene.network::isolate);
        restore();
        scene.network.heal();
        scene.runSeconds(15);

        long tableId = kept().getFirst().getTableId();
        assertThat(recover(tableId)).contains("minitable.lost_writes");
        assertThat(scene.cluster.lostWrites()).anyMatch(loss -> loss.getTableId() == tableId);
    }

    @Test
    void aLateReminderOfTheSameEndLeavesItInService() {
        long tableId = scene.table().id();
        backUp(scene.cluster.nodes().stream()
                .filter(node -> node.role() != NodeRole.GATEWAY)
                .toList());
        scene.world.await(scene.cluster.control().dropTable(TABLE));
        scene.runSeconds(2);
        scene.cluster.node("g1").crash();
        scene.workload.createTable("later", 1, 1);
        restore();
        var _ = recover(tableId);

        scene.cluster.node("g1").revive();
        scene.runSeconds(15);

        assertThat(kept()).extracting(KeptData::getName).containsExactly("later");
    }

    private void backUp(List<SimulatedNode> nodes) {
        scene.runSeconds(2);
        nodes.forEach(node -> backups.put(node, node.backUp()));
    }

    private void restore() {
        scene.runSeconds(2);
        backups.keySet().forEach(SimulatedNode::crash);
        backups.forEach(SimulatedNode::restore);
        scene.runSeconds(15);
    }

    private List<KeptData> kept() {
        return scene.world.await(scene.cluster.control().listKeptData());
    }

    private String recover(long tableId) {
        return scene.world.await(scene.cluster.control().recoverTable(tableId, "recovered"));
    }
}
