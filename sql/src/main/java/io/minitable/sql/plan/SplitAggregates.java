package io.minitable.sql.plan;

import static java.util.Objects.requireNonNull;

import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Merge;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import io.minitable.sql.type.SqlType;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Expresses aggregates as counts, sums, minimums and maximums of parts of the rows, and a merge of those. */
final class SplitAggregates {
    private static final Map<String, Merge> EXTREMES =
            Map.of("min", Merge.MIN, "max", Merge.MAX, "bool_and", Merge.MIN, "every", Merge.MIN, "bool_or", Merge.MAX);

    private final List<Binding> partialKeys;
    private final List<Binding> mergeKeys;
    private final Aggregates partials;
    private final Aggregates merges;

    SplitAggregates(Variables variables, List<Binding> keys) {
        this.partials = new Aggregates(variables);
        this.merges = new Aggregates(variables);
        this.partialKeys = keys;
        this.mergeKeys = Binding.passThrough(Binding.variables(keys));
    }

    static boolean isGrouping(Scalar scalar) {
        return scalar instanceof Aggregate aggregate && aggregate.name().equals("grouping");
    }

    static boolean isMergeable(Scalar scalar) {
        return scalar instanceof Aggregate aggregate
                && switch (aggregate.name()) {
                    case "grouping" -> true;
                    case "count" -> !aggregate.distinct();
                    case "sum", "avg" -> !aggregate.distinct() && Numbers.isNumber(aggregate.type());
                    default -> EXTREMES.containsKey(aggregate.name()) || Spreads.isMergeable(aggregate);
                };
    }

    List<Binding> partialKeys() {
        return partialKeys;
    }

    List<Binding> mergeKeys() {
        return mergeKeys;
    }

    Aggregates partials() {
        return partials;
    }

    Aggregates merges() {
        return merges;
    }

    /** A {@link #isMergeable mergeable} aggregate's value, in terms of the merges. */
    Scalar merged(Scalar mergeable) {
        Aggregate aggregate = (Aggregate) mergeable;
        return switch (aggregate.name()) {
            case "grouping" -> merges.add(aggregate);
            case "count" -> count(aggregate);
            case "sum" -> Numbers.stored(merge("sum", Merge.SUM, aggregate, aggregate.type()), aggregate.type());
            case "avg" ->
                Numbers.stored(
                        Numbers.average(merge("sum", Merge.SUM, aggregate, sumType(aggregate)), count(aggregate)),
                        aggregate.type());
            case String _ when Spreads.isMergeable(aggregate) -> spread(aggregate);
            default -> {
                Merge extreme = requireNonNull(EXTREMES.get(aggregate.name()));
                yield merge(extreme.name().toLowerCase(Locale.ROOT), extreme, aggregate, aggregate.type());
            }
        };
    }

    private Scalar count(Aggregate aggregate) {
        return Numbers.stored(Numbers.orZero(merge("count", Merge.SUM, aggregate, SqlType.BIGINT)), SqlType.BIGINT);
    }

    private Scalar spread(Aggregate aggregate) {
        SqlType type = sumType(aggregate);
        Aggregate squares = Aggregates.call(
                "sum",
                aggregate.filter(),
                type,
                Numbers.square(aggregate.arguments().getFirst()));
        return Spreads.of(
                aggregate,
                count(aggregate),
                merge("sum", Merge.SUM, aggregate, type),
                merge("sum", Merge.SUM, squares, type));
    }

    private Scalar merge(String partialName, Merge merge, Aggregate original, SqlType type) {
        Variable part = partials.add(Aggregates.call(
                partialName, original.filter(), type, original.arguments().toArray(Scalar[]::new)));
        return merges.add(merge.of(part));
    }

    private static SqlType sumType(Aggregate average) {
        SqlType values = average.arguments().getFirst().type();
        return values.isInteger() || values.isFixedNumeric()
                ? SqlType.numeric(SqlType.MAX_DIGITS, values.scale())
                : SqlType.DOUBLE;
    }
}
