package io.minitable.vector.scan;

import static io.minitable.sql.function.Scalars.call;
import static io.minitable.sql.function.Scalars.cast;
import static io.minitable.vector.scan.RandomTable.column;

import io.minitable.core.ColumnType;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.fragment.PartialAggregate.Function;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.types.value.Interval;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Expressions over a {@link RandomTable}, of the kinds that the executor has kernels for. */
final class RandomScalars {
    private static final List<String> COMPARISONS = List.of("=", "<>", "<", "<=", ">", ">=");
    private static final List<String> ZONES =
            List.of("America/New_York", "Asia/Kolkata", "Australia/Lord_Howe", "Europe/Berlin");

    private final Random random;
    private final RandomTable table;

    RandomScalars(Random random, RandomTable table) {
        this.random = random;
        this.table = table;
    }

    @SafeVarargs
    final <T> T oneOf(T... options) {
        return options[random.nextInt(options.length)];
    }

    private <T> T oneIn(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }

    /** Any but the last, which is only aggregated. */
    Variable anyColumn() {
        return column(
                oneIn(RandomTable.SCHEMA.columns().subList(0, column("huge").id()))
                        .name());
    }

    Constant constantFor(Variable column) {
        ColumnType type = RandomTable.SCHEMA.columns().get(column.id()).type();
        return new Constant(
                random.nextInt(20) == 0
                        ? null
                        : table.value(type, random.nextInt(RandomTable.WILDEST + 1), oneOf(3, 200, 30_000)),
                column.type());
    }

    /** A condition that cannot fail. */
    Scalar condition(int depth) {
        Variable column = anyColumn();
        boolean ordered = Domain.of(column).isNumber();
        return switch (random.nextInt(depth == 0 ? 6 : 11)) {
            case 0, 1 -> call(ordered ? oneIn(COMPARISONS) : oneOf("=", "<>"), column, constantFor(column));
            case 2 -> call(ordered ? oneIn(COMPARISONS) : "=", constantFor(column), column);
            case 3 ->
                call(
                        "in",
                        Stream.concat(
                                        Stream.of(column),
                                        Stream.generate(() -> constantFor(column))
                                                .limit(oneOf(2, 5, 30)))
                                .toArray(Scalar[]::new));
            case 4 -> call("is null", column);
            case 5 -> random.nextBoolean() ? column("flag") : call("is distinct from", column, constantFor(column));
            case 6, 7 -> call(oneOf("and", "or", "or"), condition(depth - 1), condition(depth - 1));
            case 8 -> call("not", condition(depth - 1));
            case 9 -> call(oneOf("is true", "is false", "is null"), condition(depth - 1));
            default ->
                oneOf(
                        call(oneIn(COMPARISONS), cast(column("small"), SqlType.INTEGER), column("whole")),
                        call(oneIn(COMPARISONS), cast(column("single"), SqlType.DOUBLE), column("measure")));
        };
    }

    /** A key or an argument that cannot fail. */
    Scalar harmless() {
        Variable column = anyColumn();
        return switch (random.nextInt(9)) {
            case 0 -> call("coalesce", column, constantFor(column));
            case 1 -> call("case", condition(1), column, condition(0), constantFor(column), constantFor(column));
            case 2 -> condition(1);
            case 3 -> ofTime();
            case 4 -> call("/", column(oneOf("small", "whole", "big")), Scalars.integer(50));
            default -> column;
        };
    }

    /** Any expression, which may fail for some rows. */
    Scalar any() {
        return switch (random.nextInt(8)) {
            case 0, 1 -> ofTime();
            case 2 -> {
                Scalar left = number(1);
                SqlType type = left.type().isFloatingNumeric() ? SqlType.DOUBLE : left.type();
                // DuckDB would move a constant across the comparison, and so miss an overflow.
                yield call(
                        oneIn(COMPARISONS),
                        call("coalesce", cast(left, type), new Constant(null, type)),
                        cast(Scalars.integer(oneOf(0, 1, 50)), type));
            }
            case 3 -> {
                Scalar divisor = column(oneOf("small", "whole", "big"));
                Scalar guard = call(">", divisor, cast(Scalars.integer(0), divisor.type()));
                Scalar quotient = call("/", column("big"), divisor);
                yield call("case", guard, quotient, new Constant(null, quotient.type()));
            }
            default -> number(2);
        };
    }

    private Scalar number(int depth) {
        if (depth == 0) {
            return column(oneOf("small", "whole", "big", "price", "wide", "single", "measure"));
        }
        Scalar left = number(random.nextInt(depth));
        Scalar constant = oneOf(
                Scalars.integer(oneOf(0, 1, -1, 7, 100, -1000)),
                Scalars.constant(new BigDecimal(oneOf("0.5", "60.0", "-1.25")), SqlType.FLOATING_NUMERIC));
        boolean exact = Domain.of(left) == Domain.INTEGER;
        if (left.type().isFloatingNumeric()) {
            return call(oneOf("+", "*", "/"), left, constant);
        }
        return switch (random.nextInt(9)) {
            case 0, 1 -> call(oneOf("+", "-", "*", "/"), left, number(0));
            case 2 -> call(oneOf("+", "-", "*", "/"), left, constant);
            case 3 -> call(oneOf("+", "-", "*", "/"), constant, left);
            case 4 -> call(oneOf("-", "abs", "floor", "ceil", "round"), left);
            case 5 ->
                cast(
                        left,
                        oneOf(
                                SqlType.SMALLINT,
                                SqlType.INTEGER,
                                SqlType.BIGINT,
                                SqlType.DOUBLE,
                                exact ? SqlType.numeric(8, 1) : SqlType.DOUBLE));
            case 6 ->
                call(
                        oneOf("floor", "ceil", "trunc", "round"),
                        call("/", column("price"), Scalars.integer(oneOf(1, 4, 250))));
            case 7 ->
                exact
                        ? call("%", left, Scalars.integer(oneOf(0, 7, -1000)))
                        : call("nullif", left, cast(Scalars.integer(1), left.type()));
            default ->
                oneOf(
                        call(oneOf("least", "greatest"), cast(column("small"), SqlType.INTEGER), column("whole")),
                        call(oneOf("least", "greatest"), cast(column("single"), SqlType.DOUBLE), column("measure")),
                        call(oneOf("round", "trunc"), column("price"), Scalars.integer(oneOf(0, 1, 5))),
                        call(
                                "width_bucket",
                                cast(left, SqlType.DOUBLE),
                                new Constant(oneOf(-3.0, 90.0), SqlType.DOUBLE),
                                new Constant(50.0, SqlType.DOUBLE),
                                Scalars.integer(7)),
                        PlanFunction.VALUE_BUCKET.call(SqlType.BIGINT, left, Scalars.integer(oneOf(30, 45))));
        };
    }

    private Scalar ofTime() {
        Constant zone = Constant.text(oneIn(ZONES));
        Scalar time = oneOf(
                column("local"),
                column("at"),
                call("timezone", zone, column("at")),
                call("timezone", zone, column("local")),
                cast(column("day"), SqlType.TIMESTAMP),
                call(oneOf("+", "-"), column("at"), new Constant(new Interval(0, 7, 1234), SqlType.INTERVAL)));
        Constant step = Scalars.integer(oneOf(10, 300, 86_400));
        Constant unit = Constant.text(oneOf("second", "minute", "hour", "day", "week", "month", "quarter", "year"));
        return switch (random.nextInt(8)) {
            case 0 -> call("date_trunc", unit, time);
            case 1 -> call("date_trunc", Constant.text(oneOf("day", "month")), column("at"), zone);
            case 2 -> call("*", call("floor", call("/", call("extract", Constant.text("epoch"), time), step)), step);
            case 3 ->
                call(
                        oneOf("extract", "date_part"),
                        Constant.text(oneOf(
                                "minute", "hour", "dow", "isodow", "day", "doy", "week", "month", "quarter", "year")),
                        time);
            case 4 -> cast(time, SqlType.DATE);
            case 5 ->
                call(
                        "date_bin",
                        new Constant(new Interval(0, oneOf(0, 3), 900_000_000), SqlType.INTERVAL),
                        column("at"),
                        new Constant(RandomTable.START.plusSeconds(77), SqlType.TIMESTAMPTZ));
            case 6 ->
                oneOf(
                        call(
                                "extract",
                                Constant.text("epoch"),
                                call("-", new Constant(RandomTable.START, SqlType.TIMESTAMPTZ), column("at"))),
                        call("extract", Constant.text("epoch"), column("day")),
                        call("-", column("day"), new Constant(LocalDate.of(2026, 4, 1), SqlType.DATE)),
                        call("+", column("day"), Scalars.integer(40)));
            default -> time;
        };
    }

    PartialAggregate aggregate() {
        Scalar filter = random.nextInt(3) == 0 ? condition(1) : null;
        Scalar number = column(oneOf("small", "whole", "big", "price", "wide", "single", "measure"));
        return switch (random.nextInt(9)) {
            case 8 ->
                new PartialAggregate(oneOf(Function.SUM, Function.MIN, Function.MAX), List.of(column("huge")), filter);
            case 0 -> new PartialAggregate(Function.COUNT, List.of(), filter);
            case 1 -> new PartialAggregate(Function.COUNT, List.of(oneOf(anyColumn(), number)), filter);
            case 2, 3 -> new PartialAggregate(Function.SUM, List.of(number), filter);
            case 4, 5 ->
                new PartialAggregate(oneOf(Function.MIN, Function.MAX), List.of(oneOf(anyColumn(), ofTime())), filter);
            case 6 ->
                new PartialAggregate(
                        Function.CO_MOMENT,
                        List.of(
                                cast(column("whole"), SqlType.DOUBLE),
                                cast(column(oneOf("whole", "small")), SqlType.DOUBLE)),
                        // Huge terms that cancel leave only the noise of their rounding.
                        call("<", column("wildness"), new Constant((short) RandomTable.WILDEST, SqlType.SMALLINT)));
            default ->
                new PartialAggregate(
                        Function.VALUE_COUNTS,
                        List.of(column(oneOf(
                                "flag", "small", "big", "price", "measure", "day", "local", "at", "coded", "plain",
                                "bytes", "token"))),
                        filter);
        };
    }
}
