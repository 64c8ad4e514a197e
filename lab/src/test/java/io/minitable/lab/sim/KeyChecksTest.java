package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.control.ControlClient;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Generation;
import io.minitable.core.MinitableException;
import io.minitable.core.TableSchema;
import io.minitable.gateway.statement.KeyChecks;
import io.minitable.protocol.KeyCheck;
import io.minitable.protocol.NodeRole;
import io.minitable.rpc.cluster.Catalog;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The steps of an ALTER TABLE that checks the keys. Two sample servers stand in for gateways. */
class KeyChecksTest {
    private static final String SUCCESS = "00000";
    private static final TableSchema BEFORE = TableSchema.of(List.of(Column.of("k", ColumnType.TEXT)), "k");
    private static final TableSchema AFTER = BEFORE.withColumn(
            Column.of("id", ColumnType.BIGINT).generatedAs(new Generation("k::bigint", List.of("k"))));

    private final SampleScene scene = new SampleScene(1, Map.of("controller.repair_after", "5min"));
    private final ControlClient control = scene.cluster.control();
    private final Catalog.Table definition = create();
    private final Table table = scene.world.await(
            MinitableClient.on(scene.cluster.operator().process(), SimulatedCluster.CONTROLLERS, ClientOptions.DEFAULTS)
                    .tableAsync("keyed"));
    private final List<SimulatedNode> gateways = scene.cluster.nodes(NodeRole.SAMPLE);
    private final List<KeyChecks> keepers = gateways.stream()
            .map(node -> new KeyChecks(node.process(), node.agent()))
            .toList();
    private final KeyCheck check = keepers.getFirst().reserve(AFTER);

    @Test
    void aCheckRefusesBadKeysUntilTheColumnDoes() {
        scene.world.await(control.beginKeyCheck(definition, check));
        scene.runSeconds(30);

        assertThat(present().schema().columns()).isEqualTo(BEFORE.columns());
        assertThat(put("bad")).isEqualTo("22000");
        assertThat(put("1")).isEqualTo(SUCCESS);

        assertThat(alter()).isEqualTo(SUCCESS);
        assertThat(present().descriptor().getKeyChecksList()).isEmpty();
        assertThat(put("bad")).isEqualTo("22000");
    }

    @Test
    void serversThatStartAloneKeepTheCheck() {
        assertThat(put("1")).isEqualTo(SUCCESS);
        scene.world.await(control.beginKeyCheck(definition, check));

        scene.cluster.nodes(NodeRole.CONTROLLER).forEach(SimulatedNode::crash);
        scene.cluster.nodes(NodeRole.TABLET).forEach(SimulatedNode::restart);

        assertThat(put("bad")).isEqualTo("22000");
    }

    @Test
    void theCheckOfAGatewayThatIsDownEndsAndCannotPass() {
        scene.world.await(control.beginKeyCheck(definition, check));

        gateways.getFirst().crash();
        scene.runUntil(() -> present().descriptor().getKeyChecksCount() == 0);
        scene.runSeconds(1);

        assertThat(put("bad")).isEqualTo(SUCCESS);
        assertThat(alter()).isEqualTo("55000");
    }

    @Test
    void aCheckThatLandsAfterItsStatementHasEndedIsEnded() {
        scene.world.await(keepers.getFirst().release(check));

        scene.world.await(control.beginKeyCheck(definition, check));
        scene.runSeconds(2);

        assertThat(put("bad")).isEqualTo(SUCCESS);
    }

    @Test
    void aLikeTableThatHasTakenTheNameIsNotAltered() {
        scene.world.await(control.rename("keyed", "aside"));
        var _ = create();

        assertThat(stateOf(control.alterTable(definition, AFTER, List.of()))).isEqualTo("55000");
        assertThat(stateOf(control.beginKeyCheck(definition, check))).isEqualTo("55000");
    }

    private Catalog.Table create() {
        scene.world.await(control.createTable("keyed", BEFORE, List.of(), List.of()));
        return present();
    }

    private Catalog.Table present() {
        return scene.cluster.operator().agent().catalog().requireTable("keyed");
    }

    private String put(String key) {
        return stateOf(table.put(List.of(key)));
    }

    private String alter() {
        return stateOf(control.alterTable(definition, AFTER, List.of(), check));
    }

    private String stateOf(CompletableFuture<?> call) {
        return scene.world.await(call.handle((_, failure) -> failure == null
                ? SUCCESS
                : MinitableException.from(failure).state().code()));
    }
}
