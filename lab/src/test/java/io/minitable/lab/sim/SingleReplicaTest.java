package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class SingleReplicaTest {
    @Test
    void movesSucceedAndLeaveOneReplica() {
        SampleScene scene = new SampleScene(1, Map.of("controller.tablet_replicas", "1"), "100%");
        scene.churn();
        for (int move = 0; move < 10; move++) {
            String to = scene.outsider(0).name();
            scene.world.await(scene.cluster
                    .control()
                    .moveTablet(
                            scene.tablet(0).getRoute().getTabletId(),
                            scene.leader(0).name(),
                            to));

            assertThat(scene.replicas(0)).extracting(SimulatedNode::name).containsExactly(to);
        }
        scene.finish();
    }
}
