package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.control.ControlClient;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.protocol.GroupBatch;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.ReadCatalogResponse;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A tablet takes the cells of a column that none of its servers hears of, and the controllers then forget that column. */
class ForgottenColumnTest {
    private static final long KEY = 1;
    private static final Column CLICKS = Column.of("clicks", ColumnType.BIGINT);

    private final SampleScene scene = new SampleScene(1, Map.of("controller.repair_after", "1h"), "100%");
    private final SimulatedNode witness = scene.cluster.node("g1");
    private final List<SimulatedNode> controllers = scene.cluster.nodes(NodeRole.CONTROLLER);

    @BeforeEach
    void writeASalaryAndForgetItsColumn() {
        List<SimulatedNode.Backup> backups =
                controllers.stream().map(SimulatedNode::backUp).toList();
        scene.network.hold(packet -> packet.message() instanceof ReadCatalogResponse answer
                && answer.hasCatalog()
                && !packet.to().equals(witness.name()));
        var _ = new ControlClient(witness.process(), witness.agent())
                .addColumn(SampleScene.TABLE, Column.of("salary", ColumnType.BIGINT));
        scene.runSeconds(1);
        scene.world.await(open(witness).put(List.of(KEY, 1L, 7L)));

        witness.crash();
        controllers.forEach(SimulatedNode::crash);
        scene.network.loseHeld();
        scene.stopHolding();
        controllers.forEach(node -> node.restore(backups.get(controllers.indexOf(node))));
    }

    @Test
    void itsPlaceIsKeptForANodeThatRemembersIt() {
        scene.runSeconds(10);
        assertThatThrownBy(() -> add(CLICKS)).hasMessageContaining("have a column that the controllers have forgotten");

        witness.revive();
        scene.runSeconds(5);
        add(CLICKS);

        assertThat(row()).containsExactly(KEY, 1L, 7L, null);
    }

    @Test
    void soItIsWhileTheTabletCannotSay() {
        scene.network.hold(packet ->
                packet.message() instanceof GroupBatch && !SimulatedCluster.CONTROLLERS.contains(packet.from()));
        scene.cluster.nodes(NodeRole.TABLET).forEach(SimulatedNode::restart);
        scene.runSeconds(10);

        assertThatThrownBy(() -> add(CLICKS)).hasMessageContaining("has no leader");
    }

    @Test
    void ifNoneDoesItsValuesCanBeReadAsBytes() {
        scene.runSeconds(10);

        add(Column.of("_mixed_3", ColumnType.BYTEA));
        add(CLICKS);

        assertThat(row().get(2)).isInstanceOf(byte[].class);
        assertThat(row().get(3)).isNull();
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
