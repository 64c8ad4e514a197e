package io.minitable.vector.standing;

import com.google.common.collect.Maps;
import io.minitable.estimate.Probe;
import io.minitable.planner.Gathering;
import io.minitable.planner.Summary;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.fragment.ValueCounts;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.page.Page;
import io.minitable.vector.pair.DistinctCounts;
import io.minitable.vector.pair.PairPage;
import io.minitable.vector.pair.PairPile;
import io.minitable.vector.parallel.SpareCores;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** The merged states of a read, and a column for each of its summaries in each subset of the sample. */
public final class SummaryColumns {
    private static final int CHECKPOINT_SCOPES = 1024;
    private static final int BATCH_ROWS = 4096;

    private final Gathering.Summarized wanted;
    private final List<PartialAggregate> counted;
    private final Map<Integer, Resolution> resolutions;
    private final Scopes scopes;

    /** For each subset, a bit for each hash part that it has. */
    private final int[] subsets;

    private final List<CountedValues> states = new ArrayList<>();
    /** For each state, the changes that have come since the last {@link #settle}. */
    private final List<PairPile> pending = new ArrayList<>();

    private final int partBits;
    private final List<GrowingColumn> columns = new ArrayList<>();
    private boolean isResolved = true;

    /** The states that have quantiles have a resolution, under their numbers. */
    public SummaryColumns(
            Gathering.Summarized wanted, List<PartialAggregate> counted, Map<Integer, Resolution> resolutions) {
        int partCount = wanted.subsets().size() > 1 ? Probe.PARTS : 1;
        this.wanted = wanted;
        this.counted = counted;
        this.resolutions = resolutions;
        this.partBits = Integer.numberOfTrailingZeros(partCount);
        this.scopes = new Scopes(partCount > 1);
        this.subsets = wanted.subsets().stream()
                .mapToInt(subset -> IntStream.range(0, partCount)
                        .filter(subset::includes)
                        .map(part -> 1 << part)
                        .sum())
                .toArray();
        int mostTimes = wanted.summaries().stream()
                .mapToInt(summary -> summary instanceof Summary.Distinct distinct ? distinct.times() : 0)
                .max()
                .orElseThrow();
        for (PartialAggregate state : counted) {
            Resolution resolution = resolutions.get(states.size());
            boolean isWide =
                    ValueCounts.hasWideCodes(state.arguments().getFirst().type());
            states.add(
                    resolution != null
                            ? new RankedValues(resolution, partBits)
                            : wanted.windowsMicros().isEmpty()
                                    ? new CountedValues.Distinct(
                                            new DistinctCounts(isWide, partBits, subsets, mostTimes))
                                    : new RollingValues(isWide, partBits, subsets, mostTimes, wanted.windowsMicros()));
            pending.add(new PairPile(isWide));
        }
        wanted.summaries()
                .forEach(summary -> wanted.subsets().forEach(_ -> columns.add(new GrowingColumn(summary.type()))));
    }

    /** New ones for the same read, with no values yet. */
    public SummaryColumns emptyTwin() {
        return new SummaryColumns(wanted, counted, resolutions);
    }

    List<GrowingColumn> columns() {
        return columns;
    }

    void addRows(Page keys, boolean areUnique, LongConsumer room) {
        room.accept((long) keys.rowCount() * (Long.BYTES + Integer.BYTES) * columns.size());
        int first = scopes.rowCount();
        scopes.addRows(keys, areUnique);
        var ofScopes = new Page(
                keys.rowCount(), keys.columns().subList(0, keys.columns().size() - (partBits > 0 ? 1 : 0)));
        states.forEach(state -> state.addScopes(scopes.count(), ofScopes, row -> scopes.scopeOf(first + row)));
        columns.forEach(column -> column.makeRoom(scopes.rowCount()));
    }

    /** Takes in a page of {@code GroupChanges.pairs}, whose owners are an answer's groups, which have these rows. */
    void add(int state, PairPage page, int[] rows) {
        pending.get(state).add(page, group -> {
            int row = rows[group];
            return (scopes.scopeOf(row) << partBits) | scopes.partOf(row);
        });
    }

    void detach() {
        columns.forEach(GrowingColumn::detach);
    }

    /** Reads the summaries anew for the scopes of some rows, and reports each row that it writes. */
    void settle(int[] changedRows, IntConsumer written, Runnable checkpoint) {
        for (int state = 0; state < states.size(); state++) {
            if (pending.get(state).pairCount() > 0) {
                states.get(state).add(pending.get(state), checkpoint);
                pending.get(state).clear();
            }
        }
        var changed = new BitSet();
        for (int row : changedRows) {
            changed.set(scopes.scopeOf(row));
        }
        // A value that comes or goes at one step moves the figures of its other steps.
        changed.set(0, wanted.windowsMicros().isEmpty() ? 0 : scopes.count());
        int[] all = Bitmaps.rows(changed.toLongArray());
        int[] rows = changedRows.length == scopes.rowCount() ? changedRows : scopes.rowsOf(all);
        List<Runnable> batches = new ArrayList<>();
        for (int from = 0; from < rows.length; from += BATCH_ROWS) {
            int first = from;
            batches.add(() -> {
                checkpoint.run();
                writeDistinctCounts(Arrays.copyOfRange(rows, first, Math.min(rows.length, first + BATCH_ROWS)));
            });
        }
        SpareCores.forRows(rows.length).runAll(batches);
        for (int column = 0; column < columns.size(); column++) {
            if (wanted.summaries().get(column / subsets.length) instanceof Summary.Quantile quantile) {
                write(quantile, column % subsets.length, all, columns.get(column), checkpoint);
            }
        }
        Arrays.stream(rows).forEach(written);
    }

    /** Every row of a scope has its summaries, so that a variant has them exactly when it has the group. Threads may write different rows, as no count is NULL. */
    private void writeDistinctCounts(int[] rows) {
        int[] owners = Arrays.stream(rows).map(scopes::scopeOf).toArray();
        for (int position = 0; position < columns.size(); position++) {
            if (wanted.summaries().get(position / subsets.length)
                    instanceof Summary.Distinct(int state, int times, Summary.Edge edge)) {
                CountedValues values = states.get(state);
                GrowingColumn column = columns.get(position);
                int subset = position % subsets.length;
                for (int i = 0; i < rows.length; i++) {
                    long figure = edge == null
                            ? ((CountedValues.Distinct) values).counts().valuesSeen(owners[i], subset, times)
                            : ((RollingValues) values).change(owners[i], edge, subset, times);
                    column.set(rows[i], figure, 0);
                }
            }
        }
    }

    private void write(
            Summary.Quantile quantile, int subset, int[] changed, GrowingColumn column, Runnable checkpoint) {
        var state = (RankedValues) states.get(quantile.state());
        double share = wanted.subsets().get(subset).share();
        for (int i = 0; i < changed.length && isResolved; i++) {
            if (i % CHECKPOINT_SCOPES == 0) {
                checkpoint.run();
            }
            int first = scopes.firstRow(changed[i]);
            isResolved = state.write(quantile, changed[i], subsets[subset], share, column, first);
            for (int row = scopes.nextRow(first); row >= 0; row = scopes.nextRow(row)) {
                column.set(row, column.view(scopes.rowCount()), first);
            }
        }
    }

    /** Whether the resolutions have been fine enough for every quantile. If not, the columns are of no use from now on. */
    public boolean isResolved() {
        return isResolved;
    }

    /** The resolutions for the next round. {@code fewPairs} cost less to send than another scan does. */
    public Map<Integer, Resolution> refined(long fewPairs) {
        Map<Integer, Refinement> refinements = new HashMap<>();
        for (Summary summary : wanted.summaries()) {
            if (summary instanceof Summary.Quantile quantile) {
                Refinement refinement = refinements.computeIfAbsent(
                        quantile.state(), state -> new Refinement((RankedValues) states.get(state)));
                for (int subset = 0; subset < subsets.length; subset++) {
                    refinement.want(
                            quantile,
                            subsets[subset],
                            wanted.subsets().get(subset).share());
                }
            }
        }
        return Map.copyOf(Maps.transformValues(refinements, refinement -> refinement.next(fewPairs)));
    }

    /** Pending changes count with the room that applying them takes. */
    long sizeBytes() {
        return scopes.sizeBytes()
                + IntStream.range(0, states.size())
                        .mapToLong(state -> states.get(state).bytesToApply(pending.get(state)))
                        .sum()
                + states.stream().mapToLong(CountedValues::sizeBytes).sum()
                + columns.stream().mapToLong(GrowingColumn::sizeBytes).sum();
    }
}
