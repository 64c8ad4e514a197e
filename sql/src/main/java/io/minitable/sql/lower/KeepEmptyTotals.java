package io.minitable.sql.lower;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Variables;
import java.util.List;

/**
 * Keeps the one row of a correlated aggregation that matches nothing. DuckDB drops a row that is all NULL if it sees no use for it, and
 * overlooks some uses, such as {@code unnest}. A count is never NULL.
 *
 * <pre>
 * SELECT sum(x) FROM u WHERE k = t.k  →  SELECT s FROM (SELECT sum(x) AS s, count(*) FROM u WHERE k = t.k)
 * </pre>
 */
final class KeepEmptyTotals {
    private KeepEmptyTotals() {}

    static Relation rewrite(Relation operator, Variables variables) {
        if (!(operator instanceof Aggregation totals)
                || !totals.keys().isEmpty()
                || Trees.outerVariables(totals).isEmpty()) {
            return operator;
        }
        Binding count = variables.bind("count", Scalars.aggregate("count"));
        return Widening.hidden(
                totals,
                new Aggregation(
                        totals.input(), List.of(), totals.groupingSets(), Trees.append(totals.aggregates(), count)));
    }
}
