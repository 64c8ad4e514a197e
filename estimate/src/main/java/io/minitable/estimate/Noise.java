package io.minitable.estimate;

import static java.util.Objects.requireNonNull;

import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.function.VariantMarkers;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.CommonUse;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.types.SqlType;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Works out the sampling variance of a figure of groups from their sums, by the delta method. The figure is written out in terms
 * of its aggregates. Each of those is moved by its standard error to see how the figure follows, and their covariances come from
 * sums of squares and products. A count is its own variance, so a ranking by counts adds nothing to a read.
 */
final class Noise {
    /** The work grows with the square of a figure's aggregates. */
    private static final int MOST_AGGREGATES = 6;

    private static final int LARGEST_FIGURE = 300;

    private final Scaling scaling;
    private final Relation rows;
    private final Definitions definitions;
    private final Map<Variable, Aggregation> owners = new HashMap<>();

    private final Set<Variable> keys = new HashSet<>();

    /** Columns that may be estimates, but cannot be written out. */
    private final Set<Variable> opaque = new HashSet<>();

    private final IdentityHashMap<Relation, AddedAggregates> added = new IdentityHashMap<>();

    /** Rows with the columns that the figure's value and its variance are computed from. */
    record Measured(Relation rows, Scalar value, Scalar variance) {}

    Noise(Relation rows, Scaling scaling) {
        this.rows = rows;
        this.scaling = scaling;
        this.definitions = Definitions.in(rows);
        collect(rows);
    }

    private void collect(Relation operator) {
        if (operator instanceof Aggregation groups) {
            keys.addAll(Binding.variables(groups.keys()));
            groups.aggregates().forEach(column -> owners.put(column.variable(), groups));
        }
        if (operator instanceof SetOperation || CommonUse.at(operator).isPresent()) {
            opaque.addAll(operator.columns());
        } else {
            operator.inputs().forEach(this::collect);
        }
    }

    /** The window that gives the column, if it is a rank under any number of names. */
    Optional<Window> rankBehind(Scalar column) {
        return switch (column) {
            case Window window ->
                Optional.of(window)
                        .filter(_ ->
                                ScaleWindows.RANKS.contains(window.function().name()));
            case Variable _ ->
                Optional.ofNullable(definitions.byColumn().get(column)).flatMap(this::rankBehind);
            case Scalar.Cast cast -> rankBehind(cast.value());
            case Call marker
            when VariantMarkers.isMarker(marker) ->
                rankBehind(marker.arguments().getFirst());
            default -> Optional.empty();
        };
    }

    /** Whether the figure is made of a distinct count or a bound, whose error is the model's, and is judged by its own interval. */
    boolean isModelled(Scalar figure) {
        return definitions.reaches(figure, part -> Variant.isBound(part) || Formula.isDistinctEstimate(part));
    }

    /** Whether the figure is made of several noisy aggregates. It may then be small however many rows it has, as a difference is. */
    boolean isCompound(Scalar figure) {
        return !isModelled(figure)
                && writtenOut(figure).stream()
                                .flatMap(value -> Trees.variables(value).stream())
                                .filter(this::isNoisy)
                                .count()
                        > 1;
    }

    /** Empty if no sums tell the variance, as for a window's function or a correlation. */
    Optional<Measured> of(Scalar figure) {
        return writtenOut(figure)
                .flatMap(value -> covariance(value, value)
                        .flatMap(variance -> withAdded(rows)
                                .flatMap(wider -> Carried.each(wider, Trees.variables(List.of(value, variance))))
                                .map(wider -> new Measured(wider, value, variance))));
    }

    /** The figure in terms of aggregates and of columns that have no noise. A value that all the groups share orders none of them. */
    private Optional<Scalar> writtenOut(Scalar figure) {
        Map<Variable, Scalar> known = definitions.byColumn();
        Predicate<Scalar> hasDefinition = part -> part instanceof Variable column
                && known.containsKey(column)
                && !opaque.contains(column)
                && !keys.contains(column)
                && !(known.get(column) instanceof Window && scaling.isUniform(column));
        Scalar value = figure;
        while (Trees.size(value) <= LARGEST_FIGURE && Scalars.contains(value, hasDefinition)) {
            value = Trees.replace(value, part -> hasDefinition.test(part) ? requireNonNull(known.get(part)) : part);
        }
        return Optional.of(Domains.orNull(value))
                .filter(plain -> Trees.size(plain) <= LARGEST_FIGURE
                        && Trees.isMovable(plain)
                        && !Scalars.contains(plain, part -> part instanceof Window || opaque.contains(part)));
    }

    private Optional<Scalar> covariance(Scalar one, Scalar other) {
        List<Variable> noisy = Trees.variables(List.of(one, other)).stream()
                .filter(this::isNoisy)
                .toList();
        if (noisy.size() > MOST_AGGREGATES || !Numbers.isNumber(one.type()) || !Numbers.isNumber(other.type())) {
            return Optional.empty();
        }
        Map<Variable, Scalar> variances = new HashMap<>();
        for (Variable aggregate : noisy) {
            Optional<Scalar> variance = ofAggregates(aggregate, aggregate);
            if (variance.isEmpty()) {
                return Optional.empty();
            }
            variances.put(aggregate, variance.get());
        }
        Scalar sum = Numbers.real(0);
        for (Variable first : noisy) {
            for (Variable second : noisy) {
                boolean areTogether =
                        requireNonNull(owners.get(first)).columns().contains(second)
                                && Trees.variables(one).contains(first)
                                && Trees.variables(other).contains(second);
                Optional<Scalar> both = areTogether ? ofAggregates(first, second) : Optional.empty();
                if (both.isPresent()) {
                    Scalar slopes = Reals.times(
                            slope(one, first, requireNonNull(variances.get(first))),
                            slope(other, second, requireNonNull(variances.get(second))));
                    sum = Reals.plus(sum, Numbers.orZero(Reals.times(slopes, both.get())));
                }
            }
        }
        return Optional.of(sum);
    }

    /** An extreme is a bound rather than an estimate, and an aggregation of exact rows has no support. */
    private boolean isNoisy(Variable column) {
        Aggregation groups = owners.get(column);
        return groups != null
                && groups.columns().stream().anyMatch(scaling::isSupport)
                && !definitionOf(column).name().equals("grouping")
                && !(RowAggregates.EXTREMES.contains(definitionOf(column).name())
                        && scaling.aggregatesSampledRows(groups));
    }

    private Aggregate definitionOf(Variable column) {
        return (Aggregate) requireNonNull(
                Trees.definitions(requireNonNull(owners.get(column)).aggregates())
                        .get(column));
    }

    private static Scalar slope(Scalar figure, Variable aggregate, Scalar variance) {
        Scalar moved = Numbers.stored(
                Reals.plus(aggregate, Reals.call("sqrt", Reals.call("greatest", variance, Reals.ZERO))),
                aggregate.type());
        return Reals.over(
                Reals.minus(Trees.substitute(figure, Map.of(aggregate, moved)), figure), Reals.minus(moved, aggregate));
    }

    /** The covariance of two aggregates of one aggregation, if it is known. */
    private Optional<Scalar> ofAggregates(Variable first, Variable second) {
        Aggregation groups = requireNonNull(owners.get(first));
        AddedAggregates sums =
                added.computeIfAbsent(groups, _ -> new AddedAggregates(groups, null, scaling.variables()));
        Aggregate one = definitionOf(first);
        Aggregate other = definitionOf(second);
        if (!Stream.of(one, other).allMatch(each -> Numbers.isNumber(each.type()) && Trees.isMovable(each))) {
            return Optional.empty();
        } else if (!scaling.aggregatesSampledRows(groups)) {
            return ofSumsOfGroups(one, other, sums);
        } else if (Aggregates.quantileOf(one).isPresent() && first.equals(second)) {
            return Optional.of(ofPercentile(one, sums));
        } else if (!Stream.of(one, other)
                .allMatch(each -> Set.of("count", "sum", "avg").contains(each.name()))) {
            return Optional.empty();
        }
        Optional<Scalar> products = first.equals(second)
                ? Optional.of(squares(one, sums))
                : AddedAggregates.products(new Term.Fold(one, sums), new Term.Fold(other, sums));
        return products.map(sum -> Reals.times(sum, Reals.minus(Reals.ONE, scaling.fraction())));
    }

    private static Scalar squares(Aggregate aggregate, AddedAggregates sums) {
        if (aggregate.name().equals("count")) {
            return sums.add(aggregate);
        }
        Scalar value = aggregate.arguments().getFirst();
        Scalar square = PlanFunction.POWER.call(SqlType.DOUBLE, Numbers.asDouble(value), Numbers.real(2));
        Scalar squares = sums.add(Aggregates.call("sum", aggregate.filter(), SqlType.DOUBLE, square));
        if (aggregate.name().equals("sum")) {
            return squares;
        }
        Scalar count = sums.add(Aggregates.call("count", aggregate.filter(), SqlType.BIGINT, value));
        return Reals.over(Reals.minus(Reals.over(squares, count), Reals.squared(sums.add(aggregate))), count);
    }

    /** Each side of its interval that is not open lies two standard errors away. */
    private Scalar ofPercentile(Aggregate percentile, AddedAggregates sums) {
        Scalar value = sums.add(percentile);
        Scalar low = sums.add(SampleAggregates.quantileBound(percentile.withSide(Side.LOW), scaling.fraction()));
        Scalar high = sums.add(SampleAggregates.quantileBound(percentile.withSide(Side.HIGH), scaling.fraction()));
        return Reals.squared(Reals.call(
                "coalesce",
                Reals.over(Reals.minus(high, low), Numbers.real(4)),
                Reals.over(Reals.minus(value, low), Numbers.real(2)),
                Reals.over(Reals.minus(high, value), Numbers.real(2))));
    }

    /** Groups share no rows, so their covariances add up. */
    private Optional<Scalar> ofSumsOfGroups(Aggregate one, Aggregate other, AddedAggregates sums) {
        if (!Stream.of(one, other).allMatch(each -> each.name().equals("sum") && !each.distinct())) {
            return Optional.empty();
        }
        List<Scalar> filters =
                Stream.of(one.filter(), other.filter()).filter(Objects::nonNull).toList();
        return writtenOut(one.arguments().getFirst())
                .flatMap(left -> writtenOut(other.arguments().getFirst()).flatMap(right -> covariance(left, right)))
                .map(each -> sums.add(
                        Aggregates.call("sum", filters.isEmpty() ? null : Scalars.and(filters), SqlType.DOUBLE, each)));
    }

    /** The operator, whose aggregations have the sums that were added, and are given the columns that those need. */
    private Optional<Relation> withAdded(Relation operator) {
        if (!Trees.contains(operator, below -> added.keySet().stream().anyMatch(below::equals))) {
            return Optional.of(operator);
        }
        List<Relation> inputs = operator.inputs().stream()
                .flatMap(input -> withAdded(input).stream())
                .toList();
        AddedAggregates sums = added.get(operator);
        if (inputs.size() < operator.inputs().size()) {
            return Optional.empty();
        } else if (sums == null) {
            Iterator<Relation> each = inputs.iterator();
            return Optional.of(operator.map(_ -> each.next(), scalar -> scalar));
        }
        Set<Variable> needed = Trees.variables(sums.over(inputs.getFirst()).scalars());
        needed.removeAll(Trees.outerVariables(operator));
        needed.removeAll(operator.columns());
        return Carried.each(inputs.getFirst(), needed).map(sums::over);
    }
}
