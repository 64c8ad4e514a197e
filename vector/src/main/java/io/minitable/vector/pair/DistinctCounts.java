package io.minitable.vector.pair;

import com.google.common.base.Preconditions;
import io.minitable.sql.fragment.ValueCounts;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.pair.PairPile.Span;
import io.minitable.vector.parallel.Workers;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * For each scope and each subset of the hash parts, how many values it has, and how many of them once, twice and so on. An owner is a scope
 * above a part. A change of a value's count moves it from one of those figures to another, so none is ever counted anew.
 *
 * <p>The counts lie in <i>cells</i>, one for each span of partitions. A cell has most of its pairs frozen, and their later changes in a table.
 */
public final class DistinctCounts {
    /** A cell is frozen again once its changes are one in so many of its pairs, where they take about as much memory. */
    private static final int PAIRS_FOR_A_CHANGE = 8;

    private static final int CELL_BYTES = 200;

    private final boolean isWide;
    private final int partBits;
    /** For each subset, a bit for each part that it has. */
    private final int[] subsets;

    private final int[][] subsetsWithPart;
    /** The figures of one scope and subset: the values seen 0 times, once and so on, and last those seen more often than is asked. */
    private final int figureCount;

    private final LongSupplier seeds;
    private List<Cell> cells = List.of();
    /** By scope, subset and times. A value leaves 0 times when it first comes, so that figure is minus the number of values. */
    private int[] figures = {};

    private long cellBytes;

    private final class Cell {
        final Span span;

        @Nullable
        FrozenPairs frozen;

        PairTable changes = newTable();

        Cell(Span span) {
            this.span = span;
        }

        long sizeBytes() {
            return CELL_BYTES + changes.sizeBytes() + (frozen == null ? 0 : frozen.sizeBytes());
        }
    }

    /** It tells the values that occur up to {@code mostTimes} times from the others. */
    public DistinctCounts(boolean isWide, int partBits, int[] subsets, int mostTimes) {
        this(isWide, partBits, subsets, mostTimes, PairTable.RANDOM_SEEDS);
    }

    DistinctCounts(boolean isWide, int partBits, int[] subsets, int mostTimes, LongSupplier seeds) {
        this.isWide = isWide;
        this.partBits = partBits;
        this.subsets = subsets;
        this.subsetsWithPart = IntStream.range(0, 1 << partBits)
                .mapToObj(part -> IntStream.range(0, subsets.length)
                        .filter(subset -> (subsets[subset] >> part & 1) == 1)
                        .toArray())
                .toArray(int[][]::new);
        this.figureCount = mostTimes + 2;
        this.seeds = seeds;
    }

    private PairTable newTable() {
        return new PairTable(isWide, partBits, seeds);
    }

    public void makeRoom(int scopeCount) {
        long needed = (long) scopeCount * subsets.length * figureCount;
        if (Math.max(needed, (scopeCount + 1L) << partBits) >> PairTable.OWNER_BITS != 0) {
            throw ValueCounts.tooLarge();
        }
        figures = Heap.ensureCapacity(figures, (int) needed, figures.length / 4);
    }

    /** Applies some changes, in the order of their pages. No count may fall below 0. The checkpoint may throw. */
    public void add(PairPile pile, Workers workers, Runnable checkpoint) {
        if (cells.isEmpty()) {
            cells = Span.covering(pile.pairCount()).stream().map(Cell::new).toList();
        }
        if (isWorthThreads(pile)) {
            for (Updater updater : workers.run(cells, () -> new Updater(pile, Heap.ints(figures.length), checkpoint))) {
                Arrays.setAll(figures, i -> figures[i] + updater.ownFigures[i]);
            }
        } else {
            cells.forEach(new Updater(pile, figures, checkpoint));
        }
        cellBytes = cells.stream().mapToLong(Cell::sizeBytes).sum();
    }

    /** Each thread needs figures of its own. They must be fewer than the moves that the threads share. */
    private boolean isWorthThreads(PairPile pile) {
        return pile.pairCount() > 4L * PairPage.CACHED_PAIRS
                && pile.pairCount() * subsetsWithPart[0].length > figures.length;
    }

    /** The most that so many threads take for their own figures while they apply some changes. */
    public long bytesOfThreads(PairPile pile, int threads) {
        return isWorthThreads(pile) ? (long) threads * Integer.BYTES * figures.length : 0;
    }

    private final class Updater implements Consumer<Cell> {
        private final PairPile pile;
        private final int[] ownFigures;
        private final Runnable checkpoint;
        private final PairTable scratch = newTable();
        private final PairList list = new PairList(isWide);
        /** For each pair of a batch, what its value had in each part. */
        private final long[] before = Heap.longs(PairPile.BATCH_PAIRS << partBits);

        Updater(PairPile pile, int[] ownFigures, Runnable checkpoint) {
            this.pile = pile;
            this.ownFigures = ownFigures;
            this.checkpoint = checkpoint;
        }

        @Override
        public void accept(Cell cell) {
            PairPile.Part part = pile.new Part(cell.span);
            FrozenPairs frozen = cell.frozen;
            if (frozen != null
                    && PAIRS_FOR_A_CHANGE * (cell.changes.taken() + part.size())
                            <= frozen.page().size()) {
                part.forEach(list, batch -> apply(batch, frozen, cell.changes));
            } else if (part.size() > 0) {
                thaw(cell, part.size());
                part.forEach(list, batch -> {
                    checkpoint.run();
                    apply(batch, null, scratch);
                });
                cell.frozen = scratch.freeze(list);
                cell.changes = newTable();
            }
        }

        /** Fills the scratch table with all of a cell's pairs. */
        private void thaw(Cell cell, long morePairs) {
            PairPage page = cell.frozen == null ? null : cell.frozen.page();
            scratch.clear(morePairs + cell.changes.taken() + (page == null ? 0 : page.size()));
            if (page != null) {
                PairPile.of(isWide, List.of(page, PairPage.of(cell.changes.list(list), 0)))
                        .forEach(batch -> scratch.add(batch, before));
            }
        }

        private void apply(PairList batch, @Nullable FrozenPairs frozen, PairTable table) {
            Arrays.fill(before, 0, batch.size << partBits, 0);
            if (frozen != null) {
                frozen.lookUp(batch, before);
            }
            table.add(batch, before);
            for (int i = 0; i < batch.size; i++) {
                int part = batch.owners[i] & ((1 << partBits) - 1);
                Preconditions.checkState(
                        before[(i << partBits) + part] + batch.counts[i] >= 0,
                        "a shard has removed a value that it did not have");
                for (int subset : subsetsWithPart[part]) {
                    move(batch, i, subset);
                }
            }
        }

        private void move(PairList batch, int pair, int subset) {
            long from = 0;
            for (int parts = subsets[subset]; parts != 0; parts &= parts - 1) {
                from += before[(pair << partBits) + Integer.numberOfTrailingZeros(parts)];
            }
            int at = placeOf(batch.owners[pair] >> partBits, subset);
            ownFigures[at + capped(from)]--;
            ownFigures[at + capped(from + batch.counts[pair])]++;
        }
    }

    /** It has no branch, which small counts would make unpredictable. */
    private int capped(long times) {
        long beyond = times - (figureCount - 1);
        return (int) (beyond & beyond >> 63) + figureCount - 1;
    }

    private int placeOf(int scope, int subset) {
        return (scope * subsets.length + subset) * figureCount;
    }

    /** How many values occur so many times, or at all if that is 0. */
    public long valuesSeen(int scope, int subset, int times) {
        return Math.abs(figures[placeOf(scope, subset) + times]);
    }

    public long sizeBytes() {
        return cellBytes + (long) Integer.BYTES * figures.length;
    }
}
