package io.minitable.sql.lower;

import com.google.common.collect.Streams;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.SubqueryKind;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import java.util.List;

/**
 * Tells false from NULL where a correlated {@code IN} or {@code ANY} finds no match. DuckDB can go by the rows of all outer rows
 * together there, as it does if the subquery may raise an error. It has no such test of several columns at all.
 *
 * <pre>
 * x IN (S)  →  CASE WHEN x IN (S) THEN true WHEN S is empty, or neither it nor x has a NULL THEN false END
 * (x, y) IN (S)  →  the best of x = a AND y = b in the rows of S: true, then NULL, then false
 * </pre>
 */
record CountUnknowns(Variables variables) {
    /** The third operand says whether the rows have a NULL, and is NULL if there are none. */
    private static final String BY_NULLS =
            "CASE WHEN {0} THEN true WHEN coalesce(CAST({1} IS NULL AS INTEGER) + CAST({2} AS INTEGER), 0) = 0 THEN false END";

    private static final String RANK_OF_MATCH = "CASE {0} WHEN true THEN 2 WHEN false THEN 0 ELSE 1 END";
    private static final String BY_RANK = "CASE coalesce({0}, 0) WHEN 2 THEN true WHEN 0 THEN false END";

    Relation rewrite(Relation operator) {
        return operator.map(input -> input, scalar -> rewrite(scalar, operator instanceof Relation.Filter));
    }

    private Scalar rewrite(Scalar scalar, boolean takesNullForFalse) {
        boolean isJunction = scalar instanceof Call call
                && (call.name().equals("and") || call.name().equals("or"));
        Scalar rewritten = scalar.map(operand -> rewrite(operand, takesNullForFalse && isJunction));
        if (!(rewritten instanceof Subquery any && isCorrelatedAny(any))) {
            return rewritten;
        } else if (any.operands().size() > 1) {
            return any.operands().stream().anyMatch(Scalars::isVolatile) ? any : ofRow(any);
        }
        return takesNullForFalse ? any : decided(any);
    }

    private static boolean isCorrelatedAny(Scalar part) {
        return part instanceof Subquery subquery
                && subquery.kind() == SubqueryKind.ANY
                && !Trees.outerVariables(subquery.relation()).isEmpty();
    }

    private Scalar ofRow(Subquery any) {
        List<Scalar> equalities = Streams.zip(
                        any.operands().stream(), any.relation().columns().stream(), (operand, member) ->
                                (Scalar) new Scalar.Raw("{0} = {1}", List.of(operand, member), SqlType.BOOLEAN))
                .toList();
        Binding rank = variables.bind(
                "rank", new Scalar.Raw(RANK_OF_MATCH, List.of(Scalars.and(equalities)), SqlType.INTEGER));
        var best = new Aggregation(
                new Relation.Project(any.relation(), List.of(rank)),
                List.of(),
                List.of(),
                List.of(variables.bind("best", Scalars.aggregate("max", rank.variable()))));
        return new Scalar.Raw(
                BY_RANK,
                List.of(new Subquery(SubqueryKind.SCALAR, List.of(), "", best, SqlType.INTEGER)),
                SqlType.BOOLEAN);
    }

    private Scalar decided(Subquery any) {
        Scalar operand = any.operands().getFirst();
        Relation rows = any.relation();
        Scalar member = rows.columns().getFirst();
        if (Scalars.contains(operand, CountUnknowns::mustNotRepeat)
                || Trees.containsScalar(rows, CountUnknowns::mustNotRepeat)
                || Trees.contains(rows, Relation.Recursion.class::isInstance)) {
            var members = new Subquery(SubqueryKind.ARRAY, List.of(), "", rows, SqlType.UNKNOWN);
            return new Scalar.Raw("""
                    invoke(lambda tests: CASE WHEN list_contains(tests, true) THEN true WHEN list_count(tests) = len(tests) THEN false END, \
                    invoke(lambda sought, members: list_transform(members, lambda member: sought %s member), {0}, {1}))""".formatted(any.operator()), List.of(operand, members), SqlType.BOOLEAN);
        }
        Binding hasNull = variables.bind("has_null", Scalars.aggregate("bool_or", Scalars.call("is null", member)));
        var nulls = new Aggregation(rows, List.of(), List.of(), List.of(hasNull));
        return new Scalar.Raw(
                BY_NULLS,
                List.of(any, operand, new Subquery(SubqueryKind.SCALAR, List.of(), "", nulls, SqlType.BOOLEAN)),
                SqlType.BOOLEAN);
    }

    /** A second copy would draw other numbers, or double the SQL at each level. */
    private static boolean mustNotRepeat(Scalar part) {
        return Scalars.isVolatile(part) || isCorrelatedAny(part);
    }
}
