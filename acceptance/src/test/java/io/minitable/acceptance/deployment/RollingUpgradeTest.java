package io.minitable.acceptance.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.RecordedLoad;
import io.minitable.acceptance.TestCluster;
import io.minitable.core.Build;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalNode;
import io.minitable.workload.report.Measurements;
import io.minitable.workload.run.Plan;
import io.minitable.workload.run.Target;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The load's Java client is of this build throughout, and so is older than the nodes that run the {@link NextBuild}. */
class RollingUpgradeTest {
    private static final String THIS_BUILD = System.getProperty("java.class.path");
    private static final String FINISH = "CALL minitable.finish_upgrade('" + NextBuild.VERSION + "')";
    private static final String NEW_FUNCTION = "SELECT count(*) FROM numbers WHERE twice(n) = 42";
    private static final String NEW_ROLE = "SELECT count(*) FROM pg_roles WHERE rolname = '" + NextBuild.ROLE + "'";
    private static final String VERSIONS = "SELECT DISTINCT version, cluster_version FROM minitable.nodes";
    private static final List<List<String>> ZONES = List.of(
            List.of("controller-1", "tablet-1", "sample-1"),
            List.of("controller-2", "tablet-2", "sample-2"),
            List.of("controller-3", "tablet-3", "gateway-2"));

    @AutoClose
    private final TestCluster cluster = TestCluster.start(3, 2, Map.of());

    private RecordedLoad load;

    @Test
    void aClusterRollsForwardAndBackAndForwardWithoutAMiss(@TempDir Path build, @TempDir Path history)
            throws Exception {
        String nextBuild = NextBuild.compile(build);
        Plan plan = Plan.of(
                "--table=pages",
                "--seed=1",
                "--rows=5000",
                "--rate=200",
                "--tablets=3",
                "--analysts=2",
                "--refresh-seconds=2");
        // A gateway that stops closes its sessions. So the load uses only the first, which is upgraded before it
        // begins.
        restart(List.of("gateway-1"), nextBuild);
        Target all = Target.of(cluster.local());
        Target target = new Target(all.controllers(), all.gateways().subList(0, 1), null, all.localNodes());
        try (RecordedLoad running = new RecordedLoad(target, plan, history)) {
            load = running;
            cluster.execute(
                    "CREATE TABLE numbers (id bigint PRIMARY KEY, n bigint)",
                    "INSERT INTO numbers VALUES (1, 21), (2, 5)");

            roll(ZONES.subList(0, 1), nextBuild);
            assertRefused(FINISH, "55000", "tablet-2 runs " + Build.CURRENT.version());

            roll(ZONES.subList(1, 3), nextBuild);
            assertNothingNewIsInUse();
            roll(ZONES, THIS_BUILD);
            assertThat(cluster.query("SELECT DISTINCT version FROM minitable.nodes WHERE name <> 'gateway-1'"))
                    .containsExactly(List.of(Build.CURRENT.version()));
            roll(ZONES, nextBuild);
            cluster.execute(FINISH);
            awaitAllThatIsNew();

            load.assertPromisesKept();
            assertThat(load.measurements().counted(Measurements.MISSED_ANSWERS))
                    .as("%s", load.measurements().counts())
                    .isZero();
            assertRefused("CALL minitable.finish_upgrade('" + Build.NEWEST + "')", "22023", "cannot go back");
            assertThisBuildStaysOut();
        }
    }

    private void assertNothingNewIsInUse() throws SQLException {
        assertThat(cluster.query(VERSIONS)).containsExactly(List.of(NextBuild.VERSION + ".0", Build.NEWEST.toString()));
        for (String statement : List.of(
                NEW_FUNCTION,
                "CREATE VIEW doubled AS SELECT twice(n) FROM numbers",
                "ALTER TABLE numbers ALTER n SET DEFAULT twice(1)",
                "ALTER TABLE numbers ADD doubled bigint GENERATED ALWAYS AS (twice(id)) STORED")) {
            assertRefused(statement, "0A000", "function twice needs cluster version " + NextBuild.VERSION);
        }
        assertThat(cluster.value(NEW_ROLE)).isEqualTo("0");
        cluster.nodes(RoleName.TABLET)
                .forEach(node -> assertThat(node.logFile()).content().doesNotContain(NextBuild.NEW_FORMAT_NOTE));
    }

    private void awaitAllThatIsNew() throws SQLException {
        assertThat(cluster.query(VERSIONS))
                .containsExactly(List.of(NextBuild.VERSION + ".0", NextBuild.VERSION.toString()));
        assertThat(cluster.value(NEW_FUNCTION)).isEqualTo("1");
        for (LocalNode node : cluster.local().nodes()) {
            await().atMost(TestCluster.PATIENCE)
                    .untilAsserted(() -> assertThat(node.check("/metrics"))
                            .contains(
                                    "minitable_build{version=\"" + NextBuild.VERSION + ".0\"} 1",
                                    "minitable_cluster_version " + NextBuild.VERSION.number()));
        }
        await().atMost(TestCluster.PATIENCE).until(() -> cluster.value(NEW_ROLE).equals("1"));
        for (LocalNode node : cluster.nodes(RoleName.TABLET)) {
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> Files.readString(node.logFile()).contains(NextBuild.NEW_FORMAT_NOTE));
        }
        awaitMoreWork();
    }

    private void assertThisBuildStaysOut() throws IOException {
        LocalNode node = cluster.node("tablet-1");
        cluster.kill(node);
        Map<Path, String> before = filesOf(node);
        assertTurnedAway(node);
        assertThat(filesOf(node)).isEqualTo(before);

        cluster.wipe(node);
        assertTurnedAway(node);
    }

    private static void assertTurnedAway(LocalNode node) throws IOException {
        int logged = Files.readString(node.logFile()).length();
        Process process = node.launch(THIS_BUILD).orElseThrow();
        await().atMost(TestCluster.PATIENCE).until(() -> !process.isAlive());
        assertThat(process.exitValue()).isNotZero();
        assertThat(Files.readString(node.logFile()).substring(logged))
                .contains("the cluster has been upgraded to " + NextBuild.VERSION);
    }

    private static Map<Path, String> filesOf(LocalNode node) throws IOException {
        Map<Path, String> described = new TreeMap<>();
        try (Stream<Path> files = Files.walk(node.dataDir())) {
            for (Path file : files.toList()) {
                described.put(file, Files.size(file) + " bytes from " + Files.getLastModifiedTime(file));
            }
        }
        return described;
    }

    private void roll(List<List<String>> zones, String classPath) throws IOException, SQLException {
        for (List<String> zone : zones) {
            restart(zone, classPath);
            awaitMoreWork();
            try (Connection second = cluster.connect(1, "minitable")) {
                assertThat(TestCluster.query(second, "SELECT sum(n) FROM numbers"))
                        .containsExactly(List.of("26"));
            }
        }
    }

    private void restart(List<String> names, String classPath) throws IOException {
        List<LocalNode> nodes = names.stream().map(cluster::node).toList();
        nodes.forEach(cluster::stop);
        for (LocalNode node : nodes) {
            assertThat(node.launch(classPath)).isPresent();
        }
        await().atMost(TestCluster.PATIENCE)
                .until(() -> cluster.local().nodes().stream().allMatch(LocalNode::isHealthy));
    }

    private void awaitMoreWork() {
        long writes = load.acknowledgedWrites();
        long answers = answers();
        await().atMost(TestCluster.PATIENCE)
                .until(() -> load.acknowledgedWrites() > writes + 50 && answers() > answers);
    }

    private long answers() {
        return load.measurements().total(Measurements.ANSWER_AGE).getTotalCount();
    }

    private void assertRefused(String statement, String sqlState, String message) {
        assertThatThrownBy(() -> cluster.execute(statement))
                .hasMessageContaining(message)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).isEqualTo(sqlState));
    }
}
