package io.minitable.acceptance.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import io.minitable.node.RoleName;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Exact queries read the source at one timestamp. */
class SourceSnapshotTest {
    /** Each gives the values that one writer raises in turn, so the first is never below the second, nor two ahead. */
    private static final List<String> READS_OF_BOTH = List.of(
            "SELECT max(v) FILTER (WHERE id = 1), max(v) FILTER (WHERE id = 9000) FROM racing",
            "SELECT max(v) FILTER (WHERE id = 1), min(v) FILTER (WHERE id > 1) FROM racing WHERE id IN (1, 9000)",
            "SELECT a.v, z.v FROM racing a, racing z WHERE a.id = 1 AND z.id = 9000",
            "SELECT (SELECT v FROM racing WHERE id = 9000), (SELECT v FROM behind)",
            "SELECT (SELECT v FROM racing WHERE id = 1), (SELECT max(v) FROM behind)");

    private static TestCluster cluster;

    @BeforeAll
    static void start() {
        cluster = TestCluster.start(3, 1, Map.of());
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    private static void createRows(String table) throws SQLException {
        cluster.execute(
                "CREATE TABLE " + table + " (id int PRIMARY KEY, v bigint) WITH (tablet_splits = '{5000}')",
                "INSERT INTO " + table + " SELECT n, 0 FROM generate_series(1, 9000) n");
    }

    @Test
    void noAnswerMixesTwoMomentsThroughSplitsAndACrash() throws Exception {
        createRows("racing");
        cluster.execute("CREATE TABLE behind (id int PRIMARY KEY, v bigint)", "INSERT INTO behind VALUES (1, 0)");
        AtomicBoolean isOver = new AtomicBoolean();
        AtomicLong acknowledged = new AtomicLong();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
                Analyst analyst = new Analyst(cluster, 1)) {
            Future<?> writer = threads.submit(() -> raiseInTurn(isOver, acknowledged));
            Future<?> faults = threads.submit(SourceSnapshotTest::splitAndCrash);
            try {
                for (int round = 0; round < 50 || !faults.isDone(); round++) {
                    assertOneMoment(analyst, acknowledged);
                }
            } finally {
                isOver.set(true);
            }
            faults.get();
            writer.get();
        }
        assertThat(acknowledged).hasPositiveValue();
    }

    private static Void raiseInTurn(AtomicBoolean isOver, AtomicLong acknowledged) throws SQLException {
        try (Analyst writer = new Analyst(cluster, 0)) {
            for (long value = 1; !isOver.get(); value++) {
                writer.run("UPDATE racing SET v = " + value + " WHERE id = 1");
                writer.run("UPDATE racing SET v = " + value + " WHERE id = 9000");
                writer.run("UPDATE behind SET v = " + value + " WHERE id = 1");
                acknowledged.set(value);
            }
        }
        return null;
    }

    private static Void splitAndCrash() throws SQLException, IOException {
        for (int key = 1_000; key < 5_000; key += 1_000) {
            cluster.execute("CALL minitable.split_tablet('racing', '" + key + "')");
        }
        cluster.kill(cluster.nodes(RoleName.TABLET).getFirst());
        cluster.restart();
        return null;
    }

    private static void assertOneMoment(Analyst analyst, AtomicLong acknowledged) throws SQLException {
        for (String sql : READS_OF_BOTH) {
            long before = acknowledged.get();
            List<String> row = analyst.run(sql).getFirst();
            assertInTurn(sql, row.getFirst(), row.getLast(), before);
        }
        long before = acknowledged.get();
        List<List<String>> listing = analyst.run("SELECT v FROM racing ORDER BY id");
        assertThat(listing).hasSize(9_000);
        assertInTurn(
                "a listing", listing.getFirst().getFirst(), listing.getLast().getFirst(), before);
    }

    private static void assertInTurn(String read, String leading, String trailing, long acknowledged) {
        assertThat(Long.parseLong(leading) - Long.parseLong(trailing)).as(read).isBetween(0L, 1L);
        assertThat(Long.parseLong(trailing)).as(read).isGreaterThanOrEqualTo(acknowledged);
    }

    @Test
    void aRepeatableReadBlockSeesAllTablesAsTheyWereWhileOneServerDies() throws Exception {
        createRows("first");
        createRows("second");
        try (Analyst block = new Analyst(cluster, 0, "BEGIN ISOLATION LEVEL REPEATABLE READ")) {
            assertThat(block.number("SELECT v FROM first WHERE id = 1")).isZero();
            cluster.execute(
                    "UPDATE first SET v = 1",
                    "CALL minitable.split_tablet('second', '100')",
                    "DELETE FROM second WHERE id > 10",
                    "CREATE TABLE later (id int PRIMARY KEY)");
            cluster.kill(cluster.nodes(RoleName.TABLET).getLast());

            assertThat(block.number("SELECT sum(v) FROM first")).isZero();
            assertThat(block.run("SELECT * FROM second")).hasSize(9_000);
            block.assertFails("SELECT * FROM later", "40001", "not in this transaction's snapshot");
            block.run("ROLLBACK");
            assertThat(block.number("SELECT sum(v) FROM first")).isEqualTo(9_000);
        } finally {
            cluster.restart();
        }
    }

    @Test
    void aBlockWhoseSnapshotIsLostFailsAndNeverReadsThePresent() throws Exception {
        createRows("lost");
        try (Analyst block = new Analyst(cluster, 0, "BEGIN ISOLATION LEVEL SERIALIZABLE")) {
            assertThat(block.number("SELECT sum(v) FROM lost")).isZero();
            cluster.execute("UPDATE lost SET v = 1");
            cluster.nodes(RoleName.TABLET).forEach(cluster::stop);
            cluster.restart();
            block.assertFails("SELECT sum(v) FROM lost", "40001", "still holds tablet");
        }
    }

    @Test
    void readAtIsHonouredUntilTheTabletChangesAndThenRefused() throws SQLException {
        createRows("past");
        try (Analyst analyst = new Analyst(cluster, 0)) {
            long timestamp = analyst.number("UPDATE past SET v = 7 WHERE id = 1 RETURNING _commit_ts");
            analyst.run("SET minitable.read_at = " + timestamp);
            assertThat(analyst.number("SELECT sum(v) FROM past")).isEqualTo(7);

            cluster.execute("DELETE FROM past WHERE id = 9000");
            assertThat(analyst.number("SELECT v FROM past WHERE id = 1")).isEqualTo(7);
            analyst.assertFails("SELECT count(*) FROM past", "55000", "has changed since");
            analyst.assertFails("SELECT v FROM past WHERE id = 9000", "55000", "has changed since");

            analyst.run("TRUNCATE past");
            analyst.assertFails("SELECT count(*) FROM past", "55000", "has changed since");
            analyst.run("SET minitable.read_at = " + (timestamp + 3_600_000_000L));
            analyst.assertFails("SELECT count(*) FROM past", "55000", "its time is only");
        }
    }

    @Test
    void aSessionThatEndsInABlockLeavesNoPin() throws SQLException {
        createRows("left_open");
        try (Analyst block = new Analyst(cluster, 0, "BEGIN ISOLATION LEVEL REPEATABLE READ")) {
            block.run("SELECT count(*) FROM left_open");
            assertThat(pins()).isPositive();
        }
        await().atMost(TestCluster.PATIENCE).until(() -> pins() == 0);
    }

    private static double pins() {
        return cluster.nodes(RoleName.TABLET).stream()
                .mapToDouble(server -> TestCluster.metric(server, "minitable_tablet_pins"))
                .sum();
    }
}
