package io.minitable.vector.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
import io.minitable.vector.block.ShardView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first of very many groups. Only the aggregates that decide which those are, are computed for all. A second pass then computes
 * every aggregate for the leaders.
 *
 * @param cut it has a top
 */
record Leaders(Contenders.Cut cut) {
    /** A list that can be refreshed keeps this many times the groups that are wanted, so that the outsiders lie far behind. */
    private static final int SPARE_FACTOR = 16;

    private static final int MAX_WITH_SPARES = 60_000;

    static @Nullable Leaders of(Fragment fragment) {
        return fragment.top() == null ? null : new Leaders(new Contenders.Cut(fragment.having(), fragment.top()));
    }

    private Fragment.Top top() {
        return requireNonNull(cut.top());
    }

    /** The count or sum whose greatest values are all that is asked for, or null. Only such a list can be refreshed. */
    @Nullable
    PartialAggregate rank(Fragment fragment) {
        if (!cut.having().isEmpty()
                || !top().partition().isEmpty()
                || top().order().size() != 1
                || !top().order().getFirst().descending()) {
            return null;
        }
        int position = fragment.results().indexOf(top().order().getFirst().value())
                - fragment.outputs().size();
        PartialAggregate rank = position < 0 ? null : fragment.aggregates().get(position);
        return rank != null
                        && (rank.function() == PartialAggregate.Function.COUNT
                                || rank.function() == PartialAggregate.Function.SUM)
                ? rank
                : null;
    }

    /** Groups among which are all that the cut chooses. */
    Groups find(Scan scan, Fragment fragment, ShardView view, WideCodes wideCodes) {
        PartialAggregate rank = rank(fragment);
        long count = rank == null
                ? top().count()
                : Math.max(
                        top().count(),
                        Math.min(MAX_WITH_SPARES, LongMath.saturatedMultiply(SPARE_FACTOR, top().count())));
        Fragment deciding = withDecidingAggregates(fragment);
        var winners = new Winners(
                new Contenders.Cut(cut.having(), new Fragment.Top(top().partition(), top().order(), count)), deciding);
        var metNull = new AtomicBoolean();
        try (var partitions = new PartitionedGroups(scan, deciding, view, wideCodes)) {
            partitions.read(0, SpilledRows.PARTITIONS, (groups, own) -> {
                winners.add(groups.frames(own.memory()), own);
                metNull.compareAndSet(
                        false,
                        rank != null && rank.function() == PartialAggregate.Function.SUM && groups.hasNullArguments());
            });
        }
        List<Frame> frames = winners.finish(scan);
        double[] ranks = rank == null || metNull.get() ? new double[] {Double.NaN} : ranks(frames);
        // A group that does not exist yet starts from 0.
        double ceiling = Math.max(0, Arrays.stream(ranks).min().orElse(0));
        var outsiders = new Outsiders(
                hashes(frames, deciding.results().subList(0, fragment.outputs().size())), ceiling);
        return scan.aggregate(fragment, view, wideCodes, outsiders);
    }

    /** The others become counts of all rows, which cost nothing more, so that the results keep their positions. */
    private Fragment withDecidingAggregates(Fragment fragment) {
        Set<Variable> used = Trees.variables(
                Stream.of(cut.having(), top().partition(), Lists.transform(top().order(), SortKey::value))
                        .<Scalar>flatMap(List::stream)
                        .toList());
        List<PartialAggregate> aggregates = new ArrayList<>(fragment.aggregates());
        for (int i = 0; i < aggregates.size(); i++) {
            if (!used.contains(fragment.results().get(fragment.outputs().size() + i))) {
                aggregates.set(i, new PartialAggregate(PartialAggregate.Function.COUNT, List.of(), null));
            }
        }
        return fragment.withAggregates(aggregates);
    }

    /** Whether enough of the kept groups are still ahead of every outsider. */
    boolean stillLead(Groups groups, Scan scan) {
        double bound = requireNonNull(groups.outsiders()).bound();
        int position =
                Columns.resultPosition((Variable) top().order().getFirst().value())
                        - groups.layout().fragment().outputs().size();
        return !groups.hasDoubts(position)
                && Arrays.stream(ranks(groups.frames(scan.memory())))
                                .filter(rank -> rank >= bound)
                                .count()
                        >= top().count();
    }

    /** A NULL is NaN, and so is an exact number that a double cannot hold. */
    private double[] ranks(List<Frame> frames) {
        DoubleStream.Builder ranks = DoubleStream.builder();
        for (Frame frame : frames) {
            CopiedRow.copy(
                    frame,
                    List.of(top().order().getFirst().value()),
                    row -> ranks.add(
                            row.cells().getFirst() instanceof Number number
                                            && (number instanceof Double || Math.abs(number.doubleValue()) < 0x1p53)
                                    ? number.doubleValue()
                                    : Double.NaN));
        }
        return ranks.build().toArray();
    }

    private static long[] hashes(List<Frame> frames, List<Variable> keys) {
        LongStream.Builder hashes = LongStream.builder();
        var hasher = new HashedRows(new Compiler(), keys, keys.size());
        var rows = new Selection();
        var batch = new Selection();
        for (Frame frame : frames) {
            rows.load(frame, frame.detach());
            for (int from = 0; from < rows.size; from += batch.size) {
                batch.copy(rows, from, rows.batchEnd(from));
                hasher.load(batch);
                Arrays.stream(hasher.hashes, 0, batch.count()).forEach(hashes);
            }
        }
        return hashes.build().toArray();
    }

    /** Copies of the first groups of the partitions so far. Any thread may add to it. */
    private static final class Winners {
        private final Contenders.Cut cut;
        private final List<Scalar> results;

        /** It carries the bar from one partition to the next. */
        private final TopRows.Shared shared;

        private List<CopiedRow> rows = new ArrayList<>();
        private int rowsWhenThinned;

        Winners(Contenders.Cut cut, Fragment fragment) {
            this.cut = cut;
            this.results = List.copyOf(fragment.results());
            this.shared = new TopRows.Shared(requireNonNull(cut.top()), result -> result);
        }

        void add(List<Frame> groups, Scan scan) {
            List<CopiedRow> first = copies(scan.choose(cut.having(), shared, groups));
            synchronized (this) {
                rows.addAll(first);
                if (rows.size() / 2
                        > Math.max(rowsWhenThinned, requireNonNull(cut.top()).count())) {
                    rows = copies(finish(scan));
                    rowsWhenThinned = rows.size();
                }
                scan.charge(rows.isEmpty() ? 0 : rows.size() * rows.getLast().sizeBytes());
            }
        }

        private List<CopiedRow> copies(List<Frame> frames) {
            List<CopiedRow> copies = new ArrayList<>();
            frames.forEach(frame -> CopiedRow.copy(frame, results, copies::add));
            return copies;
        }

        synchronized List<Frame> finish(Scan scan) {
            var ofCopies = new TopRows.Shared(requireNonNull(cut.top()), result -> result);
            List<Frame> first = scan.choose(List.of(), ofCopies, CopiedRow.framesOf(rows));
            shared.demandBetterThan(ofCopies);
            return first;
        }
    }
}
