package io.minitable.cli.load;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.minitable.core.TableSchema;
import io.minitable.sql.function.Sql;
import io.minitable.sql.rewrite.Trees;
import io.minitable.types.value.TimeZones;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;

/**
 * The table that rows go to.
 *
 * @param sqlName quoted
 * @param types from {@link Types}, or {@link #JSON}
 * @param typeNames as in {@code pg_type}
 * @param required the columns that cannot be NULL
 * @param generated the columns that are computed from the key, which are not among the others. A file may have them, as an export does.
 * @param zone that of the session
 */
record Target(
        String sqlName,
        List<String> columns,
        List<Integer> types,
        List<String> typeNames,
        Set<String> required,
        Set<String> generated,
        Set<String> key,
        ZoneId zone) {
    static final int UNKNOWN = -1;
    static final int JSON = Types.JAVA_OBJECT;

    private static final Set<Integer> NUMBERS =
            Set.of(Types.SMALLINT, Types.INTEGER, Types.BIGINT, Types.REAL, Types.DOUBLE, Types.NUMERIC);

    private static final String REQUIRED =
            "SELECT column_name FROM information_schema.columns WHERE table_name = ? AND is_nullable = 'NO'";
    private static final String GENERATED =
            "SELECT column_name FROM information_schema.columns WHERE table_name = ? AND is_generated = 'ALWAYS'";
    private static final String KEY =
            "SELECT column_name FROM information_schema.key_column_usage WHERE table_name = ?";

    static Target describe(Connection connection, String table) throws SQLException {
        String sqlName = connection.unwrap(PGConnection.class).escapeIdentifier(table);
        List<String> columns = new ArrayList<>();
        List<Integer> types = new ArrayList<>();
        List<String> typeNames = new ArrayList<>();
        Set<String> generated = namesOf(connection, GENERATED, table);
        try (PreparedStatement statement = connection.prepareStatement("SELECT * FROM " + sqlName)) {
            ResultSetMetaData metadata = statement.getMetaData();
            for (int column = 1; column <= metadata.getColumnCount(); column++) {
                if (generated.contains(metadata.getColumnLabel(column))) {
                    continue;
                }
                columns.add(metadata.getColumnLabel(column));
                typeNames.add(metadata.getColumnTypeName(column));
                types.add(typeNames.getLast().equals("jsonb") ? JSON : metadata.getColumnType(column));
            }
        }
        String zone = requireNonNull(connection.unwrap(PGConnection.class).getParameterStatus("TimeZone"));
        return new Target(
                sqlName,
                columns,
                types,
                typeNames,
                namesOf(connection, REQUIRED, table),
                generated,
                namesOf(connection, KEY, table),
                TimeZones.parse(zone));
    }

    /** With {@code _commit_ts} as a last column. The files of {@code salvage} have that. */
    Target withCommitTimestamp() {
        return new Target(
                sqlName,
                Trees.append(columns, TableSchema.COMMIT_TIMESTAMP),
                Trees.append(types, Types.BIGINT),
                Trees.append(typeNames, "int8"),
                required,
                generated,
                key,
                zone);
    }

    /** Those that a file can fill. */
    List<String> writableColumns() {
        return columns.stream()
                .filter(name -> !name.equals(TableSchema.COMMIT_TIMESTAMP))
                .toList();
    }

    boolean hasKey() {
        return !key.isEmpty();
    }

    /** The first column of a query that takes the table's name. */
    private static Set<String> namesOf(Connection connection, String query, String table) throws SQLException {
        Set<String> names = new HashSet<>();
        try (PreparedStatement statement = connection.prepareStatement(query)) {
            statement.setString(1, table);
            try (ResultSet rows = statement.executeQuery()) {
                while (rows.next()) {
                    names.add(rows.getString(1));
                }
            }
        }
        return names;
    }

    /** The column that a file means by a name: that with exactly the name, or the only one like "Page Size" to page_size. */
    int positionOf(String name) {
        if (columns.contains(name)) {
            return columns.indexOf(name);
        }
        int[] alike = IntStream.range(0, columns.size())
                .filter(position -> plain(columns.get(position)).equals(plain(name)))
                .toArray();
        return alike.length == 1 ? alike[0] : UNKNOWN;
    }

    /** The type from {@link Types} of an array column's elements. Those that need no rewriting count as text. */
    int elementType(int position) {
        return switch (typeNames.get(position)) {
            case "_int2" -> Types.SMALLINT;
            case "_int4" -> Types.INTEGER;
            case "_int8" -> Types.BIGINT;
            case "_date" -> Types.DATE;
            case "_timestamp", "_timestamptz" -> Types.TIMESTAMP;
            case "_bytea" -> Types.BINARY;
            default -> Types.VARCHAR;
        };
    }

    boolean holdsNumbers(String name) {
        int position = positionOf(name);
        return position != UNKNOWN && NUMBERS.contains(types.get(position));
    }

    /** The columns by name, since their order may change before the rows are sent. */
    String sqlColumns() {
        return columns.stream().map(Sql::identifier).collect(joining(", "));
    }

    private static String plain(String name) {
        return name.replace('\u00A0', ' ').strip().toLowerCase(Locale.ROOT).replaceAll("[ -]", "_");
    }

    /** The positions of the columns that a file names, with {@link #UNKNOWN} for those to skip. */
    List<Integer> positionsOf(List<String> names, FileOptions options, String place) {
        List<Integer> positions = new ArrayList<>();
        for (String name : names) {
            int position = positionOf(name);
            if (position == UNKNOWN
                    && !options.skipUnknownColumns
                    && !name.isBlank()
                    && generated.stream().map(Target::plain).noneMatch(plain(name)::equals)) {
                throw RowSource.badFile(
                        place,
                        "table " + sqlName + " has no column \"" + name + "\"",
                        "Its columns are " + String.join(", ", writableColumns())
                                + ". To leave others out, pass --skip-unknown-columns.");
            }
            if (position != UNKNOWN && positions.contains(position)) {
                throw RowSource.badFile(
                        place, "column \"" + name + "\" appears twice", "Remove or rename one of them.");
            }
            positions.add(position);
        }
        return positions;
    }
}
