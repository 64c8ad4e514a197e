package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.client.Write;
import io.minitable.client.WriteResult;
import io.minitable.control.ControlClient;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.NodeRole;
import io.minitable.rpc.cluster.Catalog;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every node goes back to before a column was dropped, while a writer that knows of the drop runs on. Its writes clear that cell. */
class UndoneDropTest {
    private static final Key KEY = Key.of(1L);

    private final SampleScene scene = new SampleScene(1, Map.of("controller.repair_after", "1h"), "100%");
    private final SimulatedNode gateway = scene.cluster.node("g1");
    private final MinitableClient client = MinitableClient.on(
            scene.world.start("program", scene.cluster.settingsOf("program", Map.of())),
            SimulatedCluster.CONTROLLERS,
            ClientOptions.DEFAULTS);

    private Table ofProgram;
    private Table ofGateway;

    @BeforeEach
    void dropTheColumnAndGoBack() {
        Catalog.Table before = scene.table();
        scene.world.await(open().put(List.of(1L, 7L)));
        scene.runSeconds(1);
        List<SimulatedNode> nodes = scene.cluster.nodes();
        List<SimulatedNode.Backup> backups =
                nodes.stream().map(SimulatedNode::backUp).toList();

        scene.world.await(new ControlClient(gateway.process(), gateway.agent())
                .alterTable(
                        before,
                        before.schema()
                                .withColumn(1, before.schema().columns().get(1).asDropped(1)),
                        List.of()));
        ofProgram = open();
        ofGateway = client.table(gateway.agent().catalog().requireTable(SampleScene.TABLE));
        assertThat(scene.world.await(update(ofProgram)).applied()).isTrue();
        assertThat(scene.world.await(update(ofGateway)).applied()).isTrue();

        scene.network.isolate("operator");
        nodes.forEach(SimulatedNode::crash);
        nodes.forEach(node -> node.restore(backups.get(nodes.indexOf(node))));
    }

    @Test
    void aProgramsWritesAreRefusedUntilItOpensTheTableAgain() {
        scene.runSeconds(10);

        assertRefused(update(ofProgram));
        assertRefused(ofProgram.put(List.of(1L)));
        assertRefused(ofProgram.insert(List.of(2L)));
        assertThat(scene.world.await(update(open())).applied()).isTrue();
        assertKeepsItsValue();
    }

    @Test
    void soAreThoseOfATableFromACatalog() {
        scene.runSeconds(10);

        assertRefused(update(ofGateway));
        assertKeepsItsValue();
    }

    @Test
    void serversThatStartAloneMakeThemWait() {
        List<SimulatedNode> controllers = scene.cluster.nodes(NodeRole.CONTROLLER);
        controllers.forEach(SimulatedNode::crash);
        scene.runSeconds(10);

        CompletableFuture<WriteResult> written = update(ofProgram);
        scene.runSeconds(5);
        assertThat(written).isNotDone();
        controllers.forEach(SimulatedNode::revive);

        assertRefused(written);
        assertKeepsItsValue();
    }

    private Table open() {
        return scene.world.await(client.tableAsync(SampleScene.TABLE));
    }

    private static CompletableFuture<WriteResult> update(Table table) {
        return table.write(Write.update(KEY, table.schema().patchOf(Map.of())));
    }

    private void assertRefused(CompletableFuture<WriteResult> written) {
        assertThatThrownBy(() -> scene.world.await(written))
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        error -> assertThat(error.state()).isEqualTo(SqlState.UNDEFINED_COLUMN));
    }

    private void assertKeepsItsValue() {
        assertThat(scene.world.await(open().get(KEY)).orElseThrow().values()).containsExactly(1L, 7L);
    }
}
