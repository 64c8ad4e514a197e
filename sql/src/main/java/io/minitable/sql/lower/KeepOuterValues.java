package io.minitable.sql.lower;

import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Hands an outer interval or float to a correlated subquery as text. DuckDB runs the subquery once for outer values that are
 * equal, and equal values can differ: a month does not add up like 30 days, and -0 does not print like 0.
 *
 * <pre>
 * SELECT (SELECT d + span) FROM t  →  SELECT (SELECT d + CAST(s AS INTERVAL)) FROM (SELECT *, CAST(span AS VARCHAR) AS s FROM t)
 * </pre>
 */
final class KeepOuterValues {
    private static final Map<PgType, String> ENGINE_TYPES =
            Map.of(PgType.INTERVAL, "INTERVAL", PgType.FLOAT4, "FLOAT", PgType.FLOAT8, "DOUBLE");

    private final Variables variables;
    private final List<Variable> outer;
    private final Map<Variable, Binding> texts = new LinkedHashMap<>();

    private KeepOuterValues(Variables variables, List<Variable> outer) {
        this.variables = variables;
        this.outer = outer;
    }

    static Relation rewrite(Relation operator, Variables variables) {
        List<Variable> candidates = operator.inputs().stream()
                .flatMap(input -> input.columns().stream())
                .filter(column -> ENGINE_TYPES.containsKey(column.type().kind()))
                .toList();
        if (candidates.isEmpty()) {
            return operator;
        }
        var keeper = new KeepOuterValues(variables, candidates);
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
            if (!(part instanceof Variable value) || !used.contains(value)) {
                return part;
            }
            Binding text = texts.computeIfAbsent(
                    value,
                    _ -> variables.bind("text", new Scalar.Raw("CAST({0} AS VARCHAR)", List.of(value), SqlType.TEXT)));
            return new Scalar.Raw(
                    "CAST({0} AS " + ENGINE_TYPES.get(value.type().kind()) + ")",
                    List.of(text.variable()),
                    value.type());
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
