package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.rpc.cluster.TemporaryName;
import io.minitable.testing.KnownBug;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The samples of a table that has a successor, as it does while a buffered block's commit reloads it. */
class ReloadedSamplesTest {
    private static final long FRESH_MILLIS = 5_000;

    private final SampleScene scene = new SampleScene(1, Map.of(), "100%");

    @Test
    @KnownBug(
            value = "a table's watermark stands still while its successor fills",
            failsWith = "the age during the filling")
    void theyStayFreshWhileTheSuccessorFills() {
        scene.runSeconds(20);
        assertThat(scene.ageMillis()).isLessThan(FRESH_MILLIS);

        String successor = new TemporaryName(1, 1, SampleScene.TABLE).toString();
        scene.world.await(scene.cluster.control().meaning(scene.table()).createLike(SampleScene.TABLE, successor));
        scene.runSeconds(20);

        assertThat(scene.ageMillis()).as("the age during the filling").isLessThan(FRESH_MILLIS);
    }
}
