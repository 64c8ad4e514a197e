package io.minitable.acceptance.overlap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.postgresql.PGConnection;

/**
 * One session of a scene.
 *
 * @param suffix what {@code @} stands for in its statements, which keeps the scenes' tables apart
 */
record Actor(Connection connection, int processId, String suffix) implements AutoCloseable {
    /** What a client knows when its transaction has ended. */
    enum Outcome {
        DONE,
        REFUSED,
        UNKNOWN
    }

    /** What befalls a session while it waits for an answer. */
    enum Mishap {
        NONE,
        CANCEL,
        TERMINATION,
        LOST_ANSWER
    }

    interface Work {
        void run() throws SQLException;
    }

    static Actor of(Connection connection, String suffix) throws SQLException {
        return new Actor(connection, connection.unwrap(PGConnection.class).getBackendPID(), suffix);
    }

    static Actor connect(int gateway, String suffix) throws SQLException {
        return of(TestCluster.shared().connect(gateway, "minitable"), suffix);
    }

    String named(String sql) {
        return sql.replace("@", suffix);
    }

    void run(String... statements) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            for (String sql : statements) {
                statement.execute(named(sql));
            }
        }
    }

    List<List<String>> rows(String sql) throws SQLException {
        return TestCluster.query(connection, named(sql));
    }

    List<String> column(String sql) throws SQLException {
        return rows(sql).stream().map(List::getFirst).toList();
    }

    static Outcome attempt(Work work) {
        try {
            work.run();
            return Outcome.DONE;
        } catch (SQLException failure) {
            String state = failure.getSQLState();
            assertThat(state).as(failure.toString()).isNotIn("XX000", "42601");
            return state.equals("40003") || state.startsWith("08") ? Outcome.UNKNOWN : Outcome.REFUSED;
        }
    }

    static Future<Outcome> start(Work work) {
        var task = new FutureTask<>(() -> attempt(work));
        Thread.ofPlatform().daemon().start(task);
        return task;
    }

    void inflict(Mishap mishap, Actor victim) throws SQLException {
        switch (mishap) {
            case NONE -> {}
            case CANCEL -> run("SELECT pg_cancel_backend(" + victim.processId + ")");
            case TERMINATION -> run("SELECT pg_terminate_backend(" + victim.processId + ")");
            case LOST_ANSWER -> victim.connection.abort(Runnable::run);
        }
    }

    /** Hangs the other up, and waits until the gateway, which must be this one's too, has stopped working for it. */
    void seeOff(Actor other) throws SQLException {
        other.close();
        await().atMost(TestCluster.PATIENCE)
                .pollDelay(Duration.ZERO)
                .until(() -> rows("SELECT pid FROM pg_stat_activity WHERE pid = " + other.processId)
                        .isEmpty());
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
