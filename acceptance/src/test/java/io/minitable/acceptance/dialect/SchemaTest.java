package io.minitable.acceptance.dialect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.minitable.acceptance.TestCluster;
import io.minitable.node.RoleName;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/**
 * Runs the scripts in {@code resources/schema} on a cluster and on a real PostgreSQL. Each line must have the same outcome on
 * both. Changes go through one gateway, and queries through both that one and the other, which reads 100% samples.
 */
class SchemaTest {
    private static TestCluster cluster;
    private static Postgres postgres;

    private final List<String> differences = new ArrayList<>();
    private Connection reference;
    private Connection source;
    private Connection samples;

    @BeforeAll
    static void start() throws IOException, SQLException {
        assumeTrue(Postgres.isInstalled(), "run .ci/install-postgres");
        postgres = new Postgres();
        cluster = TestCluster.start(3, 2, Map.of());
        cluster.execute("create table marker (id int primary key)");
    }

    @AfterAll
    static void stop() throws IOException {
        try (var _ = postgres;
                var _ = cluster) {
            // Closes whichever of the two was started.
        }
    }

    @BeforeEach
    void connect() throws SQLException {
        reference = postgres.connect();
        source = cluster.connect();
        samples = cluster.connect(1, "minitable");
    }

    @AfterEach
    void disconnect() throws SQLException {
        for (Connection session : List.of(reference, source, samples)) {
            session.close();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"views", "alter", "types", "defaults", "generated", "percentiles", "saved", "functions"})
    void eachLineHasTheSameOutcome(String script) throws Exception {
        try (var file = SchemaTest.class.getResourceAsStream("/schema/" + script + ".sql")) {
            for (String line : new String(file.readAllBytes(), UTF_8).lines().toList()) {
                if (!line.isBlank() && !line.startsWith("--")) {
                    run(line);
                }
            }
        }
        assertThat(differences).isEmpty();
    }

    /** Besides SQL, a line may be one of the commands below. */
    private void run(String line) throws Exception {
        String rest = line.substring(line.indexOf(' ') + 1);
        switch (line.substring(0, line.indexOf(' '))) {
            case "sample:" -> {
                cluster.createSamples(rest, "100%");
                execute(samples, "set minitable.sample = '100%'");
            }
            case "audit:" ->
                assertThat(TestCluster.query(
                                source,
                                "select sum(mismatches), sum(rows_checked) > 0 from minitable.audit('" + rest + "')"))
                        .containsExactly(List.of("0", "t"));
            case "refused:" -> expect(line, "0A000", execute(source, rest));
            case "postgres:" -> expect(line, "00000", execute(reference, rest));
            case "copy:" -> copyBothWays(rest);
            case "select", "with" -> query(line);
            case "scanned:" -> {
                double before = fallbacks();
                query(rest);
                expect(line, before, fallbacks());
            }
            case "set" ->
                List.of(reference, source, samples).forEach(session -> expect(line, "00000", execute(session, line)));
            default -> {
                expect(line, execute(reference, line), execute(source, line));
                String now = TestCluster.query(
                                source,
                                "insert into marker values (1) on conflict (id) do nothing returning _commit_ts")
                        .getFirst()
                        .getFirst();
                execute(source, "delete from marker where id = 1");
                execute(samples, "set minitable.min_watermark = " + now);
            }
        }
    }

    private void query(String sql) {
        Answer expected = Answer.of(reference, sql);
        for (Connection session : List.of(source, samples)) {
            Answer actual = Answer.of(session, sql);
            String place = session.equals(source) ? "on the source: " : "on samples: ";
            if (expected.error() != null && actual.error() != null) {
                expect(place + sql + " " + actual.error(), expected.state(), actual.state());
            } else {
                expected.differenceFrom(actual, sql)
                        .ifPresent(difference -> differences.add("\n" + place + sql + "\n    " + difference));
            }
        }
    }

    /** In each format, each server loads what the other gives, and the rows stay as they were. */
    private void copyBothWays(String table) throws Exception {
        String out = "copy (select * from " + table + " order by 1) to stdout";
        String rows = new String(copyOut(reference, out), UTF_8);
        for (String format : List.of(" (format text)", " (format csv)", " (format binary)")) {
            Map<Connection, byte[]> inputs =
                    Map.of(source, copyOut(reference, out + format), reference, copyOut(source, out + format));
            for (Connection server : List.of(source, reference)) {
                assertThat(execute(server, "delete from " + table)).isEqualTo("00000");
                server.unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn("copy " + table + " from stdin" + format, new ByteArrayInputStream(inputs.get(server)));
                assertThat(copyOut(server, out)).as(format).asString(UTF_8).isEqualTo(rows);
            }
        }
        run("update " + table + " set id = id where false");
    }

    private static byte[] copyOut(Connection connection, String sql) throws IOException, SQLException {
        var bytes = new ByteArrayOutputStream();
        connection.unwrap(PGConnection.class).getCopyAPI().copyOut(sql, bytes);
        return bytes.toByteArray();
    }

    private static double fallbacks() {
        return cluster.nodes(RoleName.SAMPLE).stream()
                .mapToDouble(node -> TestCluster.metric(node, "minitable_sample_fallbacks_total"))
                .sum();
    }

    private void expect(String line, Object expected, Object actual) {
        if (!expected.equals(actual)) {
            differences.add("\n" + line + "\n    expected " + expected + " but got " + actual);
        }
    }

    /** The SQLSTATE, and any rows that were returned. */
    private static String execute(Connection connection, String sql) {
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            return statement.execute(sql)
                    ? Answer.read(statement.getResultSet()).rows().toString()
                    : "00000";
        } catch (SQLException error) {
            return error.getSQLState();
        }
    }
}
