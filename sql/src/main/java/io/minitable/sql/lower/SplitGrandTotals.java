package io.minitable.sql.lower;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.syntax.Query.SetOperator;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Gives the empty grouping set of a correlated aggregation a query of its own. For an outer row that matches nothing,
 * DuckDB makes up one row of NULLs and zero counts, whatever the sets and whatever {@code grouping} should say. It also
 * gives several empty sets no distinct values.
 *
 * <pre>
 * SELECT a, grouping(a), count(*) FROM u WHERE k = t.k GROUP BY ROLLUP (a)
 *   →  SELECT a, grouping(a), count(*) FROM u WHERE k = t.k GROUP BY GROUPING SETS ((a))
 *      UNION ALL SELECT NULL, 1, count(*) FROM u WHERE k = t.k
 * </pre>
 */
final class SplitGrandTotals {
    private SplitGrandTotals() {}

    static Relation rewrite(Relation operator) {
        if (!(operator instanceof Aggregation aggregation) || !isAtRisk(aggregation)) {
            return operator;
        }
        if (isVolatile(aggregation)) {
            throw Errors.unsupported(
                    "random() under ROLLUP, CUBE or GROUPING SETS in a correlated subquery, or with several grand totals,",
                    "Join the tables, and group by the outer table's key too.");
        }
        List<List<Variable>> others = aggregation.groupingSets().stream()
                .filter(set -> !set.isEmpty())
                .toList();
        Relation totals = totals(aggregation, aggregation.groupingSets().size() - others.size());
        return others.isEmpty()
                ? totals
                : new Relation.SetOperation(
                        SetOperator.UNION,
                        true,
                        new Aggregation(aggregation.input(), aggregation.keys(), others, aggregation.aggregates()),
                        totals,
                        aggregation.columns());
    }

    private static boolean isAtRisk(Aggregation aggregation) {
        long emptySets =
                aggregation.groupingSets().stream().filter(List::isEmpty).count();
        return emptySets > 1
                || (emptySets == 1 && !Trees.outerVariables(aggregation).isEmpty());
    }

    private static Relation totals(Aggregation aggregation, int copies) {
        List<Binding> columns = new ArrayList<>();
        List<Binding> aggregates = new ArrayList<>();
        for (Variable key : Binding.variables(aggregation.keys())) {
            columns.add(new Binding(key, new Constant(null, key.type())));
        }
        for (Binding call : aggregation.aggregates()) {
            if (call.value() instanceof Scalar.Aggregate aggregate
                    && aggregate.name().equals("grouping")) {
                columns.add(new Binding(
                        call.variable(),
                        Scalars.integer((1 << aggregate.arguments().size()) - 1)));
            } else {
                aggregates.add(call);
                columns.add(new Binding(call.variable(), call.variable()));
            }
        }
        Relation total = new Aggregation(aggregation.input(), List.of(), List.of(), aggregates);
        Relation repeats = new Relation.Values(List.of(), Collections.nCopies(copies, List.of()));
        return new Project(
                copies == 1 ? total : new Relation.Join(JoinKind.INNER, total, repeats, Constant.TRUE), columns);
    }

    private static boolean isVolatile(Relation relation) {
        return relation.scalars().stream().anyMatch(Scalars::isVolatile)
                || relation.inputs().stream().anyMatch(SplitGrandTotals::isVolatile);
    }
}
