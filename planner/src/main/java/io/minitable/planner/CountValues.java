package io.minitable.planner;

import io.minitable.estimate.SampleAggregates;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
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
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Computes the aggregates that depend only on how often each value of one expression occurs, for any type and on any
 * server. Servers send a row for each value instead of all their rows.
 *
 * <pre>
 * Aggregation[k; count(DISTINCT x), sum(y)](rows)
 *   →  Aggregation[k; count(x), sum(s)](Aggregation[k, x; n = count(*), s = sum(y)](rows))
 * </pre>
 */
final class CountValues {
    private static final Set<String> OF_VALUES = Set.of("bit_and", "bit_or", "bit_xor", "any_value");

    private final SplitAggregates split;
    private final Binding value;
    private final Variable occurrences;
    private final Aggregates windows;

    private CountValues(Aggregation aggregation, Scalar counted, Variables variables) {
        this.split = new SplitAggregates(variables, aggregation.keys());
        this.value = variables.bind("value", counted);
        this.occurrences = split.partial("count", null, List.of());
        this.windows = new Aggregates(variables);
    }

    /** Each aggregate is plain, or has this {@link #countedValue}. */
    static Relation apply(Aggregation aggregation, Scalar counted, Variables variables) {
        return new CountValues(aggregation, counted, variables).rewrite(aggregation);
    }

    /** The expression whose counted values determine the aggregate. It is NULL for the rows that do not count. */
    static Optional<Scalar> countedValue(Aggregate aggregate) {
        Scalar counted;
        if (aggregate.name().equals("mode")
                || (Summaries.isQuantile(aggregate) && !aggregate.type().is(PgType.INTERVAL))) {
            counted = aggregate.order().getFirst().value();
        } else if ((aggregate.distinct()
                        || Summaries.isDistinctCount(aggregate)
                        || OF_VALUES.contains(aggregate.name()))
                && aggregate.arguments().stream().skip(1).allMatch(Constant.class::isInstance)
                && aggregate.order().stream()
                        .allMatch(
                                key -> key.value().equals(aggregate.arguments().getFirst()))) {
            counted = aggregate.arguments().getFirst();
        } else {
            return Optional.empty();
        }
        Scalar filter = aggregate.filter();
        return Optional.of(
                        filter == null
                                ? counted
                                : new Call(
                                        "case",
                                        List.of(filter, counted, new Constant(null, counted.type())),
                                        counted.type()))
                .filter(Trees::isMovable);
    }

    private Relation rewrite(Aggregation aggregation) {
        List<Binding> results = aggregation.aggregates().stream()
                .map(binding -> new Binding(binding.variable(), result((Aggregate) binding.value())))
                .toList();
        Relation counts = new Aggregation(
                aggregation.input(), Trees.append(split.partialKeys(), value), List.of(), split.partials());
        Relation ranked = windows.bindings().isEmpty() ? counts : new Windowing(counts, windows.bindings());
        return split.over(ranked, List.of(), results);
    }

    private Scalar result(Aggregate aggregate) {
        return switch (aggregate.name()) {
            case String _ when SplitAggregates.isPlain(aggregate) -> split.merged(aggregate);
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
                Numbers.stored(valueAt(SampleAggregates.rankOf(aggregate, total()), false), aggregate.type());
            case "percentile_disc" ->
                valueAt(
                        Reals.call(
                                "greatest",
                                Reals.call(
                                        "ceil",
                                        Reals.times(aggregate.arguments().getFirst(), total())),
                                Reals.ONE),
                        isDescending(aggregate));
            case "percentile_cont" -> interpolated(aggregate.arguments().getFirst(), isDescending(aggregate));
            case "mode" ->
                split.merges()
                        .add(Aggregates.call("any_value", null, aggregate.type(), value.variable())
                                .orderedBy(List.of(
                                        new SortKey(occurrences, true, false),
                                        new SortKey(value.variable(), isDescending(aggregate), false))));
            case String name
            when name.equals("bit_xor") && !aggregate.distinct() ->
                split.merges()
                        .add(Aggregates.call(
                                "bit_xor",
                                null,
                                aggregate.type(),
                                Scalars.call(
                                        "*",
                                        value.variable(),
                                        Scalars.cast(
                                                Scalars.call("%", occurrences, Numbers.whole(2)), aggregate.type()))));
            default -> overValues(aggregate);
        };
    }

    private static boolean isDescending(Aggregate aggregate) {
        return aggregate.order().getFirst().descending();
    }

    /** The same aggregate of each value once. A NULL counts only if a row that passes the filter has it. */
    private Scalar overValues(Aggregate aggregate) {
        List<Scalar> arguments = new ArrayList<>(aggregate.arguments());
        arguments.set(0, value.variable());
        Scalar occurs = aggregate.filter() == null
                ? null
                : Scalars.call(">", split.partial("count", aggregate.filter(), List.of()), Scalars.integer(0));
        return split.merges()
                .add(new Aggregate(
                        aggregate.name(),
                        arguments,
                        aggregate.distinct(),
                        occurs,
                        SortKey.mapAll(aggregate.order(), _ -> value.variable()),
                        aggregate.side(),
                        aggregate.type()));
    }

    private Scalar interpolated(Scalar fraction, boolean descending) {
        Scalar position = Reals.times(fraction, Reals.minus(total(), Reals.ONE));
        Scalar before = Reals.call("floor", position);
        Scalar share = split.merges().add(Aggregates.call("min", null, SqlType.DOUBLE, Reals.minus(position, before)));
        Scalar first = valueAt(Reals.plus(before, Reals.ONE), descending);
        Scalar second = valueAt(Reals.plus(Reals.call("ceil", position), Reals.ONE), descending);
        return Numbers.choice(
                Reals.compare(first, "=", second),
                Reals.of(first),
                Reals.plus(first, Reals.times(share, Reals.minus(second, first))));
    }

    /** The value with this rank in its group, from 1 for the first. */
    private Scalar valueAt(Scalar rank, boolean descending) {
        Scalar upToHere = occurrencesOver(List.of(new SortKey(value.variable(), false, false)));
        Scalar isReached =
                Reals.compare(upToHere, ">=", descending ? Reals.minus(Reals.plus(total(), Reals.ONE), rank) : rank);
        return split.merges()
                .add(Aggregates.call("min", isReached, value.variable().type(), value.variable()));
    }

    private Scalar total() {
        return occurrencesOver(List.of());
    }

    private Scalar occurrencesOver(List<SortKey> order) {
        Scalar weight = Numbers.choice(Scalars.call("is null", value.variable()), Reals.ZERO, Reals.of(occurrences));
        return windows.add(new Window(
                Aggregates.call("sum", null, SqlType.DOUBLE, weight),
                List.copyOf(Binding.variables(split.partialKeys())),
                order,
                null));
    }
}
