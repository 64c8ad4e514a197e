package io.minitable.duckdb;

import com.google.protobuf.CodedInputStream;
import io.minitable.protocol.RowBatch;
import io.minitable.types.batch.CellSink;
import io.minitable.types.batch.CellType;
import io.minitable.types.batch.RowBatches;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import org.duckdb.DuckDBAppender;
import org.jspecify.annotations.Nullable;

/** Appends rows to one table, a cell at a time, in the order of its columns. */
public final class TableWriter implements CellSink {
    private final DuckDBAppender appender;

    TableWriter(DuckDBAppender appender) {
        this.appender = appender;
    }

    /** Adds all the rows of a batch. */
    void addAll(RowBatch batch) {
        CellType[] cells = CellType.of(batch.getTypesList());
        CodedInputStream in = batch.getCells().newCodedInput();
        try {
            for (int row = 0; row < batch.getRowCount(); row++) {
                beginRow();
                RowBatches.copyRow(in, cells, this);
                endRow();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Starts a row. */
    public void beginRow() {
        try {
            appender.beginRow();
        } catch (SQLException e) {
            throw EngineErrors.translate(e);
        }
    }

    @Override
    public void addRaw(CellType type, @Nullable Object raw) {
        try {
            if (raw == null) {
                appender.appendNull();
            } else {
                JdbcCells.append(type, appender, raw);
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
