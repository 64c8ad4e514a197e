package io.minitable.lab.features;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Through pgjdbc, which keeps the statements prepared. */
record SqlShop(Connection connection, String table) implements Shop {
    private static final String BY_KEY = " WHERE account = ? AND id = ?";
    private static final String ROW = "(" + String.join(",", Collections.nCopies(Orders.NAMES.size(), "?")) + ")";
    private static final int ROWS_A_FETCH = 10_000;

    @Override
    public long get(String account, long id) throws SQLException {
        return query("SELECT * FROM " + table + BY_KEY, account, id);
    }

    @Override
    public long list(String account) throws SQLException {
        return query("SELECT * FROM " + table + " WHERE account = ? ORDER BY id", account);
    }

    /** The driver streams a result only inside a transaction. */
    @Override
    public long listAll() throws SQLException {
        connection.setAutoCommit(false);
        long sum = query("SELECT * FROM " + table);
        connection.setAutoCommit(true);
        return sum;
    }

    long query(String sql, Object... parameters) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            bind(statement, Arrays.asList(parameters));
            statement.setFetchSize(ROWS_A_FETCH);
            try (ResultSet rows = statement.executeQuery()) {
                long sum = 0;
                int columns = rows.getMetaData().getColumnCount();
                while (rows.next()) {
                    sum += values(rows, columns).hashCode();
                }
                return sum;
            }
        }
    }

    /** As the Java client gives them. */
    private static List<@Nullable Object> values(ResultSet row, int columns) throws SQLException {
        List<@Nullable Object> values = new ArrayList<>(columns);
        for (int column = 1; column <= columns; column++) {
            values.add(
                    switch (row.getMetaData().getColumnType(column)) {
                        case Types.TIMESTAMP ->
                            row.getObject(column, OffsetDateTime.class).toInstant();
                        case Types.DATE -> row.getObject(column, LocalDate.class);
                        default -> row.getObject(column);
                    });
        }
        return values;
    }

    long copyOut() throws SQLException {
        CopyOut copy = connection.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY " + table + " TO STDOUT CSV");
        long sum = 0;
        for (byte[] line = copy.readFromCopy(); line != null; line = copy.readFromCopy()) {
            sum += Arrays.hashCode(line);
        }
        return sum;
    }

    @Override
    public long insert(List<List<@Nullable Object>> rows, Batching batching) throws SQLException {
        String insert = "INSERT INTO " + table + " VALUES ";
        if (batching == Batching.ONE_STATEMENT) {
            return change(
                    insert + String.join(",", Collections.nCopies(rows.size(), ROW)),
                    rows.stream().flatMap(List::stream).toArray());
        }
        try (PreparedStatement statement = connection.prepareStatement(insert + ROW)) {
            for (List<@Nullable Object> row : rows) {
                bind(statement, row);
                statement.addBatch();
            }
            return Arrays.stream(statement.executeBatch()).sum();
        }
    }

    @Override
    public long load(OrderFiles files) throws SQLException, IOException {
        try (InputStream csv = Files.newInputStream(files.as("csv"))) {
            return connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY " + table + " FROM STDIN CSV HEADER", csv);
        }
    }

    @Override
    public long edit(String account, long id, Edit edit) throws SQLException {
        String assignment = edit == Edit.ADD_ONE ? "quantity = quantity + 1" : "weight = sqrt(weight)";
        return change("UPDATE " + table + " SET " + assignment + BY_KEY, account, id);
    }

    @Override
    public long addOneToAll() throws SQLException {
        return change("UPDATE " + table + " SET quantity = quantity + 1");
    }

    /** As a range, for which PostgreSQL's generic plan can use the index. */
    @Override
    public long deleteAccounts(String prefix) throws SQLException {
        return change("DELETE FROM " + table + " WHERE account >= ? AND account < ?", prefix, prefix + "~");
    }

    private long change(String sql, @Nullable Object... parameters) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            bind(statement, Arrays.asList(parameters));
            return statement.executeLargeUpdate();
        }
    }

    private static void bind(PreparedStatement statement, List<@Nullable Object> values) throws SQLException {
        for (int i = 0; i < values.size(); i++) {
            switch (values.get(i)) {
                case null -> statement.setString(i + 1, null);
                case Instant instant -> statement.setObject(i + 1, instant.atOffset(ZoneOffset.UTC));
                case Object value -> statement.setObject(i + 1, value);
            }
        }
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
