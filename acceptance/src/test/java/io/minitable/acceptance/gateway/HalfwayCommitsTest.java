package io.minitable.acceptance.gateway;

import static io.minitable.acceptance.gateway.Wire.query;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.google.common.base.Splitter;
import io.minitable.acceptance.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** What stays of a buffered block whose commit is stopped by a write to {@code stuck}, a table whose tablet has lost its majority. */
class HalfwayCommitsTest {
    private static final String STOP =
            "INSERT INTO stuck VALUES (1, 1), (2, 2) ON CONFLICT (id) DO UPDATE SET n = excluded.n";
    private static final String UPSERT = "ON CONFLICT (id) DO UPDATE SET n = excluded.n";

    /**
     * Each block has a table {@code t@} with the values 1 and 2, and {@code u@} with the value 0. Before it stand the values that the two
     * are to be left with.
     */
    private static final String CASES = """
            2 / 0 7 / DELETE FROM t@ WHERE id = 1; INSERT INTO u@ VALUES (7, 7); STOP
            / 7 / TRUNCATE t@; INSERT INTO u@ VALUES (0, 7) UPSERT; STOP
            / 7 / DROP TABLE t@; CREATE TABLE t@ (n int); UPDATE u@ SET n = 7; STOP
            1 2 / 0 5 / INSERT INTO u@ VALUES (5, 5); STOP; UPDATE u@ SET n = 6 WHERE id = 5
            1 2 3 / 0 / INSERT INTO t@ VALUES (3, 3); STOP; INSERT INTO u@ VALUES (0, 7) UPSERT
            1 2 3 / 0 / INSERT INTO t@ VALUES (3, 3); INSERT INTO u@ VALUES (0, 7) UPSERT; STOP; \
                    DELETE FROM t@ WHERE id = 1; INSERT INTO u@ VALUES (0, 8) UPSERT
            9 / 0 1 2 / INSERT INTO u@ SELECT * FROM t@; TRUNCATE t@; INSERT INTO t@ VALUES (9, 9); STOP; \
                    UPDATE u@ SET n = 7 WHERE id = 1
            1 2 / 0 7 / DELETE FROM t@; INSERT INTO u@ VALUES (7, 7); STOP; INSERT INTO t@ VALUES (3, 1)
            1 2 / 0 1 / DELETE FROM t@ RETURNING *; INSERT INTO u@ VALUES (1, 1); STOP
            1 2 / 1 / SELECT * FROM t@; DELETE FROM t@; UPDATE u@ SET n = n + 1; STOP; UPDATE total@ SET n = n + 2
            1 2 / 1 / SELECT * FROM t@; TRUNCATE t@; INSERT INTO t@ VALUES (9, 9); UPDATE u@ SET n = n + 1; STOP; \
                    UPDATE total@ SET n = n + 2
            1 2 / 7 / UPDATE u@ SET n = 7; SELECT * FROM t@; DELETE FROM t@ WHERE id = 1; STOP; DELETE FROM t@ WHERE id = 2; STOP
            1 2 / 7 / UPDATE u@ SET n = 7; STOP; TRUNCATE t@; INSERT INTO t@ VALUES (9, 9); INSERT INTO u@ VALUES (8, 8); STOP
            """;

    private record Case(String suffix, String left, String block, Wire session) {}

    @AutoClose
    private final TestCluster cluster = TestCluster.start(5, 1, Map.of("controller.balance", "off"));

    @TestFactory
    List<DynamicTest> aCheckpointFollowsAllThatCameBeforeItAndNoRowIsErasedAheadOfItsCopy() throws Exception {
        cluster.execute("CREATE TABLE stuck (id int PRIMARY KEY, n int)");
        killMajorityOfStuck();
        List<Case> cases = new ArrayList<>();
        for (String line : CASES.lines().toList()) {
            cases.add(begin(
                    Integer.toString(cases.size()),
                    Splitter.on('/').trimResults().splitToList(line)));
        }
        // They all wait for the tablet together.
        for (Case each : cases) {
            each.session().send(query("COMMIT"));
        }
        return cases.stream()
                .map(each -> dynamicTest(each.block(), () -> check(each)))
                .toList();
    }

    @TestFactory
    List<DynamicTest> aComputedOrInsertedCheckpointFollowsTheDeletesOfRowsThatItsClientHasSeen() throws Exception {
        List<String> endings = List.of(
                "; UPDATE progress SET n = n + 1 WHERE id = @",
                "; UPDATE progress SET n = n + 1 WHERE id % 100 = @",
                "; INSERT INTO progress VALUES (@, 1) ON CONFLICT (id) DO UPDATE SET n = progress.n + excluded.n",
                " RETURNING id; INSERT INTO archive VALUES (@), (-@); UPDATE progress SET n = n + 1 WHERE id = @",
                " RETURNING id; INSERT INTO archive VALUES (@), (-@); INSERT INTO progress VALUES (200 + @, 1)");
        cluster.execute("CREATE TABLE stuck (id int PRIMARY KEY, n int); INSERT INTO stuck VALUES (1, 1)");
        List<Wire> sessions = new ArrayList<>();
        for (int i = 0; i < endings.size(); i++) {
            sessions.add(new Wire(cluster));
            // After the upsert the deletes have no condition, so the commit's checks do not read the tablet.
            hold(sessions.getLast(), "SET minitable.transactions = buffered; BEGIN; SELECT * FROM stuck; " + STOP);
        }
        killMajorityOfStuck();
        cluster.execute("""
                CREATE TABLE archive (id int PRIMARY KEY); CREATE TABLE progress (id int PRIMARY KEY, n int);
                INSERT INTO progress SELECT i, 0 FROM generate_series(0, 199) i""");
        List<DynamicTest> tests = new ArrayList<>();
        for (Wire session : sessions) {
            String id = Integer.toString(tests.size());
            String rest = "DELETE FROM stuck WHERE id IN (1, 2)"
                    + endings.get(tests.size()).replace("@", id);
            hold(session, rest);
            session.send(query("COMMIT"));
            tests.add(dynamicTest(rest, () -> {
                try (session) {
                    assertThat(session.readThrough('Z')).containsPattern("^\\d{2}");
                }
                assertThat(cluster.value("SELECT sum(n) FROM progress WHERE id % 100 = " + id))
                        .as("the checkpoint of a delete that was not made")
                        .isEqualTo("0");
            }));
        }
        return tests;
    }

    private void killMajorityOfStuck() throws Exception {
        for (List<String> server : cluster.query("SELECT unnest(replicas) FROM minitable.tablets LIMIT 2")) {
            cluster.kill(cluster.node(server.getFirst()));
        }
        await().atMost(TestCluster.PATIENCE)
                .until(() -> cluster.value("SELECT count(*) FROM minitable.nodes WHERE state = 'down'")
                        .equals("2"));
    }

    private static void hold(Wire session, String statements) throws IOException {
        assertThat(session.send(query(statements)).readThrough('Z')).doesNotContainPattern("\\d");
    }

    private Case begin(String suffix, List<String> parts) throws SQLException, IOException {
        cluster.execute("""
                CREATE TABLE t@ (id int PRIMARY KEY, n int); INSERT INTO t@ VALUES (1, 1), (2, 2);
                CREATE TABLE u@ (id int PRIMARY KEY, n int); INSERT INTO u@ VALUES (0, 0);
                CREATE TABLE total@ AS SELECT 0 n""".replace("@", suffix));
        var session = new Wire(cluster);
        String block =
                parts.get(2).replace("STOP", STOP).replace("UPSERT", UPSERT).replace("@", suffix);
        hold(session, "SET minitable.transactions = buffered; BEGIN; " + block);
        return new Case(suffix, parts.get(0) + "/" + parts.get(1), parts.get(2), session);
    }

    private void check(Case stopped) throws SQLException, IOException {
        try (Wire session = stopped.session();
                Sql sql = new Sql(cluster.connect())) {
            assertThat(session.readThrough('Z')).startsWith("40003");
            String values = "SELECT n FROM %s" + stopped.suffix() + " ORDER BY n";
            assertThat(sql.rows(values.formatted("t")) + "/" + sql.rows(values.formatted("u")))
                    .as(stopped.block())
                    .isEqualTo(stopped.left());
        }
    }
}
