package io.minitable.acceptance.queries;

import static java.lang.Math.exp;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import io.minitable.workload.servers.Sql;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/**
 * Asks families of queries at the automatic rate, and compares what samples answer with the source. The table holds many crawls, from calm to
 * heavy-tailed, one for each day. A family is one panel that moves from day to day, so whatever a gateway learns on a calm day it could lend to
 * the next. The analyst may not read the source, so each query is answered by a sample or refused.
 */
class AutomaticAccuracyTest {
    private static final long SEED = Long.getLong("accuracy.seed", 1);
    private static final int DAYS = Integer.getInteger("accuracy.days", 12);
    private static final int PAGES_A_DAY = 12_000;
    private static final double MAX_ERROR = 0.1;
    private static final Pattern NUMBER = Pattern.compile("-?\\d+(\\.\\d+)?(e[+-]\\d+)?");
    private static final TestCluster cluster = TestCluster.shared();

    /** A figure that a sample gave, and the source's. */
    private record Figure(double estimate, double truth) {
        double error() {
            return estimate == truth ? 0 : Math.abs(estimate / truth - 1);
        }
    }

    @BeforeAll
    static void load() throws SQLException, IOException {
        cluster.execute(
                "CREATE ROLE sampler LOGIN PASSWORD 'secret'",
                "ALTER ROLE sampler SET minitable.sample = '40%'",
                "CREATE TABLE fetch_types (type text PRIMARY KEY, family text)",
                "INSERT INTO fetch_types VALUES ('html', 'text'), ('pdf', 'text'), ('video', 'media')");
        create("fetches");
        cluster.execute("CALL minitable.create_sample('fetches', '40%', by => 'host', wait => true)");
    }

    @AfterAll
    static void drop() throws SQLException {
        cluster.execute("DROP TABLE IF EXISTS fetches, refetches, fetch_types", "DROP ROLE IF EXISTS sampler");
    }

    private static void create(String table) throws SQLException, IOException {
        cluster.execute("""
                CREATE TABLE %s (url text PRIMARY KEY, host text GENERATED ALWAYS AS (split_part(url, '/', 1)) STORED,
                    day date, lang text, type text, bytes bigint)""".formatted(table));
        var random = new SplittableRandom(SEED);
        try (Connection connection = cluster.connect()) {
            for (int day : IntStream.range(0, DAYS).toArray()) {
                String rows = IntStream.range(0, PAGES_A_DAY)
                        .mapToObj(page -> row(day, page, random))
                        .collect(joining());
                connection
                        .unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn(
                                "COPY " + table + " (url, day, lang, type, bytes) FROM STDIN CSV",
                                new StringReader(rows));
            }
        }
        cluster.createSamples(table, "2%", "10%", "40%");
    }

    private static String row(int day, int page, RandomGenerator random) {
        boolean isVideo = random.nextInt(100) == 0;
        double size = switch (day % 6) {
            case 0 -> exp(random.nextGaussian(0, 0.3));
            case 1 -> random.nextExponential() * (random.nextInt(1_500) == 0 ? 3_000 : 1);
            case 2 -> exp(random.nextGaussian(0, 0.9));
            case 3 -> exp(random.nextExponential() / 1.05);
            case 4 -> random.nextExponential();
            default -> exp(isVideo ? random.nextGaussian(4, 2) : random.nextGaussian(0, 0.5));
        };
        return "%d-%d-%d.org/%d,%s,%s,%s,%d\n"
                .formatted(
                        SEED,
                        day,
                        (int) (3_000 * Math.pow(random.nextDouble(), 1 + day % 4)),
                        page,
                        dateOf(day),
                        random.nextInt(3) == 0 ? "de" : "en",
                        isVideo ? "video" : random.nextInt(3) == 0 ? "pdf" : "html",
                        (long) (10_000 * size));
    }

    private static LocalDate dateOf(int day) {
        return LocalDate.of(2026, 1, 1).plusDays(day);
    }

    /** Each has a label and then figures. {@code $} is the pages of one day. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT lang, count(*), sum(bytes), avg(bytes) FROM $ GROUP BY 1",
                "SELECT lang, percentile_cont(0.5) WITHIN GROUP (ORDER BY bytes) FROM $ GROUP BY 1",
                "SELECT type, sum(bytes) FROM $ GROUP BY 1 ORDER BY 2 DESC",
                "SELECT lang, round(sum(bytes) / 1e6, 2) || ' MB' FROM $ GROUP BY 1",
                "SELECT lang, json_build_object('pages', count(*), 'mean', avg(bytes)), ARRAY[sum(bytes)] FROM $ GROUP BY 1",
                "SELECT lang, CASE WHEN count(*) > 0 THEN to_char(sum(bytes) / count(*), 'FM999999999') ELSE 'none' END FROM $ GROUP BY 1",
                "SELECT lang, upper(size) FROM (SELECT lang, sum(bytes)::text size FROM $ GROUP BY 1) t",
                "SELECT 'all', (SELECT sum(bytes) || ' bytes' FROM $)",
                "SELECT 'all', json_agg(t ORDER BY lang) FROM (SELECT lang, sum(bytes) FROM $ GROUP BY 1) t",
                "SELECT 'all', ARRAY(SELECT sum(bytes) FROM $ GROUP BY lang ORDER BY lang)",
                "SELECT 'all', max(total) FROM (SELECT sum(bytes) total FROM $ GROUP BY lang) t",
                "SELECT lang, lag(sum(bytes)) OVER (ORDER BY lang) FROM $ GROUP BY 1 HAVING count(*) > 1000",
                "SELECT lang, 100.0 * sum(bytes) / sum(sum(bytes)) OVER () FROM $ GROUP BY 1",
                "SELECT 'pages', 20000 * count(*) FROM $ UNION ALL SELECT 'bytes', sum(bytes) FROM $",
                "SELECT family, sum(bytes) FROM $ JOIN fetch_types USING (type) GROUP BY 1",
                "SELECT lang, total / n FROM (SELECT lang, count(*) n FROM $ GROUP BY 1) a JOIN (SELECT lang, sum(bytes) total FROM $ GROUP BY 1) b USING (lang)",
                "SELECT 'all', count(*) || ' pages' FROM (SELECT sum(bytes) total FROM $ GROUP BY url) t WHERE total > 9000",
                "SELECT 'all', sum(total) FROM (SELECT sum(bytes) total FROM $ GROUP BY lang) t",
                "SELECT lang, sum(sum(bytes)) OVER (ORDER BY lang) FROM $ GROUP BY 1",
                "SELECT tag, sum(bytes) FROM $, unnest(ARRAY[lang]) tag GROUP BY 1",
                "SELECT lang, count(DISTINCT host) FROM $ GROUP BY 1",
                "SELECT 'all', avg(n) || ' pages' FROM (SELECT count(*) n FROM $ GROUP BY host) t",
                "SELECT n > 3, count(*) FROM (SELECT count(*) n FROM $ GROUP BY host) t GROUP BY 1"
            })
    void samplesAnswerTheCalmDaysAndNoFigureIsFarOff(String family) throws SQLException {
        assertThat(daysAnswered(family, "fetches")).isGreaterThanOrEqualTo(DAYS / 4);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT lang, avg(bytes / (length(url) + 1.0)) FROM $ GROUP BY 1",
                "SELECT lang, stddev(bytes) FROM $ GROUP BY 1",
                "SELECT lang, sum(length(bytes::text) * bytes) FROM $ GROUP BY 1",
                "SELECT type, avg(bytes) FROM $ GROUP BY 1",
                "SELECT DISTINCT lang, sum(bytes) || ' bytes' FROM $ GROUP BY lang",
                "SELECT 'all', avg(total) FROM (SELECT sum(bytes) total FROM $ GROUP BY host) t"
            })
    void whatSamplesCanSeldomBoundIsRefusedOrRight(String family) throws SQLException {
        int _ = daysAnswered(family, "fetches");
    }

    @Test
    void aPanelIsJudgedAnewWhenItsValuesChangeAndItsRowsDoNot() throws SQLException, IOException {
        String family = "SELECT lang, sum(bytes) FROM $ GROUP BY 1";
        create("refetches");
        cluster.execute("UPDATE refetches SET bytes = 30000 WHERE bytes > 30000");
        assertThat(daysAnswered(family, "refetches")).isEqualTo(DAYS);

        cluster.execute("UPDATE refetches SET bytes = 5000 * bytes WHERE url LIKE '%777'");
        assertThat(daysAnswered(family, "refetches")).isLessThan(DAYS);
    }

    /** Each has a label and one figure. The label {@code k} picks a fortieth of a day's hosts. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT k, sum(bytes) FROM $ GROUP BY 1",
                "SELECT k, avg(bytes) FROM $ GROUP BY 1",
                "SELECT k, sum(bytes) FROM $ WHERE type <> 'html' AND lang = 'de' GROUP BY 1",
                "SELECT k, round(100.0 * sum(bytes) FILTER (WHERE lang = 'de') / sum(bytes), 1) FROM $ GROUP BY 1",
                "SELECT k, stddev(bytes) FROM $ GROUP BY 1",
                "SELECT k, percentile_cont(0.9) WITHIN GROUP (ORDER BY bytes) FROM $ GROUP BY 1",
                "SELECT k, sum(total) FROM (SELECT k, sum(bytes) total FROM $ GROUP BY k, type, lang) t GROUP BY 1",
                "SELECT k || type, sum(sum(bytes)) OVER (PARTITION BY k ORDER BY type DESC) FROM $ GROUP BY k, type",
                "SELECT k || family, sum(bytes) FROM $ JOIN fetch_types USING (type) GROUP BY 1",
                "SELECT k || t.type, sum(bytes) FROM $ JOIN fetch_types t ON t.type <= f.type GROUP BY k, t.type",
                "SELECT k, count(*) FROM (SELECT k, sum(bytes) total FROM $ GROUP BY k, url) t WHERE total > 9000 GROUP BY 1",
                "SELECT k || tag, sum(bytes) FROM $, unnest(ARRAY[lang, type]) tag GROUP BY k, tag",
                "SELECT k || '/' || step, avg(sum(bytes)) OVER (PARTITION BY k ORDER BY step ROWS 1 PRECEDING) FROM (SELECT *, right(url, 1)::int / 4 step FROM $) t GROUP BY k, step",
                "SELECT k, count(DISTINCT host) FROM $ GROUP BY 1",
                "SELECT k, avg(n) FROM (SELECT k, count(*) n FROM $ GROUP BY k, host) t GROUP BY 1",
                "SELECT k, sum(n) FROM (SELECT k, count(*) n FROM $ GROUP BY k, host HAVING count(*) > 1) t GROUP BY 1",
                "SELECT k, sum(total) FROM (SELECT k, sum(bytes) total FROM $ GROUP BY k, host HAVING count(*) > 1) t GROUP BY 1"
            })
    void intervalsHold(String family) throws SQLException {
        String sql = family.replace(
                "$",
                "(SELECT *, day::text || '/' || split_part(split_part(host, '-', 3), '.', 1)::int % 40 k FROM fetches WHERE day IS NOT NULL) f");
        Map<String, double[]> truths = byLabel(cluster.query(sql));
        try (Analyst analyst =
                new Analyst(cluster, 0, "SET minitable.sample = '40%'", "SET minitable.max_staleness = '1h'")) {
            List<List<String>> rows =
                    analyst.run("SELECT k, minitable_low(x), minitable_high(x) FROM (" + sql + ") z (k, x)");
            long held = rows.stream()
                    .filter(row -> (row.get(1) == null
                                    || Double.parseDouble(row.get(1)) <= truths.get(row.getFirst())[0])
                            && (row.get(2) == null || Double.parseDouble(row.get(2)) >= truths.get(row.getFirst())[0]))
                    .count();
            long closed = rows.stream()
                    .filter(row -> row.get(1) != null && row.get(2) != null)
                    .count();
            System.out.printf("%d intervals, %d held, %d closed: %s%n", rows.size(), held, closed, family);
            assertThat((double) held / rows.size()).isGreaterThanOrEqualTo(0.93);
            assertThat(closed).isGreaterThan(rows.size() / 10);
        }
    }

    /** Those without a blank. It also demands that all answers are as good as was asked, and that most rows of each are shown. */
    private static int daysAnswered(String family, String table) throws SQLException {
        String now = cluster.value(
                "INSERT INTO %s (url) VALUES ('mark') ON CONFLICT (url) DO UPDATE SET bytes = NULL RETURNING _commit_ts"
                        .formatted(table));
        List<Figure> figures = new ArrayList<>();
        int answered = 0;
        try (Connection sampler = DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + cluster.sqlPort() + "/minitable@auto", "sampler", "secret")) {
            Sql.execute(
                    sampler,
                    "SET minitable.max_staleness = '1h'",
                    "SET minitable.max_error = '" + 100 * MAX_ERROR + "%'",
                    "SET minitable.min_watermark = " + now);
            for (int day = 0; day < DAYS; day++) {
                String pages = "(SELECT * FROM %s WHERE %s) f";
                String sql = family.replace("$", pages.formatted(table, "day = '" + dateOf(day) + "'"));
                String byKeys = family.replace("$", pages.formatted(table, "url LIKE '" + SEED + "-" + day + "-%'"));
                try {
                    Map<String, double[]> answer = byLabel(TestCluster.query(sampler, sql));
                    Map<String, double[]> truths = byLabel(cluster.query(byKeys));
                    int rows = answer.size();
                    answer.entrySet()
                            .removeIf(row -> row.getValue().length == 0 && truths.get(row.getKey()).length > 0);
                    assertThat(2 * answer.size())
                            .as("twice the rows that are not blank in %s", sql)
                            .isGreaterThan(rows);
                    figures.addAll(largeFigures(answer, truths));
                    answered += answer.size() == rows ? 1 : 0;
                } catch (SQLException refusal) {
                    assertThat(refusal.getSQLState()).as("%s: %s", sql, refusal).isEqualTo("0A000");
                }
            }
        }
        double within = 1 - share(figures, figure -> figure.error() > MAX_ERROR);
        double farOff = share(figures, figure -> figure.error() > 3 * MAX_ERROR);
        System.out.printf(
                "%2d days, %3d figures, %.3f within, %.3f far off: %s%n",
                answered, figures.size(), within, farOff, family);
        assertThat(within).as("the share within max_error of %s", figures).isGreaterThanOrEqualTo(0.93);
        assertThat(farOff).as("the share far off of %s", figures).isLessThan(0.01);
        return answered;
    }

    private static double share(List<Figure> figures, Predicate<Figure> test) {
        return (double) figures.stream().filter(test).count() / Math.max(1, figures.size());
    }

    /** Those that are at least a fifth of their column's largest, in the source. */
    private static List<Figure> largeFigures(Map<String, double[]> answer, Map<String, double[]> truths) {
        List<Figure> figures = new ArrayList<>();
        answer.forEach((label, estimates) -> {
            assertThat(estimates).hasSameSizeAs(truths.get(label));
            IntStream.range(0, estimates.length)
                    .filter(i -> truths.values().stream()
                            .allMatch(other -> other.length <= i || other[i] <= 5 * truths.get(label)[i]))
                    .forEach(i -> figures.add(new Figure(estimates[i], truths.get(label)[i])));
        });
        return figures;
    }

    private static Map<String, double[]> byLabel(List<List<String>> rows) {
        Map<String, double[]> numbers = new HashMap<>();
        for (List<String> row : rows) {
            numbers.put(
                    row.getFirst(),
                    NUMBER.matcher(row.subList(1, row.size()).toString())
                            .results()
                            .mapToDouble(number -> Double.parseDouble(number.group()))
                            .toArray());
        }
        return numbers;
    }
}
