package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.protocol.NodeRole;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ScaleRunTest {
    private static final Duration MEASURED = Duration.ofSeconds(20);

    @Test
    void aTabletServersLoadDoesNotGrowWithTheClusterAndTheControllersGrowsOnlyWithItsServers() {
        Map<NodeRole, List<Load>> small = new ScaleRun(10, 40, _ -> {}).run(MEASURED);
        Map<NodeRole, List<Load>> large = new ScaleRun(40, 160, _ -> {}).run(MEASURED);
        assertThat(meanMessages(large.get(NodeRole.TABLET))).isLessThan(1.2 * meanMessages(small.get(NodeRole.TABLET)));
        assertThat(large.get(NodeRole.TABLET))
                .allSatisfy(load -> assertThat(load.peers()).isLessThan(16));
        double forEachAddedServer =
                3 * (meanMessages(large.get(NodeRole.CONTROLLER)) - meanMessages(small.get(NodeRole.CONTROLLER))) / 30;
        assertThat(forEachAddedServer).isLessThan(6);
    }

    private static double meanMessages(List<Load> loads) {
        return loads.stream().mapToDouble(Load::messages).average().orElseThrow();
    }
}
