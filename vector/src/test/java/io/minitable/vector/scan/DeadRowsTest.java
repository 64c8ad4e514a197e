package io.minitable.vector.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.vector.block.DeadRows;
import io.minitable.vector.block.ShardView;
import io.minitable.vector.block.Slice;
import io.minitable.vector.block.TestShard;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeadRowsTest {
    private static final long SECOND = 1_000_000;

    private final DeadRows copies = new DeadRows(64 << 20);

    private static RandomTable ofOldBlocks(int blocks, Random random) {
        var table = new RandomTable(random, RandomTable.WILDEST);
        for (int block = 0; block < blocks; block++) {
            table.insert(300);
        }
        table.shard.fold(table.shard.now());
        return table;
    }

    private static List<String> printed(List<Slice> slices) {
        return TestShard.rows(RandomTable.SCHEMA, slices).stream()
                .map(row -> Arrays.deepToString(row.toArray()))
                .sorted()
                .toList();
    }

    /** Views from before a fold or a compaction are read again after later ones. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void copiesHaveTheRowsThatTheirBlocksHave(int seed) {
        var random = new Random(seed);
        RandomTable table = ofOldBlocks(20, random);
        TestShard shard = table.shard;
        List<ShardView> views = new ArrayList<>();
        for (int step = 0; step < 150; step++) {
            shard.letPass(random.nextLong(random.nextBoolean() ? SECOND / 8 : SECOND));
            table.churn(2);
            switch (random.nextInt(15)) {
                case 0, 1 -> shard.fold(shard.now() - random.nextLong(10 * SECOND, 20 * SECOND));
                case 2 -> shard.hideDeadRows(random.nextInt(20));
                default -> {}
            }
            KeyRange keys = random.nextInt(4) == 0 ? new KeyRange(Key.of(450L), Key.of(5_000L)) : KeyRange.ALL;
            long lastHash = random.nextInt(4) == 0 ? Long.MAX_VALUE : HashBand.ALL.last();
            views.add(shard.view(new ShardView.Scope(keys, lastHash, shard.now())));

            for (ShardView view : List.of(views.getLast(), views.get(Math.max(0, step - random.nextInt(4))))) {
                long at = view.scope().at() - random.nextLong(20 * SECOND);
                while (!view.hasHistoryOf(at)) {
                    at = Math.min(at + SECOND / 10, view.scope().at());
                }
                assertThat(printed(view.changesSince(at, copies).removed()))
                        .isEqualTo(printed(view.changesSince(at, new DeadRows(0)).removed()));
            }
        }
        assertThat(copies.sizeBytes()).isPositive();
    }

    @Test
    void aMinutesDeathsAreAFewBlocksHoweverManyTheyLayIn() {
        var random = new Random(4);
        TestShard shard = ofOldBlocks(100, random).shard;
        long start = shard.now();
        for (long row = 0; row < 10; row++) {
            shard.letPass(6 * SECOND);
            shard.delete(LongStream.iterate(row, id -> id + 300)
                    .limit(100)
                    .mapToObj(Key::of)
                    .toList());
        }
        shard.letPass(9 * SECOND);
        List<Slice> first = shard.view().changesSince(start, copies).removed();
        shard.fold(start);
        List<Slice> second = shard.view().changesSince(start, copies).removed();

        assertThat(first).hasSizeLessThan(10);
        assertThat(printed(first)).hasSize(1_000);
        assertThat(second.stream().map(Slice::block))
                .containsExactlyElementsOf(first.stream().map(Slice::block).toList());
    }
}
