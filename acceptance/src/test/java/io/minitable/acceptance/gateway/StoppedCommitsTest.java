package io.minitable.acceptance.gateway;

import static io.minitable.acceptance.gateway.Wire.query;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.google.common.base.Splitter;
import io.minitable.acceptance.TestCluster;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalNode;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** What stays of a transaction that writes to {@code stuck}, a table whose tablet has lost its majority: all of it or nothing. */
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

    /**
     * What comes while the commit waits, the transaction, and its possible ends. Each end is the last answer, the rows left in {@code t@},
     * which has two, and the total in {@code u@}, which is 0. A rival adds 5 to that total.
     */
    private static final String RACES = """
            rival / BEGIN; STOP; SELECT * FROM t@; DELETE FROM t@; UPDATE u@ SET n = n + 30; COMMIT / C 0 35|40001 2 5
            rival / BEGIN; DELETE FROM t@ RETURNING id; UPDATE u@ SET n = n + 30 WHERE id = 0; STOP; COMMIT / C 0 35|40001 2 5
            rival / BEGIN; STOP; DELETE FROM t@; INSERT INTO u@ VALUES (0, 30) ADD; COMMIT / C 0 35|40001 2 5
            rival / BEGIN; TRUNCATE t@; UPDATE u@ SET n = n + 30; STOP; COMMIT / C 0 35|40001 2 5
            rival / STOP; DELETE FROM t@; UPDATE u@ SET n = n + 30 / C 0 35
            rival / INSERT INTO u@ VALUES (0, 30) ADD; DELETE FROM t@; STOP / C 0 35
            cancel / BEGIN; STOP; UPDATE u@ SET n = 7; DELETE FROM t@; COMMIT / (57014|40003) 2 0|(C|40003) 0 7
            cancel / BEGIN; TRUNCATE t@; UPDATE u@ SET n = 7; STOP; COMMIT / (57014|40003) 2 0|(C|40003) 0 7
            cancel / DELETE FROM t@; UPDATE u@ SET n = 7; STOP / (57014|40003) 2 0|(C|40003) 0 7
            """;

    private static final int REPLICAS = 3;

    private static final String INSERT = "INSERT INTO spread SELECT generate_series(%d, 9999, %d)";

    @AutoClose
    private final TestCluster cluster = TestCluster.start(5, 1, Map.of("controller.balance", "off"));

    /** They all wait for the tablet together. */
    @TestFactory
    List<DynamicTest> aTabletWithoutAMajorityLeavesNoPartOfATransaction() throws Exception {
        List<String> majority = createStuck();
        cluster.execute(
                "CREATE TABLE spread (id int PRIMARY KEY) WITH (tablet_splits = '{1000,2000,3000,4000,5000,6000,7000,8000,9000}')");
        String isStuck =
                "'%s' = ANY (replicas) AND '%s' = ANY (replicas)".formatted(majority.getFirst(), majority.getLast());
        String ofSpread = "FROM minitable.tablets WHERE table_name = 'spread' AND ";
        assertThat(cluster.value("SELECT count(*) " + ofSpread + isStuck)).isNotEqualTo("0");
        int sound = Integer.parseInt(cluster.value("SELECT max(coalesce(substring(start_key FROM '[0-9]+')::int, 0)) "
                + ofSpread + "NOT (" + isStuck + ")"));
        stop(majority, cluster::kill);

        List<DynamicTest> checks = new ArrayList<>();
        for (String text : TRANSACTIONS.lines().toList()) {
            String suffix = Integer.toString(checks.size());
            checks.add(start(
                    withTables(text, suffix),
                    "SELECT n FROM t@ UNION ALL SELECT n FROM u@ ORDER BY n".replace("@", suffix),
                    "0 1 2"));
        }
        String soundRows =
                "SELECT id FROM spread WHERE id % 1000 <> 3 AND id BETWEEN " + sound + " AND " + (sound + 999);
        checks.add(start(INSERT.formatted(0, 2), soundRows, ""));
        checks.add(start(INSERT.formatted(1, 1000), soundRows, ""));
        Wire rowByRow = new Wire(cluster).send(query("SET minitable.atomic = off; " + INSERT.formatted(3, 1000)));
        checks.add(dynamicTest("a statement that goes row by row owns up", () -> {
            try (rowByRow) {
                assertThat(rowByRow.readThrough('Z')).endsWith("40003 Z");
            }
        }));
        return checks;
    }

    @TestFactory
    List<DynamicTest> aRivalOrACancelBesideAWaitingCommitPartsNoTotalFromItsDeletes() throws Exception {
        List<String> majority = createStuck();
        List<DynamicTest> checks = new ArrayList<>();
        try {
            stop(majority, cluster::pause);
            List<List<String>> races =
                    RACES.lines().map(Splitter.on(" / ")::splitToList).toList();
            List<String> texts = new ArrayList<>();
            for (List<String> race : races) {
                texts.add(withTables(race.get(1), Integer.toString(texts.size())));
            }
            List<Wire> sessions = new ArrayList<>();
            for (String text : texts) {
                sessions.add(new Wire(cluster).send(query(text)));
            }
            await().atMost(TestCluster.PATIENCE).until(() -> countPartsBeside(majority) >= REPLICAS * races.size());
            for (int i = 0; i < races.size(); i++) {
                checks.add(race(sessions.get(i), i, races.get(i)));
            }
        } finally {
            majority.forEach(server -> cluster.resume(cluster.node(server)));
        }
        return checks;
    }

    private double countPartsBeside(List<String> paused) {
        return cluster.nodes(RoleName.TABLET).stream()
                .filter(node -> !paused.contains(node.name()))
                .mapToDouble(node -> TestCluster.metric(node, "minitable_tablet_commit_parts"))
                .sum();
    }

    /** Starts the rival or the cancel, and returns the check of the end. */
    private DynamicTest race(Wire session, int suffix, List<String> race) throws IOException {
        boolean cancels = race.getFirst().equals("cancel");
        Wire other = new Wire(cluster);
        other.send(query(
                cancels
                        ? "SELECT pg_cancel_backend(" + session.processId() + ")"
                        : "UPDATE u" + suffix + " SET n = n + 5 WHERE id = 0"));
        if (cancels) {
            other.readThrough('Z');
        }
        return dynamicTest(race.getFirst() + ": " + race.get(1), () -> {
            try (session;
                    other) {
                List<String> answers = Splitter.on(' ').splitToList(session.readThrough('Z'));
                if (!cancels) {
                    assertThat(other.readThrough('Z')).isEqualTo("C Z");
                }
                session.send(query("ROLLBACK")).readThrough('Z');
                String left =
                        session.value("SELECT (SELECT count(*) FROM t%1$d) || ' ' || n FROM u%1$d".formatted(suffix));
                assertThat(answers.get(answers.size() - 2) + " " + left).matches(race.getLast());
            }
        });
    }

    /** Returns two of its servers. */
    private List<String> createStuck() throws SQLException {
        cluster.execute("CREATE TABLE stuck (id int PRIMARY KEY, n int)");
        return cluster.query("SELECT unnest(replicas) FROM minitable.tablets LIMIT 2").stream()
                .map(List::getFirst)
                .toList();
    }

    private void stop(List<String> servers, Consumer<LocalNode> how) {
        servers.stream().map(cluster::node).forEach(how);
        await().atMost(TestCluster.PATIENCE)
                .until(() -> cluster.value("SELECT count(*) FROM minitable.nodes WHERE state = 'down'")
                        .equals("2"));
    }

    /** Makes the transaction's tables, and returns its whole text. */
    private String withTables(String transaction, String suffix) throws SQLException {
        cluster.execute("""
                    CREATE TABLE t@ (id int PRIMARY KEY, n int); INSERT INTO t@ VALUES (1, 1), (2, 2);
                    CREATE TABLE u@ (id int PRIMARY KEY, n int); INSERT INTO u@ VALUES (0, 0)""".replace("@", suffix));
        return transaction
                .replace("STOP", STOP)
                .replace("UPSERT", UPSERT)
                .replace("ADD", "ON CONFLICT (id) DO UPDATE SET n = u@.n + excluded.n")
                .replace("@", suffix);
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
