package io.minitable.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.client.MinitableClient;
import io.minitable.duckdb.Folders;
import io.minitable.node.RoleName;
import io.minitable.node.local.Layout;
import io.minitable.node.local.LocalCluster;
import io.minitable.node.local.LocalNode;
import io.minitable.workload.servers.Sql;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A cluster of real processes for a test, with the means to hurt it. Its logs are kept in {@code target/logs}. */
public final class TestCluster implements AutoCloseable {
    /** Long enough for two loaded cores. It bounds a hang, and says nothing about speed. */
    public static final Duration PATIENCE = Duration.ofMinutes(3);

    /** The project's root folder. */
    public static final Path ROOT = Path.of(System.getProperty("minitable.root"));

    private static TestCluster shared;

    private final PortBlock ports;
    private final List<String> javaOptions;
    private volatile LocalCluster cluster;

    private TestCluster(PortBlock ports, LocalCluster cluster, List<String> javaOptions) {
        this.javaOptions = javaOptions;
        this.ports = ports;
        this.cluster = cluster;
    }

    /** One cluster for all the tests of a class that do it no harm. Give tables names of their own, and never close it. */
    public static synchronized TestCluster shared() {
        if (shared == null) {
            shared = start(3, 2, Map.of());
        }
        return shared;
    }

    static synchronized void closeShared() {
        if (shared != null) {
            shared.close();
            shared = null;
        }
    }

    /** A cluster of the test's own, of up to 30 tablet servers. */
    public static TestCluster start(int tabletServers, int sampleServers, Map<String, String> settings) {
        return start(tabletServers, sampleServers, 0, settings);
    }

    /** The same in so many zones. */
    public static TestCluster start(int tabletServers, int sampleServers, int zones, Map<String, String> settings) {
        return start(tabletServers, sampleServers, zones, settings, List.of());
    }

    /** One tablet server and one sample server, so that no other stands in for them. Every node has a heap of this size. */
    public static TestCluster startWithHeaps(int megabytes, Map<String, String> settings) {
        return start(1, 1, 0, settings, List.of("-Xmx" + megabytes + "m"));
    }

    private static TestCluster start(
            int tabletServers, int sampleServers, int zones, Map<String, String> settings, List<String> javaOptions) {
        try {
            PortBlock ports = PortBlock.reserve();
            Layout layout = new Layout(ports.first(), tabletServers, sampleServers, zones, settings);
            TestCluster started = new TestCluster(
                    ports, LocalCluster.define(Files.createTempDirectory("minitable-test-"), layout), javaOptions);
            Runtime.getRuntime().addShutdownHook(new Thread(started::close));
            started.restart();
            return started;
        } catch (IOException failed) {
            throw new UncheckedIOException(failed);
        }
    }

    public LocalCluster local() {
        return cluster;
    }

    public List<LocalNode> nodes(RoleName role) {
        return cluster.nodes(role);
    }

    public LocalNode node(String name) {
        return cluster.nodes().stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    /** The SQL port of the first gateway. The second's is one higher. */
    public int sqlPort() {
        return cluster.layout().basePort();
    }

    public Connection connect() throws SQLException {
        return connect(0, "minitable");
    }

    public Connection connect(int gateway, String database) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + (sqlPort() + gateway) + "/" + database, "minitable", "");
    }

    public MinitableClient client() {
        return MinitableClient.connect(cluster.layout().controllerAddresses());
    }

    public void execute(String... statements) throws SQLException {
        try (Connection connection = connect()) {
            Sql.execute(connection, statements);
        }
    }

    /** The rows of a query, as text. */
    public List<List<String>> query(String sql) throws SQLException {
        try (Connection connection = connect()) {
            return query(connection, sql);
        }
    }

    public static List<List<String>> query(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            return Results.rows(result);
        }
    }

    /** The first value of a query's first row, as text. */
    public String value(String sql) throws SQLException {
        return query(sql).getFirst().getFirst();
    }

    /** Creates the samples, and waits until all of the table's are ready. */
    public void createSamples(String table, String... rates) throws SQLException {
        for (String rate : rates) {
            execute("CALL minitable.create_sample('%s', '%s')".formatted(table, rate));
        }
        await().atMost(PATIENCE)
                .untilAsserted(() -> assertThat(
                                query("SELECT state FROM minitable.samples WHERE table_name = '%s'".formatted(table)))
                        .containsOnly(List.of("ready")));
    }

    /** Starts the nodes that are down, and waits until all serve. */
    public void restart() throws IOException {
        if (!javaOptions.isEmpty()) {
            for (LocalNode node : cluster.nodes()) {
                node.launch(System.getProperty("java.class.path"), javaOptions);
            }
        }
        cluster.start();
        await().atMost(PATIENCE).until(() -> cluster.nodes().stream().allMatch(LocalNode::isHealthy));
    }

    /** Adds servers, up to these numbers. */
    public void grow(int tabletServers, int sampleServers) throws IOException {
        Layout layout = cluster.layout();
        cluster = LocalCluster.define(
                cluster.dir(),
                new Layout(layout.basePort(), tabletServers, sampleServers, layout.zones(), layout.settings()));
        restart();
    }

    /** As {@code kill -9}. */
    public void kill(LocalNode node) {
        end(node, "KILL");
    }

    /** Shuts the node down cleanly. */
    public void stop(LocalNode node) {
        end(node, "TERM");
    }

    private static void end(LocalNode node, String signal) {
        node.process().ifPresent(process -> {
            node.signal(signal);
            process.onExit().join();
        });
    }

    public void pause(LocalNode node) {
        node.signal("STOP");
    }

    public void resume(LocalNode node) {
        node.signal("CONT");
    }

    /** Kills the node and deletes its data folder. */
    public void wipe(LocalNode node) throws IOException {
        kill(node);
        Folders.delete(node.dataDir());
    }

    /** The sum of the node's metrics whose names start so, or 0 if it does not answer. */
    public static double metric(LocalNode node, String prefix) {
        return node.fetch("/metrics")
                .orElse("")
                .lines()
                .filter(line -> line.startsWith(prefix))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    public static void copyTree(Path from, Path to) throws IOException {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
        }
    }

    @Override
    public synchronized void close() {
        if (!Files.exists(cluster.dir())) {
            return;
        }
        try (ports) {
            cluster.kill();
            Path logs = Files.createDirectories(ROOT.resolve("acceptance/target/logs"));
            copyTree(cluster.dir().resolve("logs"), logs.resolve(cluster.dir().getFileName()));
            Folders.delete(cluster.dir());
        } catch (IOException failed) {
            throw new UncheckedIOException(failed);
        }
    }
}
