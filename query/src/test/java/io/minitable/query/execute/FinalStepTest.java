package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.MinitableException;
import java.math.BigDecimal;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The final step gives the same in Java as in the engine. */
class FinalStepTest extends OnCrawlTables {
    private static final int RANDOM_QUERIES = Integer.getInteger("final.queries", 120);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT lang, count(*), sum(cost), avg(bytes), avg(score), max(fetched) FROM docs GROUP BY 1 ORDER BY 2 DESC, 1",
                "SELECT round(100.0 * count(*) FILTER (WHERE ok) / nullif(count(*), 0), 2), sum(bytes)::float / count(*) FROM docs",
                "SELECT floor(bytes / 300.0) * 300, count(*) / 300.0, round(avg(score)::numeric, 1) FROM docs GROUP BY 1 ORDER BY 1",
                "SELECT lang, round(avg(bytes)) a FROM docs GROUP BY 1 HAVING count(*) >= 10 ORDER BY a DESC, 1 LIMIT 3",
                "SELECT lang, count(DISTINCT host), minitable_low(count(*)) FROM docs GROUP BY 1 ORDER BY 1",
                "SELECT ok, percentile_cont(0.9) WITHIN GROUP (ORDER BY bytes) FROM docs GROUP BY 1 ORDER BY 1",
                "SELECT lang, round(100.0 * count(*) / sum(count(*)) OVER (), 2), lag(count(*)) OVER (ORDER BY lang) FROM docs GROUP BY 1 ORDER BY 1",
                "SELECT code, coalesce(n, 0) FROM langs LEFT JOIN (SELECT lang, count(*) n FROM docs GROUP BY 1) d ON lang = code ORDER BY 1",
                "SELECT 'ok', count(*) FROM docs WHERE ok UNION ALL SELECT 'all', count(*) FROM docs ORDER BY 1",
                "SELECT max(n) FROM (SELECT lang, count(*) n FROM docs GROUP BY 1) d",
                "SELECT upper(to_char(date_trunc('hour', fetched), 'Dy HH24')), coalesce(initcap(lang), 'none'), count(*) FROM docs GROUP BY date_trunc('hour', fetched), lang",
                "SELECT day::date - 1, coalesce(n, 0) FROM generate_series(timestamp '2025-12-30', '2026-01-05', '1 day') day LEFT JOIN (SELECT fetched::date d, count(*) n FROM docs GROUP BY 1) t ON d = day::date",
                "SELECT lang, CASE WHEN length(lang) IS NULL THEN length(lang || 'x') ELSE 6 / length(lang) END, (SELECT lower(max(host)) FROM docs), count(*) FROM docs GROUP BY 1"
            })
    void anOrdinaryPanelNeedsNoEngine(String sql) {
        for (String rate : List.of("100%", "50%", "30%")) {
            assertThat(isSameInJava(sql, () -> tables.run(sql, rate, 3)))
                    .as(rate)
                    .isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT bytes / (bytes - bytes) FROM docs",
                "SELECT bytes * 2000000000 FROM docs",
                "SELECT sum(score * 1e308) FROM docs",
                "SELECT (cost * 1000)::numeric(3, 1) FROM docs",
                "SELECT (SELECT code FROM langs)",
                "SELECT count(*) FROM docs a JOIN docs b ON a.lang = b.lang"
            })
    void errorsAndLargeJoinsAreLeftToTheEngine(String sql) {
        assertThat(isSameInJava(sql, () -> tables.unplanned(sql))).isFalse();
    }

    /** The series gives each of the three shards tens of thousands of groups. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT host || i, count(*), avg(bytes) FROM # GROUP BY 1 HAVING count(*) <> 1 ORDER BY 3 DESC, 1 LIMIT 7 OFFSET 2",
                "SELECT bytes + i * 1000, lang, sum(cost), max(fetched) FROM # GROUP BY 1, 2",
                "SELECT (score - 30) * (i % 2) * i, cost * i, min(host) FROM # GROUP BY 1, 2",
                "SELECT least(n, 9), count(*), round(avg(s), 2), min(k) FROM (SELECT host || i k, count(*) n, sum(cost) s FROM # GROUP BY 1) g GROUP BY 1",
                "SELECT * FROM (SELECT i, bytes, rank() OVER (PARTITION BY i ORDER BY avg(cost) DESC) r, sum(count(*)) OVER (PARTITION BY bytes) FROM # GROUP BY 1, 2) g WHERE r < 3",
                "SELECT CASE WHEN r < 5 THEN k END, r <> 7, sum(n), min(r) FROM (SELECT host || i k, count(*) n, row_number() OVER (ORDER BY count(*) DESC, host || i) r FROM # GROUP BY 1) g GROUP BY 1, 2",
                "SELECT count(*), count(DISTINCT n) FROM (SELECT bytes, i, count(*) n FROM # GROUP BY 1, 2) g",
                "SELECT k, a.n - b.n FROM (SELECT bytes * i k, count(*) n FROM # WHERE ok GROUP BY 1) a LEFT JOIN (SELECT bytes * i k, count(*) n FROM # GROUP BY 1) b USING (k) ORDER BY 2, 1 LIMIT 9",
                "SELECT count(a.k), count(b.k) FROM (SELECT bytes * i k FROM # WHERE ok GROUP BY 1) a FULL JOIN (SELECT bytes + i k FROM # GROUP BY 1) b ON a.k = b.k"
            })
    void manyGroupsNeedNoEngine(String template) {
        String sql = template.replace("#", "docs, generate_series(1, 100) i");
        assertThat(isSameInJava(sql, () -> tables.run(sql, "100%", 3))).isTrue();
        assertThat(tables.rowsShipped()).isGreaterThan(20_000);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT lang, ok, grouping(lang, ok), count(*), sum(cost), max(host) FROM docs GROUP BY CUBE (lang, ok)",
                "SELECT lang, count(*) FROM docs WHERE bytes < 0 GROUP BY ROLLUP (lang)",
                "SELECT lang FROM docs UNION SELECT code FROM langs UNION ALL SELECT family FROM langs",
                "(SELECT lang FROM docs INTERSECT SELECT code FROM langs) UNION ALL (SELECT lang FROM docs EXCEPT SELECT code FROM langs)",
                "SELECT code, code IN (SELECT lang FROM docs), code NOT IN (SELECT lang FROM docs WHERE false), EXISTS (SELECT 1 FROM docs) FROM langs",
                "SELECT lang, percentile_cont(0.3) WITHIN GROUP (ORDER BY score), percentile_disc(0.9) WITHIN GROUP (ORDER BY host DESC), stddev(bytes), var_pop(score) FROM docs GROUP BY 1",
                "SELECT host, string_agg(DISTINCT lang, ', ' ORDER BY lang), array_agg(bytes ORDER BY url), bool_and(ok), sum(DISTINCT bytes / 500) FROM docs GROUP BY 1",
                "SELECT score + 'NaN' > 0 FROM docs",
                "SELECT code, (SELECT count(*) + length(family) FROM docs WHERE lang = code AND ok), EXISTS (SELECT 1 FROM docs WHERE lang = code) FROM langs",
                "SELECT url, (SELECT family || host FROM langs WHERE code = lang AND bytes > 999) FROM docs WHERE NOT EXISTS (SELECT 1 FROM ranks r WHERE r.url = docs.url)",
                "SELECT mode() WITHIN GROUP (ORDER BY lang), max(fetched - timestamptz '2026-01-02') FROM docs",
                "SELECT url, ntile(7) OVER w, lead(lang, 2, 'end') OVER w, nth_value(bytes, 3) OVER w, last_value(ok) OVER w FROM docs WINDOW w AS (PARTITION BY host ORDER BY url)",
                "SELECT url, percent_rank() OVER w, cume_dist() OVER w, count(bytes) OVER w, sum(cost * 1e17) OVER w FROM docs WINDOW w AS (PARTITION BY ok ORDER BY lang DESC)",
                "SELECT url, min(lang) OVER w, max(bytes) OVER w, avg(score) FILTER (WHERE ok) OVER w, avg(cost) OVER w FROM docs WINDOW w AS (PARTITION BY host ORDER BY url ROWS BETWEEN 4 PRECEDING AND 1 PRECEDING)",
                "SELECT code, url FROM langs RIGHT JOIN docs ON code = lang AND length(family) < bytes / 100",
                "SELECT url, site FROM docs JOIN events ON cost = hits AND at < timestamptz '2026-01-01 03:00'",
                "SELECT code, unnest(ARRAY[code, NULL, family]), generate_series(9, length(family), -2) FROM langs"
            })
    void everyOperatorGivesWhatTheEngineGives(String sql) {
        assertThat(isSameInJava(sql, () -> tables.unplanned(sql))).isTrue();
    }

    @Test
    void randomQueriesGiveWhatTheEngineGives() {
        int inJava = 0;
        for (int seed = 0; seed < RANDOM_QUERIES; seed++) {
            String sql = new RandomFinalQueries(new SplittableRandom(seed)).query();
            inJava += isSameInJava(sql, () -> tables.unplanned(sql)) ? 1 : 0;
            inJava += isSameInJava(sql, () -> tables.run(sql, null, 2)) ? 1 : 0;
        }
        assertThat(inJava).isGreaterThan(RANDOM_QUERIES);
    }

    /** Whether Java answered. Whichever did, the outcome must be the engine's. */
    private static boolean isSameInJava(String sql, Supplier<List<List<@Nullable Object>>> query) {
        Object outcome = outcome(sql, query);
        boolean isInJava = !tables.usedEngine();
        if (isInJava) {
            assertThat(outcome).as(sql).isEqualTo(outcome(sql, () -> tables.inEngine(query)));
        }
        return isInJava;
    }

    /** A short numeric must show the same digits, trailing zeros included. */
    private static List<@Nullable Object> withScales(List<@Nullable Object> row) {
        return row.stream()
                .<@Nullable Object>map(value ->
                        value instanceof BigDecimal number && number.precision() < 10 ? number.toPlainString() : value)
                .toList();
    }

    static Object outcome(String sql, Supplier<List<List<@Nullable Object>>> query) {
        try {
            return Crawl.comparable(
                    sql, query.get().stream().map(FinalStepTest::withScales).toList());
        } catch (MinitableException failure) {
            return failure.state();
        }
    }
}
