package io.minitable.lab.features;

import io.minitable.client.MinitableClient;
import io.minitable.node.local.LocalCluster;
import io.minitable.workload.run.Target;
import io.minitable.workload.servers.Programs;
import io.minitable.workload.servers.ReplicatedPostgres;
import io.minitable.workload.servers.Sql;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** The running servers, and each side's way to its tables on them. */
record Stage(LocalCluster cluster, ReplicatedPostgres postgres, Path launcher, Orders orders) {
    private static final Duration SOCKET_TIMEOUT = Duration.ofMinutes(10);

    static String tableOf(Side side, String table) {
        return table + "_" + side.name().toLowerCase(Locale.ROOT);
    }

    /** Always to the first gateway, so that one JVM warms up and not two. */
    Connection connect(Side side) throws SQLException {
        if (side == Side.POSTGRES) {
            return postgres.primary().connect();
        }
        return new Target(List.of(), cluster.sqlAddresses().subList(0, 1), null, List.of()).connect(SOCKET_TIMEOUT);
    }

    SqlShop openSql(Side side, String table) throws SQLException {
        return new SqlShop(connect(side), tableOf(side, table));
    }

    Shop open(Side side, String table) throws SQLException {
        if (side != Side.JAVA) {
            return openSql(side, table);
        }
        MinitableClient client = Target.of(cluster).newClient();
        return new JavaShop(client, client.table(tableOf(side, table)), orders);
    }

    void execute(Side side, String... statements) throws SQLException {
        try (Connection connection = connect(side)) {
            Sql.execute(connection, statements);
        }
    }

    /** Makes the table anew. Minitable's has a tablet for each server, and PostgreSQL's room for updates on each page. */
    void create(Side side, String table) throws SQLException {
        String options = side == Side.POSTGRES ? "fillfactor = 85" : "tablet_splits = '{55,aa}'";
        execute(
                side,
                "DROP TABLE IF EXISTS " + tableOf(side, table),
                "CREATE TABLE %s (%s) WITH (%s)".formatted(tableOf(side, table), Orders.COLUMNS, options));
    }

    /** Runs {@code minitable import}, or psql's {@code \copy}, which reads only CSV. */
    void importFile(Side side, String table, Path file) throws IOException {
        String name = tableOf(side, table);
        if (side == Side.POSTGRES) {
            String copy = "\\copy " + name + " FROM pstdin CSV HEADER";
            Programs.run(
                    new ProcessBuilder(psql(), "--no-psqlrc", postgres.primary().address(), "--command", copy)
                            .redirectInput(file.toFile()));
        } else {
            Programs.run(new ProcessBuilder(
                    launcher.toString(),
                    "import",
                    file.toString(),
                    "--table",
                    name,
                    "--dir",
                    cluster.dir().toString()));
        }
    }

    void showVersion(Side side) throws IOException {
        Programs.run(new ProcessBuilder(side == Side.POSTGRES ? psql() : launcher.toString(), "--version"));
    }

    private String psql() {
        return postgres.primary().programs().resolve("psql").toString();
    }
}
