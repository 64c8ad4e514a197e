package io.minitable.acceptance.gateway;

import static io.minitable.acceptance.gateway.Wire.query;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.google.common.base.Splitter;
import com.google.common.collect.Streams;
import io.minitable.acceptance.TestCluster;
import io.minitable.node.local.LocalNode;
import io.minitable.testing.KnownBug;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.function.Executable;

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
            1 2 3 / 7 / INSERT INTO t@ VALUES (3, 3); INSERT INTO u@ VALUES (0, 7) UPSERT; STOP; \
                    DELETE FROM t@ WHERE id = 1; INSERT INTO u@ VALUES (0, 8) UPSERT
            9 / 0 1 2 / INSERT INTO u@ SELECT * FROM t@; TRUNCATE t@; INSERT INTO t@ VALUES (9, 9); STOP; \
                    UPDATE u@ SET n = 7 WHERE id = 1
            2 / 7 / INSERT INTO u@ VALUES (0, 6) UPSERT; DELETE FROM t@ WHERE id = 1; INSERT INTO u@ VALUES (0, 7) UPSERT; STOP; \
                    DELETE FROM t@ WHERE id = 2; INSERT INTO u@ VALUES (0, 8) UPSERT
            1 2 / 0 7 / DELETE FROM t@; INSERT INTO u@ VALUES (7, 7); STOP; INSERT INTO t@ VALUES (1, 3), (2, 4)
            1 2 / 6 / INSERT INTO u@ VALUES (0, 6) UPSERT; UPDATE t@ SET n = 1 WHERE id = 1; STOP; \
                    INSERT INTO u@ VALUES (0, 7), (1, 7) UPSERT; DELETE FROM t@ WHERE id = 1; INSERT INTO u@ VALUES (0, 8) UPSERT
            2 / 1 / UPDATE u@ SET n = 1 WHERE id = 0; DELETE FROM t@ WHERE id = 1; STOP; UPDATE u@ SET n = 2 WHERE id = 0; \
                    DELETE FROM t@ WHERE id = 2; UPDATE u@ SET n = 3 WHERE id = 0
            1 2 / 0 / UPDATE total@ SET n = 1; TRUNCATE u@; INSERT INTO u@ VALUES (1, 1); DELETE FROM t@ WHERE id = 1; STOP; \
                    INSERT INTO u@ VALUES (2, 2)
            1 2 / 0 / UPDATE t@ SET n = 1 WHERE id = 1; STOP; DELETE FROM t@ WHERE id = 2; INSERT INTO t@ VALUES (2, 9); STOP
            1 2 / 0 1 / DELETE FROM t@ RETURNING *; INSERT INTO u@ VALUES (1, 1); STOP
            1 2 / 3 / DELETE FROM t@ RETURNING *; UPDATE u@ SET n = 3 WHERE id = 0; STOP
            1 2 / 0 1 / DELETE FROM t@ RETURNING *; INSERT INTO t@ VALUES (1, 8), (2, 9); INSERT INTO u@ VALUES (1, 1); STOP
            1 2 8 / 0 / DELETE FROM t@ RETURNING *; INSERT INTO t@ VALUES (8, 8); STOP
            1 2 / 0 1 / DELETE FROM t@ RETURNING *; INSERT INTO u@ VALUES (1, 1); STOP; UPDATE total@ SET n = n + 2
            / 1 / SELECT * FROM t@; DELETE FROM t@; UPDATE u@ SET n = n + 1; STOP; UPDATE total@ SET n = n + 2
            9 / 1 / SELECT * FROM t@; TRUNCATE t@; INSERT INTO t@ VALUES (9, 9); UPDATE u@ SET n = n + 1; STOP; \
                    UPDATE total@ SET n = n + 2
            1 2 / 1 / SELECT * FROM t@; UPDATE u@ SET n = n + 1; STOP; DELETE FROM t@; UPDATE total@ SET n = n + 2
            1 2 / 1 / SELECT * FROM t@; UPDATE u@ SET n = n + 1; STOP; TRUNCATE t@; INSERT INTO t@ VALUES (9, 9); \
                    UPDATE u@ SET n = 7 WHERE id = 0
            2 / 7 / UPDATE u@ SET n = 7; SELECT * FROM t@; DELETE FROM t@ WHERE id = 1; STOP; DELETE FROM t@ WHERE id = 2; STOP
            1 2 / 7 / UPDATE u@ SET n = 7; STOP; TRUNCATE t@; INSERT INTO t@ VALUES (9, 9); INSERT INTO u@ VALUES (8, 8); STOP
            """;

    /**
     * The commit's answer, the values that row 1 of {@code u@} is left with, what comes while the commit waits for {@code stuck}, and its
     * block. A rival adds 5 to the first of those values.
     */
    private static final String RACES = """
            C Z / 35 0 / rival / WAIT; SELECT * FROM t@; DELETE FROM t@; UPDATE u@ SET n = n + 30
            C Z / 35 0 / rival / WAIT; SELECT * FROM t@; DELETE FROM t@; UPDATE u@ SET n = n + 0 WHERE id = 2; \
                    UPDATE u@ SET n = n + 30 WHERE id = 1
            C Z / 35 0 / rival / WAIT; SELECT * FROM t@; DELETE FROM t@; \
                    INSERT INTO u@ VALUES (1, 30, 0) ON CONFLICT (id) DO UPDATE SET n = u@.n + excluded.n
            C Z / 35 0 / rival / WAIT; DELETE FROM t@ RETURNING id; UPDATE u@ SET n = n + 30 WHERE id = 1; \
                    UPDATE u@ SET n = n + 1 WHERE id = 2
            C Z / 35 0 / rival / WAIT; DELETE FROM t@ RETURNING id; UPDATE u@ SET n = n + 30 WHERE id = 1; SAVEPOINT s; \
                    UPDATE u@ SET n = n + 1 WHERE id = 2; ROLLBACK TO s
            40003 / 5 0 / rival / WAIT; DELETE FROM t@; UPDATE u@ SET m = m + 1 WHERE id = 1; \
                    INSERT INTO u@ (id, n) VALUES (1, 30), (2, 30) UPSERT
            40003 / 5 1 / rival / DELETE FROM t@; UPDATE u@ SET m = m + 1 WHERE id = 1; WAIT; UPDATE u@ SET n = 1 WHERE id = 1
            (C|40003) Z / 7 0 / cancel / WAIT; UPDATE u@ SET n = 7; DELETE FROM t@
            (C|40003) Z / 7 0 / cancel / WAIT; DELETE FROM t@ RETURNING id; INSERT INTO u@ (id, n) VALUES (1, 7), (3, 7) UPSERT
            """;

    private record Case(String suffix, String left, String block, Wire session) {}

    @AutoClose
    private final TestCluster cluster = TestCluster.start(5, 1, Map.of("controller.balance", "off"));

    @TestFactory
    List<DynamicTest> aCheckpointFollowsAllThatCameBeforeItAndNoRowIsErasedAheadOfItsCopy() throws Exception {
        cluster.execute("CREATE TABLE stuck (id int PRIMARY KEY, n int)");
        stopMajorityOfStuck(cluster::kill);
        List<Case> cases = new ArrayList<>();
        for (String line : CASES.lines().toList()) {
            cases.add(begin(Integer.toString(cases.size()), parts(line)));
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
                " RETURNING id; INSERT INTO archive VALUES (@), (-@); INSERT INTO progress VALUES (200 + @, 1)",
                " RETURNING id; INSERT INTO archive VALUES (@), (-@); UPDATE progress SET n = 1 WHERE id = @ AND n = 0",
                "; UPDATE progress SET n = 1 WHERE id = @ AND n = 0",
                "; UPDATE progress SET n = n + 1 WHERE id = @; UPDATE progress SET n = n + 1 WHERE id = 100 + @",
                "; UPDATE progress SET n = n + 1 WHERE id = @; INSERT INTO archive VALUES (@)");
        List<Executable> checks = commitStuckDeletes("id IN (1, 2)", endings);
        return Streams.zip(endings.stream(), checks.stream(), DynamicTest::dynamicTest)
                .toList();
    }

    @Test
    @KnownBug(
            value = "A checkpoint after a DELETE with RETURNING may hold its rows, and goes first.",
            failsWith = "the checkpoint of a delete that was not made")
    void anInsertedCheckpointFollowsTheDeleteOfOneReturnedRow() throws Throwable {
        commitStuckDeletes(
                        "id = 2",
                        List.of("; DELETE FROM stuck WHERE id = 1 RETURNING id; INSERT INTO progress VALUES (200, 1)"))
                .getFirst()
                .execute();
    }

    /** Commits a block for each way to go on after a delete from {@code stuck}. Returns the checks that none has left a checkpoint. */
    private List<Executable> commitStuckDeletes(String condition, List<String> endings) throws Exception {
        cluster.execute("CREATE TABLE stuck (id int PRIMARY KEY, n int); INSERT INTO stuck VALUES (1, 1)");
        List<Wire> sessions = new ArrayList<>();
        for (int i = 0; i < endings.size(); i++) {
            sessions.add(new Wire(cluster));
            // After the upsert the deletes have no condition, so the commit's checks do not read the tablet.
            hold(sessions.getLast(), "SET minitable.transactions = buffered; BEGIN; SELECT * FROM stuck; " + STOP);
        }
        stopMajorityOfStuck(cluster::kill);
        cluster.execute("""
                CREATE TABLE archive (id int PRIMARY KEY); CREATE TABLE progress (id int PRIMARY KEY, n int);
                INSERT INTO progress SELECT i, 0 FROM generate_series(0, 199) i""");
        List<Executable> checks = new ArrayList<>();
        for (Wire session : sessions) {
            String id = Integer.toString(checks.size());
            hold(
                    session,
                    "DELETE FROM stuck WHERE " + condition
                            + endings.get(checks.size()).replace("@", id));
            session.send(query("COMMIT"));
            checks.add(() -> {
                try (session) {
                    assertThat(session.readThrough('Z')).containsPattern("^\\d{2}");
                }
                assertThat(cluster.value("SELECT sum(n) FROM progress WHERE id % 100 = " + id))
                        .as("the checkpoint of a delete that was not made")
                        .isEqualTo("0");
            });
        }
        return checks;
    }

    @TestFactory
    List<DynamicTest> aRivalOrACancelAfterTheChecksPartsNoTotalFromItsDeletes() throws Exception {
        cluster.execute("CREATE TABLE stuck (id int PRIMARY KEY, n int)");
        List<LocalNode> majority = stopMajorityOfStuck(cluster::pause);
        List<List<String>> races = RACES.lines().map(HalfwayCommitsTest::parts).toList();
        List<Wire> sessions = new ArrayList<>();
        try {
            for (List<String> race : races) {
                String suffix = Integer.toString(sessions.size());
                cluster.execute("""
                        CREATE TABLE t@ (id int PRIMARY KEY); INSERT INTO t@ VALUES (1), (2);
                        CREATE TABLE u@ (id int PRIMARY KEY, n int, m int); INSERT INTO u@ VALUES (1, 0, 0), (2, 0, 0);
                        CREATE TABLE begun@ (id int PRIMARY KEY)""".replace("@", suffix));
                sessions.add(new Wire(cluster));
                hold(
                        sessions.getLast(),
                        ("SET minitable.transactions = buffered; BEGIN; " + race.get(3))
                                .replace("WAIT", "INSERT INTO begun@ VALUES (1); " + STOP)
                                .replace("UPSERT", UPSERT)
                                .replace("@", suffix));
            }
            for (Wire session : sessions) {
                session.send(query("COMMIT"));
            }
            for (int i = 0; i < races.size(); i++) {
                String begun = "SELECT id FROM begun" + i + " WHERE id = 1";
                await().atMost(TestCluster.PATIENCE)
                        .pollDelay(Duration.ZERO)
                        .until(() -> !cluster.query(begun).isEmpty());
                cluster.execute(
                        races.get(i).get(2).equals("cancel")
                                ? "SELECT pg_cancel_backend(" + sessions.get(i).processId() + ")"
                                : "UPDATE u" + i + " SET n = n + 5 WHERE id = 1");
            }
        } finally {
            majority.forEach(cluster::resume);
        }
        return IntStream.range(0, races.size())
                .mapToObj(i -> dynamicTest(races.get(i).get(3), () -> {
                    try (Wire session = sessions.get(i)) {
                        assertThat(session.readThrough('Z'))
                                .containsPattern("^" + races.get(i).get(0));
                    }
                    assertThat(cluster.value("SELECT count(*) FROM t" + i)).isEqualTo("0");
                    assertThat(cluster.value("SELECT n || ' ' || m FROM u" + i + " WHERE id = 1"))
                            .isEqualTo(races.get(i).get(1));
                }))
                .toList();
    }

    private static List<String> parts(String line) {
        return Splitter.on('/').trimResults().splitToList(line);
    }

    /** Returns those servers. */
    private List<LocalNode> stopMajorityOfStuck(Consumer<LocalNode> stop) throws Exception {
        List<LocalNode> majority = cluster.query("SELECT unnest(replicas) FROM minitable.tablets LIMIT 2").stream()
                .map(server -> cluster.node(server.getFirst()))
                .toList();
        majority.forEach(stop);
        await().atMost(TestCluster.PATIENCE)
                .until(() -> cluster.value("SELECT count(*) FROM minitable.nodes WHERE state = 'down'")
                        .equals("2"));
        return majority;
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
