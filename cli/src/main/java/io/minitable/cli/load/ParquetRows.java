package io.minitable.cli.load;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import io.minitable.core.MinitableException;
import io.minitable.engine.Engine;
import io.minitable.engine.EngineSession;
import io.minitable.engine.Folders;
import io.minitable.engine.ResultCursor;
import io.minitable.engine.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
    private final List<Integer> positions;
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
            String rows = "read_parquet(" + Sql.text(link.toString()) + ")";
            List<@Nullable Object[]> columns = session.queryAll("DESCRIBE FROM " + rows);
            var texts = new StringJoiner(", chr(0), ", "concat(", ")");
            columns.forEach(column ->
                    texts.add("'" + PRESENT + "' || " + asText(Sql.identifier(text(column[0])), text(column[1]))));
            positions = target.positionsOf(
                    columns.stream().map(column -> text(column[0])).toList(), options, "its schema");
            rowCount = (Long) requireNonNull(
                    session.queryAll("SELECT count(*) FROM " + rows).getFirst()[0]);
            cursor = session.query("SELECT " + texts + " FROM " + rows);
        } catch (MinitableException failure) {
            close();
            throw failure.is(BAD_FILE) ? failure : unreadable(failure);
        }
    }

    private static String text(@Nullable Object value) {
        return (String) requireNonNull(value);
    }

    private static String asText(String column, String type) {
        if (type.equals("BLOB")) {
            return "'\\x' || hex(" + column + ")";
        }
        if (type.endsWith("]") || type.startsWith("STRUCT") || type.startsWith("MAP")) {
            return "CAST(to_json(" + column + ") AS VARCHAR)";
        }
        String text = "CAST(" + column + " AS VARCHAR)";
        return type.matches("DATE|TIMESTAMP.*") ? "regexp_replace(" + text + ", ' \\(BC\\)(.*)', '\\1 BC')" : text;
    }

    private MinitableException unreadable(MinitableException failure) {
        return BAD_FILE.error("it cannot be read as Parquet: "
                + failure.getMessage().replaceAll(" ?['\"]\\S*input.parquet['\"]", ""));
    }

    @Override
    public @Nullable Map<Integer, Optional<String>> next() {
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
        List<String> fields = FIELDS.splitToList(text(values[0]));
        if (fields.size() != positions.size()) {
            throw RowSource.badFile(place(), "a value has a zero byte", "Text cannot hold one. Remove it.");
        }
        Map<Integer, Optional<String>> byPosition = new HashMap<>();
        for (int i = 0; i < fields.size(); i++) {
            String field = fields.get(i);
            byPosition.put(
                    positions.get(i),
                    field.isEmpty() ? Optional.empty() : Optional.of(field.substring(PRESENT.length())));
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
