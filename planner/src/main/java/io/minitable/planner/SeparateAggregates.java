package io.minitable.planner;

import com.google.common.collect.Streams;
import io.minitable.sql.function.Percentiles;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.syntax.Query.SetOperator;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Rewrites an aggregation that no single read can compute into several that one can, and puts their results together.
 *
 * <pre>
 * Aggregation[k; mode(x), mode(y)]      →  Aggregation[k; any_value, any_value](Aggregation[k; mode(x)] ∪ Aggregation[k; mode(y)])
 * Aggregation[ROLLUP(k); corr(x, y)]    →  Aggregation[k; corr(x, y)] ∪ Aggregation[corr(x, y)]
 * percentile_cont(ARRAY[0.5, 0.9])      →  ARRAY[percentile_cont(0.5), percentile_cont(0.9)]
 * </pre>
 */
record SeparateAggregates(Reads reads) {
    /** Each read is a scan. */
    private static final int MAX_READS = 32;

    Relation apply(Relation operator) {
        if (!(operator instanceof Aggregation groups) || aggregatesOf(groups).allMatch(SplitAggregates::isPlain)) {
            return operator;
        }
        return Pipeline.withSteps(groups.input())
                .filter(pipeline -> !reads.hasFewRows(pipeline))
                .map(pipeline -> simplified(groups, pipeline).orElseGet(() -> separated(groups, pipeline)))
                .orElse(operator);
    }

    private static Stream<Aggregate> aggregatesOf(Aggregation groups) {
        return groups.aggregates().stream().map(binding -> (Aggregate) binding.value());
    }

    private Optional<Relation> simplified(Aggregation groups, Pipeline pipeline) {
        var simpler = new Aggregates(reads.variables());
        List<Binding> results = groups.aggregates().stream()
                .map(binding ->
                        new Binding(binding.variable(), simplified((Aggregate) binding.value(), pipeline, simpler)))
                .toList();
        if (aggregatesOf(groups)
                        .toList()
                        .containsAll(
                                simpler.bindings().stream().map(Binding::value).toList())
                && results.stream().allMatch(result -> result.value() instanceof Variable)) {
            return Optional.empty();
        }
        var rewritten = (Project) simpler.over(groups.input(), groups.keys(), groups.groupingSets(), results);
        return Optional.of(rewritten.map(this::apply, scalar -> scalar));
    }

    private static Scalar simplified(Aggregate aggregate, Pipeline pipeline, Aggregates simpler) {
        if (aggregate.name().equals("count")
                && aggregate.distinct()
                && pipeline.isUnique(aggregate.arguments().getFirst())) {
            return simpler.add(Aggregates.countRows(aggregate.filter()));
        }
        List<Aggregate> each = Percentiles.separately(aggregate);
        if (each.isEmpty()) {
            return simpler.add(aggregate);
        }
        List<Scalar> values = each.stream().<Scalar>map(simpler::add).toList();
        return Scalars.unlessNull(values.getFirst(), new Call("array", values, aggregate.type()));
    }

    private Relation separated(Aggregation groups, Pipeline pipeline) {
        List<Binding> plain = new ArrayList<>();
        List<Binding> direct = new ArrayList<>();
        Map<Scalar, List<Binding>> byValue = new LinkedHashMap<>();
        for (Binding binding : groups.aggregates()) {
            var aggregate = (Aggregate) binding.value();
            Optional<Scalar> counted = CountValues.countedValue(aggregate);
            if (SplitAggregates.isPlain(aggregate)) {
                plain.add(binding);
            } else if (CoMoments.covers(aggregate)
                    || (Summaries.covers(aggregate) && reads.canSummarize(pipeline, groups.keys()))) {
                direct.add(binding);
            } else if (counted.isPresent()) {
                byValue.computeIfAbsent(counted.get(), _ -> new ArrayList<>()).add(binding);
            } else {
                return groups;
            }
        }
        int readCount = (byValue.size() + (direct.isEmpty() ? 0 : 1))
                * Math.max(1, groups.groupingSets().size());
        if (readCount > MAX_READS || (readCount > 1 && !pipeline.isRepeatable(groups.keys()))) {
            return groups;
        } else if (!groups.groupingSets().isEmpty()) {
            return union(
                    groups.groupingSets().stream()
                            .map(set -> ofSet(groups, set))
                            .toList(),
                    groups.columns());
        }
        (direct.isEmpty() ? byValue.values().iterator().next() : direct).addAll(plain);
        List<Relation> parts = new ArrayList<>();
        if (!direct.isEmpty()) {
            parts.add(new Aggregation(groups.input(), groups.keys(), List.of(), direct));
        }
        byValue.forEach((counted, aggregates) -> parts.add(CountValues.apply(
                new Aggregation(groups.input(), groups.keys(), List.of(), aggregates), counted, reads.variables())));
        return parts.size() == 1
                ? new Project(parts.getFirst(), Binding.passThrough(groups.columns()))
                : together(groups, parts);
    }

    private Relation ofSet(Aggregation groups, List<Variable> set) {
        Map<Variable, Scalar> constants = new HashMap<>();
        List<Binding> aggregates = new ArrayList<>();
        for (Binding binding : groups.aggregates()) {
            if (SplitAggregates.isGrouping(binding.value())) {
                int absent = binding.value().children().stream()
                        .mapToInt(key -> set.contains(key) ? 0 : 1)
                        .reduce(0, (bits, bit) -> 2 * bits + bit);
                constants.put(binding.variable(), Scalars.integer(absent));
            } else {
                aggregates.add(binding);
            }
        }
        List<Binding> keys = groups.keys().stream()
                .filter(key -> set.contains(key.variable()))
                .toList();
        return padded(apply(new Aggregation(groups.input(), keys, List.of(), aggregates)), groups.columns(), constants);
    }

    /** Each part has a row for every group, with some of its aggregates. */
    Relation together(Aggregation groups, List<Relation> parts) {
        List<Variable> columns = groups.columns().stream()
                .map(column -> reads.variables().create(column.name(), column.type()))
                .toList();
        Relation all = union(
                parts.stream()
                        .map(part -> padded(part, groups.columns(), Map.of()))
                        .toList(),
                columns);
        List<Binding> keys = new ArrayList<>();
        List<Binding> aggregates = new ArrayList<>();
        for (int i = 0; i < columns.size(); i++) {
            Variable result = groups.columns().get(i);
            if (i < groups.keys().size()) {
                keys.add(new Binding(result, columns.get(i)));
            } else {
                aggregates.add(new Binding(result, Aggregates.call("any_value", null, result.type(), columns.get(i))));
            }
        }
        return new Aggregation(all, keys, List.of(), aggregates);
    }

    /** New columns for these, which are NULL unless the part has them or they are among the constants. */
    private Relation padded(Relation part, List<Variable> columns, Map<Variable, Scalar> constants) {
        return new Project(
                part,
                columns.stream()
                        .map(column -> reads.variables()
                                .bind(
                                        column.name(),
                                        part.columns().contains(column)
                                                ? column
                                                : constants.getOrDefault(column, new Constant(null, column.type()))))
                        .toList());
    }

    private static Relation union(List<Relation> parts, List<Variable> columns) {
        return parts.size() == 1
                ? new Project(
                        parts.getFirst(),
                        Streams.zip(columns.stream(), parts.getFirst().columns().stream(), Binding::new)
                                .toList())
                : parts.stream()
                        .reduce((left, right) -> new SetOperation(SetOperator.UNION, true, left, right, columns))
                        .orElseThrow();
    }
}
