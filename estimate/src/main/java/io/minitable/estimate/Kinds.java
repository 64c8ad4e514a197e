package io.minitable.estimate;

import com.google.common.collect.Iterables;
import io.minitable.estimate.ValueKind.Bound;
import io.minitable.estimate.ValueKind.Estimate;
import io.minitable.estimate.ValueKind.Exact;
import io.minitable.estimate.ValueKind.Measure;
import io.minitable.estimate.ValueKind.Unknown;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
import io.minitable.types.SqlType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** What is known of each column and subquery of one query. One that it has not heard of is exact. */
final class Kinds {
    /** Nested queries could double a formula at each level. */
    private static final int MAX_PARTS = 200;

    private final Map<Scalar, Derivation> known = new HashMap<>();
    private final Map<Scalar, Predicate<Scalar>> fixedByGroup = new HashMap<>();
    private final Limits limits;

    Kinds(Inquiry inquiry) {
        this.limits = new Limits(inquiry);
    }

    Limits limits() {
        return limits;
    }

    Derivation of(Scalar value) {
        return Objects.requireNonNullElseGet(known.get(value), () -> Derivation.of(value, ValueKind.EXACT));
    }

    void declare(Scalar value, ValueKind kind) {
        fixedByGroup.remove(value);
        known.put(value, Derivation.of(value, kind));
    }

    /** Notes how to tell the expressions of a group's extreme that are the same for all its rows, as the weekday of a day's first time is. */
    void noteFixed(Variable extreme, Predicate<Scalar> isFixed) {
        fixedByGroup.put(extreme, isFixed);
    }

    /** The derivation of an expression, which is exact if it is one of those. */
    Derivation combined(Scalar formula, Map<Scalar, ValueKind> inputs) {
        boolean isFixed = inputs.size() == 1
                && fixedByGroup
                        .getOrDefault(Iterables.getOnlyElement(inputs.keySet()), _ -> false)
                        .test(formula);
        return new Derivation(formula, isFixed ? Map.of() : inputs);
    }

    /** Whatever depends on the sample, and has been given no kind, is unknown. */
    void distrustTheRest(Lineage rows) {
        rows.meanings().forEach((column, meaning) -> {
            if (meaning.kind().isEstimate()) {
                known.putIfAbsent(column, Derivation.of(column, ValueKind.UNKNOWN));
            }
        });
    }

    /** Notes how a column is computed, so that a test of it is judged as if that were written in its place. */
    void define(Variable column, Derivation value) {
        boolean canStandIn = Trees.isMovable(value.formula()) && Trees.size(value.formula()) <= MAX_PARTS;
        if (canStandIn && !(value.kind() instanceof Exact)) {
            known.put(column, value);
        } else {
            declare(column, detached(column, value, _ -> Logic.nothing(column.type())));
        }
    }

    /** For a test that has been rewritten as another. */
    void equate(Scalar test, Derivation other) {
        known.put(test, other);
    }

    /** For columns that pass an operator which cannot carry along what they were made of. */
    void detach(List<Variable> columns) {
        columns.stream().filter(known::containsKey).forEach(column -> declare(column, detached(column, of(column))));
    }

    static ValueKind detached(Scalar holder, Derivation value) {
        return detached(holder, value, _ -> Logic.nothing(holder.type()));
    }

    /**
     * The kind of what holds a value where the value's inputs are out of reach. A bound keeps each end that is the value itself or
     * a constant.
     *
     * @param fetch gives any other end
     */
    static ValueKind detached(Scalar holder, Derivation value, UnaryOperator<Scalar> fetch) {
        Scalar formula = value.formula();
        return switch (value.kind()) {
            case Exact _ ->
                new Exact(!formula.type().equals(SqlType.BOOLEAN) && value.uses(input -> input instanceof Exact));
            case Estimate estimate -> {
                Scalar bare = Logic.isCall(formula, "coalesce") || formula instanceof Cast
                        ? formula.children().getFirst()
                        : formula;
                SampledRows rows = estimate.rows();
                yield value.inputs().containsKey(bare)
                        ? new Estimate(estimate.measure(), estimate.standing(), rows == null ? null : rows.outOfReach())
                        : new Estimate(Measure.OTHER, estimate.standing(), null);
            }
            case Bound _ ->
                new Bound(
                        side -> {
                            Scalar end = new Ends(value, false).ofValue(formula, side);
                            return end.equals(formula) ? holder : isConstant(end) ? end : fetch.apply(end);
                        },
                        !value.uses(input -> input instanceof Bound bound && !bound.isQuantile()));
            case Unknown unknown -> unknown;
        };
    }

    static boolean isConstant(Scalar value) {
        return Trees.isMovable(value) && Trees.variables(value).isEmpty();
    }

    /** Declares a column that has any one of these values in each row, as that of a {@code UNION} has. */
    void unite(Variable column, List<Derivation> values) {
        List<ValueKind> kinds = values.stream()
                .map(value -> detached(column, value))
                .filter(kind -> !(kind instanceof Exact))
                .toList();
        if (kinds.isEmpty()) {
            declare(column, ValueKind.EXACT);
        } else if (kinds.stream().allMatch(Estimate.class::isInstance)) {
            List<Measure> measures =
                    kinds.stream().map(kind -> ((Estimate) kind).measure()).toList();
            declare(
                    column,
                    new Estimate(
                            measures.stream().allMatch(Measure::isCount)
                                    ? Measure.SOME_ROWS
                                    : measures.stream().allMatch(Measure::isTotal) ? Measure.SUM : Measure.OTHER));
        } else if (kinds.stream().allMatch(Bound.class::isInstance)) {
            // An exact row's value is its own end.
            declare(
                    column,
                    new Bound(
                            side -> Ends.hull(
                                    Stream.concat(
                                                    Stream.of(column),
                                                    kinds.stream()
                                                            .map(kind -> ((Bound) kind)
                                                                    .ends()
                                                                    .apply(side)))
                                            .toList(),
                                    side,
                                    column.type()),
                            false));
        } else {
            declare(column, ValueKind.UNKNOWN);
        }
    }

    /**
     * For the one row that comes first in an order. Its sort key is an extreme by another name. Of its other columns nothing is
     * known, since the source's first row may be another. A ranking by estimates is left to the probes.
     */
    void declareFirstRow(Sort sort, Lineage rows) {
        SortKey first = sort.keys().getFirst();
        Derivation key = of(first.value());
        boolean isRanking = (key.kind() instanceof Estimate && !rows.shape().isRows())
                || rows.meaningOf((Variable) first.value()).kind().isPlace();
        if (isRanking || (rows.shape() == Shape.COMPLETE && key.kind() instanceof Exact)) {
            return;
        }
        for (Variable column : sort.columns()) {
            if (column.equals(first.value())) {
                declare(column, extreme(column, column, key, first.descending()));
            } else if (!(of(column).kind() instanceof Estimate)) {
                declare(column, ValueKind.UNKNOWN);
            }
        }
    }

    /** The kind of the greatest or the least of a value. The greatest of some maxima is a maximum, but that of some minima is neither. */
    ValueKind extreme(Scalar holder, Scalar written, Derivation value, boolean isGreatest) {
        Side certain = isGreatest ? Side.LOW : Side.HIGH;
        return switch (detached(holder, value)) {
            case Exact _, Estimate _ -> Ends.from(holder, certain, () -> limits.of(written, Ends.opposite(certain)));
            case Bound bound ->
                new Bound(
                        side -> {
                            Scalar end = bound.ends().apply(side);
                            return side == certain || isConstant(end) ? end : Logic.nothing(holder.type());
                        },
                        false);
            case Unknown unknown -> unknown;
        };
    }
}
