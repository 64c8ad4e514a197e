package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Key;
import io.minitable.protocol.HistoryReport;
import io.minitable.rpc.methods.TabletAdminMethods;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** If nothing was lost, no file of rows is left for an operator. */
class NeedlessFilesTest {
    private static final long FIRST = 0;
    private static final long MIDDLE = Workload.KEYS / 2;
    private static final long LAST = Workload.KEYS - 1;

    private final SampleScene scene = new SampleScene(3, Map.of("controller.repair_after", "5min"), "100%");

    @Test
    void aFileThatWasWrittenJustBeforeAPowerCutIsDeleted() {
        SimulatedNode server = scene.leader(FIRST);
        scene.network.hold(packet -> packet.from().equals(server.name()) && packet.message() instanceof HistoryReport);
        scene.moveOffLeader(FIRST);
        scene.runUntil(() -> !files(server).isEmpty());

        server.restart();
        scene.stopHolding();

        finishWithoutFiles(server);
    }

    @Test
    void aReplicaThatMissedTwoMergesLeavesNoFile() {
        SimulatedNode server = scene.outsider(MIDDLE);
        for (long key : List.of(FIRST, LAST)) {
            if (!scene.replicas(key).contains(server)) {
                scene.moveOffLeader(key);
            }
        }
        scene.cluster.await("whole tablets", () -> Simulation.staysWhole(scene.cluster));
        scene.replicas(MIDDLE).forEach(other -> scene.network.cut(server.name(), other.name()));

        scene.merge(LAST);
        scene.merge(MIDDLE);
        scene.network.heal();
        // The order to remove the last tablet's replica is late.
        scene.network.hold(packet ->
                packet.to().equals(server.name()) && packet.method().equals(TabletAdminMethods.DELETE_REPLICA));
        scene.runSeconds(15);
        scene.stopHolding();

        finishWithoutFiles(server);
    }

    /** A replica's rows go before its log, so a restart can bring the log back with no machine to say what it has applied. */
    @Test
    void theLogOfAMergedTabletIsNotListedAfterAStopAmidItsRemoval() {
        SimulatedNode server = stopAmidTheRemovalOfAMergedTablet();

        assertThat(server.disks().aside().keySet())
                .as("the log was set aside, and no operator is told")
                .anyMatch(name -> name.contains(".writes"))
                .noneMatch(name -> name.endsWith(".writes"));
        finishWithoutFiles(server);
    }

    @Test
    void norIsItAfterAForceOfAnotherTablet() {
        scene.replicas(FIRST).subList(0, 2).forEach(SimulatedNode::crash);
        scene.force(FIRST, false);
        scene.cluster.heal();
        scene.cluster.await("whole tablets", () -> Simulation.staysWhole(scene.cluster));
        assertThat(scene.replicas(LAST).stream().flatMap(node -> node.disks().aside().keySet().stream()))
                .as("files that the force left")
                .noneMatch(name -> name.endsWith(".writes"));

        SimulatedNode server = stopAmidTheRemovalOfAMergedTablet();

        assertThat(server.disks().aside().keySet())
                .as("files listed after the merge")
                .noneMatch(name -> name.endsWith(".writes"));
    }

    private SimulatedNode stopAmidTheRemovalOfAMergedTablet() {
        SimulatedNode server = scene.replicas(LAST).stream()
                .filter(scene.replicas(MIDDLE)::contains)
                .findFirst()
                .orElseThrow();
        scene.put(LAST);
        var _ = scene.cluster.control().mergeTablet(scene.table().id(), Key.of(LAST));
        scene.runUntil(() -> server.counts().get("minitable.replication.events removed tablet") > 0);

        server.slowSyncs(Duration.ofMillis(400));
        server.stop();
        server.revive();
        scene.runSeconds(30);
        return server;
    }

    private void finishWithoutFiles(SimulatedNode server) {
        scene.finish();
        boolean gone = scene.cluster.holdsWithin(
                Duration.ofMinutes(1),
                () -> server.disks().aside().keySet().stream().noneMatch(name -> name.contains(".rows")));
        assertThat(gone)
                .as("files left though nothing was lost: %s", files(server))
                .isTrue();
        assertThat(scene.cluster.lostWrites()).isEmpty();
    }

    private static List<String> files(SimulatedNode server) {
        return server.disks().aside().keySet().stream()
                .filter(name -> name.endsWith(".rows"))
                .toList();
    }
}
