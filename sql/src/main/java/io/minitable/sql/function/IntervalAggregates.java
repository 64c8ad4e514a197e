package io.minitable.sql.function;

import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Sums and averages of intervals, which DuckDB lacks, from aggregates of their parts. */
public final class IntervalAggregates {
    private IntervalAggregates() {}

    static void register(Registry registry) {
        registry.define("months part(interval) int4", TimeFunctions.MONTHS);
        registry.define("days part(interval) int4", "day({0})");
        registry.define(
                "micros part(interval) int8", "hour({0}) * 3600000000 + minute({0}) * 60000000 + microsecond({0})");
        registry.define(
                "interval of(int8, int8, numeric) interval",
                "(to_months(CAST({0} AS INTEGER)) + to_days(CAST({1} AS INTEGER)) + to_microseconds(CAST({2} AS BIGINT)))");
    }

    public static boolean covers(String name, List<Scalar> arguments) {
        return arguments.size() == 1
                && name.matches("sum|avg")
                && arguments.getLast().type().is(PgType.INTERVAL);
    }

    /** {@code fold} makes an aggregate with the clauses of the one that was written. */
    public static Scalar fromNumbers(
            String name, List<Scalar> arguments, BiFunction<String, List<Scalar>, Scalar> fold) {
        Scalar interval = arguments.getLast();
        Scalar sum = Scalars.call(
                "interval of",
                Stream.of("months part", "days part", "micros part")
                        .map(part -> fold.apply("sum", List.of(Scalars.call(part, interval))))
                        .toArray(Scalar[]::new));
        return name.equals("sum")
                ? sum
                : Scalars.call(
                        "/",
                        sum,
                        Scalars.call("nullif", fold.apply("count", arguments), new Constant(0L, SqlType.BIGINT)));
    }
}
