package io.minitable.vector.standing;

import io.minitable.core.KeyRange;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.parallel.SpareCores;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Totals of which some cannot be subtracted, such as a maximum. Each shard's are kept apart, and a row that has changed is merged again. */
final class TotalsByShard implements Totals {
    private static final int BATCH_ROWS = 1024;

    private final List<PartialAggregate> aggregates;
    private final List<GrowingColumn> merged;
    private List<KeyRange> parts = List.of();
    private List<ShardCopy> shards = List.of();
    private int shardsMet;

    TotalsByShard(List<PartialAggregate> aggregates, List<GrowingColumn> merged) {
        this.aggregates = aggregates;
        this.merged = merged;
    }

    /** Has copies for just these shards from now on. The rows of any other have changed. */
    void follow(List<KeyRange> latest, BitSet changedRows) {
        if (latest.equals(parts)) {
            return;
        }
        for (int shard = 0; shard < parts.size(); shard++) {
            if (!latest.contains(parts.get(shard))) {
                shards.get(shard).clear(changedRows);
            }
        }
        shards = latest.stream()
                .map(keys ->
                        parts.contains(keys) ? shards.get(parts.indexOf(keys)) : new ShardCopy(shardsMet++, merged))
                .toList();
        parts = latest;
    }

    ShardCopy shard(int place) {
        return shards.get(place);
    }

    int shardCount() {
        return shards.size();
    }

    @Override
    public void take(List<Answer> answers, int rowCount, BitSet changedRows, LongConsumer room) {
        long groups = answers.stream().mapToLong(answer -> answer.rows().length).sum();
        long uncovered = shards.stream()
                .mapToLong(shard -> Math.max(0, rowCount - shard.rowCapacity()))
                .sum();
        room.accept(groups * Long.BYTES * (merged.size() + 1) + uncovered * Integer.BYTES);
        for (int shard = 0; shard < shards.size(); shard++) {
            if (answers.get(shard).changes().getIsWhole()
                    || answers.get(shard).changes().getHasAllTotals()) {
                shards.get(shard).clear(changedRows);
            }
        }
        SpareCores.forRows(groups)
                .runAll(IntStream.range(0, shards.size())
                        .<Runnable>mapToObj(shard -> () -> shards.get(shard).apply(answers.get(shard), rowCount))
                        .toList());
    }

    @Override
    public boolean settle(int[] changedRows, Runnable checkpoint) {
        List<Runnable> columns = new ArrayList<>();
        IntStream.range(0, merged.size())
                .forEach(position -> columns.add(() -> merge(position, changedRows, checkpoint)));
        SpareCores.forRows(changedRows.length).runAll(columns);
        return true;
    }

    private void merge(int position, int[] all, Runnable checkpoint) {
        for (int from = 0; from < all.length; from += BATCH_ROWS) {
            checkpoint.run();
            int[] rows = Arrays.copyOfRange(all, from, Math.min(all.length, from + BATCH_ROWS));
            int[] places = Heap.ints(rows.length);
            var merger = new TotalMerger(aggregates.get(position), rows.length);
            for (ShardCopy shard : shards) {
                if (shard.placesOf(rows, places)) {
                    merger.add(shard.total(position), places);
                }
            }
            merger.writeTo(merged.get(position), rows);
        }
    }

    @Override
    public boolean isLive(int row) {
        for (ShardCopy shard : shards) {
            if (shard.placeOf(row) >= 0) {
                return true;
            }
        }
        return false;
    }

    @Override
    public long sizeBytes() {
        return shards.stream().mapToLong(ShardCopy::sizeBytes).sum();
    }
}
