package io.minitable.vector.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Shape;
import io.minitable.sql.function.Scalars;
import io.minitable.vector.block.ShardView;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class GroupCacheTest {
    private static final int MEGABYTE = 1 << 20;

    private final GroupCache cache = new GroupCache(16 * MEGABYTE);
    private final ShardView view =
            new RandomTable(new Random(1), 0).insert(1).shard.view();

    private GroupCache.Entry claim(int shape) {
        var fragment =
                new Fragment(List.of(), List.of(), List.of(Scalars.integer(shape)), true, List.of(), List.of(), null);
        return cache.claim(Shape.of(fragment), null, view);
    }

    @Test
    void largeEntriesNeitherKeepSmallOnesOutNorPushThemOut() {
        for (int shape = 100; shape < 120; shape++) {
            claim(shape).weigh(MEGABYTE, 1000);
        }
        GroupCache.Entry small = claim(0);
        small.weigh(0, 100);
        for (int shape = 120; shape < 140; shape++) {
            claim(shape).weigh(MEGABYTE, 1000);
        }
        assertThat(claim(0)).isSameAs(small);
        assertThat(cache.sizeBytes()).isBetween(5L * MEGABYTE, 16L * MEGABYTE);
    }
}
