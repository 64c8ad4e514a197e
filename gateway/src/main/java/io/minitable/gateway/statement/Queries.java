package io.minitable.gateway.statement;

import io.minitable.core.SqlState;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Query;
import io.minitable.sql.syntax.Statement;
import io.minitable.sql.tree.Table;
import io.minitable.types.value.TextValues;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Queries and EXPLAIN, which the module {@code sql} binds and runs. */
public final class Queries {
    private Queries() {}

    public static Plan plan(Query query, Parameters parameters, StatementContext context) {
        Optional<Plan> signalling = Signals.plan(query, parameters, context);
        if (signalling.isPresent()) {
            return signalling.get();
        }
        return plan(Binder.bindQuery(query, context.namespace(), parameters), context);
    }

    public static Plan plan(BoundQuery bound, StatementContext context) {
        return new Plan(
                bound.parameterTypes(),
                ResultColumns.of(bound.relation(), context.services().cluster().catalog()),
                () -> new Result(context.query(bound), count -> "SELECT " + count));
    }

    /** It runs no part of the query, if the parameters are only to be described. */
    public static boolean readsStoredTable(Query query, Parameters parameters, StatementContext context) {
        return Signals.plan(query, parameters, context).isEmpty()
                && StatementContext.readsStoredTable(Binder.bindQuery(query, context.namespace(), parameters));
    }

    public static Plan explain(Statement.Explain explain, Parameters parameters, StatementContext context) {
        if (!(explain.statement() instanceof Query query)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error("only queries can be explained");
        }
        explain.options().forEach(Queries::requireSupported);
        boolean analyzes = isOn(explain, "analyze");
        BoundQuery bound = Binder.bindToExplain(query, context.namespace(), parameters);
        if (isOn(explain, "tables")) {
            return new Plan(
                    bound.parameterTypes(),
                    Plan.textFields("table_name"),
                    () -> Result.of("EXPLAIN", Rows.map(tablesOf(bound), name -> Rows.row(name))));
        }
        return new Plan(bound.parameterTypes(), Plan.textFields("QUERY PLAN"), () -> {
            List<String> lines;
            try (OwnRows own = OwnRows.of(
                    context, bound.relation(), context.session().settings().reads(), OwnRows.Purpose.QUERY)) {
                lines = new ArrayList<>(context.services()
                        .queries()
                        .explain(own.applyTo(bound), context.queryContext().with(context.readsFor(bound))));
            }
            if (analyzes) {
                lines.addAll(Analysis.of(bound, context));
            }
            return Result.of("EXPLAIN", Rows.map(lines, line -> Rows.row(line)));
        });
    }

    private static boolean isOn(Statement.Explain explain, String option) {
        return TextValues.parseBoolean(String.join(",", explain.options().getOrDefault(option, List.of("off"))));
    }

    /** Those whose origin {@code minitable.sample} decides: not system tables, nor those under {@code TABLESAMPLE}. */
    private static List<String> tablesOf(BoundQuery bound) {
        return Trees.scans(bound.relation()).stream()
                .filter(scan -> scan.table() instanceof Table.Stored && scan.samplePercent() == null)
                .map(scan -> scan.table().name())
                .distinct()
                .toList();
    }

    private static void requireSupported(String option, List<String> values) {
        String value = String.join(",", values);
        boolean supported = switch (option) {
            case "analyze", "verbose", "costs", "timing", "summary", "tables" -> true;
            case "format" -> value.equalsIgnoreCase("text");
            default -> !TextValues.parseBoolean(value);
        };
        if (!supported) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error("EXPLAIN (" + option + " " + value + ") is not supported");
        }
    }
}
