package io.minitable.acceptance.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import io.minitable.core.Micros;
import io.minitable.lab.check.Checker;
import io.minitable.lab.check.Verdict;
import io.minitable.lab.workload.Measurements;
import io.minitable.lab.workload.Plan;
import io.minitable.lab.workload.Target;
import io.minitable.lab.workload.Workload;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.awaitility.core.ConditionFactory;

/** Real processes under a recorded workload of writers and analysts, for a test to hurt. */
final class LoadedCluster implements AutoCloseable {
    private static final int WRITES_OF_PROGRESS = 1_000;

    final TestCluster cluster;
    private final Path history;
    private final Workload workload;
    private final Workload.Run run;
    private boolean running = true;

    LoadedCluster(int tabletServers, Map<String, String> settings, Path history) throws IOException, SQLException {
        this.cluster = TestCluster.start(tabletServers, 2, settings);
        this.history = history;
        this.workload = new Workload(
                Target.of(cluster.local()),
                Plan.of("--rows=20000 --rate=1000 --analysts=3 --refresh-seconds=2 --tablets=6 --samples=1%,20%"
                        .split(" ")),
                history);
        workload.create();
        workload.load();
        this.run = workload.start();
        awaitProgress();
    }

    static ConditionFactory patiently() {
        return await().atMost(TestCluster.PATIENCE)
                .pollInterval(Duration.ofMillis(200))
                .ignoreExceptionsInstanceOf(SQLException.class);
    }

    /** Waits until more writes have been acknowledged. */
    void awaitWrites(int count) {
        long goal = acknowledgedWrites() + count;
        patiently().until(() -> acknowledgedWrites() >= goal);
    }

    private long acknowledgedWrites() {
        return run.measurements().total(Measurements.WRITE).getTotalCount();
    }

    /** Waits until writes flow, and the samples show one that was made after this call. */
    void awaitProgress() {
        awaitWrites(WRITES_OF_PROGRESS);
        long watermark = patiently().until(this::watermark, _ -> true);
        patiently().until(() -> watermark() > watermark + Micros.PER_SECOND / 2);
    }

    private long watermark() throws SQLException {
        return Long.parseLong(
                cluster.value("SELECT minitable_watermark(), count(*) FROM docs TABLESAMPLE BERNOULLI (20)"));
    }

    /** Waits until every tablet has all its replicas, caught up. */
    void awaitRepaired() {
        patiently()
                .untilAsserted(() -> assertThat(cluster.query("SELECT DISTINCT state FROM minitable.tablets"))
                        .containsExactly(List.of("ready")));
    }

    List<String> replicaNames() throws SQLException {
        return cluster.query("SELECT replicas FROM minitable.tablets").stream()
                .flatMap(row ->
                        Arrays.stream(row.getFirst().replaceAll("[{}\"]", "").split(",")))
                .toList();
    }

    LocalNode controllersLeader() {
        return patiently()
                .until(
                        () -> cluster.nodes(RoleName.CONTROLLER).stream()
                                .filter(node ->
                                        node.fetch("/metrics").orElse("").contains("\nminitable_control_leader 1"))
                                .findFirst(),
                        Optional::isPresent)
                .orElseThrow();
    }

    /** Ends the load, and judges all that was recorded, with a last reading of the table and its samples. */
    void assertPromisesKept() throws IOException, SQLException {
        running = false;
        run.close();
        workload.verify();
        Verdict verdict = Checker.check(history);
        assertThat(verdict.passed()).as(verdict.toString()).isTrue();
        assertThat(run.measurements().counted(Measurements.FAILED_WRITES))
                .as(run.measurements().counts().toString())
                .isZero();
    }

    @Override
    public void close() throws IOException, SQLException {
        try (cluster) {
            if (running) {
                run.close();
            }
        }
    }
}
