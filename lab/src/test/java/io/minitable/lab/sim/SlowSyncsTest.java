package io.minitable.lab.sim;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Every disk works, but slowly. */
class SlowSyncsTest {
    private final SampleScene scene = new SampleScene(
            4, Map.of("replication.segment_bytes", "2kb", "replication.retained_log_bytes", "8kb"), "100%");

    @Test
    void writesCommitThoughTheLogTurnsOverWhileTheyAreSynced() {
        for (String table : List.of("second", "third", "fourth", "fifth")) {
            scene.workload.createTable(table, 4, 1);
        }
        scene.cluster.nodes().forEach(node -> node.slowSyncs(Duration.ofSeconds(1)));

        scene.workload.requireProgressFor(Duration.ofSeconds(20), Duration.ofSeconds(50), Duration.ofSeconds(50));

        scene.finish();
    }
}
