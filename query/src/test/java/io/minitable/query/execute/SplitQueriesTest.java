package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.planner.Read;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SplitQueriesTest extends OnCrawlTables {

    /** {@code #} marks where TABLESAMPLE goes. */
    static Stream<String> queries() {
        return """
                SELECT 1, 'a', NULL::int
                SELECT * FROM docs #
                SELECT url, _commit_ts, upper(host), ARRAY[bytes, 1] FROM docs # WHERE lang = 'ja' AND bytes > 2000
                SELECT count(*), count(bytes), sum(bytes), avg(bytes), min(url), max(fetched), sum(cost), avg(cost), sum(score), bool_and(ok), bool_or(ok) FROM docs #
                SELECT count(*), sum(bytes), avg(score), max(lang), count(DISTINCT host), percentile_cont(0.5) WITHIN GROUP (ORDER BY score) FROM docs # WHERE lang = 'none'
                SELECT lang, count(*) FILTER (WHERE ok), avg(bytes) FILTER (WHERE NOT ok) FROM docs # GROUP BY lang HAVING count(*) > 60 ORDER BY 1
                SELECT lang, ok, grouping(lang, ok), count(*), sum(bytes) FROM docs # GROUP BY ROLLUP (lang, ok)
                SELECT lang, count(*) FROM docs # WHERE bytes < 0 GROUP BY ROLLUP (lang)
                SELECT lang, count(DISTINCT host), percentile_disc(0.3) WITHIN GROUP (ORDER BY bytes) FROM docs # GROUP BY CUBE (lang)
                SELECT host, count(*) FROM docs # GROUP BY host ORDER BY 2 DESC, 1 LIMIT 5
                SELECT host, sum(bytes), avg(score) FROM docs # GROUP BY host ORDER BY 2 DESC, 1 LIMIT 7 OFFSET 3
                SELECT bytes, sum(bytes), min(url) FROM docs # WHERE bytes > 0 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2
                SELECT bytes, sum(bytes) FROM docs # GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3
                SELECT nullif(bytes, 0), sum(bytes) FILTER (WHERE bytes <> 1000) FROM docs # GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 4
                SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY bytes) FILTER (WHERE bytes > 900) FROM docs #
                SELECT bytes % 700, count(*) FROM docs # GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10
                SELECT bytes % 700, count(*) FROM docs # GROUP BY 1 HAVING count(*) < 4 ORDER BY 2 DESC, 1 LIMIT 10
                SELECT bytes % 700, sum(bytes) FILTER (WHERE ok) FROM docs # GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 LIMIT 6 OFFSET 4
                SELECT bytes % 700, count(*), sum(count(*)) OVER () FROM docs # GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3
                SELECT bytes % 700, min(score) FROM docs # GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3
                SELECT lang, ok, bytes % 300, count(*) FROM docs # GROUP BY 1, 2, 3 ORDER BY 4 DESC, 1, 2, 3 LIMIT 2
                SELECT bytes % 500, sum(score - 32) FROM docs # GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3
                SELECT date_trunc('hour', fetched), count(*) FROM docs # WHERE fetched > now() - interval '1 day' AND fetched <= now() GROUP BY 1 ORDER BY 1
                SELECT count(*) FROM docs # WHERE fetched > '2026-01-03' AND fetched < '2026-01-02'
                SELECT count(*) FROM docs # WHERE _commit_ts > 100 AND _commit_ts <= 900
                SELECT lang, count(DISTINCT host), count(*), avg(bytes), min(score) FROM docs # GROUP BY lang
                SELECT count(DISTINCT host) FILTER (WHERE ok), sum(cost) FROM docs #
                SELECT lang, stddev(bytes), var_pop(bytes) FILTER (WHERE ok), variance(-bytes), stddev_pop(bytes) FILTER (WHERE false) FROM docs # GROUP BY ROLLUP (lang)
                SELECT url, stddev(bytes), var_pop(bytes), count(DISTINCT lang) FROM docs # GROUP BY url
                SELECT count(DISTINCT host), count(DISTINCT lang), sum(DISTINCT bytes), stddev(bytes) FROM docs #
                SELECT lang, percentile_cont(0.5) WITHIN GROUP (ORDER BY bytes), percentile_cont(0.99) WITHIN GROUP (ORDER BY bytes), count(*) FROM docs # GROUP BY lang
                SELECT percentile_disc(0) WITHIN GROUP (ORDER BY bytes), percentile_disc(0.9) WITHIN GROUP (ORDER BY bytes), percentile_disc(1) WITHIN GROUP (ORDER BY bytes) FROM docs #
                SELECT ok, percentile_cont(0.25) WITHIN GROUP (ORDER BY score - 30) FILTER (WHERE lang = 'en'), sum(bytes) FROM docs # GROUP BY ok
                SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY url) FROM docs #
                SELECT DISTINCT lang, ok FROM docs #
                SELECT CASE WHEN ok THEN chr(128512) WHEN bytes > 900 THEN chr(65533) END, min(host), max(cost), max(score), avg(cost) FROM docs # GROUP BY 1 ORDER BY 1 DESC
                SELECT lang, ok, sum(cost), sum(score) FROM docs # GROUP BY 1, 2 ORDER BY ok, avg(bytes) DESC
                SELECT url, min(fetched), max(bytes) FROM docs # GROUP BY url ORDER BY 3 NULLS FIRST, 1
                SELECT DISTINCT ON (lang) lang, url FROM docs # ORDER BY lang, bytes DESC, url
                SELECT url FROM docs # WHERE ok ORDER BY bytes DESC NULLS LAST, url LIMIT 8 OFFSET 2
                SELECT url FROM docs # WHERE url > 'h3' ORDER BY url LIMIT 5 OFFSET 1
                SELECT url FROM docs # ORDER BY url DESC LIMIT 5
                SELECT url FROM docs # ORDER BY url LIMIT 0
                SELECT count(*) FROM (SELECT 1 FROM docs # WHERE ok LIMIT 17) t
                SELECT url, bytes FROM docs # WHERE url LIKE 'h12/%' ORDER BY url
                SELECT count(*) FROM docs # WHERE url LIKE 'h1_/%3' OR url LIKE 'h2/%'
                SELECT count(*) FROM docs # WHERE url LIKE 'h1%7' AND url >= 'h10' AND url <= 'h19/'
                SELECT count(*) FROM docs # WHERE url > 'z' AND url < 'a'
                SELECT * FROM events # WHERE site = 3 AND at = '2026-01-02 05:00+00'
                SELECT hits + 1 FROM events # WHERE site IN (3, 4, 3, NULL) AND at IN ('2026-01-02 05:00+00', '2026-01-01') AND hits > 0
                SELECT at FROM events # WHERE site = 3 AND at > '2026-01-02' AND at <= '2026-01-03' ORDER BY at
                SELECT site, sum(hits) FROM events # WHERE (site = 1 OR site = 7) AND at >= '2026-01-03' GROUP BY site
                SELECT count(*) FROM events # WHERE site = 5000000000 OR site < 2.5
                SELECT count(*) FROM events # WHERE site < 5000000000 AND 3 < site
                SELECT site, at FROM events # WHERE site IN (2, 1) ORDER BY at, site LIMIT 6
                SELECT d.lang, count(*), sum(r.rank) FROM docs d #, ranks r # WHERE d.url = r.url AND r.rank > 500 AND d.ok GROUP BY 1
                SELECT count(*), count(r.url) FROM docs d # LEFT JOIN ranks r # ON d.url = r.url AND d.ok AND r.rank < 100 WHERE d.bytes > 900
                SELECT count(*) FROM docs d # LEFT JOIN ranks r # USING (url) WHERE r.rank IS NULL
                SELECT count(*), count(rank) FROM docs d # LEFT JOIN ranks r # ON d.url = r.url AND r.url > 'h2' WHERE d.url < 'h3'
                SELECT count(*) FROM docs d # JOIN ranks r # ON d.url = r.url WHERE r.url > 'h2' AND d.url < 'h3'
                SELECT code, count(url) FROM docs # FULL JOIN langs ON lang = code AND ok WHERE family IS DISTINCT FROM 'germanic' GROUP BY code
                SELECT code, count(url) FROM docs # RIGHT JOIN langs ON lang = code AND family = 'other' AND ok GROUP BY code
                SELECT code, (SELECT count(*) FROM docs # WHERE lang = code AND ok) FROM langs
                SELECT code, top.url FROM langs, LATERAL (SELECT url FROM docs # WHERE lang = code ORDER BY score, url LIMIT 2) top
                SELECT count(*) FROM docs d # WHERE ok AND NOT EXISTS (SELECT FROM ranks r # WHERE r.url = d.url AND rank > 10)
                SELECT count(*) FROM docs # WHERE bytes > (SELECT avg(bytes) FROM docs #) AND lang IN (SELECT code FROM langs)
                SELECT lang FROM docs # WHERE ok UNION SELECT code FROM langs EXCEPT SELECT 'en'
                SELECT n FROM (SELECT lang, count(*) n FROM docs # GROUP BY 1 UNION ALL SELECT 'all', count(*) FROM docs #) u WHERE lang > 'b'
                WITH hosts AS (SELECT host, count(*) n FROM docs # GROUP BY host) SELECT n, count(*) FROM hosts WHERE host LIKE 'h1%' AND n > 1 GROUP BY n
                SELECT lang, rank() OVER (ORDER BY count(*) DESC, lang), sum(count(*)) OVER () FROM docs # GROUP BY lang
                SELECT count(*) FROM (SELECT *, row_number() OVER (PARTITION BY host ORDER BY url) n FROM docs #) t WHERE n = 1 AND ok
                SELECT part, count(*) FROM docs #, unnest(string_to_array(url, '/')) part WHERE part LIKE 'h1%' GROUP BY part
                SELECT count(*) FROM docs # WHERE random() < 2
                SELECT lang, count(DISTINCT host), count(DISTINCT bytes) FILTER (WHERE ok), count(DISTINCT cost), count(DISTINCT score), count(DISTINCT fetched), count(DISTINCT url), count(DISTINCT (ok, host)) FROM docs # GROUP BY lang
                SELECT count(DISTINCT 1000 / bytes) FILTER (WHERE bytes <> 0), count(DISTINCT ARRAY[lang]), count(DISTINCT fetched - '2026-01-01') FROM docs #
                SELECT host, sum(bytes), count(DISTINCT lang), percentile_cont(0.5) WITHIN GROUP (ORDER BY score) FROM docs # GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2
                SELECT host, count(DISTINCT bytes) FROM docs # GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2
                SELECT host, count(DISTINCT bytes), percentile_disc(0.5) WITHIN GROUP (ORDER BY bytes) FROM docs # GROUP BY 1 ORDER BY 1 DESC LIMIT 4
                SELECT score * 0, count(DISTINCT -score * 0), percentile_disc(0.5) WITHIN GROUP (ORDER BY bytes) FROM docs # WHERE score > 0 GROUP BY 1
                SELECT lang, ok, grouping(ok, lang), count(DISTINCT host), corr(score, bytes), mode() WITHIN GROUP (ORDER BY host) FROM docs # GROUP BY CUBE (lang, ok)
                SELECT lang, stddev(score), var_pop(score + 1e6), variance(cost), stddev_pop(bytes::bigint), var_samp(score::real) FILTER (WHERE ok) FROM docs # GROUP BY lang
                SELECT ok, corr(score, bytes), covar_pop(score, bytes), covar_samp(bytes, cost), regr_count(score, bytes), regr_avgx(score, bytes), regr_avgy(score, bytes) FROM docs # GROUP BY ok
                SELECT regr_sxx(score, bytes), regr_syy(score, bytes), regr_sxy(score, bytes), regr_slope(score, bytes), regr_intercept(score, bytes), regr_r2(score, bytes) FROM docs #
                SELECT stddev(score * 0 + 0.1), corr(score, 0.1), regr_slope(0.1, score), regr_slope(score, 0.1), regr_r2(0.1, score), regr_r2(score, 0.1) FROM docs #
                SELECT url, stddev(score), var_pop(score), corr(score, bytes), regr_count(score, bytes), regr_sxx(score, bytes) FROM docs # WHERE url LIKE 'h1/%' GROUP BY url
                SELECT stddev(score), corr(score, bytes), regr_count(score, bytes) FROM docs # WHERE lang = 'none'
                SELECT lang, percentile_cont(ARRAY[0.1, 0.5, 0.99]) WITHIN GROUP (ORDER BY score), percentile_disc(ARRAY[0, 1]) WITHIN GROUP (ORDER BY bytes) FILTER (WHERE lang = 'en') FROM docs # GROUP BY 1
                SELECT percentile_cont(0.3) WITHIN GROUP (ORDER BY score DESC), percentile_disc(0.3) WITHIN GROUP (ORDER BY bytes DESC), percentile_disc(0.7) WITHIN GROUP (ORDER BY fetched DESC), percentile_disc(0) WITHIN GROUP (ORDER BY cost DESC) FROM docs #
                SELECT ok, percentile_disc(0.5) WITHIN GROUP (ORDER BY 9223372036854775807 - bytes), percentile_disc(0.5) WITHIN GROUP (ORDER BY bytes - 9223372036854775807), percentile_cont(0.4) WITHIN GROUP (ORDER BY 1.7e9 + score), percentile_cont(0.5) WITHIN GROUP (ORDER BY bytes % 7 - 3) FROM docs # GROUP BY 1
                SELECT percentile_disc(ARRAY[0, 0.01, 0.5, 0.9, 1]) WITHIN GROUP (ORDER BY CASE lang WHEN 'en' THEN 'NaN' WHEN 'de' THEN 'Infinity' WHEN 'fr' THEN '-Infinity' ELSE score END) FROM docs #
                SELECT lang, mode() WITHIN GROUP (ORDER BY bytes), bit_and(bytes | 9), bit_or(bytes), bit_xor(bytes), sum(DISTINCT bytes), avg(DISTINCT cost), count(*) FROM docs # GROUP BY lang
                SELECT ok, string_agg(DISTINCT lang, ',' ORDER BY lang DESC), array_agg(DISTINCT lang), array_agg(DISTINCT lang) FILTER (WHERE lang > 'e'), count(DISTINCT host) FROM docs # GROUP BY ok
                SELECT count(DISTINCT host) > 0, count(DISTINCT lang) > 0 FROM docs # WHERE random() < 2
                SELECT lang, url FROM (SELECT *, row_number() OVER (PARTITION BY lang, bytes % 2 ORDER BY score DESC, url) n FROM docs #) t WHERE n <= 3
                SELECT lang, url, n FROM (SELECT *, rank() OVER (PARTITION BY lang ORDER BY bytes / 100 DESC) n FROM docs #) t WHERE n <= 3
                SELECT url, n FROM (SELECT *, dense_rank() OVER (PARTITION BY ok ORDER BY bytes % 30, lang) n FROM docs #) t WHERE n < 9
                SELECT url FROM (SELECT *, rank() OVER (ORDER BY ok DESC) n FROM docs #) t WHERE n = 1
                SELECT ok, percentile_cont(0.3) WITHIN GROUP (ORDER BY timestamptz '2026-01-02 17:30:01' - fetched), percentile_cont(0.6) WITHIN GROUP (ORDER BY extract(epoch FROM now() - fetched) / 3600 DESC), percentile_disc(0.9) WITHIN GROUP (ORDER BY extract(epoch FROM now() - fetched)::int / 7) FROM docs # GROUP BY ok
                SELECT part, count(*), count(DISTINCT host), count(DISTINCT bytes % 300) FROM docs #, unnest(string_to_array(bytes || '101', '0', '1')) part WHERE length(part) IS DISTINCT FROM 2 GROUP BY 1
                SELECT d::date, count(DISTINCT host) FROM generate_series(timestamp '2026-01-01', '2026-01-04', '1 day') d JOIN docs # ON fetched >= d - interval '1 day' AND fetched < d + interval '1 day' GROUP BY 1
                SELECT code FROM langs WHERE code IN (SELECT lang FROM docs # WHERE ok) AND EXISTS (SELECT FROM docs # WHERE lang = code AND bytes > length(family))
                SELECT url, date_trunc('hour', now() - fetched), bytes FROM docs # ORDER BY fetched DESC, url LIMIT 4
                SELECT part, place, count(*), count(DISTINCT lang) FROM docs #, unnest(string_to_array(host, '1')) WITH ORDINALITY t(part, place) WHERE ok AND place < 3 GROUP BY 1, 2
                SELECT part, sum(bytes) FROM (SELECT unnest(string_to_array(url, '/')) part, bytes FROM docs #) t WHERE bytes > 0 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3
                SELECT bytes % 700, max(fetched) FROM docs # GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3
                SELECT bytes % 700, min(score), count(*) FROM docs # GROUP BY 1 ORDER BY 2, 1 LIMIT 3
                SELECT host, count(*), max(url) FROM docs # GROUP BY 1 HAVING count(*) >= 40
                SELECT bytes % 90, ok, sum(score - 20) FROM docs # GROUP BY 1, 2 HAVING sum(score - 20) > 400
                SELECT count(*) FROM (SELECT DISTINCT host FROM docs # LIMIT 7) t
                SELECT k, grouping(k), sum(n), avg(x), count(*), stddev(n), bool_or(n > 0) FROM (SELECT lang k, 1 n, score x FROM docs # UNION ALL SELECT host, -1, cost FROM docs # WHERE ok UNION ALL SELECT NULL, hits, NULL FROM events #) u WHERE n <> 3 GROUP BY ROLLUP (k)
                SELECT count(*), max(x) FROM (SELECT bytes x FROM docs # WHERE bytes < 0 UNION ALL SELECT rank FROM ranks # WHERE rank < 0) u
                SELECT * FROM (SELECT bytes % 900, rank() OVER (ORDER BY count(*) DESC) place FROM docs # GROUP BY 1) t WHERE place <= 4
                SELECT * FROM (SELECT bytes, row_number() OVER (ORDER BY avg(cost), bytes) place FROM docs # GROUP BY 1 HAVING count(*) > 2) t WHERE place = 3
                SELECT bytes + i * 10000, count(DISTINCT host), sum(cost) FROM docs #, generate_series(1, 12) i GROUP BY 1
                SELECT bytes + i * 10000, count(DISTINCT host), percentile_disc(0.5) WITHIN GROUP (ORDER BY score) FROM docs #, generate_series(1, 12) i GROUP BY 1
                """.lines();
    }

    /** {@code -Dqueries=2000} runs more. */
    static Stream<String> randomQueries() {
        return IntStream.range(0, Integer.getInteger("queries", 40))
                .mapToObj(seed -> new RandomQueries(new SplittableRandom(seed)).query());
    }

    @ParameterizedTest
    @MethodSource({"queries", "randomQueries"})
    void splittingNeverChangesTheAnswer(String template) {
        String onSource = template.replace("#", "");
        assertThat(Crawl.comparable(onSource, tables.run(onSource, null, 3)))
                .as(onSource)
                .isEqualTo(Crawl.comparable(onSource, tables.unsplit(onSource)));
        String sampled = template.replace("#", "TABLESAMPLE BERNOULLI (50)");
        List<String> expected = Crawl.comparable(onSource, tables.unsplit(sampled));
        assertThat(Crawl.comparable(onSource, tables.runWithoutRoom(sampled)))
                .as("%s without summaries", sampled)
                .isEqualTo(expected);
        for (int shards : List.of(1, 3)) {
            assertThat(Crawl.comparable(onSource, tables.run(sampled, null, shards)))
                    .as("%s on %d shards", sampled, shards)
                    .isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT lang, avg(bytes) FROM docs GROUP BY lang                    | 3 | 18
            SELECT url FROM docs ORDER BY score LIMIT 4                        | 3 | 12
            SELECT count(DISTINCT lang) FROM docs                              | 3 | 18
            SELECT host, count(*) FROM docs GROUP BY 1 ORDER BY 2 DESC LIMIT 1 | 1 | 130
            SELECT stddev(bytes) FROM docs                                     | 3 | 3
            SELECT stddev(score), corr(score, bytes) FROM docs                 | 3 | 3
            SELECT count(DISTINCT host), count(DISTINCT bytes) FROM docs       | 3 | 3
            SELECT percentile_cont(0.9) WITHIN GROUP (ORDER BY bytes) FROM docs | 3 | 12
            SELECT mode() WITHIN GROUP (ORDER BY lang), bit_or(bytes % 2) FROM docs | 3 | 27
            SELECT DISTINCT ON (lang) lang, url FROM docs ORDER BY 1, bytes    | 3 | 18
            SELECT url, count(*) FROM docs GROUP BY 1 ORDER BY 1 LIMIT 4       | 3 | 12
            SELECT count(part) FROM docs, unnest(string_to_array(url, '/')) part | 3 | 3
            SELECT sum(x) FROM (SELECT bytes x FROM docs UNION ALL SELECT -1 FROM docs WHERE ok) u | 3 | 6
            SELECT * FROM (SELECT host, rank() OVER (ORDER BY count(*) DESC) r FROM docs GROUP BY 1) t WHERE r = 1 | 1 | 130
            SELECT * FROM (SELECT url, rank() OVER (PARTITION BY lang ORDER BY score) r FROM docs) t WHERE r = 1 | 1 | 108
            """)
    void shardsSendNoMoreThanIsNeeded(String sql, int shards, int maxRows) {
        tables.run(sql, "50%", shards);
        assertThat(tables.rowsShipped()).isLessThanOrEqualTo(maxRows);
    }

    /** With the second key in place of {@code #}, the gateway has to fetch the copies of each row and number them. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            FROM docs, unnest(string_to_array(bytes % 100 || '101', '0', '1')) part GROUP BY # ; part ; upper(part)
            FROM docs JOIN generate_series(0, 5) i ON bytes % 6 <= i GROUP BY #                ; i    ; abs(i)
            """)
    void shardsCountEachCopiedRowOnce(String from, String key, String hiddenKey) {
        String sql = "SELECT #, count(DISTINCT bytes % 40), count(DISTINCT host) " + from;
        List<String> expected = Crawl.comparable(sql, tables.run(sql.replace("#", hiddenKey), "50%", 2));
        assertThat(Crawl.comparable(sql, tables.run(sql.replace("#", key), "50%", 2)))
                .isEqualTo(expected);
        assertThat(tables.rowsShipped()).isLessThanOrEqualTo(2L * expected.size());
    }

    /** A sample of all the rows needs no runners-up to judge its winners by. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT host, count(*) FROM docs GROUP BY 1 ORDER BY 2 DESC LIMIT 1 | 1 | 10
            SELECT * FROM (SELECT host, rank() OVER (ORDER BY count(*) DESC) r FROM docs GROUP BY 1) t WHERE r = 1 | 1 | 10
            SELECT bytes, sum(bytes) FROM docs WHERE bytes > 0 GROUP BY 1 ORDER BY 2 DESC LIMIT 1 | 2 | 1000
            SELECT code FROM langs WHERE EXISTS (SELECT FROM docs WHERE lang = code) | 1 | 12
            """)
    void andOnlyTheLeadersOfAWholeSample(String sql, int shards, int maxRows) {
        tables.run(sql, "100%", shards);
        assertThat(tables.rowsShipped()).isLessThanOrEqualTo(maxRows);
    }

    @Test
    void theSameWorkIsAnEqualFragmentWhateverTheQueryCallsIt() {
        var plain = (Read.Partial) onlyRead("SELECT site, count(*) FROM events WHERE hits > 1 GROUP BY 1", "10%");
        var nested = (Read.Partial) onlyRead(
                "SELECT count(*) + 1 FROM (SELECT 1 AS one, hits AS h, site AS s FROM events) e WHERE h > 1 GROUP BY s",
                "10%");
        assertThat(nested.fragment()).isEqualTo(plain.fragment());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM docs WHERE url = 'a'",
                "SELECT url FROM docs WHERE url LIKE 'a%' ORDER BY url LIMIT 9",
                "SELECT hits FROM events WHERE site = 1 AND at > '2026-01-01' ORDER BY site, at"
            })
    void keyReadsNeedNoEngine(String sql) {
        assertThat(onlyRead(sql, null)).isInstanceOf(Read.Rows.class);
        assertThat(Listing.is(tables.prepare(sql, null).plan(null).finalQuery()))
                .isTrue();
    }

    @Test
    void aKeyOnOneSideOfAJoinIsLookedUpOnBoth() {
        assertThat(tables.prepare("SELECT * FROM docs LEFT JOIN ranks USING (url) WHERE url = 'a'", null)
                        .plan(null)
                        .reads())
                .hasSize(2)
                .allMatch(read -> read instanceof Read.Rows rows && rows.isPoints());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT floor(extract(epoch FROM fetched) / 300) * 300, round(avg(bytes), 1) FROM docs GROUP BY 1",
                "SELECT lang, sum(CASE WHEN ok THEN cost ELSE 0 END) FROM docs GROUP BY 1 HAVING avg(cost) > 1 ORDER BY avg(bytes)"
            })
    void usualEstimatesCallNoFunctionInJava(String panel) {
        assertThat(tables.prepare(panel, "1%").plan(1L).toString())
                .contains("SUM")
                .doesNotContain("java_");
    }

    @Test
    void aScaledSumThatOverflowsIsAnError() {
        assertThatThrownBy(() -> tables.run("SELECT sum(9e34::numeric(38) + bytes) FROM docs", "10%", 2))
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        error -> assertThat(error.state()).isEqualTo(SqlState.NUMERIC_OUT_OF_RANGE));
    }

    private static Read onlyRead(String sql, @Nullable String rate) {
        List<Read> reads = tables.prepare(sql, rate).plan(1L).reads();
        assertThat(reads).hasSize(1);
        return reads.getFirst();
    }
}
