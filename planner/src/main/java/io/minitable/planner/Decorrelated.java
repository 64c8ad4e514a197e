package io.minitable.planner;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A subquery as rows that need nothing from outside, and the conditions by which an outer row picks among them. */
record Decorrelated(Relation rows, List<Scalar> conditions) {
    static Optional<Decorrelated> of(Relation relation) {
        if (Trees.outerVariables(relation).isEmpty()) {
            return Optional.of(new Decorrelated(relation, List.of()));
        }
        return switch (relation) {
            case Filter filter ->
                of(filter.input()).map(input -> input.filtered(Scalars.conjuncts(filter.condition())));
            case Project project ->
                of(project.input())
                        .filter(input -> project.scalars().stream().allMatch(input::isLocal))
                        .map(input -> input.projected(project.bindings()));
            case Join join
            when join.kind() == JoinKind.INNER ->
                of(join.left())
                        .flatMap(left -> of(join.right())
                                .map(right -> new Decorrelated(
                                                new Join(JoinKind.INNER, left.rows, right.rows, Constant.TRUE),
                                                List.of())
                                        .filtered(left.conditions)
                                        .filtered(right.conditions)
                                        .filtered(Scalars.conjuncts(join.condition()))));
            default -> Optional.empty();
        };
    }

    /** For a subquery of which it matters only whether it has a row. */
    static Optional<Decorrelated> ofExistence(Relation relation) {
        return switch (relation) {
            case Project project -> ofExistence(project.input());
            case Relation.Sort sort -> ofExistence(sort.input());
            case Relation.Limit limit when limit.count() > 0 && limit.offset() == 0 -> ofExistence(limit.input());
            default -> of(relation);
        };
    }

    private boolean isLocal(Scalar scalar) {
        return rows.columns().containsAll(Trees.variables(scalar));
    }

    Decorrelated filtered(List<Scalar> added) {
        List<Scalar> local = new ArrayList<>();
        List<Scalar> outer = new ArrayList<>(conditions);
        added.forEach(condition -> (isLocal(condition) ? local : outer).add(condition));
        return new Decorrelated(Conditions.filter(rows, local), outer);
    }

    private Decorrelated projected(List<Binding> bindings) {
        Set<Variable> tested = Trees.variables(conditions);
        tested.retainAll(rows.columns());
        Binding.variables(bindings).forEach(tested::remove);
        List<Binding> widened = new ArrayList<>(bindings);
        widened.addAll(Binding.passThrough(List.copyOf(tested)));
        return new Decorrelated(new Project(rows, widened), conditions);
    }
}
