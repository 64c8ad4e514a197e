package io.minitable.node.console;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first rows of a query's answer, as many as a page can show.
 *
 * @param cut whether there are more
 */
record Listing(
        List<String> columns, List<List<@Nullable String>> rows, boolean cut, List<String> notices, long millis) {
    private static final int MAX_ROWS = 200;
    private static final int MAX_CHARACTERS = 1 << 20;

    /** Takes the rows one by one from a cursor, which only a query can have. */
    static Listing read(Statement statement, String query) throws SQLException {
        long startNanos = System.nanoTime();
        statement.execute("DECLARE listing CURSOR FOR " + query);
        List<String> notices = noticesOf(statement);
        List<List<@Nullable String>> rows = new ArrayList<>();
        long characters = 0;
        while (true) {
            try (ResultSet next = statement.executeQuery("FETCH listing")) {
                notices.addAll(noticesOf(statement));
                boolean isRow = next.next();
                if (!isRow || rows.size() == MAX_ROWS || characters >= MAX_CHARACTERS) {
                    long millis =
                            Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
                    return new Listing(columnsOf(next), rows, isRow, notices, millis);
                }
                List<@Nullable String> row = new ArrayList<>();
                for (int i = 1; i <= next.getMetaData().getColumnCount(); i++) {
                    String value = next.getString(i);
                    characters += value == null ? 0 : value.length();
                    row.add(value);
                }
                rows.add(row);
            }
        }
    }

    private static List<String> columnsOf(ResultSet rows) throws SQLException {
        List<String> columns = new ArrayList<>();
        for (int i = 1; i <= rows.getMetaData().getColumnCount(); i++) {
            columns.add(rows.getMetaData().getColumnLabel(i));
        }
        return columns;
    }

    private static List<String> noticesOf(Statement statement) throws SQLException {
        List<String> notices = new ArrayList<>();
        for (SQLWarning notice = statement.getWarnings(); notice != null; notice = notice.getNextWarning()) {
            notices.add(String.valueOf(notice.getMessage()));
        }
        return notices;
    }
}
