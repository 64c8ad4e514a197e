package io.minitable.lab.features;

import io.minitable.duckdb.Engine;
import io.minitable.duckdb.EngineSession;
import io.minitable.sql.function.Sql;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** The same orders as CSV, JSON Lines and Parquet. */
record OrderFiles(Path dir, int rows) {
    private static final long ENGINE_MEMORY_BYTES = 1L << 30;

    static OrderFiles write(Path dir, Orders orders, int rows) throws IOException {
        OrderFiles files = new OrderFiles(Files.createDirectories(dir).toRealPath(), rows);
        try (Writer csv = Files.newBufferedWriter(files.as("csv"))) {
            csv.write(String.join(",", Orders.NAMES) + "\n");
            for (int id = 0; id < rows; id++) {
                StringJoiner line = new StringJoiner(",", "", "\n");
                orders.row(id).forEach(value -> line.add(field(value)));
                csv.write(line.toString());
            }
        }
        try (Engine engine = Engine.open(files.dir, ENGINE_MEMORY_BYTES, 2);
                EngineSession session = engine.session()) {
            String read =
                    "FROM read_csv(" + Sql.text(files.as("csv").toString()) + ", types = {price: 'DECIMAL(12,2)'})";
            session.execute(
                    "COPY (" + read + ") TO " + Sql.text(files.as("jsonl").toString()) + " (FORMAT json)");
            session.execute(
                    "COPY (" + read + ") TO " + Sql.text(files.as("parquet").toString()));
        }
        return files;
    }

    private static String field(@Nullable Object value) {
        String text = value == null ? "" : value.toString();
        return text.contains(",") || text.contains("\"") ? '"' + text.replace("\"", "\"\"") + '"' : text;
    }

    Path as(String extension) {
        return dir.resolve("orders." + extension);
    }
}
