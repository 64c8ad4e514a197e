package io.minitable.acceptance.dialect;

import io.minitable.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/** A connection to PostgreSQL and one to the shared cluster, which are given the same statements. */
record Pair(Connection expected, Connection actual) implements AutoCloseable {
    static Pair connect(Postgres postgres) throws SQLException {
        return new Pair(postgres.connect(), TestCluster.shared().connect());
    }

    void run(String... statements) throws SQLException {
        for (Connection connection : List.of(expected, actual)) {
            try (Statement statement = connection.createStatement()) {
                for (String sql : statements) {
                    statement.execute(sql);
                }
            }
        }
    }

    /** How the answers differ, if they do. An error matches one with the same SQLSTATE. */
    static List<String> differences(String sql, Answer expected, Answer actual) {
        return expected.error() != null && expected.state().equals(actual.state())
                ? List.of()
                : expected.differenceFrom(actual, sql).map(difference -> "\n" + sql + "\n    " + difference).stream()
                        .toList();
    }

    List<String> differences(String query) {
        return differences(query, Answer.of(expected, query), Answer.of(actual, query));
    }

    @Override
    public void close() throws SQLException {
        try (expected) {
            actual.close();
        }
    }
}
