package io.minitable.workload.corpus;

import com.google.common.primitives.Doubles;
import io.minitable.core.Column;
import io.minitable.core.TableSchema;
import io.minitable.workload.corpus.Evidence.Answer;
import io.minitable.workload.corpus.Evidence.Replaced;
import io.minitable.workload.servers.PostgresServer;
import io.minitable.workload.servers.Sql;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyOut;

/** A PostgreSQL that holds every version of every row, and so can give any answer again at its watermark. */
public record Oracle(PostgresServer server) {
    /** Sums of floating-point numbers depend on their order, and PostgreSQL adds those of type real in that type. */
    private static final double TOLERANCE = 1e-6;

    /** Takes the source's present rows and the replaced ones, behind a view of the table's own name. */
    public void load(String table, TableSchema schema, Connection source, List<Replaced> replaced) throws SQLException {
        String names = schema.columns().stream().map(Column::name).collect(Collectors.joining("\", \"", "\"", "\""));
        String definitions = schema.columns().stream()
                .map(column -> "\"" + column.name() + "\" " + column.type())
                .collect(Collectors.joining(", "));
        String versions = table + "_versions";
        try (Connection connection = server.connect()) {
            Sql.execute(
                    connection,
                    "CREATE UNLOGGED TABLE %s (%s, _from bigint, _until bigint)".formatted(versions, definitions),
                    """
                    CREATE VIEW %s AS SELECT %s FROM %s WHERE _from <= (SELECT current_setting('oracle.at')::bigint)
                    AND (_until IS NULL OR _until > (SELECT current_setting('oracle.at')::bigint))""".formatted(table, names, versions));
            Sql.execute(source, "SET minitable.allow_large_scans = on");
            CopyOut present = source.unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY (SELECT *, _commit_ts, NULL::bigint FROM " + table + ") TO STDOUT (FORMAT csv)");
            CopyIn all = connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY " + versions + " FROM STDIN (FORMAT csv)");
            for (byte[] line = present.readFromCopy(); line != null; line = present.readFromCopy()) {
                all.writeToCopy(line, 0, line.length);
            }
            for (Replaced version : replaced) {
                if (version.table().equals(table)) {
                    byte[] line = csv(version).getBytes(StandardCharsets.UTF_8);
                    all.writeToCopy(line, 0, line.length);
                }
            }
            all.endCopy();
            Sql.execute(connection, "ANALYZE " + versions);
        }
    }

    private static String csv(Replaced version) {
        StringBuilder line = new StringBuilder();
        for (String value : version.values()) {
            line.append(value == null ? "" : '"' + value.replace("\"", "\"\"") + '"')
                    .append(',');
        }
        return line.append(version.from() + "," + version.until() + "\n").toString();
    }

    /** How the answer differs from PostgreSQL's, if it does. */
    public Optional<String> fault(Answer answer) throws SQLException {
        List<List<@Nullable String>> expected = new ArrayList<>();
        try (Connection connection = server.connect();
                Statement statement = connection.createStatement()) {
            statement.execute("SET TIME ZONE 'UTC'; SET oracle.at = " + answer.watermark());
            // A prepared statement would take the JSON operator ? for a parameter.
            ResultSet rows = statement.executeQuery(answer.sql());
            while (rows.next()) {
                expected.add(Evidence.cells(rows));
            }
        }
        List<List<@Nullable String>> actual = new ArrayList<>(answer.rows());
        if (!answer.sql().toLowerCase(Locale.ROOT).contains("order by")) {
            expected.sort(Comparator.comparing(List::toString));
            actual.sort(Comparator.comparing(List::toString));
        }
        if (expected.size() != actual.size()) {
            return Optional.of(actual.size() + " rows, where PostgreSQL has " + expected.size());
        }
        return IntStream.range(0, actual.size())
                .filter(row -> IntStream.range(0, actual.get(row).size())
                        .anyMatch(column -> !same(
                                actual.get(row).get(column), expected.get(row).get(column))))
                .mapToObj(row -> actual.get(row) + ", where PostgreSQL has " + expected.get(row))
                .findFirst();
    }

    /** Whole numbers must be equal to the last digit. */
    private static boolean same(@Nullable String actual, @Nullable String expected) {
        if (actual == null || expected == null || actual.equals(expected)) {
            return Objects.equals(actual, expected);
        }
        Double ours = Doubles.tryParse(actual);
        Double theirs = Doubles.tryParse(expected);
        return ours != null
                && theirs != null
                && (actual + expected).contains(".")
                && Math.abs(ours - theirs) <= TOLERANCE * Math.abs(theirs);
    }
}
