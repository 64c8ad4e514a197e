package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Row;
import io.minitable.client.Table;
import io.minitable.control.ControlClient;
import io.minitable.core.Key;
import io.minitable.rpc.cluster.TemporaryName;
import io.minitable.rpc.cluster.WatermarkReader;
import io.minitable.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The samples of a table that has a successor, as it does while a buffered block's commit reloads it. */
class ReloadedSamplesTest {
    private static final long FRESH_MILLIS = 5_000;

    private final SampleScene scene = new SampleScene(1, Map.of(), "100%");

    @Test
    void theyStayFreshWhileTheSuccessorFills() {
        scene.runSeconds(20);
        assertThat(scene.ageMillis()).isLessThan(FRESH_MILLIS);

        String successor = new TemporaryName(1, 1, SampleScene.TABLE).toString();
        scene.world.await(scene.cluster.control().meaning(scene.table()).createLike(SampleScene.TABLE, successor));
        scene.runSeconds(20);

        assertThat(scene.ageMillis()).as("the age during the filling").isLessThan(FRESH_MILLIS);
    }

    /** It does what a gateway does that reloads a table before the upgrade is finished, and dies just after the swap. */
    @Test
    @KnownBug(
            value =
                    "A row-by-row reload's rows have the times of the filling until the gateway has written them again.",
            failsWith = "a row's time, against a watermark that lacked it")
    void noWatermarkHasPassedTheRowsThatTheSwapShows() {
        var client = MinitableClient.on(
                scene.cluster.operator().process(), SimulatedCluster.CONTROLLERS, ClientOptions.DEFAULTS);
        ControlClient controllers = scene.cluster.control().meaning(scene.table());
        String name = new TemporaryName(1, 1, SampleScene.TABLE).toString();
        scene.world.await(controllers.createLike(SampleScene.TABLE, name));
        Table successor = scene.world.await(client.tableAsync(name));
        scene.world.await(successor.put(List.of(-1L, 0L)));
        scene.runSeconds(5);
        long passed = scene.watermark();

        scene.world.await(controllers.succeededBy(successor.id()).truncateTable(SampleScene.TABLE));

        Row row =
                scene.world.await(client.table(scene.table()).get(Key.of(-1L))).orElseThrow();
        assertThat(row.commitTimestamp())
                .as("a row's time, against a watermark that lacked it")
                .isGreaterThan(passed);
    }

    @Test
    void aWaitForTheWatermarkEndsWithItsTable() {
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
