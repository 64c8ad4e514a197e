package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.planner.Gathering;
import io.minitable.planner.Read;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Windows over rows, correlated subqueries, outer joins and unions, which the planner turns into joins that shards can make. */
class OwnGroupsTest extends OnCrawlTables {
    private static final int FEW_ROWS = Crawl.DOCS / 4;
    private static final String DAYS = "generate_series(timestamptz '2025-12-31', '2026-01-06', '1 day') d";

    /** {@code #} marks where TABLESAMPLE goes. */
    static Stream<String> queries() {
        return """
            SELECT ok, count(*) FILTER (WHERE bytes > 2 * m), count(*) FROM (SELECT ok, bytes, avg(bytes) OVER (PARTITION BY lang) m FROM docs #) t GROUP BY 1
            SELECT ok, sum(s) FROM (SELECT ok, score / sum(score) OVER () s FROM docs #) t GROUP BY 1
            SELECT ok, sum(s) FROM (SELECT ok, score / sum(score) OVER (PARTITION BY lang) s FROM docs # WHERE bytes > 300) t GROUP BY 1
            SELECT ok, count(*) FROM (SELECT ok, (score - avg(score) OVER w) / stddev(score) OVER w z FROM docs # WINDOW w AS (PARTITION BY lang)) t WHERE z > 1 GROUP BY 1
            SELECT count(*), avg(score) FROM (SELECT score, avg(score) OVER (PARTITION BY lang) a, avg(score) OVER (PARTITION BY ok) b, count(bytes) OVER () n FROM docs #) t WHERE score > a AND score < 1.5 * b AND n > 5
            SELECT n > 500, ok, grouping(ok), count(*), sum(cost) FROM (SELECT ok, cost, count(*) OVER (PARTITION BY lang, ok) n FROM docs #) t GROUP BY ROLLUP (1, 2)
            SELECT count(*) FILTER (WHERE cost >= a), count(*) FILTER (WHERE a > cost), count(*) FILTER (WHERE bytes <= b) FROM (SELECT cost, bytes, avg(cost) OVER w a, avg(bytes) OVER w b FROM docs # WINDOW w AS (PARTITION BY lang)) t
            SELECT sum(CASE WHEN score < 0 THEN 1 / m ELSE score END) FROM (SELECT score, avg(score) OVER (PARTITION BY lang) m FROM docs #) t WHERE m < 0 OR score > 3
            SELECT count(*), sum(score / m) FROM (SELECT score, avg(score) OVER () m FROM docs # WHERE lang = 'none') t
            SELECT family, count(*) FROM (SELECT family, score, avg(score) OVER (PARTITION BY family) m FROM docs # JOIN langs ON lang = code) t WHERE score > m GROUP BY 1
            SELECT count(DISTINCT lang), percentile_disc(0.5) WITHIN GROUP (ORDER BY bytes / 100) FROM (SELECT *, avg(score) OVER (PARTITION BY ok) m FROM docs #) t WHERE score > m
            SELECT url, score - avg(score) OVER (PARTITION BY lang) s FROM docs # ORDER BY s DESC, url LIMIT 5
            SELECT lang, count(*), avg(score) FROM (SELECT lang, score, percent_rank() OVER (PARTITION BY lang ORDER BY bytes / 500) q FROM docs #) t WHERE q > 0.7 GROUP BY 1
            SELECT DISTINCT bytes / 500, cume_dist() OVER (ORDER BY bytes / 500 DESC NULLS LAST) FROM docs #
            SELECT ok, avg(p), avg(c) FROM (SELECT ok, percent_rank() OVER (ORDER BY lang) p, cume_dist() OVER (PARTITION BY ok ORDER BY lang NULLS FIRST) c FROM docs #) t GROUP BY 1
            SELECT q, count(*), count(b), min(b), max(b), sum(b), avg(b), stddev(b) FROM (SELECT bytes / 100 b, ntile(7) OVER (ORDER BY bytes / 100) q FROM docs #) t GROUP BY 1
            SELECT ok, q, count(*), sum(c) FILTER (WHERE c > 2), avg(c::float8) FROM (SELECT ok, round(cost, -1) c, ntile(4) OVER (PARTITION BY ok ORDER BY round(cost, -1) DESC) q FROM docs #) t WHERE q <> 2 GROUP BY 1, 2
            SELECT ok, count(*) FROM docs d # WHERE bytes > (SELECT avg(bytes) FROM docs e # WHERE e.lang = d.lang) GROUP BY 1
            SELECT count(*), count(*) FILTER (WHERE score > (SELECT avg(score) FROM docs e # WHERE e.ok = d.ok AND e.fetched::date = d.fetched::date)) FROM docs d #
            SELECT (SELECT count(*) FROM langs WHERE code > lang), count(*) FROM docs # GROUP BY 1
            SELECT d, count(DISTINCT bytes % 20), count(*) FROM @ JOIN docs # ON fetched >= d - interval '1 day' AND fetched < d + interval '1 day' AND ok GROUP BY 1
            SELECT d::date, ok, count(DISTINCT host), count(DISTINCT bytes % 20) FILTER (WHERE lang = 'en' AND fetched >= d), max(bytes), avg(score) FROM @ JOIN docs # ON fetched < d + interval '1 day' GROUP BY 1, 2
            SELECT d, family, count(DISTINCT bytes % 20) FROM @ JOIN (docs # JOIN langs ON lang = code) ON fetched::date BETWEEN d::date - 2 AND d::date GROUP BY 1, 2
            SELECT family, count(*), count(DISTINCT bytes % 20) FROM docs # LEFT JOIN langs ON (lang = code OR lang IS NULL AND code IS NULL) GROUP BY 1
            SELECT coalesce(part, 'none'), count(*) FROM docs # LEFT JOIN LATERAL unnest(string_to_array(replace(lang, 'de', ''), 'n')) part ON true GROUP BY 1
            SELECT date '2026-01-07' - n, count(DISTINCT bytes % 20) FROM generate_series(0, 9) n JOIN docs # ON fetched::date BETWEEN date '2026-01-07' - n - 2 AND date '2026-01-07' - n GROUP BY 1
            SELECT k, count(DISTINCT b), percentile_disc(0.5) WITHIN GROUP (ORDER BY b) FROM (SELECT 'good' k, bytes % 20 b FROM docs # WHERE ok UNION ALL SELECT 'all', bytes % 30 FROM docs # UNION ALL SELECT family, 1 FROM (SELECT 'known' family FROM docs # JOIN langs ON lang = code) u) t GROUP BY 1
            SELECT d, count(DISTINCT bytes % 20) FROM docs #, @ WHERE fetched > d - interval '36 hours' AND fetched <= d GROUP BY 1
            SELECT d::date, count(DISTINCT lang) FILTER (WHERE fetched >= d), count(DISTINCT bytes % 20), sum(cost) FROM @ LEFT JOIN docs # ON fetched >= d - interval '1 day' AND fetched < d + interval '1 day' GROUP BY 1
            SELECT d, (SELECT count(DISTINCT bytes % 20) FROM docs # WHERE ok AND fetched::date BETWEEN d::date - 1 AND d::date) FROM @
            SELECT d, count(DISTINCT bytes % 20) FROM (SELECT DISTINCT date_trunc('day', fetched) d FROM docs #) t JOIN docs # ON fetched > d - interval '1 day' AND fetched < d + interval '1 day' GROUP BY 1
            SELECT code, count(DISTINCT bytes % 20), percentile_cont(0.5) WITHIN GROUP (ORDER BY bytes / 100), count(*), corr(score, bytes), regr_count(score, bytes), sum(score * length(family)), sum(1 ORDER BY bytes) FROM langs LEFT JOIN docs # ON lang = code AND ok GROUP BY 1
            SELECT d, ok, count(DISTINCT bytes % 20), count(DISTINCT coalesce(lang, 'none')), sum(cost) FROM docs # RIGHT JOIN @ ON date_trunc('day', fetched) = d GROUP BY 1, 2
            SELECT d, percentile_disc(0.9) WITHIN GROUP (ORDER BY bytes / 100) FROM @ LEFT JOIN docs # ON fetched >= d AND fetched < d + interval '2 days' GROUP BY 1
            SELECT code, (SELECT count(DISTINCT bytes % 20) FROM docs # WHERE lang = code), (SELECT stddev(score) FROM docs # WHERE lang = code) FROM langs
            SELECT d, n, c FROM @, LATERAL (SELECT count(DISTINCT bytes % 20) n, count(*) c FROM docs # WHERE fetched > d - interval '2 days' AND fetched <= d) t
            SELECT ok, count(*) FROM docs d # WHERE bytes > (SELECT percentile_disc(0.9) WITHIN GROUP (ORDER BY bytes / 100) FROM docs e # WHERE e.lang = d.lang) GROUP BY 1
            SELECT ok, avg(score - m) FROM docs d #, LATERAL (SELECT avg(score) m FROM docs e # WHERE e.lang = d.lang) t GROUP BY 1
            SELECT (SELECT family FROM langs WHERE code <= lang ORDER BY code DESC LIMIT 1), count(*) FROM docs # GROUP BY 1
            SELECT f, sum(cost), count(*) FROM docs # LEFT JOIN LATERAL (SELECT family f FROM langs WHERE code < lang ORDER BY code DESC LIMIT 1) t ON true GROUP BY 1
            SELECT f, sum(cost) FROM docs # JOIN LATERAL (SELECT code f FROM langs WHERE code < lang ORDER BY code LIMIT 2) t ON f <> 'xx' AND ok GROUP BY 1
            SELECT (SELECT count(*) FROM langs, unnest(string_to_array(lang, 'e')) p WHERE p < code), count(*) FROM docs # GROUP BY 1
            SELECT b, count(url), count(*) FILTER (WHERE score <= b) FROM generate_series(-10, 60, 10) b LEFT JOIN docs # ON score >= b AND score < b + 10 GROUP BY 1
            SELECT k, count(*), avg(score) FROM (SELECT family k, score FROM docs # JOIN langs ON lang = code WHERE ok UNION ALL SELECT 'all', score FROM docs #) u GROUP BY 1
            SELECT family, count(*), max(lang) FROM (SELECT lang FROM docs # WHERE ok UNION ALL SELECT lang FROM docs # WHERE bytes > 900) u LEFT JOIN langs ON lang = code GROUP BY 1
            SELECT a.lang, count(*), sum(b) FROM docs a # JOIN (SELECT url, bytes * 2 b FROM docs # WHERE ok) c USING (url) WHERE b > 500 GROUP BY 1
            SELECT a.lang, count(*), count(one), sum(b) FROM docs a # LEFT JOIN (SELECT url, 1 AS one, 9000 / bytes b FROM docs # WHERE bytes > 0) c ON a.url = c.url AND a.ok GROUP BY 1
            SELECT coalesce(t.lang, 'other'), count(DISTINCT bytes % 20), percentile_disc(0.5) WITHIN GROUP (ORDER BY bytes / 100), count(*) FROM docs d # LEFT JOIN (SELECT lang FROM docs # GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT 2) t USING (lang) GROUP BY 1
            """.replace("@", DAYS).lines();
    }

    @ParameterizedTest
    @MethodSource("queries")
    void theAnswerIsThatOfTheQueryAsWritten(String template) {
        String sql = template.replace("#", "TABLESAMPLE BERNOULLI (50)");

        assertThat(Crawl.comparable(template, tables.run(sql, null, 3)))
                .as(sql)
                .isEqualTo(Crawl.comparable(template, tables.unsplit(sql)));
        assertThat(tables.rowsShipped()).as(sql).isLessThan(FEW_ROWS);
    }

    @ParameterizedTest
    @MethodSource("queries")
    void estimatesAndRefusalsAreThoseOfThePlainPlan(String template) {
        String sql = template.replace("#", "");
        for (String rate : List.of("100%", "50%", "2%")) {
            List<String> expected = outcome(sql, () -> plainly(tables.surveyed(sql, rate, 2)));
            assertThat(outcome(sql, () -> tables.run(sql, rate, 2)))
                    .as("%s at %s", sql, rate)
                    .isEqualTo(expected);
            assertThat(tables.rowsShipped()).as("%s at %s", sql, rate).isLessThan(FEW_ROWS);
        }
    }

    /** {@code -Dqueries=2000} runs more. */
    static Stream<String> randomQueries() {
        return IntStream.range(0, Integer.getInteger("queries", 15))
                .mapToObj(seed -> new RandomWindows(new SplittableRandom(seed)).query());
    }

    @ParameterizedTest
    @MethodSource("randomQueries")
    void anyMixOfThemIsAnsweredAsByThePlainPlan(String template) {
        String sampled = template.replace("#", "TABLESAMPLE BERNOULLI (10)");
        assertThat(Crawl.comparable(template, tables.run(sampled, null, 2)))
                .as(sampled)
                .isEqualTo(Crawl.comparable(template, tables.unsplit(sampled)));

        String sql = template.replace("#", "");
        assertThat(outcome(sql, () -> tables.run(sql, "20%", 2)))
                .as(sql)
                .isEqualTo(outcome(sql, () -> plainly(tables.surveyed(sql, "20%", 2))));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 64, 999, 5_000})
    void tilesHaveTheirSizesWhetherOrNotThereAreRowsForAll(int tiles) {
        String sql =
                "SELECT q, count(*), min(hits), max(hits) FROM (SELECT hits, ntile(%d) OVER (ORDER BY hits) q FROM events) t GROUP BY 1 ORDER BY 1"
                        .formatted(tiles);

        assertThat(tables.run(sql, "100%", 2)).isEqualTo(tables.unsplit(sql));
        assertThat(tables.rowsShipped()).isLessThan(20);
    }

    @Test
    void aComparisonOfEstimatesIsRefusedAsByThePlainPlan() {
        String sql =
                "SELECT a > b, count(*) FROM (SELECT avg(score) OVER () a, avg(bytes) OVER (PARTITION BY left(host, 2), ok) b FROM docs) t GROUP BY 1";

        assertThat(outcome(sql, () -> tables.run(sql, "20%", 2)))
                .isEqualTo(outcome(sql, () -> plainly(tables.surveyed(sql, "20%", 2))));
    }

    /** As a side, the total would be a constant of the list's read, and every change of it would have the shards scan again. */
    @Test
    void aTotalThatATopListOnlyShowsIsReadBesideIt() {
        String sql =
                "SELECT url, count(*) OVER (), score / sum(score) OVER () FROM docs ORDER BY score DESC, url LIMIT 5";

        assertThat(tables.prepare(sql, "50%").joinedPlan(1).orElseThrow().sides())
                .isEmpty();
    }

    @Test
    void aCalendarThatIsJoinedByEqualityIsNotUnnestedForEachRow() {
        String sql = "SELECT d, count(DISTINCT host) FROM " + DAYS
                + " LEFT JOIN docs ON date_trunc('day', fetched) = d GROUP BY 1";

        assertThat(tables.prepare(sql, "50%").joinedPlan(1).orElseThrow().sides())
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"count(*) FILTER (WHERE ok OR %s)", "sum(CASE WHEN %s AND ok THEN bytes END)"})
    void aListThatOnlyDecidesATestIsComputedOnce(String aggregate) {
        String sql = "SELECT %s FROM docs"
                .formatted(aggregate.formatted("lang IN (SELECT lang FROM docs GROUP BY 1 HAVING count(*) > 100)"));

        assertThat(tables.prepare(sql, "100%").joinedPlan(1).orElseThrow().sides())
                .hasSize(1);
        assertThat(tables.run(sql, "100%", 2)).isEqualTo(tables.unsplit(sql));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT d, count(DISTINCT host) FROM @ JOIN docs ON fetched >= d - interval '2 days' AND fetched < d + interval '1 day' GROUP BY 1",
                "SELECT d::date, count(DISTINCT host) FILTER (WHERE fetched > d - interval '1 day'), count(DISTINCT host) FROM @ LEFT JOIN docs ON fetched > d - interval '3 days' AND fetched <= d GROUP BY 1",
                "WITH days AS (SELECT generate_series(date '2026-01-01', date '2026-01-05', interval '1 day')::date d) SELECT d, count(DISTINCT host) FILTER (WHERE fetched::date = d), count(DISTINCT host) FROM days LEFT JOIN docs ON fetched::date BETWEEN d - 2 AND d GROUP BY 1",
                "SELECT d, (SELECT count(DISTINCT host) FROM docs WHERE fetched::date BETWEEN d::date - 2 AND d::date) FROM @",
                "SELECT d, count(DISTINCT host) FROM (SELECT DISTINCT fetched::date d FROM docs) t JOIN docs ON fetched::date <= d GROUP BY 1"
            })
    void shardsCountARowOnceHoweverManyWindowsHaveIt(String template) {
        String sql = template.replace("@", DAYS);

        assertThat(tables.prepare(sql, "50%").joinedPlan(1).orElseThrow().allReads())
                .filteredOn(read ->
                        read instanceof Read.Partial partial && partial.gathering() instanceof Gathering.Summarized)
                .isNotEmpty()
                .allMatch(read -> !((Gathering.Summarized) ((Read.Partial) read).gathering())
                        .windowsMicros()
                        .isEmpty());
        assertThat(Crawl.comparable(sql, tables.run(sql, "100%", 3)))
                .isEqualTo(Crawl.comparable(sql, tables.unsplit(sql)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"date_trunc('week', d)", "d::date", "d"})
    void aGroupOfSeveralWindowsCountsAValueOnce(String key) {
        String sql = """
                SELECT %s, count(DISTINCT host) FROM generate_series(timestamp '2026-01-01', '2026-01-04', '12 hours') d
                JOIN docs TABLESAMPLE BERNOULLI (50) ON fetched >= d - interval '1 day' AND fetched < d GROUP BY 1""".formatted(key);

        assertThat(Crawl.comparable(sql, tables.run(sql, null, 2)))
                .isEqualTo(Crawl.comparable(sql, tables.unsplit(sql)));
    }

    @Test
    void totalsAreReadWithTheDistinctCountsOfTheSameGroups() {
        String sql =
                "SELECT (SELECT sum(bytes) FROM docs), count(DISTINCT host), count(*), (SELECT count(DISTINCT host) + max(bytes) FROM docs) FROM docs";

        assertThat(tables.prepare(sql, "100%").plan(1L).reads()).hasSize(1);
        assertThat(tables.run(sql, "100%", 2)).isEqualTo(tables.unsplit(sql));
    }

    @Test
    void aJoinOnEqualityOrTwoNullsIsLookedUpAndMatchesTheNulls() {
        String sql = """
                SELECT name, count(*) FROM docs JOIN (VALUES ('en', 'English'), (NULL, 'none')) t(code, name)
                ON %s GROUP BY 1 ORDER BY 1""";
        String spelledOut = sql.formatted("code IS NULL AND lang IS NULL OR lang = code");

        assertThat(tables.prepare(spelledOut, "100%")
                        .joinedPlan(1)
                        .orElseThrow()
                        .sides())
                .singleElement()
                .matches(side -> side.onShards().keyCount() == 1);
        assertThat(tables.run(spelledOut, "100%", 2))
                .hasSize(2)
                .isEqualTo(tables.unsplit(sql.formatted("coalesce(lang, '') = coalesce(code, '')")));
    }

    @Test
    void branchesThatShareALabelAreCountedTogether() {
        String sql = """
                SELECT k, count(DISTINCT host) FROM (SELECT 'a' k, host FROM docs WHERE ok UNION ALL SELECT 'b', host FROM docs
                UNION ALL SELECT 'a', host FROM docs WHERE lang = 'en') t GROUP BY 1 ORDER BY 1""";

        assertThat(tables.run(sql, "100%", 2)).isEqualTo(tables.unsplit(sql));
    }

    @Test
    void aGroupOfOneStepHasNoValuesOfTheWindowsOtherSteps() {
        String sql = "SELECT d, fetched::date, count(DISTINCT host) FROM " + DAYS
                + " JOIN docs ON fetched::date BETWEEN d::date - 2 AND d::date GROUP BY 1, 2";

        assertThat(Crawl.comparable(sql, tables.run(sql, "100%", 2)))
                .isEqualTo(Crawl.comparable(sql, tables.unsplit(sql)));
    }

    @Test
    void groupsAndTheirCoarserTotalsAreOneRead() {
        String sql = """
                SELECT lang, ok, n, m, (SELECT max(bytes) FROM docs) FROM (SELECT lang, sum(bytes) m FROM docs GROUP BY 1) a
                JOIN (SELECT ok, lang, count(*) n FROM docs GROUP BY 1, 2) b USING (lang) ORDER BY 1, 2""";

        assertThat(tables.prepare(sql, "100%").plan(1L).reads()).hasSize(1);
        assertThat(tables.run(sql, "100%", 2)).isEqualTo(tables.unsplit(sql));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "family > 'a'; false",
                "family = 'x' OR code < 'f'; false",
                "family = 'x' OR ok; true",
                "family IS NULL; true"
            })
    void aLeftJoinPadsNoRowThatItsConditionWouldDrop(String condition, boolean pads) {
        String sql = "SELECT ok, count(*) FROM docs LEFT JOIN langs ON lang = code WHERE %s GROUP BY 1 ORDER BY 1"
                .formatted(condition);

        assertThat(tables.prepare(sql, "100%").joinedPlan(1).orElseThrow().sides())
                .singleElement()
                .matches(side -> side.onShards().isPadded() == pads);
        assertThat(tables.run(sql, "100%", 2))
                .isEqualTo(
                        tables.unsplit(sql.replace("WHERE " + condition, "WHERE (%s) IS TRUE".formatted(condition))));
    }

    @Test
    void aValueThatNoRowNeedsFailsNoQuery() {
        String sql =
                "SELECT count(CASE WHEN score < 0 THEN 1 / (m - m) END) FROM (SELECT score, avg(score) OVER (PARTITION BY lang) m FROM docs) t";

        assertThat(tables.run(sql, "100%", 2)).isEqualTo(tables.unsplit(sql));
    }

    private static List<List<@Nullable Object>> plainly(PreparedQuery query) {
        return tables.run(query, query.plan(1L), 2);
    }

    private static List<String> outcome(String sql, Supplier<List<List<@Nullable Object>>> rows) {
        try {
            return Crawl.comparable(sql, rows.get());
        } catch (MinitableException refusal) {
            assertThat(refusal.state()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
            return List.of(refusal.getMessage());
        }
    }
}
