package io.minitable.sql.estimate;

import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.syntax.Frame;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Scales a count or sum over a window of sampled rows, as an aggregation would be. Over groups, a window may rank them,
 * look at neighbours and add up totals, but not count or average them all, since rare groups are missing.
 *
 * <pre>
 * Windowing[w = count(*) OVER ()](sample)  →  Project[…, w = n × 100](Windowing[n = count(*) OVER ()](sample))
 * </pre>
 */
record ScaleWindows(Scaling scaling, ScalarReader reader) {
    private static final Set<String> POSITIONAL =
            Set.of("row_number", "rank", "dense_rank", "lag", "lead", "first_value", "last_value", "nth_value");
    private static final Set<String> RELATIVE = Set.of("ntile", "percent_rank", "cume_dist");

    Lineage apply(Windowing windowing) {
        Lineage input = reader.input();
        List<Binding> windows = new ArrayList<>();
        List<Binding> columns = new ArrayList<>(Binding.passThrough(input.ownColumns()));
        Map<Variable, Meaning> meanings = new HashMap<>();
        for (Binding binding : windowing.windows()) {
            ScalarReader.Read read = reader.read(binding.value());
            Window window = (Window) read.scalar();
            Binding computed = scaling.variables().bind("window", plain(window));
            ScalarReader.Read result = estimate(window, read.meaning(), computed.variable());
            boolean isUnbounded = window.function().side() != Side.ESTIMATE
                    && result.meaning().kind() != Meaning.Kind.EXACT;
            windows.add(computed);
            columns.add(
                    new Binding(binding.variable(), isUnbounded ? new Constant(null, window.type()) : result.scalar()));
            meanings.put(
                    binding.variable(),
                    result.meaning()
                            .perGroup(result.meaning().isPerGroup()
                                    || read.meaning().isPerGroup()));
        }
        columns.addAll(Binding.passThrough(
                Optional.ofNullable(input.support()).stream().toList()));
        return input.with(new Project(new Windowing(input.relation(), windows), columns))
                .withMeanings(meanings);
    }

    private static Window plain(Window window) {
        Aggregate function = window.function();
        return new Window(
                function.name().equals(ScaleAggregates.SAMPLE_ROWS)
                        ? Aggregates.countRows(function.filter())
                        : function.withSide(Side.ESTIMATE),
                window.partition(),
                window.order(),
                window.frame());
    }

    private ScalarReader.Read estimate(Window window, Meaning operands, Variable computed) {
        Lineage input = reader.input();
        if (input.shape() == Shape.COMPLETE
                || (input.shape() == Shape.ROWS && input.key().followsFrom(window.partition()))) {
            if (operands.isPerGroup() && summarizesEstimates(window)) {
                throw Refusal.AGGREGATE_OF_ESTIMATES.error();
            }
            return new ScalarReader.Read(computed, operands.kind().isEstimate() ? Meaning.STATISTIC : Meaning.EXACT);
        }
        Aggregate function = window.function();
        if (POSITIONAL.contains(function.name()) || isMoving(window, input.shape())) {
            notePosition(function.name(), input.shape());
            if (input.shape().isGroups() && ranksFromTheTop(window)) {
                return new ScalarReader.Read(computed, Meaning.of(Meaning.Kind.RANK));
            }
            return new ScalarReader.Read(
                    computed, input.shape().isGroups() ? Meaning.STATISTIC : Meaning.of(Meaning.Kind.POSITIONAL));
        }
        if (!input.shape().isRows()) {
            if (!input.shape().isGroups() || !ScaleAggregates.isSumOfTotals(function, reader)) {
                throw (input.shape().isGroups() ? Refusal.AGGREGATE_OF_GROUPS : Refusal.AGGREGATE_OF_SELECTION).error();
            }
            scaling.noteSumOfTotals();
            return new ScalarReader.Read(computed, Meaning.STATISTIC);
        }
        if (RELATIVE.contains(function.name())) {
            // Shares of the rows are the same in a sample, so its deciles stand for the source's.
            return new ScalarReader.Read(computed, Meaning.STATISTIC);
        }
        ScaleAggregates.checkRows(function, operands, reader);
        if (!ScaleAggregates.TOTALS.contains(function.name())) {
            scaling.noteUnscaled(function.name());
            return new ScalarReader.Read(computed, Meaning.of(Meaning.Kind.POSITIONAL));
        }
        return new ScalarReader.Read(
                scaling.scale(function.name(), computed),
                new Meaning(
                        Meaning.Kind.POSITIONAL, ScaleAggregates.isCount(function) ? scaling.oneRow() : null, true));
    }

    private boolean ranksFromTheTop(Window window) {
        return Set.of("row_number", "rank").contains(window.function().name())
                && !window.order().isEmpty()
                && window.order().getFirst().descending()
                && reader.read(window.order().getFirst().value()).meaning().kind() == Meaning.Kind.TOTAL;
    }

    private void notePosition(String function, Shape shape) {
        boolean isNeighbour = function.equals("lag") || function.equals("lead");
        if (shape.isRows() && isNeighbour) {
            throw Refusal.NEIGHBOUR.error();
        } else if (!shape.isGroups()) {
            scaling.note(Caveat.POSITIONS);
        } else if (isNeighbour) {
            scaling.note(Caveat.NEIGHBOURS);
        }
    }

    /** Whether it does more with the estimates for each group than a window over groups may. */
    private boolean summarizesEstimates(Window window) {
        Aggregate function = window.function();
        return reader.read(function).meaning().isPerGroup()
                && !reader.input().key().isUniqueOn(window.partition())
                && !POSITIONAL.contains(function.name())
                && !isMoving(window, Shape.GROUPS)
                && !ScaleAggregates.isSumOfTotals(function, reader);
    }

    /** Whether the frame is a stretch of neighbours. A range of values over sampled rows is not: it is thinned out. */
    private static boolean isMoving(Window window, Shape shape) {
        Frame<Scalar> frame = window.frame();
        return frame != null
                && (frame.unit() == Frame.Unit.ROWS || !shape.isRows())
                && frame.start().position() != Frame.Position.UNBOUNDED_PRECEDING
                && frame.end().position() != Frame.Position.UNBOUNDED_FOLLOWING;
    }
}
