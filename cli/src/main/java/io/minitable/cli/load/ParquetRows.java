package io.minitable.cli.load;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import io.minitable.core.MinitableException;
import io.minitable.duckdb.Engine;
import io.minitable.duckdb.EngineSession;
import io.minitable.duckdb.Folders;
import io.minitable.duckdb.ResultCursor;
import io.minitable.sql.function.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** The rows of a Parquet file, read by DuckDB and spelled as PostgreSQL's text. */
final class ParquetRows implements RowSource {
    private static final long MEMORY_BYTES = 2L << 30;

    /** The driver pays for each string that it fetches, so a row comes as one, with zero bytes between its fields. */
    private static final Splitter FIELDS = Splitter.on('\0');

    /** Starts each field that is not NULL. */
    private static final String PRESENT = "=";

    private final Path scratch;
    private final Engine engine;
    private final EngineSession session;
    private final List<ParquetColumn> columns;
    private final List<Integer> positions;
    private final HybridCalendar calendar;
    private final long rowCount;
    private final ResultCursor cursor;
    private long row;

    ParquetRows(Path file, FileOptions options, Target target) throws IOException {
        scratch = Files.createTempDirectory("minitable-import");
        // DuckDB would take a name with * or [ for a pattern, and a folder named like a=1 for a column.
        Path link = Files.createSymbolicLink(scratch.toRealPath().resolve("input.parquet"), file.toRealPath());
        engine = Engine.open(scratch, MEMORY_BYTES, 2, List.of(link));
        session = engine.session();
        try {
            String input = Sql.text(link.toString());
            columns = ParquetColumn.describe(session, input);
            PageChecksums.verify(file, session, input);
            calendar = HybridCalendar.of(session, input);
            positions =
                    target.positionsOf(columns.stream().map(ParquetColumn::name).toList(), options, "its schema");
            var texts = new StringJoiner(", chr(0), ", "concat(", ")");
            for (int i = 0; i < columns.size(); i++) {
                int position = positions.get(i);
                texts.add(
                        position == Target.UNKNOWN
                                ? "''"
                                : "'" + PRESENT + "' || " + columns.get(i).textSql(target, position));
            }
            String rows = "read_parquet(" + input + ")";
            rowCount = (Long) requireNonNull(
                    session.queryAll("SELECT count(*) FROM " + rows).getFirst()[0]);
            cursor = session.query("SELECT " + texts + " FROM " + rows);
        } catch (MinitableException failure) {
            close();
            throw failure.is(BAD_FILE) ? failure : unreadable(failure);
        }
    }

    private MinitableException unreadable(MinitableException failure) {
        return BAD_FILE.error("it cannot be read as Parquet: "
                + failure.getMessage().replaceAll(" ?['\"]\\S*input.parquet['\"]", ""));
    }

    @Override
    public @Nullable Map<Integer, Value> next() throws IOException {
        @Nullable Object[] values;
        try {
            values = cursor.next();
        } catch (MinitableException failure) {
            throw unreadable(failure);
        }
        if (values == null) {
            return null;
        }
        row++;
        List<String> fields = FIELDS.splitToList((String) requireNonNull(values[0]));
        if (fields.size() != positions.size()) {
            throw RowSource.badFile(
                    place(),
                    "a value has a zero byte, or bytes that are not UTF-8",
                    "Only a column of type bytea can hold those, from a binary column.");
        }
        Map<Integer, Value> byPosition = new HashMap<>();
        for (int i = 0; i < fields.size(); i++) {
            String field = fields.get(i);
            ParquetColumn column = columns.get(i);
            byPosition.put(
                    positions.get(i),
                    column.value(
                            field.isEmpty()
                                    ? null
                                    : calendar.corrected(column, field.substring(PRESENT.length()), this::place)));
        }
        return byPosition;
    }

    @Override
    public String place() {
        return "row " + row;
    }

    @Override
    public double progress() {
        return row / (double) Math.max(1, rowCount);
    }

    @Override
    public void close() {
        session.close();
        engine.close();
        Folders.delete(scratch);
    }
}
