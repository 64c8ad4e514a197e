package io.minitable.planner;

import static java.util.Objects.requireNonNull;

import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Merge;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Expresses aggregates as partial aggregates of parts of the rows, and a merge of those. */
final class SplitAggregates {
    private static final Map<String, Merge> EXTREMES = Map.of(
            "min",
            Merge.MIN,
            "max",
            Merge.MAX,
            "bool_and",
            Merge.MIN,
            "every",
            Merge.MIN,
            "bool_or",
            Merge.MAX,
            "any_value",
            Merge.MIN);

    private final List<Binding> partialKeys;
    private final List<Binding> mergeKeys;
    private final Aggregates partials;
    private final Aggregates merges;
    private final CoMoments coMoments;

    SplitAggregates(Variables variables, List<Binding> keys) {
        this.partials = new Aggregates(variables);
        this.merges = new Aggregates(variables);
        this.partialKeys = keys;
        this.mergeKeys = Binding.passThrough(Binding.variables(keys));
        this.coMoments = new CoMoments(this, variables);
    }

    static boolean isGrouping(Scalar scalar) {
        return scalar instanceof Aggregate aggregate && aggregate.name().equals("grouping");
    }

    /** Whether it follows from counts, sums, minimums and maximums, however the parts are grouped. */
    static boolean isPlain(Aggregate aggregate) {
        return switch (aggregate.name()) {
            case "grouping" -> true;
            case "count" -> !aggregate.distinct();
            case "sum", "avg" -> !aggregate.distinct() && Numbers.isNumber(aggregate.type());
            case "any_value" -> aggregate.order().isEmpty() && GroupKeys.canIdentify(aggregate.type());
            default -> EXTREMES.containsKey(aggregate.name()) || Spreads.isMergeable(aggregate);
        };
    }

    static PartialAggregate partialAggregate(Aggregate partial) {
        return new PartialAggregate(
                PartialAggregate.Function.valueOf(partial.name().toUpperCase(Locale.ROOT)),
                partial.arguments(),
                partial.filter());
    }

    List<Binding> partialKeys() {
        return partialKeys;
    }

    List<Binding> mergeKeys() {
        return mergeKeys;
    }

    List<Binding> partials() {
        return partials.bindings();
    }

    Aggregates merges() {
        return merges;
    }

    /** The value of a {@link #isPlain plain} aggregate, or of one that {@link CoMoments} covers, in terms of the merges. */
    Scalar merged(Aggregate aggregate) {
        return switch (aggregate.name()) {
            case "grouping" -> merges.add(aggregate);
            case "count" -> count(aggregate);
            case "sum" -> Numbers.stored(merge("sum", Merge.SUM, aggregate), aggregate.type());
            case "avg" ->
                Numbers.stored(Numbers.average(merge("sum", Merge.SUM, aggregate), count(aggregate)), aggregate.type());
            case String _ when Spreads.isMergeable(aggregate) -> spread(aggregate);
            case String _
            when CoMoments.covers(aggregate) -> Numbers.typedAs(coMoments.merged(aggregate), aggregate.type());
            default -> {
                Merge extreme = requireNonNull(EXTREMES.get(aggregate.name()));
                yield merge(extreme.name().toLowerCase(Locale.ROOT), extreme, aggregate);
            }
        };
    }

    /** Merges the parts, and yields the keys and then the results. */
    Relation over(Relation parts, List<List<Variable>> groupingSets, List<Binding> results) {
        return merges.over(coMoments.widened(parts), mergeKeys, groupingSets, results);
    }

    /** The column of the parts that has a {@link PartialAggregate.Function}, whose name is in lower case. */
    Variable partial(String function, @Nullable Scalar filter, List<Scalar> arguments) {
        boolean countsRows = function.equals("count")
                && arguments.stream().allMatch(argument -> argument instanceof Constant && !Scalars.isNull(argument));
        Scalar[] operands = countsRows ? new Scalar[0] : arguments.toArray(Scalar[]::new);
        SqlType type = partialAggregate(Aggregates.call(function, filter, SqlType.UNKNOWN, operands))
                .type();
        return partials.add(Aggregates.call(function, filter, type, operands));
    }

    private Scalar count(Aggregate aggregate) {
        return Numbers.stored(Numbers.orZero(merge("count", Merge.SUM, aggregate)), SqlType.BIGINT);
    }

    private Scalar spread(Aggregate aggregate) {
        Variable squares = partial(
                "sum",
                aggregate.filter(),
                List.of(Numbers.square(aggregate.arguments().getFirst())));
        return Spreads.of(
                aggregate, count(aggregate), merge("sum", Merge.SUM, aggregate), merges.add(Merge.SUM.of(squares)));
    }

    private Scalar merge(String function, Merge merge, Aggregate original) {
        return merges.add(merge.of(partial(function, original.filter(), original.arguments())));
    }
}
