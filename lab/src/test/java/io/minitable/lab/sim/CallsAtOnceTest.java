package io.minitable.lab.sim;

import static io.minitable.lab.sim.SampleScene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.control.ControlClient;
import io.minitable.control.SampleClient;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.rpc.cluster.Catalog;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Two operators, or a script in parallel, make calls that concern the same thing. Each call ends. */
class CallsAtOnceTest {
    private static final long KEY = 40;
    private static final String DONE = "done";

    /** Requests that a virtual process makes at one instant would get the same id. */
    private static final Duration APART = Duration.ofNanos(1_000);

    private final SampleScene scene = new SampleScene(1, Map.of("controller.repair_after", "5min"), "10%");
    private final ControlClient control = scene.cluster.control();
    private final SampleClient samples = new SampleClient(
            scene.cluster.operator().process(), scene.cluster.operator().agent(), control);
    private final Catalog.Table table = scene.table();
    private final List<SimulatedNode> members = scene.replicas(KEY);

    @Test
    void twoForcesOfOneTabletMakeOneSuccessorAndBothNameIt() {
        long tabletId = tabletId(KEY);
        members.subList(0, 2).forEach(SimulatedNode::crash);

        CompletableFuture<String> first = control.forceTablet(tabletId, false);
        scene.world.runFor(APART);
        CompletableFuture<String> second = control.forceTablet(tabletId, false);

        assertThat(ends(first, second)).containsOnly(DONE);
        assertThat(first.join()).isEqualTo(second.join()).contains("the new tablet is " + tabletId(KEY));
        assertThat(scene.table().descriptor().getAbandonedTabletIdsList()).containsExactly(tabletId);
    }

    @Test
    void forcesOfNeighboursAtOnceKeepEveryRow() {
        scene.split(KEY);
        scene.runSeconds(3);
        List<Long> ids = List.of(tabletId(0), tabletId(KEY));
        members.subList(0, 2).forEach(SimulatedNode::crash);

        assertThat(outcomes(
                        () -> control.forceTablet(ids.getFirst(), false),
                        () -> control.forceTablet(ids.getLast(), false)))
                .containsOnly(DONE);
        scene.finish();
    }

    @Test
    void theSameChangeOfTabletsTwice() {
        String spare = scene.outsider(KEY).name();
        long tabletId = tabletId(KEY);

        assertThat(twice(() -> control.moveTablet(tabletId, members.getFirst().name(), spare)))
                .containsOnly(DONE);
        assertThat(twice(() -> control.splitTablet(TABLE, Key.of(KEY)))).containsOnly(DONE);
        assertThat(twice(() -> control.mergeTablet(table.id(), Key.of(KEY)))).containsOnly(DONE);
        assertThat(twice(() -> control.drainNode(spare))).containsOnly(DONE);
        assertThat(twice(() -> control.undrainNode(spare))).containsOnly(DONE);
        scene.finish();
    }

    @Test
    void theSameChangeOfSamplesTwice() {
        assertThat(twice(() -> samples.splitShard(TABLE, Key.of(KEY)))).containsOnly(DONE);
        Catalog.Table split = scene.table();
        assertThat(twice(() -> samples.mergeShard(split, Key.of(KEY)))).containsOnly(DONE);
        assertThat(twice(() -> samples.audit(TABLE))).containsOnly(DONE);
        assertThat(twice(() -> control.createSample(TABLE, Rate.parse("100%")))).contains(DONE);
        assertThat(twice(() -> control.dropSample(TABLE, Rate.parse("100%")))).contains(DONE);
        scene.finish();
    }

    @Test
    void changesOfTabletsThatContradictEachOther() {
        String spare = scene.outsider(KEY).name();
        long tabletId = tabletId(KEY);

        assertThat(outcomes(
                        () -> control.moveTablet(tabletId, members.getFirst().name(), spare),
                        () -> control.moveTablet(tabletId, members.getLast().name(), spare)))
                .containsExactlyInAnyOrder(DONE, "22023");
        assertThat(outcomes(
                        () -> control.splitTablet(TABLE, Key.of(KEY)),
                        () -> control.splitTablet(TABLE, Key.of(KEY + 5))))
                .containsOnly(DONE);
        assertThat(outcomes(
                        () -> control.mergeTablet(table.id(), Key.of(KEY)),
                        () -> control.splitTablet(TABLE, Key.of(KEY + 2))))
                .containsOnly(DONE);
        scene.finish();
    }

    @Test
    void changesOfShardsThatContradictEachOther() {
        assertThat(outcomes(
                        () -> samples.splitShard(TABLE, Key.of(KEY)), () -> samples.splitShard(TABLE, Key.of(KEY + 5))))
                .containsOnly(DONE);
        Catalog.Table split = scene.table();

        assertThat(outcomes(() -> samples.mergeShard(split, Key.of(KEY)), () -> samples.splitShard(TABLE, Key.of(KEY))))
                .containsOnly(DONE);
        scene.finish();
    }

    private long tabletId(long key) {
        return scene.tablet(key).getRoute().getTabletId();
    }

    private List<String> twice(Supplier<CompletableFuture<?>> call) {
        return outcomes(call, call);
    }

    private List<String> outcomes(Supplier<CompletableFuture<?>> first, Supplier<CompletableFuture<?>> second) {
        CompletableFuture<?> earlier = first.get();
        scene.world.runFor(APART);
        return ends(earlier, second.get());
    }

    private List<String> ends(CompletableFuture<?> first, CompletableFuture<?> second) {
        scene.runUntil(() -> first.isDone() && second.isDone());
        return Stream.of(first, second)
                .map(call -> call.isCompletedExceptionally()
                        ? MinitableException.from(call.exceptionNow()).state().code()
                        : DONE)
                .toList();
    }
}
