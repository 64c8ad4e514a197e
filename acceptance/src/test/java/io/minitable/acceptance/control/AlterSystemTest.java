package io.minitable.acceptance.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import io.minitable.node.RoleName;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AlterSystemTest {
    @TempDir
    static Path backups;

    private static TestCluster cluster;

    @BeforeAll
    static void start() throws SQLException {
        cluster =
                TestCluster.start(1, 1, Map.of("gateway.max_sessions", "500", "backup.locations", backups.toString()));
        cluster.execute(
                "CREATE TABLE docs (id bigint PRIMARY KEY, body text)",
                "INSERT INTO docs SELECT n, repeat(md5(n::text), 30) FROM generate_series(1, 20000) n");
        cluster.createSamples("docs", "100%");
    }

    @AfterEach
    void reset() throws SQLException {
        cluster.execute("ALTER SYSTEM RESET ALL");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void theViewShowsWhatEachNodeUsesAndWhy() throws SQLException {
        cluster.execute(
                "ALTER SYSTEM SET Controller.Balance TO off",
                "ALTER SYSTEM SET tablet.change_log_age = '3600s'",
                "SELECT pg_reload_conf()");

        assertThat(shown("controller.balance"))
                .containsExactly(
                        "off",
                        "alter system",
                        "t",
                        "" + cluster.nodes(RoleName.CONTROLLER).size());
        assertThat(shown("tablet.change_log_age")).containsExactly("1h", "alter system", "t", "1");
        assertThat(shown("gateway.max_sessions")).containsExactly("500", "command line", "t", "2");
        assertThat(shown("tablet.tick")).containsExactly("50ms", "default", "f", "1");

        cluster.execute("ALTER SYSTEM RESET tablet.change_log_age", "ALTER SYSTEM SET controller.balance = DEFAULT");
        assertThat(shown("tablet.change_log_age")).startsWith("15min", "default");
        assertThat(shown("controller.balance")).startsWith("on", "default");
    }

    @Test
    void badChangesAndOtherUsersAreRefused() throws SQLException {
        assertFails("22023", () -> cluster.execute("ALTER SYSTEM SET controller.split_bytes = 512"));
        assertFails("55P02", () -> cluster.execute("ALTER SYSTEM SET replication.tick = '1s'"));
        assertFails("42704", () -> cluster.execute("ALTER SYSTEM SET statement_timeout = '1s'"));
        assertFails("42601", () -> cluster.execute("ALTER SYSTEM SET controller.balance"));
        assertFails("0A000", () -> cluster.execute("BEGIN", "ALTER SYSTEM SET controller.balance = off"));

        cluster.execute("CREATE USER wendy WRITER");
        try (Connection writer = DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + cluster.sqlPort() + "/minitable", "wendy", "")) {
            assertFails("42501", () -> TestCluster.query(writer, "ALTER SYSTEM SET controller.balance = off"));
            assertFails("42501", () -> TestCluster.query(writer, "SELECT * FROM minitable.settings"));
        }
        assertThat(cluster.query("SELECT name FROM minitable.settings WHERE source = 'alter system'"))
                .isEmpty();
    }

    @Test
    void aGatewayTakesNewLimits() throws SQLException {
        cluster.execute("ALTER SYSTEM SET gateway.slow_statement = '1us'", "SELECT 'now slow'");
        assertThat(cluster.query("SELECT query FROM minitable.slow_statements")).contains(List.of("SELECT 'now slow'"));

        cluster.execute("ALTER SYSTEM SET gateway.write_spool_disk = '1MB'");
        assertThatThrownBy(() -> cluster.execute("INSERT INTO docs SELECT -id, body FROM docs"))
                .hasMessageContaining("gateway.write_spool_disk");
    }

    @Test
    void anAdminGetsIntoAGatewayThatOthersHaveFilled() throws SQLException {
        List<Connection> sessions = new ArrayList<>();
        cluster.execute("CREATE ROLE crowd", "ALTER SYSTEM SET gateway.max_sessions = 10");
        try {
            String url = "jdbc:postgresql://127.0.0.1:" + cluster.sqlPort() + "/minitable";
            assertFails("53300", () -> {
                while (sessions.size() <= 10) {
                    sessions.add(DriverManager.getConnection(url, "crowd", ""));
                }
            });

            assertThat(cluster.value("SELECT current_user")).isEqualTo("minitable");
        } finally {
            for (Connection session : sessions) {
                session.close();
            }
            cluster.execute("ALTER SYSTEM RESET gateway.max_sessions");
        }
    }

    @Test
    void sessionsThatAreOpenOutlastALowerLimit() throws SQLException {
        List<Connection> sessions = new ArrayList<>();
        try (Connection admin = cluster.connect();
                Statement statement = admin.createStatement()) {
            while (sessions.size() < 10) {
                sessions.add(cluster.connect());
            }
            statement.execute("ALTER SYSTEM SET gateway.max_sessions = 10");
            assertFails("53300", cluster::connect);
            statement.execute("ALTER SYSTEM RESET gateway.max_sessions");
            sessions.add(cluster.connect());
        } finally {
            for (Connection session : sessions) {
                session.close();
            }
        }
    }

    @Test
    void aSnapshotEndsAtTheNewLimit() throws SQLException {
        cluster.execute("ALTER SYSTEM SET gateway.snapshot_lifetime = '1s'");
        try (Connection block = cluster.connect()) {
            block.setAutoCommit(false);
            block.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
            await().atMost(TestCluster.PATIENCE)
                    .untilAsserted(() -> assertThatThrownBy(
                                    () -> TestCluster.query(block, "SELECT body FROM docs WHERE id = 1"))
                            .hasMessageContaining("snapshot"));
        }
    }

    @Test
    void aRunningBackupTakesANewPace() throws Exception {
        // Twenty minutes at this pace.
        cluster.execute("ALTER SYSTEM SET backup.bytes_per_second = '16kB'");
        FutureTask<Boolean> backup = new FutureTask<>(() -> {
            cluster.execute("CALL minitable.backup('" + backups.resolve("paced") + "')");
            return true;
        });
        Thread.startVirtualThread(backup);
        await().atMost(TestCluster.PATIENCE).until(() -> bytesBackedUp() > 0);
        await().during(Duration.ofSeconds(1)).atMost(TestCluster.PATIENCE).until(() -> bytesBackedUp() < 10 << 20);

        cluster.execute("ALTER SYSTEM RESET backup.bytes_per_second");
        assertThat(backup).succeedsWithin(TestCluster.PATIENCE);
    }

    private static double bytesBackedUp() {
        return TestCluster.metric(cluster.nodes(RoleName.TABLET).getFirst(), "minitable_backup_read_bytes");
    }

    private static List<String> shown(String name) throws SQLException {
        List<List<String>> rows = cluster.query(
                "SELECT value, source, live, cardinality(nodes) FROM minitable.settings WHERE name = '" + name + "'");
        assertThat(rows).hasSize(1);
        return rows.getFirst();
    }

    private static void assertFails(String sqlState, ThrowingCallable action) {
        assertThatThrownBy(action)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState())
                                .as(error.getMessage())
                                .isEqualTo(sqlState));
    }
}
