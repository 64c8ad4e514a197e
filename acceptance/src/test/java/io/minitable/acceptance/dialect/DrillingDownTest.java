package io.minitable.acceptance.dialect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.Resources;
import io.minitable.acceptance.TestCluster;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The queries in {@code drilling.sql} give PostgreSQL's answers on a cluster that refuses to scan any of their large tables. */
class DrillingDownTest {
    private static final String SCANS = "scans: ";

    private static Postgres postgres;
    private static TestCluster cluster;

    @BeforeAll
    static void load() throws IOException, SQLException {
        assumeTrue(Postgres.isInstalled(), "run .ci/install-postgres");
        postgres = new Postgres();
        cluster = TestCluster.start(3, 1, Map.of("gateway.max_scan_tablets", "4", "gateway.free_scan_bytes", "0"));
        try (Pair pair = connect("off");
                Statement reference = pair.expected().createStatement()) {
            // The first has more tablets than are pinned without a guess at its keys.
            Map<String, String> splits = Map.of(
                    "drill_docs (url text PRIMARY KEY, host text GENERATED ALWAYS AS (split_part(url, '/', 1)) STORED, status int, bytes int)",
                    IntStream.range(10, 50).mapToObj(host -> "h" + host + "/2").collect(joining(",")),
                    "drill_links (src text, target varchar(40), PRIMARY KEY (src, target))",
                    "h2,h3,h4,h5,h6,h7,h8",
                    "drill_events (id int PRIMARY KEY)",
                    "-800,-600,-400,400,600,800");
            for (var table : splits.entrySet()) {
                reference.execute("CREATE TABLE " + table.getKey());
                cluster.execute(
                        "CREATE TABLE %s WITH (tablet_splits = '{%s}')".formatted(table.getKey(), table.getValue()));
            }
            pair.run(
                    "CREATE TABLE drill_list (url text, n int)",
                    """
                    INSERT INTO drill_docs (url, status, bytes) SELECT 'h' || i / 40 || coalesce('/' || nullif(i % 40, 0), ''),
                    CASE WHEN i % 7 = 0 THEN 404 ELSE 200 END, i * 7919 % 2003 FROM generate_series(0, 1999) i""",
                    """
                    INSERT INTO drill_links SELECT 'h' || i / 40 || '/' || i % 40, 'h' || (i / 40 + j * j) % 53 || '/' || i * j % 43
                    FROM generate_series(0, 1999) i, generate_series(1, 3) j""",
                    "INSERT INTO drill_events SELECT generate_series(-1000, 1000)",
                    "INSERT INTO drill_list VALUES ('h1/1', 1), ('h35/7', 2), ('h35/7', 3), ('gone/1', 4), (NULL, 5)");
        }
        cluster.createSamples("drill_docs", "10%");
        cluster.createSamples("drill_links", "10%");
    }

    @AfterAll
    static void stop() throws IOException {
        if (postgres != null) {
            postgres.close();
            cluster.close();
        }
    }

    private static Pair connect(String rate) throws SQLException {
        return new Pair(postgres.connect(), cluster.connect(0, rate.equals("off") ? "minitable" : "minitable@" + rate));
    }

    private static List<String> queries(boolean scanning) throws IOException {
        return Resources.readLines(Resources.getResource("dialect/drilling.sql"), UTF_8).stream()
                .filter(line -> !line.isBlank() && !line.startsWith("--") && line.startsWith(SCANS) == scanning)
                .map(line -> line.replace(SCANS, ""))
                .toList();
    }

    @ParameterizedTest
    @ValueSource(strings = {"off", "auto"})
    void fewKeysAreReadExactly(String rate) throws IOException, SQLException {
        try (Pair pair = connect(rate)) {
            assertThat(queries(false)).isNotEmpty().flatMap(pair::differences).isEmpty();
        }
    }

    @Test
    void noRowIsLeftOutThatCouldMatter() throws IOException, SQLException {
        try (Pair pair = connect("off");
                Statement settings = pair.actual().createStatement()) {
            assertThat(queries(true))
                    .allSatisfy(sql ->
                            assertThat(Answer.of(pair.actual(), sql).state()).isEqualTo("54000"));
            settings.execute("SET minitable.allow_large_scans = on");
            assertThat(queries(true)).isNotEmpty().flatMap(pair::differences).isEmpty();
        }
    }

    @Test
    void aBlockThatHasWrittenToTheTablesReadsAsFewKeys() throws IOException, SQLException {
        try (Pair pair = connect("off")) {
            pair.run(
                    "BEGIN",
                    "DELETE FROM drill_docs WHERE url LIKE 'h1/1%' OR url = 'h0'",
                    "UPDATE drill_docs SET status = 500 WHERE host = 'h35' AND bytes > 500",
                    "INSERT INTO drill_docs (url, status, bytes) VALUES ('gone/1', 200, 1), ('h3/new', 404, 2)",
                    "INSERT INTO drill_links VALUES ('h1/2', 'h3/new'), ('h3/new', 'h35/7')",
                    "DELETE FROM drill_events WHERE id IN (-1000, -999, 0, 7)",
                    "INSERT INTO drill_list VALUES ('h3/new', 6)",
                    "SAVEPOINT written");
            List<String> small = new ArrayList<>(queries(false));
            small.add("SELECT id FROM drill_events ORDER BY id LIMIT 3");
            small.add("SELECT count(*) FROM (SELECT FROM drill_docs WHERE status = 200 LIMIT 5) first");

            assertThat(small)
                    .flatMap(sql -> {
                        pair.run("ROLLBACK TO written");
                        return pair.differences(sql);
                    })
                    .isEmpty();
            assertThat(Answer.of(pair.actual(), "SELECT count(*) FROM drill_docs")
                            .state())
                    .isEqualTo("54000");
        }
    }

    /** The list always names a page that exists, in another tablet each time. */
    @Test
    void keysAreLookedUpAtTheTimestampOfTheQuery() throws SQLException {
        cluster.execute(
                "CREATE TABLE drill_moving (id int PRIMARY KEY, url text)",
                "INSERT INTO drill_moving VALUES (1, 'h0/1')");
        var isDone = new AtomicBoolean();
        try (MinitableClient client = cluster.client();
                Connection connection = cluster.connect()) {
            Table moving = client.table("drill_moving");
            CompletableFuture<Void> writes = CompletableFuture.runAsync(() -> {
                for (int host = 0; !isDone.get(); host = (host + 7) % 50) {
                    moving.put(List.of(1, "h" + host + "/1")).join();
                }
            });
            try {
                for (int read = 0; read < 20; read++) {
                    assertThat(TestCluster.query(
                                    connection, "SELECT count(*) FROM drill_moving JOIN drill_docs USING (url)"))
                            .containsExactly(List.of("1"));
                }
            } finally {
                isDone.set(true);
                writes.join();
            }
        }
    }
}
