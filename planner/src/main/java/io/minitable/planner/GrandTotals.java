package io.minitable.planner;

import io.minitable.sql.function.FinalFunction;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Variables;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Computes the totals of a table's groups from its rows, so that the groups need not be fetched for them.
 *
 * <pre>
 * Aggregation[sum(100 × s)](Aggregation[k; s = sum(x)](rows))  →  Project[100 × s](Aggregation[s = sum(x)](rows))
 * </pre>
 */
record GrandTotals(Variables variables) {
    /** One row with some aggregates of the groups. It is empty unless each adds up a scaled count or sum, and every group is there. */
    Optional<Relation> of(Relation groups, List<Binding> totals) {
        if (groups instanceof Project(Relation input, List<Binding> bindings)) {
            return of(input, Binding.mapAll(totals, total -> Trees.substitute(total, Trees.definitions(bindings))));
        }
        if (!(groups instanceof Aggregation byKeys)
                || !byKeys.groupingSets().isEmpty()
                || Pipeline.of(byKeys.input())
                        .filter(rows -> rows.isRepeatable(byKeys.keys()))
                        .isEmpty()) {
            return Optional.empty();
        }
        var ofRows = new Aggregates(variables);
        List<Binding> results = new ArrayList<>();
        for (Binding total : totals) {
            var sum = (Aggregate) total.value();
            if (sum.name().equals("sum") && sum.filter() == null) {
                added(sum.arguments().getFirst(), Trees.definitions(byKeys.aggregates()), ofRows)
                        .ifPresent(
                                value -> results.add(new Binding(total.variable(), Numbers.stored(value, sum.type()))));
            }
        }
        return Optional.of(results)
                .filter(_ -> results.size() == totals.size())
                .map(_ -> ofRows.over(byKeys.input(), List.of(), List.of(), results));
    }

    /** The sum of a value of each group, unless that is rounded on its way from a count or a sum. */
    private static Optional<Scalar> added(Scalar value, Map<Scalar.Variable, Scalar> aggregates, Aggregates ofRows) {
        if (value instanceof Call call && (FinalFunction.SCALED.is(call) || FinalFunction.STORED.is(call))) {
            Scalar operand = call.arguments().getFirst();
            boolean keepsDigits = call.type().is(PgType.FLOAT8)
                    || (Numbers.isExact(operand.type())
                            && Numbers.isExact(call.type())
                            && operand.type().scale() <= call.type().scale());
            return keepsDigits
                    ? added(operand, aggregates, ofRows).map(sum -> call.map(each -> each.equals(operand) ? sum : each))
                    : Optional.empty();
        }
        return value instanceof Scalar.Variable column
                        && aggregates.get(column) instanceof Aggregate own
                        && Set.of("count", "sum").contains(own.name())
                        && !own.distinct()
                        && Trees.isMovable(own)
                        && (Numbers.isExact(own.type()) || own.type().is(PgType.FLOAT8))
                ? Optional.of(ofRows.add(own))
                : Optional.empty();
    }
}
