package io.minitable.vector.scan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.minitable.rpc.memory.CacheBudget;
import io.minitable.sql.fragment.Broadcast;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Shape;
import io.minitable.sql.fragment.Step;
import io.minitable.sql.function.Scalars;
import io.minitable.types.batch.RowBatches;
import io.minitable.vector.block.ShardView;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GroupCacheTest {
    private static final int MEGABYTE = 1 << 20;

    private final CacheBudget budget = CacheBudget.unlimited();
    private final GroupCache cache = new GroupCache(16 * MEGABYTE, budget, Ticker.systemTicker());
    private final ShardView view =
            new RandomTable(new Random(1), 0).insert(1).shard.view();

    private ShapeCache<Kept<?>>.Entry claim(int shape) {
        var fragment =
                new Fragment(List.of(), List.of(), List.of(Scalars.integer(shape)), true, List.of(), List.of(), null);
        return cache.claim(Shape.of(fragment), null, view);
    }

    @Test
    void theSideOfAJoinCountsOnceHoweverManyShapesHoldIt() {
        Broadcast shared = sideOf(0);
        IntStream.range(0, 50).forEach(shape -> join(shape, shared));
        assertThat(cache.sizeBytes()).isBetween((long) MEGABYTE, 2L * MEGABYTE);
        IntStream.range(50, 100).forEach(shape -> join(shape, sideOf(shape)));
        assertThat(cache.sizeBytes()).isBetween(5L * MEGABYTE, 16L * MEGABYTE);
    }

    @Test
    void largeEntriesGiveWayToOtherWorkBeforeSmallOnes() {
        ShapeCache<Kept<?>>.Entry small = claim(0);
        small.weigh(0, 100);
        IntStream.range(1, 9).forEach(shape -> claim(shape).weigh(MEGABYTE, 1000));

        budget.release(5L * MEGABYTE);

        assertThat(cache.sizeBytes()).isBetween(2L * MEGABYTE, 4L * MEGABYTE).isEqualTo(budget.usedBytes());
        assertThat(claim(0)).isSameAs(small);
    }

    private static Broadcast sideOf(int number) {
        return Broadcast.of(List.of(RowBatches.of(
                List.of("VARCHAR"), List.<Object[]>of(new Object[] {number + "x".repeat(MEGABYTE)}))));
    }

    private void join(int shape, Broadcast side) {
        var step = new Step.Join(false, List.of(), List.of(), side);
        var fragment = new Fragment(
                List.of(), List.of(step), List.of(Scalars.integer(shape)), true, List.of(), List.of(), null);
        cache.claim(Shape.of(fragment), null, view).weigh(0, 100);
    }

    @Test
    void aFullCacheKeepsALargeEntryForTheRestOfItsQuery() {
        IntStream.range(0, 20).forEach(shape -> claim(shape).weigh(MEGABYTE, 1_000_000));
        ShapeCache<Kept<?>>.Entry newest = claim(20);
        newest.weigh(3L * MEGABYTE, 1);
        assertThat(claim(20)).isSameAs(newest);
    }

    @Test
    void largeEntriesNeitherKeepSmallOnesOutNorPushThemOut() {
        for (int shape = 100; shape < 120; shape++) {
            claim(shape).weigh(MEGABYTE, 1000);
        }
        ShapeCache<Kept<?>>.Entry small = claim(0);
        small.weigh(0, 100);
        for (int shape = 120; shape < 140; shape++) {
            claim(shape).weigh(MEGABYTE, 1000);
        }
        assertThat(claim(0)).isSameAs(small);
        assertThat(cache.sizeBytes()).isBetween(5L * MEGABYTE, 16L * MEGABYTE);
    }
}
