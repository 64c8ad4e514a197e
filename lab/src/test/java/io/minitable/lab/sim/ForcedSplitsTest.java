package io.minitable.lab.sim;

import static io.minitable.lab.sim.SampleScene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Key;
import io.minitable.protocol.NodeRole;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forces of tablets whose splits the survivor, or the controllers, have missed. */
class ForcedSplitsTest {
    private static final long KEY = 20;
    private static final long LATER_KEY = 40;

    private final SampleScene scene = new SampleScene(1, Map.of("controller.repair_after", "10min"), "100%");
    private final List<SimulatedNode> members = scene.replicas(KEY);
    private final List<SimulatedNode> others = List.of(
            scene.outsider(KEY), scene.cluster.add("t5", NodeRole.TABLET), scene.cluster.add("t6", NodeRole.TABLET));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSurvivorFromBeforeItsSplitsBringsBackAllButTheKeysOfAChildThatHasAReplica(boolean childHasALeader) {
        SimulatedNode late = members.getFirst();
        scene.runSeconds(2);
        late.stop();
        scene.split(KEY);
        scene.split(LATER_KEY);
        move(KEY, 0);
        if (childHasALeader) {
            move(KEY, 1);
        }
        scene.put(KEY);
        scene.runSeconds(2);
        members.subList(1, 3).forEach(SimulatedNode::crash);
        members.subList(1, 3).forEach(SimulatedNode::wipe);
        late.revive();

        scene.force(0, false);
        if (!childHasALeader) {
            scene.force(KEY, false);
        }

        assertNothingIsLost();
        assertThat(late.disks().aside()).isEmpty();
    }

    @Test
    void aChildThatTheControllersForgotAndThatHasNoLeaderIsListedAndCanBeForced() {
        forgetAChildAndLose(others.subList(0, 2));

        assertThat(scene.tablet(LATER_KEY).getDetail()).contains("force_tablet").doesNotContain("accept_empty");
        scene.force(LATER_KEY, false);

        scene.cluster.await("whole tablets", () -> Simulation.isWhole(scene.cluster));
        assertThat(scene.leader(LATER_KEY)
                        .tabletServer()
                        .tablets()
                        .find(scene.table().id(), Key.of(LATER_KEY))
                        .view()
                        .get(Key.of(LATER_KEY)))
                .isNotNull();
    }

    @Test
    void keysOfAForgottenChildOfWhichNothingIsLeftCanBeGivenToAnEmptyTablet() {
        forgetAChildAndLose(others);
        long before = scene.tablet(KEY).getRoute().getTabletId();

        assertThat(scene.tablet(KEY).getDetail()).contains("no leader has reported", "accept_empty");
        scene.force(KEY, true);

        scene.cluster.await("whole tablets", () -> Simulation.isWhole(scene.cluster));
        assertThat(scene.tablet(KEY).getRoute().getTabletId()).isEqualTo(before);
        assertThat(scene.put(LATER_KEY)).isPositive();
    }

    private void forgetAChildAndLose(List<SimulatedNode> lost) {
        scene.runSeconds(2);
        List<SimulatedNode> controllers = scene.cluster.nodes(NodeRole.CONTROLLER);
        List<SimulatedNode.Backup> backups =
                controllers.stream().map(SimulatedNode::backUp).toList();
        scene.split(LATER_KEY);
        for (int position = 0; position < members.size(); position++) {
            move(LATER_KEY, position);
        }
        scene.split(KEY);
        scene.runSeconds(3);
        controllers.forEach(SimulatedNode::crash);
        lost.forEach(SimulatedNode::crash);
        lost.forEach(SimulatedNode::wipe);
        scene.runSeconds(10);
        for (int position = 0; position < controllers.size(); position++) {
            controllers.get(position).restore(backups.get(position));
        }
        scene.runSeconds(20);
    }

    private void move(long key, int position) {
        scene.runSeconds(2);
        scene.world.await(scene.cluster
                .control()
                .moveTablet(
                        scene.tablet(key).getRoute().getTabletId(),
                        members.get(position).name(),
                        others.get(position).name()));
    }

    private void assertNothingIsLost() {
        scene.cluster.await("whole tablets", () -> Simulation.isWhole(scene.cluster));
        scene.workload.awaitFresh(TABLE);
        scene.finish();
        assertThat(scene.cluster.lostWrites()).isEmpty();
    }
}
