package io.minitable.sql.plan;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Merge;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.sql.tree.Variables;
import io.minitable.sql.type.SqlType;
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
            case "variance", "var_samp", "covar_samp" ->
                formula("{0} / nullif({1} - 1, 0)", rows.coMoment(x, y), count);
            case "stddev_pop" -> formula("sqrt({0} / nullif({1}, 0))", rows.coMoment(x, x), count);
            case "stddev", "stddev_samp" -> formula("sqrt({0} / nullif({1} - 1, 0))", rows.coMoment(x, x), count);
            case "regr_slope" -> formula("{0} / nullif({1}, 0)", rows.coMoment(x, y), rows.coMoment(x, x));
            case "regr_intercept" ->
                formula(
                        "({0} - {1} * {2} / nullif({3}, 0)) / nullif({4}, 0)",
                        rows.total(rows.part("sum", y)),
                        rows.total(rows.part("sum", x)),
                        rows.coMoment(x, y),
                        rows.coMoment(x, x),
                        count);
            case "corr" ->
                formula(
                        "{0} / nullif(sqrt({1} * {2}), 0)",
                        rows.coMoment(x, y), rows.coMoment(x, x), rows.coMoment(y, y));
            default ->
                formula(
                        "CASE WHEN {1} <> 0 AND {2} = 0 THEN 1 ELSE {0} * {0} / nullif({1} * {2}, 0) END",
                        rows.coMoment(x, y), rows.coMoment(x, x), rows.coMoment(y, y));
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
            Scalar moved = formula("{0} + {1} * {2} * {3}", part("co_moment", x, y), count(), offset(x), offset(y));
            // A range times zero is NaN if a value is not finite, and NULL if there is none.
            Scalar isOdd = formula("CASE WHEN {0} * 0 + {1} * 0 = 0 THEN 0 ELSE 1 END", range(x), range(y));
            Scalar total = Numbers.finiteUnless(total(terms.add(moved)), isOdd);
            return formula(
                    "CASE WHEN {3} = 0 AND ({1} = 0 OR {2} = 0) THEN 0 ELSE {0} END", total, range(x), range(y), isOdd);
        }

        /** How far a part's mean lies from the group's. */
        private Scalar offset(Scalar value) {
            Variable sum = part("sum", value);
            return formula(
                    "{0} - {1}", Numbers.average(sum, count()), Numbers.average(overGroup(sum), overGroup(count())));
        }

        private Scalar overGroup(Variable part) {
            Aggregate sum = Scalars.aggregate("sum", Numbers.asDouble(part));
            return windows.add(new Window(sum, List.copyOf(Binding.variables(split.mergeKeys())), List.of(), null));
        }

        private Scalar range(Scalar value) {
            return formula(
                    "{0} - {1}",
                    split.merges().add(Merge.MAX.of(part("max", value))),
                    split.merges().add(Merge.MIN.of(part("min", value))));
        }
    }

    private static Scalar formula(String template, Scalar... arguments) {
        return new Scalar.Raw(template, List.of(arguments), SqlType.DOUBLE);
    }
}
