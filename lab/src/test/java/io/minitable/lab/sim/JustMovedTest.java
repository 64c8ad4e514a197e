package io.minitable.lab.sim;

import io.minitable.protocol.NodeRole;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A move has just promoted its learner, when every tablet server is killed and one of those that stayed is lost. */
class JustMovedTest {
    private static final String CHANGES = "replication.events members_changed tablet";

    private final SampleScene scene = new SampleScene(1, Map.of(), "100%");

    /** The second change of members is the promotion, and the third removes the old voter. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void theTabletGoesOnThoughItsNewVoterWasSlowToStoreAChange(int change) {
        SimulatedNode leader = scene.leader(0);
        SimulatedNode target = scene.outsider(0);
        List<SimulatedNode> followers =
                scene.replicas(0).stream().filter(node -> !node.equals(leader)).toList();
        scene.runSeconds(3);
        long changes = scene.count(CHANGES);
        var _ = scene.cluster
                .control()
                .moveTablet(
                        scene.tablet(0).getRoute().getTabletId(),
                        followers.getFirst().name(),
                        target.name());
        scene.runUntil(() -> scene.count(CHANGES) == changes + change);
        target.hangDisk(false);
        scene.world.runFor(Duration.ofMillis(500));

        scene.cluster.nodes(NodeRole.TABLET).forEach(SimulatedNode::kill);
        followers.getLast().wipe();

        scene.cluster.heal();
        scene.cluster.await("a whole tablet", () -> Simulation.isWhole(scene.cluster));
        scene.finish();
    }
}
