package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Thin groups have the most extreme averages by chance, so a top list that they win is refused. */
class TopListsTest extends OnCrawlTables {
    private static final String HOSTS = "SELECT host, avg(score) a, count(*) n, %s r FROM docs GROUP BY 1";

    static Stream<String> noise() {
        return Stream.of(
                "SELECT host, avg(score) FROM docs GROUP BY 1 ORDER BY 2 DESC LIMIT 10",
                "SELECT host FROM docs GROUP BY 1 ORDER BY 100.0 * count(*) FILTER (WHERE ok) / count(*), 1 LIMIT 1",
                "SELECT host, percentile_disc(0.5) WITHIN GROUP (ORDER BY cost) FROM docs GROUP BY 1 ORDER BY 2 LIMIT 5",
                "SELECT host, count(*) FROM docs GROUP BY 1 ORDER BY 2, 1 LIMIT 5",
                "SELECT host FROM (%s) t WHERE r <= 10"
                        .formatted(HOSTS.formatted("rank() OVER (ORDER BY avg(score) DESC)")),
                "SELECT host FROM (%s) t ORDER BY r LIMIT 10"
                        .formatted(HOSTS.formatted("rank() OVER (ORDER BY avg(score))")),
                "SELECT host FROM (%s) t WHERE n > 0 ORDER BY a LIMIT 10".formatted(HOSTS.formatted("1")),
                "WITH t AS (SELECT host, avg(score) FROM docs GROUP BY 1 ORDER BY 2 DESC) SELECT * FROM t LIMIT 5",
                "SELECT host FROM docs GROUP BY 1 ORDER BY min(score) DESC, 1 LIMIT 5",
                "SELECT host FROM docs GROUP BY 1 ORDER BY now() - max(fetched) DESC LIMIT 5",
                "SELECT host FROM docs GROUP BY 1 ORDER BY -count(*) DESC LIMIT 5",
                "SELECT host FROM docs GROUP BY 1 ORDER BY host IS NULL, count(*) > 0, avg(score) DESC LIMIT 5",
                "SELECT k FROM generate_series(1, 400) k ORDER BY (SELECT avg(score) FROM docs WHERE host = 'h' || k) DESC NULLS LAST LIMIT 5",
                "SELECT host FROM docs GROUP BY 1 HAVING avg(score) > 55",
                "SELECT host FROM docs GROUP BY 1 HAVING max(score) < 20 OR avg(cost) > 90",
                "SELECT host FROM docs GROUP BY 1 HAVING bool_and(ok)",
                "SELECT host FROM docs GROUP BY 1 ORDER BY count(DISTINCT cost::int % 12) DESC, 1 DESC LIMIT 10",
                "SELECT DISTINCT ON (lang) lang, host FROM docs GROUP BY 1, 2 ORDER BY lang, avg(score) DESC");
    }

    @ParameterizedTest
    @MethodSource("noise")
    void oneThatThinGroupsWinIsRefused(String sql) {
        EstimatesTest.assertRefused(sql);
        assertThat(tables.run(sql, "100%", 2)).hasSameSizeAs(tables.unsplit(sql));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT lang, round(avg(bytes)::numeric / 3, 1) FROM docs # GROUP BY 1 ORDER BY 2 DESC LIMIT 4",
                "SELECT host, avg(score) FROM docs # GROUP BY 1 HAVING minitable_sample_rows() >= 10 ORDER BY 2 DESC, 1 LIMIT 5",
                "SELECT host, avg(score) FROM docs # GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10000",
                "SELECT host, avg(score) FROM docs # GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT 100",
                "SELECT host FROM docs # GROUP BY 1 ORDER BY ln(count(*)) DESC, 1 LIMIT 100",
                "SELECT host FROM docs # GROUP BY 1 ORDER BY -count(*), 1 LIMIT 100",
                "SELECT host FROM docs # GROUP BY 1 ORDER BY now() - max(fetched), 1 LIMIT 20",
                "SELECT date_trunc('hour', fetched) FROM docs # GROUP BY 1 ORDER BY min(fetched) DESC LIMIT 24",
                "SELECT lang, host FROM docs # GROUP BY 1, 2 ORDER BY 1, avg(score) DESC, 2 LIMIT 200",
                "SELECT host FROM docs # GROUP BY 1 HAVING avg(score) > 1 ORDER BY 1",
                "SELECT host FROM docs # GROUP BY 1 HAVING avg(score) > 33 AND minitable_sample_rows() >= 10 ORDER BY 1",
                "SELECT host, avg(score) FROM docs # GROUP BY 1 ORDER BY 1 LIMIT 10"
            })
    void othersAreAnsweredInTheirOrder(String template) {
        String sql = template.replace("#", "");
        String onRows =
                template.replace("#", "TABLESAMPLE BERNOULLI (10)").replace("minitable_sample_rows()", "count(*)");
        for (var rows : List.of(tables.run(sql, "10%", 2), tables.inEngine(() -> tables.run(sql, "10%", 2)))) {
            assertThat(Crawl.comparable(sql, rows)).isEqualTo(Crawl.comparable(sql, tables.run(onRows, null, 1)));
        }
    }
}
