package io.minitable.sql.bind;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import java.util.List;

/**
 * Has a condition such as {@code random() < 0.2} drawn for each row of a join. It uses no column, so the engine would test the
 * rows of one side with it.
 */
final class Draws {
    private Draws() {}

    static Relation filtered(BindContext context, Relation rows, Scalar condition) {
        List<Scalar> drawn = Scalars.conjuncts(condition).stream()
                .filter(Draws::usesNoColumn)
                .toList();
        if (drawn.isEmpty()
                || !Trees.contains(
                        rows, operator -> operator instanceof Relation.Join || operator instanceof Relation.Unnest)) {
            return condition.equals(Constant.TRUE) ? rows : new Relation.Filter(rows, condition);
        }
        Binding kept = context.variables().bind("kept", Scalars.and(drawn));
        Relation tested = Conditions.filter(rows, others(condition));
        return new Relation.Filter(
                new Relation.Project(tested, Trees.append(Binding.passThrough(rows.columns()), kept)), kept.variable());
    }

    /** An outer join cannot be filtered afterwards, so there the condition is made to use both sides. */
    static Relation joined(BindContext context, JoinKind kind, Relation left, Relation right, Scalar condition) {
        List<Scalar> drawn = Scalars.conjuncts(condition).stream()
                .filter(Draws::usesNoColumn)
                .toList();
        if (drawn.isEmpty() || left.columns().isEmpty() || right.columns().isEmpty()) {
            return new Relation.Join(kind, left, right, condition);
        } else if (kind == JoinKind.INNER) {
            return filtered(
                    context, new Relation.Join(kind, left, right, Scalars.and(others(condition))), Scalars.and(drawn));
        }
        Scalar ofBoth = new Scalar.Raw(
                "invoke(lambda one, other: {0}, {1}, {2})",
                List.of(
                        Scalars.and(drawn),
                        left.columns().getFirst(),
                        right.columns().getFirst()),
                SqlType.BOOLEAN);
        return new Relation.Join(kind, left, right, Scalars.and(Trees.append(others(condition), ofBoth)));
    }

    private static List<Scalar> others(Scalar condition) {
        return Scalars.conjuncts(condition).stream()
                .filter(each -> !usesNoColumn(each))
                .toList();
    }

    private static boolean usesNoColumn(Scalar condition) {
        return Scalars.isVolatile(condition) && Trees.variables(condition).isEmpty();
    }
}
