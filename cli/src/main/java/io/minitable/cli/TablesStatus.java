package io.minitable.cli;

import io.minitable.lab.workload.Target;
import io.minitable.node.local.Layout;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** The part of {@code minitable cluster status} that a gateway has to be asked for. */
final class TablesStatus {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final String ROW = "%-14s %-26s %s%n";
    private static final String QUERY = """
            SELECT table_name, tablets, samples
            FROM (SELECT table_name, string_agg(n || ' ' || state, ', ' ORDER BY state) AS tablets
                  FROM (SELECT table_name, state, count(*) AS n FROM minitable.tablets GROUP BY 1, 2) counts
                  GROUP BY 1) t
            LEFT JOIN (SELECT table_name,
                              string_agg(rate || ' ' || state, ', ' ORDER BY rtrim(rate, '%')::numeric) AS samples
                       FROM minitable.samples GROUP BY 1) s USING (table_name)
            ORDER BY 1""";

    private TablesStatus() {}

    /** A line for each table, or one that says why there are none. */
    static String of(Layout layout, int sqlPort) {
        Target gateway = new Target(
                layout.controllerAddresses(),
                List.of("127.0.0.1:" + sqlPort),
                layout.certificates().orElse(null),
                List.of());
        try (Connection connection = gateway.connect(TIMEOUT);
                Statement statement = connection.createStatement();
                ResultSet tables = statement.executeQuery(QUERY)) {
            StringBuilder lines = new StringBuilder();
            while (tables.next()) {
                lines.append(ROW.formatted(
                        tables.getString(1), tables.getString(2), Objects.toString(tables.getString(3), "-")));
            }
            return lines.isEmpty() ? "There are no tables.\n" : ROW.formatted("TABLE", "TABLETS", "SAMPLES") + lines;
        } catch (SQLException failed) {
            return "Cannot list the tables: " + failed.getMessage() + "\n";
        }
    }
}
