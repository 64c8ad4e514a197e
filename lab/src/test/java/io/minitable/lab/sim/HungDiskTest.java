package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A tablet server's process lives and answers, but its disk does not. */
class HungDiskTest {
    private final SampleScene scene = new SampleScene(1, Map.of(), "100%");

    @Test
    void itsServerIsUnhealthyAndIsReplacedAsADeadOneWouldBe() {
        SimulatedNode hung = scene.leader(0);
        scene.churn();

        hung.process().setMaxWorkTime(Duration.ofDays(1_000));

        scene.cluster.await("its replacement", () -> !scene.replicas(0).contains(hung));
        assertThat(hung.isHealthy()).isFalse();
        hung.crash();
        scene.finish();
    }
}
