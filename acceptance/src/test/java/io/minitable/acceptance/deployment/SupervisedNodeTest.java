package io.minitable.acceptance.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.PortBlock;
import io.minitable.acceptance.Program;
import io.minitable.acceptance.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node as a hardened supervisor runs it: on one core, and without a temporary folder that it can use. */
class SupervisedNodeTest {
    @Test
    void itServesWithItsUsualCollectorAndStopsWithSuccess(@TempDir Path folder) throws Exception {
        try (PortBlock ports = PortBlock.reserve();
                Program node = Program.minitable(
                        folder,
                        List.of(
                                "@" + TestCluster.ROOT.resolve("bin/jvm/node.options"),
                                "-XX:ActiveProcessorCount=1",
                                "-Xlog:gc",
                                "-Djava.io.tmpdir=" + folder.resolve("absent")),
                        "node",
                        "--roles=controller,tablet,sample,gateway",
                        "--join=127.0.0.1:" + ports.first(),
                        "--port=" + ports.first(),
                        "--sql-port=" + (ports.first() + 2),
                        "--data-dir=data",
                        "--set=controller.tablet_replicas=1")) {
            await().atMost(TestCluster.PATIENCE)
                    .ignoreExceptionsInstanceOf(SQLException.class)
                    .until(() -> writeAndSum(ports.first() + 2) == 6);

            assertThat(node.terminate().awaitExit(0)).contains("Using G1");
        }
    }

    /** The rows go through RocksDB, and their sum through DuckDB. */
    private static long writeAndSum(int port) throws SQLException {
        try (Connection connection = DriverManager.getConnection(
                        "jdbc:postgresql://127.0.0.1:" + port + "/minitable?user=minitable");
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE TABLE IF NOT EXISTS numbers (n int PRIMARY KEY)");
            statement.execute("INSERT INTO numbers VALUES (1), (2), (3) ON CONFLICT DO NOTHING");
            try (ResultSet sum = statement.executeQuery("SELECT sum(n) FROM numbers")) {
                sum.next();
                return sum.getLong(1);
            }
        }
    }
}
