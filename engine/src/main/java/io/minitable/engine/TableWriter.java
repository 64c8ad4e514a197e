package io.minitable.engine;

import java.sql.SQLException;
import org.duckdb.DuckDBAppender;
import org.jspecify.annotations.Nullable;

/** Appends rows to one table, a cell at a time, in the order of its columns. */
public final class TableWriter implements CellSink {
    private final DuckDBAppender appender;

    TableWriter(DuckDBAppender appender) {
        this.appender = appender;
    }

    /** Starts a row. */
    public void beginRow() {
        try {
            appender.beginRow();
        } catch (SQLException e) {
            throw EngineErrors.translate(e);
        }
    }

    /** Adds a BIGINT. */
    public void add(long value) {
        addRaw(CellType.BIGINT, value);
    }

    /** Adds a BLOB. */
    public void add(byte[] value) {
        addRaw(CellType.BLOB, value);
    }

    @Override
    public void addRaw(CellType type, @Nullable Object raw) {
        try {
            if (raw == null) {
                appender.appendNull();
            } else {
                type.append(appender, raw);
            }
        } catch (SQLException e) {
            throw EngineErrors.translate(e);
        }
    }

    /** Ends a row that has all its cells. */
    public void endRow() {
        try {
            appender.endRow();
        } catch (SQLException e) {
            throw EngineErrors.translate(e);
        }
    }
}
