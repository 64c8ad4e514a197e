package io.minitable.vector.scan;

import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.IntegerColumn;
import io.minitable.vector.heap.Heap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the first rows of each partition, as one thread sees them. A row is only a place in a frame, so its other columns
 * are read if it is still there at the end. Once a partition is full, its last row turns most others away by one comparison.
 */
final class TopRows implements Sink {
    private final Shared shared;
    private final Ranking ranking;
    private final GroupTable partitions;
    private final Grouping grouping;
    private final Selection batch = new Selection();
    private final Selection hits = new Selection();
    private final Updates all = new Updates();
    private final Updates hitPartitions = new Updates();
    private final long[] mask = Selection.newMask();

    /** The last row of each is at its head. */
    private final List<PriorityQueue<Ranking.Row>> kept = new ArrayList<>();

    /** For each partition, the first rank beyond which no row can be among the first. */
    private long[] thresholds = {};

    private long keptCount;
    private long frameBytes;
    private boolean keptAny;

    /** What the threads of one query share. */
    static final class Shared {
        private final List<Scalar> partition;
        private final List<SortKey> order;
        private final long count;
        private final List<StringPool> pools;

        /** Without partitions, the lowest threshold of any thread. */
        private final AtomicLong threshold = new AtomicLong(Long.MAX_VALUE);

        /** {@code meaning} gives the expression of each of the top's variables. */
        Shared(Fragment.Top top, UnaryOperator<Scalar> meaning) {
            this.partition = top.partition().stream().map(meaning).toList();
            List<SortKey> keys = SortKey.mapAll(top.order(), meaning).stream()
                    .filter(key -> !partition.contains(key.value()))
                    .toList();
            this.order = keys.isEmpty() ? List.of(new SortKey(Constant.TRUE, false, false)) : keys;
            this.count = top.count();
            this.pools = partition.stream().map(_ -> new StringPool()).toList();
        }

        /** Turns away the rows whose first key, a whole number, comes after this. */
        void endAt(long worst) {
            threshold.set(order.getFirst().descending() ? ~worst : worst);
        }

        /** Turns away the rows that would displace none of those which another list of the same order has found. */
        void demandBetterThan(Shared other) {
            long bar = other.threshold.get();
            boolean tiesAreEqual = order.size() == 1
                    && Domain.of(order.getFirst().value()).isNumber()
                    && bar != Long.MIN_VALUE
                    && bar != Long.MAX_VALUE;
            threshold.accumulateAndGet(tiesAreEqual ? bar - 1 : bar, Math::min);
        }

        private @Nullable IntegerColumn leadingColumn(Block block) {
            return order.getFirst().value() instanceof Variable variable
                            && Frame.isStored(variable)
                            && Source.stored(block, variable) instanceof IntegerColumn numbers
                    ? numbers
                    : null;
        }

        /** The lowest first rank that a row of a block can have. Blocks are best read in this order. */
        long bestRank(Block block) {
            IntegerColumn numbers = leadingColumn(block);
            if (numbers == null
                    || (order.getFirst().nullsFirst() && numbers.nulls().any())) {
                return Long.MIN_VALUE;
            }
            return order.getFirst().descending() ? ~numbers.max() : numbers.min();
        }
    }

    TopRows(Compiler compiler, Shared shared, long expectedRows) {
        this.shared = shared;
        this.ranking = new Ranking(compiler, shared.order);
        this.partitions = new GroupTable(shared.partition.size());
        this.grouping = new Grouping(compiler, shared.partition, shared.pools, partitions, expectedRows);
    }

    @Override
    public Condition demand(Block block) {
        long threshold = shared.threshold.get();
        SortKey first = shared.order.getFirst();
        if (threshold == Long.MAX_VALUE || shared.bestRank(block) == Long.MIN_VALUE) {
            return Condition.ALWAYS;
        }
        ValueSet values =
                first.descending() ? ValueSet.comparing(">=", ~threshold) : ValueSet.comparing("<=", threshold);
        return new Membership(new ColumnValues(first.value()), false, values);
    }

    /** Rows that improve as they go would each displace another, so such rows are taken from the end. */
    @Override
    public boolean accept(Selection rows) {
        keptAny = false;
        boolean backwards = firstRankAt(rows, rows.size - 1) < firstRankAt(rows, 0);
        for (int done = 0; done < rows.size; done += batch.size) {
            if (backwards) {
                batch.copy(rows, rows.batchStart(rows.size - done), rows.size - done);
            } else {
                batch.copy(rows, done, rows.batchEnd(done));
            }
            if (findHits()) {
                offerHits(backwards);
            }
        }
        return keptAny;
    }

    private long firstRankAt(Selection rows, int word) {
        batch.copy(rows, word, word + 1);
        Vector ranks = ranking.firstRanks(batch);
        return ranks.values[word == 0 ? 0 : ranks.count - 1];
    }

    private boolean findHits() {
        grouping.assign(batch, all);
        makeRoom();
        if (shared.partition.isEmpty()) {
            thresholds[0] = Math.min(thresholds[0], shared.threshold.get());
        }
        long[] ranks = ranking.firstRanks(batch).values;
        int[] groups = all.groups();
        Arrays.fill(mask, 0);
        int count = 0;
        for (int i = 0, end = batch.count(); i < end; i++) {
            if (ranks[i] <= thresholds[groups[i]]) {
                Bitmaps.set(mask, i);
                count++;
            }
        }
        if (count > 0) {
            hits.copy(batch);
            hits.keep(mask);
            hitPartitions.select(all, mask, count);
        }
        return count > 0;
    }

    private void makeRoom() {
        int before = thresholds.length;
        if (partitions.size() > before) {
            thresholds = Heap.copyOf(thresholds, Math.max(partitions.size(), 2 * before));
            Arrays.fill(thresholds, before, thresholds.length, Long.MAX_VALUE);
        }
        while (kept.size() < partitions.size()) {
            kept.add(new PriorityQueue<>(1, Collections.reverseOrder(ranking)));
        }
    }

    private void offerHits(boolean backwards) {
        ranking.load(hits);
        int[] groups = hitPartitions.groups();
        for (int done = 0, count = hits.count(); done < count; done++) {
            int i = backwards ? count - 1 - done : done;
            if (ranking.firstRank(i) <= thresholds[groups[i]]) {
                offer(groups[i], ranking.row(hits, i));
            }
        }
        if (shared.partition.isEmpty()) {
            shared.threshold.accumulateAndGet(thresholds[0], Math::min);
        }
    }

    private void offer(int partition, Ranking.Row row) {
        PriorityQueue<Ranking.Row> rows = kept.get(partition);
        if (rows.size() < shared.count) {
            keptCount++;
        } else if (rows.isEmpty() || ranking.compare(row, rows.element()) >= 0) {
            return;
        } else {
            hold(rows.remove().frame, -1);
        }
        rows.add(row);
        hold(row.frame, 1);
        keptAny = true;
        if (rows.size() == shared.count) {
            thresholds[partition] =
                    Math.min(thresholds[partition], rows.element().firstRank());
        }
    }

    private void hold(Frame frame, int rows) {
        if (frame.keptRows == 0) {
            frame.keptBytes = frame.sizeBytes();
            frameBytes += frame.keptBytes;
        }
        frame.keptRows += rows;
        frameBytes -= frame.keptRows == 0 ? frame.keptBytes : 0;
    }

    void merge(TopRows other) {
        other.kept.forEach(rows -> rows.forEach(row -> row.frame.keptRows = 0));
        int[] into = partitions.addAll(other.partitions);
        makeRoom();
        for (int partition = 0; partition < other.kept.size(); partition++) {
            for (Ranking.Row row : other.kept.get(partition)) {
                offer(into[partition], row);
            }
        }
    }

    /** The frames of the rows that were kept, wanting only those. */
    List<Frame> winners() {
        Map<Frame, long[]> rowsByFrame = new LinkedHashMap<>();
        for (PriorityQueue<Ranking.Row> rows : kept) {
            for (Ranking.Row row : rows) {
                Bitmaps.set(
                        rowsByFrame.computeIfAbsent(
                                row.frame, frame -> Bitmaps.none(frame.source().rowCount())),
                        row.row);
            }
        }
        return rowsByFrame.entrySet().stream()
                .map(entry -> entry.getKey().narrowed(entry.getValue()))
                .toList();
    }

    @Override
    public long sizeBytes() {
        return partitions.sizeBytes()
                + grouping.sizeBytes()
                + 64L * kept.size()
                + frameBytes
                + keptCount * ranking.rowBytes();
    }
}
