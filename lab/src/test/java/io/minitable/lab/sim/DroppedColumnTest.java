package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.client.Write;
import io.minitable.client.WriteResult;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Generation;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.GroupBatch;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.ReadCatalogResponse;
import io.minitable.rpc.cluster.Catalog;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A tablet server has no catalog after a restart until the controllers answer, so the tablets must know their columns themselves. */
class DroppedColumnTest {
    private static final Write PUT =
            new Write(Mutation.Kind.PUT, Key.of(1L), Workload.SCHEMA.encode(List.of(1L, 1L)), 0);

    private final SampleScene scene =
            new SampleScene(2, Map.of("controller.repair_after", "5min", "tablet.tick", "1s"), "100%");
    private final Catalog.Table before = scene.table();
    private final List<SimulatedNode> servers = scene.cluster.nodes(NodeRole.TABLET);

    @Test
    void serversThatStopAsTheDropReturnsAndStartAloneRefuseItsValues() {
        Table table = MinitableClient.on(
                        scene.cluster.operator().process(), SimulatedCluster.CONTROLLERS, ClientOptions.DEFAULTS)
                .table(before);
        scene.world.await(table.write(PUT));

        scene.world.await(dropValue());
        scene.cluster.nodes(NodeRole.CONTROLLER).forEach(SimulatedNode::crash);
        servers.forEach(SimulatedNode::restart);

        assertFails(table.write(PUT), SqlState.UNDEFINED_COLUMN);
    }

    @Test
    void serversThatStartAloneRefuseAKeyThatDoesNotFitAColumnWhichTheTableWasMadeWith() {
        TableSchema schema = TableSchema.of(
                List.of(
                        Column.of("url", ColumnType.TEXT),
                        Column.of("page", ColumnType.BIGINT)
                                .generatedAs(new Generation("split_part(url, '/', 2)::bigint", List.of("url")))),
                "url");
        scene.world.await(scene.cluster.control().createTable("pages", schema, List.of(), List.of()));
        Table table = scene.world.await(MinitableClient.on(
                        scene.cluster.operator().process(), SimulatedCluster.CONTROLLERS, ClientOptions.DEFAULTS)
                .tableAsync("pages"));
        scene.world.await(table.put(List.of("a/1")));
        scene.runSeconds(3);

        scene.cluster.nodes(NodeRole.CONTROLLER).forEach(SimulatedNode::crash);
        servers.forEach(SimulatedNode::restart);

        assertFails(table.put(List.of("a/x")), new SqlState("22000"));
        assertThat(scene.world.await(table.put(List.of("a/2"))).applied()).isTrue();
    }

    @Test
    void aDropThatATabletCannotLogDoesNotSucceed() {
        assertFails(dropValueAndHoldReplication(), SqlState.OUTCOME_UNKNOWN);
    }

    @Test
    void aColumnCanBeAddedWhileATabletHasNoLeader() {
        scene.replicas(1).subList(0, 2).forEach(SimulatedNode::crash);
        scene.runSeconds(5);

        CompletableFuture<String> added = alter(before.schema().withColumn(Column.of("added", ColumnType.BIGINT)));
        scene.runSeconds(3);

        assertThat(added).isCompleted();
    }

    @Test
    void aDefaultThatATabletCannotLogDoesNotSucceedUntilItHas() {
        List<SimulatedNode> majority = scene.replicas(1).subList(0, 2);
        majority.forEach(SimulatedNode::crash);
        scene.runSeconds(5);
        TableSchema after =
                before.schema().withColumn(Column.of("added", ColumnType.BIGINT).withDefaultSql("7"));

        assertFails(alter(after), SqlState.OUTCOME_UNKNOWN);
        assertFails(repeat(), SqlState.OUTCOME_UNKNOWN);

        majority.forEach(SimulatedNode::revive);
        assertThat(scene.world.await(repeat())).isEmpty();
    }

    @Test
    void aRepeatedDropDoesNotSucceedEither() {
        assertFails(dropValueAndHoldReplication(), SqlState.OUTCOME_UNKNOWN);

        assertFails(repeat(), SqlState.OUTCOME_UNKNOWN);
    }

    @Test
    void aLeaderThatHasNotHeardOfAColumnTakesItsCells() {
        Table table = scene.world.await(MinitableClient.on(
                        scene.cluster.operator().process(), SimulatedCluster.CONTROLLERS, ClientOptions.DEFAULTS)
                .tableAsync(before.name()));
        scene.world.await(table.put(List.of(1L, 1L)));
        TableSchema after = before.schema().withColumn(Column.of("added", ColumnType.BIGINT));
        scene.network.hold(packet ->
                packet.message() instanceof ReadCatalogResponse && servers.contains(scene.cluster.node(packet.to())));
        var _ = alter(after);
        scene.world.runFor(Duration.ofMillis(200));

        CompletableFuture<WriteResult> written =
                table.write(Write.put(PUT.key(), after.ofTable(table.id()).valueOf(List.of(1L, 1L, 7L))));
        scene.world.runFor(Duration.ofMillis(200));
        scene.network.release();

        assertThat(scene.world.await(written).applied()).isTrue();
    }

    /** The tablets log their fences, and nothing from the first catalog that lacks the column on. */
    private CompletableFuture<String> dropValueAndHoldReplication() {
        CompletableFuture<String> drop = dropValue();
        scene.runUntil(() -> scene.cluster.nodes().stream()
                .anyMatch(node -> node.agent()
                                .catalog()
                                .requireTable(before.name())
                                .descriptor()
                                .getAlteredVersion()
                        > before.descriptor().getAlteredVersion()));
        scene.network.hold(packet ->
                packet.message() instanceof GroupBatch && servers.contains(scene.cluster.node(packet.from())));
        return drop;
    }

    private CompletableFuture<String> dropValue() {
        return alter(
                before.schema().withColumn(1, before.schema().columns().get(1).asDropped(1)));
    }

    private CompletableFuture<String> alter(TableSchema after) {
        return scene.cluster.control().alterTable(before, after, List.of());
    }

    /** What a statement with IF EXISTS or IF NOT EXISTS asks for the second time. */
    private CompletableFuture<String> repeat() {
        Catalog.Table now = scene.table();
        return scene.cluster.control().alterTable(now, now.schema(), List.of());
    }

    private void assertFails(CompletableFuture<?> call, SqlState state) {
        assertThatThrownBy(() -> scene.world.await(call))
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        error -> assertThat(error.state()).isEqualTo(state));
    }
}
