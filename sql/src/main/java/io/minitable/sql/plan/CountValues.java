package io.minitable.sql.plan;

import io.minitable.sql.estimate.SampleAggregates;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.sql.tree.SortKey;
import io.minitable.sql.tree.Variables;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import java.util.List;
import java.util.Optional;

/**
 * Computes distinct counts and percentiles of one expression from how often each of its values occurs. Those counts can
 * be merged and refreshed, so servers send a row for each value instead of all their rows.
 *
 * <pre>
 * Aggregation[k; count(DISTINCT x), sum(y)](rows)
 *   →  Aggregation[k; count(x), sum(s)](Aggregation[k, x; n = count(*), s = sum(y)](rows))
 * </pre>
 */
final class CountValues {
    private final SplitAggregates split;

    private final Binding value;
    private final Variable occurrences;
    private final Aggregates windows;

    private CountValues(Aggregation aggregation, Scalar counted, Variables variables) {

        this.split = new SplitAggregates(variables, aggregation.keys());
        this.value = variables.bind("value", counted);
        this.occurrences = split.partials().add(Aggregates.countRows(null));
        this.windows = new Aggregates(variables);
    }

    /** Rewrites the operator if it can. */
    static Relation apply(Relation operator, Variables variables) {
        if (!(operator instanceof Aggregation aggregation)
                || !aggregation.groupingSets().isEmpty()
                || Pipeline.withSteps(aggregation.input()).isEmpty()) {
            return operator;
        }
        List<Optional<Scalar>> counted = aggregation.aggregates().stream()
                .map(Binding::value)
                .filter(aggregate -> !SplitAggregates.isMergeable(aggregate))
                .map(aggregate -> countedValue((Aggregate) aggregate))
                .distinct()
                .toList();
        if (counted.size() != 1 || counted.getFirst().filter(Trees::isMovable).isEmpty()) {
            return operator;
        }
        var rewrite = new CountValues(aggregation, counted.getFirst().orElseThrow(), variables);
        return rewrite.rewrite(aggregation);
    }

    /** The expression whose counted values determine the aggregate. It is NULL for the rows that do not count. */
    private static Optional<Scalar> countedValue(Aggregate aggregate) {
        Scalar counted;
        if ((aggregate.name().equals("count") && aggregate.order().isEmpty())
                || aggregate.name().equals(SampleAggregates.VALUES_SEEN)) {
            counted = aggregate.arguments().getFirst();
        } else if (aggregate.name().equals(SampleAggregates.QUANTILE_BOUND)
                || (Aggregates.quantileOf(aggregate).isPresent()
                        && !aggregate.order().getFirst().descending()
                        && !aggregate.type().is(PgType.INTERVAL))) {
            counted = aggregate.order().getFirst().value();
        } else {
            return Optional.empty();
        }
        Scalar filter = aggregate.filter();
        return Optional.of(
                filter == null
                        ? counted
                        : new Call(
                                "case", List.of(filter, counted, new Constant(null, counted.type())), counted.type()));
    }

    private Relation rewrite(Aggregation aggregation) {
        List<Binding> results = aggregation.aggregates().stream()
                .map(binding -> new Binding(binding.variable(), result((Aggregate) binding.value())))
                .toList();
        Relation counts = new Aggregation(
                aggregation.input(),
                Trees.append(split.partialKeys(), value),
                List.of(),
                split.partials().bindings());
        Relation ranked = windows.bindings().isEmpty() ? counts : new Windowing(counts, windows.bindings());
        return split.merges().over(ranked, split.mergeKeys(), List.of(), results);
    }

    private Scalar result(Aggregate aggregate) {
        return switch (aggregate.name()) {
            case String _ when SplitAggregates.isMergeable(aggregate) -> split.merged(aggregate);
            case "count" -> split.merges().add(Aggregates.call("count", null, SqlType.BIGINT, value.variable()));
            case SampleAggregates.VALUES_SEEN ->
                split.merges()
                        .add(Aggregates.call(
                                "count",
                                new Call(
                                        "=",
                                        List.of(
                                                occurrences,
                                                aggregate.arguments().getLast()),
                                        SqlType.BOOLEAN),
                                SqlType.BIGINT,
                                value.variable()));
            case SampleAggregates.QUANTILE_BOUND ->
                Numbers.stored(valueAt(SampleAggregates.rankOf(aggregate, total())), aggregate.type());
            case "percentile_disc" ->
                valueAt(formula("ceil({0} * {1})", aggregate.arguments().getFirst(), total()));
            default -> interpolated(aggregate.arguments().getFirst());
        };
    }

    private Scalar interpolated(Scalar fraction) {
        Scalar position = formula("({0} * ({1} - 1))", fraction, total());
        Scalar share = split.merges().add(formula("min({0} - floor({0}))", position));
        return formula(
                "CASE WHEN {0} = {1} THEN {0} ELSE {0} + {2} * ({1} - {0}) END",
                valueAt(formula("(floor({0}) + 1)", position)), valueAt(formula("(ceil({0}) + 1)", position)), share);
    }

    /** The value with this rank in its group, from 1 for the smallest. */
    private Scalar valueAt(Scalar rank) {
        Scalar upToHere = occurrencesOver(List.of(new SortKey(value.variable(), false, false)));
        return split.merges()
                .add(new Scalar.Raw(
                        "min({0}) FILTER (WHERE {1} >= {2})",
                        List.of(value.variable(), upToHere, rank),
                        value.variable().type()));
    }

    private Scalar total() {
        return occurrencesOver(List.of());
    }

    private Scalar occurrencesOver(List<SortKey> order) {
        Scalar weight =
                formula("CASE WHEN {0} IS NULL THEN 0 ELSE CAST({1} AS DOUBLE) END", value.variable(), occurrences);
        return windows.add(new Window(
                Aggregates.call("sum", null, SqlType.DOUBLE, weight),
                List.copyOf(Binding.variables(split.partialKeys())),
                order,
                null));
    }

    private static Scalar formula(String template, Scalar... arguments) {
        return new Scalar.Raw(template, List.of(arguments), SqlType.DOUBLE);
    }
}
