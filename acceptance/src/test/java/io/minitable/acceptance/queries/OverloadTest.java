package io.minitable.acceptance.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import io.minitable.acceptance.UnderLoad;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalNode;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

@UnderLoad
class OverloadTest {
    private static final int ROWS = 30_000;
    private static final int SORTED_ROWS = 20_000;

    /** Hours of work on the shards. It lacks its last number. */
    private static final String ENDLESS = "SELECT count(*) AS endless FROM numbers TABLESAMPLE BERNOULLI (100),"
            + " generate_series(1, 10000 + kind % 1) a, generate_series(0, 10000 + a) b WHERE (a + b) % 7 = ";

    private static TestCluster cluster;

    @BeforeAll
    static void start() throws SQLException {
        cluster =
                TestCluster.start(3, 2, Map.of("gateway.query_memory", "128MB", "gateway.sample_queries_at_once", "1"));
        Analyst.createNumbers(cluster, "numbers", ROWS);
        cluster.createSamples("numbers", "100%");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aQueryThatOutlastsTheStalenessLimitIsNotToldThatTheSampleIsStale() throws SQLException {
        try (Analyst analyst = new Analyst(cluster, 0, "SET minitable.max_staleness = '3s'")) {
            await().atMost(TestCluster.PATIENCE)
                    .untilAsserted(
                            () -> analyst.assertFails(ENDLESS + "7 AND b > 0", "53000", "the query has run for"));
        }
    }

    /** The work doubles until it takes longer than the limit. */
    @Test
    void aBuildThatOutlastsTheStalenessLimitIsFinishedAndRefreshed() throws SQLException {
        try (Analyst analyst = new Analyst(cluster, 0, "SET minitable.max_staleness = '3s'")) {
            long tookMillis = 0;
            for (int copies = 100; tookMillis <= 3_000; copies *= 2) {
                String sql =
                        "SELECT count(*) FROM numbers TABLESAMPLE BERNOULLI (100), generate_series(1, %d + kind %% 1) a,"
                                        .formatted(copies)
                                + " generate_series(1, 10 + a % 1) b WHERE (a + b) % 7 < 7";
                long startNanos = System.nanoTime();
                double before = retries();
                assertThat(analyst.number(sql)).isEqualTo(10L * copies * ROWS);
                assertThat(retries() - before).as("attempts after the first").isLessThanOrEqualTo(1);
                tookMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
            }
        }
    }

    private static double retries() {
        return TestCluster.metric(cluster.nodes(RoleName.GATEWAY).getFirst(), "minitable_gateway_sample_retries");
    }

    @Test
    void aPanelIsRefreshedWhileMoreOfItsUsersQueriesWaitThanMayRun() throws Exception {
        String panel = "SELECT count(*) FROM numbers TABLESAMPLE BERNOULLI (100) WHERE kind >= 0";
        LocalNode gateway = cluster.nodes(RoleName.GATEWAY).getFirst();
        try (Analyst analyst = new Analyst(cluster, 0);
                ExecutorService sessions = Executors.newVirtualThreadPerTaskExecutor()) {
            assertThat(analyst.number(panel)).isEqualTo(ROWS);
            List<Future<Long>> dear = new ArrayList<>();
            for (int i = 0; i < 40; i++) {
                String sql = ENDLESS + (8 + i);
                dear.add(sessions.submit(() -> {
                    try (Analyst other = new Analyst(cluster, 0, "SET minitable.max_staleness = '10min'")) {
                        return other.number(sql);
                    }
                }));
            }
            try {
                await().atMost(TestCluster.PATIENCE)
                        .until(() -> TestCluster.metric(gateway, "minitable_gateway_sample_waiting") >= 15);

                assertThat(analyst.number(panel)).isEqualTo(ROWS);
                assertThat(TestCluster.metric(gateway, "minitable_gateway_sample_waiting"))
                        .isPositive();
            } finally {
                await().atMost(TestCluster.PATIENCE).until(() -> {
                    analyst.run(
                            "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE query LIKE 'SELECT count(*) AS endless%'");
                    return dear.stream().allMatch(Future::isDone);
                });
            }
        }
    }

    @Test
    void aServerThatStallsMakesNoSuspectOfItsQuery() throws Exception {
        List<LocalNode> servers = cluster.nodes(RoleName.SAMPLE);
        Predicate<LocalNode> isBusy = server -> TestCluster.metric(server, "minitable_sample_queries_open") > 0;
        try (Connection analyst = cluster.connect();
                Statement statement = analyst.createStatement()) {
            statement.execute("SET minitable.max_staleness = '10min'");
            var running = new FutureTask<>(() -> statement.execute(ENDLESS + "7 AND a > 0"));
            Thread.startVirtualThread(running);
            await().atMost(TestCluster.PATIENCE)
                    .during(Duration.ofMillis(500))
                    .until(() -> servers.stream().allMatch(isBusy));

            cluster.pause(servers.getFirst());
            try {
                await().atMost(TestCluster.PATIENCE)
                        .during(Duration.ofMillis(500))
                        .until(() -> TestCluster.metric(servers.getLast(), "minitable_sample_queries_open") >= 2);
                assertThat(servers.getLast().fetch("/metrics").orElseThrow()).doesNotContain("reason=\"suspect\"");
            } finally {
                cluster.resume(servers.getFirst());
                statement.cancel();
            }
            assertThat(running).failsWithin(TestCluster.PATIENCE);
        }
    }

    @Test
    void everyQueryOfABurstIsAnswered() throws Exception {
        try (ExecutorService sessions = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<Long>> counts = new ArrayList<>();
            for (int i = 0; i < 150; i++) {
                String sql = "SELECT count(*) FROM numbers TABLESAMPLE BERNOULLI (100) WHERE weight < " + i;
                counts.add(sessions.submit(() -> {
                    try (Analyst analyst = new Analyst(cluster, 0)) {
                        return analyst.number(sql);
                    }
                }));
            }
            for (int i = 0; i < counts.size(); i++) {
                assertThat(counts.get(i).get()).isEqualTo((long) i * ROWS / 1_000);
            }
        }
    }

    @Test
    void idleCursorsLeaveTheEnginesMemoryToOthersAndLoseNoRow() throws SQLException {
        List<Analyst> idle = new ArrayList<>();
        try {
            for (int i = 0; i < 20; i++) {
                idle.add(new Analyst(
                        cluster,
                        0,
                        "BEGIN",
                        "DECLARE c CURSOR FOR SELECT id, md5(id::text) || repeat('x', 600) AS long FROM numbers WHERE id <= "
                                + SORTED_ROWS + " ORDER BY id DESC, long"));
                assertThat(idle.getLast().number("FETCH 1 FROM c")).isEqualTo(SORTED_ROWS);
            }
            List<List<String>> rest = idle.getFirst().run("FETCH ALL FROM c");
            assertThat(rest).hasSize(SORTED_ROWS - 1);
            for (int i = 0; i < rest.size(); i++) {
                assertThat(rest.get(i).getFirst()).isEqualTo(Integer.toString(SORTED_ROWS - 1 - i));
            }
        } finally {
            for (Analyst analyst : idle) {
                analyst.close();
            }
        }
    }
}
