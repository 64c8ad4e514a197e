package io.minitable.query.execute;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In the queries, {@code r} has the numbers from 1 on, and the hits of events are 0 to 6. */
class EndlessSourcesTest extends OnCrawlTables {
    private static final String[] SOURCES = {
        "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n > 0) ",
        "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) ",
        "WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 1 FROM r) ",
        "WITH RECURSIVE r (n, doc) AS (SELECT 1, '{}'::jsonb UNION SELECT n + 1, doc FROM r) ",
        "WITH r (n) AS (SELECT * FROM generate_series(1, 1000000000000)) "
    };

    @ParameterizedTest
    @Timeout(value = 3, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    @CsvSource(delimiter = '|', textBlock = """
            SELECT n + row_number() OVER () FROM r LIMIT 3                                       | 2 4 6
            SELECT lag(n) OVER () FROM r LIMIT 2 OFFSET 1                                        | 1 2
            SELECT sum(n) OVER (ROWS UNBOUNDED PRECEDING) FROM r LIMIT 3                         | 1 3 6
            SELECT (SELECT min(hits + n) FROM events WHERE site = n) FROM r LIMIT 3              | 1 2 3
            SELECT n FROM r WHERE n NOT IN (SELECT hits FROM events) LIMIT 1                     | 7
            SELECT n FROM r WHERE n NOT IN (SELECT hits FROM events) LIMIT 2 OFFSET 2            | 9 10
            SELECT n FROM r WHERE n < 9 AND n NOT IN (SELECT hits FROM events) LIMIT 2           | 7 8
            SELECT n + (random() > 2)::int FROM r WHERE n NOT IN (SELECT hits FROM events) LIMIT 1 | 7
            SELECT n FROM r WHERE NOT EXISTS (SELECT FROM events WHERE hits = n % 100) LIMIT 2   | 7 8
            SELECT n FROM r WHERE n IN (SELECT hits * 100 FROM events) LIMIT 3                   | 100 200 300
            SELECT n FROM (SELECT n, row_number() OVER () k FROM r) q WHERE k % 5 = 0 LIMIT 2    | 5 10
            SELECT m FROM r, LATERAL (SELECT min(site) m FROM events WHERE site > n) l LIMIT 2   | 2 3
            SELECT string_agg(n::text, ' ') FROM (SELECT n FROM r WHERE n % 2 = 0 LIMIT 3) q     | 2 4 6
            SELECT row_number() OVER () FROM (SELECT n FROM r LIMIT 2) q                         | 1 2
            SELECT (SELECT n FROM r WHERE n NOT IN (SELECT hits FROM events) LIMIT 1)            | 7
            SELECT (SELECT n FROM r WHERE n > a LIMIT 1) FROM (VALUES (1), (1200), (5)) v (a)    | 2 1201 6
            SELECT n FROM generate_series(3, 4) a, LATERAL (SELECT n FROM r WHERE n % a = 0 LIMIT 2 OFFSET 1) q | 6 9 8 12
            SELECT (SELECT n + a FROM r LIMIT 1 OFFSET 2) FROM generate_series(1, 2) a           | 4 5
            SELECT n FROM (SELECT 0 n UNION ALL SELECT n FROM r UNION ALL SELECT -1) q WHERE NOT EXISTS (SELECT FROM events WHERE hits = n % 100) LIMIT 2 | 7 8
            , h AS MATERIALIZED (SELECT DISTINCT hits FROM events) SELECT n FROM r WHERE n NOT IN (TABLE h) AND n - 2 NOT IN (TABLE h) LIMIT 1 | 9
            """)
    void aLimitEndsTheSourceAndTakesItsFirstRows(String query, String expected) {
        for (String source : SOURCES) {
            assertThat(firstColumn(source + query)).as(source).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 8)"
                        + " SELECT n FROM r WHERE n NOT IN (SELECT hits FROM events) LIMIT 3",
                "SELECT n FROM generate_series(1, 300000) n WHERE n - 6 IN (SELECT hits FROM events WHERE hits IN (1, 2)) LIMIT 3",
                "WITH RECURSIVE r (n, power) AS (SELECT 1, 1 UNION ALL SELECT n + 1, power * 4 FROM r WHERE power > 0)"
                        + " SELECT n FROM r WHERE n NOT IN (SELECT hits FROM events) LIMIT 2"
            })
    void aSourceMayEndOrFailAfterTheRowsThatAreTaken(String query) {
        assertThat(firstColumn(query)).isEqualTo("7 8");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UNION ALL", "UNION"})
    void aCorrelatedRecursionKeepsItsOrderBesideASubquery(String union) {
        assertThat(
                        firstColumn(
                                "SELECT ARRAY(WITH RECURSIVE r (n) AS (SELECT a " + union
                                        + " SELECT n - 1 FROM r WHERE n > 1)"
                                        + " SELECT n FROM r WHERE EXISTS (SELECT FROM events WHERE site = n)) FROM generate_series(3, 9, 3) a"))
                .as("the order of the rounds")
                .isEqualTo("[3, 2, 1] [6, 5, 4, 3, 2, 1] [9, 8, 7, 6, 5, 4, 3, 2, 1]");
    }

    /** The recursion fails after the rows that are taken. Each of its rounds has a row twice, as 1.0 equals 1. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT n FROM r LIMIT 5                                           | 1 2 3 4 5
            SELECT n * doc::int FROM r LIMIT 2 OFFSET 3                       | 4 5
            SELECT n FROM r WHERE n % 4 = 0 LIMIT 2                           | 4 8
            SELECT min(-n) FROM (TABLE r LIMIT 9) q GROUP BY n % 1, doc LIMIT 1 | -9
            """)
    void aLimitEndsAUnionOfRowsWithJsonb(String query, String expected) {
        assertThat(firstColumn(
                        "WITH RECURSIVE r (n, doc) AS (SELECT 1, '1'::jsonb UNION SELECT n + 1 + 0 / (500 - n), twin::jsonb"
                                + " FROM r, (VALUES ('1'), ('1.0')) v (twin)) " + query))
                .isEqualTo(expected);
    }

    @Test
    void aLimitEndsItBelowAUnionAll() {
        assertThat(firstColumn(
                        "WITH RECURSIVE r (n, doc) AS (SELECT 1, '1'::jsonb UNION SELECT n + 1 + 0 / (2000 - n), doc FROM r)"
                                + " SELECT n FROM r UNION ALL SELECT 0 LIMIT 3"))
                .isEqualTo("1 2 3");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "r (n) AS (SELECT 1 UNION ALL SELECT m FROM r, unnest(ARRAY[n + 1, n]) m)",
                "r (n, doc) AS (SELECT DISTINCT g, '1'::jsonb FROM generate_series(1, 999) g UNION SELECT n + 999, doc FROM r)"
            })
    void aLimitThatCannotEndARecursionInItsOrderIsRefused(String recursion) {
        assertThatThrownBy(() ->
                        firstColumn("WITH RECURSIVE " + recursion + " SELECT n FROM (VALUES (0), (1)) v, r LIMIT 4"))
                .hasMessageContaining("cannot end a recursion");
    }

    @Test
    void aLimitAboveAUnionKeepsTheOrderWithinRounds() {
        assertThat(firstColumn("WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT m FROM r, unnest(ARRAY[n + 1, n]) m)"
                        + " SELECT n FROM r UNION ALL SELECT 0 LIMIT 4"))
                .isEqualTo("1 2 1 3");
    }

    @Test
    void aLimitThatSomeOuterRowCannotFillReadsItsSourceToTheEndOrTheError() {
        String query = "SELECT (SELECT n FROM generate_series(1, 200000) n WHERE n + 0 / (%d - n) > a LIMIT 1)"
                + " FROM (VALUES (1), (199999), (200000)) v (a)";

        assertThat(firstColumn(query.formatted(0))).isEqualTo("2 200000 null");
        assertThatThrownBy(() -> firstColumn(query.formatted(1500))).hasMessageContaining("division by zero");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WITH r (n) AS (SELECT * FROM generate_series(1, 5000))",
                "WITH r (n) AS (SELECT * FROM generate_series(1, 300000))",
                "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 2500)"
            })
    void aLimitInsideCaseTakesTheFirstRow(String source) {
        assertThat(
                        firstColumn(
                                source
                                        + " SELECT CASE WHEN a < 1200 THEN (SELECT n FROM r WHERE n > a LIMIT 1) END FROM (VALUES (1), (9), (1001), (2400)) v (a)"))
                .isEqualTo("2 10 1002 null");
    }

    @Test
    void aRandomLimitThatItsGuessDoesNotFillIsRefused() {
        assertThatThrownBy(() -> firstColumn(
                        "SELECT n FROM generate_series(1, 1000000000000) n WHERE n < (SELECT random()) LIMIT 1"))
                .hasMessageContaining("must be filled from the first 10000000 rows");
    }

    @Test
    void aLimitEndsAUnionOfRandomRowsWithJsonb() {
        assertThat(
                        firstColumn(
                                "WITH RECURSIVE r (n, doc) AS (SELECT 1, '1'::jsonb"
                                        + " UNION SELECT n + 1 + 0 / (5000 - n) + (random() > 2)::int, doc FROM r) SELECT n FROM r LIMIT 1"))
                .isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1", "'1'::jsonb", "'a'::char(2)"})
    void aLimitAboveGroupsLeavesThemWhole(String other) {
        assertThat(
                        firstColumn(
                                "WITH RECURSIVE r (n, other) AS (SELECT 1, " + other
                                        + " UNION SELECT n + 1, other FROM r WHERE n < 50) SELECT min(-n) FROM r GROUP BY n / 99, other LIMIT 1"))
                .isEqualTo("-50");
    }

    /** The source fails long after the rows that are taken, which shows whether it was read on. */
    @Test
    void aLimitEndsASourceThatIsFilteredAtRandom() {
        assertThat(
                        firstColumn(
                                "SELECT n FROM generate_series(1, 3000000) n"
                                        + " WHERE n + 0 / (3000000 - n) + (random() > 2)::int NOT IN (SELECT hits FROM events) LIMIT 1"))
                .isEqualTo("7");
    }

    @Test
    void aLimitEndsASourceThatIsFilteredByAnOuterRow() {
        assertThat(firstColumn(
                        "SELECT (SELECT n FROM generate_series(1, 3000000) n WHERE n + 0 / (3000000 - n) > a LIMIT 1)"
                                + " FROM generate_series(1, 2) a"))
                .isEqualTo("2 3");
    }

    @Test
    void aLimitEndsARecursionThatStartsFromAnOuterRow() {
        assertThat(firstColumn(
                        "SELECT (WITH RECURSIVE r (n) AS (SELECT a UNION ALL SELECT n + 1 + 0 / (500 - n) FROM r)"
                                + " SELECT n FROM r WHERE n % 5 = 0 LIMIT 1) FROM generate_series(5, 6) a"))
                .isEqualTo("5 10");
    }

    @Test
    void eachOuterRowsRecursionEndsByItselfOrByTheLimit() {
        assertThat(firstColumn("SELECT (WITH RECURSIVE r (n) AS (SELECT a UNION ALL SELECT n + 1 FROM r WHERE n <> 9)"
                        + " SELECT n FROM r WHERE n > 1010 LIMIT 1) FROM (VALUES (5), (10), (2000)) v (a)"))
                .isEqualTo("null 1011 2000");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WITH r (n) AS (SELECT 10 / (x - 2) FROM generate_series(1, 5) x)",
                "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 / (n - 1) FROM r WHERE n < 100)"
            })
    void aSourceInsideCaseFailsOnlyIfARowReachesIt(String source) {
        String query = "SELECT CASE WHEN a > %d THEN (" + source + " SELECT n FROM r WHERE n > a LIMIT 1)"
                + " ELSE (SELECT n FROM generate_series(1, 9) n WHERE n > a LIMIT 1) END FROM generate_series(1, 3) a";

        assertThat(firstColumn(query.formatted(3))).isEqualTo("2 3 4");
        assertThatThrownBy(() -> firstColumn(query.formatted(2))).hasMessageContaining("division by zero");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(SELECT (random() > 2)::int) NOT IN (SELECT hits FROM events)",
                "(random() > 2)::int IN (SELECT hits + 7 FROM events)"
            })
    void aLimitEndsASourceThatNoTrialCanMeasure(String rest) {
        assertThat(firstColumn(
                        "SELECT n FROM generate_series(1, 300000) n WHERE n + 0 / (300000 - n) + " + rest + " LIMIT 1"))
                .isEqualTo("7");
    }

    private static String firstColumn(String query) {
        return tables.run(query, null, 2).stream()
                .map(row -> String.valueOf(row.getFirst()))
                .collect(joining(" "));
    }
}
