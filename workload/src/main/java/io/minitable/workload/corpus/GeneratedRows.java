package io.minitable.workload.corpus;

import io.minitable.client.MinitableClient;
import io.minitable.client.Row;
import io.minitable.core.Column;
import io.minitable.core.KeyRange;
import io.minitable.core.Rate;
import io.minitable.core.TableSchema;
import io.minitable.types.SqlType;
import io.minitable.types.value.TextValues;
import io.minitable.workload.servers.Sql;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/**
 * Has the cluster generate a table's rows.
 *
 * @param keysWithin the sample that holds every key of a large table
 */
public record GeneratedRows(
        Connection connection, MinitableClient client, Corpus.Table table, long largeRows, Rate keysWithin) {
    public static final long ROWS_A_STATEMENT = 100_000;

    /** The rows of these many numbers from each of the first ones, in order of key. A scratch table gives them their types. */
    public List<Row> numbered(List<Long> firstNumbers, long count) throws SQLException {
        String scratch = "scratch_" + ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
        Sql.execute(connection, table.create(scratch));
        try {
            for (long first : firstNumbers) {
                for (long done = 0; done < count; done += ROWS_A_STATEMENT) {
                    insert(scratch, first + done, first + Math.min(count, done + ROWS_A_STATEMENT) - 1);
                }
            }
            return client.table(scratch).scan(KeyRange.ALL).toList();
        } finally {
            Sql.execute(connection, "DROP TABLE " + scratch);
        }
    }

    /** Adds the rows of these numbers, which count from 1. */
    public void insert(String into, long first, long last) throws SQLException {
        if (table.dimension() || keysWithin.isWhole()) {
            Sql.execute(connection, table.insert(into, first, last, largeRows));
            return;
        }
        TableSchema schema = client.table(into).schema();
        List<Column> given = table.filledColumns(schema);
        String names = given.stream().map(column -> '"' + column.name() + '"').collect(Collectors.joining(", "));
        String typed = given.stream()
                .map(column -> "CAST(\"%s\" AS %s)".formatted(column.name(), column.type()))
                .collect(Collectors.joining(", "));
        String query =
                "SELECT %s FROM (%s\n) AS generated (%s)".formatted(typed, table.query(first, last, largeRows), names);
        try (Statement statement = connection.createStatement()) {
            ResultSet rows = statement.executeQuery(query);
            CopyIn copy = connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY %s (%s) FROM STDIN (FORMAT csv)".formatted(into, names));
            copyWithSampledKeys(rows, given, schema, copy);
            copy.endCopy();
        }
    }

    private void copyWithSampledKeys(ResultSet rows, List<Column> given, TableSchema schema, CopyIn copy)
            throws SQLException {
        SampledKeys keys = new SampledKeys(schema, keysWithin);
        List<Integer> keyPlaces = schema.keyColumns().stream()
                .map(column -> given.indexOf(schema.columns().get(column)))
                .toList();
        while (rows.next()) {
            List<@Nullable String> cells = Evidence.cells(rows);
            List<Object> key = keys.near(keyPlaces.stream()
                    .map(place -> TextValues.parse(
                            SqlType.of(given.get(place).type()).kind(),
                            Objects.requireNonNull(cells.get(place)),
                            ZoneOffset.UTC))
                    .toList());
            IntStream.range(0, key.size())
                    .forEach(part -> cells.set(keyPlaces.get(part), Evidence.text(key.get(part))));
            byte[] line = (Evidence.csv(cells) + "\n").getBytes(StandardCharsets.UTF_8);
            copy.writeToCopy(line, 0, line.length);
        }
    }
}
