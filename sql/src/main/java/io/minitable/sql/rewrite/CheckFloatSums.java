package io.minitable.sql.rewrite;

import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Fails a sum or an average of doubles that overflows, where the engine would give infinity. Telling that from an
 * infinity or a NaN among the values takes a test on every row. So a query first runs without the test, and fails on any
 * total that is not finite, and only then is it run again with it.
 *
 * <pre>
 * Aggregation[s = sum(x)](rows)  →  Project[s = finite(t)](Aggregation[t = sum(x)](rows))
 * </pre>
 */
public record CheckFloatSums(Variables variables, boolean testsEachRow) {
    public Relation apply(Relation query) {
        return Trees.rewrite(query, operator -> switch (operator) {
            case Aggregation groups ->
                checked(
                        groups,
                        groups.aggregates(),
                        totals -> new Aggregation(groups.input(), groups.keys(), groups.groupingSets(), totals));
            case Windowing windowing ->
                checked(windowing, windowing.windows(), totals -> new Windowing(windowing.input(), totals));
            default -> operator;
        });
    }

    /** The final query, made to compute all its rows before it gives one, since it can be run again only until then. */
    public static Relation beforeFirstRow(Relation query) {
        if (!Trees.containsScalar(query, Numbers::isTestOfTotal) || isSorted(query)) {
            return query;
        }
        // The engine streams a table that is read only once.
        var rows = new Relation.Raw("checked", query.columns());
        var count = new Binding(new Variable(Integer.MAX_VALUE, "count", SqlType.BIGINT), Aggregates.countRows(null));
        Scalar all = new Scalar.Subquery(
                Scalar.SubqueryKind.SCALAR,
                List.of(),
                "",
                new Aggregation(rows, List.of(), List.of(), List.of(count)),
                SqlType.BIGINT);
        return new Relation.With(
                rows.sql(),
                query,
                new Relation.Filter(rows, Scalars.call(">", all, new Scalar.Constant(0L, SqlType.BIGINT))));
    }

    private static boolean isSorted(Relation rows) {
        return switch (rows) {
            case Relation.Sort _ -> true;
            case Project _, Relation.Limit _, Relation.Filter _, Relation.With _ ->
                isSorted(rows.inputs().getLast());
            default -> false;
        };
    }

    private Relation checked(Relation operator, List<Binding> folds, Function<List<Binding>, Relation> rebuild) {
        List<Binding> computed = new ArrayList<>();
        Map<Variable, Scalar> checks = new HashMap<>();
        for (Binding fold : folds) {
            if (!isFloatSum(Aggregates.functionOf(fold.value()))) {
                computed.add(fold);
                continue;
            }
            computed.add(variables.bind("total", fold.value()));
            Variable total = computed.getLast().variable();
            if (testsEachRow) {
                computed.add(variables.bind("infinities", infinitiesAmong(fold.value())));
                checks.put(
                        fold.variable(),
                        Numbers.finiteUnless(total, computed.getLast().variable()));
            } else {
                checks.put(fold.variable(), Numbers.finite(total));
            }
        }
        return checks.isEmpty()
                ? operator
                : new Project(
                        rebuild.apply(computed),
                        operator.columns().stream()
                                .map(column -> new Binding(column, checks.getOrDefault(column, column)))
                                .toList());
    }

    /** The sums of powers behind an interval are not checked: their overflow only opens a side. */
    private static boolean isFloatSum(Aggregate aggregate) {
        return (aggregate.name().equals("sum") || aggregate.name().equals("avg"))
                && aggregate.type().is(PgType.FLOAT8)
                && aggregate.arguments().getFirst().type().is(PgType.FLOAT8)
                && !isPower(aggregate.arguments().getFirst());
    }

    private static boolean isPower(Scalar term) {
        return Scalars.isOfRewrite(term);
    }

    private static Scalar infinitiesAmong(Scalar fold) {
        Aggregate sum = Aggregates.functionOf(fold);
        Scalar isInfinite = Scalars.call("not", PlanFunction.IS_FINITE.call(SqlType.BOOLEAN, sum.arguments()));
        Aggregate count =
                Aggregates.countRows(Scalars.and(Stream.concat(Stream.ofNullable(sum.filter()), Stream.of(isInfinite))
                        .toList()));
        return Aggregates.inPlaceOf(fold, count);
    }
}
