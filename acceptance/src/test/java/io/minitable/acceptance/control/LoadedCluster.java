package io.minitable.acceptance.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.RecordedLoad;
import io.minitable.acceptance.TestCluster;
import io.minitable.core.Micros;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalNode;
import io.minitable.workload.run.Plan;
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
    private final RecordedLoad load;

    LoadedCluster(int tabletServers, Map<String, String> settings, Path history) throws IOException, SQLException {
        this.cluster = TestCluster.start(tabletServers, 2, settings);
        Plan plan = Plan.of(
                "--rows=20000 --rate=1000 --analysts=3 --refresh-seconds=2 --tablets=6 --samples=1%,20%".split(" "));
        this.load = new RecordedLoad(cluster, plan, history);
        awaitProgress();
    }

    static ConditionFactory patiently() {
        return await().atMost(TestCluster.PATIENCE)
                .pollInterval(Duration.ofMillis(200))
                .ignoreExceptionsInstanceOf(SQLException.class);
    }

    /** Waits until more writes have been acknowledged. */
    void awaitWrites(int count) {
        long goal = load.acknowledgedWrites() + count;
        patiently().until(() -> load.acknowledgedWrites() >= goal);
    }

    /** Waits until writes flow, and the table's watermark has moved on by half a second. */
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

    void assertPromisesKept() throws IOException, SQLException {
        load.assertPromisesKept();
    }

    @Override
    public void close() throws IOException, SQLException {
        try (cluster) {
            load.close();
        }
    }
}
