package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.client.Write;
import io.minitable.control.ControlClient;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.GroupBatch;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.ReadCatalogResponse;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The controllers go back to before a column that has been written. */
class ForgottenColumnTest {
    private static final long KEY = 1;
    private static final Column SALARY = Column.of("salary", ColumnType.BIGINT);
    private static final Column CLICKS = Column.of("clicks", ColumnType.BIGINT);

    private final SampleScene scene = new SampleScene(1, Map.of("controller.repair_after", "1h"), "100%");
    private final SimulatedNode witness = scene.cluster.node("g1");
    private final List<SimulatedNode> controllers = scene.cluster.nodes(NodeRole.CONTROLLER);

    @Test
    void itsPlaceIsKeptForANodeThatRemembersIt() {
        writeASalaryAndForgetItsColumn();
        scene.runSeconds(10);
        assertThatThrownBy(() -> add(CLICKS)).hasMessageContaining("have a column that the controllers have forgotten");

        witness.revive();
        scene.runSeconds(5);
        add(CLICKS);

        assertThat(row()).containsExactly(KEY, 1L, 7L, null);
    }

    @Test
    void soItIsWhileTheTabletCannotSay() {
        writeASalaryAndForgetItsColumn();
        scene.network.hold(packet ->
                packet.message() instanceof GroupBatch && !SimulatedCluster.CONTROLLERS.contains(packet.from()));
        scene.cluster.nodes(NodeRole.TABLET).forEach(SimulatedNode::restart);
        scene.runSeconds(10);

        assertThatThrownBy(() -> add(CLICKS)).hasMessageContaining("has no leader");
    }

    @Test
    void ifNoneDoesItsValuesCanBeReadAsBytes() {
        writeASalaryAndForgetItsColumn();
        scene.runSeconds(10);

        add(Column.of("_mixed_3", ColumnType.BYTEA));
        add(CLICKS);

        assertThat(row().get(2)).isInstanceOf(byte[].class);
        assertThat(row().get(3)).isNull();
    }

    @Test
    void aClientThatOutlivesTheWholeClustersMemoryOfItCannotUseTheColumnInItsPlace() {
        assertRefused(openWithColumnsThatClicksReplace(SALARY));
    }

    @Test
    void norCanOneThatKnowsMoreColumnsThanTheTableHasNow() {
        assertRefused(openWithColumnsThatClicksReplace(SALARY, Column.of("bonus", ColumnType.BIGINT)));
    }

    @Test
    void norOneWhoseColumnDiffersOnlyInWhatAnAbsentCellMeans() {
        assertRefused(openWithColumnsThatClicksReplace(new Column("clicks", ColumnType.BIGINT, false, 5L)));
    }

    @Test
    void norOneWhoseColumnTheControllersHadRecalled() {
        assertRefused(onceClicksAreAdded(openWithForgotten(controllers, SALARY)));
    }

    @Test
    void aPutWithAForgottenColumnIsRefusedThoughNoneHasTakenItsPlace() {
        assertRefused(openWithForgotten(List.of(), SALARY));
    }

    @Test
    void aPutWaitsUntilItsTabletHasHeardOfTheColumn() {
        addOutOfTheServersHearing(SALARY);
        CompletableFuture<?> put = open(witness).put(List.of(KEY, 1L, 7L));
        scene.runSeconds(2);
        assertThat(put).isNotDone();

        scene.network.release();

        scene.world.await(put);
        assertThat(row()).containsExactly(KEY, 1L, 7L);
    }

    @Test
    void aColumnThatIsMadeAgainAsItWasIsNoOther() {
        Table table = openWithColumnsThatClicksReplace(CLICKS);
        scene.world.await(addThroughWitness(SALARY));
        scene.runSeconds(1);

        scene.world.await(table.put(List.of(KEY, 1L, 8L)));

        assertThat(scene.world.await(table.get(Key.of(KEY))).orElseThrow().get("clicks"))
                .isEqualTo(8L);
    }

    private void assertRefused(Table table) {
        String column = table.schema().columns().get(2).name();
        List<Long> row = Collections.nCopies(table.schema().columns().size(), KEY);

        assertThatThrownBy(() -> scene.world.await(table.put(row))).hasMessageContaining("has been dropped");
        assertThatThrownBy(() -> scene.world.await(
                        table.write(Write.put(Key.of(KEY), table.schema().valueOf(row)))))
                .hasMessageContaining("has been dropped");
        assertThatThrownBy(() -> scene.world.await(table.update(Key.of(KEY), Map.of(column, 8L))))
                .hasMessageContaining("has been dropped");
        assertThatThrownBy(() -> scene.world.await(table.get(Key.of(KEY)))).hasMessageContaining("has forgotten");
        assertThatThrownBy(() -> scene.world.await(table.getAll(List.of(Key.of(KEY)))))
                .hasMessageContaining("has forgotten");
        assertThatThrownBy(() -> scene.world.await(table.scanPage(KeyRange.ALL, 1)))
                .hasMessageContaining("has forgotten");
    }

    private Table openWithColumnsThatClicksReplace(Column... columns) {
        return onceClicksAreAdded(openWithForgotten(List.of(), columns));
    }

    private Table onceClicksAreAdded(Table table) {
        scene.world.await(addThroughWitness(CLICKS));
        scene.runSeconds(1);
        return table;
    }

    /**
     * Every node goes back to before they were added, and only the program runs on.
     *
     * @param forgetful nodes that also go back alone, before the table is opened
     */
    private Table openWithForgotten(List<SimulatedNode> forgetful, Column... columns) {
        scene.network.isolate("operator");
        List<SimulatedNode> nodes = scene.cluster.nodes();
        List<SimulatedNode.Backup> backups =
                nodes.stream().map(SimulatedNode::backUp).toList();
        for (Column column : columns) {
            scene.world.await(addThroughWitness(column));
        }
        if (!forgetful.isEmpty()) {
            forgetful.forEach(SimulatedNode::crash);
            forgetful.forEach(node -> node.restore(backups.get(nodes.indexOf(node))));
            scene.runSeconds(20);
        }
        var program = scene.world.start("program", scene.cluster.settingsOf("program", Map.of()));
        Table table =
                scene.world.await(MinitableClient.on(program, SimulatedCluster.CONTROLLERS, ClientOptions.DEFAULTS)
                        .tableAsync(SampleScene.TABLE));
        scene.world.await(table.put(Collections.nCopies(2 + columns.length, KEY)));

        nodes.forEach(SimulatedNode::crash);
        nodes.forEach(node -> node.restore(backups.get(nodes.indexOf(node))));
        scene.runSeconds(10);
        return table;
    }

    private CompletableFuture<String> addThroughWitness(Column column) {
        return new ControlClient(witness.process(), witness.agent()).addColumn(SampleScene.TABLE, column);
    }

    private void addOutOfTheServersHearing(Column column) {
        scene.network.hold(packet -> packet.message() instanceof ReadCatalogResponse answer
                && answer.hasCatalog()
                && !packet.to().equals(witness.name()));
        var _ = addThroughWitness(column);
        scene.runSeconds(1);
    }

    /** None of the tablet's servers hears of the column. Only a gateway, which would remind the controllers, can write it then. */
    private void writeASalaryAndForgetItsColumn() {
        List<SimulatedNode.Backup> backups =
                controllers.stream().map(SimulatedNode::backUp).toList();
        addOutOfTheServersHearing(SALARY);
        scene.world.await(MinitableClient.on(witness.process(), SimulatedCluster.CONTROLLERS, ClientOptions.DEFAULTS)
                .table(witness.agent().catalog().requireTable(SampleScene.TABLE))
                .put(List.of(KEY, 1L, 7L)));

        witness.crash();
        controllers.forEach(SimulatedNode::crash);
        scene.network.loseHeld();
        scene.stopHolding();
        controllers.forEach(node -> node.restore(backups.get(controllers.indexOf(node))));
    }

    private void add(Column column) {
        scene.world.await(scene.cluster.control().addColumn(SampleScene.TABLE, column));
    }

    private List<Object> row() {
        return scene.world
                .await(open(scene.cluster.operator()).get(Key.of(KEY)))
                .orElseThrow()
                .values();
    }

    private Table open(SimulatedNode node) {
        return scene.world.await(
                MinitableClient.on(node.process(), SimulatedCluster.CONTROLLERS, ClientOptions.DEFAULTS)
                        .tableAsync(SampleScene.TABLE));
    }
}
