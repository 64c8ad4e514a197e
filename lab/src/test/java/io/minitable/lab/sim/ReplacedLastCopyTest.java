package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Key;
import io.minitable.protocol.Branch;
import io.minitable.protocol.HistoryReport;
import io.minitable.protocol.NodeRole;
import io.minitable.rpc.history.Lineages;
import io.minitable.tablet.api.LocalTablet;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The one replica with a lost write gives way to the history that went on, while the controllers say nothing. */
class ReplacedLastCopyTest {
    private static final long KEY = 40;

    private final SampleScene scene = new SampleScene(
            1,
            Map.of(
                    "controller.repair_after", "1h",
                    "replication.segment_bytes", "16kB",
                    "replication.retained_log_bytes", "32kB",
                    "replication.max_log_bytes", "64kB"),
            "100%");
    private final long tableId = scene.table().id();
    private final SimulatedNode holder = scene.replicas(KEY).getLast();

    @Test
    void itsRowsAreInAFileBeforeASnapshotReplacesIt() {
        SimulatedNode.Backup later = loseAWrite(holder, () -> {
            scene.runSeconds(1);
            holder.stop();
        });
        for (int write = 0; write < 1_000; write++) {
            scene.put(1);
        }

        returnWith(later);

        assertThat(holder.disks().keptRows()).isNotEmpty();
        scene.stopHolding();
        scene.cluster.await("the loss", () -> !scene.cluster.lostWrites().isEmpty());
        scene.cluster.await("whole tablets", () -> Simulation.isWhole(scene.cluster));
    }

    @Test
    void itsRowsAreKeptThoughItCrashedBeforeItKnewTheWriteToBeCommitted() {
        SimulatedNode follower = scene.replicas(KEY).stream()
                .filter(node -> !node.equals(scene.leader(KEY)))
                .findFirst()
                .orElseThrow();
        SimulatedNode.Backup later = loseAWrite(follower, () -> {
            scene.world.runFor(Duration.ofMillis(10));
            follower.crash();
        });

        follower.restore(later);
        scene.runSeconds(30);

        assertThat(follower.disks().aside()).as("its file").isNotEmpty();
    }

    @Test
    void theRowsOfOneThatIsTooFarBehindToBeComparedAreKeptForGood() {
        List<Branch> known = branchesOn(scene.leader(KEY));
        holder.stop();
        List<SimulatedNode> others =
                scene.replicas(KEY).stream().filter(SimulatedNode::isRunning).toList();
        // Not every pause begins a branch.
        for (int pause = 0; !Collections.disjoint(known, branchesOn(scene.leader(KEY))); pause++) {
            assertThat(pause).as("pauses").isLessThan(2 * Lineages.MAX_BRANCHES);
            SimulatedNode leader = scene.leader(KEY);
            leader.pause();
            scene.runSeconds(2);
            others.forEach(SimulatedNode::revive);
            for (int write = 0; write < 15; write++) {
                scene.put(1);
            }
        }
        scene.runSeconds(3);

        holder.revive();
        scene.runSeconds(30);

        assertThat(holder.disks().keptRows().values())
                .anyMatch(note -> note.toStringUtf8().contains("too many elections"));
    }

    private List<Branch> branchesOn(SimulatedNode server) {
        return server.tabletServer()
                .tablets()
                .find(tableId, Key.of(KEY))
                .lineage()
                .getBranchesList();
    }

    /** Leaves the witness down, and gives the disk on which it has the write. */
    private SimulatedNode.Backup loseAWrite(SimulatedNode witness, Runnable end) {
        scene.runSeconds(2);
        Map<SimulatedNode, SimulatedNode.Backup> backups = new LinkedHashMap<>();
        scene.cluster.nodes().stream()
                .filter(node -> node.role() != NodeRole.GATEWAY)
                .forEach(node -> backups.put(node, node.backUp()));
        scene.put(KEY);
        end.run();
        SimulatedNode.Backup later = witness.backUp();
        backups.keySet().forEach(SimulatedNode::crash);
        backups.forEach(SimulatedNode::restore);
        scene.runSeconds(10);
        witness.stop();
        return later;
    }

    /** Stops at the event that destroys the old replica. */
    private void returnWith(SimulatedNode.Backup later) {
        scene.network.hold(packet ->
                packet.message() instanceof HistoryReport && packet.from().equals(holder.name()));
        holder.restore(later);
        scene.runUntil(() -> held() != null);
        LocalTablet old = held();
        scene.runUntil(() -> !old.equals(held()));
    }

    private LocalTablet held() {
        return holder.tabletServer().tablets().find(tableId, Key.of(KEY));
    }
}
