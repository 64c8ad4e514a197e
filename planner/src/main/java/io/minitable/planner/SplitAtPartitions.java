package io.minitable.planner;

import io.minitable.sql.fragment.Reductions;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * Splits a final query over a read whose groups are partitioned by some of their keys. A relation is <i>local</i> if each partition can
 * compute its own rows of it: the read, and above that filters, projections, and aggregations by those keys. What first brings the rows
 * of several partitions together is done in two steps. The first is a <i>reduction</i>, which each partition runs.
 *
 * <pre>
 * Aggregation[n; avg(s)](local)  →  Aggregation[n; sum(t) / sum(c)](each: Aggregation[n; t = sum(s), c = count(s)](local))
 * Limit(Sort(local))             →  Limit(Sort(each: Limit(Sort(local))))
 * Filter[having](local)          →  each: Filter[having](local)
 * </pre>
 */
public final class SplitAtPartitions {
    private final String read;
    private final List<Integer> keys;
    private final Variables variables;
    private final UnaryOperator<Relation> ofEachPartition;

    /** For each use of the read so far, how many aggregations are local. */
    private final List<Integer> depths = new ArrayList<>();

    /**
     * What is known of a local relation.
     *
     * @param keys for each column that repeats a key of the partitions, that key's position in the read
     * @param depth how many aggregations it has. The first merges the read's rows into groups
     * @param dropsGroups whether it has a filter above that one
     */
    private record Local(Map<Variable, Integer> keys, int depth, boolean dropsGroups) {}

    private SplitAtPartitions(
            String read, List<Integer> keys, Variables variables, UnaryOperator<Relation> ofEachPartition) {
        this.read = read;
        this.keys = keys;
        this.variables = variables;
        this.ofEachPartition = ofEachPartition;
    }

    /**
     * The query with each use of the read reduced, unless one needs all the groups.
     *
     * @param keys the positions of the read's columns by which it is partitioned
     * @param ofEachPartition is given a reduction, and gives the relation of all the partitions' rows of it
     */
    public static Optional<Relation> apply(
            Relation query,
            String read,
            List<Integer> keys,
            Variables variables,
            UnaryOperator<Relation> ofEachPartition) {
        return new SplitAtPartitions(read, keys, variables, ofEachPartition).split(query);
    }

    /** Those of the candidates that let partitions do most of the queries. It is empty if one of those needs all the groups. */
    public static List<Integer> bestKeys(List<Relation> queries, String read, List<Integer> candidates) {
        var byDepth = new TreeMap<Integer, List<Integer>>(Comparator.reverseOrder());
        for (int key : candidates) {
            var trial = new SplitAtPartitions(
                    read, List.of(key), Variables.forPartitions(), local -> new Relation.Raw("", local.columns()));
            if (queries.stream().allMatch(query -> trial.split(query).isPresent())) {
                byDepth.computeIfAbsent(
                                trial.depths.stream().mapToInt(depth -> depth).sum(), _ -> new ArrayList<>())
                        .add(key);
            }
        }
        return byDepth.isEmpty() ? List.of() : byDepth.firstEntry().getValue();
    }

    private Optional<Relation> split(Relation query) {
        return Optional.of(rewrite(query, true)).filter(rest -> !Trees.reads(rest, read));
    }

    /** {@link CountValues} may leave an aggregate that it could rewrite again, so what it has made is split without it. */
    private Relation rewrite(Relation operator, boolean mayCountValues) {
        Optional<Local> local = localOf(operator);
        if (local.isPresent()) {
            return local.get().dropsGroups ? reduced(operator, local.get()) : operator;
        }
        Optional<Relation> inTwoSteps = switch (operator) {
            case Limit limit when limit.count() < Long.MAX_VALUE - limit.offset() -> first(limit);
            case Aggregation aggregation -> aggregated(aggregation, mayCountValues);
            default -> Optional.empty();
        };
        return inTwoSteps.orElseGet(() -> Trees.mapChildren(operator, child -> rewrite(child, mayCountValues)));
    }

    private Relation reduced(Relation reduction, Local below) {
        depths.add(below.depth);
        return ofEachPartition.apply(reduction);
    }

    private Optional<Relation> first(Limit limit) {
        if (!(limit.input() instanceof Sort sort) || !Reductions.canHold(sort)) {
            return Optional.empty();
        }
        return groupsOf(sort.input())
                .map(local -> reduced(new Limit(sort, limit.count() + limit.offset(), 0), local))
                .map(leaders -> new Limit(new Sort(leaders, sort.keys()), limit.count(), limit.offset()));
    }

    private Optional<Relation> aggregated(Aggregation aggregation, boolean mayCountValues) {
        Optional<Local> local = groupsOf(aggregation.input());
        if (local.isEmpty() || !aggregation.scalars().stream().allMatch(Trees::isMovable)) {
            return Optional.empty();
        }
        List<Aggregate> others = aggregation.aggregates().stream()
                .map(binding -> (Aggregate) binding.value())
                .filter(aggregate -> !SplitAggregates.isPlain(aggregate))
                .toList();
        if (!others.isEmpty()) {
            return mayCountValues ? byValues(aggregation, others) : Optional.empty();
        }
        var split = new SplitAggregates(variables, aggregation.keys());
        List<Binding> results = Binding.mapAll(aggregation.aggregates(), call -> split.merged((Aggregate) call));
        var partial = new Aggregation(aggregation.input(), split.partialKeys(), List.of(), split.partials());
        return Reductions.canHold(partial) && !partial.columns().isEmpty()
                ? Optional.of(split.over(reduced(partial, local.get()), aggregation.groupingSets(), results))
                : Optional.empty();
    }

    /** Percentiles and distinct counts of one expression follow from how often each of its values occurs. */
    private Optional<Relation> byValues(Aggregation aggregation, List<Aggregate> aggregates) {
        List<Optional<Scalar>> counted =
                aggregates.stream().map(CountValues::countedValue).distinct().toList();
        return counted.size() == 1 && aggregation.groupingSets().isEmpty()
                ? counted.getFirst().map(value -> rewrite(CountValues.apply(aggregation, value, variables), false))
                : Optional.empty();
    }

    private Optional<Local> groupsOf(Relation relation) {
        return localOf(relation).filter(local -> local.depth > 0);
    }

    private Optional<Local> localOf(Relation relation) {
        if (relation instanceof Relation.Raw(String name, List<Variable> columns)) {
            Map<Variable, Integer> positions = new HashMap<>();
            keys.stream().filter(_ -> name.equals(read)).forEach(key -> positions.put(columns.get(key), key));
            return Optional.of(new Local(positions, 0, false))
                    .filter(_ -> name.equals(read) && Reductions.canHold(relation));
        } else if (!(relation instanceof Filter || relation instanceof Project || relation instanceof Aggregation)) {
            return Optional.empty();
        }
        return localOf(relation.inputs().getFirst())
                .filter(_ -> Reductions.canHold(relation))
                .map(input -> switch (relation) {
                    case Project project ->
                        new Local(repeated(input, project.bindings()), input.depth, input.dropsGroups);
                    case Aggregation groups -> new Local(repeated(input, groups.keys()), input.depth + 1, false);
                    default -> new Local(input.keys, input.depth, input.depth > 0);
                })
                .filter(local -> !(relation instanceof Aggregation)
                        || local.keys.values().containsAll(keys));
    }

    private static Map<Variable, Integer> repeated(Local input, List<Binding> bindings) {
        Map<Variable, Integer> positions = new HashMap<>();
        for (Binding binding : bindings) {
            if (binding.value() instanceof Variable column && input.keys.containsKey(column)) {
                positions.put(binding.variable(), input.keys.get(column));
            }
        }
        return positions;
    }
}
