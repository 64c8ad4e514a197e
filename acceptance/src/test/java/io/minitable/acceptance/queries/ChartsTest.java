package io.minitable.acceptance.queries;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A dashboard of twelve charts on {@code minitable@best}, in the forms that Superset sends, by a user who may not scan the table and sends no {@code SET}.
 * The pages are synthetic. One in 200 is in Finnish, and the largest sample has 600 of those.
 */
class ChartsTest {
    private static final String FINNISH = "lang = 'fi'";
    private static final String DAY = "date_trunc('day', fetched_at)";

    /** Each has its figure in the last column, and {@code $} for the dashboard's filter. */
    private static final List<String> ESTIMATES = List.of(
            "SELECT count(*) AS count FROM public.pages WHERE $ LIMIT 50000",
            "SELECT count(DISTINCT host) AS hosts FROM public.pages WHERE $ LIMIT 50000",
            "SELECT " + DAY
                    + " AS day, lang, count(*) AS count FROM public.pages JOIN (SELECT lang AS lang__, count(*) AS inner__ FROM public.pages WHERE $ GROUP BY lang ORDER BY inner__ DESC LIMIT 5) AS series_limit ON lang = lang__ WHERE $ GROUP BY 1, 2 ORDER BY count DESC LIMIT 10000",
            "SELECT status, count(*) AS count FROM public.pages WHERE $ GROUP BY status ORDER BY count DESC LIMIT 100",
            "SELECT host, count(*) AS count FROM public.pages WHERE $ GROUP BY host ORDER BY count DESC LIMIT 3",
            "SELECT " + DAY
                    + " AS day, avg(CASE WHEN status >= 400 THEN 1.0 ELSE 0 END) AS rate FROM public.pages WHERE $ GROUP BY 1 ORDER BY rate DESC LIMIT 10000",
            "SELECT mime, sum(bytes) AS bytes FROM public.pages WHERE $ GROUP BY mime ORDER BY bytes DESC LIMIT 10",
            "SELECT " + DAY
                    + " AS day, percentile_cont(0.95) WITHIN GROUP (ORDER BY fetch_ms) AS p95 FROM public.pages WHERE $ GROUP BY 1 ORDER BY p95 DESC LIMIT 10000",
            "SELECT status, mime, count(*) AS count FROM public.pages WHERE $ GROUP BY status, mime ORDER BY count DESC LIMIT 10000");

    private static final List<String> NO_ESTIMATES = List.of(
            "SELECT max(bytes) AS largest FROM public.pages WHERE $ LIMIT 50000",
            "SELECT fetch_ms FROM public.pages WHERE status = 503 AND $ LIMIT 50000",
            "SELECT url, status, fetched_at FROM public.pages WHERE status >= 500 AND $ ORDER BY fetched_at DESC, url LIMIT 100");

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static Connection dashboard;

    @AutoClose
    private static Analyst source;

    @BeforeAll
    static void start() throws SQLException {
        cluster = TestCluster.start(3, 2, Map.of("gateway.max_scan_tablets", "2", "gateway.free_scan_bytes", "0"));
        // Each u is uniform between 0 and 1, and they are independent.
        cluster.execute(
                """
                CREATE TABLE pages (url text PRIMARY KEY, host text GENERATED ALWAYS AS (split_part(url, '/', 1)) STORED, lang text,
                  status int, mime text, bytes int, fetch_ms int, fetched_at timestamptz) WITH (tablet_splits = '{h2,h5}')""",
                """
                INSERT INTO pages (url, lang, status, mime, bytes, fetch_ms, fetched_at)
                SELECT 'h' || CASE WHEN u[1] < 0.5 THEN floor(u[1] * u[1] * 12) ELSE floor(u[1] * 800) END || '.example/' || n,
                  CASE WHEN n % 200 = 0 THEN 'fi' ELSE 'l' || floor(u[2] * u[2] * 8) END,
                  CASE WHEN u[3] < 0.6 THEN 200 WHEN u[3] < 0.95 THEN 404 ELSE 503 END,
                  CASE WHEN u[4] < 0.7 THEN 'text/html' ELSE 'application/pdf' END,
                  (1000 * (1 - ln(u[5])))::int + n % 2, (100 * (1 - ln(u[6])))::int,
                  timestamptz '2026-06-01 00:00+00' + floor(u[7] * 3) * interval '1 day' + n * interval '1 ms'
                FROM (SELECT n, ARRAY[@] AS u FROM generate_series(1::bigint, 300000) n) t""".replace(
                        "@",
                        String.join(
                                ", ",
                                Stream.of(2, 3, 5, 7, 11, 13, 17)
                                        .map("1 - (n * sqrt(%1$d::float8) - floor(n * sqrt(%1$d::float8)))"::formatted)
                                        .toList())),
                "CALL minitable.create_sample('pages', '40%', by => 'host', wait => true)",
                "CREATE ROLE charts LOGIN",
                "ALTER ROLE charts SET minitable.allow_large_scans = off",
                "ALTER ROLE charts SET minitable.max_staleness = '1h'");
        cluster.createSamples("pages", "40%", "4%");
        dashboard = DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + cluster.sqlPort() + "/minitable@best", "charts", "");
        source = new Analyst(cluster, 0, "SET minitable.allow_large_scans = on");
    }

    private static Map<List<String>, String> byLabels(List<List<String>> rows) {
        return rows.stream()
                .collect(toMap(row -> row.subList(0, row.size() - 1), row -> String.valueOf(row.getLast())));
    }

    @ParameterizedTest
    @ValueSource(strings = {"true", FINNISH})
    void theChartsThatEstimateAreDrawnNearTheTruth(String filter) throws SQLException {
        List<String> cells = new ArrayList<>();
        for (String chart : ESTIMATES) {
            String sql = chart.replace("$", filter);
            Map<List<String>, String> exact = byLabels(source.run(sql));

            Map<List<String>, String> drawn = byLabels(TestCluster.query(dashboard, sql));

            assertThat(drawn.keySet()).as(sql).isEqualTo(exact.keySet());
            double largest = exact.values().stream()
                    .mapToDouble(Double::parseDouble)
                    .max()
                    .orElseThrow();
            cells.addAll(drawn.values());
            drawn.values().removeIf("null"::equals);
            drawn.forEach((labels, figure) -> {
                double truth = Double.parseDouble(exact.get(labels));
                assertThat(Math.abs(Double.parseDouble(figure) - truth))
                        .as("%s in %s", labels, sql)
                        .isLessThanOrEqualTo(Math.max(0.25 * truth, 0.05 * largest));
            });
        }
        assertThat(Collections.frequency(cells, "null")).isLessThanOrEqualTo(cells.size() / 10);
    }

    @ParameterizedTest
    @ValueSource(strings = {"true", FINNISH})
    void theListsAndTheMaximumAreExactOrRefused(String filter) throws SQLException {
        for (String chart : NO_ESTIMATES) {
            String sql = chart.replace("$", filter);
            try {
                assertThat(TestCluster.query(dashboard, sql))
                        .as(sql)
                        .containsExactlyInAnyOrderElementsOf(source.run(sql));
            } catch (SQLException refusal) {
                assertThat(refusal.getSQLState()).as("%s: %s", sql, refusal).isIn("0A000", "54000");
            }
        }
    }

    @Test
    void aFilterListsItsValuesAndADrillShowsRows() throws SQLException {
        String languages = "SELECT lang FROM public.pages GROUP BY lang ORDER BY lang LIMIT 1000";

        assertThat(TestCluster.query(dashboard, languages)).isEqualTo(source.run(languages));
        assertThat(TestCluster.query(
                        dashboard, "SELECT * FROM public.pages WHERE status = 404 AND " + FINNISH + " LIMIT 50"))
                .hasSize(50);
    }

    @Test
    void aChartCanShowItsRateAndErrorButRoughFiguresAreNotSaved() throws SQLException {
        String rough = "SELECT count(*), minitable_error(count(*)), minitable_rate() FROM pages WHERE " + FINNISH;

        List<String> row = TestCluster.query(dashboard, rough).getFirst();

        assertThat(Double.parseDouble(row.get(1))).isBetween(0.05, 0.08);
        assertThat(row.get(2)).isEqualTo("0.4");
        assertThat(TestCluster.query(
                        dashboard,
                        "SELECT minitable_rate(), minitable_error(count(*)) FROM pages WHERE url = 'h0.example/1'"))
                .containsExactly(List.of("1", "0"));
        try (Connection admin = cluster.connect(0, "minitable@best")) {
            assertThatThrownBy(() -> TestCluster.query(admin, "CREATE TABLE saved AS " + rough))
                    .hasMessageContaining("no sample meets minitable.max_error, 5%");
        }
    }
}
