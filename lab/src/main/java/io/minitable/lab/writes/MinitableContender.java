package io.minitable.lab.writes;

import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.client.Write;
import io.minitable.core.Key;
import io.minitable.node.local.Layout;
import io.minitable.node.local.LocalCluster;
import io.minitable.rpc.Futures;
import io.minitable.workload.crawl.Crawl;
import io.minitable.workload.run.Target;
import io.minitable.workload.servers.ServerCpu;
import io.minitable.workload.servers.Sql;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** A local cluster of three tablet servers and two sample servers, written to through the Java client. */
final class MinitableContender implements Contender {
    private static final int TABLETS = 3;

    private final LocalCluster cluster;
    private final Target target;

    MinitableContender(Path dir, int basePort, Map<String, String> settings) throws IOException {
        cluster = LocalCluster.define(dir, new Layout(basePort, 3, 2, settings));
        target = Target.of(cluster);
    }

    @Override
    public void start(Crawl crawl) throws IOException, SQLException {
        cluster.start();
        try (Connection connection = connect()) {
            Sql.execute(
                    connection,
                    "CREATE TABLE docs (%s) WITH (tablet_splits = '{%s}')"
                            .formatted(Crawl.COLUMNS, String.join(",", crawl.splitKeys(TABLETS))));
        }
    }

    @Override
    public Session openSession() {
        // A client of its own, or the client would batch the sessions' writes together.
        MinitableClient client = target.newClient();
        Table table = client.table("docs");
        return new Session() {
            @Override
            public void write(List<Edit> edits) {
                Futures.await(Futures.all(table.writeAll(
                        edits.stream().map(edit -> encode(table, edit)).toList())));
            }

            @Override
            public void close() {
                client.close();
            }
        };
    }

    private static Write encode(Table table, Edit edit) {
        Key key = table.key(edit.url());
        return switch (edit) {
            case Edit.Put put -> Write.put(key, table.schema().valueOf(put.row()));
            case Edit.Update update -> Write.update(key, table.schema().patchOf(Crawl.changes(update.page())));
            case Edit.Delete _ -> Write.erase(key);
        };
    }

    @Override
    public Connection connect() throws SQLException {
        Connection connection = target.connect(Duration.ofMinutes(10));
        Sql.execute(connection, "SET minitable.allow_large_scans = on");
        return connection;
    }

    @Override
    public void createSample() throws SQLException {
        try (Connection connection = connect()) {
            Sql.execute(connection, "CALL minitable.create_sample('docs', '1%')");
            Sql.awaitRow(connection, "SELECT 1 FROM minitable.samples WHERE state = 'ready'");
        }
    }

    @Override
    public void dropSample() throws SQLException {
        try (Connection connection = connect()) {
            Sql.execute(connection, "CALL minitable.drop_sample('docs', '1%')");
        }
    }

    @Override
    public boolean sampleIsExact() throws SQLException {
        try (Connection connection = connect();
                Statement statement = connection.createStatement();
                ResultSet audit =
                        statement.executeQuery("SELECT rows_checked, mismatches FROM minitable.audit('docs')")) {
            return audit.next() && audit.getLong(1) > 0 && audit.getLong(2) == 0;
        }
    }

    @Override
    public Map<String, List<ProcessHandle>> servers() {
        return ServerCpu.processesOf(cluster);
    }

    @Override
    public void close() {
        cluster.kill();
    }
}
