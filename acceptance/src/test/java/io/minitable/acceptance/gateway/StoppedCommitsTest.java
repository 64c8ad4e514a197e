package io.minitable.acceptance.gateway;

import static io.minitable.acceptance.gateway.Wire.query;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import io.minitable.acceptance.TestCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** What stays of a transaction that writes to {@code stuck}, a table whose tablet has lost its majority: nothing. */
class StoppedCommitsTest {
    private static final String UPSERT = "ON CONFLICT (id) DO UPDATE SET n = excluded.n";
    private static final String STOP = "INSERT INTO stuck VALUES (@, 1), (-1 - @, 2) " + UPSERT;

    /** Each has a table {@code t@} with the values 1 and 2, and {@code u@} with the value 0. */
    private static final String TRANSACTIONS = """
            BEGIN; DELETE FROM t@ WHERE id = 1; INSERT INTO u@ VALUES (7, 7); STOP; COMMIT
            BEGIN; INSERT INTO u@ VALUES (5, 5); STOP; UPDATE u@ SET n = 6 WHERE id = 5; COMMIT
            BEGIN; DELETE FROM t@; INSERT INTO u@ VALUES (7, 7); STOP; INSERT INTO t@ VALUES (1, 3), (2, 4); COMMIT
            BEGIN; DELETE FROM t@ RETURNING *; INSERT INTO u@ VALUES (1, 1); STOP; COMMIT
            BEGIN; SELECT * FROM t@; DELETE FROM t@; UPDATE u@ SET n = n + 3; STOP; COMMIT
            BEGIN; STOP; INSERT INTO u@ VALUES (0, 7) UPSERT; COMMIT
            BEGIN; TRUNCATE t@; INSERT INTO u@ VALUES (0, 7) UPSERT; STOP; COMMIT
            BEGIN; DROP TABLE t@; CREATE TABLE t@ (n int); UPDATE u@ SET n = 7; STOP; COMMIT
            BEGIN; INSERT INTO u@ SELECT * FROM t@; TRUNCATE t@; INSERT INTO t@ VALUES (9, 9); STOP; COMMIT
            INSERT INTO u@ SELECT * FROM t@; DELETE FROM t@; STOP
            UPDATE t@ SET n = n + 1 WHERE id = 1; STOP; INSERT INTO u@ SELECT i, i FROM generate_series(1, 10000) i
            """;

    private static final String INSERT = "INSERT INTO spread SELECT generate_series(%d, 9999, %d)";

    @AutoClose
    private final TestCluster cluster = TestCluster.start(5, 1, Map.of("controller.balance", "off"));

    /** They all wait for the tablet together. */
    @TestFactory
    List<DynamicTest> aTabletWithoutAMajorityLeavesNoPartOfATransaction() throws Exception {
        cluster.execute("CREATE TABLE stuck (id int PRIMARY KEY, n int)");
        List<String> majority = cluster.query("SELECT unnest(replicas) FROM minitable.tablets LIMIT 2").stream()
                .map(List::getFirst)
                .toList();
        cluster.execute(
                "CREATE TABLE spread (id int PRIMARY KEY) WITH (tablet_splits = '{1000,2000,3000,4000,5000,6000,7000,8000,9000}')");
        String isStuck =
                "'%s' = ANY (replicas) AND '%s' = ANY (replicas)".formatted(majority.getFirst(), majority.getLast());
        String ofSpread = "FROM minitable.tablets WHERE table_name = 'spread' AND ";
        assertThat(cluster.value("SELECT count(*) " + ofSpread + isStuck)).isNotEqualTo("0");
        int sound = Integer.parseInt(cluster.value("SELECT max(coalesce(substring(start_key FROM '[0-9]+')::int, 0)) "
                + ofSpread + "NOT (" + isStuck + ")"));
        majority.forEach(server -> cluster.kill(cluster.node(server)));
        await().atMost(TestCluster.PATIENCE)
                .until(() -> cluster.value("SELECT count(*) FROM minitable.nodes WHERE state = 'down'")
                        .equals("2"));

        List<DynamicTest> checks = new ArrayList<>();
        for (String text : TRANSACTIONS.lines().toList()) {
            String suffix = Integer.toString(checks.size());
            cluster.execute("""
                    CREATE TABLE t@ (id int PRIMARY KEY, n int); INSERT INTO t@ VALUES (1, 1), (2, 2);
                    CREATE TABLE u@ (id int PRIMARY KEY, n int); INSERT INTO u@ VALUES (0, 0)""".replace("@", suffix));
            checks.add(start(
                    text.replace("STOP", STOP).replace("UPSERT", UPSERT).replace("@", suffix),
                    "SELECT n FROM t@ UNION ALL SELECT n FROM u@ ORDER BY n".replace("@", suffix),
                    "0 1 2"));
        }
        String soundRows = "SELECT id FROM spread WHERE id BETWEEN " + sound + " AND " + (sound + 999);
        checks.add(start(INSERT.formatted(0, 2), soundRows, ""));
        checks.add(start(INSERT.formatted(1, 1000), soundRows, ""));
        return checks;
    }

    /** Sends the transaction, and returns the check of its outcome. */
    private DynamicTest start(String transaction, String query, String rows) throws IOException {
        Wire session = new Wire(cluster).send(query(transaction));
        return dynamicTest(transaction, () -> {
            try (session;
                    Sql sql = new Sql(cluster.connect())) {
                assertThat(session.readThrough('Z')).endsWith("57P03 Z");
                assertThat(sql.rows(query)).isEqualTo(rows);
            }
        });
    }
}
