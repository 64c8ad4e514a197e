package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.lab.sim.ScaleRun.Phase;
import io.minitable.lab.sim.ScaleRun.Size;
import io.minitable.protocol.NodeRole;
import io.minitable.rpc.methods.ControlMethods;
import io.minitable.rpc.methods.KeeperMethods;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ScaleRunTest {
    private static final Duration MEASURED = Duration.ofSeconds(20);

    /**
     * What a server's timers send the controllers each second, with the answers: 2 for heartbeats, 2 for reports, 1.2 for the
     * arbiter, 0.2 for the catalog and under 0.2 for checks of leaders.
     */
    private static final double ROUTINE_MESSAGES = 5.6;

    @Test
    void aTabletServersLoadDoesNotGrowWithTheClusterAndTheControllersGrowsOnlyWithItsServers() {
        Phase small = new ScaleRun(new Size(10, 40, 1, 2, false, false), _ -> {}).run(MEASURED);
        Phase large = new ScaleRun(new Size(40, 160, 1, 2, false, false), _ -> {}).run(MEASURED);
        assertThat(meanMessages(large, NodeRole.TABLET)).isLessThan(1.2 * meanMessages(small, NodeRole.TABLET));
        assertThat(large.loads().get(NodeRole.TABLET))
                .allSatisfy(load -> assertThat(load.peers()).isLessThan(16));
        assertThat((routineMessages(large) - routineMessages(small)) / 30).isLessThan(ROUTINE_MESSAGES);
        double forEachAddedServer =
                3 * (meanMessages(large, NodeRole.CONTROLLER) - meanMessages(small, NodeRole.CONTROLLER)) / 30;
        assertThat(forEachAddedServer).isLessThan(6);
    }

    /** The run itself fails if a task is too large, or if a replica is rebuilt for the zone that it cuts off. */
    @Test
    void tablesZonesAndPollingGatewaysKeepTheControllersTasksSmall() {
        Phase steady = new ScaleRun(new Size(12, 360, 3, 6, true, true), _ -> {}).run();

        assertThat(steady.messagesByMethod())
                .containsKeys(KeeperMethods.RECENT_SAMPLE_STATUS.name(), ControlMethods.LIST_NODES.name());
        assertThat(steady.largestControllerTaskBytes()).isPositive();
    }

    private static double routineMessages(Phase phase) {
        return 3 * meanMessages(phase, NodeRole.CONTROLLER) - messagesForWrites(phase);
    }

    /** Servers that were written to report their lineages. The controllers commit those, in messages that count at both ends. */
    private static double messagesForWrites(Phase phase) {
        return phase.messagesByMethod().get(KeeperMethods.REPORT_HISTORY.name())
                + 2 * phase.messagesByMethod().get("replication.control.batch");
    }

    private static double meanMessages(Phase phase, NodeRole role) {
        return phase.loads().get(role).stream()
                .mapToDouble(Load::messages)
                .average()
                .orElseThrow();
    }
}
