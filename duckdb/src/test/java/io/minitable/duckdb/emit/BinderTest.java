package io.minitable.duckdb.emit;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.sql.bind.BoundWrite;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.tree.Interrupts;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** What the comparison with PostgreSQL cannot see: inferred parameters, the shape of trees, and limits. */
class BinderTest {
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
      select $1, $2::date;                                          TEXT DATE
      select 1 from t where id = $1 and at > $2 limit $3;           INT4 TIMESTAMPTZ INT8
      select 1 from t where $1 is null or price > $1;               NUMERIC
      select 1 from t where id = any($1) and name ~ $2;             INT4_ARRAY TEXT
      select 1 from t where id in ($1, $2) and at > now() - $3::interval; INT4 INT4 INTERVAL
      select date_trunc($1, at), round(price, $2), to_char(at, $3) from t; TEXT INT4 TEXT
      select percentile_cont($1) within group (order by id) from t tablesample bernoulli ($2); FLOAT8 NUMERIC
      select $1 union select id from t;                             INT4
      """)
    void infersTheTypesOfParameters(String sql, String types) {
        assertThat(OneTable.query(sql, Parameters.toDescribe(List.of())).parameterTypes())
                .map(PgType::name)
                .containsExactly(types.split(" "));
    }

    @Test
    void parametersOfAWriteTakeTheTypesOfTheirColumns() {
        BoundWrite write = OneTable.write(
                "insert into t (name, id) values ($1, $2) on conflict (id) do update set price = t.price + $3 returning $4",
                Parameters.toDescribe(List.of(PgType.UNKNOWN, PgType.INT8)));
        assertThat(write.parameterTypes()).containsExactly(PgType.VARCHAR, PgType.INT8, PgType.NUMERIC, PgType.TEXT);
    }

    @Test
    void bindingStopsWhenItsStatementIsCancelled() {
        String sql = "insert into t (id) values (0)" + ", (0)".repeat(10_000);
        MinitableException reason = SqlState.QUERY_CANCELED.error("too late");
        Runnable cancelled = () -> {
            throw reason;
        };

        assertThatThrownBy(() -> Interrupts.checking(cancelled, () -> OneTable.write(sql, Parameters.NONE)))
                .isSameAs(reason);
    }

    @Test
    void anInsertOfLiteralsIsAllConstantsWithDefaultsFilledIn() {
        var insert = (BoundWrite.Insert)
                OneTable.write("insert into t (at, id) values ('2024-07-01 12:00', 2.5)", Parameters.NONE)
                        .action();
        assertThat(insert.source().scalars())
                .map(value -> ((Constant) value).value())
                .containsExactly(3, null, Instant.parse("2024-07-01T10:00:00Z"), new BigDecimal("10.00"));
    }

    @Test
    void keysAndTimesAreComparedBareWithConstants() {
        BoundWrite write = OneTable.write(
                "delete from t where id = $1 and name = $2 and at > now() - interval '1 day'",
                new Parameters(List.of(PgType.INT8, PgType.TEXT), List.of(7L, "x")));
        List<Variable> columns = write.target().columns();
        assertThat(Scalars.conjuncts(((BoundWrite.Delete) write.action()).condition()))
                .map(Scalar::children)
                .containsExactly(
                        List.of(columns.get(0), Scalars.integer(7)),
                        List.of(columns.get(1), new Constant("x", SqlType.of(PgType.VARCHAR))),
                        // The night before was an hour short.
                        List.of(
                                columns.get(2),
                                new Constant(Instant.parse("2024-03-30T13:00:00Z"), SqlType.TIMESTAMPTZ)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
      insert into t (id) values (1) on conflict (id) do update set id = 2; 0A000
      update t set _commit_ts = 1;                                   0A000
      update t set price = name;                                     42804
      update t set price = sum(price);                               42803
      insert into t (id, price) values (1, 1e6);                     22003
      insert into t (id, id) values (1, 1);                          42701
      insert into t (id) values (1, 2);                              42601
      insert into t values (1) on conflict (name) do nothing;        42P10
      select $1;                                                     42P02
      select "to local"(at, 'UTC') from t;                           42883
      select current_setting('memory_limit');                        42883
      """)
    void refuses(String sql, String code) {
        assertFails(sql, code);
    }

    @Test
    void namesNeverReachDuckDb() {
        assertThat(OneTable.compile("select id as \"secret\"\"\" from t as \"secret\"")
                        .getFirst())
                .doesNotContain("secret");
    }

    static Stream<String> oversized() {
        return Stream.of(
                "select " + "(".repeat(100_000) + "1",
                "select " + "not ".repeat(100_000) + "true",
                "select id" + " + id".repeat(100_000) + " from t",
                "select 1" + "::text".repeat(100_000),
                "select 1" + " union select 1".repeat(100_000),
                "select 1 from t" + " cross join t".repeat(100_000),
                "select 1 from (select)" + ", (select)".repeat(100_000),
                "select " + "(".repeat(60) + "true" + " between true and true)".repeat(60),
                "select " + "case ".repeat(60) + "id" + " when 1 then 1 when 2 then 2 end".repeat(60) + " from t",
                "select 1 from t group by cube (id" + ", id".repeat(40) + ")",
                "select sum(id) over a from t window a as (b), b as (a)",
                IntStream.range(1, 60)
                        .mapToObj(n -> "c%d as (select 1 from c%d a, c%d b)".formatted(n, n - 1, n - 1))
                        .collect(joining(", ", "with c0 as (select 1), ", " select 1 from c59")));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("oversized")
    void refusesATreeThatIsTooDeepOrLarge(String sql) {
        assertFails(sql, "54001");
    }

    @Test
    void limitsLieAboveWhatToolsGenerate() {
        assertThatCode(() -> OneTable.compile(
                        "select 1 from t where id in (0" + ", 1".repeat(60_000) + ")" + " or id = 2".repeat(5_000)
                                + "; insert into t values (0, 'a')" + ", (1, 'b')".repeat(50_000)
                                + "; select 1" + " union all select 1".repeat(150)
                                + "; select " + "upper(".repeat(150) + "name" + ")".repeat(150) + " from t"))
                .doesNotThrowAnyException();
    }

    private static void assertFails(String sql, String code) {
        assertThatThrownBy(() -> OneTable.compile(sql))
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        error -> assertThat(error.state().code()).isEqualTo(code));
    }

    @Test
    void conditionsOnQuotientsCannotDoubleTheStatementWithoutEnd() {
        String value = "price / 3";
        for (int depth = 0; depth < 40; depth++) {
            value = "(case when " + value + " > 1 then price / 7 else 1 end)";
        }
        String sql = "select " + value + " from t";
        assertThatThrownBy(() -> OneTable.compile(sql)).hasMessageContaining("too complex");
    }
}
