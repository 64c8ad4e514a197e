package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.planner.JoinedPlan;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class BroadcastJoinsTest extends OnCrawlTables {
    /** The reads of these queries bring only groups and sides, which are far fewer than the sampled rows. */
    private static final int FEW_ROWS = Crawl.DOCS / 5;

    @AfterEach
    void reset() {
        tables.limitSides(Long.MAX_VALUE);
        tables.allowDimensions();
    }

    /** {@code #} marks where TABLESAMPLE goes. */
    static Stream<String> queries() {
        return """
                SELECT family, count(*), avg(bytes) FROM docs # JOIN langs ON lang = code GROUP BY 1
                SELECT code, count(*), count(url), sum(coalesce(bytes, 7)), max(family), count(family), min(host) FROM langs LEFT JOIN docs # ON lang = code AND ok GROUP BY 1
                SELECT family, ok, count(*), avg(cost) FILTER (WHERE code <> 'de'), count(*) FILTER (WHERE ok IS NOT TRUE) FROM docs # FULL JOIN langs ON lang = code GROUP BY ROLLUP (1, 2)
                SELECT code, count(DISTINCT bytes / 500), count(url) FROM langs LEFT JOIN docs # ON lang = code GROUP BY 1
                SELECT code, (SELECT count(*) FROM docs # WHERE lang = code AND ok) FROM langs
                SELECT code, n, b FROM langs, LATERAL (SELECT count(*) n, avg(bytes) b FROM docs # WHERE lang > code) t
                SELECT code, url FROM langs, LATERAL (SELECT url FROM docs # WHERE lang = code ORDER BY score DESC, url LIMIT 2 OFFSET 1) t
                SELECT g, count(url) FROM generate_series(timestamptz '2025-12-31', '2026-01-03', '1 hour') g LEFT JOIN docs # ON date_trunc('hour', fetched) = g GROUP BY 1
                SELECT g, sum(bytes) FROM generate_series(timestamptz '2026-01-01 00:00:07', '2026-01-05', '1 hour') g LEFT JOIN docs # ON fetched >= g AND fetched < g + interval '90 min' GROUP BY 1
                SELECT g, count(url) FROM generate_series(timestamptz '2026-01-01', '2026-01-05', '2 hours') g LEFT JOIN docs # ON date_trunc('minute', fetched) BETWEEN g - interval '1 day' AND g GROUP BY 1
                SELECT g, (SELECT count(*) FROM docs # WHERE g >= date_trunc('hour', fetched)) FROM generate_series(timestamptz '2026-01-01', '2026-01-05', '1 day') g
                SELECT name, sum(x), count(x) FROM docs #, LATERAL (VALUES ('bytes', bytes), ('score', score), ('one', 1)) t (name, x) WHERE x > 0 GROUP BY 1
                SELECT url, count(*) OVER (), score / sum(score) OVER () FROM docs # ORDER BY score DESC, url LIMIT 5
                SELECT url, rank() OVER (ORDER BY score DESC) r, dense_rank() OVER (ORDER BY score DESC) FROM docs # ORDER BY r, url LIMIT 9 OFFSET 2
                SELECT url, row_number() OVER (ORDER BY cost, url), max(bytes) OVER () FROM docs # WHERE ok ORDER BY cost, url LIMIT 9
                SELECT lang, (array_agg(url ORDER BY score DESC, url))[1], (array_agg(bytes ORDER BY score DESC, url))[3], (array_agg(fetched ORDER BY url))[2], sum(cost) FROM docs # GROUP BY 1 HAVING count(*) > 1
                SELECT (array_agg(host ORDER BY url DESC))[1] FROM docs # WHERE bytes < 0
                SELECT family, code, count(*), count(code) FROM docs # LEFT JOIN langs ON lang = code WHERE family IS DISTINCT FROM 'other' GROUP BY 1, 2
                SELECT family, sum(cost) FROM langs RIGHT JOIN docs # ON lang = code AND ok AND family <> 'other' GROUP BY 1
                SELECT upper(family), count(*), max(url) FROM langs JOIN docs # ON upper(code) = upper(lang) AND length(family) < bytes / 100 GROUP BY 1
                SELECT a.family, b.code, count(*) FROM langs a, langs b, docs # WHERE a.code = lang AND b.family = a.family AND b.code <> lang GROUP BY 1, 2
                SELECT w, count(*), sum(bytes * w) FROM docs # JOIN (VALUES ('en', 1), ('en', 1), ('en', 2), (NULL, 3), ('de', NULL)) v (l, w) ON lang = l GROUP BY 1
                SELECT w, l, count(*) FROM docs # LEFT JOIN (VALUES ('en', 1), ('en', 2), (NULL, 3)) v (l, w) ON lang IS NOT DISTINCT FROM l GROUP BY 1, 2
                SELECT l, count(*) FROM docs # JOIN (VALUES ('fr'), (NULL)) v (l) ON lang IS NOT DISTINCT FROM l GROUP BY 1
                SELECT count(*) FROM docs # JOIN (VALUES (NULL::text)) v (l) ON lang = l
                SELECT count(*) FROM docs # JOIN (VALUES ('fr'), ('fr')) v (l) ON lang = l
                SELECT w, count(*) FROM docs # JOIN (VALUES ('en', true, 1.5), ('de', false, 2.25)) v (l, o, w) ON lang = l AND ok = o GROUP BY 1
                SELECT low, count(*) FROM docs # JOIN (VALUES (0, 500), (500, 2000), (1000, 9000)) v (low, high) ON bytes >= low AND bytes < high GROUP BY 1
                SELECT count(*) FROM docs # JOIN (VALUES (1.0::float8), (2.5), (-0.0)) v (s) ON score = s
                SELECT count(*) FROM docs # JOIN generate_series(1::bigint, 300) n ON bytes = n * 3
                SELECT count(*) FROM docs # JOIN (SELECT n / 4.0 AS c FROM generate_series(1, 200) n) v ON cost = c::numeric(12, 2)
                SELECT name, count(*) FROM docs # JOIN (VALUES (date '2026-01-01', interval '1 day'), ('2026-01-03', '2 hours')) v (d, name) ON fetched::date = d GROUP BY 1
                SELECT count(*), sum(bytes) FROM docs # JOIN langs ON lang = code AND family = 'none'
                SELECT count(*), count(family) FROM docs # LEFT JOIN langs ON lang = code AND family = 'none'
                SELECT lang, count(*) FROM docs # WHERE lang IN (SELECT code FROM langs WHERE family = 'germanic') GROUP BY 1
                SELECT count(*) FROM docs # WHERE (lang, ok) IN (SELECT code, family = 'other' FROM langs)
                SELECT count(*) FROM docs # WHERE lang NOT IN (SELECT code FROM langs)
                SELECT count(*) FROM docs # WHERE lang NOT IN (SELECT nullif(code, 'de') FROM langs)
                SELECT count(*) FROM docs # WHERE lang NOT IN (SELECT code FROM langs WHERE family = 'none')
                SELECT lang IN (SELECT nullif(code, 'de') FROM langs), lang IN (SELECT code FROM langs), count(*) FROM docs # GROUP BY 1, 2
                SELECT count(*) FILTER (WHERE lang IN (SELECT code FROM langs) OR NOT ok) FROM docs #
                SELECT count(*) FROM docs # WHERE EXISTS (SELECT FROM langs WHERE code = lang AND family = 'other' AND ok)
                SELECT count(*) FROM docs # WHERE NOT EXISTS (SELECT 1 FROM langs WHERE code = lang LIMIT 1)
                SELECT count(*) FROM docs # WHERE lang IN (SELECT code FROM langs WHERE (family = 'other') = ok)
                SELECT count(*) FROM docs # WHERE EXISTS (SELECT FROM langs WHERE family = 'other') AND bytes > (SELECT 300 * length(max(family)) FROM langs)
                SELECT count(*) FROM docs # WHERE lang = (SELECT code FROM langs WHERE family = 'none') OR ok
                SELECT (SELECT family FROM langs WHERE code = lang), count(*) FROM docs # GROUP BY 1
                SELECT part, count(*) FROM docs #, unnest(string_to_array(url, '/')) part WHERE lang IN (SELECT code FROM langs) AND part LIKE 'h1_' GROUP BY 1
                SELECT url, family FROM docs # JOIN langs ON lang = code WHERE ok ORDER BY family, score DESC, url LIMIT 5
                SELECT url FROM docs # WHERE lang NOT IN (SELECT code FROM langs) ORDER BY url LIMIT 3 OFFSET 2
                SELECT lang, ok, count(*) FROM docs # WHERE lang IN (SELECT lang FROM docs # GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT 2) GROUP BY 1, 2
                SELECT d.lang, ok, sum(cost) FROM docs d # JOIN (SELECT lang, sum(cost) c FROM docs # GROUP BY 1 ORDER BY c DESC LIMIT 3) t ON d.lang = t.lang GROUP BY 1, 2
                SELECT ok, avg(CASE WHEN score > mean THEN 1 ELSE 0 END::float8) FROM docs d # JOIN (SELECT lang, avg(score) mean FROM docs # GROUP BY 1) t ON d.lang IS NOT DISTINCT FROM t.lang GROUP BY 1
                SELECT count(*), count(n) FROM docs d # LEFT JOIN (SELECT lang, count(*) n FROM docs # GROUP BY 1 HAVING count(*) > 800) t ON d.lang = t.lang
                SELECT count(*) FROM docs # WHERE score > (SELECT avg(score) FROM docs #)
                SELECT count(*) FROM docs # WHERE bytes > (SELECT avg(bytes) FROM docs #)
                SELECT count(*) FILTER (WHERE hits >= a), count(*) FILTER (WHERE a > hits), count(*) FILTER (WHERE hits <= a), count(*) FILTER (WHERE -hits > -a) FROM events #, (SELECT avg(hits) a FROM events #) t
                SELECT count(*) FILTER (WHERE cost > a), count(*) FILTER (WHERE cost < a), count(*) FILTER (WHERE cost >= b) FROM docs #, (SELECT avg(cost) a, avg(length(left(url, 2))) b FROM docs #) t
                SELECT count(*) FROM docs # WHERE fetched > (SELECT max(fetched) FROM docs #) - interval '1 day'
                SELECT count(*) FROM docs # WHERE lang IN (SELECT lang FROM docs # JOIN langs ON lang = code GROUP BY 1 ORDER BY count(*) DESC LIMIT 1)
                SELECT family, count(DISTINCT code), count(DISTINCT ok), stddev(score), percentile_disc(0.5) WITHIN GROUP (ORDER BY length(host)) FROM docs # LEFT JOIN langs ON lang = code GROUP BY 1
                SELECT family, count(*), minitable_low(count(*)), minitable_high(sum(bytes)) FROM docs # JOIN langs ON lang = code GROUP BY 1
                """.lines();
    }

    @ParameterizedTest
    @MethodSource("queries")
    void anAggregateAboveAJoinRunsBesideTheRows(String template) {
        String sampled = template.replace("#", "TABLESAMPLE BERNOULLI (50)").replaceAll("minitable_(low|high)", "");
        List<String> expected = Crawl.comparable(template, tables.unsplit(sampled));
        for (int shards : List.of(1, 3)) {
            assertThat(Crawl.comparable(template, tables.run(sampled, null, shards)))
                    .as(sampled)
                    .isEqualTo(expected);
            assertThat(tables.rowsShipped()).as(sampled).isLessThan(FEW_ROWS);
        }
    }

    @ParameterizedTest
    @MethodSource("queries")
    void estimatesAndRefusalsAreThoseOfAJoinAtTheGateway(String template) {
        String sql = template.replace("#", "");
        for (String rate : List.of("50%", "0.4%")) {
            tables.limitSides(0);
            List<String> expected = outcome(sql, rate);
            tables.limitSides(Long.MAX_VALUE);
            assertThat(outcome(sql, rate)).as("%s at %s", sql, rate).isEqualTo(expected);
            assertThat(tables.rowsShipped()).as(sql).isLessThan(FEW_ROWS);
        }
    }

    /** The sides differ among the variants that the probes compare, as their groups are thin. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM docs WHERE host IN (SELECT host FROM docs GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT 30)",
                "SELECT count(*) FROM docs WHERE host IN (SELECT host FROM docs GROUP BY 1 ORDER BY avg(score) DESC, 1 LIMIT 30)",
                "SELECT count(*), count(n) FROM docs LEFT JOIN (SELECT host, count(*) n FROM docs GROUP BY 1 HAVING count(*) > 60) t USING (host)",
                "SELECT count(DISTINCT lang), percentile_disc(0.5) WITHIN GROUP (ORDER BY bytes) FROM docs JOIN (SELECT host, avg(score) s FROM docs GROUP BY 1) t USING (host) WHERE score > s",
                "SELECT count(*) FROM docs WHERE host NOT IN (SELECT host FROM docs GROUP BY 1 HAVING count(*) > 100)",
                "SELECT ok, avg((score > s)::int) FROM docs d JOIN (SELECT lang, avg(score) s FROM docs GROUP BY 1) t ON d.lang IS NOT DISTINCT FROM t.lang GROUP BY 1",
                "SELECT count(*) FROM docs JOIN (SELECT lang, stddev(score) s FROM docs GROUP BY 1) t USING (lang) WHERE score > s * 0.97",
                "SELECT sum(n) FROM (SELECT host, count(*) n FROM docs WHERE score > (SELECT avg(score) FROM docs) GROUP BY 1 HAVING count(*) > 50) t"
            })
    void eachVariantIsJoinedToItsOwnSide(String sql) {
        for (String rate : List.of("100%", "50%", "10%")) {
            tables.limitSides(0);
            List<String> expected = outcome(sql, rate);
            tables.limitSides(Long.MAX_VALUE);
            assertThat(outcome(sql, rate)).as("%s at %s", sql, rate).isEqualTo(expected);
        }
    }

    private static List<String> outcome(String sql, String rate) {
        try {
            return Crawl.comparable(sql, tables.run(sql, rate, 3));
        } catch (MinitableException refusal) {
            assertThat(refusal.state()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
            return List.of(refusal.getMessage());
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT code, n FROM langs LEFT JOIN (SELECT lang, count(*) n FROM docs # GROUP BY 1) t ON lang = code ORDER BY 1",
                "SELECT ARRAY(SELECT code FROM langs ORDER BY family DESC, 1), count(*) FROM docs #",
                "SELECT count((SELECT code FROM langs WHERE family = lang)) FROM docs #",
                "SELECT count(*) FROM docs # JOIN generate_series(1, 100) n ON bytes < n",
                "SELECT count(*), count(code) FROM docs # LEFT JOIN langs ON lang = code AND length(family) < score"
            })
    void whatCannotBeBroadcastIsJoinedAtTheGateway(String template) {
        String sql = template.replace("#", "TABLESAMPLE BERNOULLI (10)");
        assertThat(tables.run(sql, null, 3)).isEqualTo(tables.unsplit(sql));
    }

    @Test
    void aRowThatMatchesNothingFailsNoQueryThoughItIsAggregatedFirst() {
        String sql =
                "SELECT code, sum(7 / (lang <> 'ja')::int) FROM langs LEFT JOIN docs ON lang = code GROUP BY 1 ORDER BY 1";
        assertThat(tables.run(sql, "100%", 3)).isEqualTo(tables.unsplit(sql));
    }

    @Test
    void anErrorInGroupsThatAreJoinedKeepsItsState() {
        String sql =
                "SELECT sum(a) FROM (SELECT lang, sum(7 / (lang <> 'ja')::int) a FROM docs GROUP BY 1) t JOIN langs ON lang = code";

        assertThatThrownBy(() -> tables.run(sql, "100%", 2))
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        error -> assertThat(error.state().code()).isEqualTo("22012"));
    }

    @Test
    void subqueriesOfTheSameRowsShareOneRead() {
        String sql =
                "SELECT lang, count(*) * 1.0 / (SELECT count(*) FROM docs), (SELECT avg(bytes) FROM docs) FROM docs GROUP BY 1";
        assertThat(tables.prepare(sql, "50%").plan(1L).reads()).hasSize(1);
        assertThat(Crawl.comparable(sql, tables.run(sql, "100%", 3)))
                .isEqualTo(Crawl.comparable(sql, tables.unsplit(sql)));
    }

    @Test
    void aSubquerySharesARiskierReadThatIsMadeAnyway() {
        String sql = "SELECT sum(bytes * 2), (SELECT max(fetched) FROM docs) FROM docs";

        assertThat(tables.prepare(sql, "100%").plan(1L).reads()).hasSize(1);
        assertThat(tables.run(sql, "100%", 3)).isEqualTo(tables.unsplit(sql));
    }

    @Test
    void aSampleThatIsJoinedToItsOwnGroupsSendsNoSide() {
        String sql =
                "SELECT n / 50, sum(bytes) FROM docs JOIN (SELECT host, count(*) n FROM docs GROUP BY 1) t USING (host) GROUP BY 1 ORDER BY 1";

        assertThat(tables.prepare(sql, "50%").joinedPlan(1).orElseThrow().sides())
                .isEmpty();
        assertThat(tables.run(sql, "100%", 3)).isEqualTo(tables.unsplit(sql));
    }

    @Test
    void groupsThatAreTooManyForASideAreJoinedToGroupsAndNotToRows() {
        String sql =
                "SELECT ok, n > 500, count(*) FROM docs JOIN (SELECT lang, count(*) n FROM docs WHERE bytes > 9 GROUP BY 1) t USING (lang) GROUP BY 1, 2 ORDER BY 1, 2";
        tables.limitSides(0);

        var rows = tables.run(sql, "100%", 1);

        assertThat(tables.rowsShipped()).isLessThan(FEW_ROWS);
        assertThat(rows).isEqualTo(tables.unsplit(sql));
    }

    @Test
    void aLookUpThatFindsTwoRowsIsAnError() {
        assertThatThrownBy(() -> tables.run(
                        "SELECT count((SELECT code FROM langs WHERE (family = 'other') = ok)) FROM docs", "10%", 2))
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        error -> assertThat(error.state()).isEqualTo(SqlState.CARDINALITY_VIOLATION));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) %s, sum(hits) %<s FROM docs # JOIN events ON bytes %% 10 = site AND at < '2026-01-01 05:00'",
                "SELECT count(*) %s FROM docs # WHERE bytes IN (SELECT rank FROM ranks WHERE rank < 500)",
                "SELECT count(*) %s FROM docs # WHERE NOT EXISTS (SELECT FROM ranks WHERE rank = bytes)",
                "SELECT count(*) %s FROM docs # WHERE bytes > (SELECT max(rank) FROM ranks)",
                "SELECT count(*) %s FROM docs # WHERE bytes > (SELECT rank FROM ranks ORDER BY url LIMIT 1)"
            })
    void aDimensionIsWholeAndOnlyTheOtherTableIsScaled(String template) {
        tables.allowDimensions("docs", "ranks", "events");
        assertThat(tables.run(template.formatted("").replace("#", ""), "10%", 3))
                .isEqualTo(tables.unsplit(template.formatted("* 10").replace("#", "TABLESAMPLE BERNOULLI (10)")));
    }

    @Test
    void aDimensionIsOneSideForEveryRateAndEveryQueryThatUsesTheSameColumns() {
        tables.allowDimensions("docs", "events");
        List<JoinedPlan> sides = Stream.of("100%", "50%", "10%")
                .flatMap(rate -> Stream.of("count(*)", "avg(score * 2), minitable_low(sum(cost))")
                        .map(figures -> tables.prepare(
                                "SELECT hits, " + figures + " FROM docs JOIN events ON bytes = site GROUP BY 1", rate)))
                .map(query ->
                        query.joinedPlan(1).orElseThrow().sides().getFirst().plan())
                .toList();

        assertThat(sides).hasSize(6).containsOnly(sides.getFirst());
    }

    @Test
    void samplesThatAreJoinedOnTheirKeysStaySamples() {
        tables.allowDimensions("docs", "ranks");
        assertThat(tables.prepare("SELECT count(*) FROM ranks LEFT JOIN docs USING (url)", "10%")
                        .origins()
                        .dimensions())
                .isEmpty();
    }
}
