package io.minitable.duckdb;

import static java.util.stream.Collectors.joining;

import io.minitable.sql.function.Sql;
import java.util.Set;

/**
 * The optimizers that DuckDB may run. Most of its wrong answers come from optimizers, and the planner has already folded constants and
 * narrowed keys. So one is allowed only if some queries are unusable without it. Those of a later release stay off until they are listed.
 *
 * <p>Among the others, {@code statistics_propagation} drops limits, {@code expression_rewriter} misjudges comparisons of truncated
 * times, and {@code deliminator} loses the rows and errors of correlated subqueries. See {@code journal/duckdb-allow-list.md}.
 */
final class Optimizers {
    private static final Set<String> ALLOWED = Set.of(
            // Without these, a join that is written in WHERE is a cross product, and so is a correlated subquery.
            "filter_pushdown",
            "join_order",
            // These bound what a join or a sort holds.
            "build_side_probe_side",
            "unused_columns",
            "column_lifetime",
            "top_n",
            // Functions' templates and estimates' formulas repeat their operands.
            "common_subexpressions",
            // A long IN list becomes a hash table.
            "in_clause",
            // A limit ends an endless recursion, and the rows past it raise no errors.
            "cte_inlining",
            "limit_pushdown");

    private Optimizers() {}

    /** Turns all the others off, for every session of the engine. */
    static void restrict(EngineSession session) {
        String others = session.queryAll("SELECT name FROM duckdb_optimizers()").stream()
                .map(row -> String.valueOf(row[0]))
                .filter(name -> !ALLOWED.contains(name))
                .collect(joining(","));
        session.execute("SET GLOBAL disabled_optimizers = " + Sql.text(others));
    }
}
