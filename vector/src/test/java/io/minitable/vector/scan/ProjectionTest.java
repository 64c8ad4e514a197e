package io.minitable.vector.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.duckdb.Engine;
import io.minitable.duckdb.EngineSession;
import io.minitable.duckdb.emit.DuckDbSql;
import io.minitable.sql.compute.Bodies;
import io.minitable.sql.function.Builtin;
import io.minitable.sql.function.Builtins;
import io.minitable.sql.function.FinalFunction;
import io.minitable.sql.function.Overload;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.Coercions;
import io.minitable.types.SqlType;
import io.minitable.types.value.Interval;
import io.minitable.types.value.PgType;
import io.minitable.types.value.ValueOrder;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.ColumnAppender;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares expressions over pages with DuckDB: their values, and the SQLSTATEs of their failures. */
class ProjectionTest {
    private static final int ROWS = 80;
    private static final String FIELDS =
            "epoch|second|milliseconds|microsecond|minute|hour|day|dow|isodow|doy|week|month|quarter|year|isoyear|decade|century|millennium";

    /** The texts that a function takes only as constants. */
    private static final Map<String, String> WORDS = Map.of(
            "extract",
            FIELDS,
            "date_trunc",
            FIELDS,
            "to local",
            "Europe/Berlin",
            "to instant",
            "Europe/Berlin",
            "calendar generate_series",
            "Europe/Berlin",
            "layout to_timestamp",
            "YYYY-MM-DD|YYYY-MM-DD HH24:MI:SS.MS",
            "to_char",
            "HH24:MI:SS|DD hh24|999|FM999,990.00|9,999.99|FM99.99|0000|S99D0|$999.9PR|FM999MI\" x\"|990.0%",
            "zoned to_char",
            "YYYY-MM-DD HH24:MI:SS.MS|FMDay, FMDDth Month YY|dy MON DAY hh12 am US|IYYY-\"W\"IW ID D DDD WW W Q FF2 MMTH");

    private static Engine engine;
    private static EngineSession session;

    @BeforeAll
    static void open(@TempDir Path folder) {
        engine = Engine.open(folder, 512 << 20, 1);
        session = engine.session();
    }

    @AfterAll
    static void close() {
        session.close();
        engine.close();
    }

    /** Rows of constants, whose columns are the variables with their positions as ids. */
    private record Table(List<Variable> variables, List<List<Scalar>> rows) {
        static Table of(List<SqlType> types, int rowCount, Random random) {
            return new Table(
                    IntStream.range(0, types.size())
                            .mapToObj(i -> new Variable(i, "v", types.get(i)))
                            .toList(),
                    Stream.generate(() -> types.stream()
                                    .<Scalar>map(type -> TrickyValues.orNull(type, random))
                                    .toList())
                            .limit(rowCount)
                            .toList());
        }

        Projection.Inputs inputs() {
            List<Column> columns = variables.stream()
                    .map(variable -> {
                        var column = new ColumnAppender(variable.type(), rows.size());
                        rows.forEach(row -> column.add(((Constant) row.get(variable.id())).value()));
                        return column.finish();
                    })
                    .toList();
            return scalar -> columns.get(((Variable) scalar).id());
        }

        List<Object> inDuckDb(Scalar scalar, int... chosen) {
            var values = new Relation.Values(
                    variables, IntStream.of(chosen).mapToObj(rows::get).toList());
            String sql =
                    "SELECT " + DuckDbSql.scalar(scalar, DuckDbSql::name) + " FROM (" + DuckDbSql.query(values) + ")";
            return session.queryAll(sql).stream().map(row -> row[0]).toList();
        }
    }

    @TestFactory
    Stream<DynamicTest> everyJavaBodyAgreesWithItsSql() {
        return Builtins.all().stream()
                .filter(function -> !function.name().startsWith("plan ")
                        && !function.name().endsWith("offset text")
                        && !function.overload().parameters().isEmpty())
                .map(function -> DynamicTest.dynamicTest(
                        function + " " + function.overload().parameters(), () -> {
                            var random = new Random(function.hashCode());
                            boolean isVaried = function.overload().parameters().stream()
                                    .anyMatch(each -> each.kind() == PgType.NUMERIC || each.kind() == PgType.UNKNOWN);
                            for (int i = 0; i < (WORDS.containsKey(function.name()) ? 30 : isVaried ? 12 : 2); i++) {
                                checkCall(function, random);
                            }
                        }));
    }

    private static void checkCall(Builtin function, Random random) {
        SqlType element = pick(TrickyValues.TYPES, random);
        List<SqlType> types = new ArrayList<>();
        for (Overload.Parameter parameter : function.overload().parameters()) {
            types.add(
                    switch (parameter.shape()) {
                        case EXACT ->
                            parameter.kind() == PgType.NUMERIC
                                    ? pick(TrickyValues.NUMERICS, random)
                                    : SqlType.of(parameter.kind());
                        case ARRAY -> element.array();
                        default -> element;
                    });
        }
        if (function.overload().variadic()) {
            types.add(types.getLast());
        }
        List<Scalar> arguments = new ArrayList<>();
        for (SqlType type : types) {
            boolean isConstant = (!arguments.isEmpty() && random.nextInt(4) == 0)
                    || (function.isNamed("date_bin") && arguments.isEmpty());
            arguments.add(
                    type.is(PgType.TEXT)
                                    && WORDS.containsKey(function.name())
                                    && !(function.name().startsWith("layout") && arguments.isEmpty())
                            ? Constant.text(TrickyValues.oneOf(WORDS.get(function.name()), random))
                            : type.is(PgType.INT4) && function.name().matches("round.*|trunc")
                                    ? Scalars.integer(random.nextInt(-1, 4))
                                    : isConstant && TrickyValues.TYPES.contains(type)
                                            ? TrickyValues.any(type, random)
                                            : new Variable(arguments.size(), "v", type));
        }
        var call = new Call(function, arguments, function.result().apply(arguments));
        if (function.inJava(call) != null
                && !types.contains(SqlType.INTERVAL.array())
                && !call.type().is(PgType.INTERVAL_ARRAY)) {
            check(call, Table.of(types, ROWS, random));
        }
    }

    @TestFactory
    Stream<DynamicTest> everyCastAgreesWithItsSql() {
        return TrickyValues.TYPES.stream()
                .flatMap(from -> TrickyValues.TYPES.stream()
                        .filter(to -> Coercions.allows(Coercions.Context.EXPLICIT, from.kind(), to.kind())
                                && !from.equals(to))
                        .flatMap(to -> {
                            var value = new Variable(0, "v", from);
                            return Stream.of(
                                    new Cast(value, to),
                                    FinalFunction.STORED.call(to, value),
                                    FinalFunction.STORED_OR_NULL.call(to, value));
                        }))
                .filter(Projection::isComputable)
                .map(cast -> DynamicTest.dynamicTest(
                        cast.toString(),
                        () -> check(
                                cast,
                                Table.of(List.of(cast.children().getFirst().type()), ROWS, new Random(1)))));
    }

    @TestFactory
    Stream<DynamicTest> theFunctionsOfRewritesAgreeWithTheirSql() {
        Table table = Table.of(
                List.of(SqlType.numeric(10, 2), SqlType.SMALLINT, SqlType.BOOLEAN, SqlType.DOUBLE),
                ROWS,
                new Random(1));
        Scalar price = table.variables.getFirst();
        Scalar count = new Cast(table.variables.get(1), SqlType.BIGINT);
        Scalar real = Reals.of(price);
        return Stream.of(
                        Numbers.scaled(Numbers.orZero(count), BigDecimal.TEN),
                        Numbers.stored(Numbers.scaled(price, new BigDecimal("33.5")), price.type()),
                        Numbers.onlyIf(table.variables.get(2), Reals.over(price, count)),
                        Numbers.finiteUnless(table.variables.getLast(), count),
                        Reals.minus(Reals.squared(price), Reals.times(count, price)),
                        FinalFunction.AT_MOST.call(
                                SqlType.BIGINT, count, Numbers.stored(price, SqlType.BIGINT), Numbers.whole(3)),
                        FinalFunction.SAME.call(
                                SqlType.BOOLEAN,
                                Numbers.indicator(table.variables.get(2)),
                                Numbers.stored(count, SqlType.INTEGER)),
                        PlanFunction.SIZE_POWER.call(SqlType.DOUBLE, real, Numbers.real(0.5)),
                        PlanFunction.OUTER_EDGE.call(SqlType.DOUBLE, real, Scalars.integer(4)),
                        PlanFunction.FINGERPRINT.call(SqlType.BIGINT, count),
                        PlanFunction.POWER.call(SqlType.DOUBLE, real, Numbers.real(3)),
                        PlanFunction.ROUNDING_GAP.call(SqlType.DOUBLE, real, Scalars.integer(1)),
                        PlanFunction.BUCKET_GAP.call(
                                SqlType.DOUBLE, real, Reals.ZERO, Numbers.real(8), Numbers.real(4)))
                .map(call -> DynamicTest.dynamicTest(call.toString(), () -> check(call, table)));
    }

    @TestFactory
    Stream<DynamicTest> patternsAndJsonAgreeWithTheirSql() {
        var text = new Variable(0, "v", SqlType.TEXT);
        Table table = new Table(
                List.of(text),
                Stream.of("{\"a\": {\"b\": 1e2}}", "[\"a\"]", "\"" + "Éa".repeat(2000) + "\"", "{}", null)
                        .map(value -> List.<Scalar>of(new Constant(value, SqlType.TEXT)))
                        .toList());
        Scalar json = new Cast(text, SqlType.of(PgType.JSONB));
        return Stream.of(
                        Scalars.call("~~*", text, Constant.text("%é_%")),
                        Scalars.call("regexp_match", text, Constant.text("(x)?(a.)")),
                        Scalars.call("->>", Scalars.call("->", json, Constant.text("a")), Constant.text("b")),
                        Scalars.call("?", json, Constant.text("a")))
                .map(call -> DynamicTest.dynamicTest(
                        call.toString(), () -> assertThat(check(call, table)).noneMatch(Exception.class::isInstance)));
    }

    @Test
    void aPatternWithALargeAutomatonIsLeftToDuckDb() {
        var text = new Variable(0, "v", SqlType.TEXT);

        assertThat(Projection.isComputable(Scalars.call("~", text, Constant.text("a.{2}b"))))
                .isTrue();
        assertThat(Projection.isComputable(Scalars.call("~", text, Constant.text("a.{7}b"))))
                .isFalse();
    }

    @Test
    void aTextThatDoublesAtEachLevelIsLeftToDuckDb() {
        Table table = new Table(List.of(new Variable(0, "v", SqlType.TEXT)), List.of(List.of(Constant.text("a"))));
        Scalar text = Stream.<Scalar>iterate(table.variables.getFirst(), half -> Scalars.call("||", half, half))
                .skip(40)
                .findFirst()
                .orElseThrow();

        assertThatThrownBy(() -> Projection.of(List.of(text)).evaluate(table.inputs(), Bitmaps.all(1)))
                .isInstanceOf(Unsupported.class);
    }

    /** Later expressions reuse earlier ones, in branches too, and a few rows of the second batch outgrow a long. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void sharedPartsGiveWhatEachRowGivesAlone(int seed) {
        var random = new Random(seed);
        SqlType wide = SqlType.numeric(38, 0);
        Table table = Table.of(List.of(wide, wide, SqlType.INTEGER, SqlType.TEXT), ROWS, random);
        Scalar text = table.variables.getLast();
        List<Scalar> numbers = new ArrayList<>(table.variables.subList(0, 2));
        numbers.add(new Cast(table.variables.get(2), wide));
        while (numbers.size() < 16) {
            Scalar one = pick(numbers, random);
            Scalar other = pick(numbers, random);
            Scalar label = Scalars.call("case", Scalars.call("<", one, other), Scalars.cast(one, SqlType.TEXT), text);
            numbers.add(Scalars.cast(
                    switch (random.nextInt(6)) {
                        case 0 -> Scalars.call(TrickyValues.oneOf("+|-|*|%", random), one, other);
                        case 1 -> Scalars.call(TrickyValues.oneOf("coalesce|nullif|least", random), one, other);
                        case 2 ->
                            Scalars.call("length", Scalars.call("||", label, Scalars.call("coalesce", text, label)));
                        case 3 ->
                            Scalars.call(
                                    "case",
                                    Scalars.compare("<>", other, Scalars.integer(0)),
                                    Scalars.call("round", Scalars.call("/", one, other)),
                                    one);
                        default -> Scalars.call("case", Scalars.call(">", one, pick(numbers, random)), other, one);
                    },
                    wide));
        }
        long[] sound = Bitmaps.all(ROWS);
        List<Object[]> alone =
                numbers.stream().map(number -> check(number, table)).toList();
        alone.forEach(outcomes -> IntStream.range(0, ROWS)
                .filter(row -> outcomes[row] instanceof Exception)
                .forEach(row -> Bitmaps.clear(sound, row)));
        int[] usable = Bitmaps.rows(sound);
        int[] copied = IntStream.range(0, 3000)
                .map(i -> usable[i < 1500 ? 0 : random.nextInt(usable.length)])
                .toArray();
        long[] wanted = Bitmaps.all(copied.length);
        random.ints(300, 1100, copied.length).forEach(row -> Bitmaps.clear(wanted, row));
        Projection.Inputs many = new Table(
                        table.variables,
                        IntStream.of(copied).mapToObj(table.rows::get).toList())
                .inputs();

        List<Column> together =
                Projection.of(numbers.reversed()).evaluate(many, wanted).reversed();
        int[] rows = Bitmaps.rows(wanted);

        for (int i = 0; i < rows.length; i++) {
            for (int number = 0; number < numbers.size(); number++) {
                assertThat(together.get(number).get(i)).isEqualTo(alone.get(number)[copied[rows[i]]]);
            }
        }
    }

    @Test
    void anExpressionThatDoublesAtEachLevelIsComputedOnce() {
        Table table = new Table(
                List.of(new Variable(0, "v", SqlType.BIGINT)), List.of(List.of(new Constant(1L, SqlType.BIGINT))));
        Scalar sum = table.variables.getFirst();
        for (int level = 0; level < 60; level++) {
            sum = Scalars.call("+", sum, sum);
        }

        assertThat(Projection.of(List.of(sum))
                        .evaluate(table.inputs(), Bitmaps.all(1))
                        .getFirst()
                        .get(0))
                .isEqualTo(1L << 60);
    }

    /** Gives the value or the failure of each row. */
    private static Object[] check(Scalar scalar, Table table) {
        Projection.Inputs inputs = table.inputs();
        Object[] outcomes = new Object[table.rows.size()];
        Set<SqlState> states = new HashSet<>();
        long[] sound = Bitmaps.none(outcomes.length);
        for (int i = 0; i < outcomes.length; i++) {
            int row = i;
            long[] only = Bitmaps.none(outcomes.length);
            Bitmaps.set(only, row);
            try {
                outcomes[row] = Projection.of(List.of(scalar))
                        .evaluate(inputs, only)
                        .getFirst()
                        .get(0);
                Bitmaps.set(sound, row);
            } catch (Unsupported declined) {
                assertThat(declined.reason()).isEqualTo("a rare value");
                outcomes[row] = declined;
            } catch (MinitableException failure) {
                outcomes[row] = failure;
                if (states.add(failure.state())) {
                    assertThatThrownBy(
                                    () -> table.inDuckDb(scalar, row),
                                    "%s of %s: %s",
                                    scalar,
                                    table.rows.get(row),
                                    failure)
                            .matches(other -> ((MinitableException) other).is(failure.state()));
                }
            }
        }
        int[] rows = Bitmaps.rows(sound);
        List<Object> expected = rows.length == 0 ? List.of() : inDuckDb(scalar, table, rows);
        Column together = Projection.of(List.of(scalar)).evaluate(inputs, sound).getFirst();
        for (int i = 0; i < rows.length; i++) {
            assertThat(together.get(i)).isEqualTo(outcomes[rows[i]]);
            if (!areAlike(
                    scalar,
                    Bodies.boxed(together.get(i), together.type()),
                    Bodies.boxed(expected.get(i), together.type()))) {
                throw new AssertionError("%s, not %s: %s of %s"
                        .formatted(together.get(i), expected.get(i), table.rows.get(rows[i]), scalar));
            }
        }
        return outcomes;
    }

    /** If DuckDB fails, this finds the row. */
    private static List<Object> inDuckDb(Scalar scalar, Table table, int... rows) {
        try {
            return table.inDuckDb(scalar, rows);
        } catch (MinitableException failure) {
            return rows.length == 1
                    ? List.of(failure)
                    : IntStream.of(rows)
                            .mapToObj(row -> inDuckDb(scalar, table, row).getFirst())
                            .toList();
        }
    }

    /**
     * The libraries of the two differ in a float's last bit. Where only Java is like PostgreSQL, DuckDB checks some arguments even beside
     * a NULL, fails for NaN / 0 and for the size of the least bigint, and may choose the later of two equal intervals.
     */
    private static boolean areAlike(Scalar scalar, Object java, Object duckDb) {
        if (duckDb instanceof MinitableException) {
            return java == null || java.toString().matches("NaN|-8192 PB");
        } else if (java instanceof Interval
                && scalar instanceof Call call
                && call.name().matches("least|greatest")) {
            return ValueOrder.compare(java, duckDb) == 0;
        } else if (java instanceof Double one && duckDb instanceof Double other) {
            return one.equals(other) || Math.abs(one - other) <= 2 * Math.ulp(Math.min(Math.abs(one), Math.abs(other)));
        }
        return Objects.equals(java, duckDb);
    }

    private static <T> T pick(List<T> choices, Random random) {
        return choices.get(random.nextInt(choices.size()));
    }
}
