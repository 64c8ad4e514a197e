package io.minitable.acceptance.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.minitable.acceptance.TestCluster;
import io.minitable.acceptance.UnderLoad;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup is of one timestamp, whatever happens to the cluster while it is written. */
@UnderLoad
class BackupUnderLoadTest {
    @TempDir
    private static Path folder;

    private static Minio minio;
    private static TestCluster source;
    private static TestCluster target;

    @BeforeAll
    static void start() throws IOException {
        minio = new Minio(Files.createDirectory(folder.resolve("minio")));
        Map<String, String> settings = new HashMap<>(minio.settings());
        settings.put("backup.locations", folder.resolve("backups") + ", " + Minio.BUCKET + "/nightly");
        // So slow that the faults fall within the backup.
        settings.put("backup.bytes_per_second", "32kB");
        settings.put("gateway.backup_part_bytes", "32kB");
        settings.put("controller.balance", "off");
        source = TestCluster.start(4, 1, settings);
        target = TestCluster.start(2, 1, settings);
    }

    @AfterEach
    void dropTables() throws SQLException {
        source.execute("DROP TABLE IF EXISTS docs, doomed CASCADE", "DROP ROLE IF EXISTS ann");
        target.execute("DROP TABLE IF EXISTS docs, doomed CASCADE", "DROP ROLE IF EXISTS ann");
    }

    @AfterAll
    static void stop() throws IOException {
        source.close();
        target.close();
        minio.close();
    }

    @Test
    void aBackupInAFolderEqualsTheHistoryAtItsTimestamp() throws Exception {
        backUpThroughFaultsAndRestore(folder.resolve("backups/monday").toString());
    }

    @Test
    void aBackupInS3EqualsTheHistoryAtItsTimestamp() throws Exception {
        assumeTrue(Minio.isInstalled(), "run .ci/install-minio");
        backUpThroughFaultsAndRestore(Minio.BUCKET + "/nightly/monday");
    }

    private static void backUpThroughFaultsAndRestore(String location) throws Exception {
        source.execute(
                "CREATE TABLE docs (id int PRIMARY KEY, body text) WITH (tablet_splits = '{5000,10000,15000}')",
                "CREATE TABLE doomed (id int PRIMARY KEY, body text)",
                "INSERT INTO doomed SELECT n, repeat('x', 100) FROM generate_series(1, 2000) n",
                "CREATE ROLE ann LOGIN PASSWORD 'hers' CONNECTION LIMIT 3",
                "ALTER ROLE ann SET statement_timeout = '9s'");
        source.createSamples("docs", "10%");
        Churn churn = new Churn(source, "docs");
        long timestamp;
        try (churn) {
            await().atMost(TestCluster.PATIENCE).until(() -> churn.commits() > Churn.KEYS + 1000);
            Future<String> backup = inBackground(() -> source.value("CALL minitable.backup('" + location + "')"));
            awaitRowsWritten();
            disturb(backup);
            timestamp = Long.parseLong(backup.get());
        }
        source.restart();
        assertThat(churn.rowsAt(timestamp)).isNotEqualTo(churn.rowsAt(Long.MAX_VALUE));
        assertThat(assertThrows(SQLException.class, () -> source.execute("CALL minitable.backup('" + location + "')"))
                        .getSQLState())
                .isEqualTo("58P02");

        assertThat(target.value("CALL minitable.restore('" + location + "')")).isEqualTo(Long.toString(timestamp));

        assertThat(target.query("SELECT *, _commit_ts FROM docs ORDER BY id")).isEqualTo(churn.rowsAt(timestamp));
        assertThat(target.value("SELECT count(*) FROM doomed")).isEqualTo("2000");
        assertThat(target.query("SELECT * FROM minitable.users")).contains(List.of("ann", "analyst", "t"));
        assertThat(target.query("SELECT rolconnlimit, rolconfig FROM pg_roles WHERE rolname = 'ann'"))
                .containsExactly(List.of("3", "{statement_timeout=9s}"));
        await().atMost(TestCluster.PATIENCE)
                .untilAsserted(() -> assertThat(target.query("SELECT table_name, rate, state FROM minitable.samples"))
                        .containsExactly(List.of("docs", "10%", "ready")));
        assertThat(target.query("SELECT rows_checked > 1000, mismatches FROM minitable.audit('docs')"))
                .containsExactly(List.of("t", "0"));
    }

    static <T> Future<T> inBackground(Callable<T> work) {
        FutureTask<T> task = new FutureTask<>(work);
        Thread.startVirtualThread(task);
        return task;
    }

    /** Asks the gateway that does not run the backup. */
    private static void awaitRowsWritten() throws SQLException {
        try (Connection other = source.connect(1, "minitable")) {
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> !TestCluster.query(other, "SELECT 1 FROM minitable.backup_jobs WHERE rows > 0")
                            .isEmpty());
        }
    }

    private static void disturb(Future<String> backup) throws SQLException {
        source.execute(
                "ALTER TABLE docs ADD COLUMN late int DEFAULT 7",
                "ALTER TABLE docs RENAME COLUMN id TO number",
                "DROP TABLE doomed",
                "CALL minitable.split_tablet('docs', '7500')",
                "CALL minitable.split_tablet('docs', '7600')",
                "CALL minitable.merge_tablet('docs', '7500')");
        List<String> last = source.query(
                        "SELECT tablet_id, leader, replicas FROM minitable.tablets WHERE table_name = 'docs'")
                .getLast();
        LocalNode spare = source.nodes(RoleName.TABLET).stream()
                .filter(node -> !last.get(2).contains(node.name()))
                .findAny()
                .orElseThrow();
        source.execute("CALL minitable.move_tablet(%s, '%s', '%s')".formatted(last.get(0), last.get(1), spare.name()));
        source.kill(source.node(source.value("SELECT leader FROM minitable.tablets WHERE table_name = 'docs'")));
        assertThat(backup).as("the backup, after the faults").isNotDone();
    }

    @Test
    void viewsAndAlteredColumnsKeepTheirMeaning() throws Exception {
        source.execute(
                "CREATE TABLE pages (id int PRIMARY KEY, junk text, size int, seen timestamptz DEFAULT now())",
                "INSERT INTO pages (id, junk, size) SELECT n, 'junk', 10 * n FROM generate_series(1, 9) n",
                "CREATE VIEW big AS SELECT id, size FROM pages WHERE size > 60",
                "CREATE VIEW total AS SELECT sum(size) AS bytes FROM big",
                "ALTER TABLE pages DROP COLUMN junk",
                "ALTER TABLE pages RENAME COLUMN size TO length",
                "ALTER TABLE pages RENAME TO docs",
                "CALL minitable.backup('" + folder.resolve("backups/views") + "')");
        String restore = "CALL minitable.restore('" + folder.resolve("backups/views") + "')";
        target.execute("CREATE VIEW total AS SELECT 1");
        assertThat(assertThrows(SQLException.class, () -> target.execute(restore))
                        .getSQLState())
                .isEqualTo("42P07");
        target.execute("ALTER VIEW total RENAME TO one", restore);
        String rows = "SELECT * FROM docs ORDER BY id";
        assertThat(target.query(rows)).isEqualTo(source.query(rows));
        target.execute("INSERT INTO docs (id, length) VALUES (10, 100)");
        assertThat(target.value("SELECT count(seen) FROM docs")).isEqualTo("10");
        assertThat(target.query("SELECT * FROM total, one")).containsExactly(List.of("340", "1"));
        assertThat(target.value("SELECT count(*) - count(DISTINCT oid) FROM pg_class"))
                .isEqualTo("0");
        target.execute("DROP VIEW one");
    }

    @Test
    void aCancelledBackupLeavesNoFilesAndCannotBeRestored() throws Exception {
        source.execute(
                "CREATE TABLE docs (id int PRIMARY KEY, body text)",
                "INSERT INTO docs SELECT n, repeat('x', 1000) FROM generate_series(1, 5000) n");
        Path location = folder.resolve("backups/cancelled");
        String restore = "CALL minitable.restore('" + location + "')";
        try (Connection connection = source.connect();
                Statement statement = connection.createStatement()) {
            Future<Boolean> backup = inBackground(() -> statement.execute("CALL minitable.backup('" + location + "')"));
            awaitRowsWritten();
            assertThat((Throwable) assertThrows(SQLException.class, () -> target.execute(restore)))
                    .hasMessageContaining("no finished backup");
            statement.cancel();
            assertThat(assertThrows(ExecutionException.class, backup::get)).hasMessageContaining("canceling statement");
        }
        try (Stream<Path> files = Files.list(location)) {
            assertThat(files).isEmpty();
        }
        assertThat(source.query("SELECT * FROM minitable.backup_jobs")).isEmpty();
    }

    @Test
    void aDrainWaitsForTheBackupThatItsServerHasPinsFor() throws Exception {
        Future<String> backup = startSlowBackup("drained", 3000);
        LocalNode leaving = source.node(
                source.value("SELECT leader FROM minitable.tablets WHERE table_name = 'docs' AND state <> 'sealing'"));
        try {
            Future<Double> pinsAfterDrain = inBackground(() -> {
                source.execute("CALL minitable.drain_node('" + leaving.name() + "')");
                return TestCluster.metric(leaving, "minitable_tablet_pins");
            });
            // Longer than a drain otherwise goes on after its last replica has left.
            await().during(Duration.ofSeconds(8))
                    .atMost(TestCluster.PATIENCE)
                    .until(() -> source.value(
                                    "SELECT replicas FROM minitable.nodes WHERE name = '" + leaving.name() + "'")
                            .equals("0"));
            source.execute("ALTER SYSTEM SET backup.bytes_per_second = '64MB'");
            assertThat(pinsAfterDrain.get()).isZero();
            backup.get();
        } finally {
            source.execute("ALTER SYSTEM RESET backup.bytes_per_second");
            source.execute("CALL minitable.undrain_node('" + leaving.name() + "')");
        }
    }

    @Test
    void aBackupThatLosesAllItsPinsStartsOverAndLeavesOneFolder() throws Exception {
        Future<String> backup = startSlowBackup("restarted", 200);
        source.nodes(RoleName.TABLET).forEach(source::kill);
        source.restart();
        backup.get();

        Path location = folder.resolve("backups/restarted");
        target.execute("CALL minitable.restore('" + location + "')");
        assertThat(target.value("SELECT count(*) FROM docs")).isEqualTo("200");
        try (Stream<Path> files = Files.list(location)) {
            assertThat(files).hasSize(2);
        }
    }

    private static Future<String> startSlowBackup(String name, int rows) throws SQLException {
        source.execute(
                "CREATE TABLE docs (id int PRIMARY KEY, body text)",
                "INSERT INTO docs SELECT n, repeat('x', 1000) FROM generate_series(1, " + rows + ") n");
        Future<String> backup =
                inBackground(() -> source.value("CALL minitable.backup('" + folder.resolve("backups/" + name) + "')"));
        awaitRowsWritten();
        return backup;
    }

    @Test
    void ofTwoBackupsToOnePrefixAtOnceOnlyTheFirstToFinishIsKept() throws Exception {
        assumeTrue(Minio.isInstalled(), "run .ci/install-minio");
        source.execute(
                "CREATE TABLE docs (id int PRIMARY KEY, body text)",
                "INSERT INTO docs SELECT n, repeat('x', 1000) FROM generate_series(1, 250) n");
        target.execute("CREATE TABLE docs (id int PRIMARY KEY)", "INSERT INTO docs VALUES (1)");
        String location = "('" + Minio.BUCKET + "/nightly/contested')";
        Future<String> slow = inBackground(() -> source.value("CALL minitable.backup" + location));
        awaitRowsWritten();
        target.execute("CALL minitable.backup" + location, "DROP TABLE docs");
        assertThat(assertThrows(ExecutionException.class, slow::get)).hasMessageContaining("already a backup");
        target.execute("CALL minitable.restore" + location);
        assertThat(target.query("SELECT * FROM docs")).containsExactly(List.of("1"));
    }

    @Test
    void incrementsInS3StoreOnlyChangesAndEachRestoresExactly() throws Exception {
        assumeTrue(Minio.isInstalled(), "run .ci/install-minio");
        String chain = Minio.BUCKET + "/nightly/increments/";
        String rows = "SELECT *, _commit_ts FROM docs ORDER BY id";
        source.execute(
                "CREATE TABLE docs (id int PRIMARY KEY, body text) WITH (tablet_splits = '{500}')",
                "INSERT INTO docs SELECT n, md5(n::text) FROM generate_series(1, 1000) n");
        long fullBytes = bytesOf("CALL minitable.backup('" + chain + "0')");
        List<List<List<String>>> states = new ArrayList<>(List.of(source.query(rows)));

        for (String change : List.of(
                "UPDATE docs SET body = 'changed' WHERE id % 100 = 0",
                "DELETE FROM docs WHERE id % 200 = 0; INSERT INTO docs VALUES (0, 'new')")) {
            source.execute(change, "CALL minitable.split_tablet('docs', '" + 150 * states.size() + "')");
            assertThat(bytesOf("CALL minitable.backup('%s%d', incremental_from => '%s%d')"
                            .formatted(chain, states.size(), chain, states.size() - 1)))
                    .isLessThan(fullBytes / 10);
            states.add(source.query(rows));
        }

        for (int number = 0; number < states.size(); number++) {
            target.execute(
                    "DROP TABLE IF EXISTS docs",
                    "CALL minitable.verify_backup('" + chain + number + "')",
                    "CALL minitable.restore('" + chain + number + "', 'docs')");
            assertThat(target.query(rows)).isEqualTo(states.get(number));
        }
    }

    private static long bytesOf(String backup) throws SQLException {
        return Long.parseLong(source.query(backup).getFirst().get(3));
    }

    @Test
    void aChainInS3IsDroppedFromItsNewestEnd() throws Exception {
        assumeTrue(Minio.isInstalled(), "run .ci/install-minio");
        String full = "'" + Minio.BUCKET + "/nightly/chain/full'";
        String next = "'" + Minio.BUCKET + "/nightly/chain/next'";
        source.execute(
                "CREATE TABLE docs (id int PRIMARY KEY)",
                "INSERT INTO docs VALUES (1)",
                "CALL minitable.backup(" + full + ")",
                "CALL minitable.backup(" + next + ", incremental_from => " + full + ")");

        assertThatThrownBy(() -> source.execute("CALL minitable.drop_backup(" + full + ")"))
                .hasMessageContaining("is the base of");
        source.execute("CALL minitable.drop_backup(" + next + ")", "CALL minitable.drop_backup(" + full + ")");

        assertThatThrownBy(() -> source.execute("CALL minitable.verify_backup(" + full + ")"))
                .hasMessageContaining("no finished backup");
    }

    @Test
    void aWrongSecretIsReportedWithoutBeingShown() throws Exception {
        assumeTrue(Minio.isInstalled(), "run .ci/install-minio");
        String wrong = "a-wrong-secret";
        minio.giveNodesTheSecret(wrong);
        try {
            await().atMost(TestCluster.PATIENCE)
                    .untilAsserted(() -> assertThat((Throwable) assertThrows(
                                    SQLException.class,
                                    () -> target.execute("CALL minitable.restore('" + Minio.BUCKET + "/nightly/x')")))
                            .hasMessageContaining("403 SignatureDoesNotMatch")
                            .hasMessageNotContaining(wrong));
        } finally {
            minio.giveNodesTheSecret(Minio.SECRET);
        }
        try (Stream<Path> logs = Files.list(target.local().dir().resolve("logs"))) {
            assertThat(logs)
                    .isNotEmpty()
                    .allSatisfy(log -> assertThat(log).content().doesNotContain(wrong, Minio.SECRET));
        }
    }
}
