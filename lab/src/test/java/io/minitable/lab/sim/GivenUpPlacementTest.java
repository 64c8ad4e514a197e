package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.control.ControlClient;
import io.minitable.core.Key;
import io.minitable.protocol.NodeRole;
import io.minitable.rpc.methods.TabletAdminMethods;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of a move or a merge whose caller no longer waits. */
class GivenUpPlacementTest {
    private static final long MIDDLE = Workload.KEYS / 2;

    private final SampleScene scene = new SampleScene(
            2,
            Map.of("controller.balance", "off", "controller.merge_patience", "60min", "tablet.merge_bytes", "1kb"),
            "100%");
    private final ControlClient control = scene.cluster.control();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMoveThatFailedIsNotMadeWhenItsTargetReturns(boolean leaderIsNotTold) {
        List<SimulatedNode> before = scene.replicas(0);
        SimulatedNode target = scene.outsider(0);
        SimulatedNode source = before.stream()
                .filter(node -> !node.equals(scene.leader(0)))
                .findFirst()
                .orElseThrow();
        long tabletId = scene.tablet(0).getRoute().getTabletId();
        target.pause();
        CompletableFuture<String> move = control.moveTablet(tabletId, source.name(), target.name());
        if (leaderIsNotTold) {
            scene.runSeconds(1);
            scene.network.hold(packet -> packet.method().equals(TabletAdminMethods.SET_REPLICAS));
        }
        assertThatThrownBy(() -> scene.world.await(move)).hasMessageContaining("is down");

        scene.runSeconds(leaderIsNotTold ? 5 : 1);
        target.revive();
        scene.runSeconds(20);

        assertThat(scene.replicas(0)).containsExactlyInAnyOrderElementsOf(before);
    }

    @Test
    void aMergeOfSeveralPartsIsFinished() {
        cancelMergeInItsFirstPart();

        scene.runSeconds(60);

        assertThat(scene.cluster.tablets()).hasSize(1);
    }

    @Test
    void alsoByTheNextLeaderOfTheControllers() {
        cancelMergeInItsFirstPart();

        scene.cluster.nodes(NodeRole.CONTROLLER).forEach(SimulatedNode::restart);
        scene.runSeconds(60);

        assertThat(scene.cluster.tablets()).hasSize(1);
    }

    @Test
    void itDoesNotUndoALaterSplit() {
        cancelMergeInItsFirstPart();
        long last = Workload.KEYS - 1;

        scene.split(last);
        scene.runSeconds(60);

        assertThat(Key.from(scene.tablet(last).getRoute().getKeys().getStart())).isEqualTo(Key.of(last));
    }

    private void cancelMergeInItsFirstPart() {
        LongStream.range(MIDDLE, Workload.KEYS).forEach(scene::put);
        scene.network.hold(packet -> packet.method().equals(TabletAdminMethods.SPLIT));
        CompletableFuture<String> merge = control.mergeTablet(scene.table().id(), Key.of(MIDDLE));
        scene.runUntil(() -> scene.network.heldCount() > 0);
        merge.cancel(false);
        scene.runSeconds(2);
        scene.network.release();
    }
}
