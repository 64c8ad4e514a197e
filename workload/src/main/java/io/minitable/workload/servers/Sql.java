package io.minitable.workload.servers;

import com.google.common.util.concurrent.Uninterruptibles;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;

/** One-off statements. */
public final class Sql {
    private static final Duration POLL = Duration.ofMillis(10);
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    private Sql() {}

    public static void execute(Connection connection, String... statements) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            for (String sql : statements) {
                statement.execute(sql);
            }
        }
    }

    public static void requireRow(Connection connection, String query) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            if (!statement.executeQuery(query).next()) {
                throw new SQLException("there is no row from: " + query);
            }
        }
    }

    /** Repeats the query until it gives a row. */
    public static void awaitRow(Connection connection, String query) throws SQLException {
        long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
        try (Statement statement = connection.createStatement()) {
            while (!statement.executeQuery(query).next()) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new SQLException("gave up waiting for a row from: " + query);
                }
                Uninterruptibles.sleepUninterruptibly(POLL);
            }
        }
    }
}
