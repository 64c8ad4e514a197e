package io.minitable.acceptance.samples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.RecordedLoad;
import io.minitable.acceptance.TestCluster;
import io.minitable.acceptance.UnderLoad;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalNode;
import io.minitable.workload.check.Verdict;
import io.minitable.workload.report.Report;
import io.minitable.workload.run.Plan;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The three failures that would most easily make a sample drift, on real processes, judged by the checker. The largest sample is 100%,
 * so every mutation is a sample mutation. Each runs without samples by site, and with them beside those of rows.
 * {@code -Dminitable.size=full} runs them at 20,000 mutations a second.
 */
@ParameterizedClass
@ValueSource(booleans = {false, true})
@UnderLoad
class FearedFailuresTest {
    private static final boolean FULL = "full".equals(System.getProperty("minitable.size"));
    private static final int ROWS = FULL ? 1_000_000 : 20_000;
    private static final int MUTATIONS_PER_SECOND = FULL ? 20_000 : 300;
    private static final int PAUSE_SECONDS = FULL ? 30 : 6;
    private static final int STALENESS_SECONDS = FULL ? 10 : 4;

    @Parameter
    private boolean hasSites;

    @TempDir
    private Path history;

    private TestCluster cluster;
    private RecordedLoad load;

    @AfterEach
    void stop() throws Exception {
        try (var _ = cluster;
                var _ = load) {
            // Closes whichever of the two was started.
        }
    }

    /** A stopped process keeps its unsent and unread messages, and lets them go long after the splits and moves. */
    @Test
    void splitsAndMovesWithStaleRetriesInFlight() throws Exception {
        start(Map.of("sample.retention", "5s", "sample.fold_interval", "2s"), "1%,100%");
        for (int round = 0; round < (FULL ? 4 : 1); round++) {
            String key = keyInside(round);
            LocalNode oldLeader = cluster.node(tabletAt(key, "leader"));
            LocalNode sample = cluster.nodes(RoleName.SAMPLE).get(round % 2);
            cluster.pause(sample);
            cluster.pause(oldLeader);
            cluster.execute("CALL minitable.split_tablet('docs', '%s')".formatted(key));
            moveAway(key, oldLeader.name());
            awaitSecondsOfWrites(2);
            cluster.resume(sample);
            cluster.resume(oldLeader);
            awaitSecondsOfWrites(2);
        }
        cluster.execute("CALL minitable.split_shard('docs', '%s')".formatted(keyInside(4)));
        finish("splits and moves", 2);
    }

    @Test
    void oneSampleServerPausedAndThenAllOfThem() throws Exception {
        start(Map.of(), "1%,100%");
        List<LocalNode> samples = cluster.nodes(RoleName.SAMPLE);
        awaitSecondsOfWrites(FULL ? 20 : 1);
        load.restartMeasurements();
        awaitSecondsOfWrites(FULL ? 15 : 1);
        report("no fault");

        cluster.pause(samples.getFirst());
        awaitSecondsOfWrites(PAUSE_SECONDS);
        awaitWatermarkPassing(newestCommit());
        report("one sample server paused");
        cluster.resume(samples.getFirst());
        awaitSecondsOfWrites(FULL ? 15 : 1);
        report("it catches up");

        samples.forEach(cluster::pause);
        awaitSecondsOfWrites(PAUSE_SECONDS);
        report("all sample servers paused");
        if (!FULL) {
            assertThatThrownBy(this::watermark)
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            refused -> assertThat(refused.getSQLState()).isIn("72000", "57P03"));
        }
        samples.forEach(cluster::resume);
        long resumedNanos = System.nanoTime();
        await().atMost(TestCluster.PATIENCE)
                .pollInterval(Duration.ofMillis(50))
                .ignoreExceptionsInstanceOf(SQLException.class)
                .until(() -> !FULL || Long.parseLong(onSample("minitable_age_ms()")) < 500);
        awaitWatermarkPassing(newestCommit());
        System.out.printf("fresh again after %d ms%n", (System.nanoTime() - resumedNanos) / 1_000_000);
        finish("they catch up", 2);
    }

    @Test
    void aNewRateBackfilledDuringChurnASplitAndACrash() throws Exception {
        start(
                FULL
                        ? Map.of()
                        : Map.of(
                                "tablet.forward_message_bytes",
                                "32kB",
                                "tablet.forward_snapshot_bytes_per_second",
                                "128kB"),
                "1%");
        String key = keyInside(0);
        LocalNode leader = cluster.node(tabletAt(key, "leader"));
        LocalNode sample = cluster.nodes(RoleName.SAMPLE).getFirst();
        cluster.execute("CALL minitable.create_sample('docs', '100%')");
        if (hasSites) {
            cluster.execute("CALL minitable.create_sample('docs', '60%', by => 'site')");
        }
        await().atMost(TestCluster.PATIENCE)
                .pollInterval(Duration.ofMillis(20))
                .until(() -> Double.parseDouble(newSample("progress")) > 0);

        cluster.execute("CALL minitable.split_tablet('docs', '%s')".formatted(key));
        assertThat(newSample("state")).isEqualTo("backfilling");
        cluster.kill(leader);
        cluster.kill(sample);
        cluster.restart();

        await().atMost(TestCluster.PATIENCE)
                .until(() -> cluster.value("SELECT bool_and(state = 'ready') FROM minitable.samples")
                        .equals("t"));
        awaitSecondsOfWrites(3);
        finish("backfill", 3);
    }

    private void start(Map<String, String> settings, String samples) throws Exception {
        cluster = TestCluster.start(FULL ? 6 : 4, 2, settings);
        String options =
                "--rows %d --rate %d --tablets %d --samples %s%s --cover 100%% --analysts %d --refresh-seconds 3"
                        .formatted(
                                ROWS,
                                MUTATIONS_PER_SECOND,
                                FULL ? 24 : 6,
                                samples,
                                hasSites ? " --site-samples 5%,30%" : "",
                                FULL ? 4 : 2);
        Plan plan = Plan.of((options + " --max-staleness-seconds " + STALENESS_SECONDS).split(" ", -1));
        load = new RecordedLoad(cluster, plan, history);
    }

    private void finish(String phase, int siteSamples) throws Exception {
        load.close();
        report(phase);
        Verdict verdict = load.assertPromisesKept();
        System.out.println(verdict);
        assertThat(verdict.toString().contains("rows of samples by site")).isEqualTo(hasSites);
        assertThat(cluster.query("SELECT rows_checked > 0, mismatches FROM minitable.audit('docs')"))
                .hasSize(2 + (hasSites ? siteSamples : 0))
                .containsOnly(List.of("t", "0"));
    }

    private void report(String phase) {
        System.out.printf("== %s%n%s", phase, Report.summary(load.measurements()));

        load.restartMeasurements();
    }

    /** Time is counted in acknowledged writes, so this also demands that the source goes on. */
    private void awaitSecondsOfWrites(int seconds) {
        long target = load.acknowledgedWrites() + (long) seconds * MUTATIONS_PER_SECOND;
        await().atMost(TestCluster.PATIENCE).until(() -> load.acknowledgedWrites() >= target);
    }

    private long newestCommit() throws SQLException {
        return Long.parseLong(cluster.value(
                "SELECT max(_commit_ts) FROM (SELECT _commit_ts FROM docs ORDER BY url LIMIT 500) AS first_rows"));
    }

    private void awaitWatermarkPassing(long timestamp) {
        await().atMost(TestCluster.PATIENCE)
                .ignoreExceptionsInstanceOf(SQLException.class)
                .until(() -> watermark() >= timestamp);
    }

    private long watermark() throws SQLException {
        return Long.parseLong(onSample("minitable_watermark()"));
    }

    private String onSample(String function) throws SQLException {
        try (Connection connection = cluster.connect()) {
            TestCluster.query(
                    connection,
                    "SELECT set_config('minitable.max_staleness', '%ds', false)".formatted(STALENESS_SECONDS));
            return TestCluster.query(
                            connection, "SELECT %s, count(*) FROM docs TABLESAMPLE BERNOULLI (1)".formatted(function))
                    .getFirst()
                    .getFirst();
        }
    }

    private String newSample(String column) throws SQLException {
        return cluster.value("SELECT %s FROM minitable.samples WHERE rate = '100%%'".formatted(column));
    }

    /** A key about this many sixths into the table. */
    private String keyInside(int sixths) throws SQLException {
        return cluster.value("SELECT url FROM docs TABLESAMPLE BERNOULLI (1) ORDER BY url LIMIT 1 OFFSET "
                + (sixths * 2 + 1) * ROWS / 1200);
    }

    private String tabletAt(String key, String column) throws SQLException {
        return cluster.value(
                "SELECT %s FROM minitable.tablets WHERE coalesce(start_key, '') <= '%s' ORDER BY coalesce(start_key, '') DESC LIMIT 1"
                        .formatted(column, key));
    }

    private void moveAway(String key, String from) throws SQLException {
        String replicas = tabletAt(key, "replicas");
        String to = cluster.nodes(RoleName.TABLET).stream()
                .map(LocalNode::name)
                .filter(name -> !replicas.contains(name))
                .findFirst()
                .orElseThrow();
        cluster.execute("CALL minitable.move_tablet(%s, '%s', '%s')".formatted(tabletAt(key, "tablet_id"), from, to));
    }
}
