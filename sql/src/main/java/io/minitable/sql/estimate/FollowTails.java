package io.minitable.sql.estimate;

import io.minitable.sql.function.FinalFunction;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the rows of a column's tail through a query's own filters, joins and groups, so that each group learns which of
 * the source's outliers are its own. A condition or a key that those rows cannot evaluate, such as one on another sample,
 * is left out: the group then gets more of them, never fewer.
 *
 * <pre>
 * Aggregation[k; n, tail values(x)](rows)  →  Join[k = k'](Aggregation[k; n](rows), Aggregation[k'; list(x)](rows of the tail))
 * </pre>
 */
record FollowTails(Inquiry inquiry, Variables variables) {
    private static final String VALUES = "tail values";
    private static final String WEIGHTS = "tail weights";
    private static final SqlType LIST = SqlType.of(PgType.FLOAT8_ARRAY);

    /** The list for a value that the tail's rows cannot evaluate. It opens both sides. */
    private static final Scalar ANYTHING =
            new Constant(List.of(Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY), LIST);

    /** Rows of a tail, and the variables that may be used over them. */
    private record Followed(Relation relation, Set<Variable> usable) {}

    /** Their groups, which join the sample's on the condition once those have the wanted aggregates too. */
    private record TailGroups(Relation relation, Scalar condition, List<Binding> wanted) {}

    /** Stands for the list of an expression's values in the group's rows of the tail. It is NULL if there are none. */
    static Aggregate values(Scalar value, @Nullable Scalar filter) {
        return Aggregates.call(VALUES, filter, LIST, value);
    }

    /** Stands for the weights of those rows, in the same order. */
    static Aggregate weights(Scalar value, @Nullable Scalar filter) {
        return Aggregates.call(WEIGHTS, filter, LIST, value);
    }

    Relation apply(Relation query) {
        return inquiry.columns().isEmpty()
                ? query
                : Trees.rewrite(query, operator -> operator instanceof Aggregation groups ? joined(groups) : operator);
    }

    private Relation joined(Aggregation groups) {
        Map<Scalar, List<Binding>> listsByValue = new LinkedHashMap<>();
        List<Binding> plain = new ArrayList<>();
        for (Binding binding : groups.aggregates()) {
            if (binding.value() instanceof Aggregate list
                    && Set.of(VALUES, WEIGHTS).contains(list.name())) {
                listsByValue
                        .computeIfAbsent(list.arguments().getFirst(), _ -> new ArrayList<>())
                        .add(binding);
            } else {
                plain.add(binding);
            }
        }
        if (listsByValue.isEmpty()) {
            return groups;
        }
        Map<Variable, Scalar> unfollowed = new LinkedHashMap<>();
        List<TailGroups> tails = new ArrayList<>();
        listsByValue.forEach((value, lists) -> groupsOfTail(groups, value, lists)
                .ifPresentOrElse(tails::add, () -> lists.forEach(list -> unfollowed.put(list.variable(), ANYTHING))));
        tails.forEach(tail -> plain.addAll(tail.wanted));
        Relation result = new Aggregation(groups.input(), groups.keys(), groups.groupingSets(), plain);
        for (TailGroups tail : tails) {
            result = new Join(JoinKind.LEFT, result, tail.relation, tail.condition);
        }
        return new Project(
                result,
                groups.columns().stream()
                        .map(column -> new Binding(column, unfollowed.getOrDefault(column, column)))
                        .toList());
    }

    private Optional<TailGroups> groupsOfTail(Aggregation groups, Scalar value, List<Binding> lists) {
        var reader = new GrowthReader(groups.input(), inquiry);
        List<ColumnTail> tails = inquiry.findings().tailsOf(reader.read(value).columns());
        Scan sample = reader.followed().orElseThrow();
        TailScan tail = TailScan.of(sample, tails, variables);
        Followed rows = follow(groups.input(), sample, tail, Trees.outerVariables(groups));
        return Stream.concat(Stream.of(value), Survey.picked(value).stream())
                .filter(candidate -> canUse(candidate, rows.usable))
                .findFirst()
                .map(number -> grouped(
                        groups,
                        rows,
                        lists.stream()
                                .map(list -> list(list, number, tail.weight(), rows.usable))
                                .toList()));
    }

    private TailGroups grouped(Aggregation groups, Followed rows, List<Binding> lists) {
        List<Binding> keys = new ArrayList<>();
        Map<Variable, Variable> twins = new LinkedHashMap<>();
        for (Binding key : groups.keys()) {
            if (canUse(key.value(), rows.usable)) {
                keys.add(variables.bind(key.variable().name(), key.value()));
                twins.put(key.variable(), keys.getLast().variable());
            }
        }
        List<Binding> aggregates = new ArrayList<>(lists);
        List<Binding> wanted = new ArrayList<>();
        List<List<Variable>> sets = twins.isEmpty() ? List.of() : twinSets(groups.groupingSets(), twins);
        Map<Variable, Variable> matched = new LinkedHashMap<>(twins);
        if (!sets.isEmpty()) {
            wanted.add(grouping(twins.keySet()));
            aggregates.add(grouping(twins.values()));
            matched.put(wanted.getLast().variable(), aggregates.getLast().variable());
        }
        return new TailGroups(
                new Aggregation(rows.relation, keys, sets, aggregates),
                Scalars.and(matched.entrySet().stream()
                        .map(pair -> same(pair.getKey(), pair.getValue()))
                        .toList()),
                wanted);
    }

    /** Whether two keys are of one group. */
    static Scalar same(Scalar one, Scalar other) {
        return FinalFunction.SAME.call(SqlType.BOOLEAN, one, other);
    }

    private Binding list(Binding wanted, Scalar value, Variable weight, Set<Variable> usable) {
        Aggregate marker = (Aggregate) wanted.value();
        Scalar number = Numbers.stored(value, SqlType.DOUBLE);
        List<Scalar> filter = new ArrayList<>(usableParts(marker.filter(), usable));
        filter.add(PlanFunction.IS_FINITE.call(SqlType.BOOLEAN, Reals.times(number, weight)));
        return new Binding(
                wanted.variable(),
                Aggregates.call(
                        "array_agg", Scalars.and(filter), LIST, marker.name().equals(VALUES) ? number : weight));
    }

    private static List<List<Variable>> twinSets(List<List<Variable>> sets, Map<Variable, Variable> twins) {
        return sets.stream()
                .map(set -> twins.entrySet().stream()
                        .filter(twin -> set.contains(twin.getKey()))
                        .map(Map.Entry::getValue)
                        .toList())
                .distinct()
                .toList();
    }

    private Binding grouping(Collection<Variable> keys) {
        return variables.bind("set", Aggregates.call("grouping", null, SqlType.INTEGER, keys.toArray(Scalar[]::new)));
    }

    /** The operators are those that a {@link GrowthReader} passes on its way to the scan. */
    private Followed follow(Relation rows, Scan sample, TailScan tail, Set<Variable> outer) {
        return switch (rows) {
            case Scan _ -> new Followed(tail.scan(), union(outer, tail.columns()));
            case Filter filter -> {
                Followed input = follow(filter.input(), sample, tail, outer);
                yield new Followed(
                        Conditions.filter(input.relation, usableParts(filter.condition(), input.usable)), input.usable);
            }
            case Project project -> {
                Followed input = follow(project.input(), sample, tail, outer);
                List<Binding> kept = project.bindings().stream()
                        .filter(binding -> canUse(binding.value(), input.usable))
                        .toList();
                yield new Followed(
                        new Project(input.relation, Trees.append(kept, new Binding(tail.weight(), tail.weight()))),
                        union(outer, Binding.variables(kept)));
            }
            case Join join -> follow(join, sample, tail, outer);
            default -> follow(rows.inputs().getFirst(), sample, tail, outer);
        };
    }

    private Followed follow(Join join, Scan sample, TailScan tail, Set<Variable> outer) {
        boolean isLeft = Trees.scans(join.left()).contains(sample);
        Relation other = isLeft ? join.right() : join.left();
        Followed own = follow(isLeft ? join.left() : join.right(), sample, tail, outer);
        Set<Variable> both = union(own.usable, other.columns());
        if (!hasSampledRows(other)
                && own.usable.containsAll(Trees.outerVariables(other))
                && canUse(join.condition(), both)) {
            return new Followed(
                    new Join(
                            join.kind(),
                            isLeft ? own.relation : other,
                            isLeft ? other : own.relation,
                            join.condition()),
                    both);
        }
        return join.kind() == JoinKind.INNER ? withEquated(own, other.columns(), join.condition()) : own;
    }

    /** Adds those columns of a side that is left out which the join's condition equates with this side's. */
    private Followed withEquated(Followed rows, List<Variable> lost, Scalar condition) {
        Map<Variable, Binding> equated = new LinkedHashMap<>();
        for (Scalar part : Scalars.conjuncts(condition)) {
            if (part instanceof Call call && call.name().equals("=")) {
                for (List<Scalar> pair :
                        List.of(call.arguments(), call.arguments().reversed())) {
                    if (pair.getFirst() instanceof Variable column
                            && lost.contains(column)
                            && canUse(pair.getLast(), rows.usable)) {
                        equated.put(column, new Binding(column, pair.getLast()));
                    }
                }
            }
        }
        List<Binding> columns = new ArrayList<>(Binding.passThrough(rows.relation.columns()));
        columns.addAll(equated.values());
        return new Followed(new Project(rows.relation, columns), union(rows.usable, equated.keySet()));
    }

    private List<Scalar> usableParts(@Nullable Scalar condition, Set<Variable> usable) {
        return condition == null
                ? List.of()
                : Scalars.conjuncts(condition).stream()
                        .filter(part -> canUse(part, usable))
                        .toList();
    }

    private boolean canUse(Scalar scalar, Set<Variable> usable) {
        return usable.containsAll(Trees.variables(scalar))
                && !Scalars.isVolatile(scalar)
                && !Scalars.contains(scalar, Formula::needsGateway)
                && !Scalars.contains(
                        scalar, part -> part instanceof Subquery subquery && hasSampledRows(subquery.relation()));
    }

    /** A row of the tail is rarely sampled, so it finds no partner among such rows, nor in groups by its key. */
    private boolean hasSampledRows(Relation relation) {
        return Trees.scans(relation).stream().anyMatch(inquiry::isSampled);
    }

    private static Set<Variable> union(Set<Variable> some, Collection<Variable> others) {
        Set<Variable> all = new HashSet<>(some);
        all.addAll(others);
        return all;
    }
}
