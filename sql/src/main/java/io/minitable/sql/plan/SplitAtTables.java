package io.minitable.sql.plan;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Merge;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Recursion;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Replaces each table, and as much above it as can run beside the rows, by a read of just the columns that are used.
 *
 * <pre>
 * Aggregation[k; avg(x)](Filter(Scan))  →  Project[k, s / n](Aggregation[k; s = sum(s'), n = sum(n')](read[k; sum(x), count(x)]))
 * Limit(Sort(Filter(Scan)))             →  Limit(Sort(read[each server's first rows]))
 * </pre>
 */
record SplitAtTables(Reads reads, Map<Variable, Narrowing> narrowings) {
    Relation apply(Relation query) {
        return split(query, Set.copyOf(query.columns()));
    }

    private Relation split(Relation relation, Set<Variable> needed) {
        Optional<Pipeline> whole = Pipeline.of(relation);
        if (whole.isPresent()) {
            return listing(whole.get(), used(relation, needed), Long.MAX_VALUE);
        }
        Optional<Relation> pushed = switch (relation) {
            case Scan scan -> Optional.of(reads.virtual(scan, (Table.Virtual) scan.table(), needed));
            case Aggregation aggregation ->
                Pipeline.of(aggregation.input()).flatMap(input -> aggregation(aggregation, input));
            case Limit limit ->
                firstRows(limit.input(), needed, saturatedSum(limit.count(), limit.offset()))
                        .or(() -> Optional.of(topGroups(limit, needed)))
                        .map(first -> new Limit(first, limit.count(), limit.offset()));
            case Sort sort -> firstRows(sort, needed, Long.MAX_VALUE);
            default -> Optional.empty();
        };
        return pushed.orElseGet(() -> splitInputs(narrowed(relation, needed), needed));
    }

    private Relation splitInputs(Relation relation, Set<Variable> needed) {
        Set<Variable> below = Trees.variables(relation.scalars());
        below.addAll(needed);
        for (Relation input : relation.inputs()) {
            if (relation instanceof SetOperation || relation instanceof Recursion) {
                below.addAll(input.columns());
            } else if (relation instanceof Join) {
                below.addAll(Trees.outerVariables(input));
            }
        }
        return Trees.mapSubqueries(relation, this::apply).map(input -> split(input, below), scalar -> scalar);
    }

    /** Drops unused projections, and separates the conditions that can run beside the rows from the others. */
    private Relation narrowed(Relation relation, Set<Variable> needed) {
        if (relation instanceof Project project) {
            List<Binding> kept = project.bindings().stream()
                    .filter(binding -> needed.contains(binding.variable()))
                    .toList();
            return new Project(
                    project.input(), kept.isEmpty() ? List.of(reads.variables().bind("row", Constant.TRUE)) : kept);
        }
        if (relation instanceof Filter filter && Pipeline.of(filter.input()).isPresent()) {
            Pipeline input = Pipeline.of(filter.input()).orElseThrow();
            List<Scalar> conditions = Scalars.conjuncts(filter.condition());
            return Conditions.filter(
                    Conditions.filter(
                            filter.input(),
                            conditions.stream().filter(input::canCompute).toList()),
                    conditions.stream()
                            .filter(condition -> !input.canCompute(condition))
                            .toList());
        }
        return relation;
    }

    private Relation listing(Pipeline pipeline, List<Variable> outputs, long limit) {
        if (reads.isKeyScan(pipeline) && (limit != Long.MAX_VALUE || isPlain(pipeline, outputs))) {
            return reads.rows(pipeline, outputs, limit);
        }
        if (reads.hasFewRows(pipeline)) {
            return reads.rows(pipeline, outputs, Long.MAX_VALUE);
        }
        Relation rows = reads.listing(pipeline, outputs, new Read.Enough(limit, Read.Enough.Which.ANY));
        return limit == Long.MAX_VALUE ? rows : reads.finish(rows, partial -> new Limit(partial, limit, 0));
    }

    private static boolean isPlain(Pipeline pipeline, List<Variable> outputs) {
        return !outputs.isEmpty() && outputs.stream().allMatch(output -> pipeline.inline(output) instanceof Variable);
    }

    /** A relation that starts with the same rows as this one, if servers can leave out the rest. */
    private Optional<Relation> firstRows(Relation relation, Set<Variable> needed, long count) {
        if (!(relation instanceof Sort sort)) {
            return Pipeline.of(relation).map(pipeline -> listing(pipeline, used(relation, needed), count));
        }
        Pipeline pipeline = Pipeline.of(sort.input())
                .filter(input -> input.canInline(sort.scalars()))
                .orElse(null);
        if (pipeline != null && reads.isKeyScan(pipeline) && pipeline.isKeyOrder(sort.keys(), false)) {
            return Optional.of(reads.rows(pipeline, used(sort, needed), count));
        }
        if (pipeline == null || count == Long.MAX_VALUE || reads.hasFewRows(pipeline)) {
            return Optional.empty();
        }
        Set<Variable> withKeys = Trees.variables(sort.scalars());
        withKeys.addAll(needed);
        Relation rows = reads.listing(pipeline, used(sort, withKeys), enough(pipeline, sort, count));
        return Optional.of(new Sort(
                reads.finish(rows, partial -> new Limit(new Sort(partial, sort.keys()), count, 0)), sort.keys()));
    }

    private static Read.Enough enough(Pipeline pipeline, Sort sort, long count) {
        if (pipeline.isKeyOrder(sort.keys(), false)) {
            return new Read.Enough(count, Read.Enough.Which.LOWEST_KEYS);
        }
        return pipeline.isKeyOrder(sort.keys(), true)
                ? new Read.Enough(count, Read.Enough.Which.HIGHEST_KEYS)
                : Read.Enough.ALL;
    }

    /** Splits a limit's input, and narrows its read if that is one of groups that are ranked by a total. */
    private Relation topGroups(Limit limit, Set<Variable> needed) {
        Relation input = split(limit.input(), needed);
        long count = saturatedSum(limit.count(), limit.offset());
        if (!(input instanceof Sort sort) || !sort.keys().getFirst().descending() || count > TopGroups.MAX_COUNT) {
            return input;
        }
        Scalar rank = sort.keys().getFirst().value();
        Relation below = sort.input();
        for (; below instanceof Project project; below = project.input()) {
            rank = Numbers.unscaled(Trees.substitute(rank, Trees.definitions(project.bindings())));
        }
        if (below instanceof Aggregation groups && mergesShards(groups)) {
            Scalar total = Trees.definitions(groups.aggregates()).get(rank);
            if (total != null && Merge.in(total).equals(Optional.of(Merge.SUM))) {
                int column = groups.input().columns().indexOf(total.children().getFirst());
                reads.narrow(groups.input(), new TopGroups(groups.keys().size(), column, (int) count));
            }
        } else if (rank instanceof Variable total) {
            reads.expectLeaders(below, total, (int) count);
        }
        return input;
    }

    private boolean mergesShards(Aggregation groups) {
        return groups.groupingSets().isEmpty()
                && Narrowing.canIdentify(groups.keys())
                && reads.partialOf(groups.input())
                        .filter(read -> !read.isOneShard()
                                && read.query().getOutputsCount()
                                        == groups.keys().size())
                        .isPresent();
    }

    private Optional<Relation> aggregation(Aggregation aggregation, Pipeline input) {
        List<Scalar> operands =
                new ArrayList<>(aggregation.keys().stream().map(Binding::value).toList());
        aggregation.aggregates().stream()
                .map(Binding::value)
                .filter(value -> !SplitAggregates.isGrouping(value))
                .forEach(operands::add);
        if (reads.hasFewRows(input)
                || !input.canInline(operands)
                || !aggregation.aggregates().stream()
                        .allMatch(binding -> SplitAggregates.isMergeable(binding.value()))) {
            return Optional.empty();
        }
        var split = new SplitAggregates(reads.variables(), aggregation.keys());
        List<Binding> results = aggregation.aggregates().stream()
                .map(binding -> new Binding(binding.variable(), split.merged(binding.value())))
                .toList();
        Relation partial =
                reads.aggregation(input, split.partialKeys(), split.partials().bindings());
        aggregation.keys().stream()
                .flatMap(key -> Stream.ofNullable(narrowings.get(key.variable())))
                .forEach(narrowing -> reads.narrow(partial, narrowing));
        if (aggregation.groupingSets().isEmpty()
                && reads.partialOf(partial).filter(Read.Partial::isOneShard).isPresent()
                && aggregation.aggregates().stream()
                        .noneMatch(binding -> SplitAggregates.isGrouping(binding.value()))) {
            return Optional.of(split.overOnePart(partial, results));
        }
        return Optional.of(split.merges().over(partial, split.mergeKeys(), aggregation.groupingSets(), results));
    }

    private static List<Variable> used(Relation relation, Set<Variable> needed) {
        return relation.columns().stream().filter(needed::contains).toList();
    }

    private static long saturatedSum(long count, long offset) {
        return count > Long.MAX_VALUE - offset ? Long.MAX_VALUE : count + offset;
    }
}
