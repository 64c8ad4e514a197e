package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Key;
import io.minitable.protocol.Delivery;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.NodeRole;
import io.minitable.rpc.methods.TabletAdminMethods;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a merge must not cost: writes while the controllers are away, and the samples' recent history. */
class MergeSideEffectsTest {
    private static final long MIDDLE = Workload.KEYS / 2;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFrozenKeysTakeWritesThoughTheControllersStopAfterTheFreeze(boolean apart) {
        SampleScene scene = new SampleScene(2, Map.of(), "100%");
        if (apart) {
            moveApart(scene);
        }
        scene.put(MIDDLE);
        scene.network.hold(packet -> packet.method().equals(TabletAdminMethods.ABSORB)
                && SimulatedCluster.CONTROLLERS.contains(packet.from()));
        var _ = scene.cluster.control().mergeTablet(scene.table().id(), Key.of(MIDDLE));
        scene.runUntil(() -> scene.network.heldCount() > 0);

        scene.cluster.nodes(NodeRole.CONTROLLER).forEach(SimulatedNode::pause);

        assertThat(scene.put(MIDDLE)).isPositive();
        scene.finish();
    }

    /** Leaves the right tablet on servers that will not hear of the merge. */
    private static void moveApart(SampleScene scene) {
        List.of("t5", "t6", "t7").forEach(name -> scene.cluster.add(name, NodeRole.TABLET));
        scene.runSeconds(2);
        long tabletId = scene.tablet(MIDDLE).getRoute().getTabletId();
        int next = 5;
        for (SimulatedNode from : scene.replicas(MIDDLE)) {
            scene.world.await(scene.cluster.control().moveTablet(tabletId, from.name(), "t" + next++));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"50ms", "400ms"})
    void theSamplesKeepTheirHistoryThoughTheChangesDoNotFitInTheEntry(String tick) {
        assertHistorySurvivesAMerge(busyScene(tick));
    }

    @Test
    void theSamplesKeepTheHistoryOfAnIdleLeftHalfWhoseSegmentsAreLate() {
        SampleScene scene = busyScene("50ms");
        moveApart(scene);
        scene.runSeconds(3);
        String left = scene.leader(0).name();
        scene.network.hold(
                packet -> packet.message() instanceof Delivery && packet.from().equals(left));
        scene.world.schedule(Duration.ofMillis(700).toNanos(), scene.network::release);

        assertHistorySurvivesAMerge(scene);
    }

    @Test
    void noMergeWaitsForASampleServerThatDoesNotAnswer() {
        SampleScene scene = busyScene("50ms");
        scene.runSeconds(3);
        scene.cluster.node("s2").pause();
        for (int round = 0; round < 300; round++) {
            for (long key = MIDDLE; key < Workload.KEYS; key++) {
                var _ = scene.write(Mutation.Kind.PUT, key);
            }
            scene.world.runFor(Duration.ofMillis(5));
        }
        long startNanos = scene.world.nowNanos();

        scene.merge(MIDDLE);

        assertThat(Duration.ofNanos(scene.world.nowNanos() - startNanos)).isLessThan(Duration.ofSeconds(1));
        scene.finish();
    }

    private static SampleScene busyScene(String tick) {
        return new SampleScene(
                2, Map.of("tablet.tick", tick, "tablet.merge_bytes", "2kb", "sample.retention", "2min"), "100%");
    }

    private static void assertHistorySurvivesAMerge(SampleScene scene) {
        long watermark = scene.watermark();
        long tableId = scene.table().id();
        CompletableFuture<String> merged = scene.cluster
                .operator()
                .process()
                .after(Duration.ofMillis(130))
                .thenCompose(_ -> scene.cluster.control().mergeTablet(tableId, Key.of(MIDDLE)));

        while (!merged.isDone()) {
            for (long key = MIDDLE; key < Workload.KEYS; key++) {
                var _ = scene.write(Mutation.Kind.PUT, key);
            }
            scene.world.runFor(Duration.ofMillis(5));
        }
        scene.runSeconds(2);

        assertThat(scene.cluster.tablets()).hasSize(1);
        assertThat(scene.isReadable("100%", watermark)).isTrue();
        scene.finish();
    }
}
