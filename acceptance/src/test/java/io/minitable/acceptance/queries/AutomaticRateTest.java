package io.minitable.acceptance.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import io.minitable.core.Key;
import io.minitable.core.Rate;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalNode;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The table has samples of about 2,000 and 20,000 rows. Its three tablets are too many to scan without leave. */
class AutomaticRateTest {
    private static final int ROWS = 200_000;
    private static final String AUTO = "SET minitable.sample = 'auto'";
    private static final String PATIENT = "SET minitable.max_staleness = '1h'";
    private static final String ALLOW = "SET minitable.allow_large_scans = on; " + PATIENT;
    private static final String TOTAL = "SELECT count(*) FROM numbers";
    private static final String BY_KIND = "SELECT kind, count(*) FROM numbers GROUP BY 1 ORDER BY 1";
    private static final String RARE = "SELECT count(*) FROM numbers WHERE weight < 5";

    @AutoClose
    private static TestCluster cluster;

    @BeforeAll
    static void start() throws SQLException {
        cluster = TestCluster.start(3, 2, Map.of("gateway.max_scan_tablets", "2", "gateway.free_scan_bytes", "0"));
        Analyst.createNumbers(cluster, "numbers", ROWS);
    }

    private static String rateOf(Analyst analyst, String sql) throws SQLException {
        analyst.run(sql);
        return analyst.notices()
                .getFirst()
                .replaceFirst(".*sample=(\\S+) watermark=\\d+ age_ms=\\d+ stale=false", "$1");
    }

    private static long watermarkOf(Analyst analyst, String filter) throws SQLException {
        long watermark = analyst.number("SELECT minitable_watermark(), count(*) FROM numbers WHERE " + filter);
        assertThat(analyst.number("SHOW minitable.last_watermark")).isEqualTo(watermark);
        return watermark;
    }

    @Test
    void theSmallestSampleThatMeetsTheErrorIsRead() throws SQLException {
        try (Analyst analyst = new Analyst(cluster, 0, AUTO, ALLOW)) {
            assertThat(rateOf(analyst, TOTAL)).isEqualTo("1%");
            assertThat(analyst.number(TOTAL)).isEqualTo(100L * Analyst.sampledIds(ROWS, "1%").length);
            assertThat(rateOf(analyst, BY_KIND)).isEqualTo("10%");
            assertThat(rateOf(analyst, "SELECT id FROM numbers LIMIT 5")).isEqualTo("1%");
            assertThat(rateOf(analyst, "SELECT id FROM numbers WHERE weight = 1 LIMIT 8"))
                    .isEqualTo("10%");

            analyst.run("SET minitable.max_error = '20%'");
            assertThat(rateOf(analyst, BY_KIND)).isEqualTo("1%");
            analyst.run("SET minitable.max_error = '0.5%'");
            assertThat(rateOf(analyst, TOTAL)).isEqualTo("off");
            analyst.assertFails("SET minitable.max_error = '0%'", "22023", "minitable.max_error");
        }
    }

    @Test
    void aJoinsKeysAreLookedUpOnlyOnceNoSampleWillDo() throws SQLException {
        cluster.execute(
                "CREATE TABLE picked (id bigint PRIMARY KEY, lot int)",
                "INSERT INTO picked SELECT n, n / 10 FROM generate_series(1::bigint, 3000) n");
        String joined = "SELECT count(*) FROM numbers JOIN picked USING (id) WHERE lot ";
        try (Analyst analyst = new Analyst(cluster, 0, AUTO, PATIENT, "SET minitable.max_error = '30%'")) {
            assertThat(rateOf(analyst, joined + ">= 0")).isEqualTo("10%");
            assertThat(rateOf(analyst, joined + "= 7")).isEqualTo("off");
            assertThat(analyst.number(joined + "= 7")).isEqualTo(10);
        }
    }

    @Test
    void explainAnalyzeTellsWhatWasTriedAlsoOfARefusal() throws SQLException {
        try (Analyst analyst = new Analyst(cluster, 0, AUTO, PATIENT)) {
            assertThat(triesOf(analyst, "SELECT kind + 17, count(*) FROM numbers GROUP BY 1"))
                    .satisfiesExactly(
                            line -> assertThat(line).startsWith("Tried the source, rejected: "),
                            line -> assertThat(line).startsWith("Tried the 1% sample, rejected: no sample meets"),
                            line -> assertThat(line).isEqualTo("Tried the 10% sample, accepted"));
            assertThat(triesOf(analyst, "SELECT count(*) + 17 FROM numbers WHERE weight < 5"))
                    .hasSize(4)
                    .last()
                    .asString()
                    .startsWith("Refused: no sample meets");
        }
    }

    private static List<String> triesOf(Analyst analyst, String sql) throws SQLException {
        return analyst.run("EXPLAIN ANALYZE " + sql).stream()
                .map(List::getFirst)
                .filter(line -> line.matches("(Tried|Refused).*"))
                .toList();
    }

    @Test
    void panelsAreListedOnceForAllTheirConstantsAndGatewaysAndOnlyToTheirUserAndAdmins() throws SQLException {
        String panel = "SELECT count(*) AS listed_panel FROM numbers WHERE weight < ";
        String listing = """
                SELECT query, usename, sample, rate, calls, refusals, errors, last_reason LIKE 'no sample meets%', mean_ms <= max_ms
                FROM minitable.panels WHERE query LIKE '%listed_panel%'""";
        cluster.execute("CREATE ROLE onlooker LOGIN");
        try (Analyst one = new Analyst(cluster, 0, AUTO, PATIENT);
                Analyst other = new Analyst(cluster, 1, AUTO, PATIENT);
                Connection onlooker = DriverManager.getConnection(
                        "jdbc:postgresql://127.0.0.1:%d/minitable?user=onlooker".formatted(cluster.sqlPort()))) {
            one.assertFails(panel + 5, "0A000", "no sample meets");
            one.run(panel + 999);
            other.run(panel + 500);

            assertThat(cluster.query(listing))
                    .containsExactly(List.of(panel + 500, "minitable", "auto", "10%", "3", "1", "0", "t", "t"));
            assertThat(TestCluster.query(onlooker, listing)).isEmpty();
        }
    }

    @Test
    void theSpreadOfTheValuesCountsAndNotOnlyTheirNumber() throws SQLException {
        try (Analyst analyst = new Analyst(cluster, 0, AUTO, ALLOW)) {
            String byKind = "SELECT kind, %s FROM numbers GROUP BY 1 ORDER BY 1 LIMIT 10";

            assertThat(rateOf(analyst, byKind.formatted("round(avg(weight + 5000), 1)")))
                    .isEqualTo("1%");
            assertThat(rateOf(analyst, byKind.formatted("avg(weight)"))).isEqualTo("10%");
            assertThat(rateOf(analyst, byKind.formatted("sum(power(weight::float8, 20))")))
                    .isEqualTo("off");
        }
    }

    @Test
    void whatNoSampleSettlesIsExactOrRefusedWithTheErrorThatCouldBeHad() throws SQLException {
        String distinctSum = "SELECT sum(DISTINCT weight) FROM numbers";
        try (Analyst analyst = new Analyst(cluster, 0, AUTO)) {
            for (int repeat = 0; repeat < 2; repeat++) {
                analyst.assertFails(RARE, "0A000", "no sample meets minitable.max_error, 5%: the least error is ");
                analyst.assertFails(distinctSum, "0A000", "distinct values");
                analyst.assertFails("SELECT max(id + weight) FROM numbers", "0A000", "minimum or maximum");
                assertThat(analyst.number("SELECT max(kind) FROM numbers")).isEqualTo(6);
            }

            analyst.run(ALLOW);
            assertThat(analyst.number(RARE)).isEqualTo(ROWS / 200);
            assertThat(analyst.number(distinctSum)).isEqualTo(499_500);
            assertThat(analyst.number("SELECT max(id + 1) FROM numbers")).isEqualTo(ROWS + 1);
            assertThat(analyst.run("SELECT id FROM numbers WHERE weight = 7")).hasSize(ROWS / 1_000);
        }
    }

    @Test
    void aSourceThatIsTooSlowForTheStalenessLimitIsStopped() throws SQLException {
        cluster.execute(
                "CREATE TABLE unsampled (id int PRIMARY KEY)",
                "INSERT INTO unsampled SELECT generate_series(1, 20000)");
        try (Analyst analyst = new Analyst(cluster, 0, AUTO)) {
            assertThat(rateOf(analyst, "SELECT count(*) FROM unsampled")).isEqualTo("off");

            analyst.run("SET minitable.max_staleness = '2s'");
            analyst.assertFails(
                    "SELECT count(*) FROM unsampled WHERE md5(repeat(id::text, 1000)) IN (SELECT md5(a.id::text || b.id) FROM unsampled a, unsampled b WHERE md5(a.id::text || b.id) LIKE 'x%')",
                    "53000", "the query has run for");
        }
    }

    @Test
    void aFewKeysAreReadAtTheSourceThoughASampleWouldDo() throws SQLException {
        try (Analyst analyst = new Analyst(cluster, 0, AUTO)) {
            assertThat(analyst.number("SELECT kind FROM numbers WHERE id = 10")).isEqualTo(3);
            assertThat(rateOf(analyst, TOTAL + " WHERE id BETWEEN 50001 AND 90000"))
                    .isEqualTo("off");
            assertThat(analyst.number(TOTAL + " WHERE id BETWEEN 50001 AND 90000"))
                    .isEqualTo(40_000);
            assertThat(rateOf(analyst, TOTAL + " WHERE id < 90000")).isEqualTo("10%");
        }
    }

    @Test
    void aJoinThatNamesThousandsOfKeysIsNotFollowedToItsEndForTheChoice() throws SQLException {
        cluster.execute(
                "CREATE TABLE picks (id bigint PRIMARY KEY, place int)",
                "INSERT INTO picks SELECT n, n FROM generate_series(1, 40000) n");
        try (Analyst analyst = new Analyst(cluster, 0, AUTO)) {
            String join = "SELECT count(*) FROM numbers JOIN picks USING (id) WHERE place <= ";
            assertThat(rateOf(analyst, join + 100)).isEqualTo("off");
            assertThat(rateOf(analyst, join + 40_000)).isEqualTo("10%");
        }
    }

    @Test
    void noReadOnAnyGatewayIsOlderThanAnEarlierOneOfTheSource() throws SQLException {
        try (Analyst one = new Analyst(cluster, 0, AUTO);
                Analyst other = new Analyst(cluster, 1, AUTO)) {
            List<Long> watermarks = new ArrayList<>();
            for (int i = 0; i < 10; i++) {
                watermarks.add(watermarkOf(one, "id < 100"));
                watermarks.add(watermarkOf(other, "kind >= 0"));
            }
            assertThat(watermarks).isSorted();
        }
    }

    @Test
    void aBlockHasOneWatermarkWhicheverItReadsFirst() throws SQLException {
        try (Analyst analyst = new Analyst(cluster, 0, AUTO)) {
            for (List<String> filters : List.of(List.of("id < 100", "kind >= 0"), List.of("kind >= 0", "id < 100"))) {
                analyst.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
                long first = watermarkOf(analyst, filters.getFirst());
                assertThat(watermarkOf(analyst, filters.getLast())).isEqualTo(first);
                assertThat(watermarkOf(analyst, filters.getFirst())).isEqualTo(first);
                analyst.run("COMMIT");
            }
        }
    }

    @Test
    void aQueryUnderWayIgnoresASampleByAColumnThatIsNewerThanItself() throws Exception {
        Analyst.createNumbers(cluster, "widening", 30_000);
        long later = 3_000_000
                + Long.parseLong(cluster.value("UPDATE widening SET kind = kind WHERE id = 1 RETURNING _commit_ts"));
        try (Analyst analyst = new Analyst(
                        cluster,
                        0,
                        "SET minitable.sample = '10%'",
                        "SET minitable.max_staleness = '1h'",
                        "SET minitable.min_watermark = " + later);
                var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<Long> count = threads.submit(() -> analyst.number("SELECT count(*) FROM widening"));
            cluster.execute(
                    "ALTER TABLE widening ADD site bigint GENERATED ALWAYS AS (id / 10) STORED",
                    "CALL minitable.create_sample('widening', '10%', by => 'site')");

            assertThat(count.get()).isEqualTo(10L * Analyst.sampledIds(30_000, "10%").length);
        } finally {
            cluster.execute("DROP TABLE widening");
        }
    }

    @Test
    void aPanelKeepsItsChoiceUntilItsRowsThinOutAndDoesNotFlapBack() throws SQLException {
        Analyst.createNumbers(cluster, "changing", 30_000);
        String panel = "SELECT count(*) FROM changing WHERE kind >= 0";
        LocalNode gateway = cluster.nodes(RoleName.GATEWAY).getFirst();
        try (Analyst analyst = new Analyst(cluster, 0, AUTO, "SET minitable.max_error = '14%'")) {
            assertThat(rateOf(analyst, panel)).isEqualTo("1%");
            double plans = TestCluster.metric(gateway, "minitable_gateway_sample_plans");
            assertThat(rateOf(analyst, panel)).isEqualTo("1%");
            assertThat(TestCluster.metric(gateway, "minitable_gateway_sample_plans"))
                    .isEqualTo(plans + 1);

            cluster.execute("UPDATE changing SET kind = -1 WHERE id <= 15000");
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> rateOf(analyst, panel).equals("10%"));

            cluster.execute("UPDATE changing SET kind = 1 WHERE id <= 15000");
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> analyst.number(panel) == 10L * Analyst.sampledIds(30_000, "10%").length);
            assertThat(rateOf(analyst, panel)).isEqualTo("10%");
        }
    }

    @Test
    void aUsersCeilingBindsItAndWritesAreGuardedAsOnAnySample() throws SQLException {
        cluster.execute("CREATE ROLE capped LOGIN PASSWORD 'secret'", "ALTER ROLE capped SET minitable.sample = '1%'");
        try (Connection capped = DriverManager.getConnection(
                        "jdbc:postgresql://127.0.0.1:" + cluster.sqlPort() + "/minitable@auto", "capped", "secret");
                Analyst admin = new Analyst(cluster, 0, AUTO)) {
            assertThat(TestCluster.query(capped, TOTAL))
                    .containsExactly(List.of(Long.toString(100L * Analyst.sampledIds(ROWS, "1%").length)));
            for (String sql : List.of(BY_KIND, TOTAL + " WHERE id < 5000")) {
                assertThatThrownBy(() -> TestCluster.query(capped, sql)).hasMessageContaining(", at 1%");
            }
            admin.assertFails("DELETE FROM numbers WHERE kind = 1", "0A000", "minitable.sample is set");
        }
    }

    @Test
    void theLargestSampleAnswersIfTheHeadlineOfEveryColumnMeetsTheErrorAndNoneIsMostlyNoise() throws SQLException {
        String twoFigures =
                "SELECT kind, count(*), count(*) FILTER (WHERE weight < %d) FROM numbers GROUP BY 1 ORDER BY %s";
        String lateCrowd = "SELECT least(weight, 30), %s FROM numbers GROUP BY 1 ORDER BY 1";
        try (Analyst analyst = new Analyst(cluster, 0, AUTO)) {
            for (int repeat = 0; repeat < 2; repeat++) {
                assertThat(rateOf(analyst, twoFigures.formatted(800, "1"))).isEqualTo("10%");
                assertThat(analyst.notices()).hasSize(1);
                analyst.assertFails(twoFigures.formatted(100, "1"), "0A000", "the least error is 1");
                analyst.assertFails(twoFigures.formatted(100, "3 DESC"), "0A000", "the least error is 1");
                analyst.assertFails(twoFigures.formatted(7, "1"), "0A000", "the least error is");
            }
            assertThat(rateOf(analyst, lateCrowd.formatted("count(*)").replace("weight", "weight / 10")))
                    .isEqualTo("10%");
            assertThat(analyst.notices()).anyMatch(notice -> notice.contains("only the leading figures"));
            analyst.assertFails(lateCrowd.formatted("count(*)"), "0A000", "the least error is");
            analyst.assertFails(lateCrowd.formatted("avg(id)"), "0A000", "no sample meets");

            analyst.run(ALLOW);
            assertThat(rateOf(analyst, twoFigures.formatted(100, "1"))).isEqualTo("off");
            assertThat(rateOf(analyst, lateCrowd.formatted("count(*)"))).isEqualTo("off");
        }
    }

    @Test
    void aFigureTakesTheSameSampleHoweverItIsFormatted() throws SQLException {
        try (Analyst analyst = new Analyst(cluster, 0, AUTO, ALLOW)) {
            for (String form : List.of(
                    "pg_size_pretty(count(*))",
                    "json_build_object('n', count(*))",
                    "CASE WHEN count(*) > 500 THEN 'many' ELSE 'few' END",
                    "minitable_high(count(*))")) {
                assertThat(rateOf(analyst, TOTAL.replace("count(*)", form)))
                        .as(form)
                        .isEqualTo("1%");
                assertThat(rateOf(analyst, BY_KIND.replace("count(*)", form)))
                        .as(form)
                        .isEqualTo("10%");
                assertThat(rateOf(analyst, RARE.replace("count(*)", form)))
                        .as(form)
                        .isEqualTo("off");
            }
        }
    }

    @Test
    void anEstimateIsJudgedInAnyRowAndThoughItOnlyOrdersTheAnswer() throws SQLException {
        try (Analyst analyst = new Analyst(cluster, 0, AUTO, ALLOW)) {
            assertThat(
                            rateOf(
                                    analyst,
                                    "SELECT n, NULL FROM generate_series(1, 3000) n UNION ALL SELECT 0, count(*) FROM numbers UNION ALL SELECT 9999, count(*) FROM numbers WHERE weight < 5 ORDER BY 1"))
                    .isEqualTo("off");
            assertThat(rateOf(analyst, "SELECT kind FROM numbers WHERE weight < 100 GROUP BY 1 ORDER BY count(*)"))
                    .isEqualTo("off");
        }
    }

    private static long unsampledId() {
        return LongStream.iterate(1, id -> id + 1)
                .filter(id -> !Rate.parse("10%").hashes().contains(Key.of(id).hash()))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void aDivisorThatIsZeroOnASampleAloneFailsNoQuery() throws SQLException {
        String share =
                "SELECT 100 * count(*) FILTER (WHERE kind >= 0) / count(*) FROM numbers WHERE id * id < 1000000 AND weight = "
                        + unsampledId() * 7919 % 1000;
        try (Analyst analyst = new Analyst(cluster, 0, AUTO)) {
            analyst.assertFails(share, "0A000", "division by zero");

            analyst.run(ALLOW);
            assertThat(analyst.number(share)).isEqualTo(100);
        }
    }

    @Test
    void anEmptyAnswerOfFiguresIsNotBelieved() throws SQLException {
        String rare =
                "SELECT kind, count(*) FROM numbers WHERE id * id = %1$d * %1$d GROUP BY 1".formatted(unsampledId());
        try (Analyst analyst = new Analyst(cluster, 0, AUTO, "SET minitable.max_staleness = '1h'")) {
            analyst.assertFails(rare, "0A000", "the answer is empty");
            assertThat(analyst.run(rare + " LIMIT 0")).isEmpty();
            assertThat(analyst.run("SELECT * FROM (" + rare + ") t WHERE 1 = 0"))
                    .isEmpty();
            analyst.run(ALLOW);
            assertThat(analyst.run(rare)).hasSize(1);
        }
    }

    @Test
    void aSamplesRowsAreNotListedForTheTables() throws SQLException {
        try (Analyst analyst = new Analyst(cluster, 0, AUTO)) {
            for (String listed : List.of("*", "DISTINCT id / 10", "id, (SELECT count(*) FROM numbers)")) {
                String listing = "SELECT " + listed + " FROM numbers WHERE weight = 3";

                analyst.assertFails(listing, "0A000", "only a part of the rows");
            }
        }
    }

    @Test
    void theSourceIsReadWithoutAWatermarkWhileTheSamplesAreStuck() throws SQLException {
        String lookup = "SELECT kind FROM numbers WHERE id = 11";
        try (Analyst analyst = new Analyst(
                cluster, 0, AUTO, ALLOW, "SET minitable.max_staleness = '5s'", "SET minitable.on_stale = 'mark'")) {
            cluster.nodes(RoleName.SAMPLE).forEach(cluster::pause);

            assertThat(analyst.number(lookup)).isEqualTo(4);
            assertThat(analyst.notices()).singleElement().asString().contains("sample=off, without a watermark");
            assertThat(analyst.reported("DateStyle"))
                    .as("what a pooler keeps for its client")
                    .containsPattern("[|]0[+][0-9a-z]+[|]$");
            assertThat(analyst.run("SELECT id FROM numbers WHERE weight = 9")).hasSize(ROWS / 1_000);
            analyst.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
            String written = "SELECT _commit_ts FROM numbers WHERE id = 11";
            long first = analyst.number(written);
            cluster.execute("UPDATE numbers SET kind = kind WHERE id = 11");
            assertThat(analyst.number(written)).isEqualTo(first);
            assertThat(analyst.number(TOTAL)).isEqualTo(ROWS);
            analyst.run("SET LOCAL minitable.allow_large_scans = off");
            analyst.assertFails(TOTAL, "72000", "has not reached the watermark asked for");
            analyst.run("ROLLBACK");
            analyst.run("SET minitable.on_stale = 'refuse'");
            analyst.run("SET minitable.allow_large_scans = off");
            analyst.run("SET minitable.max_staleness = '1h'");
            analyst.assertFails(TOTAL, "72000", "another table or the source");
        } finally {
            cluster.nodes(RoleName.SAMPLE).forEach(cluster::resume);
            String now = cluster.value("UPDATE numbers SET kind = kind WHERE id = 1 RETURNING _commit_ts");
            try (Analyst reader = new Analyst(
                    cluster,
                    0,
                    "SET minitable.sample = '1%'",
                    "SET minitable.max_staleness = '1h'",
                    "SET minitable.min_watermark = " + now)) {
                reader.run(TOTAL);
            }
        }
    }

    @Test
    void neitherANewThresholdNorARepeatedRefusalPaysForTrials() throws SQLException {
        String panel = "SELECT count(*) + 1 FROM numbers WHERE weight >= ";
        LocalNode gateway = cluster.nodes(RoleName.GATEWAY).getFirst();
        try (Analyst analyst = new Analyst(cluster, 0, AUTO)) {
            assertThat(rateOf(analyst, panel + 600)).isEqualTo("10%");
            analyst.assertFails(RARE, "0A000", "the least error is");
            double plans = TestCluster.metric(gateway, "minitable_gateway_sample_plans");

            assertThat(rateOf(analyst, panel + 700)).isEqualTo("10%");
            analyst.assertFails(panel + 990, "0A000", "the least error is 1");
            analyst.assertFails(RARE, "0A000", "the least error is");

            assertThat(TestCluster.metric(gateway, "minitable_gateway_sample_plans"))
                    .isEqualTo(plans + 3);
        }
    }

    @Test
    void aNewFilterSkipsTheSamplesThatWereTooSmallForAllItsLikes() throws SQLException {
        String panel = "SELECT count(*) + 2 FROM numbers WHERE weight = ";
        LocalNode gateway = cluster.nodes(RoleName.GATEWAY).getFirst();
        try (Analyst analyst = new Analyst(cluster, 0, AUTO)) {
            for (int weight = 1; weight <= 4; weight++) {
                analyst.assertFails(panel + weight, "0A000", "the least error is");
            }
            double plans = TestCluster.metric(gateway, "minitable_gateway_sample_plans");

            analyst.assertFails(panel + 5, "0A000", "the least error is");

            assertThat(TestCluster.metric(gateway, "minitable_gateway_sample_plans"))
                    .isEqualTo(plans + 1);
        }
    }

    private static double pagesOfSource() {
        return cluster.nodes(RoleName.TABLET).stream()
                .mapToDouble(node -> TestCluster.metric(node, "minitable_tablet_query_page_seconds_count"))
                .sum();
    }

    @Test
    void aListThatCannotFillItsLimitIsRefusedWithoutAScan() throws SQLException {
        try (Analyst analyst = new Analyst(cluster, 0, AUTO)) {
            double pages = pagesOfSource();

            analyst.assertFails("SELECT id FROM numbers WHERE weight = 7 LIMIT 50000", "0A000", "fewer than the LIMIT");

            assertThat(pagesOfSource()).isEqualTo(pages);
        }
    }

    @Test
    void keysThatASampleShowsToBeManyAreNotCountedAtTheSource() throws SQLException {
        try (Analyst analyst = new Analyst(cluster, 0, AUTO)) {
            double before = pagesOfSource();
            assertThat(rateOf(analyst, TOTAL + " WHERE id < 80000")).isEqualTo("10%");
            assertThat(pagesOfSource()).isEqualTo(before);

            assertThat(rateOf(analyst, TOTAL + " WHERE id < 50500")).isEqualTo("10%");
            assertThat(pagesOfSource()).isGreaterThan(before);
        }
    }

    @Test
    void aSumOfARareGroupDoesNotKeepItsBreakdownOffTheSamples() throws SQLException {
        long lone = Analyst.sampledIds(ROWS, "1%")[0];
        cluster.execute(
                "CREATE TABLE costs (id bigint PRIMARY KEY, kind int, cost float8)",
                "INSERT INTO costs SELECT n, (n = " + lone
                        + ")::int, ln(60001.0 / (1 + n * 7919 % 60000)) FROM generate_series(1::bigint, 60000) n");
        cluster.createSamples("costs", "20%");
        try (Analyst analyst = new Analyst(cluster, 0, AUTO, "SET minitable.max_staleness = '1h'")) {
            assertThat(rateOf(analyst, "SELECT kind, sum(cost) FROM costs GROUP BY 1"))
                    .isEqualTo("20%");
        }
    }

    @Test
    void aDifferenceIsNotJudgedByItsOperands() throws SQLException {
        try (Analyst analyst = new Analyst(cluster, 0, AUTO, ALLOW)) {
            for (String difference : List.of(
                    "count(*) - lag(count(*)) OVER (ORDER BY kind)",
                    "round(avg(weight) - first_value(avg(weight)) OVER (ORDER BY kind), 1) || ' g'",
                    "CASE WHEN count(*) > 100 THEN count(*) END - 28000",
                    "count(*) - max(count(*)) OVER ()")) {
                assertThat(rateOf(analyst, BY_KIND.replace("count(*)", difference)))
                        .as(difference)
                        .isEqualTo("off");
            }
            assertThat(rateOf(analyst, BY_KIND.replace("count(*)", "count(*), rank() OVER (ORDER BY count(*)) - 1")))
                    .isEqualTo(
                            rateOf(analyst, BY_KIND.replace("count(*)", "count(*), rank() OVER (ORDER BY count(*))")));
        }
    }

    @Test
    void arithmeticWithAnExactMaximumIsJudgedByItsOwnBounds() throws SQLException {
        cluster.execute("CREATE TABLE goals (goal int PRIMARY KEY)", "INSERT INTO goals VALUES (199000)");
        try (Analyst analyst = new Analyst(cluster, 0, AUTO, ALLOW, afterAllWrites())) {
            String toGoal = "SELECT count(*) %s (SELECT max(goal) FROM goals) FROM numbers";

            assertThat(rateOf(analyst, toGoal.formatted("-"))).isEqualTo("off");
            assertThat(rateOf(analyst, toGoal.formatted("+"))).isEqualTo("1%");
        }
    }

    private static String afterAllWrites() throws SQLException {
        return "SET minitable.min_watermark = "
                + cluster.value("UPDATE numbers SET kind = kind WHERE id = 1 RETURNING _commit_ts");
    }

    @Test
    void aSeriesIsJudgedByTheEstimateThatEndsIt() throws SQLException {
        try (Analyst analyst = new Analyst(cluster, 0, AUTO, ALLOW)) {
            assertThat(analyst.run("SELECT generate_series(1, count(*) / 80000) FROM numbers"))
                    .hasSize(2);
            assertThat(analyst.run("SELECT g FROM generate_series(1, (" + TOTAL + ") / 80000) g"))
                    .hasSize(2);
            assertThat(rateOf(analyst, "SELECT g FROM generate_series(1, (" + RARE + ")) g"))
                    .isEqualTo("off");
        }
    }

    @Test
    void aMaximumReadsTheSourceUnderAnOuterLimit() throws SQLException {
        cluster.execute(
                "CREATE TABLE listed_kinds (kind int PRIMARY KEY)", "INSERT INTO listed_kinds VALUES (1), (2), (3)");
        try (Analyst analyst = new Analyst(cluster, 0, AUTO, ALLOW, afterAllWrites())) {
            String latest =
                    "SELECT kind, (SELECT max(id) FROM numbers n WHERE n.kind = k.kind) FROM listed_kinds k LIMIT 2";

            assertThat(rateOf(analyst, latest)).isEqualTo("off");
        }
    }

    @Test
    void aMeanOfNoSampledRowsIsNotGoodEnough() throws SQLException {
        String mean = "avg(weight) FILTER (WHERE kind <> %1$d %% 7 OR id = %1$d)".formatted(unsampledId());
        try (Analyst analyst = new Analyst(cluster, 0, AUTO, ALLOW)) {
            for (String form : List.of(mean, "coalesce(" + mean + ", 0)")) {
                assertThat(rateOf(analyst, BY_KIND.replace("count(*)", form)))
                        .as(form)
                        .isEqualTo("off");
            }
        }
    }

    @Test
    void aRunningTotalIsAnsweredFromASample() throws SQLException {
        try (Analyst analyst = new Analyst(cluster, 0, AUTO, ALLOW)) {
            assertThat(rateOf(analyst, BY_KIND.replace("count(*)", "sum(count(*)) OVER (ORDER BY kind)")))
                    .as("the rate of a running total")
                    .isIn("1%", "10%");
        }
    }

    @Test
    void aMeanOfAGroupThatTheSampleLacksIsNotGoodEnoughInAnOuterJoin() throws SQLException {
        String means = "SELECT kind, avg(weight) FROM numbers WHERE kind <> %1$d %% 7 OR id = %1$d GROUP BY 1"
                .formatted(unsampledId());
        try (Analyst analyst = new Analyst(cluster, 0, AUTO, ALLOW)) {
            assertThat(rateOf(analyst, "SELECT * FROM generate_series(0, 6) k LEFT JOIN (" + means + ") m ON kind = k"))
                    .as("the rate of a padded mean")
                    .isEqualTo("off");
        }
    }

    @Test
    void aPartOfTheRowsIsNeverSaved() throws SQLException {
        String copy = "CREATE TEMP TABLE copied AS SELECT * FROM numbers WHERE weight = 3";
        try (Analyst analyst = new Analyst(cluster, 0, AUTO)) {
            analyst.assertFails(copy, "0A000", "only a part of the rows");
            analyst.run("CREATE TEMP TABLE counted AS " + BY_KIND);

            analyst.run(ALLOW);
            analyst.run(copy);
            assertThat(analyst.number("SELECT count(*) FROM copied")).isEqualTo(ROWS / 1_000);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT kind, sum(sum(weight)) OVER (ORDER BY kind) FROM numbers GROUP BY 1",
                "SELECT kind, sum(n), sum(w) FROM (SELECT kind, id % 50, count(*) n, sum(weight) w FROM numbers GROUP BY 1, 2) t WHERE kind > 1 GROUP BY 1",
                "SELECT kind, round(stddev(weight / 60.0), 1) FROM numbers GROUP BY 1",
                "SELECT percentile_cont(ARRAY[0.5, 0.9]) WITHIN GROUP (ORDER BY weight) FROM numbers",
                "SELECT kind, avg((kind = 1 OR weight > 100)::int) FROM numbers GROUP BY 1",
                "SELECT id > 40, sum(1), sum(CASE WHEN kind > 2 THEN -1 ELSE 0 END) FROM numbers GROUP BY 1",
                "SELECT kind, lag(avg(weight)) OVER (ORDER BY kind) FROM numbers GROUP BY 1",
                "SELECT kind, sum(weight) FILTER (WHERE kind > 0), sum(CASE WHEN kind > 0 THEN 1 END) FROM numbers GROUP BY 1",
                "SELECT * FROM generate_series(0, 7) k LEFT JOIN (SELECT kind, count(*), sum(weight) FROM numbers GROUP BY 1) t ON kind = k",
                "SELECT tag, count(*), sum(weight), avg(weight) FROM numbers, unnest(ARRAY['all', kind::text]) tag GROUP BY 1",
                "SELECT tag, count(*) FROM (SELECT unnest(string_to_array('all,' || kind, ',')) tag FROM numbers) t GROUP BY 1 ORDER BY 2 DESC LIMIT 20",
                "SELECT kind, avg(count(*)) OVER (ORDER BY kind ROWS 2 PRECEDING) FROM numbers WHERE kind BETWEEN 1 AND 9 GROUP BY 1",
                "SELECT kind, round(avg(m) OVER (ORDER BY kind ROWS 2 PRECEDING), 1) FROM (SELECT kind, avg(weight) m FROM numbers WHERE kind >= 0 GROUP BY 1) t",
                "SELECT k, sum(coalesce(w, 0)) OVER (ORDER BY k ROWS 2 PRECEDING) FROM generate_series(0, 6, 2) k LEFT JOIN (SELECT kind, sum(weight) w FROM numbers GROUP BY 1) t ON kind = k",
                "SELECT kind, sum(weight / (kind + 9.0)), avg(extract(epoch FROM weight * interval '1 second')) FROM numbers GROUP BY 1",
                "SELECT kind, avg(extract(hour FROM to_timestamp(id * 100))) FROM numbers GROUP BY 1",
                "SELECT name, count(*) FROM numbers, jsonb_object_keys(jsonb_build_object('a', kind, 'b', 2)) name GROUP BY 1"
            })
    void whatASampleCanBoundIsAnsweredByOne(String sql) throws SQLException {
        try (Analyst analyst = new Analyst(cluster, 0, AUTO, PATIENT)) {
            assertThat(rateOf(analyst, sql)).isIn("1%", "10%");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT tag, count(*) FROM numbers, unnest(ARRAY[1, kind]) tag GROUP BY 1",
                "SELECT kind, avg(count(*)) OVER (ORDER BY kind ROWS 2 PRECEDING) FROM numbers WHERE kind >= 0 AND kind <> 3 GROUP BY 1",
                "SELECT avg(1000 + weight / (id - 0.99999)) FROM numbers"
            })
    void whatOnlyLooksLikeThatIsNot(String sql) throws SQLException {
        try (Analyst analyst = new Analyst(cluster, 0, AUTO, PATIENT)) {
            analyst.assertFails(sql, "0A000", "minitable.sample");
        }
    }

    @Test
    void aMovingAverageIsBlankWhereItsFrameMayLackAGroup() throws SQLException {
        String moving =
                "SELECT kind, avg(count(*)) OVER (ORDER BY kind ROWS 2 PRECEDING) FROM numbers WHERE kind >= -1 GROUP BY 1 ORDER BY 1";
        try (Analyst analyst = new Analyst(cluster, 0, AUTO, PATIENT)) {
            assertThat(analyst.run(moving).stream().map(row -> row.getLast() == null))
                    .containsExactly(true, true, false, false, false, false, false);
        }
    }

    @Test
    void theFirstGroupsByKeyAreRefusedUnlessTheLimitCutsNothing() throws SQLException {
        try (Analyst analyst = new Analyst(cluster, 0, AUTO, PATIENT)) {
            analyst.assertFails(BY_KIND + " LIMIT 7", "0A000", "too rare to be sampled");
            assertThat(rateOf(analyst, BY_KIND + " LIMIT 8")).isEqualTo("10%");
        }
    }

    @Test
    void aMeanOfLengthsAllowsForTheLongestValueThatCanBeStored() throws SQLException {
        cluster.execute(
                "CREATE TABLE notes (title text PRIMARY KEY, body text)",
                "INSERT INTO notes SELECT n || repeat('t', 100 + n % 50), repeat('b', 100 + n % 50) FROM generate_series(1, 60000) n");
        cluster.createSamples("notes", "30%");
        try (Analyst analyst = new Analyst(cluster, 0, AUTO, ALLOW, "SET minitable.max_staleness = '1h'")) {
            assertThat(rateOf(analyst, "SELECT avg(length(title)) FROM notes")).isEqualTo("30%");
            assertThat(rateOf(analyst, "SELECT avg(length(body)) FROM notes")).isEqualTo("off");
        }
    }

    @Test
    void aLongAnswerIsJudgedWhileThereIsMemoryForIt() throws SQLException {
        try (Analyst analyst = new Analyst(cluster, 0, AUTO, "SET minitable.max_error = '90%'")) {
            assertThat(rateOf(analyst, "SELECT repeat(weight::text, 20000), count(*) FROM numbers GROUP BY weight"))
                    .isEqualTo("10%");
        }
    }

    @Test
    void aCountForEachInhabitantIsJudgedByItsOwnSize() throws SQLException {
        String perHead =
                "SELECT heads, count(*) / %s FROM (SELECT CASE WHEN weight < 5 THEN 2.0 ELSE 3.0 END heads FROM numbers) t GROUP BY 1";
        try (Analyst analyst = new Analyst(cluster, 0, AUTO, ALLOW)) {
            assertThat(rateOf(analyst, perHead.formatted("3.0"))).isEqualTo("1%");
            assertThat(rateOf(analyst, perHead.formatted("heads"))).isEqualTo("off");
        }
    }
}
