package io.minitable.cli.load;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import io.minitable.core.SqlState;
import io.minitable.duckdb.Engine;
import io.minitable.duckdb.EngineSession;
import io.minitable.sql.function.Sql;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes rows to numbered Parquet files in a folder. Only one file's rows are held at a time. */
final class ParquetParts implements AutoCloseable {
    private static final long MEMORY_BYTES = 2L << 30;
    private static final long BATCH_BYTES = 4 << 20;

    private final List<ExportedColumn> columns;
    private final long partBytes;
    private final Engine engine;
    private final List<@Nullable Object[]> batch = new ArrayList<>();
    private EngineSession session;
    private long batchBytes;
    private long heldBytes;
    private int parts;

    /** A file ends with the row that takes its text past {@code partBytes}. */
    ParquetParts(Path folder, List<ExportedColumn> columns, long partBytes) {
        requireDistinctNames(columns);
        this.columns = columns;
        this.partBytes = partBytes;
        this.engine = Engine.open(folder, MEMORY_BYTES, 2);
        this.session = engine.session();
    }

    /** DuckDB ignores case, and would rename a column, perhaps to the name of the next. */
    private static void requireDistinctNames(List<ExportedColumn> columns) {
        Set<String> names = new HashSet<>();
        for (ExportedColumn column : columns) {
            if (!names.add(Ascii.toLowerCase(column.name()))) {
                throw SqlState.FEATURE_NOT_SUPPORTED.error(
                        "column \"" + column.name() + "\" has the name of another, but for case",
                        "Export a view that renames one of them.");
            }
        }
    }

    /** Takes the values as PostgreSQL spells them. */
    void add(List<@Nullable String> texts) {
        @Nullable Object[] row = new Object[columns.size()];
        for (int i = 0; i < row.length; i++) {
            String text = texts.get(i);
            row[i] = columns.get(i).value(text);
            long bytes = Long.BYTES + (text == null ? 0L : text.length());
            batchBytes += bytes;
            heldBytes += bytes;
        }
        batch.add(row);
        if (heldBytes >= partBytes) {
            writePart();
        } else if (batchBytes >= BATCH_BYTES) {
            loadBatch();
        }
    }

    private void loadBatch() {
        session.load("part", columns.stream().map(ExportedColumn::engineType).toList(), batch);
        batch.clear();
        batchBytes = 0;
    }

    private void writePart() {
        loadBatch();
        String named = IntStream.range(0, columns.size())
                .mapToObj(i -> columns.get(i).written("p" + i) + " AS "
                        + Sql.identifier(columns.get(i).name()))
                .collect(joining(", "));
        Path file = engine.directory().resolve("part-%05d.parquet".formatted(parts++));
        session.execute("COPY (SELECT " + named + " FROM part) TO " + Sql.text(file.toString())
                + " (FORMAT parquet, COMPRESSION zstd)");
        session.close();
        session = engine.session();
        heldBytes = 0;
    }

    /** Returns the number of files. With no rows there is one, which has the columns. */
    int finish() {
        if (heldBytes > 0 || parts == 0) {
            writePart();
        }
        return parts;
    }

    @Override
    public void close() {
        session.close();
        engine.close();
    }
}
