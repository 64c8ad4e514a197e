package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.control.ControlClient;
import io.minitable.core.Build;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.NodeRole;
import io.minitable.rpc.cluster.TemporaryName;
import io.minitable.rpc.cluster.WatermarkReader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The samples of a table that has a successor, as it does while a buffered block's commit reloads it. */
class ReloadedSamplesTest {
    private static final long FRESH_MILLIS = 5_000;

    @Test
    void theyStayFreshWhileTheSuccessorFills() {
        var scene = new SampleScene(1, Map.of(), "100%");
        scene.runSeconds(20);
        assertThat(scene.ageMillis()).isLessThan(FRESH_MILLIS);

        String successor = new TemporaryName(1, 1, SampleScene.TABLE).toString();
        scene.world.await(scene.cluster.control().meaning(scene.table()).createLike(SampleScene.TABLE, successor));
        scene.runSeconds(20);

        assertThat(scene.ageMillis()).as("the age during the filling").isLessThan(FRESH_MILLIS);
    }

    /** The gateway dies just after the swap. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void beforeTheUpgradeNoWatermarkHasPassedTheRowsThatTheSwapShows(boolean keeperChanges) {
        var reload = new RowByRowReload();
        if (keeperChanges) {
            for (SimulatedNode controller : reload.scene.cluster.nodes(NodeRole.CONTROLLER)) {
                controller.restart();
                reload.scene.cluster.awaitHealthy();
            }
        }
        reload.scene.runSeconds(10);
        long passed = reload.scene.watermark();

        reload.swap();

        long stamped = reload.timestampOfRow();
        assertThat(stamped)
                .as("a row's time, against a watermark that lacked it")
                .isGreaterThan(passed);
        reload.scene.cluster.await("a watermark that has the row", () -> reload.scene.watermark() >= stamped);
    }

    @Test
    void theyAreFreshAgainOnceSuchAReloadIsGivenUp() {
        var reload = new RowByRowReload();
        reload.scene.runSeconds(10);
        assertThat(reload.scene.status().getHoldback().getExplanation()).contains("being reloaded");

        reload.scene.world.await(reload.scene.cluster.control().dropTable(RowByRowReload.HIDDEN));
        reload.scene.runSeconds(2);

        assertThat(reload.scene.ageMillis()).isLessThan(FRESH_MILLIS);
    }

    @Test
    void suchAReloadFailsIfTheUpgradeIsFinishedFirst() {
        var reload = new RowByRowReload();
        long tableId = reload.scene.table().id();

        reload.scene.world.await(reload.scene.cluster.control().finishUpgrade(Build.NEWEST));

        assertThatThrownBy(reload::swap)
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        refusal -> assertThat(refusal.state()).isEqualTo(SqlState.SERIALIZATION_FAILURE));
        assertThat(reload.scene.table().id()).isEqualTo(tableId);
    }

    /** Does what a gateway of either release does before the upgrade is finished. It begins with the successor filled. */
    private static final class RowByRowReload {
        static final String HIDDEN = new TemporaryName(1, 1, SampleScene.TABLE).toString();

        final SampleScene scene = SampleScene.beforeUpgrade(1, Map.of(), "100%");
        private final MinitableClient client = MinitableClient.on(
                scene.cluster.operator().process(), SimulatedCluster.CONTROLLERS, ClientOptions.DEFAULTS);
        private final ControlClient controllers = scene.cluster.control().meaning(scene.table());
        private final Table successor;

        RowByRowReload() {
            scene.world.await(controllers.createLike(SampleScene.TABLE, HIDDEN));
            successor = scene.world.await(client.tableAsync(HIDDEN));
            scene.world.await(successor.put(List.of(-1L, 0L)));
        }

        void swap() {
            scene.world.await(controllers.succeededBy(successor.id()).truncateTable(SampleScene.TABLE));
        }

        long timestampOfRow() {
            return scene.world
                    .await(client.table(scene.table()).get(Key.of(-1L)))
                    .orElseThrow()
                    .commitTimestamp();
        }
    }

    @Test
    void aWaitForTheWatermarkEndsWithItsTable() {
        var scene = new SampleScene(1, Map.of(), "100%");
        scene.runSeconds(20);
        long tableId = scene.table().id();
        var reader = new WatermarkReader(
                scene.cluster.operator().process(), scene.cluster.operator().agent());
        var reading = reader.readAtLeast(List.of(tableId), Long.MAX_VALUE, Duration.ofHours(1));

        scene.world.await(scene.cluster.control().truncateTable(SampleScene.TABLE));
        scene.runSeconds(2);

        assertThat(reading).isCompleted();
    }
}
