package io.minitable.sql.lower;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Variables;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Runs a correlated subquery that calls {@code random()} once for each outer row. DuckDB runs it once for outer values that are
 * equal, so it is made to use the row's number too.
 *
 * <pre>
 * SELECT (SELECT random() + k) FROM t  →  SELECT (SELECT random() + k WHERE n &gt; 0) FROM (SELECT *, row_number() OVER () AS n FROM t)
 * </pre>
 */
final class DrawForEachRow {
    private DrawForEachRow() {}

    static Relation rewrite(Relation operator, Variables variables) {
        if (operator.inputs().isEmpty()
                || (!(operator instanceof Join)
                        && operator.scalars().stream()
                                .noneMatch(scalar -> Scalars.contains(scalar, Scalar.Subquery.class::isInstance)))) {
            return operator;
        }
        Relation outer = operator.inputs().getFirst();
        Binding number = Widening.rowNumber(variables, List.of());
        Scalar usesNumber = Scalars.call(
                ">",
                number.variable(),
                new Scalar.Constant(0L, number.variable().type()));
        UnaryOperator<Relation> forEachRow = inner -> Trees.containsScalar(inner, Scalars::isVolatile)
                        && !Collections.disjoint(Trees.outerVariables(inner), outer.columns())
                ? Trees.rewrite(inner, part -> tied(part, usesNumber))
                : inner;
        Relation numbered = new Windowing(outer, List.of(number));
        Relation mapped = Trees.mapSubqueries(operator, forEachRow);
        if (mapped instanceof Join join) {
            Relation right = forEachRow.apply(join.right());
            return right.equals(join.right()) && join.equals(operator)
                    ? operator
                    : Widening.hidden(operator, new Join(join.kind(), numbered, right, join.condition()));
        }
        return mapped.equals(operator)
                ? operator
                : Widening.hidden(operator, mapped.map(_ -> numbered, scalar -> scalar));
    }

    /** The use of the number goes below the call, or DuckDB would make the call before it comes to the outer rows. */
    private static Relation tied(Relation operator, Scalar usesNumber) {
        if (operator.scalars().stream().noneMatch(Scalars::isVolatile)) {
            return operator;
        }
        return operator.map(
                input -> GuardSubqueries.filtered(input, usesNumber),
                scalar ->
                        operator instanceof Relation.Values ? GuardSubqueries.nullUnless(usesNumber, scalar) : scalar);
    }
}
