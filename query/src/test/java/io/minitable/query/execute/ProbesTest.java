package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.minitable.estimate.Probe;
import io.minitable.planner.Gathering;
import io.minitable.planner.Plan;
import io.minitable.planner.Read;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the sample's own rows decide: which queries are answered, and what finding that out costs. */
class ProbesTest extends OnCrawlTables {
    static Stream<String> fair() {
        return """
            SELECT max(n) FROM (SELECT count(*) n FROM docs GROUP BY host) t
            SELECT max((SELECT count(*) FROM docs WHERE lang = code)) FROM langs
            SELECT avg(n + 1) FROM (SELECT code, family, (SELECT count(*) FROM docs WHERE lang = code) n FROM langs) t
            SELECT sum(n * n) FROM (SELECT code, family, (SELECT count(*) FROM docs WHERE lang = code) n FROM langs) t
            SELECT code, max(n) OVER () FROM (SELECT code, family, (SELECT count(*) FROM docs WHERE lang = code) n FROM langs) t
            SELECT max(s) FROM (SELECT sum(n) s FROM (SELECT code, family, (SELECT count(*) FROM docs WHERE lang = code) n FROM langs) t GROUP BY family) f
            SELECT max(s) FROM (SELECT sum(n) OVER (PARTITION BY family) s FROM (SELECT code, family, (SELECT count(*) FROM docs WHERE lang = code) n FROM langs) t) f
            SELECT max(n) FROM docs JOIN (SELECT code, family, (SELECT count(*) FROM docs WHERE lang = code) n FROM langs) t ON lang = code
            SELECT min(b) FROM langs, LATERAL (SELECT count(*) n, avg(score) b FROM docs WHERE lang = code) c
            SELECT max(m) FROM langs, LATERAL (SELECT count(*) n, sum(bytes) b FROM docs WHERE lang = code) c, LATERAL (SELECT n * 2 m) doubled
            SELECT max((SELECT n FROM (SELECT lang, count(*) n FROM docs GROUP BY 1) g WHERE lang = code)) FROM langs
            SELECT avg(n) FROM (SELECT lang, count(*) n FROM docs WHERE lang IS NOT NULL GROUP BY 1 HAVING count(*) >= 10) t
            SELECT count(*) FROM (SELECT DISTINCT ok FROM docs) t
            SELECT count(*) FROM (SELECT ok FROM docs UNION SELECT ok FROM docs) t
            SELECT count(*) OVER () FROM docs GROUP BY ok LIMIT 1
            SELECT count(*) FROM docs GROUP BY lang ORDER BY 1 DESC LIMIT 1
            SELECT sum(n) FROM (SELECT count(*) n, rank() OVER (ORDER BY count(*) DESC) k FROM docs GROUP BY host) t WHERE k > 1
            SELECT sum(n) FROM (SELECT count(*) n FROM docs GROUP BY host ORDER BY 1 DESC OFFSET 1) t
            SELECT sum(n) FROM (SELECT count(*) n, max(count(*)) OVER () m FROM docs GROUP BY lang) t WHERE n = m
            SELECT count(*) FROM (SELECT 1.0 * count(*) / sum(count(*)) OVER () s FROM docs GROUP BY lang) t WHERE s > 0.3
            SELECT sum(n) FROM (SELECT count(*) n FROM docs GROUP BY ok HAVING max(score) > 32 AND bool_or(cost > 1)) t
            SELECT sum(a.n) FROM (SELECT ok, count(*) n FROM docs GROUP BY 1) a JOIN (SELECT ok FROM docs WHERE score > 32 GROUP BY 1) b USING (ok)
            SELECT count(*) FROM docs JOIN (SELECT ok, avg(score) m FROM docs GROUP BY 1) g USING (ok) WHERE score > m
            SELECT count(*) FROM (SELECT score, avg(score) OVER (PARTITION BY ok) m FROM docs) t WHERE score > m
            SELECT count(*) FROM docs a WHERE score > (SELECT avg(score) FROM docs b WHERE a.ok = b.ok)
            SELECT count(*) FROM docs a, LATERAL (SELECT avg(score) m FROM docs b WHERE a.ok = b.ok) g WHERE score > m
            SELECT count(*) FROM docs WHERE ok IN (SELECT ok FROM docs WHERE score > 32)
            SELECT count(*) FROM langs WHERE code <> 'xx' AND EXISTS (SELECT FROM docs WHERE lang = code)
            SELECT (count(*) > 0)::int + bool_or(ok)::int + max(ok::int) FROM docs
            SELECT count(DISTINCT fetched) FROM docs CROSS JOIN langs
            SELECT count(DISTINCT fetched) FROM docs, unnest(ARRAY[1, 2, 3]) k
            SELECT count(DISTINCT fetched) FROM (SELECT fetched FROM docs UNION ALL SELECT fetched FROM docs) t
            """.lines();
    }

    @ParameterizedTest
    @MethodSource("fair")
    void whatRestsOnWellFilledGroupsIsAnswered(String sql) {
        for (int shards : List.of(1, 3)) {
            assertThat(lastNumber(sql, "10%", shards)).isCloseTo(lastNumber(sql, null, 1), withinPercentage(20));
        }
        assertExactOnTheWholeTable(sql);
    }

    static Stream<String> unfair() {
        return """
            WITH a AS (SELECT host, count(*) n FROM docs WHERE ok GROUP BY 1), b AS (SELECT host FROM docs WHERE NOT ok GROUP BY 1) SELECT sum(n) FROM a JOIN b USING (host)
            WITH a AS (SELECT host, count(*) n FROM docs WHERE ok GROUP BY 1), b AS (SELECT host FROM docs WHERE NOT ok GROUP BY 1) SELECT host FROM a LEFT JOIN b USING (host) WHERE b.host IS NULL
            SELECT sum(n) FROM (SELECT count(*) n FROM docs GROUP BY host HAVING avg(score) > 48) t
            SELECT sum(n) FROM (SELECT count(*) n FROM docs GROUP BY ok HAVING count(*) FILTER (WHERE score = 1.5 AND cost < 1) > 0) t
            SELECT sum(n) FROM (SELECT count(*) n FROM docs GROUP BY ok HAVING max(score + length(url)) > 640) t
            SELECT sum(s) FROM (SELECT max((score > 64)::int) s FROM docs GROUP BY ok) t
            SELECT count(*) FROM (SELECT ok FROM docs WHERE score > 64 GROUP BY ok) t
            SELECT sum(n) FROM (SELECT count(*) n, row_number() OVER (PARTITION BY host ORDER BY count(*) DESC) k FROM docs GROUP BY host, lang) t WHERE k = 1
            SELECT max(k) FROM (SELECT dense_rank() OVER (ORDER BY fetched) k FROM docs GROUP BY fetched) t
            SELECT count(*) FROM docs WHERE host IN (SELECT host FROM docs GROUP BY 1 ORDER BY count(*) DESC LIMIT 100)
            SELECT count(*) FROM docs GROUP BY fetched ORDER BY 1 DESC LIMIT 1
            SELECT count(*) FROM docs JOIN (SELECT host, avg(score) m FROM docs GROUP BY 1) g USING (host) WHERE score > m
            SELECT count(*) FROM (SELECT score, avg(score) OVER (PARTITION BY fetched) m FROM docs) t WHERE score > m
            SELECT code FROM langs WHERE (SELECT sum(bytes) FROM docs WHERE lang = code AND score < 0.5) < 100000000
            SELECT host, count(*) FROM docs GROUP BY 1 ORDER BY 2 DESC LIMIT 10 OFFSET 100
            SELECT max(n) FROM (SELECT count(*) n, row_number() OVER (ORDER BY count(*) DESC) k FROM docs GROUP BY host) t WHERE k > 300
            SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY n) FROM (SELECT count(*) n FROM docs GROUP BY CASE WHEN score < 0.2 THEN url ELSE (ok OR true)::text END) t
            SELECT EXISTS (SELECT FROM docs WHERE score > 64)
            SELECT count(*) FROM docs WHERE NOT EXISTS (SELECT FROM docs WHERE score > 64)
            SELECT code FROM langs WHERE code IN (SELECT lang FROM docs)
            SELECT count(*) > 0 FROM docs WHERE score > 64
            SELECT CASE WHEN count(*) >= 1 THEN 1 ELSE 0 END FROM docs WHERE score > 64
            SELECT bool_or(score > 64) FROM docs
            SELECT max((score > 64)::int) FROM docs
            SELECT max(score + length(url)) > 640 FROM docs
            SELECT 65 = ANY (ARRAY(SELECT score FROM docs))
            SELECT (SELECT url FROM docs WHERE score > 64)
            SELECT code, bytes FROM langs LEFT JOIN docs ON url = code
            SELECT code, (SELECT bytes FROM docs WHERE url = code) FROM langs
            SELECT code, url FROM langs LEFT JOIN docs ON lang = code
            SELECT count(*) FROM langs JOIN docs ON url = code
            SELECT count(*) FROM docs WHERE url IN (SELECT code FROM langs)
            SELECT count(*) FROM docs WHERE EXISTS (SELECT FROM langs WHERE code = url)
            SELECT count(*) FROM docs WHERE url IN ('a', 'b', 'c')
            SELECT fetched FROM docs ORDER BY fetched OFFSET 100 LIMIT 1
            SELECT url FROM (SELECT url, row_number() OVER (ORDER BY url) k FROM docs) t WHERE k = 100
            SELECT url FROM (SELECT url FROM docs ORDER BY url DESC LIMIT 100) t ORDER BY url LIMIT 1
            SELECT (array_agg(url ORDER BY url))[100] FROM docs
            SELECT count(*) FROM unnest(ARRAY(SELECT bytes FROM docs)) x
            SELECT jsonb_array_length(jsonb_agg(bytes)) FROM docs
            """.lines();
    }

    @ParameterizedTest
    @MethodSource("unfair")
    void whatRestsOnThinGroupsOrOnAbsentRowsIsRefused(String sql) {
        EstimatesTest.assertRefused(sql);
        assertThat(tables.run(sql, "100%", 2)).hasSameSizeAs(tables.unsplit(sql));
    }

    private static void assertExactOnTheWholeTable(String sql) {
        assertThat(Crawl.comparable(sql, tables.run(sql, "100%", 2)))
                .isEqualTo(Crawl.comparable(sql, tables.run(sql, null, 2)));
    }

    private static double lastNumber(String sql, @Nullable String rate, int shards) {
        return ((Number) requireNonNull(tables.run(sql, rate, shards).getFirst().getLast())).doubleValue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT host, count(*) FROM docs GROUP BY 1 HAVING count(*) > 100 ORDER BY 2 DESC LIMIT 10000",
                "SELECT lang, sum(n) FROM (SELECT lang, host, count(*) n FROM docs GROUP BY 1, 2) t GROUP BY 1",
                "SELECT host, count(*) / sum(count(*)) OVER (), rank() OVER (ORDER BY count(*) DESC) FROM docs GROUP BY 1"
            })
    void listingsAndPlainSumsHaveNoProbe(String sql) {
        Plan plan = plan(sql, "10%");
        assertThat(Probe.allIn(plan.finalQuery())).isEmpty();
        assertThat(PreparedQuery.unprobed(plan.finalQuery())).isEqualTo(plan.finalQuery());
        assertThat(partials(plan)).noneMatch(query -> query.columnsRead().contains(Columns.HASH));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT host, count(*) FROM docs GROUP BY 1 ORDER BY 2 DESC LIMIT 5",
                "SELECT host, avg(bytes) FROM docs GROUP BY 1 ORDER BY 2 DESC LIMIT 5",
                "SELECT * FROM (SELECT host, rank() OVER (ORDER BY sum(bytes) DESC) k FROM docs GROUP BY 1) t WHERE k <= 5",
                "SELECT host, ok, count(*) FROM docs WHERE host IN (SELECT host FROM docs GROUP BY 1 ORDER BY count(*) DESC LIMIT 5) GROUP BY 1, 2"
            })
    void aTopListIsJudgedByTheSumsOfItsLeadersAlone(String sql) {
        Plan plan = plan(sql, "10%");
        assertThat(partials(plan)).noneMatch(query -> query.columnsRead().contains(Columns.HASH));
        assertThat(plan.reads()).anyMatch(read -> ((Read.Partial) read).gathering() instanceof Gathering.Leaders);
    }

    @Test
    void aProbedQueryReadsTheShardsOnceAndAWholeSampleDoesTheSame() {
        String sql = "SELECT avg(n::float8) FROM (SELECT count(*) n FROM docs GROUP BY ok) t";
        Plan plan = plan(sql, "1%");
        assertThat(partials(plan)).singleElement().satisfies(query -> {
            assertThat(query.aggregated()).isTrue();
            assertThat(query.outputs())
                    .hasSize(2)
                    .endsWith(Scalars.call("&", Columns.HASH, new Constant(Probe.PARTS - 1L, SqlType.BIGINT)));
        });
        Plan whole = plan(sql, "100%");
        assertThat(partials(whole)).isEqualTo(partials(plan));
        assertThat(Probe.allIn(whole.finalQuery())).isNotEmpty().hasSameSizeAs(Probe.allIn(plan.finalQuery()));
    }

    private static Plan plan(String sql, String rate) {
        return tables.prepare(sql, rate).plan(1L);
    }

    private static List<Fragment> partials(Plan plan) {
        return plan.reads().stream()
                .map(read -> ((Read.Partial) read).fragment())
                .toList();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
        500; SELECT %s FROM docs JOIN generate_series(0, 499) k ON k = bytes;                      k
        500; SELECT %s FROM docs WHERE bytes IN (SELECT generate_series(0, 499));                  bytes
        250; SELECT %s FROM docs JOIN (SELECT k, k / 250 half FROM generate_series(0, 499) k) d ON k = bytes GROUP BY half; k
        500; SELECT %s FROM docs WHERE bytes >= 500 AND bytes < 1000;                              bytes
        250; SELECT %s FROM docs WHERE bytes BETWEEN 500 AND 999;                                  bytes / 2
        120; SELECT %s FROM docs WHERE fetched >= '2026-01-02' AND fetched < '2026-01-02 02:00';   date_trunc('minute', fetched)
        120; SELECT %s FROM docs WHERE fetched >= '2026-01-02' AND fetched < '2026-01-02 02:00';   floor(extract(epoch FROM fetched) / 60) * 60
        2;   SELECT %s FROM docs WHERE fetched >= '2026-01-01 23:55' AND fetched < '2026-01-02 00:25'; (fetched AT TIME ZONE 'Europe/London')::date
        3;   SELECT %s FROM docs WHERE host IN ('h7', 'h8', 'h9') AND score < 8;                   host
        """)
    void aDistinctCountStaysWithinWhatTheQueryShows(long cap, String query, String value) {
        String sql = query.formatted("count(DISTINCT %1$s), minitable_high(count(DISTINCT %1$s))".formatted(value));
        assertThat(tables.run(sql, "10%", 2)).isNotEmpty().allSatisfy(row -> {
            assertThat((Long) row.getFirst()).isBetween(1L, cap);
            assertThat(row.getLast()).isEqualTo(cap);
        });
    }

    @Test
    void aUnionKeepsTheSampledRowsBehindEachOfItsRows() {
        String groups = "SELECT host, count(*) FROM docs GROUP BY 1";
        assertThat(tables.prepare(groups + " UNION ALL " + groups, "10%")
                        .estimates()
                        .hasSupport())
                .isTrue();
    }
}
