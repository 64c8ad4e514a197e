package io.minitable.sql.function;

import io.minitable.sql.function.Builtin.Folded;
import io.minitable.types.SqlType;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Aggregates and window functions. */
final class AggregateFunctions {
    private static final String EXACT = " T=int2|int4|int8|numeric";
    private static final String FLOATS = " T=float4|float8";
    private static final String SPREADS = "stddev,stddev_samp,stddev_pop,variance,var_samp,var_pop";

    private AggregateFunctions() {}

    static void register(Registry registry) {
        sums(registry);
        for (String signature : List.of(
                "count() int8",
                "count(any) int8",
                "any_value(element) $0",
                "array_agg(element) $0[]",
                "min,max(T) $0 T=text|int2|int4|int8|numeric|float4|float8|date|time|timestamp|timestamptz|interval|bytea|oid|bool|inet",
                "bool_and,bool_or(bool) bool",
                "bit_and,bit_or,bit_xor(T) T T=int2|int4|int8",
                SPREADS + "(T) numeric" + EXACT,
                "regr_count(float8, float8) int8",
                "covar_pop,covar_samp,regr_avgx,regr_avgy,regr_sxx,regr_sxy,regr_syy,regr_r2(float8, float8) float8")) {
            fold(registry, FunctionKind.AGGREGATE, signature, AggregateFunctions::sameCall);
        }
        fold(
                registry,
                FunctionKind.AGGREGATE,
                "corr,regr_slope,regr_intercept(float8, float8) float8",
                AggregateFunctions::sameCall,
                (_, whole) -> "nullif(" + whole + ", CAST('nan' AS DOUBLE))");
        fold(
                registry,
                FunctionKind.AGGREGATE,
                SPREADS + "(T) float8" + FLOATS,
                AggregateFunctions::ofFinite,
                AggregateFunctions::unlessInfinite);
        // Listed so that they are known as aggregates; the binder turns them into string_agg.
        fold(
                registry,
                FunctionKind.AGGREGATE,
                "json_object_agg,jsonb_object_agg(any, any) json",
                AggregateFunctions::sameCall);
        fold(registry, FunctionKind.AGGREGATE, "json_agg,jsonb_agg(any) json", AggregateFunctions::sameCall);
        fold(registry, FunctionKind.AGGREGATE, "every(bool) bool", call -> call.fill("bool_and({0}"));
        fold(registry, FunctionKind.AGGREGATE, "minitable_sample_rows() int8", _ -> "count(");
        fold(registry, FunctionKind.AGGREGATE, "grouping(any...) int4", AggregateFunctions::sameCall);
        // DuckDB's own aggregate corrupts the heap if memory runs out during a parallel query. Joining a list does not.
        fold(
                registry,
                FunctionKind.AGGREGATE,
                "string_agg(text, text) text",
                call -> "list(" + call.sql().getFirst(),
                (call, list) -> "list_aggr(" + list + ", 'string_agg', "
                        + Literals.text(Scalars.isNull(call.argument(1)) ? "" : call.text(1)) + ")");
        orderedSets(registry);
        for (String signature : List.of(
                "row_number,rank,dense_rank() int8",
                "percent_rank,cume_dist() float8",
                "ntile(int4) int4",
                "lag,lead,first_value,last_value(element) $0",
                "lag,lead(element, int4) $0",
                "lag,lead(element, int4, element) $0")) {
            fold(registry, FunctionKind.WINDOW, signature, AggregateFunctions::sameCall);
        }
        fold(registry, FunctionKind.WINDOW, "nth_value(element, int4) $0", AggregateFunctions::nthValue);
    }

    /** Given an infinity, DuckDB's variances fail, or are 0 if it is alone. */
    private static String ofFinite(Invocation call) {
        return call.name() + "(" + finite(call);
    }

    private static String finite(Invocation call) {
        return call.fill("CASE WHEN NOT isfinite({0}) THEN 0 ELSE {0} END");
    }

    private static String unlessInfinite(Invocation call, String whole) {
        String clauses =
                whole.substring(whole.indexOf(finite(call)) + finite(call).length());
        return "(" + whole + " + CASE WHEN bool_and(isfinite(" + call.sql().getFirst() + ")" + clauses
                + " THEN 0 ELSE CAST('nan' AS DOUBLE) END)";
    }

    private static String nthValue(Invocation call) {
        String place = "CASE WHEN {0} <= 0 THEN "
                + Template.error("22016", "argument of nth_value must be greater than zero") + " ELSE {0} END";
        return "nth_value(" + call.sql().getFirst() + ", "
                + Template.fill(place, call.sql().getLast());
    }

    private static void sums(Registry registry) {
        for (String signature : List.of(
                "sum(T) int8 T=int2|int4", "sum(T) T" + FLOATS, "avg(T) numeric" + EXACT, "avg(T) float8" + FLOATS)) {
            fold(registry, FunctionKind.AGGREGATE, signature, AggregateFunctions::sameCall);
        }
        registry.add(
                "sum(T) numeric T=int8|numeric",
                arguments -> {
                    SqlType addend = arguments.getFirst().type();
                    return addend.isFloatingNumeric() ? addend : SqlType.numeric(SqlType.MAX_DIGITS, addend.scale());
                },
                new Folded(FunctionKind.AGGREGATE, AggregateFunctions::sameCall, (_, whole) -> whole));
    }

    /** The values are the last argument here, and are printed by the caller in {@code WITHIN GROUP}. */
    private static void orderedSets(Registry registry) {
        for (String signature : List.of(
                "percentile_cont(float8, float8) float8",
                "percentile_cont(_float8, float8) _float8",
                "percentile_cont(float8, interval) interval",
                "percentile_disc(float8, element) $1",
                "percentile_disc(_float8, element) $1[]")) {
            fold(
                    registry,
                    FunctionKind.ORDERED_SET,
                    signature,
                    call -> call.name() + "(" + call.printer().apply(call.argument(0)));
        }
        fold(registry, FunctionKind.ORDERED_SET, "mode(element) $0", _ -> "mode(");
    }

    private static void fold(
            Registry registry, FunctionKind kind, String signature, Function<Invocation, String> call) {
        fold(registry, kind, signature, call, (_, whole) -> whole);
    }

    private static void fold(
            Registry registry,
            FunctionKind kind,
            String signature,
            Function<Invocation, String> call,
            BiFunction<Invocation, String, String> finish) {
        registry.add(signature, null, new Folded(kind, call, finish));
    }

    private static String sameCall(Invocation call) {
        return call.name() + "(" + call.join(", ");
    }
}
