package io.minitable.acceptance.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalNode;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueryFaultsTest {
    private static final int ROWS = 30_000;
    private static final long SAMPLED = Analyst.sampledIds(ROWS, "10%").length;
    private static final String COUNT_SAMPLE = "SELECT count(*) FROM numbers TABLESAMPLE BERNOULLI (10)";
    private static final String CONFIRMED_OFFERS = "minitable_gateway_watermark_offers_total{outcome=\"confirmed\"";
    private static TestCluster cluster;

    @BeforeAll
    static void start() throws SQLException {
        cluster = TestCluster.start(
                3,
                2,
                Map.of(
                        "gateway.max_scan_tablets",
                        "12",
                        "gateway.free_scan_bytes",
                        "0",
                        "gateway.spool_memory",
                        "1kB",
                        "gateway.two_round_rows",
                        "0"));
        Analyst.createNumbers(cluster, "numbers", ROWS);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @BeforeEach
    void awaitFreshSample() {
        await().atMost(TestCluster.PATIENCE)
                .ignoreExceptions()
                .until(() -> cluster.value(COUNT_SAMPLE).equals("" + SAMPLED));
    }

    @Test
    void noReadFailsWhileOneReplicaIsPaused() throws SQLException {
        try (Analyst analyst = new Analyst(cluster, 0, "SET minitable.max_staleness = '1min'")) {
            for (LocalNode server : cluster.nodes(RoleName.SAMPLE)) {
                cluster.pause(server);
                try {
                    for (int i = 0; i < 30; i++) {
                        assertThat(analyst.number(COUNT_SAMPLE + " WHERE weight > -" + (i + 1)))
                                .isEqualTo(SAMPLED);
                    }
                    assertTwoRoundsAreExact(analyst);
                } finally {
                    cluster.resume(server);
                }
            }
        }
    }

    private static void assertTwoRoundsAreExact(Analyst analyst) throws SQLException {
        long[] ids = Analyst.sampledIds(ROWS, "10%");
        assertThat(
                        analyst.number(
                                "SELECT percentile_disc(0.75) WITHIN GROUP (ORDER BY id) FROM numbers TABLESAMPLE BERNOULLI (10)"))
                .isEqualTo(ids[(int) Math.ceil(0.75 * ids.length) - 1]);
        String ranking =
                "SELECT weight, sum(weight * weight) FROM numbers TABLESAMPLE BERNOULLI (10) GROUP BY 1 ORDER BY 2 DESC, 1";
        assertThat(analyst.run(ranking + " LIMIT 5"))
                .isEqualTo(analyst.run(ranking).subList(0, 5));
    }

    @Test
    void anUnreachableSampleFailsAndTheSourceStillAnswers() throws SQLException {
        try (Analyst analyst =
                new Analyst(cluster, 0, "SET minitable.max_staleness = '3s'", "SET minitable.on_stale = 'mark'")) {
            cluster.nodes(RoleName.SAMPLE).forEach(cluster::pause);
            try {
                analyst.assertFails(COUNT_SAMPLE, "57P03", "cannot be reached");
                assertThat(analyst.number("SELECT count(*) FROM numbers")).isEqualTo(ROWS);
            } finally {
                cluster.nodes(RoleName.SAMPLE).forEach(cluster::resume);
            }
        }
    }

    @Test
    void aGatewayWithoutControllersDoesNotClaimThatATableIsMissing() throws SQLException {
        try (Analyst analyst = new Analyst(cluster, 0)) {
            analyst.assertFails("SELECT * FROM unheard_of", "42P01", "does not exist");
            cluster.nodes(RoleName.CONTROLLER).forEach(cluster::pause);
            try {
                analyst.assertFails("SELECT * FROM unheard_of", "57P03", "controllers");
            } finally {
                cluster.nodes(RoleName.CONTROLLER).forEach(cluster::resume);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " WHERE 1 / (id - id) > 0"})
    void nothingThatWasReadAtAnOfferedWatermarkIsShownWithoutTheControllers(String filter) throws SQLException {
        try (Analyst analyst = new Analyst(cluster, 0, "SET minitable.max_staleness = '2s'")) {
            LocalNode gateway = cluster.nodes(RoleName.GATEWAY).getFirst();
            double before = TestCluster.metric(gateway, CONFIRMED_OFFERS);
            await().atMost(TestCluster.PATIENCE)
                    .pollInSameThread()
                    .until(() -> analyst.number(COUNT_SAMPLE) == SAMPLED
                            && TestCluster.metric(gateway, CONFIRMED_OFFERS) > before);
            cluster.nodes(RoleName.CONTROLLER).forEach(cluster::pause);
            try {
                analyst.assertFails(COUNT_SAMPLE + filter, "57P03", "keeper");
            } finally {
                cluster.nodes(RoleName.CONTROLLER).forEach(cluster::resume);
            }
        }
    }

    @Test
    void exactQueriesSeeEachRowOnceThroughSplitsAndAPausedServer() throws Exception {
        try (ExecutorService faults = Executors.newSingleThreadExecutor();
                Analyst analyst = new Analyst(cluster, 1)) {
            Future<?> splits = faults.submit(() -> {
                for (int key = 1_000; key < ROWS; key += 5_000) {
                    cluster.execute("CALL minitable.split_tablet('numbers', '" + key + "')");
                }
                return null;
            });
            while (!splits.isDone()) {
                assertSeesEachRowOnce(analyst);
            }
            splits.get();
            LocalNode server = cluster.nodes(RoleName.TABLET).getFirst();
            cluster.pause(server);
            try {
                assertSeesEachRowOnce(analyst);
            } finally {
                cluster.resume(server);
            }
        }
    }

    private static void assertSeesEachRowOnce(Analyst analyst) throws SQLException {
        assertThat(analyst.number("SELECT sum(id) FROM numbers")).isEqualTo(ROWS * (ROWS + 1L) / 2);
        assertThat(analyst.run("SELECT id FROM numbers WHERE weight >= 0"))
                .hasSize(ROWS)
                .doesNotHaveDuplicates();
    }

    @Test
    void aScanOfManyTabletsNeedsTheSetting() throws SQLException {
        cluster.execute(
                "CREATE TABLE wide (id int PRIMARY KEY) WITH (tablet_splits = '{1,2,3,4,5,6,7,8,9,10,11,12,13}')");
        try (Analyst analyst = new Analyst(cluster, 0)) {
            analyst.assertFails("SELECT count(*) FROM wide", "54000", "minitable.allow_large_scans");
            assertThat(analyst.number("SELECT count(*) FROM wide WHERE id < 5")).isZero();
            for (String probe : List.of(
                    "SELECT * FROM wide WHERE 1=0",
                    "SELECT 1 FROM wide WHERE false AND id > 0 ORDER BY id",
                    "SELECT * FROM (SELECT count(*) FROM wide) q WHERE 1 <> 1",
                    "SELECT * FROM (SELECT a.id FROM wide a FULL JOIN wide b ON a.id = b.id + 1) q WHERE 0 = 1",
                    "SELECT * FROM (SELECT id FROM wide UNION SELECT id % 3 FROM wide GROUP BY 1) q WHERE 1 > 2",
                    "SELECT * FROM (SELECT avg(weight) FROM numbers TABLESAMPLE BERNOULLI (10)) q WHERE 1 = 0")) {
                assertThat(analyst.run(probe)).isEmpty();
            }
            assertThat(analyst.number("SELECT count(*) FROM wide WHERE 1 = 0")).isZero();
            assertThat(analyst.number(COUNT_SAMPLE + " WHERE 1 = 0")).isZero();
            analyst.run("DELETE FROM wide WHERE 1 = 0");
            analyst.assertFails("SELECT count(*) FROM wide WHERE 1 <> 0", "54000", "minitable.allow_large_scans");
            analyst.run("INSERT INTO wide VALUES (20)");
            assertThat(analyst.number("SELECT id FROM wide ORDER BY id DESC LIMIT 1"))
                    .isEqualTo(20);
            analyst.run("DELETE FROM wide WHERE id = 20");
            analyst.run("SET minitable.allow_large_scans = on");
            assertThat(analyst.number("SELECT count(*) FROM wide")).isZero();
        }
    }

    @Test
    void aLimitAllowsOnlyAScanThatReallyStopsEarly() throws SQLException {
        cluster.execute(
                "CREATE TABLE paged (id int PRIMARY KEY) WITH (tablet_splits = '{1,2,3,4,5,6,7,8,9,10,11,12,13}')",
                "INSERT INTO paged SELECT generate_series(-3000, 1000)");
        try (Analyst analyst = new Analyst(cluster, 0)) {
            for (String deep : List.of(
                    "SELECT count(*) FROM (SELECT * FROM paged LIMIT 1000000000000) every_row",
                    "SELECT id FROM paged ORDER BY id OFFSET 4000 LIMIT 1")) {
                analyst.assertFails(deep, "54000", "minitable.allow_large_scans");
            }
            assertThat(analyst.number("SELECT id FROM paged ORDER BY id OFFSET 3005 LIMIT 1"))
                    .isEqualTo(5);
        }
    }
}
