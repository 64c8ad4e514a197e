package io.minitable.estimate;

import com.google.common.collect.Iterables;
import io.minitable.estimate.ValueKind.Bound;
import io.minitable.estimate.ValueKind.Estimate;
import io.minitable.estimate.ValueKind.Exact;
import io.minitable.estimate.ValueKind.Measure;
import io.minitable.estimate.ValueKind.Standing;
import io.minitable.sql.function.Builtins;
import io.minitable.sql.function.Role;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.sql.tree.SortKey;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The kind of each aggregate and window function, from its {@link Role} and the kinds of its operands. */
record AggregateKinds(ScalarReader reader) {
    /** With fewer sampled rows beyond a quantile, there is over a 5% chance that none lies beyond the source's. */
    private static final int ROWS_BEYOND = 3;

    /** The quartiles of few rows are noisy, but no extremes. */
    private static final double QUARTILE = 0.25;

    /**
     * What is known of the rows that a function takes in.
     *
     * @param areAllThere whether they are the source's, though their values may be estimates
     * @param isFixed whether they all give it the same value, sampled or not
     * @param sampled describes them, if they are a group of sampled rows
     */
    record Input(
            boolean areAllThere, boolean isFixed, @Nullable SampledRows sampled) {}

    ValueKind ofAggregate(Aggregate function, Variable result, Input input) {
        Scalar value = valueOf(function);
        Derivation operand = reader.derive(value);
        ValueKind worst = ValueKind.mostDoubtful(Stream.concat(
                        function.arguments().stream(), function.order().stream().map(SortKey::value))
                .map(each -> reader.derive(each).kind()));
        // A bound of the analyst's own, and the number of sampled rows, are statements about the sample.
        if (function.side() != Side.ESTIMATE
                || Set.of("grouping", ScaleAggregates.SAMPLE_ROWS).contains(function.name())
                || (input.areAllThere && worst instanceof Exact)) {
            return ValueKind.EXACT;
        }
        Role role = Builtins.of(function).role();
        boolean isOfGroups = !reader.input().shape().isRows();
        boolean isSelection = role == Role.GREATEST || role == Role.LEAST || role == Role.QUANTILE;
        if (worst instanceof Exact
                && input.isFixed
                && (isSelection || function.name().equals("avg"))) {
            return ValueKind.EXACT;
        } else if (isSelection && isOfGroups && Kinds.detached(result, operand) instanceof Estimate estimate) {
            return new Estimate(estimate.measure(), Standing.OF_PEERS, null);
        }
        return switch (role) {
            case STATISTIC ->
                ValueKind.isBoundOrUnknown(worst) && !function.name().equals("count")
                        ? ValueKind.UNKNOWN
                        : new Estimate(measureOf(function, operand), Standing.OWN, input.sampled);
            case GREATEST, LEAST -> extreme(result, value, role == Role.GREATEST);
            case QUANTILE -> worst instanceof Exact ? quantile(function, result, value, input) : ValueKind.UNKNOWN;
            default ->
                function.name().equals("array_agg") && worst instanceof Exact
                        ? sampledValues(result)
                        : ValueKind.UNKNOWN;
        };
    }

    /** What a function takes from each row. */
    static Scalar valueOf(Aggregate function) {
        return function.name().startsWith("percentile_")
                ? function.order().getFirst().value()
                : Iterables.getFirst(function.arguments(), Constant.TRUE);
    }

    /** A list that the source's contains. */
    static Bound sampledValues(Scalar list) {
        return Ends.from(list, Side.LOW, () -> Logic.nothing(list.type()));
    }

    ValueKind ofWindow(Window window, Variable result, boolean areAllThere) {
        Aggregate function = window.function();
        Role role = Builtins.of(function).role();
        if (role == Role.PLACE) {
            return ValueKind.EXACT;
        } else if (role != Role.OTHER_ROW) {
            ValueKind kind = ofAggregate(function, result, new Input(areAllThere, false, null));
            return kind instanceof Estimate estimate && !reader.input().shape().isRows()
                    ? new Estimate(estimate.measure(), Standing.OF_PEERS, null)
                    : kind;
        }
        Scalar value = function.arguments().getFirst();
        ValueKind kind = Kinds.detached(result, reader.derive(value));
        boolean isNeighbour = Set.of("lag", "lead").contains(function.name());
        if (kind instanceof Estimate estimate) {
            return new Estimate(estimate.measure(), isNeighbour ? Standing.OF_NEIGHBOUR : Standing.OF_PEERS, null);
        }
        boolean isInExactOrder = window.order().stream()
                .allMatch(key -> reader.derive(key.value()).kind() instanceof Exact);
        // A series may lack a group anywhere, which its notice says.
        if (isInExactOrder && (areAllThere || (isNeighbour && kind instanceof Exact))) {
            return function.arguments().size() < 3 || kind instanceof Exact ? kind : ValueKind.UNKNOWN;
        } else if (function.name().equals("first_value") && !window.order().isEmpty() && kind instanceof Exact) {
            SortKey first = window.order().getFirst();
            boolean isLeader = reader.read(first.value()).meaning().ranksFromTheTop(first.descending());
            return isLeader
                    ? kind
                    : first.value().equals(value) ? extreme(result, value, first.descending()) : ValueKind.UNKNOWN;
        }
        return ValueKind.UNKNOWN;
    }

    static Measure measureOf(Aggregate function) {
        return switch (function.name()) {
            case "count" ->
                function.distinct()
                        ? Measure.DISTINCT_VALUES
                        : function.children().isEmpty() ? Measure.ALL_ROWS : Measure.SOME_ROWS;
            case "sum" -> RowAggregates.isCount(function) ? Measure.SOME_ROWS : Measure.SUM;
            case "avg" -> Thresholds.isIndicator(function.arguments().getFirst()) ? Measure.SHARE : Measure.OTHER;
            default -> Aggregates.SPREADS.contains(function.name()) ? Measure.SPREAD : Measure.OTHER;
        };
    }

    /** A sum of counts is a count. */
    private static Measure measureOf(Aggregate function, Derivation operand) {
        return function.name().equals("sum")
                        && Kinds.detached(operand.formula(), operand) instanceof Estimate added
                        && added.measure().isCount()
                ? Measure.SOME_ROWS
                : measureOf(function);
    }

    private ValueKind extreme(Variable result, Scalar value, boolean isGreatest) {
        return reader.kinds().extreme(result, value, reader.derive(value), isGreatest);
    }

    /** The 99th percentile of 50 rows is their maximum by another name. */
    private ValueKind quantile(Aggregate function, Variable result, Scalar value, Input input) {
        OptionalDouble fraction = Aggregates.quantileOf(function);
        if (fraction.isEmpty() || Scalars.isVolatile(function)) {
            return ValueKind.UNKNOWN;
        }
        double below = function.order().getFirst().descending() ? 1 - fraction.getAsDouble() : fraction.getAsDouble();
        Side thin = below > 0.5 ? Side.HIGH : Side.LOW;
        double share = Math.min(below, 1 - below);
        if (share == 0 || input.sampled == null) {
            return share == 0 ? extreme(result, value, below == 1) : new Estimate(Measure.OTHER);
        }
        SampledRows rows = input.sampled;
        return new Bound(
                side -> side != thin || share >= QUARTILE
                        ? result
                        : Logic.onlyIf(rows.areAtLeast(ROWS_BEYOND / share), result),
                true);
    }
}
