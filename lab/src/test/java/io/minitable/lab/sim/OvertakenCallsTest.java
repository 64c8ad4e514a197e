package io.minitable.lab.sim;

import static io.minitable.lab.sim.SampleScene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Key;
import io.minitable.protocol.OperationRequest;
import io.minitable.rpc.Method;
import io.minitable.rpc.methods.TabletAdminMethods;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A call's work is done, and undone by another operator, before its caller asks again. */
class OvertakenCallsTest {
    private static final long MIDDLE = Workload.KEYS / 2;
    private static final Key KEY = Key.of(MIDDLE);

    private final SampleScene scene = new SampleScene(1, Map.of("controller.merge_patience", "60min"), "100%");

    @Test
    void aMergeOfTablets() {
        scene.split(MIDDLE);
        CompletableFuture<String> merge =
                scene.cluster.control().mergeTablet(scene.table().id(), KEY);
        delay(TabletAdminMethods.ABSORB, OperationRequest::hasMergeTablets, () -> tablets() == 1);

        scene.split(MIDDLE);
        resume(merge);

        assertThat(tablets()).isEqualTo(2);
    }

    @Test
    void aSplitOfATablet() {
        CompletableFuture<String> split = scene.cluster.control().splitTablet(TABLE, KEY);
        delay(TabletAdminMethods.SPLIT, OperationRequest::hasSplitTablet, () -> tablets() == 2);

        scene.merge(MIDDLE);
        resume(split);

        assertThat(tablets()).isOne();
    }

    @Test
    void aMove() {
        List<SimulatedNode> before = scene.replicas(0);
        SimulatedNode source = before.getFirst();
        String target = scene.outsider(0).name();
        long tabletId = scene.tablet(0).getRoute().getTabletId();
        CompletableFuture<String> move = scene.cluster.control().moveTablet(tabletId, source.name(), target);
        delay(
                TabletAdminMethods.SET_REPLICAS,
                request -> request.getMoveTablet().getToNode().equals(target),
                () -> !scene.replicas(0).contains(source));

        scene.world.await(scene.cluster.control().moveTablet(tabletId, target, source.name()));
        resume(move);

        assertThat(scene.replicas(0)).containsExactlyInAnyOrderElementsOf(before);
    }

    @Test
    void aSplitOfAShard() {
        CompletableFuture<String> split = scene.cluster.samples().splitShard(TABLE, KEY);
        holdRepetitions(OperationRequest::hasSplitShard);
        scene.cluster.await("the split", () -> scene.shards().size() == 2);

        scene.world.await(scene.cluster.samples().mergeShard(scene.table(), KEY));
        resume(split);

        assertThat(scene.shards()).hasSize(1);
    }

    @Test
    void aMergeOfShards() {
        scene.world.await(scene.cluster.samples().splitShard(TABLE, KEY));
        CompletableFuture<String> merge = scene.cluster.samples().mergeShard(scene.table(), KEY);
        holdRepetitions(OperationRequest::hasMergeShards);
        scene.cluster.await("the merge", () -> scene.shards().size() == 1);

        scene.world.await(scene.cluster.samples().splitShard(TABLE, KEY));
        resume(merge);

        assertThat(scene.shards()).hasSize(2);
    }

    @Test
    void aMergeOfTabletsThatHasYetToBeginKeepsALaterBoundary() {
        scene.split(MIDDLE);
        CompletableFuture<String> merge =
                scene.cluster.control().mergeTablet(scene.table().id(), KEY);
        scene.network.hold(packet -> packet.message() instanceof OperationRequest request && request.hasMergeTablets());
        scene.runUntil(() -> scene.network.heldCount() > 0);

        scene.split(MIDDLE + 5);
        resume(merge);

        assertThat(scene.cluster.tablets())
                .map(tablet -> Key.from(tablet.getRoute().getKeys().getStart()))
                .containsExactly(Key.EMPTY, Key.of(MIDDLE + 5));
    }

    @Test
    void soDoesOneOfShards() {
        scene.world.await(scene.cluster.samples().splitShard(TABLE, KEY));
        CompletableFuture<String> merge = scene.cluster.samples().mergeShard(scene.table(), KEY);
        scene.network.hold(packet -> packet.message() instanceof OperationRequest request && request.hasMergeShards());

        scene.world.await(scene.cluster.samples().splitShard(TABLE, Key.of(MIDDLE + 5)));
        resume(merge);

        assertThat(scene.shards())
                .map(shard -> Key.from(shard.getKeys().getStart()))
                .containsExactly(Key.EMPTY, Key.of(MIDDLE + 5));
    }

    /** The step outlasts the first call, which the leader holds for a second. */
    private void delay(Method<?, ?> step, Predicate<OperationRequest> caller, BooleanSupplier isDone) {
        scene.network.hold(packet -> packet.method().equals(step)
                || (packet.message() instanceof OperationRequest request && request.getBegun()));
        scene.runSeconds(2);
        holdRepetitions(caller);
        scene.network.release(packet -> packet.method().equals(step));
        scene.cluster.await("the work", isDone);
    }

    private void holdRepetitions(Predicate<OperationRequest> caller) {
        scene.network.hold(packet ->
                packet.message() instanceof OperationRequest request && request.getBegun() && caller.test(request));
    }

    private void resume(CompletableFuture<String> call) {
        assertThat(call).isNotDone();
        scene.network.release();
        scene.world.await(call);
        scene.runSeconds(10);
    }

    private int tablets() {
        return scene.cluster.tablets().size();
    }
}
