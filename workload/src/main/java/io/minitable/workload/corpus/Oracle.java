package io.minitable.workload.corpus;

import io.minitable.core.Column;
import io.minitable.core.Rate;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyOut;

/** A PostgreSQL that holds every version of every row, and so can give any answer again at its watermark. */
public final class Oracle implements Judge {
    private final PostgresServer server;
    private final Map<String, List<String>> keyOfSampled = new HashMap<>();

    /** The server must be running, and empty. */
    public Oracle(PostgresServer server) throws SQLException {
        this.server = server;
        try (Connection connection = server.connect()) {
            Sql.execute(connection, ScaledQuery.DEFINITIONS);
        }
    }

    /** Makes room for a table's versions behind a view of its own name, and takes those that were replaced. */
    public void create(Corpus.Table definition, TableSchema schema, List<Replaced> replaced) throws SQLException {
        String table = definition.name();
        if (!definition.dimension()) {
            keyOfSampled.put(table, ScaledQuery.keyOf(schema));
        }
        String names = schema.columns().stream().map(Column::name).collect(Collectors.joining("\", \"", "\"", "\""));
        String definitions = schema.columns().stream()
                .map(column -> "\"" + column.name() + "\" " + column.type())
                .collect(Collectors.joining(", "));
        try (Connection connection = server.connect()) {
            Sql.execute(
                    connection,
                    "CREATE UNLOGGED TABLE %s_versions (%s, _from bigint, _until bigint)".formatted(table, definitions),
                    """
                    CREATE VIEW %s AS SELECT %s FROM %s_versions WHERE _from <= (SELECT current_setting('oracle.at')::bigint)
                    AND (_until IS NULL OR _until > (SELECT current_setting('oracle.at')::bigint))""".formatted(table, names, table));
            CopyIn versions = copyInto(table, connection);
            for (Replaced version : replaced) {
                if (version.table().equals(table)) {
                    byte[] line = "%s,%d,%d\n"
                            .formatted(Evidence.csv(version.values()), version.from(), version.until())
                            .getBytes(StandardCharsets.UTF_8);
                    versions.writeToCopy(line, 0, line.length);
                }
            }
            versions.endCopy();
        }
    }

    /** Takes the present rows that meet the condition: the source's, or else a sample's. */
    public void copy(String table, @Nullable Rate sample, String condition, Connection source) throws SQLException {
        Sql.execute(
                source,
                "SET minitable.allow_large_scans = on; SET minitable.max_staleness = '1h'; SET statement_timeout = 0");
        CopyOut present = source.unwrap(PGConnection.class)
                .getCopyAPI()
                .copyOut("COPY (SELECT *, _commit_ts, NULL::bigint FROM %s %s WHERE %s) TO STDOUT (FORMAT csv)"
                        .formatted(
                                table,
                                sample == null
                                        ? ""
                                        : "TABLESAMPLE BERNOULLI ("
                                                + sample.percent().toPlainString() + ")",
                                condition));
        try (Connection connection = server.connect()) {
            CopyIn versions = copyInto(table, connection);
            for (byte[] line = present.readFromCopy(); line != null; line = present.readFromCopy()) {
                versions.writeToCopy(line, 0, line.length);
            }
            versions.endCopy();
        }
    }

    private static CopyIn copyInto(String table, Connection connection) throws SQLException {
        return connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY " + table + "_versions FROM STDIN (FORMAT csv)");
    }

    /**
     * Conditions that divide a sampled table into so many ranges of keys, or fewer if it is small.
     *
     * @param keysWithin the sample that holds all its keys
     */
    public static List<String> parts(String table, TableSchema schema, Rate keysWithin, int count, Connection source)
            throws SQLException {
        String key = '"' + schema.columns().get(schema.keyColumns().getFirst()).name() + '"';
        List<String> keys = new ArrayList<>();
        try (Statement statement = source.createStatement()) {
            ResultSet rows = statement.executeQuery("SELECT %s FROM %s TABLESAMPLE BERNOULLI (%s) ORDER BY 1"
                    .formatted(key, table, keysWithin.percent().movePointLeft(4).toPlainString()));
            while (rows.next()) {
                keys.add("'" + rows.getString(1).replace("'", "''") + "'");
            }
        }
        List<String> parts = new ArrayList<>();
        String from = "true";
        for (int part = 1; part < count && keys.size() >= count; part++) {
            String split = keys.get(keys.size() * part / count);
            parts.add(from + " AND " + key + " < " + split);
            from = key + " >= " + split;
        }
        parts.add(from);
        return parts;
    }

    @Override
    public Optional<String> queryFor(Answer answer) {
        return answer.scale() == 1 ? Optional.of(answer.sql()) : ScaledQuery.of(answer.sql(), keyOfSampled);
    }

    @Override
    public Connection connect() throws SQLException {
        return server.connect();
    }

    @Override
    public String settingsFor(Answer answer) {
        return "SET oracle.at = %d; SET oracle.scale = '%s'".formatted(answer.watermark(), ScaledQuery.factor(answer));
    }
}
