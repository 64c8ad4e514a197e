package io.minitable.acceptance.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalNode;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.QueryExecutorBase;

/** Finding out what runs, and what was slow, from any gateway. */
class QuerySightTest {
    private static final TestCluster cluster = TestCluster.shared();

    @BeforeAll
    static void load() throws SQLException {
        cluster.execute(
                "CREATE TABLE seen (id integer PRIMARY KEY, kind integer)",
                "INSERT INTO seen SELECT i, i % 3 FROM generate_series(1, 300) i",
                "CREATE ROLE seen_analyst LOGIN");
        cluster.createSamples("seen", "100%");
    }

    private static Sql analyst() throws SQLException {
        return new Sql(DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + cluster.sqlPort() + "/minitable", "seen_analyst", ""));
    }

    @Test
    void aStatementIsSeenAndStoppedThroughAnotherGateway() throws Exception {
        try (Sql target = Sql.connect(1);
                Sql admin = Sql.connect(0);
                Sql analyst = analyst();
                var sleeper = Executors.newSingleThreadExecutor()) {
            String itsRow = " FROM pg_stat_activity WHERE pid = " + target.rows("SELECT pg_backend_pid()");
            Future<?> sleep = sleeper.submit(() -> target.refuses("57014", "SELECT pg_sleep(601)"));
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> admin.rows(
                                    "SELECT query, state, gateway, query_start >= backend_start - interval '1 ms'"
                                            + itsRow)
                            .equals("SELECT pg_sleep(601)|active|gateway-2|t"));
            assertThat(analyst.rows("SELECT query" + itsRow)).isEqualTo("<insufficient privilege>");
            analyst.refuses("42501", "SELECT pg_cancel_backend(pid)" + itsRow);
            await().atMost(TestCluster.PATIENCE)
                    .until(() ->
                            admin.rows("SELECT pg_cancel_backend(pid)" + itsRow).equals("t") && sleep.isDone());
            sleep.get();

            target.run("CREATE ROLE seen_secret LOGIN PASSWORD 'hunter2'");
            assertThat(admin.rows("SELECT query" + itsRow))
                    .contains("CREATE ROLE")
                    .doesNotContain("hunter2");
            assertThat(admin.rows("SELECT pg_terminate_backend(pid)" + itsRow)).isEqualTo("t");
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> admin.rows("SELECT pid" + itsRow).isEmpty());
        }
    }

    @Test
    void aCancelRequestReachesItsSessionFromAnyGateway() throws Exception {
        try (Sql target = Sql.connect(1);
                var sleeper = Executors.newSingleThreadExecutor()) {
            Object driver = target.connection().unwrap(BaseConnection.class).getQueryExecutor();
            var keyField = QueryExecutorBase.class.getDeclaredField("cancelKey");
            keyField.setAccessible(true);
            byte[] secret = (byte[]) keyField.get(driver);
            int processId = target.connection().unwrap(PGConnection.class).getBackendPID();
            Future<?> sleep = sleeper.submit(() -> target.refuses("57014", "SELECT pg_sleep(602)"));
            await().atMost(TestCluster.PATIENCE).until(() -> {
                sendCancel(processId, secret);
                return sleep.isDone();
            });
            sleep.get();
        }
    }

    private static void sendCancel(int processId, byte[] secret) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.sqlPort());
                var out = new DataOutputStream(socket.getOutputStream())) {
            out.writeInt(16);
            out.writeInt(80_877_102);
            out.writeInt(processId);
            out.write(secret);
        }
    }

    @Test
    void slowStatementsAreListedAndLogged() throws Exception {
        String listing =
                "SELECT duration_ms >= 1000, coalesce(sqlstate, 'ok'), gateway FROM minitable.slow_statements WHERE query LIKE '%it''s slow'";
        try (Sql slow = Sql.connect(1);
                Sql admin = Sql.connect(0);
                Sql analyst = analyst()) {
            slow.run("SELECT pg_sleep(1.01)\n-- it's slow");
            slow.run("SET statement_timeout = 1100");
            slow.refuses("57014", "SELECT pg_sleep(603)\n-- it's slow");
            assertThat(admin.rows(listing + " ORDER BY query_start")).isEqualTo("t|ok|gateway-2 t|57014|gateway-2");
            assertThat(analyst.rows(listing)).isEmpty();
        }
        assertThat(Files.readString(cluster.node("gateway-2").logFile()))
                .containsPattern("Slow statement: ms=\\d+ sqlstate=57014 .*pg_sleep\\(603\\)\\\\n-- it");
    }

    @Test
    void explainAnalyzeGivesTheTimeAndRowsOfEachPart() throws SQLException {
        String query = "SELECT kind, count(*) FROM seen GROUP BY 1";
        try (Sql sample = new Sql(cluster.connect(0, "minitable@100pct"));
                Sql source = Sql.connect(0)) {
            assertThat(sample.rows("EXPLAIN ANALYZE " + query))
                    .containsPattern("from shard \\d+ on \\S+ rows=3 time=[0-9.]+ ms")
                    .containsPattern("Rows: 3 Execution Time: [0-9.]+ ms$");
            assertThat(source.rows("EXPLAIN (ANALYZE) " + query)).containsPattern("from the tablet of .* rows=3 time=");
            assertThat(source.rows("EXPLAIN (ANALYZE false) " + query)).doesNotContain("Execution Time");
        }
    }

    @Test
    void histogramsCountAnswersAndWrites() throws SQLException {
        LocalNode gateway = cluster.node("gateway-2");
        List<String> names = List.of("answer_age", "panel_time", "write_latency");
        List<Double> before = names.stream().map(name -> count(gateway, name)).toList();
        try (Sql sql = new Sql(cluster.connect(1, "minitable@100pct"))) {
            sql.rows("SELECT count(*) FROM seen");
            sql.run("INSERT INTO seen VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET kind = excluded.kind");
        }
        assertThat(names)
                .zipSatisfy(
                        before,
                        (name, earlier) -> assertThat(count(gateway, name)).isGreaterThan(earlier));
    }

    private static double count(LocalNode gateway, String histogram) {
        return TestCluster.metric(gateway, "minitable_gateway_" + histogram + "_seconds_bucket");
    }

    @Test
    void aTablesNameStaysTextInTheLogs() throws SQLException {
        String name = "\"seen\nforged\u001b[31m\"";
        cluster.execute(
                "CREATE TABLE " + name + " (id text PRIMARY KEY)",
                "CALL minitable.create_sample('" + name + "', '1%', wait => true)",
                "CALL minitable.split_shard('" + name + "', 'm')",
                "DROP TABLE " + name);

        assertThat(cluster.nodes(RoleName.CONTROLLER))
                .extracting(node -> contentOf(node.logFile().toFile(), UTF_8))
                .noneMatch(log -> log.contains("\nforged") || log.contains("\u001b"))
                .anyMatch(log -> log.contains("seen\\u000aforged\\u001b[31m"));
    }

    @Test
    void aNewUserSeesAndStopsNothingOfADroppedOneOfItsName() throws SQLException {
        String url = "jdbc:postgresql://127.0.0.1:" + cluster.sqlPort() + "/minitable@100pct";
        cluster.execute("CREATE ROLE seen_kim");
        try (var old = new Sql(DriverManager.getConnection(url, "seen_kim", ""))) {
            String pid = old.rows("SELECT pg_backend_pid()");
            old.run("SELECT count(*), 'private' FROM seen");
            cluster.execute("DROP ROLE seen_kim", "CREATE ROLE seen_kim CONNECTION LIMIT 1");

            try (var namesake = new Sql(DriverManager.getConnection(url, "seen_kim", ""))) {
                assertThat(namesake.rows("SELECT query FROM minitable.panels")).isEmpty();
                assertThat(namesake.rows("SELECT query FROM pg_stat_activity WHERE pid = " + pid))
                        .isEqualTo("<insufficient privilege>");
                namesake.refuses("42501", "SELECT pg_terminate_backend(" + pid + ")");
            }
        }
    }
}
