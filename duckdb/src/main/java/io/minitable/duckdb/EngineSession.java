package io.minitable.duckdb;

import io.minitable.core.MinitableException;
import io.minitable.protocol.RowBatch;
import io.minitable.scheduling.QuerySession;
import io.minitable.types.batch.RowBatches;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.duckdb.DuckDBChunkedResult;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBPreparedStatement;
import org.jspecify.annotations.Nullable;

/**
 * One connection to an {@link Engine}. One thread at a time uses it; any thread may cancel it.
 *
 * <p>A session has at most one open cursor: the next statement ends it. Once cancelled,
 * a session can only be closed. Closing drops its temporary tables.
 */
public final class EngineSession implements QuerySession {
    private static final AtomicLong LAST_NUMBER = new AtomicLong();

    /** No other session has it. */
    final long number = LAST_NUMBER.incrementAndGet();

    private final DuckDBConnection connection;
    private final Interrupter interrupter;
    private final Set<String> relations = new HashSet<>();
    private @Nullable DuckDBPreparedStatement prepared;

    /** A call into the driver. */
    interface Call<T extends @Nullable Object> {
        T run() throws SQLException;
    }

    EngineSession(DuckDBConnection connection, ScheduledExecutorService timer) {
        this.connection = connection;
        this.interrupter = new Interrupter(connection, timer);
    }

    /** Runs a statement other than a query, and returns the number of rows that it changed, or -1. */
    public long execute(String sql) {
        return call(() -> run(sql));
    }

    private long run(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
            return statement.getLargeUpdateCount();
        }
    }

    /**
     * Starts a query. Its rows are computed as they are read, so reading them can fail too.
     */
    public ResultCursor query(String sql) {
        return call(() -> open(sql));
    }

    private ResultCursor open(String sql) throws SQLException {
        Statement statement = connection.createStatement();
        return new ResultCursor(this, statement.executeQuery(sql), statement::close);
    }

    private static void bind(PreparedStatement statement, List<@Nullable Object> parameters) throws SQLException {
        for (int i = 0; i < parameters.size(); i++) {
            statement.setObject(i + 1, parameters.get(i));
        }
    }

    /** All the rows of a query whose result is known to be small. */
    public List<@Nullable Object[]> queryAll(String sql) {
        try (ResultCursor cursor = query(sql)) {
            List<@Nullable Object[]> rows = new ArrayList<>();
            for (var row = cursor.next(); row != null; row = cursor.next()) {
                rows.add(row);
            }
            return rows;
        }
    }

    /** As {@link #query}, but the plan is kept. So a session must be given the same SQL each time. */
    ResultCursor queryPrepared(String sql, List<@Nullable Object> parameters) {
        return call(() -> {
            bind(prepared(sql), parameters);
            ResultSet results = prepared(sql).executeQuery();
            return new ResultCursor(this, results, results::close);
        });
    }

    /** As {@link #queryPrepared}, but gives whole chunks. A failure after the first only ends them early. */
    void readChunks(String sql, Consumer<DuckDBDataChunkReader> reader) {
        call(() -> {
            try (DuckDBChunkedResult chunks = prepared(sql).query()) {
                while (chunks.nextChunk()) {
                    reader.accept(chunks.chunk());
                }
                return null;
            }
        });
    }

    private DuckDBPreparedStatement prepared(String sql) throws SQLException {
        if (prepared == null) {
            prepared = connection.prepare(sql);
        }
        return prepared;
    }

    /** The DuckDB types of a query's columns, without running it. */
    public List<String> describe(String sql) {
        return call(() -> {
            try (PreparedStatement statement = connection.prepareStatement(sql)) {
                return ResultCursor.typesOf(statement.getMetaData());
            }
        });
    }

    /**
     * Adds a batch's rows to a temporary relation, which the first batch creates, with the columns
     * p0, p1 and so on. All the batches of a relation must have the same types.
     */
    public void load(String relation, RowBatch batch) {
        load(relation, batch.getTypesList(), writer -> writer.addAll(batch));
    }

    /** As {@link #load(String, RowBatch)}, but the batch takes the place of any earlier ones. */
    public void replace(String relation, RowBatch batch) {
        relations.remove(relation);
        load(relation, batch);
    }

    /** As {@link #load(String, RowBatch)}, for rows of the Java values that a cursor gives. */
    public void load(String relation, List<String> types, Iterable<@Nullable Object[]> rows) {
        load(relation, RowBatches.of(types, rows));
    }

    private void load(String relation, List<String> types, Consumer<TableWriter> rows) {
        var staging = new StagingTable(relation, types);
        if (relations.add(relation)) {
            staging.definitions().forEach(this::execute);
        }
        append(staging.name(), rows);
    }

    /** Appends rows to a temporary table. A failure may leave some of them stored. */
    void append(String table, Consumer<TableWriter> rows) {
        call(() -> {
            try (var appender = connection.createAppender("temp", "main", table)) {
                rows.accept(new TableWriter(appender));
                // Closing flushes too, but hides its errors.
                return appender.flush();
            }
        });
    }

    @Override
    public void cancel(MinitableException reason) {
        interrupter.stop(reason);
    }

    <T extends @Nullable Object> T call(Call<T> call) {
        interrupter.enter();
        try {
            return call.run();
        } catch (SQLException e) {
            interrupter.throwIfStopped();
            throw EngineErrors.translate(e);
        } finally {
            interrupter.leave();
        }
    }

    /** For work between statements that should stop with the session. */
    public void throwIfCancelled() {
        interrupter.throwIfStopped();
    }

    @Override
    public void close() {
        try {
            connection.close();
        } catch (SQLException e) {
            throw EngineErrors.translate(e);
        }
    }
}
