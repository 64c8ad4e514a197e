package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.protocol.Delivery;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A rolling restart goes on to the twin as soon as a sample server is healthy. */
class LaggingReplicaTest {
    private final SampleScene scene = new SampleScene(1, Map.of(), "100%");

    @Test
    void aServerThatHasAllItsKeysButIsFarBehindIsNotHealthy() {
        SimulatedNode lagging = scene.cluster.node("s2");
        scene.network.hold(
                packet -> packet.message() instanceof Delivery && packet.to().equals(lagging.name()));
        scene.runSeconds(5);

        assertThat(lagging.isHealthy()).isFalse();

        scene.network.release();
        scene.cluster.awaitHealthy();
    }
}
