package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.TableSchema;
import io.minitable.estimate.Refusal;
import io.minitable.estimate.SitePlanner.Extent;
import io.minitable.estimate.Unsettled;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which sample answers a query when a table has one by site, and what it answers. */
class SitesTest {
    private static final int HOSTS = 3_000;
    private static final String RATE = "10%";

    @AutoClose
    static LocalTables tables;

    /** Host n has about 1,500 / n pages. Every fifth host begins on day 2, and every seventh ends on day 1. */
    @BeforeAll
    static void load(@TempDir Path directory) {
        tables = new LocalTables(directory);
        var random = new SplittableRandom(5);
        List<List<@Nullable Object>> docs = new ArrayList<>();
        List<List<@Nullable Object>> links = new ArrayList<>();
        for (int host = 1; host <= HOSTS; host++) {
            for (int page = 1_500 / host + random.nextInt(3); page >= 0; page--) {
                String url = "h" + host + "/" + page;
                int day = host % 5 == 0 ? 2 + random.nextInt(2) : random.nextInt(host % 7 == 0 ? 2 : 4);
                docs.add(Arrays.asList(
                        "h" + host,
                        url,
                        day,
                        host % 3 == 0 ? "de" : "en",
                        random.nextInt(10) == 0 ? 500 : 200,
                        random.nextInt(1_000)));
                for (int link = random.nextInt(3); link > 0; link--) {
                    links.add(Arrays.asList(url, "h" + random.nextInt(HOSTS) + "/" + link, random.nextBoolean()));
                }
            }
        }
        List<Column> columns = List.of(
                Column.of("host", ColumnType.TEXT),
                Column.of("url", ColumnType.TEXT),
                Column.of("day", ColumnType.INTEGER),
                Column.of("lang", ColumnType.TEXT),
                Column.of("status", ColumnType.INTEGER),
                Column.of("bytes", ColumnType.INTEGER));
        tables.create("docs", TableSchema.of(columns, "host", "url"), true, docs.stream());
        tables.create("bare", TableSchema.of(columns, "host", "url"), true, docs.stream());
        tables.create("pages", TableSchema.of(columns, "url"), true, docs.stream());
        tables.create(
                "links",
                TableSchema.of(
                        List.of(
                                Column.of("src", ColumnType.TEXT),
                                Column.of("dst", ColumnType.TEXT),
                                Column.of("follow", ColumnType.BOOLEAN)),
                        "src",
                        "dst"),
                true,
                links.stream());
        tables.create(
                "owners",
                TableSchema.of(
                        List.of(Column.of("host", ColumnType.TEXT), Column.of("kind", ColumnType.INTEGER)), "host"),
                false,
                IntStream.rangeClosed(1, HOSTS).mapToObj(host -> Arrays.asList("h" + host, host % 2)));
        tables.sampleBy("docs", "", "host");
        tables.sampleBy("bare", "host");
        tables.sampleBy("links", "", "src");
        tables.surveyAt(RATE);
    }

    /** A {@code #} marks each figure that is scaled. The twin reads the sampled sites explicitly, and multiplies by hand. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT #count(DISTINCT host) FROM docs",
                "SELECT day, #count(DISTINCT host), #count(DISTINCT host) FILTER (WHERE status = 500) FROM docs GROUP BY 1",
                "SELECT round(100.0 * count(DISTINCT CASE WHEN status = 500 THEN host END) / count(DISTINCT host), 2) FROM docs",
                "SELECT lang, day, grouping(day), #count(DISTINCT host) FROM docs GROUP BY ROLLUP (1, 2)",
                "SELECT lang, #count(DISTINCT host) FROM docs GROUP BY 1 ORDER BY 2 DESC LIMIT 1",
                "SELECT #count(DISTINCT (host, day)) FROM docs",
                "SELECT #count(*) FROM (SELECT DISTINCT host FROM docs) t",
                "SELECT day, #count(*) FROM (SELECT DISTINCT host, day FROM docs) t GROUP BY 1",
                "SELECT n, #count(*) FROM (SELECT count(*) n FROM docs GROUP BY host) t GROUP BY 1 ORDER BY 1 LIMIT 5",
                "SELECT CASE WHEN n = 1 THEN 'one' ELSE 'more' END, #count(*), count(*)::float8 / sum(count(*)) OVER () FROM (SELECT count(*) n FROM docs GROUP BY host) t GROUP BY 1",
                "SELECT percentile_disc(ARRAY[0.5, 0.9]) WITHIN GROUP (ORDER BY n) FROM (SELECT count(*) n FROM docs GROUP BY host) t",
                "SELECT day, percentile_cont(0.9) WITHIN GROUP (ORDER BY b) FROM (SELECT day, sum(bytes) b FROM docs GROUP BY host, day) t GROUP BY 1",
                "SELECT #count(*) FROM (SELECT host FROM docs GROUP BY host HAVING count(*) >= 5) t",
                "SELECT #count(*) FROM (SELECT host FROM docs GROUP BY host HAVING max(status) < 500 AND count(DISTINCT day) = 2) t",
                "SELECT avg(e), avg(d) FROM (SELECT avg((status = 500)::int)::float8 e, count(DISTINCT day)::float8 d FROM docs GROUP BY host) t",
                "SELECT f, #count(*) FROM (SELECT min(day) f FROM docs GROUP BY host) t GROUP BY 1",
                "SELECT f, #sum(count(*)) OVER (ORDER BY f) FROM (SELECT min(day) f FROM docs GROUP BY host) t GROUP BY 1",
                "SELECT #count(*) FROM (SELECT host FROM docs WHERE day >= 2 EXCEPT SELECT host FROM docs WHERE day < 2) t",
                "SELECT #count(*) FROM (SELECT host FROM docs WHERE day = 0 INTERSECT SELECT host FROM docs WHERE day = 3) t",
                "SELECT #count(*) FROM (SELECT host FROM docs WHERE day = 0 UNION SELECT host FROM docs WHERE day = 3) t",
                "SELECT #count(DISTINCT host) FROM docs a WHERE day < 2 AND NOT EXISTS (SELECT FROM docs b WHERE b.host = a.host AND b.day >= 2)",
                "SELECT day, #count(DISTINCT host) FROM docs a WHERE NOT EXISTS (SELECT FROM docs b WHERE b.host = a.host AND b.day < a.day) GROUP BY 1",
                "SELECT #count(DISTINCT host) FROM docs WHERE host NOT IN (SELECT host FROM docs WHERE status = 500)",
                "WITH d AS (SELECT DISTINCT host, day FROM docs) SELECT a.day, #count(*), #count(b.host) FROM d a LEFT JOIN d b ON a.host = b.host AND b.day = a.day + 1 GROUP BY 1",
                "SELECT #count(*) FILTER (WHERE a.n IS NULL), #count(*) FILTER (WHERE b.n IS NULL), #count(*) FILTER (WHERE b.n > a.n) FROM (SELECT host, count(*) n FROM docs WHERE day < 2 GROUP BY 1) a FULL JOIN (SELECT host, count(*) n FROM docs WHERE day >= 2 GROUP BY 1) b USING (host)",
                "WITH h AS (SELECT host, avg(bytes::float8) b FROM docs GROUP BY 1) SELECT #count(*), (SELECT #count(*) FROM h) FROM h WHERE b > 600",
                "SELECT status, #count(*) FROM (SELECT DISTINCT ON (host) status FROM docs ORDER BY host, url) t GROUP BY 1",
                "SELECT day, #count(*) FROM (SELECT day, rank() OVER (PARTITION BY host ORDER BY count(*) DESC, day) r FROM docs GROUP BY host, day) t WHERE r = 1 GROUP BY 1",
                "SELECT q, #count(*), min(n) FROM (SELECT count(*) n, ntile(4) OVER (ORDER BY count(*)) q FROM docs GROUP BY host) t GROUP BY 1",
                "SELECT url, rank() OVER (PARTITION BY host ORDER BY bytes) FROM docs",
                "SELECT host FROM docs GROUP BY 1 HAVING count(*) = 2",
                "SELECT p, percentile_disc(p / 100.0) WITHIN GROUP (ORDER BY b) FROM (SELECT sum(bytes) b FROM docs GROUP BY host) t, unnest(ARRAY[50, 90]) p GROUP BY p",
                "SELECT #count(DISTINCT a.host) FROM docs a LEFT JOIN docs b ON a.host = b.host AND b.day < 2 WHERE b.host IS NULL",
                "SELECT kind, #count(DISTINCT host) FROM docs JOIN owners USING (host) GROUP BY 1",
                "SELECT url FROM bare WHERE status = 500",
                "SELECT lang, #count(*), avg(follow::int::float8), #count(DISTINCT url) FROM pages JOIN links ON src = url GROUP BY 1",
                "SELECT n, #count(*) FROM (SELECT count(dst) n FROM pages LEFT JOIN links ON src = url GROUP BY url) t GROUP BY 1",
                "SELECT lang, avg(coalesce(n, 0)::float8) FROM pages LEFT JOIN (SELECT src, count(*) n FROM links GROUP BY 1) l ON src = url GROUP BY 1",
                "SELECT #count(*) FROM pages WHERE NOT EXISTS (SELECT FROM links WHERE src = url)",
                "SELECT avg((SELECT count(*) FROM links WHERE src = url)::float8) FROM pages",
                "SELECT #sum(n) FROM pages, LATERAL (SELECT count(*) n FROM links WHERE src = url) l",
                "SELECT url, dst FROM pages JOIN links ON src = url WHERE status = 500",
            })
    void whatStaysWithinASiteIsExactAndTheFirstAggregateAcrossSitesIsScaled(String marked) {
        String sql = marked.replace("#", "");
        assertThat(Crawl.comparable(sql, tables.choosing(sql, RATE)))
                .isNotEmpty()
                .isEqualTo(Crawl.comparable(sql, tables.unsplit(twinOf(marked))));
    }

    /** The largest hosts, or the lack of a sample of rows, make the bounds of these wide. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT #count(*) FILTER (WHERE status <> p), avg((bytes - q)::float8) FROM (SELECT *, lag(status) OVER w p, lag(bytes) OVER w q FROM docs WINDOW w AS (PARTITION BY host ORDER BY url)) t",
                "SELECT #count(DISTINCT a.host), #count(*) FROM docs a JOIN docs b ON a.host = b.host AND a.day < b.day WHERE length(a.host) > 3",
                "SELECT lang, #count(*), #sum(bytes), avg(bytes::float8), max(day) FROM bare GROUP BY 1",
                "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY bytes), #count(*) FROM bare",
            })
    void aTotalThatMayBeFarOffIsScaledBesideItsBounds(String marked) {
        String sql = marked.replace("#", "").replaceFirst(" FROM ", ", minitable_high(count(*)) FROM ");
        var withoutBound = tables.choosing(sql, RATE).stream()
                .map(row -> row.subList(0, row.size() - 1))
                .toList();
        assertThat(Crawl.comparable(sql, withoutBound))
                .isNotEmpty()
                .isEqualTo(Crawl.comparable(sql, tables.unsplit(twinOf(marked))));
    }

    @Test
    void withoutThemItIsNullInAGroup() {
        assertThat(tables.choosing("SELECT count(*), count(DISTINCT host) FROM bare GROUP BY lang", RATE))
                .hasSize(2)
                .allMatch(row -> row.getFirst() == null && row.getLast() != null);
    }

    private static String twinOf(String marked) {
        return marked.replace("#", "10 * ")
                .replaceAll("(docs|bare)( [ab]\\b)?", "$0 TABLESAMPLE BERNOULLI (10) BY (host)")
                .replace("links", "links TABLESAMPLE BERNOULLI (10) BY (src)")
                .replace("pages", "pages TABLESAMPLE BERNOULLI (10)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT lang, count(*), sum(bytes), count(DISTINCT day) FROM docs GROUP BY 1",
                "SELECT host, count(*) FROM docs GROUP BY 1 ORDER BY 2 DESC LIMIT 3",
                "SELECT host, count(*) FROM docs GROUP BY 1 HAVING count(*) > 300",
                "SELECT host FROM (SELECT host, rank() OVER (ORDER BY count(*) DESC) r FROM docs GROUP BY 1) t WHERE r <= 2",
                "SELECT host, day, count(*) FROM docs WHERE host IN (SELECT host FROM docs GROUP BY 1 ORDER BY count(*) DESC LIMIT 2) GROUP BY 1, 2",
                "SELECT sum(n) FROM (SELECT count(*) n FROM docs GROUP BY host) t",
                "SELECT avg(n) FROM (SELECT count(*) n FROM docs WHERE host = 'h1' GROUP BY day) t",
                "SELECT count(DISTINCT host) FROM docs WHERE host IN ('h1', 'h2', 'h3')",
                "SELECT kind, count(*) FROM docs JOIN owners USING (host) GROUP BY 1",
                "SELECT count(*) FROM docs a JOIN docs b USING (host, url)",
                "SELECT url FROM docs WHERE status = 500",
            })
    void totalsTopHostsAndNamedHostsStayOnRows(String sql) {
        assertThat(Crawl.comparable(sql, tables.choosing(sql, RATE)))
                .isEqualTo(Crawl.comparable(sql, tables.run(sql, RATE, 2)));
        assertThat(tables.samplesRead()).isEqualTo("rows");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*), count(DISTINCT host), count(*)::float8 / count(DISTINCT host) FROM docs",
                "SELECT count(DISTINCT host), avg(bytes), count(*) FROM docs GROUP BY day ORDER BY day",
                "SELECT count(DISTINCT (host, url)), count(DISTINCT (host, day)), count(DISTINCT lang) FROM docs",
                "SELECT count(*), count(DISTINCT host) FROM docs GROUP BY lang ORDER BY 2 DESC LIMIT 1",
                "SELECT count(*), count(DISTINCT host), count(*) / sum(count(*)) OVER () FROM docs GROUP BY lang HAVING count(*) > 500 ORDER BY 1 DESC LIMIT 5",
                "SELECT count(*), count(DISTINCT host) FROM docs GROUP BY ROLLUP (lang) ORDER BY lang",
                "SELECT count(*), sum(n), avg(n), max(n), avg(b) FROM (SELECT count(*) n, sum(bytes) b FROM docs GROUP BY host) t",
                "SELECT round(avg(n), 2) FROM (SELECT day, count(*) n FROM docs GROUP BY host, day) t GROUP BY day ORDER BY day",
                "SELECT avg(p), avg(h) FROM (SELECT count(*) p, count(DISTINCT host) h FROM docs GROUP BY day) t",
            })
    void eachFigureComesFromTheSampleThatSuitsIt(String sql) {
        double[] estimates = numbers(tables.choosing(sql, RATE));
        assertThat(tables.samplesRead()).isEqualTo("host rows");
        double[] truths = numbers(tables.unsplit(sql));
        assertThat(estimates).hasSameSizeAs(truths);
        for (int i = 0; i < truths.length; i++) {
            assertThat(estimates[i]).isCloseTo(truths[i], withinPercentage(20));
        }
    }

    static Stream<String> randomQueries() {
        return IntStream.range(0, Integer.getInteger("sites.queries", 12))
                .mapToObj(seed -> new RandomSiteQueries(new SplittableRandom(seed)).query());
    }

    @ParameterizedTest
    @MethodSource("randomQueries")
    void aFormMeansWhatItsQueryDoesAndIsAnsweredOrRefused(String sql) {
        List<String> truth = Crawl.comparable("", tables.unsplit(sql));
        assertThat(Crawl.comparable("", tables.inForm(sql, Extent.WHERE_BETTER)))
                .as(sql)
                .isEqualTo(truth);
        assertThat(Crawl.comparable("", tables.inForm(sql, Extent.LISTINGS_TOO)))
                .as(sql)
                .isEqualTo(truth);
        assertThat(Stream.of(
                        catchThrowable(() -> tables.choosing(sql, RATE)),
                        catchThrowable(() -> tables.trial(sql, RATE))))
                .as(sql)
                .allMatch(failure -> failure == null || failure instanceof Unsettled);
    }

    private static double[] numbers(List<List<@Nullable Object>> rows) {
        return rows.stream()
                .flatMap(List::stream)
                .mapToDouble(value -> value instanceof Number number ? number.doubleValue() : Double.NaN)
                .toArray();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "count(DISTINCT host) FROM docs",
                "count(*), minitable_low(count(*)) FROM bare",
                "mode() WITHIN GROUP (ORDER BY day) FROM bare"
            })
    void supportCountsSites(String figure) {
        assertThat(numbers(tables.choosing("SELECT minitable_sample_rows(), " + figure, RATE))[0])
                .isEqualTo(
                        numbers(tables.unsplit(
                                "SELECT count(DISTINCT host) FROM docs TABLESAMPLE BERNOULLI (10) BY (host)"))[0]);
    }

    @Test
    void shardsSendARowForEachSite() {
        tables.choosing("SELECT n, count(*) FROM (SELECT count(*) n FROM docs GROUP BY host) t GROUP BY 1", RATE);
        assertThat(tables.rowsShipped()).isLessThan(HOSTS / 8);
        assertThat(tables.usedEngine()).isFalse();

        tables.choosing(
                "SELECT count(*), minitable_low(count(*)) FROM bare a JOIN bare b USING (host) WHERE a.url = a.host || '/0'",
                RATE);
        assertThat(tables.rowsShipped()).isLessThan(2 * HOSTS / 8);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM owners o LEFT JOIN pages p ON p.host = o.host AND day = 0 WHERE p.host IS NULL",
                "SELECT coalesce(lang, 'none'), count(*) FROM owners o LEFT JOIN pages p ON p.host = o.host AND day = 0 GROUP BY 1",
            })
    void rowsThatAreGroupedBeforeAnOuterJoinAreStillPaddedAfterIt(String sql) {
        assertThat(Crawl.comparable(sql, tables.run(sql, "100%", 2)))
                .isEqualTo(Crawl.comparable(sql, tables.unsplit(sql)));
    }

    @Test
    void allTheSitesAreTheTable() {
        String sql = "SELECT host, avg(bytes) FROM bare GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT 3";
        assertThat(tables.choosing(sql, "100%")).isEqualTo(tables.run(sql, null, 2));
    }

    @Test
    void aFewSitesAreNotScaled() {
        assertThatThrownBy(() -> tables.choosing(
                        "SELECT count(*) FROM (SELECT DISTINCT host FROM bare WHERE length(host) = 3 AND host < 'h4') t",
                        RATE))
                .isInstanceOfSatisfying(
                        Unsettled.class, refusal -> assertThat(refusal.reason()).isEqualTo(Refusal.FEW_SITES));
    }

    @Test
    void aDistinctCountOfAFewSitesIsUnbounded() {
        assertThatThrownBy(() -> tables.choosing(
                        "SELECT count(DISTINCT host) FROM bare WHERE length(host) = 3 AND host < 'h4'", RATE))
                .isInstanceOfSatisfying(
                        Unsettled.class, refusal -> assertThat(refusal.reason()).isEqualTo(Refusal.UNBOUNDED_FIGURE));
    }

    /** By the length of their names there are 9, 90, 900 and 2,001 hosts. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(DISTINCT host), count(*) FROM docs GROUP BY length(host) ORDER BY length(host) DESC",
                "SELECT coalesce(count(DISTINCT host), 0), count(*) FROM docs GROUP BY length(host) ORDER BY 1 DESC LIMIT 4",
                "SELECT count(DISTINCT host) / sum(count(DISTINCT host)) OVER (), count(*) FROM docs GROUP BY length(host) ORDER BY length(host) DESC",
                "SELECT count(DISTINCT host), count(*) FROM docs GROUP BY length(host) HAVING count(DISTINCT host) > 500 OR length(host) < 4 ORDER BY length(host) DESC",
            })
    void inAGroupItIsNullAndTheOthersAreShown(String sql) {
        var rows = tables.choosing(sql, RATE);

        assertThat(tables.samplesRead()).isEqualTo("host rows");
        assertThat(rows.getFirst()).doesNotContainNull();
        assertThat(rows.getLast().getFirst()).isNull();
        assertThat(rows.getLast().getLast()).isNotNull();
    }

    @Test
    void aSumThatOneSampledSiteMakesIsNotScaled() {
        assertThatThrownBy(() -> tables.choosing(
                        "SELECT count(*) FROM docs a JOIN docs b ON a.host = b.host AND a.day < b.day", RATE))
                .isInstanceOfSatisfying(
                        Unsettled.class, refusal -> assertThat(refusal.reason()).isEqualTo(Refusal.UNBOUNDED_FIGURE));
    }

    @Test
    void withoutASampleOfRowsATotalHasNoHighBound() {
        double[] row = numbers(tables.choosing(
                "SELECT minitable_low(count(*)), minitable_high(count(*)), minitable_high(count(DISTINCT host)) FROM bare",
                RATE));
        assertThat(row[0]).isBetween(1_000.0, numbers(tables.unsplit("SELECT count(*) FROM bare"))[0]);
        assertThat(row[1]).isNaN();
        assertThat(row[2]).isBetween(1.0 * HOSTS, 1.3 * HOSTS);
    }
}
