package io.minitable.lab.writes;

import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.client.Write;
import io.minitable.core.Key;
import io.minitable.node.RoleName;
import io.minitable.node.local.Layout;
import io.minitable.node.local.LocalCluster;
import io.minitable.node.local.LocalNode;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** A local cluster, written to through the Java client. */
final class MinitableContender implements Sampler {
    /** The JVM adds to its total of allocations only at a collection. */
    private static final Map<String, Pattern> COUNTS = Map.of(
            "bytes allocated", Pattern.compile("jvm_gc_memory_allocated_bytes_total|jvm_memory_used_bytes.*Eden"),
            "syncs", Pattern.compile("minitable_replication_log_sync_seconds_count"));

    private final LocalCluster cluster;
    private final Target target;
    private final List<Table> tables = new ArrayList<>();
    private final int tablets;
    private final boolean bySite;

    MinitableContender(Path dir, Layout layout, int tablets, boolean bySite) throws IOException {
        this.tablets = tablets;
        this.bySite = bySite;
        cluster = LocalCluster.define(dir, layout);
        target = Target.of(cluster);
    }

    @Override
    public void start(Crawl crawl) throws IOException, SQLException {
        cluster.start();
        try (Connection connection = connect()) {
            Sql.execute(
                    connection,
                    "CREATE TABLE docs (%s) WITH (tablet_splits = '{%s}')"
                            .formatted(Crawl.COLUMNS, String.join(",", crawl.splitKeys(tablets))));
            if (bySite) {
                Sql.execute(connection, "ALTER TABLE docs ADD " + Crawl.SITE_COLUMN);
                Sql.execute(connection, "CALL minitable.create_sample('docs', '1%')");
            }
        }
    }

    @Override
    public Session openSession() {
        // A client of its own, or the client would batch the sessions' writes together.
        MinitableClient client = target.newClient();
        Table table = client.table("docs");
        tables.add(table);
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

    /** Those of the sessions, in the order in which they were opened. */
    List<Table> tables() {
        return tables;
    }

    LocalNode firstTabletServer() {
        return cluster.nodes(RoleName.TABLET).getFirst();
    }

    static Write encode(Table table, Edit edit) {
        Key key = table.key(edit.url());
        return switch (edit) {
            case Edit.Put put -> Write.put(key, Crawl.encode(put.row(), table.schema()));
            case Edit.Update update -> Write.update(key, table.schema().patchOf(Crawl.changes(update.page())));
            case Edit.Delete _ -> Write.erase(key);
        };
    }

    @Override
    public Fingerprint fingerprint() throws SQLException {
        try (Connection connection = connect()) {
            return Fingerprint.of(connection, "docs");
        }
    }

    @Override
    public Map<String, Double> counts() {
        Map<String, Double> counts = new TreeMap<>();
        cluster.nodes().stream()
                .filter(node -> node.slot().role() == RoleName.TABLET)
                .flatMap(node -> node.fetch("/metrics").orElseThrow().lines())
                .forEach(line -> COUNTS.forEach((name, metric) -> {
                    if (metric.matcher(line).lookingAt()) {
                        counts.merge(name, Double.parseDouble(line.substring(line.lastIndexOf(' '))), Double::sum);
                    }
                }));
        return counts;
    }

    Connection connect() throws SQLException {
        Connection connection = target.connect(Duration.ofMinutes(10));
        Sql.execute(connection, "SET minitable.allow_large_scans = on");
        return connection;
    }

    @Override
    public void createSample() throws SQLException {
        try (Connection connection = connect()) {
            Sql.execute(connection, call("create_sample"));
            Sql.awaitRow(connection, "SELECT 1 FROM minitable.samples HAVING bool_and(state = 'ready')");
        }
    }

    @Override
    public void dropSample() throws SQLException {
        try (Connection connection = connect()) {
            Sql.execute(connection, call("drop_sample"));
        }
    }

    private String call(String procedure) {
        return "CALL minitable." + procedure + "('docs', '1%'" + (bySite ? ", by => 'site')" : ")");
    }

    @Override
    public boolean sampleIsExact() throws SQLException {
        try (Connection connection = connect();
                Statement statement = connection.createStatement();
                ResultSet audit = statement.executeQuery(
                        "SELECT min(rows_checked), sum(mismatches) FROM minitable.audit('docs')")) {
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
