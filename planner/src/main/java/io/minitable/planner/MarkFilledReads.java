package io.minitable.planner;

import io.minitable.core.Rate;
import io.minitable.estimate.Probe;
import io.minitable.estimate.ThinLimit;
import io.minitable.estimate.Variant;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.fragment.Step;
import io.minitable.sql.rewrite.Merge;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells each read of a sample whether a probe demands that all its groups be well filled.
 *
 * <pre>
 * Probe[few rows have n &lt; 10](Aggregation[k; n = sum(c)](read[k; c = count(*)]))  →  the read is {@link Gathering.Filled}
 * </pre>
 */
final class MarkFilledReads {
    private static final PartialAggregate ROW_COUNT =
            new PartialAggregate(PartialAggregate.Function.COUNT, List.of(), null);

    private MarkFilledReads() {}

    /** The sums of one column of a read, for each value of some others. */
    private record Counted(String read, List<Integer> keys, int column) {}

    /** A probe, and what its support is made of. */
    private record Demand(Probe probe, Variable support, Counted groups) {}

    static Plan apply(Plan plan) {
        List<Demand> demands = Probe.allIn(plan.finalQuery()).stream()
                .filter(Probe::judgesFilling)
                .flatMap(probe -> demandOf(probe).stream())
                .toList();
        return new Plan(
                plan.reads().stream()
                        .map(read -> read instanceof Read.Partial partial ? marked(partial, demands) : read)
                        .toList(),
                plan.finalQuery());
    }

    private static Optional<Demand> demandOf(Probe probe) {
        Set<Variable> used = Trees.variables(probe.totals());
        if (used.size() != 1) {
            return Optional.empty();
        }
        Variable support = used.iterator().next();
        return trace(Variant.WHOLE.apply(probe.rows()), support, null)
                .map(groups -> new Demand(probe, support, groups));
    }

    /**
     * Follows a count down to a read, through operators that drop no row, and sums of it.
     *
     * @param keys those of the groups that it counts the rows of; null above their aggregation
     */
    private static Optional<Counted> trace(Relation rows, Scalar count, @Nullable List<Scalar> keys) {
        return switch (rows) {
            case Relation.Sort _, Relation.Windowing _ -> trace(rows.inputs().getFirst(), count, keys);
            case Project(Relation input, List<Binding> bindings) ->
                trace(
                        input,
                        Trees.substitute(count, Trees.definitions(bindings)),
                        keys == null ? null : defined(keys, bindings));
            case Aggregation groups
            when groups.groupingSets().isEmpty() && Numbers.weightOf(count) == 1 ->
                Optional.ofNullable(Trees.definitions(groups.aggregates()).get(Numbers.unscaled(count)))
                        .filter(total -> Merge.in(total).equals(Optional.of(Merge.SUM)))
                        .flatMap(total -> trace(
                                groups.input(),
                                total.children().getFirst(),
                                defined(keys == null ? Binding.variables(groups.keys()) : keys, groups.keys())));
            case Relation.Raw(String name, List<Variable> columns)
            when keys != null && !keys.isEmpty() && columns.containsAll(keys) ->
                Optional.of(
                        new Counted(name, keys.stream().map(columns::indexOf).toList(), columns.indexOf(count)));
            default -> Optional.empty();
        };
    }

    private static List<Scalar> defined(List<? extends Scalar> values, List<Binding> bindings) {
        Map<Variable, Scalar> definitions = Trees.definitions(bindings);
        return values.stream()
                .map(value -> Trees.substitute(value, definitions))
                .toList();
    }

    /** Rows can be picked by their hashes only while each is sampled by itself, and no unnest has copied it. A whole sample refuses nothing. */
    private static Read.Partial marked(Read.Partial read, List<Demand> demands) {
        Fragment fragment = read.fragment();
        Rate rate = read.rate();
        List<Demand> own = demands.stream()
                .filter(demand -> demand.groups.read.equals(read.name())
                        && Collections.max(demand.groups.keys)
                                < fragment.outputs().size()
                        && fragment.aggregates().contains(ROW_COUNT)
                        && demand.groups.column
                                == fragment.outputs().size()
                                        + fragment.aggregates().indexOf(ROW_COUNT))
                .toList();
        if (own.isEmpty()
                || rate == null
                || rate.isWhole()
                || !read.table().by().isRows()
                || fragment.steps().stream().anyMatch(Step.Unnest.class::isInstance)
                || fragment.top() != null
                || !GroupKeys.canIdentify(fragment)
                || !(read.gathering() == null || read.gathering() instanceof Gathering.Summarized)) {
            return read;
        }
        List<Integer> keys = own.getFirst().groups.keys;
        List<ThinLimit> limits = own.stream()
                .filter(demand -> demand.groups.keys.equals(keys))
                .flatMap(demand ->
                        demand.probe.thinLimit(demand.support, rate.fraction().doubleValue()).stream())
                .distinct()
                .toList();
        return limits.isEmpty()
                ? read
                : read.with(new Gathering.Filled(keys, limits, (Gathering.Summarized) read.gathering()));
    }
}
