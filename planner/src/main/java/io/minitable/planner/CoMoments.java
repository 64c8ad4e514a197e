package io.minitable.planner;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Merge;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Variances, covariances, correlations and regressions of doubles. Each part of the rows gives its count, its sums and its
 * co-moments about its own means. Chan's formula moves those to the group's means, so nothing large is ever subtracted:
 *
 * <pre>
 * C = Σ (Cᵢ + nᵢ × (mean of x in i − mean of x) × (mean of y in i − mean of y))
 * </pre>
 */
final class CoMoments {
    private static final Set<String> OF_PAIRS = Set.of(
            "corr",
            "covar_pop",
            "covar_samp",
            "regr_count",
            "regr_avgx",
            "regr_avgy",
            "regr_sxx",
            "regr_sxy",
            "regr_syy",
            "regr_r2",
            "regr_slope",
            "regr_intercept");

    private final SplitAggregates split;
    private final Aggregates windows;
    private final Aggregates terms;

    CoMoments(SplitAggregates split, Variables variables) {
        this.split = split;
        this.windows = new Aggregates(variables);
        this.terms = new Aggregates(variables);
    }

    static boolean covers(Aggregate aggregate) {
        return !aggregate.distinct()
                && (OF_PAIRS.contains(aggregate.name()) || Aggregates.SPREADS.contains(aggregate.name()))
                && !Spreads.isMergeable(aggregate);
    }

    /** The parts, with the further columns that the merges need. */
    Relation widened(Relation parts) {
        if (windows.bindings().isEmpty()) {
            return parts;
        }
        List<Binding> columns = new ArrayList<>(Binding.passThrough(parts.columns()));
        columns.addAll(terms.bindings());
        return new Project(new Windowing(parts, windows.bindings()), columns);
    }

    Scalar merged(Aggregate aggregate) {
        Scalar y = Numbers.asDouble(aggregate.arguments().getFirst());
        Scalar x = Numbers.asDouble(aggregate.arguments().getLast());
        List<Scalar> conditions =
                new ArrayList<>(Stream.ofNullable(aggregate.filter()).toList());
        if (!x.equals(y)) {
            Stream.of(x, y).forEach(value -> conditions.add(Scalars.call("not", Scalars.call("is null", value))));
        }
        var rows = new Pairs(x, conditions.isEmpty() ? null : Scalars.and(conditions));
        Scalar count = rows.total(rows.count());
        return switch (aggregate.name()) {
            case "regr_count" -> Numbers.stored(Numbers.orZero(count), SqlType.BIGINT);
            case "regr_avgx" -> Numbers.average(rows.total(rows.part("sum", x)), count);
            case "regr_avgy" -> Numbers.average(rows.total(rows.part("sum", y)), count);
            case "regr_sxx" -> rows.coMoment(x, x);
            case "regr_syy" -> rows.coMoment(y, y);
            case "regr_sxy" -> rows.coMoment(x, y);
            case "var_pop", "covar_pop" -> Numbers.average(rows.coMoment(x, y), count);
            case "variance", "var_samp", "covar_samp" -> Reals.over(rows.coMoment(x, y), Reals.minus(count, Reals.ONE));
            case "stddev_pop" -> Reals.call("sqrt", Reals.over(rows.coMoment(x, x), count));
            case "stddev", "stddev_samp" ->
                Reals.call("sqrt", Reals.over(rows.coMoment(x, x), Reals.minus(count, Reals.ONE)));
            case "regr_slope" -> Reals.over(rows.coMoment(x, y), rows.coMoment(x, x));
            case "regr_intercept" ->
                Reals.over(
                        Reals.minus(
                                rows.total(rows.part("sum", y)),
                                Reals.over(
                                        Reals.times(rows.total(rows.part("sum", x)), rows.coMoment(x, y)),
                                        rows.coMoment(x, x))),
                        count);
            case "corr" ->
                Reals.over(
                        rows.coMoment(x, y), Reals.call("sqrt", Reals.times(rows.coMoment(x, x), rows.coMoment(y, y))));
            default ->
                Numbers.choice(
                        Scalars.call("and", Reals.compare(rows.coMoment(x, x), "<>", 0), isZero(rows.coMoment(y, y))),
                        Reals.ONE,
                        Reals.over(
                                Reals.squared(rows.coMoment(x, y)),
                                Reals.times(rows.coMoment(x, x), rows.coMoment(y, y))));
        };
    }

    /** The rows that count for an aggregate. */
    private final class Pairs {
        private final Scalar counted;
        private final @Nullable Scalar filter;

        Pairs(Scalar counted, @Nullable Scalar filter) {
            this.counted = counted;
            this.filter = filter;
        }

        Variable count() {
            return part("count", counted);
        }

        Variable part(String function, Scalar... arguments) {
            return split.partial(function, filter, List.of(arguments));
        }

        Scalar total(Variable part) {
            return split.merges().add(Merge.SUM.of(part));
        }

        /** The means of a constant differ by their rounding, so it is told by its range. */
        Scalar coMoment(Scalar x, Scalar y) {
            Scalar moved = Reals.plus(part("co_moment", x, y), Reals.times(Reals.times(count(), offset(x)), offset(y)));
            // A range times zero is NaN if a value is not finite, and NULL if there is none.
            Scalar isOdd = Numbers.choice(
                    isZero(Reals.plus(Reals.times(range(x), Reals.ZERO), Reals.times(range(y), Reals.ZERO))),
                    Reals.ZERO,
                    Reals.ONE);
            Scalar total = Numbers.finiteUnless(total(terms.add(moved)), isOdd);
            Scalar isConstant =
                    Scalars.call("and", isZero(isOdd), Scalars.call("or", isZero(range(x)), isZero(range(y))));
            return Numbers.choice(isConstant, Reals.ZERO, total);
        }

        /** How far a part's mean lies from the group's. */
        private Scalar offset(Scalar value) {
            Variable sum = part("sum", value);
            return Reals.minus(Numbers.average(sum, count()), Numbers.average(overGroup(sum), overGroup(count())));
        }

        private Scalar overGroup(Variable part) {
            Aggregate sum = Scalars.aggregate("sum", Numbers.asDouble(part));
            return windows.add(new Window(sum, List.copyOf(Binding.variables(split.mergeKeys())), List.of(), null));
        }

        private Scalar range(Scalar value) {
            return Reals.minus(
                    split.merges().add(Merge.MAX.of(part("max", value))),
                    split.merges().add(Merge.MIN.of(part("min", value))));
        }
    }

    private static Scalar isZero(Scalar value) {
        return Reals.compare(value, "=", 0);
    }
}
