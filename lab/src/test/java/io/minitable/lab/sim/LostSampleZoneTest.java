package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three zones, of which two have a sample server. */
class LostSampleZoneTest {
    private final SimulatedCluster cluster = new SimulatedCluster(new World(1), Map.of(), 3, 2, 3);

    @BeforeEach
    void create() {
        cluster.awaitHealthy();
        new Workload(cluster).createTable("docs", 1, 1, "100%");
        assertThat(warningsSoon()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLossOfOneIsWarnedOf(boolean drained) {
        cluster.node("s2").crash();
        if (drained) {
            cluster.world().await(cluster.control().drainNode("s2", true));
        }

        assertThat(warningsSoon())
                .as("the warnings")
                .anyMatch(warning -> warning.startsWith("1 sample shards have all their replicas in one zone"));
    }

    private List<String> warningsSoon() {
        cluster.world().runFor(Duration.ofMinutes(1));
        return cluster.world().await(cluster.control().describeNodes()).getWarningsList();
    }
}
