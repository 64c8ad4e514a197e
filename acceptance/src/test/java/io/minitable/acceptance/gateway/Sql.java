package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.minitable.acceptance.TestCluster;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.PGStatement;

/** One JDBC connection, with short ways to state what a statement should do. */
record Sql(Connection connection) implements AutoCloseable {
    static Sql connect(int gateway) throws SQLException {
        return new Sql(TestCluster.shared().connect(gateway, "minitable"));
    }

    /** As a user who has no password. */
    static Sql logIn(int gateway, String user) throws SQLException {
        return new Sql(DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + (TestCluster.shared().sqlPort() + gateway) + "/minitable", user, ""));
    }

    /** Returns the number of rows written. */
    long run(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
            return statement.getLargeUpdateCount();
        }
    }

    /** The rows, with a bar between values and a space between rows. */
    String rows(String sql) throws SQLException {
        return TestCluster.query(connection, sql).stream()
                .map(row -> String.join("|", row))
                .collect(Collectors.joining(" "));
    }

    /** A statement that the driver prepares on the server, under a name, from its first use. */
    PreparedStatement prepare(String sql) throws SQLException {
        PreparedStatement statement = connection.prepareStatement(sql);
        statement.unwrap(PGStatement.class).setPrepareThreshold(1);
        return statement;
    }

    static int update(PreparedStatement statement, @Nullable Object... values) throws SQLException {
        return with(statement, values).executeUpdate();
    }

    static PreparedStatement with(PreparedStatement statement, @Nullable Object... values) throws SQLException {
        for (int i = 0; i < values.length; i++) {
            statement.setObject(i + 1, values[i]);
        }
        return statement;
    }

    long copy(String sql, String data) throws SQLException, IOException {
        return connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql, new StringReader(data));
    }

    /** Starts a statement that must wait for another session's lock, and checks that it does. The result is its count or its SQLSTATE. */
    CompletableFuture<String> waits(String sql) {
        CompletableFuture<String> ended = start(sql);
        assertThrows(TimeoutException.class, () -> ended.get(300, TimeUnit.MILLISECONDS), sql);
        return ended;
    }

    /** The same without the check. */
    CompletableFuture<String> start(String sql) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return Long.toString(run(sql));
                    } catch (SQLException failure) {
                        return failure.getSQLState();
                    }
                },
                Thread::startVirtualThread);
    }

    void refuses(String sqlState, String sql) {
        fails(sqlState, () -> run(sql));
    }

    static SQLException fails(String sqlState, Callable<?> action) {
        SQLException error = assertThrows(SQLException.class, action::call);
        assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo(sqlState);
        return error;
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
