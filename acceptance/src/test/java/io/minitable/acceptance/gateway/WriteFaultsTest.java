package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalNode;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriteFaultsTest {
    private static final String INCREMENT = "UPDATE counter SET hits = hits + 1 WHERE id = 1";

    @Test
    void whatErrorsSayAboutWritesIsTrueWhileTabletServersFail() throws Exception {
        try (TestCluster cluster = TestCluster.start(3, 1, Map.of());
                Sql sql = new Sql(cluster.connect())) {
            sql.run("CREATE TABLE counter (id integer PRIMARY KEY, hits bigint)");
            sql.run("INSERT INTO counter VALUES (1, 0)");
            incrementThroughAFailover(cluster, sql);

            PreparedStatement insert = sql.prepare("INSERT INTO counter VALUES (?, 0)");
            PreparedStatement read = sql.prepare("SELECT hits FROM counter WHERE id = ?");

            List<LocalNode> servers = cluster.nodes(RoleName.TABLET);
            servers.forEach(cluster::pause);
            sql.run("SET statement_timeout = '500ms'");
            sql.refuses("57014", INCREMENT); // It waits to read, and has sent nothing.
            sql.refuses("40003", "INSERT INTO counter VALUES (2, 0)");
            for (int id = 3; id < 6; id++) {
                requireTrueErrorsOfPreparedStatements(cluster, id);
            }
            // Statements behind a write in doubt wait for it, and send nothing.
            for (int id = 6; id < 9; id++) {
                int key = id;
                Sql.fails("57014", () -> Sql.update(insert, key));
                Sql.fails("57014", () -> Sql.with(read, key).executeQuery());
            }
            servers.forEach(cluster::resume);
            sql.run("RESET statement_timeout");
            assertThat(sql.rows("SELECT count(*) FROM counter WHERE id >= 6")).isEqualTo("0");
        }
    }

    /** Each write in doubt needs a connection of its own, since the statements behind it are not sent. */
    private static void requireTrueErrorsOfPreparedStatements(TestCluster cluster, int key) throws SQLException {
        try (Sql sql = new Sql(cluster.connect())) {
            sql.run("SET statement_timeout = '500ms'");
            PreparedStatement insert = sql.prepare("INSERT INTO counter VALUES (?, 0)");
            PreparedStatement read = sql.prepare("SELECT hits FROM counter WHERE id = ?");
            // A statement takes the shortcut from its second run on.
            for (int run = 0; run < 2; run++) {
                Sql.fails("57014", () -> Sql.with(read, key).executeQuery());
                insert.setNull(1, Types.INTEGER);
                Sql.fails("23502", insert::executeUpdate);
            }
            Sql.fails("40003", () -> Sql.update(insert, key));
            Sql.fails("57014", () -> Sql.update(insert, key));
        }
    }

    private static void incrementThroughAFailover(TestCluster cluster, Sql sql) throws Exception {
        AtomicLong acknowledged = new AtomicLong();
        AtomicLong unknown = new AtomicLong();
        AtomicBoolean stop = new AtomicBoolean();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Future<Boolean>> writers = IntStream.range(0, 4)
                    .mapToObj(number -> threads.submit(() -> {
                        try (Sql writer = new Sql(cluster.connect(number % 2, "minitable"))) {
                            while (!stop.get()) {
                                try {
                                    acknowledged.addAndGet(writer.run(INCREMENT));
                                } catch (SQLException failed) {
                                    unknown.addAndGet(failed.getSQLState().equals("40003") ? 1 : 0);
                                }
                            }
                        }
                        return true;
                    }))
                    .toList();
            try {
                await().atMost(TestCluster.PATIENCE).until(() -> acknowledged.get() > 100);
                cluster.kill(cluster.node(sql.rows("SELECT leader FROM minitable.tablets")));
                long atKill = acknowledged.get();
                await().atMost(TestCluster.PATIENCE).until(() -> acknowledged.get() > atKill + 100);
                cluster.restart();
            } finally {
                stop.set(true);
            }
            for (Future<Boolean> writer : writers) {
                assertThat(writer.get()).isTrue();
            }
        }
        assertThat(Long.parseLong(sql.rows("SELECT hits FROM counter")))
                .isBetween(acknowledged.get(), acknowledged.get() + unknown.get());
    }
}
