package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.minitable.estimate.SitePlanner.Extent;
import io.minitable.estimate.Unsettled;
import java.nio.file.Path;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The shortest cases of faults that {@link SameAsSourceTest} looks for at random, and what must still be answered beside them. */
class AwkwardPanelsTest {
    @AutoClose
    static LocalTables tables;

    @BeforeAll
    static void load(@TempDir Path directory) {
        tables = AwkwardPages.load(directory, AwkwardPages.rows(new SplittableRandom(1)));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT coalesce(t.host, 'other'), count(*) FROM pages p LEFT JOIN (SELECT host FROM pages GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT 10) t ON t.host = p.host GROUP BY 1",
                "SELECT count(t.d) FROM pages p LEFT JOIN (SELECT d FROM pages WHERE ok GROUP BY 1 HAVING count(*) > 35) t ON t.d = p.d",
                "SELECT url, tags FROM pages ORDER BY bytes FETCH FIRST 5 ROWS WITH TIES",
                "SELECT round(stddev(bytes / 60.0), 1), round(var_pop(bytes / 7.0), 2) FROM pages",
                "SELECT tags, count(*) FROM pages GROUP BY 1",
                "SELECT count(*) FROM (SELECT url FROM pages WHERE ok UNION SELECT url FROM pages WHERE status = 200) t",
                "SELECT lang, ok, count(*), count(DISTINCT sect) FROM pages GROUP BY lang, ROLLUP (lang, ok)",
                "SELECT count(*), count(DISTINCT sect) FROM pages GROUP BY GROUPING SETS ((), ())",
            })
    void allTheRowsGiveTheSourcesAnswerAndHalfOfThemSomeAnswer(String sql) {
        List<String> truth = Crawl.comparable("", tables.unsplit(sql));

        assertThat(Crawl.comparable("", tables.run(sql, "100%", 3))).isEqualTo(truth);
        assertThat(Crawl.comparable("", tables.inForm(sql, Extent.WHERE_BETTER)))
                .isEqualTo(truth);
        assertThat(catchThrowable(() -> tables.choosing(sql, "50%")))
                .matches(failure -> failure == null || failure instanceof Unsettled);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            date '2026-04-11' - d | WHERE date '2026-04-11' - d <= 90 AND d >= '2026-01-01'
            date_trunc('hour', ts AT TIME ZONE 'America/New_York' + interval '30 minutes') | WHERE ts >= '2026-11-01 05:40Z' AND ts < '2026-11-01 06:50Z'
            job | WHERE job >= 1800000000000000000 AND job < 1800000000000000030
            p.lang | LEFT JOIN LATERAL (SELECT url FROM pages WHERE p.lang = 'l1' AND ok) z ON z.url = p.url
            coalesce(z.lang, 'l0') | LEFT JOIN (SELECT url, lang FROM pages WHERE coalesce(lang, 'l0') = 'l1') z USING (url)
            floor(extract(epoch FROM timestamp '2027-01-31' - d) / 86400) | WHERE timestamp '2027-01-31' - d < '380 days' AND timestamp '2027-01-31' - d > '1 year'
            extract(epoch FROM d)::int / 86400 | WHERE d >= '2026-01-01' AND d < '9999-12-31'
            extract(epoch FROM d)::int / 86400 | WHERE d >= '2026-01-01' AND d < '2100-01-01'
            status * 1000 | WHERE status > -2147483648 AND status <= 2147483647
            floor((50 - score) / 10) | WHERE 50 - score >= 1 AND score > 1
            """)
    void valuesThatAreAllSampledAreAllCounted(String value, String rest) {
        String sql =
                "SELECT count(DISTINCT %s), minitable_low(count(DISTINCT %<s)) FROM pages p %s".formatted(value, rest);
        Object truth = tables.unsplit("SELECT count(DISTINCT %s) FROM pages p %s".formatted(value, rest))
                .getFirst()
                .getFirst();

        assertThat(tables.run(sql, "100%", 2).getFirst()).containsOnly(truth);
        assertThat(tables.run(sql, "50%", 2).getFirst()).containsOnly(truth);
        assertThat(tables.inEngine(() -> tables.run(sql, "50%", 2)).getFirst()).containsOnly(truth);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            date '2026-04-11' - d | date '2026-04-11' - d > 70 AND d >= '2026-01-05' | 26
            bytes / 10 | bytes >= 0 AND bytes < 500 | 50
            floor(cost * 2) | cost >= 0.00 AND cost <= 20.00 | 41
            date_trunc('minute', ts AT TIME ZONE 'Asia/Kolkata') | ts >= '2026-11-01 05:00Z' AND ts < '2026-11-01 06:00Z' | 60
            """)
    void aRangeStillCapsWhatFewRowsSuggest(String value, String condition, long most) {
        String sql = "SELECT minitable_high(count(DISTINCT %s)) FROM pages WHERE %s".formatted(value, condition);

        assertThat(tables.run(sql, "3%", 2).getFirst()).containsOnly(most);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "count(DISTINCT sect) FROM pages WHERE sect NOT IN (SELECT sect FROM pages WHERE bytes < 100)",
                "count(*) FROM pages WHERE status NOT IN (SELECT CASE WHEN tags[1] IS DISTINCT FROM 'lone 1' THEN 200 END FROM pages GROUP BY 1 ORDER BY count(*) DESC LIMIT 2)",
                "count(*) FROM pages WHERE url <> ALL (SELECT sect FROM pages)",
                "count(*) FROM pages WHERE (sect, status) NOT IN (SELECT sect, status FROM pages WHERE bytes < 100)",
                "count(DISTINCT sect) FILTER (WHERE (sect IN (SELECT sect FROM pages WHERE bytes < 100)) IS FALSE) FROM pages",
                "count(*) FROM pages WHERE status NOT IN (SELECT CASE WHEN tags[1] IS DISTINCT FROM 'lone 1' THEN 200 END FROM pages)",
            })
    void aNotInThatAnUnsampledNullWouldOverturnIsRefused(String query) {
        assertThat(tables.choosing("SELECT " + query, "100%").getFirst()).containsOnly(0L);
        assertThatThrownBy(() -> tables.choosing("SELECT " + query, "20%")).isInstanceOf(Unsettled.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "count(DISTINCT sect) FROM pages WHERE sect NOT IN (SELECT sect FROM pages WHERE bytes < 100 AND sect IS NOT NULL)",
                "count(DISTINCT host) FROM pages WHERE host NOT IN (SELECT host FROM pages WHERE bytes < -45)",
                "count(DISTINCT sect) FROM pages WHERE bytes < 0 OR sect IN (SELECT sect FROM pages WHERE bytes < 100)",
                "count(DISTINCT sect) FILTER (WHERE sect IN (SELECT sect FROM pages WHERE bytes < 100)) FROM pages",
            })
    void aTestThatNoNullCanOverturnIsAnsweredBySite(String query) {
        long truth = (Long) tables.unsplit("SELECT " + query).getFirst().getFirst();

        assertThat((Long) tables.choosing("SELECT " + query, "50%").getFirst().getFirst())
                .isCloseTo(truth, withinPercentage(30));
        assertThat(tables.samplesRead()).doesNotContain("rows");
    }

    /** The ages are PostgreSQL's. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            date_trunc('hour', a, tz)   | 2026-11-01 01:00:00-04
            date_trunc('minute', a, tz) | 2026-11-01 01:30:00-04
            date_trunc('hour', b, tz)   | 2026-11-01 01:00:00-05
            date_trunc('day', b, tz)    | 2026-11-01 00:00:00-04
            date_trunc('hour', a + random() * interval '0', left(tz, 99 + random()::int)) | 2026-11-01 01:00:00-04
            age(a, b)                   | 1 mon -29 days -23:59:07
            age(b, a)                   | -1 mons +29 days 23:59:07
            age(b + interval '1 minute', a) | 00:00:07
            """)
    void theHourThatAutumnRepeatsIsTwoHours(String expression, String text) {
        tables.setTimeZone(ZoneId.of("America/New_York"));

        assertThat(tables.run("""
                SELECT (%s)::text
                FROM (VALUES (timestamptz '2026-11-01 05:30Z', timestamptz '2026-11-01 06:29:07Z', 'America/New_York')) t (a, b, tz)
                """.formatted(expression), null, 1).getFirst()).containsOnly(text);
    }

    @AfterEach
    void resetZone() {
        tables.setTimeZone(ZoneOffset.UTC);
    }
}
