package io.minitable.acceptance.gateway;

import static io.minitable.acceptance.gateway.Wire.BIND;
import static io.minitable.acceptance.gateway.Wire.EXECUTE;
import static io.minitable.acceptance.gateway.Wire.FLUSH;
import static io.minitable.acceptance.gateway.Wire.SYNC;
import static io.minitable.acceptance.gateway.Wire.parse;
import static io.minitable.acceptance.gateway.Wire.query;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalNode;
import java.io.IOException;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a client is told, and what its next statements meet, when its writes are stopped halfway. */
class InterruptedWritesTest {
    private static final String HIDDEN_TABLETS = "SELECT 1 FROM minitable.tablets WHERE table_name LIKE 'pg_temp%'";

    private static TestCluster cluster;

    @BeforeAll
    static void start() {
        cluster = TestCluster.start(1, 1, Map.of());
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aTerminatedSessionOwnsUpToThoseWritesOfItsPipelineThatStay() throws Exception {
        cluster.execute("CREATE TABLE ended (id integer PRIMARY KEY)");
        assertThat(terminateBehindWrite("on")).isEqualTo("57P01");
        assertThat(terminateBehindWrite("off")).isEqualTo("40003");
        assertThat(cluster.value("SELECT count(*) FROM ended")).isEqualTo("1");
    }

    private static String terminateBehindWrite(String atomic) throws Exception {
        try (Wire wire = new Wire(cluster)) {
            wire.send(query("SET minitable.atomic = " + atomic)).readThrough('Z');
            wire.send(parse("INSERT INTO ended VALUES (1)"), BIND, EXECUTE, FLUSH)
                    .readThrough('C');
            cluster.execute("SELECT pg_terminate_backend(" + wire.processId() + ")");
            return wire.readToEnd();
        }
    }

    @Test
    void aStoppingGatewayLetsAPipelineAndACopyFinish() throws Exception {
        cluster.execute("CREATE TABLE stopped (id integer PRIMARY KEY)");
        LocalNode gateway = cluster.nodes(RoleName.GATEWAY).getFirst();
        ProcessHandle process = gateway.process().orElseThrow();
        try (Wire idle = new Wire(cluster);
                Wire batch = new Wire(cluster);
                Wire copy = new Wire(cluster)) {
            batch.send(parse("INSERT INTO stopped VALUES (1)"), BIND, EXECUTE, FLUSH)
                    .readThrough('C');
            copy.send(query("COPY stopped FROM STDIN"), "d3\n").readThrough('G');
            gateway.signal("TERM");
            assertThat(idle.readToEnd()).isEqualTo("57P01");
            batch.send(parse("INSERT INTO stopped VALUES (2)"), BIND, EXECUTE, SYNC);
            copy.send("d4\n", "c");
            assertThat(batch.readToEnd()).isEqualTo("1 2 C Z 57P01");
            assertThat(copy.readToEnd()).isEqualTo("C Z 57P01");
        } finally {
            process.onExit().join();
            cluster.restart();
        }
        assertThat(cluster.value("SELECT count(*) FROM stopped")).isEqualTo("4");
    }

    @ParameterizedTest
    @ValueSource(strings = {"TRUNCATE reloaded", "DROP TABLE reloaded; CREATE TABLE reloaded (id bigint PRIMARY KEY)"})
    void aGatewayThatDiesDuringAReloadLeavesTheOldRows(String emptying) throws Exception {
        cluster.execute(
                "DROP TABLE IF EXISTS reloaded",
                "CREATE TABLE reloaded (id integer PRIMARY KEY)",
                "INSERT INTO reloaded VALUES (-1)");
        LocalNode gateway = cluster.nodes(RoleName.GATEWAY).getFirst();
        try (Wire loader = new Wire(cluster)) {
            loader.send(
                    query("BEGIN; " + emptying + "; INSERT INTO reloaded SELECT generate_series(1, 1000000); COMMIT"));
            await().atMost(TestCluster.PATIENCE)
                    .pollInterval(Duration.ofMillis(5))
                    .until(() -> !cluster.query(HIDDEN_TABLETS + " AND state <> 'starting'")
                                    .isEmpty()
                            || cluster.query("SELECT 1 FROM reloaded WHERE id = -1")
                                    .isEmpty());
            cluster.kill(gateway);
        } finally {
            cluster.restart();
        }

        assertThat(cluster.value("SELECT min(id) || ' ' || count(*) FROM reloaded"))
                .isIn("-1 1", "1 1000000");
        await().atMost(TestCluster.PATIENCE)
                .until(() -> cluster.query(HIDDEN_TABLETS).isEmpty());
    }

    @Test
    void writesInDoubtFollowTheirClientThroughAPooler() throws Exception {
        requireDoubtFollows("pooled", 0);
    }

    @Test
    void writesInDoubtFollowTheirClientToAnotherGateway() throws Exception {
        requireDoubtFollows("spread", 1);
    }

    private static void requireDoubtFollows(String table, int gateway) throws SQLException, IOException {
        String insert = "INSERT INTO " + table + " VALUES ";
        cluster.execute("CREATE TABLE " + table + " (id integer PRIMARY KEY)", insert + "(0)");
        List<LocalNode> servers = cluster.nodes(RoleName.TABLET);
        try (Wire first = new Wire(cluster);
                Wire second = new Wire(cluster, gateway)) {
            assertThat(second.value("SELECT id FROM " + table)).isEqualTo("0");
            String other = first.reported("DateStyle");
            first.send(query("SET statement_timeout = '2s'")).readThrough('Z');
            second.send(query("SET statement_timeout = '200ms'")).readThrough('Z');
            servers.forEach(cluster::pause);
            try {
                assertThat(first.send(query(insert + "(1)")).readThrough('Z')).startsWith("40003");
                String writer = first.reported("DateStyle");
                PoolerTest.handOver(first, other);
                PoolerTest.handOver(second, writer);
                // It gives 40003 if it is sent.
                assertThat(second.send(query(insert + "(2)")).readThrough('Z'))
                        .as("unless the write passed the one in doubt")
                        .isEqualTo("57014 Z");
                assertThat(first.send(query(insert + "(3)")).readThrough('Z')).startsWith("40003");
            } finally {
                servers.forEach(cluster::resume);
            }
            second.send(query("RESET statement_timeout; DELETE FROM " + table)).readThrough('Z');
            assertThat(second.reported("DateStyle")).isEqualTo(other);
        }
    }

    @Test
    void aPooledClientsFormerSessionWaitsForItsSecondWriteInDoubt() throws Exception {
        cluster.execute("CREATE TABLE twice (id integer PRIMARY KEY)", "INSERT INTO twice VALUES (0)");
        String insert = "SET statement_timeout = '2s'; INSERT INTO twice VALUES ";
        List<LocalNode> servers = cluster.nodes(RoleName.TABLET);
        try (Wire first = new Wire(cluster);
                Wire second = new Wire(cluster)) {
            servers.forEach(cluster::pause);
            try {
                assertThat(first.send(query(insert + "(1)")).readThrough('Z')).startsWith("C 40003");
            } finally {
                servers.forEach(cluster::resume);
            }
            PoolerTest.handOver(second, first.reported("DateStyle"));
            // It settles the first write, and no ReadyForQuery comes before the second.
            assertThat(second.send(parse("DELETE FROM twice RETURNING _commit_ts"), BIND, EXECUTE, FLUSH)
                            .readThrough('C'))
                    .matches("1 2 (D )+C");
            servers.forEach(cluster::pause);
            try {
                assertThat(second.send(query(insert + "(2)")).readThrough('Z')).startsWith("C 40003");
                assertThat(second.reported("DateStyle"))
                        .as("a pooler sets only what differs")
                        .isNotEqualTo(first.reported("DateStyle"));
                PoolerTest.handOver(first, second.reported("DateStyle"));
                // It gives 40003 if it is sent.
                assertThat(first.send(query(insert + "(3)")).readThrough('Z')).isEqualTo("C 57014 Z");
            } finally {
                servers.forEach(cluster::resume);
            }
        }
    }

    private interface Attempt {
        Object run(Sql sql) throws SQLException;
    }

    @Test
    void nothingPassesAWriteThatTimedOut() throws Exception {
        cluster.execute("CREATE TABLE late (id integer PRIMARY KEY)", "CREATE TABLE later (id integer PRIMARY KEY)");
        requireNothingPasses(sql -> sql.run("INSERT INTO late VALUES (1), (2)"));
        requireNothingPasses(sql -> Sql.update(sql.prepare("INSERT INTO late VALUES (?)"), 3));
        requireNothingPasses(sql -> {
            sql.run("SET minitable.atomic = off");
            PreparedStatement batch = sql.prepare("INSERT INTO late VALUES (?)");
            Sql.with(batch, 4).addBatch();
            Sql.with(batch, 5).addBatch();
            return batch.executeBatch();
        });
    }

    private static void requireNothingPasses(Attempt write) throws SQLException, IOException {
        List<LocalNode> servers = cluster.nodes(RoleName.TABLET);
        try (Sql sql = new Sql(cluster.connect())) {
            PreparedStatement later = sql.prepare("INSERT INTO later VALUES (?)");
            sql.run("DELETE FROM late");
            sql.run("DELETE FROM later");
            Sql.update(later, 0);
            Sql.update(sql.prepare("INSERT INTO late VALUES (?)"), 0);
            sql.run("SET statement_timeout = '2s'");
            servers.forEach(cluster::pause);
            try {
                Sql.fails("40003", () -> write.run(sql));
                sql.run("SET statement_timeout = '200ms'");
                // These would give 40003 if they were sent.
                sql.refuses("57014", "INSERT INTO later VALUES (1)");
                Sql.fails("57014", () -> Sql.update(later, 2));
                sql.refuses(
                        "57014",
                        "CALL minitable.backup('" + cluster.local().dir().resolve("backup") + "')");
                sql.run("RESET statement_timeout");
                assertThat(sql.rows("SELECT count(*) FROM pg_tables WHERE tablename = 'late'"))
                        .isEqualTo("1");
            } finally {
                servers.forEach(cluster::resume);
            }
            assertThat(sql.run("DELETE FROM late")).isGreaterThan(1);
            assertThat(sql.rows("SELECT count(*) FROM late")).isEqualTo("0");
            assertThat(sql.rows("SELECT id FROM later")).isEqualTo("0");
        }
    }
}
