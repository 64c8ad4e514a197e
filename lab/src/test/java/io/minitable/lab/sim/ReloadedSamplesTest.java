package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.rpc.cluster.TemporaryName;
import io.minitable.rpc.cluster.WatermarkReader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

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
