package io.minitable.estimate;

import io.minitable.estimate.Meaning.Kind;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Frame;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.sql.tree.SortKey;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Scales a count or sum over a window of sampled rows, as an aggregation would be. Over groups, a window may rank them,
 * look at neighbours and add up totals. If it counts or averages them all, it gets a {@link Probe}.
 *
 * <pre>
 * Windowing[w = count(*) OVER ()](sample)  →  Project[…, w = n × 100](Windowing[n = count(*) OVER ()](sample))
 * </pre>
 */
record ScaleWindows(Scaling scaling, ScalarReader reader) {
    private static final Set<String> POSITIONAL =
            Set.of("row_number", "rank", "dense_rank", "lag", "lead", "first_value", "last_value", "nth_value");
    static final Set<String> RANKS = Set.of("row_number", "rank", "dense_rank");
    private static final int DECILES = 10;
    private static final int LAST_RANK = 1_000_000_000;
    private static final Set<String> RELATIVE = Set.of("ntile", "percent_rank", "cume_dist");

    Lineage apply(Windowing windowing) {
        Lineage input = reader.input();
        List<Window> written = windowing.windows().stream()
                .map(binding -> (Window) binding.value())
                .toList();
        List<Binding> windows = new ArrayList<>();
        List<Binding> columns = new ArrayList<>(Binding.passThrough(input.ownColumns()));
        Map<Variable, Meaning> meanings = new HashMap<>();
        for (Binding binding : windowing.windows()) {
            ScalarReader.Read read = reader.read(binding.value(), Claims.BOTH);
            Window window = (Window) binding.value();
            Binding computed = scaling.variables().bind("window", plain((Window) read.scalar(), window));
            ScalarReader.Read result = estimate(window, read.meaning(), computed.variable());
            boolean isUnbounded = window.function().side() != Side.ESTIMATE
                    && result.meaning().kind() != Meaning.Kind.EXACT
                    && !scaling.rate().isWhole();
            windows.add(computed);
            reader.kinds()
                    .declare(
                            binding.variable(),
                            new AggregateKinds(reader).ofWindow(window, binding.variable(), hasAllRows(window)));
            if (isOverAllRows(window)) {
                scaling.noteUniform(binding.variable());
            }
            scaling.allowedBounds().declare(binding.variable(), exposureOf(window));
            columns.add(new Binding(
                    binding.variable(),
                    isUnbounded ? new Constant(null, window.type()) : checkedAcrossSites(window, result.scalar())));
            meanings.put(
                    binding.variable(),
                    result.meaning()
                            .perGroup(result.meaning().isPerGroup()
                                    || read.meaning().isPerGroup()));
        }
        columns.addAll(Binding.passThrough(
                Optional.ofNullable(input.support()).stream().toList()));
        Relation groups = doubted(written);
        for (Window window : written) {
            groups = scaling.absentGroups().under(window, groups, reader);
        }
        Relation rows = new Project(
                withLoneKeysTested(withPartitionsDoubted(new Windowing(groups, windows), written), windows), columns);
        for (Binding binding : windowing.windows()) {
            rows = probed(rows, binding.variable(), (Window) binding.value());
        }
        return input.with(rows).withMeanings(meanings);
    }

    private Exposure exposureOf(Window window) {
        if (!hasAllRows(window) && reader.input().shape().isRows()) {
            return Exposure.of(window.function(), reader.input(), sharedBy(window), scaling);
        }
        return summarizesGroups(window) ? new GroupAggregates(reader).exposureOf(window.function()) : Exposure.OPERANDS;
    }

    /** No formula bounds a window of sampled rows. So one in which a site counts by its size is an unbounded {@link Extrapolation}. */
    private Scalar checkedAcrossSites(Window window, Scalar estimate) {
        if (scaling.rate().isWhole()
                || exposureOf(window) != Exposure.LARGE_SITES
                || isMoving(window, Shape.ROWS)
                || !Extrapolation.weighsSitesBySize(window.function(), reader.input(), sharedBy(window), scaling)) {
            return estimate;
        }
        scaling.note(Caveat.SITE_TOTALS);
        return scaling.allowedBounds().areAskedFor() ? estimate : Extrapolation.checked(estimate, Logic.FALSE, false);
    }

    /** Whether it aggregates the estimates of all the groups of a partition, or of all up to here. */
    private boolean summarizesGroups(Window window) {
        Lineage input = reader.input();
        Aggregate function = window.function();
        return (input.shape().isGroups() || reader.read(function).meaning().isPerGroup())
                && !input.key().isUniqueOn(window.partition())
                && !POSITIONAL.contains(function.name())
                && !isMoving(window, Shape.GROUPS)
                && !new GroupAggregates(reader).carriesLabel(function);
    }

    private Relation doubted(List<Window> windows) {
        Lineage input = reader.input();
        if (input.shape().isGroups()
                && windows.stream()
                        .anyMatch(window -> RELATIVE.contains(window.function().name()))) {
            return ThinGroups.picked(input, Probe.Test.FILLED).relation();
        }
        if (windows.stream()
                .noneMatch(window ->
                        summarizesGroups(window) && new GroupAggregates(reader).dependsOnGrouping(window.function()))) {
            return input.relation();
        }
        scaling.note(Caveat.RARE_GROUPS);
        Relation groups = ThinGroups.doubtedForEachRow(
                (input.shape().isGroups() ? ThinGroups.doubted(input) : input).relation(), scaling);
        for (Window window : windows) {
            groups = aggregatesAll(window)
                    ? new GroupAggregates(reader).withRivalsTested(groups, window.function(), window.partition())
                    : groups;
        }
        return groups;
    }

    /** The partitions of sampled rows are groups, and rows are matched with them as in a join. */
    private Relation withPartitionsDoubted(Windowing windowing, List<Window> written) {
        Relation rows = windowing;
        for (int i = 0; i < written.size(); i++) {
            Window window = (Window) windowing.windows().get(i).value();
            if (aggregatesPartition(written.get(i)) && !window.partition().isEmpty()) {
                Binding size = scaling.variables()
                        .bind("support", new Window(Aggregates.countRows(null), window.partition(), List.of(), null));
                Relation sized = new Windowing(rows, List.of(size));
                rows = ThinGroups.doubted(
                        ThinGroups.filled(Probe.Test.FILLED_IF_TESTED, sized, size.variable(), Scalars.integer(1)),
                        size.variable());
            } else if (RELATIVE.contains(window.function().name())
                    && reader.input().shape().isRows()
                    && !reader.input().key().followsFrom(window.partition())
                    && !scaling.rate().isWhole()) {
                rows = withSharesFilled(rows, window);
            }
        }
        return rows;
    }

    /**
     * A row's place among n is known only to one part in n, and that error adds up over partitions. So each tile must be
     * filled as a group must, or each tenth if there are no tiles. The tiles of a single partition need only a row each.
     */
    private Relation withSharesFilled(Relation rows, Window window) {
        Binding size = scaling.variables()
                .bind("support", new Window(Aggregates.countRows(null), window.partition(), List.of(), null));
        List<Scalar> arguments = window.function().arguments();
        Scalar support = Reals.over(
                Reals.times(size.variable(), Numbers.real(window.partition().isEmpty() ? (double) ThinGroups.ROWS : 1)),
                arguments.isEmpty() ? Numbers.real(DECILES) : arguments.getFirst());
        return ThinGroups.filled(Probe.Test.FILLED, new Windowing(rows, List.of(size)), support, Scalars.integer(1));
    }

    /** What the rows that a window's function takes in have in common. */
    private static List<Scalar> sharedBy(Window window) {
        Frame<Scalar> frame = window.frame();
        boolean isOfPeers = frame != null
                && frame.unit() != Frame.Unit.ROWS
                && frame.start().position() == Frame.Position.CURRENT_ROW
                && frame.end().position() == Frame.Position.CURRENT_ROW
                && !POSITIONAL.contains(window.function().name())
                && !RELATIVE.contains(window.function().name());
        return isOfPeers ? peerKeys(window) : window.partition();
    }

    private static List<Scalar> peerKeys(Window window) {
        return Stream.concat(
                        window.partition().stream(), window.order().stream().map(SortKey::value))
                .toList();
    }

    private boolean isScaled(Window window) {
        Lineage input = reader.input();
        return input.shape().isRows()
                && !scaling.rate().isWhole()
                && ScaleAggregates.TOTALS.contains(window.function().name())
                && !isMoving(window, input.shape())
                && !input.key().followsFrom(sharedBy(window));
    }

    /** A scaled window may hold only the row itself, if it has a partition, or a narrow frame that is made of the sampled key. */
    private Relation withLoneKeysTested(Relation windowed, List<Binding> windows) {
        Lineage input = reader.input();
        Relation rows = windowed;
        for (Binding binding : windows) {
            Window window = (Window) binding.value();
            Frame<Scalar> frame = window.frame();
            boolean isNarrow = frame != null && frame.unit() != Frame.Unit.ROWS && isBounded(frame);
            List<Scalar> keys = isNarrow ? peerKeys(window) : window.partition();
            if (isScaled(window)
                    && (!window.partition().isEmpty() || input.key().mayFollowFrom(keys))) {
                rows = withKeysCounted(
                        rows,
                        function -> isNarrow && frame != null && frame.unit() == Frame.Unit.RANGE
                                ? new Window(function, window.partition(), window.order(), frame)
                                : new Window(function, keys, List.of(), null));
            }
        }
        return rows;
    }

    /** The copies that a join makes of a row are still one key. */
    private Relation withKeysCounted(Relation rows, Function<Aggregate, Window> over) {
        Optional<RepeatedRows.Marked> copies =
                reader.input().key().isUnique() ? Optional.empty() : new RepeatedRows(scaling).identified(rows);
        if (copies.isEmpty()) {
            Binding size = scaling.variables().bind("keys", over.apply(Aggregates.countRows(null)));
            return LoneGroups.tested(new Windowing(rows, List.of(size)), size.variable());
        }
        List<Binding> ends = Stream.of("min", "max")
                .map(end -> scaling.variables()
                        .bind(
                                end,
                                over.apply(Scalars.aggregate(end, copies.get().column()))))
                .toList();
        return LoneGroups.tested(
                new Windowing(copies.get().rows(), ends),
                LoneGroups.keysAmong(
                        new Constant(ThinGroups.ROWS, SqlType.BIGINT),
                        ends.getFirst().variable(),
                        ends.getLast().variable()));
    }

    private boolean aggregatesPartition(Window window) {
        Lineage input = reader.input();
        return input.shape() == Shape.ROWS && !input.key().followsFrom(window.partition()) && aggregatesAll(window);
    }

    private static boolean isOverAllRows(Window window) {
        return window.partition().isEmpty() && aggregatesAll(window);
    }

    static boolean aggregatesAll(Window window) {
        return window.order().isEmpty()
                && window.frame() == null
                && !POSITIONAL.contains(window.function().name())
                && !RELATIVE.contains(window.function().name());
    }

    /** A running total has no one value to compare, and is read as a listing of the groups that it adds up. */
    private Relation probed(Relation rows, Variable result, Window window) {
        var ofGroups = new GroupAggregates(reader);
        boolean isSum = ofGroups.isSumOfTotals(window.function()) && !ofGroups.isSumOfRounded(window.function());
        if (!summarizesGroups(window)
                || (isSum && !window.order().isEmpty())
                || RELATIVE.contains(window.function().name())
                || !Probe.hasUntested(isSum ? reader.input().relation() : rows, Variant::isDoubt, _ -> false)) {
            return rows;
        }
        if (!Trees.outerVariables(rows).isEmpty()) {
            return new Filter(rows, Variant.suspect(Constant.TRUE));
        }
        List<Scalar> partition = window.partition().stream()
                .filter(key -> Trees.isMovable(key)
                        && !reader.read(key).meaning().kind().isEstimate())
                .toList();
        return GroupAggregates.probed(Probe.Test.STABLE_VALUES, rows, partition, Map.of(result, false));
    }

    private Window plain(Window window, Window written) {
        Aggregate function = new GroupAggregates(reader).withRoundingDoubted(window.function(), written.function());
        return new Window(
                function.name().equals(ScaleAggregates.SAMPLE_ROWS)
                        ? Aggregates.countRows(function.filter())
                        : function.withSide(Side.ESTIMATE),
                window.partition(),
                window.order(),
                window.frame());
    }

    private boolean hasAllRows(Window window) {
        Lineage input = reader.input();
        return input.shape() == Shape.COMPLETE
                || (input.shape() == Shape.ROWS && input.key().followsFrom(sharedBy(window)));
    }

    private ScalarReader.Read estimate(Window window, Meaning operands, Variable computed) {
        Lineage input = reader.input();
        if (hasAllRows(window)) {
            return new ScalarReader.Read(computed, operands.kind().isEstimate() ? Meaning.STATISTIC : Meaning.EXACT);
        }
        Aggregate function = window.function();
        if (POSITIONAL.contains(function.name()) || isMoving(window, input.shape())) {
            notePosition(function.name(), input.shape());
            return input.shape().isGroups()
                    ? placeOfGroup(window, computed)
                    : new ScalarReader.Read(computed, Meaning.of(Meaning.Kind.POSITIONAL));
        }
        if (function.name().equals("bit_xor")) {
            throw Refusal.CHECKSUM.error();
        }
        if (!input.shape().isRows()) {
            if (!input.shape().isGroups()) {
                throw Refusal.AGGREGATE_OF_SELECTION.error();
            }
            var ofGroups = new GroupAggregates(reader);
            if (ofGroups.isSumOfTotals(function)) {
                scaling.noteSumOfTotals();
                return new ScalarReader.Read(computed, Meaning.STATISTIC);
            }
            return new ScalarReader.Read(
                    computed, ofGroups.carriesLabel(function) ? Meaning.of(Kind.ORDINAL) : Meaning.STATISTIC);
        }
        if (RELATIVE.contains(function.name())) {
            // Shares of the rows are the same in a sample, so its deciles stand for the source's.
            return new ScalarReader.Read(computed, Meaning.STATISTIC);
        }
        RowAggregates.check(function, reader);
        boolean isPlain = aggregatesPartition(window) && !Set.of("min", "max").contains(function.name());
        Kind kind = isPlain ? Kind.STATISTIC : Kind.POSITIONAL;
        if (!ScaleAggregates.TOTALS.contains(function.name())) {
            scaling.noteUnscaled(function.name());
            return new ScalarReader.Read(computed, Meaning.of(kind));
        }
        return new ScalarReader.Read(
                scaling.scale(function.name(), computed),
                new Meaning(kind, RowAggregates.isCount(function) ? scaling.oneRow() : null));
    }

    /** A variant that doubts thin groups ranks them last. */
    private ScalarReader.Read placeOfGroup(Window window, Variable computed) {
        if (!RANKS.contains(window.function().name())) {
            return new ScalarReader.Read(computed, Meaning.STATISTIC);
        }
        Variable support = reader.input().support();
        boolean isFromTheTop = !window.order().isEmpty()
                && reader.read(window.order().getFirst().value())
                        .meaning()
                        .ranksFromTheTop(window.order().getFirst().descending());
        boolean isContest = window.order().stream()
                .filter(key -> !window.partition().contains(key.value()))
                .limit(1)
                .anyMatch(key -> reader.read(key.value()).meaning().favoursThinGroups(key.descending()));
        if (support == null || !isFromTheTop) {
            return new ScalarReader.Read(computed, Meaning.of(isContest ? Kind.CONTEST : Kind.ORDINAL));
        }
        Scalar rank = Variant.unlessThin(computed, ThinGroups.isThin(support), Scalars.integer(LAST_RANK));

        return new ScalarReader.Read(rank, Meaning.of(Kind.RANK));
    }

    private void notePosition(String function, Shape shape) {
        boolean isNeighbour = function.equals("lag") || function.equals("lead");
        if (shape.isRows() && isNeighbour) {
            throw Refusal.NEIGHBOUR.error();
        } else if (!shape.isGroups() && function.equals("nth_value")) {
            throw Refusal.POSITION.error();
        } else if (!shape.isGroups()) {
            scaling.note(Caveat.POSITIONS);
        } else if (isNeighbour) {
            scaling.note(Caveat.NEIGHBOURS);
        }
    }

    /** Whether the frame is a stretch of neighbours. A range of values over sampled rows is not: it is thinned out. */
    private static boolean isMoving(Window window, Shape shape) {
        Frame<Scalar> frame = window.frame();
        return frame != null && (frame.unit() == Frame.Unit.ROWS || !shape.isRows()) && isBounded(frame);
    }

    private static boolean isBounded(Frame<Scalar> frame) {
        return frame.start().position() != Frame.Position.UNBOUNDED_PRECEDING
                && frame.end().position() != Frame.Position.UNBOUNDED_FOLLOWING;
    }
}
