package io.minitable.acceptance.samples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The only sample server has its real files harmed, so every right answer afterwards comes from a rebuild. */
class SampleRepairTest {
    private static final int ROWS = 5_000;
    private static final String AUDIT = "SELECT rows_checked, mismatches FROM minitable.audit('pages')";

    private static TestCluster cluster;
    private static LocalNode sample;

    @BeforeAll
    static void startACluster() {
        cluster = TestCluster.start(3, 1, Map.of());
        sample = cluster.nodes(RoleName.SAMPLE).getFirst();
    }

    @AfterAll
    static void stopTheCluster() {
        cluster.close();
    }

    @BeforeEach
    void fillASample() throws SQLException {
        cluster.execute(
                "CREATE TABLE pages (id bigint PRIMARY KEY, title text)",
                IntStream.range(0, ROWS)
                        .mapToObj(id -> "(%d, 'title %d')".formatted(id, id))
                        .collect(Collectors.joining(",", "INSERT INTO pages VALUES ", "")));
        cluster.createSamples("pages", "100%");
    }

    @AfterEach
    void droppingTheTableFreesTheFiles() throws SQLException {
        cluster.execute("DROP TABLE pages");
        await().atMost(TestCluster.PATIENCE)
                .ignoreExceptions()
                .until(() -> shardFiles().isEmpty());
    }

    @Test
    void anAuditFindsARowThatWasChangedBehindTheServersBackAndRepairsIt() throws Exception {
        cluster.stop(sample);
        assertThat(replaceInFile(shardFiles().getFirst(), "title 17", "forged")).isOne();
        cluster.restart();
        awaitTitle17("forged");

        assertThat(cluster.query(AUDIT)).containsExactly(List.of(String.valueOf(ROWS), "1"));

        assertThat(sample.fetch("/metrics").orElseThrow())
                .containsPattern("minitable_sample_audit_mismatches_total\\S* 1.0");
        awaitRepair();
    }

    @Test
    void aFileThatFailsItsChecksumsIsRebuilt() throws Exception {
        cluster.stop(sample);
        Path file = shardFiles().getFirst();
        byte[] bytes = Files.readAllBytes(file);
        Random random = new Random(1);
        for (int offset = bytes.length / 4; offset < bytes.length; offset += 1_000) {
            bytes[offset] ^= (byte) random.nextInt(1, 256);
        }
        Files.write(file, bytes);
        cluster.restart();

        awaitRepair();
        assertThat(sample.fetch("/metrics").orElseThrow())
                .containsPattern("minitable_sample_store_failures_total\\S* [1-9]");
    }

    @Test
    void aServerWithAnEmptyDiskIsFilledAgain() throws Exception {
        cluster.wipe(sample);
        cluster.restart();

        awaitRepair();
    }

    @Test
    void rowsFromBeforeAndAfterANewColumnAuditCleanAcrossACrash() throws Exception {
        cluster.execute(
                "ALTER TABLE pages ADD COLUMN hits integer DEFAULT 3",
                "UPDATE pages SET hits = hits + 1 WHERE id < 100");
        cluster.kill(sample);
        cluster.restart();

        awaitRepair();
        await().atMost(TestCluster.PATIENCE)
                .ignoreExceptionsInstanceOf(SQLException.class)
                .until(() -> cluster.value("SELECT sum(hits) FROM pages TABLESAMPLE BERNOULLI (100)")
                        .equals(String.valueOf(3 * ROWS + 100)));
    }

    private static void awaitRepair() throws SQLException {
        awaitTitle17("title 17");
        assertThat(cluster.query(AUDIT)).containsExactly(List.of(String.valueOf(ROWS), "0"));
    }

    /** Reads may be refused meanwhile, but one that is answered must be right. */
    private static void awaitTitle17(String expected) {
        String title = await().atMost(TestCluster.PATIENCE)
                .ignoreExceptionsInstanceOf(SQLException.class)
                .until(
                        () -> cluster.value("SELECT title FROM pages TABLESAMPLE BERNOULLI (100) WHERE id = 17"),
                        _ -> true);
        assertThat(title).isEqualTo(expected);
    }

    private static List<Path> shardFiles() throws IOException {
        try (Stream<Path> files = Files.walk(sample.dataDir())) {
            return files.filter(file -> file.endsWith("rows.db")
                            && file.getParent().getParent().endsWith("shards"))
                    .toList();
        }
    }

    /** Goes through DuckDB, so the checksums stay right. Gives the number of values changed. */
    private static int replaceInFile(Path file, String value, String forged) throws SQLException {
        int changed = 0;
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:" + file);
                Statement statement = duckDb.createStatement()) {
            for (List<String> column : TestCluster.query(
                    duckDb,
                    "SELECT table_name, column_name FROM duckdb_columns() WHERE NOT internal AND data_type = 'VARCHAR'")) {
                String name = '"' + column.getLast() + '"';
                changed += statement.executeUpdate("UPDATE %s SET %s = '%s' WHERE %s = '%s'"
                        .formatted(column.getFirst(), name, forged, name, value));
            }
        }
        return changed;
    }
}
