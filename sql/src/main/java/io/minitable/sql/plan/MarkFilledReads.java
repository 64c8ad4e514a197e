package io.minitable.sql.plan;

import io.minitable.core.Rate;
import io.minitable.sql.estimate.Probe;
import io.minitable.sql.estimate.ThinLimit;
import io.minitable.sql.estimate.Variant;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.rewrite.Merge;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.List;
import java.util.Optional;
import java.util.Set;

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

    /** A probe whose support is the sum of a read's column, over the groups of its first so many columns. */
    private record Demand(Probe probe, Variable support, String read, int keyCount, int column) {}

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
        Scalar count = support;
        Relation rows = Variant.WHOLE.apply(probe.rows());
        for (; keepsEachRow(rows); rows = rows.inputs().getFirst()) {
            count = rows instanceof Project project
                    ? Trees.substitute(count, Trees.definitions(project.bindings()))
                    : count;
        }
        if (!(rows instanceof Aggregation groups)
                || !groups.groupingSets().isEmpty()
                || !(withUnusedColumns(groups.input()) instanceof Relation.Raw read)
                || Numbers.weightOf(count) != 1) {
            return Optional.empty();
        }
        List<Scalar> keys = groups.keys().stream().map(Binding::value).toList();
        return Optional.ofNullable(Trees.definitions(groups.aggregates()).get(Numbers.unscaled(count)))
                .filter(total -> Merge.in(total).equals(Optional.of(Merge.SUM))
                        && !keys.isEmpty()
                        && keys.equals(
                                read.columns().stream().limit(keys.size()).toList()))
                .map(total -> new Demand(
                        probe,
                        support,
                        read.sql(),
                        keys.size(),
                        read.columns().indexOf(total.children().getFirst())));
    }

    private static boolean keepsEachRow(Relation operator) {
        return operator instanceof Project
                || operator instanceof Relation.Sort
                || operator instanceof Relation.Windowing;
    }

    private static Relation withUnusedColumns(Relation rows) {
        return rows instanceof Project project && project.bindings().equals(Binding.passThrough(project.columns()))
                ? withUnusedColumns(project.input())
                : rows;
    }

    /** Rows can be picked by their hashes only while each is sampled by itself, and no join or unnest has copied it. A whole sample refuses nothing. */
    private static Read.Partial marked(Read.Partial read, List<Demand> demands) {
        Fragment fragment = read.fragment();
        Rate rate = read.rate();
        List<Demand> own = demands.stream()
                .filter(demand -> demand.read.equals(read.name())
                        && demand.keyCount <= fragment.outputs().size()
                        && fragment.aggregates().contains(ROW_COUNT)
                        && demand.column
                                == fragment.outputs().size()
                                        + fragment.aggregates().indexOf(ROW_COUNT))
                .toList();
        if (own.isEmpty()
                || rate == null
                || rate.isWhole()
                || !read.table().by().isRows()
                || !fragment.steps().isEmpty()
                || fragment.top() != null
                || !GroupKeys.canIdentify(fragment)
                || !(read.gathering() == null || read.gathering() instanceof Gathering.Summarized)) {
            return read;
        }
        int keyCount = own.getFirst().keyCount;
        List<ThinLimit> limits = own.stream()
                .filter(demand -> demand.keyCount == keyCount)
                .flatMap(demand ->
                        demand.probe.thinLimit(demand.support, rate.fraction().doubleValue()).stream())
                .distinct()
                .toList();
        return limits.isEmpty()
                ? read
                : read.with(new Gathering.Filled(keyCount, limits, (Gathering.Summarized) read.gathering()));
    }
}
