package io.minitable.duckdb;

import io.minitable.protocol.RowBatch;
import io.minitable.types.batch.CellType;
import io.minitable.types.batch.EngineInterval;
import io.minitable.types.batch.RowBatchWriter;
import io.minitable.types.batch.RowBatches;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a query, read as Java values or as batches for another engine. */
public final class ResultCursor implements AutoCloseable {
    private final EngineSession session;
    private final Release release;
    private final ResultSet results;
    private final List<String> types;
    private final CellType[] cells;
    private boolean exhausted;

    /** Frees the results, and their statement unless that is to run again. */
    interface Release {
        void run() throws SQLException;
    }

    ResultCursor(EngineSession session, ResultSet results, Release release) throws SQLException {
        this.session = session;
        this.release = release;
        this.results = results;
        this.types = typesOf(results.getMetaData());
        this.cells = CellType.of(types);
    }

    static List<String> typesOf(ResultSetMetaData metadata) throws SQLException {
        List<String> types = new ArrayList<>();
        for (int column = 1; column <= metadata.getColumnCount(); column++) {
            String type = metadata.getColumnTypeName(column);
            // A bare NULL has a type of its own, which no table can have.
            types.add(type.equals("\"NULL\"") ? "INTEGER" : type);
        }
        return List.copyOf(types);
    }

    /** The DuckDB types of the columns. */
    public List<String> types() {
        return types;
    }

    /**
     * The next row, or null after the last.
     *
     * <p>Values are Boolean, Short, Integer, Long, BigInteger (HUGEINT), Float, Double, BigDecimal,
     * String, byte[], UUID, LocalDate, LocalTime, LocalDateTime (TIMESTAMP), Instant (TIMESTAMPTZ),
     * {@link EngineInterval} and List. An infinite date or timestamp is its class's MIN or MAX. A value
     * of any other type is its text.
     */
    public @Nullable Object @Nullable [] next() {
        return session.<@Nullable Object @Nullable []>call(() -> advance() ? currentRow() : null);
    }

    private @Nullable Object[] currentRow() throws SQLException {
        @Nullable Object[] row = new Object[cells.length];
        for (int i = 0; i < row.length; i++) {
            row[i] = JdbcCells.read(results, i + 1, types.get(i), cells[i]);
        }
        return row;
    }

    /** The next rows, until they pass {@code maxBytes} or {@link #exhausted} becomes true. */
    public RowBatch nextBatch(int maxBytes) {
        return nextBatch(maxBytes, false);
    }

    /** As {@link #nextBatch}, but for {@link RowBatches#values} and not to be loaded: its lists are not text. */
    public RowBatch nextValues(int maxBytes) {
        return nextBatch(maxBytes, true);
    }

    private RowBatch nextBatch(int maxBytes, boolean asValues) {
        return session.call(() -> {
            var batch = new RowBatchWriter(types);
            while (batch.sizeBytes() < maxBytes && advance()) {
                for (int i = 0; i < cells.length; i++) {
                    if (asValues && cells[i] == CellType.LIST) {
                        batch.addList(i, JdbcCells.read(results, i + 1, types.get(i), cells[i]));
                    } else {
                        batch.add(i, JdbcCells.readRaw(cells[i], results, i + 1));
                    }
                }
            }
            return batch.finish();
        });
    }

    /** Whether a read has found the end of the rows. */
    public boolean exhausted() {
        return exhausted;
    }

    private boolean advance() throws SQLException {
        exhausted = exhausted || !results.next();
        // An interrupted stream must not look like a complete one.
        session.throwIfCancelled();
        return !exhausted;
    }

    @Override
    public void close() {
        try {
            release.run();
        } catch (SQLException e) {
            throw EngineErrors.translate(e);
        }
    }
}
