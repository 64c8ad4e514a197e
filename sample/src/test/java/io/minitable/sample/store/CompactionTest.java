package io.minitable.sample.store;

import static io.minitable.sample.store.ChurnedShard.BAND;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.sample.store.ChurnedShard.Moment;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.ShardView;
import io.minitable.vector.block.Slice;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompactionTest {
    @TempDir
    Path folder;

    private static long storedRows(ChurnedShard store) {
        return store.shard.blocks().stream()
                .mapToLong(stored -> stored.block.rowCount())
                .sum();
    }

    @Test
    void smallChunksFromSeveralTabletsBecomeFullBlocksOfTheirOwnKeys() {
        int keys = 300_000;
        try (var store = new ChurnedShard(folder, keys)) {
            for (int offset = 0; offset < keys / 3; offset += 2000) {
                for (int start = offset; start < keys; start += keys / 3) {
                    store.snapshot(start, start + 2000);
                }
                store.runBackgroundWork();
            }
            store.shard.fold(BAND, 1);
            store.runBackgroundWork();

            store.assertHas(store.moment());
            assertThat(store.shard.blocks()).hasSizeLessThanOrEqualTo(8);
            try (ShardView view = store.view(1)) {
                for (long key = 0; key < keys; key += 10_000) {
                    assertThat(view.slices(KeyRange.only(Key.of(key)))).hasSize(1);
                }
            }
        }
    }

    /** Held in memory, these chunks would weigh as much as the blocks that stop all merges on a full disk. */
    @Test
    void chunksThatComeFasterThanTheyAreMergedAreMergedBeforeAnyCheckpoint() {
        int keys = 1_200_000;
        try (var store = new ChurnedShard(folder, keys)) {
            for (int start = 0; start < keys; start += 5000) {
                store.snapshot(start, start + 5000);
            }
            assertThat(store.gauge("blocks.bytes")).isGreaterThan(16 << 20);

            store.runBackgroundWork();

            assertThat(store.shard.blocks()).hasSizeLessThan(30);
            store.assertHas(store.moment());
        }
    }

    @Test
    void aTickAtATimeLeavesFewBlocks() {
        try (var store = new ChurnedShard(folder, 50_000)) {
            store.snapshot(0, 50_000);
            for (int tick = 0; tick < 1000; tick++) {
                store.churn(50);
                store.runBackgroundWork();
                assertThat(store.shard.blocks()).hasSizeLessThan(16);
            }
            store.assertHas(store.moment());
        }
    }

    @Test
    void churnLeavesBoundedWasteAndKeysInOrderForBoundedCopying() {
        int keys = 400_000;
        int changesAFold = keys / 50;
        int folds = 75;
        try (var store = new ChurnedShard(folder, keys)) {
            store.snapshot(0, keys);
            Moment floor = store.moment();
            for (int fold = 0; fold < folds; fold++) {
                store.churn(changesAFold);
                store.shard.fold(BAND, floor.at());
                store.runBackgroundWork();
                assertThat(storedRows(store)).isLessThan(keys * 7L / 4);
                if (fold % 15 == 0) {
                    store.assertHas(floor);
                }
                floor = store.moment();
            }
            store.assertHas(floor);
            assertThat(store.shard.copiedRows()).isLessThan(7L * folds * changesAFold);
            try (ShardView view = store.view(floor.at())) {
                assertThat(view.slices()).hasSizeLessThan(25);
                assertThat(view.slices(KeyRange.only(Key.of(keys / 2L))).stream()
                                .mapToLong(Slice::maxRows)
                                .sum())
                        .isLessThan(keys / 2);
            }
        }
    }

    @Test
    void aDictionaryOfValuesThatComeAndGoStopsGrowing() {
        try (var store = new ChurnedShard(folder, 6000)) {
            store.snapshot(0, 6000);
            for (int round = 0; round < 100; round++) {
                store.shard.fold(BAND, store.churn(5000));
                store.runBackgroundWork();
                assertThat(store.gauge("memory.bytes")).isLessThan(3 << 20);
            }
            store.checkpoint();
            store.reopen();
            store.assertHas(store.moment());
            assertThat(store.shard.blocks())
                    .allMatch(stored -> stored.block.dictionaryNumbers().size() == 2);
        }
    }

    @Test
    void aViewKeepsItsRowsWhateverHappensAndThenAllIsFreed() {
        try (var store = new ChurnedShard(folder, 100_000)) {
            store.snapshot(0, 100_000);
            store.churn(1000);
            Moment early = store.moment();
            try (ShardView view = store.view(early.at())) {
                for (int round = 0; round < 4; round++) {
                    store.shard.fold(BAND, store.churn(50_000));
                    store.runBackgroundWork();
                    store.checkpoint();
                }
                List<Block> left = store.shard.blocks().stream()
                        .map(stored -> stored.block)
                        .toList();
                assertThat(view.slices()).noneMatch(slice -> left.contains(slice.block()));
                store.shard.close();
                store.runBackgroundWork();
                ChurnedShard.assertHas(view, early);
            }
            store.runBackgroundWork();
            assertThat(store.gauge("memory.bytes")).isZero();
        }
    }

    @Test
    void readsAndCheckpointsStayExactWhileOtherThreadsApplyAndCompact() {
        int keys = 150_000;
        try (var store = new ChurnedShard(folder, keys)) {
            store.snapshot(0, keys);
            var done = new AtomicBoolean();
            List<CompletableFuture<Void>> threads = new ArrayList<>();
            for (BooleanSupplier step : List.<BooleanSupplier>of(
                    store.shard::applySome, store.shard::mergeSome, store.shard::compactSome)) {
                threads.add(CompletableFuture.runAsync(
                        () -> {
                            while (!done.get()) {
                                boolean _ = step.getAsBoolean();
                            }
                        },
                        task -> new Thread(task).start()));
            }
            Moment saved = store.moment();
            try {
                for (int round = 0; round < 30; round++) {
                    store.shard.fold(BAND, saved.at());
                    store.churn(5000);
                    saved = store.moment();
                    try (var checkpoint = store.beginCheckpoint()) {
                        for (int tick = 0; tick < 20; tick++) {
                            store.churn(200);
                        }
                        checkpoint.save();
                    }
                    store.assertHas(saved);
                    store.storage.reclaim();
                }
            } finally {
                done.set(true);
                threads.forEach(CompletableFuture::join);
            }
            store.assertHas(store.moment());
            store.reopen();
            store.assertHas(new Moment(Long.MAX_VALUE, saved.commits()));
        }
    }
}
