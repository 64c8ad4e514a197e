package io.minitable.vector.pair;

import com.google.common.base.Preconditions;
import com.google.common.math.LongMath;
import io.minitable.sql.fragment.ValueCounts;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.pair.PairPile.Span;
import io.minitable.vector.parallel.Workers;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The figures of {@link DistinctCounts} for a window that slides over time. A <i>scope</i> is one step of time of one series, and an owner
 * is a scope above a hash part. For each scope it has by how much the figures move when that step enters the window, and when it leaves.
 *
 * <p>A user who is seen on days 1 and 3 adds one to the users of a week when day 1 enters, and takes one away when day 3 leaves. A window's
 * figure is the sum over the steps that have entered and left by then. So a pair is counted twice, however many windows have it.
 */
public final class RollingCounts {
    /** A cell's changes are merged into its settled pairs once they are one in so many. */
    private static final int PAIRS_FOR_A_CHANGE = 8;

    private final boolean isWide;
    private final int partBits;

    /** For each subset, a bit for each part that it has. */
    private final int[] subsets;

    /** The lengths of the windows, in the unit of the steps. */
    private final long[] windows;

    /** As in {@link DistinctCounts}. */
    private final int figureCount;

    private final long seed = PairTable.RANDOM_SEEDS.getAsLong();

    // By scope.
    private int[] series = {};
    private long[] steps = {};

    /** By scope, its place in the order of series and steps. */
    private int[] ranks = {};

    private List<Cell> cells = List.of();

    /** By scope, window, entering or leaving, subset and times. */
    private int[] figures = {};

    /** The pairs of a span of partitions. Both pages are in the order of {@link PairsByValue}. */
    private final class Cell {
        final Span span;
        PairPage settled = PairPage.of(new PairList(isWide), 0);
        PairPage changes = settled;

        Cell(Span span) {
            this.span = span;
        }
    }

    public RollingCounts(boolean isWide, int partBits, int[] subsets, int mostTimes, long[] windows) {
        this.isWide = isWide;
        this.partBits = partBits;
        this.subsets = subsets;
        this.windows = windows;
        this.figureCount = mostTimes + 2;
    }

    /** Says what all the scopes are. Those that it knew keep their series and steps. */
    public void setScopes(int[] seriesOfScopes, long[] stepsOfScopes) {
        long needed = 2L * seriesOfScopes.length * windows.length * subsets.length * figureCount;
        if (needed >> PairTable.OWNER_BITS != 0) {
            throw ValueCounts.tooLarge();
        }
        series = seriesOfScopes;
        steps = stepsOfScopes;
        figures = Heap.copyOf(figures, (int) needed);
        ranks = Heap.ints(series.length);
        int[] order = IntStream.range(0, series.length)
                .boxed()
                .sorted(Comparator.<Integer>comparingInt(scope -> series[scope])
                        .thenComparingLong(scope -> steps[scope]))
                .mapToInt(Integer::intValue)
                .toArray();
        for (int rank = 0; rank < order.length; rank++) {
            ranks[order[rank]] = rank;
        }
    }

    /** Applies some changes. No count may end below 0. The checkpoint may throw. */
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
    }

    /** Each thread needs figures of its own. */
    private boolean isWorthThreads(PairPile pile) {
        return pile.pairCount() > Math.max(PairPage.CACHED_PAIRS, figures.length);
    }

    /** The most that so many threads take for their own figures while they apply some changes. */
    public long bytesOfThreads(PairPile pile, int threads) {
        return isWorthThreads(pile) ? (long) threads * Integer.BYTES * figures.length : 0;
    }

    private final class Updater implements Consumer<Cell> {
        private final PairPile pile;
        private final int[] ownFigures;
        private final Runnable checkpoint;
        private final PairsByValue byValue = new PairsByValue(isWide, seed, ranks, partBits);
        private final PairList unsorted = new PairList(isWide);
        private final PairList arrived = new PairList(isWide);
        private final PairList ofValue = new PairList(isWide);

        Updater(PairPile pile, int[] ownFigures, Runnable checkpoint) {
            this.pile = pile;
            this.ownFigures = ownFigures;
            this.checkpoint = checkpoint;
        }

        @Override
        public void accept(Cell cell) {
            checkpoint.run();
            unsorted.size = 0;
            pile.new Part(cell.span).forEach(arrived, batch -> unsorted.addAll(batch, 0, batch.size));
            byValue.sum(unsorted, arrived);
            boolean isFirst = cell.settled.size() + cell.changes.size() == 0;
            for (int from = 0, to; from < arrived.size; from = to) {
                to = PairsByValue.endOfValue(arrived, from);
                if (isFirst) {
                    slide(arrived, from, to, 1);
                } else {
                    recount(cell, from, to);
                }
            }
            if (isFirst) {
                cell.settled = PairPage.of(arrived, 0);
            } else if (arrived.size > 0) {
                keep(cell);
            }
        }

        /** Takes out what a value has added to the figures, and puts in what it adds with the pairs that have arrived. */
        private void recount(Cell cell, int from, int to) {
            unsorted.size = 0;
            byValue.find(cell.settled, arrived, from, unsorted);
            byValue.find(cell.changes, arrived, from, unsorted);
            byValue.sum(unsorted, ofValue);
            slide(ofValue, 0, ofValue.size, -1);
            unsorted.addAll(arrived, from, to);
            byValue.sum(unsorted, ofValue);
            slide(ofValue, 0, ofValue.size, 1);
        }

        private void keep(Cell cell) {
            cell.changes.read(0, cell.changes.size(), arrived);
            boolean settles = (long) PAIRS_FOR_A_CHANGE * arrived.size > cell.settled.size();
            if (settles) {
                cell.settled.read(0, cell.settled.size(), arrived);
            }
            byValue.sum(arrived, unsorted);
            if (settles) {
                cell.settled = PairPage.of(unsorted, 0);
                unsorted.size = 0;
            }
            cell.changes = PairPage.of(unsorted, 0);
        }

        /** Moves each window over the pairs of one value. */
        private void slide(PairList pairs, int from, int to, int sign) {
            for (int first = from, end = from; first < to; first = end) {
                for (; end < to && series[scopeOf(pairs, end)] == series[scopeOf(pairs, first)]; end++) {
                    Preconditions.checkState(pairs.counts[end] > 0, "a shard has removed a value that it did not have");
                }
                for (int window = 0; window < windows.length; window++) {
                    for (int subset = 0; subset < subsets.length; subset++) {
                        slideOverSeries(pairs, first, end, window, subset, sign);
                    }
                }
            }
        }

        private void slideOverSeries(PairList pairs, int from, int to, int window, int subset, int sign) {
            long inside = 0;
            for (int entering = from, leaving = from; leaving < to; ) {
                boolean leaves = entering == to
                        || LongMath.saturatedSubtract(steps[scopeOf(pairs, entering)], steps[scopeOf(pairs, leaving)])
                                >= windows[window];
                int pair = leaves ? leaving++ : entering++;
                long count = pairs.counts[pair] * (subsets[subset] >> (pairs.owners[pair] & ((1 << partBits) - 1)) & 1);
                int at = placeOf(scopeOf(pairs, pair), window, leaves, subset);
                ownFigures[at + (int) Math.min(inside, figureCount - 1)] -= sign;
                inside += leaves ? -count : count;
                ownFigures[at + (int) Math.min(inside, figureCount - 1)] += sign;
            }
        }
    }

    private int scopeOf(PairList pairs, int pair) {
        return pairs.owners[pair] >> partBits;
    }

    private int placeOf(int scope, int window, boolean leaves, int subset) {
        return ((2 * (scope * windows.length + window) + (leaves ? 1 : 0)) * subsets.length + subset) * figureCount;
    }

    /** How many more values occur so many times in a window, or at all if that is 0, once a scope has entered it or left it. */
    public long change(int scope, int window, boolean leaves, int subset, int times) {
        int change = figures[placeOf(scope, window, leaves, subset) + times];
        return times == 0 ? -change : change;
    }

    public long sizeBytes() {
        return cells.stream()
                        .mapToLong(cell -> cell.settled.sizeBytes() + cell.changes.sizeBytes())
                        .sum()
                + (long) Integer.BYTES * (figures.length + 4L * series.length);
    }
}
