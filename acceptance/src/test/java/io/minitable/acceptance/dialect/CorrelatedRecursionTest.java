package io.minitable.acceptance.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.testing.KnownBug;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of a recursion that uses an outer row, {@code g}. The engine runs the rounds of all outer rows together. */
class CorrelatedRecursionTest extends BesidePostgres {
    private static final List<String> READERS = List.of(
            "(# SELECT n FROM r WHERE n < 10 LIMIT 1)",
            "ARRAY(# SELECT n FROM r WHERE n < 10)",
            "ARRAY(# SELECT n FROM r WHERE g % 40 = 0 OR g < 30)",
            "(# SELECT string_agg(n::text, ' ') FROM r WHERE n % 50 < 9)",
            "ARRAY(# SELECT n * row_number() OVER () FROM r WHERE n < 10)",
            "ARRAY(# SELECT n FROM r WHERE EXISTS (SELECT FROM generate_series(0, 9) i WHERE i % 20 = n % 20 OR i > g))",
            "ARRAY(# SELECT n + i FROM r, generate_series(n, 9, 4) i WHERE n < 10)");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT g UNION ALL SELECT n / 2 FROM r WHERE n > 0",
                "SELECT g UNION SELECT n / 2 FROM r",
                "SELECT 1 UNION SELECT n * 3 % (g % 31 + 2) FROM r",
                "SELECT unnest(ARRAY[g, 7, g / 3]) UNION ALL SELECT (SELECT n / 3) FROM r WHERE n > 0",
                "SELECT g UNION ALL SELECT m FROM r, unnest(ARRAY[n / 9, n / 5]) m WHERE n > 0",
                "SELECT g % 200 UNION ALL SELECT generate_series(n - 30, n / 2, -50) FROM r",
                "SELECT g, '{}'::jsonb UNION SELECT n / 2, doc FROM (SELECT * FROM r) q (n, doc)",
                "SELECT g UNION SELECT unnest(ARRAY[n / 3, n / 2, n / 4]) FROM r"
            })
    void theRowsComeAsInPostgres(String rounds) throws SQLException {
        try (Pair both = connect()) {
            for (String reader : READERS) {
                String value = reader.replace("#", "WITH RECURSIVE r (n) AS (" + rounds + ")");
                for (int outerRows : List.of(100, 3000)) {
                    assertThat(both.differences(
                                    "SELECT g, " + value + " FROM generate_series(1, " + outerRows + ") g ORDER BY 1"))
                            .isEmpty();
                }
            }
        }
    }

    @Test
    void aRoundKeepsItsOrderWithoutAnOuterRow() throws SQLException {
        try (Pair both = connect()) {
            assertThat(both.differences(
                            "WITH RECURSIVE r (n) AS (SELECT 90 UNION ALL SELECT m FROM r, unnest(ARRAY[n / 9, n / 2]) m WHERE n > 0)"
                                    + " SELECT array_agg(n) FROM r"))
                    .isEmpty();
        }
    }

    @Test
    @KnownBug(value = "under a limit, the rows of a round are not kept in order", failsWith = "Expecting empty")
    void aLimitTakesTheFirstRowsOfAnEndlessUnion() throws SQLException {
        try (Pair both = connect()) {
            assertThat(
                            both.differences(
                                    "WITH RECURSIVE r (n, other) AS (SELECT 1::bigint, '{}'::jsonb"
                                            + " UNION SELECT m, other FROM r, unnest(ARRAY[n + 7, n + 2, n]) m) SELECT ARRAY(SELECT n FROM r LIMIT 40)"))
                    .isEmpty();
        }
    }
}
