package io.minitable.sql.bind;

import io.minitable.sql.function.CompareKeys;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Query.SetOperator;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import java.util.List;

/**
 * {@code INTERSECT} and {@code EXCEPT} of values that are compared by their {@linkplain CompareKeys keys}, for which the engine's own have
 * no place. Windows do have one, so each left row is numbered among its equals, and the equal right rows are counted.
 *
 * <pre>
 * a EXCEPT ALL b  →  SELECT x FROM (a UNION ALL b) WHERE it is from a AND number &gt; matches
 * </pre>
 */
final class CountedSetOperation {
    private CountedSetOperation() {}

    static Relation rewrite(SetOperation set, Variables variables) {
        if (set.operator() == SetOperator.UNION
                || set.columns().stream().noneMatch(column -> CompareKeys.areNeeded(column.type()))) {
            return set;
        }
        Variable isRight = variables.create("right", SqlType.BOOLEAN);
        var both = new SetOperation(
                SetOperator.UNION,
                true,
                with(set.left(), variables.bind("right", new Constant(null, SqlType.BOOLEAN))),
                with(set.right(), variables.bind("right", Constant.TRUE)),
                Trees.append(set.columns(), isRight));
        Binding number = variables.bind("number", among(both.columns(), Scalars.aggregate("row_number")));
        Binding matches = variables.bind("matches", among(set.columns(), Scalars.aggregate("count", isRight)));
        Scalar isKept = Scalars.and(List.of(
                Scalars.call("is null", isRight),
                Scalars.compare(
                        set.operator() == SetOperator.EXCEPT ? ">" : "<=", number.variable(), matches.variable()),
                set.all() ? Constant.TRUE : Scalars.compare("=", number.variable(), Scalars.integer(1))));
        return new Project(
                new Relation.Filter(new Relation.Windowing(both, List.of(number, matches)), isKept),
                Binding.passThrough(set.columns()));
    }

    private static Relation with(Relation rows, Binding column) {
        return new Project(rows, Trees.append(Binding.passThrough(rows.columns()), column));
    }

    private static Scalar among(List<Variable> equalColumns, Scalar.Aggregate function) {
        return new Scalar.Window(function, List.copyOf(equalColumns), List.of(), null);
    }
}
