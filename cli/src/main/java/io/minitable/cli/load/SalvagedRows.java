package io.minitable.cli.load;

import static java.util.stream.Collectors.joining;

import io.minitable.sql.function.Sql;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes back stored rows, which a file shows by a column {@code _commit_ts}. They may be partial, as a sample's are without its unsampled
 * columns. So a row that the table has gets only the file's columns, and keeps the others.
 */
final class SalvagedRows {
    private static final int ROWS_A_BATCH = 1_000;

    private final Target target;
    private final Spelling spelling;
    private final List<Integer> cells;
    private final List<Integer> key;

    /** {@code given} has the positions of the file's columns. */
    SalvagedRows(Target target, Spelling spelling, Set<Integer> given) {
        this.target = target;
        this.spelling = spelling;
        this.key = target.key().stream().map(target::positionOf).sorted().toList();
        this.cells = given.stream()
                .filter(position -> position < target.columns().size() && !key.contains(position))
                .sorted()
                .toList();
    }

    /** In one transaction block, so a bad file writes nothing. Returns the number of rows. */
    long write(Connection connection, Map<Integer, Value> first, RowSource rest) throws IOException, SQLException {
        List<Integer> all = Stream.concat(cells.stream(), key.stream()).toList();
        String insertion = "INSERT INTO %s (%s) VALUES (%s) ON CONFLICT %s"
                .formatted(
                        target.sqlName(),
                        each(all, "", ", "),
                        all.stream().map(_ -> "?").collect(joining(", ")),
                        onRepeatedKey());
        String change = "UPDATE %s SET %s WHERE %s"
                .formatted(target.sqlName(), each(cells, " = ?", ", "), each(key, " = ?", " AND "));

        connection.setAutoCommit(false);
        try (PreparedStatement insert = connection.prepareStatement(insertion);
                PreparedStatement update = connection.prepareStatement(change)) {
            long count = 0;
            List<List<@Nullable String>> batch = new ArrayList<>();
            for (var row = first; row != null; count++) {
                batch.add(spell(row, all));
                row = rest.next();
                if (row == null || batch.size() == ROWS_A_BATCH) {
                    var _ = run(insert, cells.isEmpty() ? batch : run(update, batch));
                    batch.clear();
                }
            }
            connection.commit();
            return count;
        } finally {
            connection.rollback();
            connection.setAutoCommit(true);
        }
    }

    /** The last row of a key wins. */
    private String onRepeatedKey() {
        return cells.isEmpty()
                ? "DO NOTHING"
                : "(%s) DO UPDATE SET %s"
                        .formatted(
                                each(key, "", ", "),
                                cells.stream()
                                        .map(position -> "%1$s = excluded.%1$s"
                                                .formatted(Sql.identifier(
                                                        target.columns().get(position))))
                                        .collect(joining(", ")));
    }

    private String each(List<Integer> positions, String suffix, String separator) {
        return positions.stream()
                .map(position -> Sql.identifier(target.columns().get(position)) + suffix)
                .collect(joining(separator));
    }

    private List<@Nullable String> spell(Map<Integer, Value> row, List<Integer> positions) {
        List<@Nullable String> texts = new ArrayList<>();
        for (int position : positions) {
            Value given = row.get(position);
            texts.add(given == null ? null : spelling.of(position, given).orElse(null));
        }
        return texts;
    }

    /** Gives the rows for which the statement changed nothing. */
    private static List<List<@Nullable String>> run(PreparedStatement statement, List<List<@Nullable String>> rows)
            throws SQLException {
        for (List<@Nullable String> row : rows) {
            for (int i = 0; i < row.size(); i++) {
                statement.setObject(i + 1, row.get(i), Types.OTHER);
            }
            statement.addBatch();
        }
        int[] counts = statement.executeBatch();
        List<List<@Nullable String>> missed = new ArrayList<>();
        for (int i = 0; i < counts.length; i++) {
            if (counts[i] == 0) {
                missed.add(rows.get(i));
            }
        }
        return missed;
    }
}
