package io.minitable.lab.sim;

import static io.minitable.lab.sim.SampleScene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.control.ControlClient;
import io.minitable.core.Column;
import io.minitable.protocol.KeptData;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.rpc.cluster.Catalog;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Controllers and tablets go back together, and a gateway then tells of a history that the tablets never had. */
class LateReminderTest {
    private static final long KEY = 40;

    private final SampleScene scene = new SampleScene(1, Map.of("controller.repair_after", "5min"), "100%");
    private final Catalog.Table table = scene.table();
    private final List<SimulatedNode> gateways = scene.cluster.nodes(NodeRole.GATEWAY);
    private final Map<SimulatedNode, SimulatedNode.Backup> backups = new LinkedHashMap<>();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aColumnThatTheTabletsStillHaveIsKeptWithItsTable(boolean late) {
        backUpAllButGateways();
        dropValue();

        restore(late);

        assertThat(kept()).singleElement().extracting(KeptData::getTableId).isEqualTo(table.id());
        scene.world.await(scene.cluster.control().recoverTable(table.id(), TABLE));
        assertThat(scene.table().schema().columns()).noneMatch(Column::dropped);
        scene.finish();
    }

    @Test
    void aDropThatOnlyTheControllersForgotIsTakenOver() {
        backUp(scene.cluster.nodes(NodeRole.CONTROLLER));
        dropValue();
        scene.cluster.nodes(NodeRole.TABLET).forEach(SimulatedNode::restart);

        restore(false);

        assertThat(scene.table().schema().columns().getLast().dropped()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTabletWhoseSuccessorIsGoneCanBeForcedFromItsOwnReplicas(boolean late) {
        backUpAllButGateways();
        long tabletId = scene.tablet(KEY).getRoute().getTabletId();
        scene.replicas(KEY).subList(0, 2).forEach(SimulatedNode::crash);
        scene.force(KEY, false);

        restore(late);

        assertThat(scene.tablet(KEY).getDetail()).endsWith("force_tablet(" + tabletId + ", accept_data_loss => true)");
        scene.force(KEY, false);
        scene.finish();
    }

    @Test
    void theDropIsTakenOverThoughTheControllersStartFirstAndTheTabletsLast() {
        backUp(scene.cluster.nodes(NodeRole.CONTROLLER));
        dropValue();
        scene.cluster.nodes(NodeRole.TABLET).forEach(SimulatedNode::crash);
        gateways.forEach(SimulatedNode::crash);
        scene.cluster.nodes(NodeRole.SAMPLE).forEach(SimulatedNode::crash);
        backups.forEach(SimulatedNode::restore);

        for (NodeRole role : List.of(NodeRole.CONTROLLER, NodeRole.GATEWAY, NodeRole.TABLET)) {
            scene.cluster.nodes(role).forEach(SimulatedNode::restart);
            scene.runSeconds(15);
        }

        assertThat(scene.table().schema().columns().getLast().dropped()).isTrue();
    }

    @Test
    void aTableWhoseServersStartVeryLateReturnsByItselfWithoutTheColumn() {
        forgetADropWhileTheTabletsAreDown();

        scene.cluster.nodes(NodeRole.TABLET).forEach(SimulatedNode::revive);
        scene.runSeconds(15);

        assertThat(kept()).isEmpty();
        assertThat(scene.table().schema().columns().getLast().dropped()).isTrue();
        assertThat(scene.cluster.lostWrites()).isEmpty();
        scene.cluster.await("a whole cluster", () -> Simulation.isWhole(scene.cluster));
    }

    @ParameterizedTest
    @ValueSource(strings = {"dropped", "dropped with its views", "used by a view"})
    void itDoesNotReturnUnderANameThatHasBeenLost(String fate) {
        forgetADropWhileTheTabletsAreDown();
        ControlClient control = scene.cluster.control();
        if (fate.equals("used by a view")) {
            scene.world.await(control.createView(
                    ViewDescriptor.newBuilder()
                            .setName(TABLE)
                            .setSql("select 1")
                            .build(),
                    false));
            scene.world.await(control.dropViews(List.of(TABLE), false));
        } else {
            assertThatThrownBy(() -> scene.world.await(
                            fate.equals("dropped") ? control.dropTable(TABLE) : control.dropTableAndViews(TABLE)))
                    .hasMessageContaining("does not exist");
        }

        scene.cluster.nodes(NodeRole.TABLET).forEach(SimulatedNode::revive);
        scene.runSeconds(15);

        assertThat(kept()).hasSize(1);
        scene.world.await(control.recoverTable(table.id(), TABLE));
        assertThat(scene.table().schema().columns().getLast().dropped()).isTrue();
    }

    @Test
    void severalTablesShareOneMinuteOfPatience() {
        scene.workload.createTable("other", 1, 1);
        Catalog.Table other = scene.world
                .await(scene.cluster.operator().agent().refreshCatalog())
                .requireTable("other");
        backUp(scene.cluster.nodes(NodeRole.CONTROLLER));
        dropValue(other);
        dropValue();
        scene.runSeconds(2);
        scene.cluster.nodes(NodeRole.TABLET).forEach(SimulatedNode::stop);

        restore(false);
        scene.runSeconds(60);

        assertThat(kept()).hasSize(2);
    }

    @Test
    void anOperatorWhoRecoversItFromOneReplicaGetsItWithoutTheColumnToo() {
        SimulatedNode first = scene.replicas(KEY).getFirst();
        forgetADropWhileTheTabletsAreDown();
        first.revive();
        scene.runSeconds(15);
        assertThat(kept()).hasSize(1);

        scene.world.await(scene.cluster.control().recoverTable(table.id(), TABLE));

        assertThat(scene.table().schema().columns().getLast().dropped()).isTrue();
    }

    @Test
    void oneReplicaThatWasDownDuringTheDropDoesNotBringTheColumnBack() {
        SimulatedNode absent = scene.replicas(KEY).getFirst();
        absent.stop();
        forgetADropWhileTheTabletsAreDown();
        absent.revive();
        scene.runSeconds(15);

        assertThatThrownBy(() -> scene.world.await(scene.cluster.control().recoverTable(table.id(), TABLE)))
                .hasMessageContaining("too few servers");
    }

    @Test
    void aRecoveredTableIsNotTakenOutAgainForTheSameDrop() {
        backUpAllButGateways();
        dropValue();
        scene.runSeconds(2);
        gateways.getFirst().crash();
        scene.workload.createTable("later", 1, 1);
        restore(false);
        scene.world.await(scene.cluster.control().recoverTable(table.id(), TABLE));

        gateways.getFirst().revive();
        scene.runSeconds(15);

        assertThat(kept()).extracting(KeptData::getName).containsExactly("later");
        assertThat(scene.table().schema().columns()).isEqualTo(table.schema().columns());
    }

    private void forgetADropWhileTheTabletsAreDown() {
        backUp(scene.cluster.nodes(NodeRole.CONTROLLER));
        dropValue();
        scene.runSeconds(2);
        scene.cluster.nodes(NodeRole.TABLET).forEach(SimulatedNode::stop);
        restore(false);
        scene.runSeconds(60);
        assertThat(kept()).hasSize(1);
    }

    private List<KeptData> kept() {
        return scene.world.await(scene.cluster.control().listKeptData());
    }

    private void dropValue() {
        dropValue(table);
    }

    private void dropValue(Catalog.Table table) {
        scene.world.await(scene.cluster
                .control()
                .alterTable(
                        table,
                        table.schema()
                                .withColumn(1, table.schema().columns().get(1).asDropped(1)),
                        List.of()));
    }

    private void backUpAllButGateways() {
        backUp(scene.cluster.nodes().stream()
                .filter(node -> !gateways.contains(node))
                .toList());
    }

    private void backUp(List<SimulatedNode> nodes) {
        scene.runSeconds(2);
        nodes.forEach(node -> backups.put(node, node.backUp()));
    }

    private void restore(boolean remindLate) {
        scene.runSeconds(2);
        backups.keySet().forEach(SimulatedNode::crash);
        List<String> away = remindLate ? List.of("g1", "g2", "operator") : List.of();
        away.forEach(scene.network::isolate);
        backups.forEach(SimulatedNode::restore);
        scene.runSeconds(15);
        scene.network.heal();
        scene.runSeconds(15);
    }
}
