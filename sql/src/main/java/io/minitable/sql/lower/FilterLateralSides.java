package io.minitable.sql.lower;

import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Scalar;
import java.util.Collections;

/**
 * Moves the condition of a lateral join into its right side, if it has a subquery. DuckDB allows none in such a condition.
 *
 * <pre>
 * t LEFT JOIN LATERAL (R) r ON r.k IN (S)  →  t LEFT JOIN LATERAL (SELECT * FROM (R) r WHERE r.k IN (S)) ON true
 * </pre>
 */
final class FilterLateralSides {
    private FilterLateralSides() {}

    static Relation rewrite(Relation operator) {
        return operator instanceof Join join
                        && !join.kind().keepsRight()
                        && Trees.hasScalar(join, Scalar.Subquery.class::isInstance)
                        && !Collections.disjoint(
                                Trees.outerVariables(join.right()), join.left().columns())
                ? new Join(
                        join.kind(),
                        join.left(),
                        new Relation.Filter(join.right(), join.condition()),
                        Scalar.Constant.TRUE)
                : operator;
    }
}
