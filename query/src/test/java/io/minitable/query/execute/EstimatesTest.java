package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.estimate.Caveat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class EstimatesTest extends OnCrawlTables {

    /** Each query, and then what it must equal on the rows of the 10% sample, whose place {@code #} marks. */
    static Stream<List<String>> scaled() {
        return Stream.of("""
                SELECT count(*), sum(bytes), sum(cost), sum(score), avg(bytes), min(bytes), minitable_sample_rows() FROM docs
                SELECT count(*) * 10, sum(bytes) * 10, sum(cost) * 10, sum(score) * 10, avg(bytes), min(bytes), count(*) FROM docs #

                SELECT n FROM (SELECT count(*) n FROM (SELECT * FROM docs WHERE ok) d) t
                SELECT count(*) * 10 FROM docs # WHERE ok

                WITH hosts AS (SELECT host, lang, count(*) n, sum(bytes) b FROM docs GROUP BY 1, 2) SELECT lang, sum(n), sum(2 * b) FROM hosts GROUP BY 1
                SELECT lang, count(*) * 10.0, sum(bytes) * 20.0 FROM docs # GROUP BY 1

                SELECT host FROM docs GROUP BY host HAVING count(*) >= 150 ORDER BY sum(bytes) DESC
                SELECT host FROM docs # GROUP BY host HAVING count(*) >= 15 ORDER BY sum(bytes) DESC

                SELECT sum(n) FROM (SELECT count(*) n FROM docs UNION ALL SELECT count(*) FROM ranks UNION ALL SELECT count(*) FROM langs) u
                SELECT (SELECT count(*) FROM docs #) * 10.0 + (SELECT count(*) FROM ranks #) * 10 + 4

                SELECT count(*) FROM (SELECT url FROM docs UNION ALL SELECT url FROM ranks) u
                SELECT (SELECT count(*) FROM docs #) * 10 + (SELECT count(*) FROM ranks #) * 10

                SELECT lang, sum(count(*)) OVER (), 100 * count(*) / sum(count(*)) OVER (), rank() OVER (ORDER BY count(*)) FROM docs GROUP BY 1
                SELECT lang, sum(count(*)) OVER () * 10, 100 * count(*) / sum(count(*)) OVER (), rank() OVER (ORDER BY count(*)) FROM docs # GROUP BY 1

                SELECT lang, avg(count(*)) OVER (ORDER BY lang ROWS 1 PRECEDING) FROM docs GROUP BY 1
                SELECT lang, avg(count(*) * 10) OVER (ORDER BY lang ROWS 1 PRECEDING) FROM docs # GROUP BY 1

                SELECT url, count(*) OVER (PARTITION BY lang), avg(bytes) OVER () FROM docs
                SELECT url, 10 * count(*) OVER (PARTITION BY lang), avg(bytes) OVER () FROM docs #

                SELECT lang, grouping(lang), count(*) FROM docs GROUP BY ROLLUP (lang)
                SELECT lang, grouping(lang), count(*) * 10 FROM docs # GROUP BY ROLLUP (lang)

                SELECT count(*), sum(rank) FROM docs d, ranks r WHERE r.url = d.url
                SELECT count(*) * 10, sum(rank) * 10 FROM docs d #, ranks r # WHERE r.url = d.url

                SELECT count(*) FROM docs FULL JOIN ranks USING (url) WHERE rank IS NULL
                SELECT count(*) * 10 FROM docs # FULL JOIN ranks # USING (url) WHERE rank IS NULL

                SELECT count(*) FROM docs d WHERE NOT EXISTS (SELECT 1 FROM ranks r WHERE r.url = d.url) OR url IN (SELECT url FROM ranks WHERE rank < 9)
                SELECT count(*) * 10 FROM docs d # WHERE NOT EXISTS (SELECT 1 FROM ranks r WHERE r.url = d.url) OR url IN (SELECT url FROM ranks WHERE rank < 9)

                SELECT sum((SELECT count(*) FROM ranks r WHERE r.url = d.url)) FROM docs d
                SELECT count(*) * 10.0 FROM ranks #

                SELECT count(*), count(DISTINCT url) FROM (SELECT url FROM docs EXCEPT SELECT url FROM ranks) t
                SELECT count(*) * 10, count(*) * 10 FROM (SELECT url FROM docs # EXCEPT SELECT url FROM ranks) t

                SELECT sum(n) FROM (SELECT url, count(*) n FROM docs GROUP BY url HAVING count(*) < 2) t
                SELECT count(*) * 10.0 FROM docs #

                SELECT family, count(*), (SELECT count(*) FROM langs) FROM docs JOIN langs ON lang = code GROUP BY 1
                SELECT family, count(*) * 10, 4::bigint FROM docs # JOIN langs ON lang = code GROUP BY 1

                SELECT code, count(url), (SELECT count(*) FROM docs WHERE lang = code) FROM langs LEFT JOIN docs ON lang = code GROUP BY 1
                SELECT code, count(url) * 10, count(url) * 10 FROM langs LEFT JOIN docs # ON lang = code GROUP BY 1

                SELECT code, sum(CASE WHEN ok THEN 1 ELSE 0 END), sum(coalesce(bytes, 0)), count(*) FILTER (WHERE url IS NOT NULL AND code > 'a'), sum(CASE WHEN url IS NULL THEN 0 ELSE 2 END) FROM langs LEFT JOIN docs ON lang = code GROUP BY 1
                SELECT code, count(*) FILTER (WHERE ok) * 10, coalesce(sum(bytes), 0) * 10, count(url) * 10, count(url) * 20 FROM langs LEFT JOIN docs # ON lang = code GROUP BY 1

                SELECT family, percentile_disc(0.5) WITHIN GROUP (ORDER BY bytes) FROM langs LEFT JOIN docs ON lang = code GROUP BY 1
                SELECT family, percentile_disc(0.5) WITHIN GROUP (ORDER BY bytes) FROM langs LEFT JOIN docs # ON lang = code GROUP BY 1

                SELECT family, count(*) FROM langs LEFT JOIN docs ON lang = code WHERE ok GROUP BY 1
                SELECT family, count(*) * 10 FROM langs JOIN docs # ON lang = code WHERE ok GROUP BY 1

                SELECT at, sum(hits), count(*) FROM events WHERE site = 3 GROUP BY 1
                SELECT at, sum(hits), count(*) FROM events # WHERE site = 3 GROUP BY 1

                SELECT sum(n), count(DISTINCT at) FROM (SELECT at, count(*) n FROM events WHERE site = 3 GROUP BY 1) t
                SELECT count(*) * 10.0, count(*) * 10 FROM events # WHERE site = 3

                SELECT at, count(*) FROM (SELECT site, at FROM events WHERE site = 3 UNION ALL SELECT site, at FROM events) u GROUP BY 1
                SELECT at, (count(*) + count(*) FILTER (WHERE site = 3)) * 10 FROM events # GROUP BY 1

                SELECT label, at, sum(hits) FROM (SELECT 'site ' || site label, at, hits FROM events) e GROUP BY 1, 2
                SELECT 'site ' || site, at, sum(hits) FROM events # GROUP BY 1, 2

                SELECT k, at, count(*) FROM events JOIN (VALUES (1), (2)) v(k) ON k = site GROUP BY 1, 2
                SELECT site, at, count(*) FROM events # WHERE site IN (1, 2) GROUP BY 1, 2

                SELECT site % 2, at, count(*) FROM events GROUP BY 1, 2
                SELECT site % 2, at, count(*) * 10 FROM events # GROUP BY 1, 2

                SELECT family, count(DISTINCT url), count(DISTINCT CASE WHEN ok THEN url ELSE NULL END) FROM docs LEFT JOIN langs ON lang = code GROUP BY 1
                SELECT family, count(*) * 10, count(*) FILTER (WHERE ok) * 10 FROM docs # LEFT JOIN langs ON lang = code GROUP BY 1

                SELECT count(DISTINCT url) FROM docs, langs
                SELECT count(*) * 10 FROM docs #

                SELECT count(DISTINCT url) FROM langs JOIN LATERAL (SELECT url, code AS own FROM docs) d ON code = own
                SELECT count(*) * 10 FROM docs #

                SELECT count(DISTINCT (site, at)) FROM events
                SELECT count(*) * 10 FROM events #

                SELECT sum(c) FROM (SELECT round(sum(cost), 2) c FROM docs GROUP BY lang) t
                SELECT sum(cost) * 10 FROM docs #

                SELECT count(*) FROM docs WHERE bytes > (SELECT avg(bytes) FROM docs)
                SELECT count(*) * 10 FROM docs # WHERE bytes > (SELECT avg(bytes) FROM docs #)

                SELECT ok, count(*) FROM docs JOIN (SELECT lang FROM docs GROUP BY 1 ORDER BY count(*) DESC LIMIT 1) top USING (lang) GROUP BY 1
                SELECT ok, count(*) * 10 FROM docs # WHERE lang = 'en' GROUP BY 1

                SELECT lang, a.n - b.n FROM (SELECT lang, count(*) n FROM docs GROUP BY 1) a JOIN (SELECT lang, count(*) n FROM docs WHERE ok GROUP BY 1) b USING (lang)
                SELECT lang, 10 * count(*) FILTER (WHERE NOT ok) FROM docs # WHERE lang IS NOT NULL GROUP BY 1

                SELECT count(*) FROM docs a, ranks b, docs c WHERE a.url = c.url AND b.url = c.url
                SELECT count(*) * 10 FROM ranks #

                SELECT count(*) FROM ranks a FULL JOIN docs b USING (url) FULL JOIN ranks c USING (url)
                SELECT count(*) * 10 FROM docs #

                SELECT count(*) FROM events a JOIN events b ON a.site = b.site AND a.at = b.at
                SELECT count(*) * 10 FROM events #

                SELECT code, n FROM (SELECT code, family, (SELECT count(*) FROM docs WHERE lang = code) n FROM langs) t ORDER BY n DESC, code LIMIT 2
                SELECT code, n FROM (SELECT code, family, (SELECT (count(*) * 10) FROM docs # WHERE lang = code) n FROM langs) t ORDER BY n DESC, code LIMIT 2

                SELECT code, 100 * n / sum(n) OVER (), sum(n) OVER (ORDER BY code), rank() OVER (ORDER BY n), lag(n) OVER (ORDER BY code), avg(n) OVER (ORDER BY code ROWS 1 PRECEDING) FROM (SELECT code, family, (SELECT count(*) FROM docs WHERE lang = code) n FROM langs) t
                SELECT code, 100 * n / sum(n) OVER (), sum(n) OVER (ORDER BY code), rank() OVER (ORDER BY n), lag(n) OVER (ORDER BY code), avg(n) OVER (ORDER BY code ROWS 1 PRECEDING) FROM (SELECT code, family, (SELECT (count(*) * 10) FROM docs # WHERE lang = code) n FROM langs) t

                SELECT family, sum(n), count(*) FROM langs, LATERAL (SELECT count(*) n, sum(bytes) b FROM docs WHERE lang = code) c GROUP BY 1
                SELECT family, sum(n), count(*) FROM langs, LATERAL (SELECT (count(*) * 10) n, sum(bytes) b FROM docs # WHERE lang = code) c GROUP BY 1

                SELECT code, max(n) FROM (SELECT code, family, (SELECT count(*) FROM docs WHERE lang = code) n FROM langs) t GROUP BY 1
                SELECT code, max(n) FROM (SELECT code, family, (SELECT (count(*) * 10) FROM docs # WHERE lang = code) n FROM langs) t GROUP BY 1

                SELECT sum((SELECT n FROM (SELECT lang, count(*) n FROM docs GROUP BY 1) g WHERE lang = code)) FROM langs
                SELECT sum((SELECT n FROM (SELECT lang, (count(*) * 10) n FROM docs # GROUP BY 1) g WHERE lang = code)) FROM langs

                SELECT code FROM (SELECT code, family, (SELECT count(*) FROM docs WHERE lang = code) n FROM langs) t WHERE n > 0 AND n <> 0 AND n >= 1 AND NOT n = 0 AND n IS NOT NULL AND n < 5000
                SELECT code FROM (SELECT code, family, (SELECT (count(*) * 10) FROM docs # WHERE lang = code) n FROM langs) t WHERE n > 0 AND n <> 0 AND n >= 1 AND NOT n = 0 AND n IS NOT NULL AND n < 5000

                SELECT code, CASE WHEN n = 0 THEN 0 ELSE 100000 / n END, 100000 / nullif(n, 0) FROM (SELECT code, family, (SELECT count(*) FROM docs WHERE lang = code) n FROM langs) t
                SELECT code, CASE WHEN n = 0 THEN 0 ELSE 100000 / n END, 100000 / nullif(n, 0) FROM (SELECT code, family, (SELECT (count(*) * 10) FROM docs # WHERE lang = code) n FROM langs) t

                SELECT max(n) FROM (SELECT count(*) n FROM docs UNION ALL SELECT count(*) FROM docs WHERE ok) t
                SELECT max(n) FROM (SELECT (count(*) * 10) n FROM docs # UNION ALL SELECT (count(*) * 10) FROM docs # WHERE ok) t

                SELECT lang, 100 * count(*) / max(n) FROM docs, (SELECT count(*) n FROM docs) t GROUP BY 1
                SELECT lang, 100 * (count(*) * 10) / max(n) FROM docs #, (SELECT (count(*) * 10) n FROM docs #) t GROUP BY 1

                SELECT host, sum(count(*)) OVER (ORDER BY host) FROM docs GROUP BY 1 HAVING count(*) > 0 ORDER BY count(*) DESC, host LIMIT 5
                SELECT host, sum((count(*) * 10)) OVER (ORDER BY host) FROM docs # GROUP BY 1 HAVING (count(*) * 10) > 0 ORDER BY (count(*) * 10) DESC, host LIMIT 5

                SELECT CASE WHEN r <= 2 THEN host END, sum(n) FROM (SELECT host, count(*) n, rank() OVER (ORDER BY count(*) DESC) r FROM docs GROUP BY 1) t GROUP BY 1
        SELECT CASE WHEN r <= 2 THEN host END, sum(n) * 10 FROM (SELECT host, count(*) n, rank() OVER (ORDER BY count(*) DESC) r FROM docs # GROUP BY 1) t GROUP BY 1

        SELECT minitable_low(min(bytes)), minitable_high(min(bytes)), minitable_low(max(bytes)), minitable_high(corr(bytes, bytes)) FROM docs
                SELECT NULL, min(bytes), max(bytes), NULL FROM docs #
                """.split("\n\n")).map(pair -> pair.lines().toList());
    }

    @ParameterizedTest
    @MethodSource("scaled")
    void totalsAreScaledExactlyOnce(List<String> queries) {
        String sql = queries.getFirst();
        List<String> expected =
                Crawl.comparable(sql, tables.unsplit(queries.getLast().replace("#", "TABLESAMPLE BERNOULLI (10)")));
        for (int shards : List.of(1, 3)) {
            assertThat(Crawl.comparable(sql, tables.run(sql, "10%", shards))).isEqualTo(expected);
        }
    }

    static Stream<String> misleading() {
        return """
                SELECT avg(n) FROM (SELECT count(*) n FROM docs GROUP BY host) t
                SELECT sum(n * n) FROM (SELECT count(*) n FROM docs GROUP BY host) t
                SELECT sum(n + 1) FROM (SELECT count(*) n FROM docs GROUP BY host) t
                SELECT sum(a) FROM (SELECT avg(bytes) a FROM docs GROUP BY host) t
                SELECT n, sum(n) FROM (SELECT count(*) n FROM docs GROUP BY host) t GROUP BY n
                SELECT count(*) FROM (SELECT DISTINCT host FROM docs) t
                SELECT count(*) FROM (SELECT DISTINCT ON (host) url FROM docs) t
                SELECT count(*) FROM (SELECT host FROM docs UNION SELECT lang FROM docs) t
                SELECT count(*) FROM (SELECT * FROM docs LIMIT 10) t
                SELECT count(*) FROM (SELECT lang FROM docs UNION ALL SELECT code FROM langs) t
                SELECT host, avg(count(*)) OVER () FROM docs GROUP BY host
                SELECT host, count(*) OVER () FROM docs GROUP BY host
                SELECT avg(gap) FROM (SELECT bytes - lag(bytes) OVER (ORDER BY bytes) gap FROM docs) t
                SELECT sum(DISTINCT bytes) FROM docs
                SELECT array_length(array_agg(DISTINCT host), 1) FROM docs
                SELECT cardinality(ARRAY(SELECT url FROM docs))
                SELECT sum(n) FROM (SELECT count(*) n FROM docs GROUP BY host ORDER BY n LIMIT 10) t
                SELECT host FROM docs GROUP BY host HAVING count(*) > 1
                SELECT host FROM docs GROUP BY host HAVING 10 <= count(bytes)
                SELECT host FROM docs GROUP BY host HAVING count(*) = 1
                SELECT host FROM docs GROUP BY host HAVING count(*) - 1 > 0.5
                SELECT host FROM docs GROUP BY host HAVING count(*) BETWEEN 2 AND 500
                SELECT host FROM docs GROUP BY host HAVING count(*) IN (1, 2)
                SELECT host FROM docs GROUP BY host HAVING count(DISTINCT lang) > 1
                SELECT host FROM docs GROUP BY host HAVING sum(CASE WHEN ok THEN 1 ELSE 0 END) > 2
                WITH t AS (SELECT host, count(*) n FROM docs GROUP BY host) SELECT sum(n) FROM t WHERE n > 1
                SELECT url FROM (SELECT url, count(*) OVER (PARTITION BY host) n FROM docs) t WHERE n > 1
                SELECT count(*) FROM docs a JOIN docs b ON a.host = b.host AND a.url < b.url AND a.bytes = b.bytes
                SELECT count(*) FROM events a JOIN events b USING (site)
                SELECT count(*) FROM docs d JOIN ranks r ON d.host = r.url
                SELECT count(*) FROM docs WHERE host IN (SELECT host FROM docs WHERE NOT ok)
                SELECT count(*) FROM docs WHERE host NOT IN (SELECT DISTINCT host FROM docs WHERE NOT ok)
                SELECT url FROM docs a WHERE EXISTS (SELECT FROM docs b WHERE b.bytes = a.bytes AND b.url <> a.url)
                SELECT url, (SELECT count(*) FROM docs b WHERE b.host = a.host) FROM docs a
                SELECT count(*) FROM docs WHERE host = ANY (ARRAY(SELECT host FROM docs WHERE NOT ok))
                SELECT host FROM docs EXCEPT SELECT host FROM docs WHERE ok
                SELECT code FROM langs WHERE NOT EXISTS (SELECT FROM docs WHERE lang = code)
                SELECT code FROM langs LEFT JOIN docs ON lang = code WHERE url IS NULL
                SELECT code, count(*) FROM langs LEFT JOIN docs ON lang = code GROUP BY code
                SELECT code, sum((ok IS NOT TRUE)::int) FROM langs LEFT JOIN docs ON lang = code GROUP BY code
                SELECT code, sum(num_nulls(bytes)) FROM langs LEFT JOIN docs ON lang = code GROUP BY code
                SELECT code, count(*) FILTER (WHERE NOT (ok AND code = 'en')) FROM langs LEFT JOIN docs ON lang = code GROUP BY code
                SELECT code, sum(CASE WHEN ok THEN 0 ELSE 1 END) FROM langs LEFT JOIN docs ON lang = code GROUP BY code
                SELECT code, avg(coalesce(bytes, 0)) FROM langs LEFT JOIN docs ON lang = code GROUP BY code
                SELECT code, sum(1 ORDER BY bytes) FROM langs LEFT JOIN docs ON lang = code GROUP BY code
                SELECT count(l) FROM (SELECT lang l, count(*) n FROM langs LEFT JOIN docs ON lang = code WHERE ok GROUP BY 1 ORDER BY 2 DESC LIMIT 2) t LEFT JOIN docs ON lang = l AND bytes < 0
                SELECT count(*) FROM (SELECT lang l, count(*) n FROM langs LEFT JOIN docs ON lang = code WHERE ok GROUP BY 1 ORDER BY 2 DESC LIMIT 2) t LEFT JOIN docs ON lang = l AND bytes < 0 WHERE l > ''
                SELECT count((SELECT l FROM (SELECT lang l, count(*) n FROM langs LEFT JOIN docs ON lang = code WHERE ok GROUP BY 1 ORDER BY 2 DESC LIMIT 2) t ORDER BY n DESC LIMIT 1)) FROM langs LEFT JOIN docs ON lang = code
                SELECT code, count(*) OVER (PARTITION BY lang) FROM langs LEFT JOIN docs ON lang = code
                SELECT code FROM langs LEFT JOIN docs ON lang = code WHERE ok IS NOT TRUE
                SELECT site, at, sum(hits) FROM events GROUP BY ROLLUP (site, at)
                SELECT count(*) FROM (SELECT url FROM docs UNION ALL SELECT url FROM ranks) u WHERE url = 'h1/7'
                SELECT n, count(*) FROM (SELECT code, family, (SELECT count(*) FROM docs WHERE lang = code) n FROM langs) t GROUP BY n
                SELECT max((SELECT count(*) OVER () FROM docs WHERE lang = code LIMIT 1)) FROM langs
                SELECT count(*) FROM langs WHERE (SELECT count(*) FROM docs WHERE lang = code) > 0
                SELECT max(n) FROM (SELECT url, count(*) OVER (PARTITION BY host) n FROM docs) w
                SELECT max(m) FROM (SELECT url, max(n) m FROM (SELECT url, count(*) OVER (PARTITION BY host) n FROM docs) w GROUP BY url) t
                SELECT max(m) FROM (SELECT max(n) OVER (PARTITION BY url) m FROM (SELECT url, count(*) OVER (PARTITION BY host) n FROM docs) w) t
                SELECT max((SELECT n FROM (SELECT url, count(*) OVER (PARTITION BY host) n FROM docs) w WHERE w.url = r.url)) FROM ranks r
                SELECT code FROM langs WHERE (SELECT count(*) FROM docs WHERE lang = code) = 0
                SELECT code FROM langs WHERE 1 > (SELECT count(*) FROM docs WHERE lang = code) OR code = 'en'
                SELECT code FROM langs WHERE NOT (SELECT count(*) FROM docs WHERE lang = code) > 0
                SELECT code, (SELECT count(*) FROM docs WHERE lang = code) = 0 FROM langs
                SELECT code FROM langs, LATERAL (SELECT count(*) n, sum(bytes) b FROM docs WHERE lang = code) c WHERE n <= 0
                SELECT code FROM (SELECT code, family, (SELECT count(*) FROM docs WHERE lang = code) n FROM langs) t WHERE n IN (0, 5000)
                SELECT left(code, 1) FROM (SELECT code, (SELECT count(*) FROM docs WHERE lang = code) n FROM langs) t GROUP BY 1 HAVING sum(n) = 0
                SELECT code FROM langs LEFT JOIN docs ON lang = code GROUP BY 1 HAVING count(url) = 0
                SELECT code FROM langs LEFT JOIN (SELECT lang, count(*) n FROM docs GROUP BY 1) g ON lang = code WHERE coalesce(n, 0) = 0
                SELECT code FROM langs LEFT JOIN (SELECT lang, count(*) n FROM docs GROUP BY 1) g ON lang = code WHERE n IS NULL
                SELECT host FROM docs GROUP BY 1 HAVING count(*) FILTER (WHERE NOT ok) = 0
                SELECT host FROM docs GROUP BY 1 HAVING sum(bytes) = 0
            SELECT host FROM docs GROUP BY 1 HAVING sum(bytes) FILTER (WHERE NOT ok) IS NULL
            SELECT host FROM docs GROUP BY 1 HAVING count(*) FILTER (WHERE ok) = count(*)
            SELECT code, CASE WHEN (SELECT count(*) FROM docs WHERE lang = code) = 0 THEN 'unused' ELSE 'used' END FROM langs
            SELECT url, fetched - lag(fetched) OVER (PARTITION BY host ORDER BY fetched, url) FROM docs
            SELECT bit_xor(bytes) FROM docs
            SELECT * FROM docs TABLESAMPLE BERNOULLI (1)
            """.lines();
    }

    @ParameterizedTest
    @MethodSource("misleading")
    void whatWouldMisleadIsRefusedBelowTheWholeTable(String sql) {
        assertRefused(sql);
        assertThat(Crawl.comparable(sql, tables.run(sql, "100%", 2)))
                .isEqualTo(Crawl.comparable(sql, tables.unsplit(sql)));
    }

    static void assertRefused(String sql) {
        assertThatThrownBy(() -> tables.run(sql, "10%", 2), sql.replace("%", "%%"))
                .isInstanceOfSatisfying(MinitableException.class, refusal -> {
                    assertThat(refusal.state()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
                    assertThat(refusal.hint()).contains("minitable.sample");
                });
    }

    @Test
    void aThresholdThatIsNotAConstantIsJudgedWhenItIsKnown() {
        String hosts = "SELECT host FROM docs GROUP BY host HAVING ";
        assertThatThrownBy(() -> tables.run(hosts + "(SELECT count(*) FROM langs) < count(*)", "10%", 2))
                .hasMessageContaining("threshold")
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        refusal -> assertThat(refusal.state()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED));
        assertThat(tables.run(hosts + "count(*) > (SELECT count(*) * 10 FROM langs)", "10%", 2))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(tables.run(hosts + "count(*) > 40", "10%", 2));
    }

    @Test
    void aTestForZeroAgainstAComputedValueIsRefused() {
        assertThatThrownBy(() -> tables.run(
                        "SELECT host FROM docs GROUP BY 1 HAVING count(*) FILTER (WHERE ok) < (SELECT count(*) / 4 FROM langs)",
                        "10%",
                        2))
                .hasMessageContaining("no sampled row settles");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
        SELECT bool_and(ok) FROM docs;                                   EVERY
        SELECT array_agg(DISTINCT host) FROM docs;                       LIST
        SELECT url, row_number() OVER (ORDER BY bytes) FROM docs;        POSITIONS
        SELECT lag(count(*)) OVER (ORDER BY host) FROM docs GROUP BY host; NEIGHBOURS
        SELECT count(DISTINCT host) FROM docs;                           DISTINCT
        SELECT url FROM docs WHERE bytes = (SELECT max(bytes) FROM docs); AT_EXTREME
        """)
    void whatNeedsCareHasANoticeBelowTheWholeTable(String sql, Caveat caveat) {
        assertThat(tables.prepare(sql, "10%").estimates().caveats()).contains(caveat);
        assertThat(tables.prepare(sql, "100%").estimates().caveats()).isEmpty();
    }

    @Test
    void aDistinctCountOfSomeKeysIsNotExtrapolated() {
        String sql = "SELECT count(DISTINCT CASE WHEN ok THEN url ELSE %s END) FROM docs";
        assertThat(tables.prepare(sql.formatted("NULL"), "10%").estimates().caveats())
                .doesNotContain(Caveat.DISTINCT);
        assertThat(tables.prepare(sql.formatted("host"), "10%").estimates().caveats())
                .contains(Caveat.DISTINCT);
    }

    @Test
    void aSampledKeyIsOneRowAndAnotherKeyIsRefused() {
        Object inside =
                tables.run("SELECT min(url) FROM docs", "10%", 1).getFirst().getFirst();
        assertThat(tables.run("SELECT count(*) FROM docs WHERE url = '" + inside + "'", "10%", 1))
                .containsExactly(List.of(1L));
        Object outside = tables.unsplit("SELECT url FROM docs EXCEPT SELECT url FROM docs TABLESAMPLE BERNOULLI (10)")
                .getFirst()
                .getFirst();
        assertRefused("SELECT * FROM (SELECT url AS u FROM docs) d WHERE u = '" + outside + "'");
    }

    @Test
    void smallGroupsAreNotRoundedBeforeTheyAreAddedUp() {
        assertThat(tables.run("SELECT sum(n)::bigint FROM (SELECT count(*) n FROM docs GROUP BY fetched) t", "40%", 2)
                        .getFirst()
                        .getFirst())
                .isEqualTo(tables.run("SELECT count(*) FROM docs", "40%", 2)
                        .getFirst()
                        .getFirst());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "count(*)",
                "count(*) FILTER (WHERE ok)",
                "sum(bytes)",
                "sum(cost)",
                "avg(score)",
                "avg(bytes)",
                "count(DISTINCT host)",
                "count(DISTINCT url)",
                "percentile_cont(0.5) WITHIN GROUP (ORDER BY bytes)",
                "percentile_disc(0.2) WITHIN GROUP (ORDER BY score DESC)"
            })
    void boundsEncloseTheEstimateHoweverTheQueryIsPlanned(String aggregate) {
        String sql = "SELECT minitable_low(%1$s), %1$s, minitable_high(%1$s) FROM docs".formatted(aggregate);
        List<List<@Nullable Object>> rows = tables.run(sql, "20%", 3);
        double[] values = rows.getFirst().stream()
                .mapToDouble(value -> ((Number) requireNonNull(value)).doubleValue())
                .toArray();
        assertThat(values).isSorted().doesNotHaveDuplicates();
        double truth =
                ((Number) requireNonNull(tables.run(sql, null, 1).getFirst().getFirst())).doubleValue();
        assertThat(truth).isCloseTo(values[1], within(values[2] - values[0]));
        assertThat(Crawl.comparable(sql, tables.run(sql, "20%", 1))).isEqualTo(Crawl.comparable(sql, rows));
        assertThat(Crawl.comparable(
                        sql, tables.run(sql + " GROUP BY ROLLUP (lang) HAVING grouping(lang) = 1", "20%", 2)))
                .isEqualTo(Crawl.comparable(sql, rows));
    }

    @Test
    void aCountOfNoSampledRowsHasAnUpperBound() {
        String sql =
                "SELECT (SELECT minitable_high(count(*)) FROM docs WHERE lang = code) FROM langs WHERE code = 'xx'";
        Object high = tables.run(sql, "10%", 2).getFirst().getFirst();
        assertThat(((Number) requireNonNull(high)).doubleValue()).isGreaterThan(10);
    }

    @Test
    void rowsThatAJoinRepeatsGetNoInterval() {
        String bound = "SELECT minitable_low(count(*)) FROM docs JOIN langs ON ";
        assertThat(tables.run(bound + "lang = code", "10%", 1).getFirst().getFirst())
                .isNotNull();
        assertThat(tables.run(bound + "lang < code", "10%", 1).getFirst().getFirst())
                .isNull();
    }
}
