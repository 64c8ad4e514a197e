package io.minitable.estimate;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Nulls;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Relation.Unnest;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.SubqueryKind;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What the operators under an aggregation say about its rows, in terms of the columns that they started with.
 *
 * @param conditions that all the rows have passed
 * @param sides the small tables and the leading groups that the rows were matched with
 * @param leftJoins that the rows went through
 */
record RowPath(Map<Variable, Scalar> definitions, List<Scalar> conditions, List<Lineage> sides, List<Join> leftJoins) {
    static RowPath of(Relation rows, Scaling scaling) {
        var path = new RowPath(new HashMap<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        path.collect(rows, scaling);
        return path;
    }

    private void collect(Relation relation, Scaling scaling) {
        if (addSide(relation, scaling)) {
            return;
        }
        switch (relation) {
            case Project project -> {
                collect(project.input(), scaling);
                project.bindings().forEach(binding -> definitions.put(binding.variable(), inline(binding.value())));
            }
            case Filter filter -> {
                collect(filter.input(), scaling);
                addConditions(filter.condition(), scaling);
            }
            case Join join -> {
                collectSide(join.left(), join.kind().keepsRight(), scaling);
                collectSide(join.right(), join.kind().keepsLeft(), scaling);
                if (join.kind() == JoinKind.INNER) {
                    addConditions(join.condition(), scaling);
                } else if (join.kind() == JoinKind.LEFT) {
                    leftJoins.add(join);
                }
            }
            case Unnest _, Windowing _, Sort _ -> collect(relation.inputs().getFirst(), scaling);
            default -> {}
        }
    }

    /** A row that an outer join has padded passed none of that side's conditions, and has NULL whatever a column's definition says. */
    private void collectSide(Relation side, boolean isPadded, Scaling scaling) {
        int sure = conditions.size();
        Set<Variable> defined = Set.copyOf(definitions.keySet());
        collect(side, scaling);
        if (isPadded) {
            conditions.subList(sure, conditions.size()).clear();
            Set<Variable> outer = Trees.variables(
                    Trees.outerVariables(side).stream().map(this::inline).toList());
            definitions
                    .entrySet()
                    .removeIf(column -> !defined.contains(column.getKey())
                            && !Nulls.isNullWith(
                                    column.getValue(), part -> part instanceof Variable && !outer.contains(part)));
        }
    }

    private boolean addSide(Relation relation, Scaling scaling) {
        Optional<Lineage> side = scaling.lineageOf(relation)
                .filter(known -> known.shape() == Shape.LEADING_GROUPS || !known.readsSample());
        side.ifPresent(sides::add);
        return side.isPresent();
    }

    private void addConditions(Scalar conjunction, Scaling scaling) {
        for (Scalar condition : Scalars.conjuncts(conjunction)) {
            if (condition instanceof Subquery list && isMembership(list) && addSide(list.relation(), scaling)) {
                RowKey.equalities(list.operands(), list.relation().columns())
                        .forEach(equality -> conditions.add(inline(equality)));
            } else {
                conditions.add(inline(condition));
            }
        }
    }

    static boolean isMembership(Subquery subquery) {
        return subquery.kind() == SubqueryKind.ANY && subquery.operator().equals("=");
    }

    /** Large definitions are left as variables, since nested queries could double them at each level. */
    Scalar inline(Scalar scalar) {
        Scalar inlined = Trees.substitute(scalar, definitions);
        return Trees.size(inlined) > 200 ? scalar : inlined;
    }

    /** The expression, and those that the conditions make equal to it. */
    List<Scalar> equalTo(Scalar scalar) {
        Scalar value = Conditions.unwidened(inline(scalar));
        List<Scalar> equal = new ArrayList<>(List.of(value));
        for (Scalar condition : conditions) {
            List<Scalar> pair =
                    equated(condition).stream().map(Conditions::unwidened).toList();
            if (pair.contains(value)) {
                equal.add(pair.get(1 - pair.indexOf(value)));
            }
        }
        return equal;
    }

    /** Whether rows that agree on the keys agree on the value: it is made of them, and of the small tables' rows that they pick. */
    boolean followsFrom(Scalar value, List<Binding> keys) {
        List<Scalar> fixed = new ArrayList<>();
        keys.forEach(key -> fixed.addAll(equalTo(key.value())));
        conditions.stream()
                .map(RowPath::equated)
                .filter(pair -> pair.stream().anyMatch(Scalar.Constant.class::isInstance))
                .forEach(pair -> pair.forEach(operand -> fixed.add(Conditions.unwidened(operand))));
        for (Lineage side : sides) {
            if (!side.readsSample() && Trees.outerVariables(side.relation()).isEmpty() && hasOneRowFor(side, fixed)) {
                side.relation().columns().forEach(column -> fixed.addAll(equalTo(column)));
            }
        }
        return isMadeOf(inline(value), fixed);
    }

    private boolean hasOneRowFor(Lineage side, List<Scalar> fixed) {
        List<Variable> columns = side.relation().columns();
        List<Scalar> known = Stream.concat(fixed.stream(), columns.stream()).toList();
        // A side of one row has no key that tells whether an outer join found it.
        return (side.key().isUniqueOn(fixed) && !side.key().isUniqueOn(List.of()))
                || leftJoins.stream()
                        .anyMatch(join -> join.right().equals(side.relation())
                                && side.key().isFixedBy(Scalars.conjuncts(join.condition()), columns)
                                && isMadeOf(inline(join.condition()), known));
    }

    private static boolean isMadeOf(Scalar value, List<Scalar> parts) {
        return parts.contains(value)
                || value instanceof Scalar.Constant
                || parts.stream().anyMatch(part -> TimeSpans.fixes(part, value))
                || ((value instanceof Call || value instanceof Scalar.Cast)
                        && Trees.isMovable(value)
                        && value.children().stream().allMatch(child -> isMadeOf(child, parts)));
    }

    /** The two operands, if the condition is that they are the same. */
    static List<Scalar> equated(Scalar condition) {
        if (condition instanceof Call call && call.name().equals("not")) {
            return call.arguments().getFirst() instanceof Call inner
                            && inner.name().equals("is distinct from")
                    ? inner.arguments()
                    : List.of();
        }
        return condition instanceof Call call && call.name().equals("=") ? call.arguments() : List.of();
    }

    /** Whether the relation is one of leading groups, and rows that agree on these keys all belong to one of them. */
    boolean isListedBy(Relation relation, List<Binding> keys) {
        List<Scalar> fixed =
                keys.stream().flatMap(key -> equalTo(key.value()).stream()).toList();
        return !keys.isEmpty()
                && sides.stream()
                        .anyMatch(side ->
                                side.relation().equals(relation) && side.key().isUniqueOn(fixed));
    }
}
