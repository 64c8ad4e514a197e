package io.minitable.sql.emit;

import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Hands an outer interval to a correlated subquery as text. DuckDB runs the subquery once for outer values that are equal,
 * and a month equals 30 days although it does not add up the same.
 *
 * <pre>
 * SELECT (SELECT d + span) FROM t  →  SELECT (SELECT d + CAST(s AS INTERVAL)) FROM (SELECT *, CAST(span AS VARCHAR) AS s FROM t)
 * </pre>
 */
final class KeepOuterIntervals {
    private final Variables variables;
    private final List<Variable> outer;
    private final Map<Variable, Binding> texts = new LinkedHashMap<>();

    private KeepOuterIntervals(Variables variables, List<Variable> outer) {
        this.variables = variables;
        this.outer = outer;
    }

    static Relation rewrite(Relation operator, Variables variables) {
        List<Variable> intervals = operator.inputs().stream()
                .flatMap(input -> input.columns().stream())
                .filter(column -> column.type().is(PgType.INTERVAL))
                .toList();
        if (intervals.isEmpty()) {
            return operator;
        }
        var keeper = new KeepOuterIntervals(variables, intervals);
        Relation kept = Trees.mapSubqueries(operator, keeper::throughText);
        if (kept instanceof Join join) {
            kept = new Join(join.kind(), join.left(), keeper.throughText(join.right()), join.condition());
        }
        return keeper.texts.isEmpty() ? operator : Widening.hidden(operator, kept.map(keeper::withTexts, each -> each));
    }

    private Relation throughText(Relation correlated) {
        Set<Variable> used = Trees.outerVariables(correlated);
        used.retainAll(outer);
        return Trees.replaceAll(correlated, part -> {
            if (!(part instanceof Variable interval) || !used.contains(interval)) {
                return part;
            }
            Binding text = texts.computeIfAbsent(
                    interval,
                    _ -> variables.bind(
                            "text", new Scalar.Raw("CAST({0} AS VARCHAR)", List.of(interval), SqlType.TEXT)));
            return new Scalar.Raw("CAST({0} AS INTERVAL)", List.of(text.variable()), interval.type());
        });
    }

    private Relation withTexts(Relation input) {
        return Widening.with(
                input,
                input.columns().stream()
                        .filter(texts::containsKey)
                        .map(texts::get)
                        .toList());
    }
}
