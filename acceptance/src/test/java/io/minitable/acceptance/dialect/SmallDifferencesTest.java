package io.minitable.acceptance.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Asks a cluster and a real PostgreSQL about equal parameters, long names and the edges of floats and times. */
class SmallDifferencesTest extends BesidePostgres {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a + $1, a + $2, count(*) FROM %s GROUP BY ROLLUP (a + $1, a + $2)",
                "SELECT (t.a + $2) * 2, grouping(a + $1, t.a + $2) FROM %s WHERE a + $2 > 0 GROUP BY CUBE (a + $1, a + $2)",
                "SELECT a + $1 x, a + $2 y FROM %s GROUP BY GROUPING SETS (1, y) HAVING a + $2 IS NULL",
                "SELECT a + $1, a + 1, a + $2 FROM %s GROUP BY ROLLUP (a, a + 1)",
                "SELECT a / ($1 * 7.0), a / ($2 * 7.0) FROM %s GROUP BY ROLLUP (a / ($1 * 7.0), a / ($2 * 7.0))",
                "SELECT a IN ($1, 3), a IN ($2, 3), left(a::text, $1), left(a::text, $2) FROM %s GROUP BY CUBE (1, 2, 3, 4)",
                "SELECT (ARRAY[a, 5])[$1], (ARRAY[a, 5])[$2], to_jsonb(ARRAY[a, a]) -> $1, to_jsonb(ARRAY[a, a]) -> $2,"
                        + " a BETWEEN $1 AND 2, a BETWEEN $2 AND 2"
                        + " FROM %s GROUP BY ROLLUP (1, 2, 3, 4, 5, 6)",
                "SELECT $1, $2, 1, count(*) FROM %s GROUP BY ROLLUP ($1, $2)",
                "SELECT CASE WHEN $1 = $2 THEN a END, a FROM %s GROUP BY ROLLUP (CASE WHEN $1 = $2 THEN a END, a)",
                "SELECT round(a / 3.0, $1), round(a / 3.0, $2), sum(a * $1), sum(a * $2) FROM %s"
                        + " GROUP BY ROLLUP (round(a / 3.0, $1), round(a / 3.0, $2))"
            })
    void parametersWithEqualValuesAreSeparateKeys(String query) throws SQLException {
        try (Pair pair = connect();
                Statement postgres = pair.expected().createStatement()) {
            // A plan for given values confuses some of these keys in PostgreSQL too.
            postgres.execute("SET plan_cache_mode = force_generic_plan");
            pair.run("PREPARE twins (integer, integer) AS " + query.formatted("generate_series(1, 3) t (a)"));
            assertThat(Answer.of(pair.expected(), "EXECUTE twins (1, 1)").rows())
                    .isNotEmpty();
            assertThat(pair.differences("EXECUTE twins (1, 1)")).isEmpty();
        }
    }

    @Test
    void anAggregateTakesACorrelatedAggregateBesideAnUnusedCount() throws SQLException {
        try (Pair pair = connect()) {
            assertThat(pair.differences("""
                            SELECT i, (SELECT max(s) FROM (SELECT sum(x) s, count(*) n
                                FROM (VALUES (1, 10), (1, 20), (2, 5)) v (k, x) WHERE k = i) totals)
                            FROM generate_series(1, 3) i""")).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT repeat('x', n)::name, (repeat('x', n) || 'é€😀é')::name FROM generate_series(0, 70) n",
                "SELECT '%1$s'::name, '%1$s'::text::name, '{%1$s}'::name[], NULL::text::name",
                "SELECT ARRAY['%1$s' || n, NULL]::name[], ('{%1$s' || n || '}')::name[] FROM generate_series(1, 2) n",
                "SELECT v::name FROM (VALUES ('%1$s'), ('short')) t (v)"
            })
    void aNameIsCutTo63Bytes(String query) throws SQLException {
        try (Pair pair = connect()) {
            assertThat(pair.differences(query.formatted("é".repeat(40)))).isEmpty();
        }
    }

    @Test
    void aFloatIsNotSentAsTheMiddleBetweenItAndItsNeighbour() throws SQLException {
        String query = "SELECT (m || 'e' || e)::float8, (m || 'e' || e)::float4, (-m || 'e' || e)::float8"
                + " FROM generate_series(1, 300) m, generate_series(5, 30) e ORDER BY m, e";
        try (Pair pair = connect()) {
            assertThat(Answer.of(pair.actual(), query).rows())
                    .containsExactlyElementsOf(Answer.of(pair.expected(), query).rows());
        }
    }

    @Test
    void theEndOfTheDayIsRefusedAsATime() throws SQLException {
        try (Pair pair = connect()) {
            assertThat(List.of("SELECT '24:00'::time", "SELECT (h || ':00')::time FROM generate_series(23, 24) h"))
                    .allSatisfy(query ->
                            assertThat(Answer.of(pair.actual(), query).state()).isEqualTo("0A000"));
            assertThat(pair.differences("SELECT (h || ':59:59')::time FROM generate_series(0, 23) h"))
                    .isEmpty();
        }
    }
}
