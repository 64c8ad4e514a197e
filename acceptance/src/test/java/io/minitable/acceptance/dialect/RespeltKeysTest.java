package io.minitable.acceptance.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two expressions with subqueries are one key just where PostgreSQL takes them for one. */
class RespeltKeysTest extends BesidePostgres {
    private static final String ROWS = "generate_series(1, 3) t (g)";

    private static final List<String> QUERIES = List.of(
            "SELECT <b>, count(*) FROM %s GROUP BY ROLLUP (<a>, <b>)",
            "SELECT count(*) FROM %s GROUP BY CUBE (<a>, <b>)",
            "SELECT <a>, <b>, g FROM %s GROUP BY g, ROLLUP (<a>)",
            "SELECT <b>, count(*) FROM %s GROUP BY <a>",
            "SELECT grouping(<b>), count(*) FROM %s GROUP BY ROLLUP (<a>)",
            "SELECT DISTINCT ON (<a>) g FROM %s ORDER BY <b>, g",
            "SELECT DISTINCT <a> FROM %s ORDER BY <b>");

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            g IN (SELECT 1);                                         g IN (SELECT 1)
            g IN (SELECT 1);                                         t.g IN (SELECT 1)
            g IN (SELECT 2);                                         g IN (SELECT 1 + 1)
            g IN (SELECT x FROM unnest('{1}'::int[]) u (x));         g = ANY (SELECT u.x FROM unnest('{1}'::int[]) AS u (x))
            g IN (SELECT x FROM unnest('{1}'::int[]) u (x));         g IN (SELECT x FROM unnest('{1}'::int[]) v (x))
            (SELECT g / 2);                                          (SELECT t.g / 2::int)
            (SELECT g / 2 AS half);                                  (SELECT g / 2 AS part)
            (SELECT 7);                                              (SELECT 7)
            (SELECT max(x) FROM (VALUES (1)) u (x));                 (SELECT max(u.x) FROM (VALUES (1)) u (x))
            EXISTS (SELECT 1 WHERE g != 1);                          EXISTS (SELECT 1 WHERE t.g <> 1)
            EXISTS (SELECT 1 FROM abs(1) WHERE g > 1);               EXISTS (SELECT 2 FROM abs(1) WHERE g > 1)
            EXISTS (SELECT 1 WHERE g > 1);                           EXISTS (SELECT 2 WHERE g > 1)
            EXISTS (SELECT g WHERE g > 1);                           EXISTS (SELECT t.g WHERE g > 1)
            EXISTS (SELECT (SELECT g) WHERE g > 1);                  EXISTS (SELECT (SELECT t.g) WHERE g > 1)
            1 + (SELECT g WHERE g IN (SELECT 1));                    1 + (SELECT t.g WHERE t.g IN (SELECT 1))
            g IN (SELECT length('\\x01'::bytea));                    g IN (SELECT length('\\x01'::bytea))
            g IN (WITH w AS (SELECT random() r) SELECT 1 FROM w WHERE r < 2); g IN (WITH w AS (SELECT random() r) SELECT 1 FROM w WHERE w.r < 2)
            g IN (WITH RECURSIVE w (n) AS (SELECT 1 UNION SELECT n FROM w) SELECT n FROM w); g IN (WITH RECURSIVE w (n) AS (SELECT 1 UNION SELECT w.n FROM w) SELECT w.n FROM w)
            """)
    void keysAreComparedOnceTheirNamesAreResolved(String one, String other) throws SQLException {
        try (Pair pair = connect()) {
            assertThat(Answer.of(pair.expected(), "SELECT %s, %s FROM %s".formatted(one, other, ROWS))
                            .rows())
                    .hasSize(3);
            assertThat(QUERIES.stream()
                            .map(query ->
                                    query.formatted(ROWS).replace("<a>", one).replace("<b>", other))
                            .flatMap(query -> pair.differences(query).stream()))
                    .isEmpty();
        }
    }
}
