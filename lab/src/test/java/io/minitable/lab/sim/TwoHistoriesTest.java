package io.minitable.lab.sim;

import io.minitable.testing.KnownBug;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A tablet has gone back in time on all its servers. Then one of them gets a disk from the history that was lost. */
class TwoHistoriesTest {
    private static final long KEY = 40;
    private static final int LOST_WRITES = 200;

    private final SampleScene scene = new SampleScene(1, Map.of(), "100%");
    private final List<SimulatedNode> voters = scene.replicas(KEY);

    @Test
    void aWriteThatIsAcknowledgedAfterThatSurvivesTheLeadersCrash() {
        bringBackALostDisk(0);

        scene.put(KEY);
        scene.leader(KEY).crash();
        scene.runSeconds(5);

        scene.finish();
    }

    @Test
    @KnownBug(
            value = "a member of a lost history passes for a follower once the leader's log is longer",
            failsWith = "never written")
    void itsRowsAreNotServedThoughTheTabletHasOutgrownItsLog() {
        SimulatedNode stranger = bringBackALostDisk(2 * LOST_WRITES);

        scene.cluster.await("it to lead", () -> {
            scene.leader(KEY).restart();
            scene.runSeconds(3);
            return scene.leader(KEY).equals(stranger);
        });

        scene.finish();
    }

    private SimulatedNode bringBackALostDisk(int writesMeanwhile) {
        scene.runSeconds(2);
        List<SimulatedNode.Backup> old =
                voters.stream().map(SimulatedNode::backUp).toList();
        // Both histories then have a leader of the same term.
        voters.forEach(SimulatedNode::restart);
        for (int write = 0; write < LOST_WRITES; write++) {
            scene.put(KEY);
        }
        scene.runSeconds(2);
        List<SimulatedNode.Backup> late =
                voters.stream().map(SimulatedNode::backUp).toList();
        voters.forEach(SimulatedNode::crash);
        voters.forEach(node -> node.restore(old.get(voters.indexOf(node))));
        SimulatedNode leader = scene.leader(KEY);
        SimulatedNode follower =
                voters.stream().filter(node -> !node.equals(leader)).findFirst().orElseThrow();
        scene.runSeconds(5);
        for (int write = 0; write < writesMeanwhile; write++) {
            scene.put(0);
        }
        follower.restore(late.get(voters.indexOf(follower)));
        scene.runSeconds(5);
        scene.workload.startOver();
        return follower;
    }
}
