package io.minitable.acceptance.backup;

import static io.minitable.acceptance.backup.BackupUnderLoadTest.inBackground;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import io.minitable.acceptance.TestCluster;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalNode;
import io.minitable.protocol.BackupManifest;
import io.minitable.protocol.BackupTable;
import io.minitable.tablet.backup.ManifestFormat;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A restore brings back all of a table or nothing. Each test has a cluster with no tables, and its own copy of one backup. */
class RestoreTest {
    private static final String ROWS = "SELECT *, _commit_ts FROM docs ORDER BY id";

    @TempDir
    private static Path folder;

    private static TestCluster cluster;
    private static List<List<String>> rows;

    private Path backup;
    private Future<Boolean> running;

    @BeforeAll
    static void backUp() throws SQLException {
        cluster = TestCluster.start(
                3, 1, Map.of("backup.locations", folder.toString(), "gateway.backup_part_bytes", "32kB"));
        cluster.execute(
                "CREATE TABLE docs (id int PRIMARY KEY, body text NOT NULL)",
                "INSERT INTO docs SELECT n, md5(n::text) FROM generate_series(1, 5000) n",
                "ALTER TABLE docs ADD COLUMN status int DEFAULT 200",
                "ALTER TABLE docs ADD COLUMN bucket int GENERATED ALWAYS AS (id / 100) STORED",
                "CREATE TABLE \"No Rows\" (id int PRIMARY KEY)",
                "CALL minitable.create_sample('docs', '10%')",
                "CALL minitable.create_sample('docs', '50%', by => 'bucket')");
        rows = cluster.query(ROWS);
        cluster.execute("CALL minitable.backup('" + folder.resolve("original") + "')", "DROP TABLE docs, \"No Rows\"");
    }

    @BeforeEach
    void copyTheBackup() throws IOException {
        backup = Files.createTempDirectory(folder, "copy").resolve("backup");
        TestCluster.copyTree(folder.resolve("original"), backup);
    }

    @AfterEach
    void dropTables() throws SQLException {
        cluster.execute("DROP TABLE IF EXISTS docs, \"No Rows\", other, earlier");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    private String restore() {
        return "CALL minitable.restore('" + backup + "')";
    }

    private String restore(String table) {
        return "CALL minitable.restore('%s', table_name => '%s')".formatted(backup, table);
    }

    private static void refuses(String sqlState, String sql) {
        SQLException error = assertThrows(SQLException.class, () -> cluster.execute(sql));
        assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo(sqlState);
    }

    private static List<String> tables() throws SQLException {
        return cluster.query("SELECT tablename FROM pg_tables WHERE schemaname = 'public'").stream()
                .map(List::getFirst)
                .toList();
    }

    @Test
    void aRestoredTableKeepsItsExpiryAndACopyHasNone() throws Exception {
        backup = folder.resolve("expiring");
        cluster.execute(
                "CREATE TABLE other (id int PRIMARY KEY, day date) WITH (ttl_column = 'day', ttl = '9 days', ttl_every = '1 s')",
                "INSERT INTO other VALUES (1, current_date)",
                "CALL minitable.backup('" + backup + "')",
                "DROP TABLE other",
                restore(),
                "CALL minitable.restore('" + backup + "', table_name => 'other', new_name => 'earlier')",
                "INSERT INTO other VALUES (2, current_date - 10)");

        assertThat(cluster.query("SELECT relname FROM pg_class WHERE reloptions IS NOT NULL"))
                .containsExactly(List.of("other"));
        await().atMost(TestCluster.PATIENCE)
                .until(() -> cluster.value("SELECT sum(id) FROM other").equals("1"));
    }

    @Test
    void aDroppedTableIsRestoredByNameBesideOthers() throws Exception {
        cluster.execute("CREATE TABLE other (id int PRIMARY KEY)");
        refuses("55000", restore());
        refuses("42P01", restore("other"));
        cluster.execute(restore("docs"));
        assertThat(tables()).containsExactlyInAnyOrder("docs", "other");
        assertThat(cluster.query(ROWS)).isEqualTo(rows);
        assertThat(cluster.query("SELECT table_name, rate, coalesce(sampled_by, '') FROM minitable.samples"))
                .containsExactly(List.of("docs", "10%", ""), List.of("docs", "50%", "bucket"));
        cluster.execute("CALL minitable.create_sample('docs', '50%', by => 'bucket', wait => true)");
        assertThat(cluster.query(
                        "SELECT DISTINCT count(*) FROM docs TABLESAMPLE BERNOULLI (50) BY (bucket) GROUP BY bucket"))
                .containsExactly(List.of("100"));
        assertThat(cluster.query("SELECT table_name FROM minitable.tablets WHERE state <> 'sealing'"))
                .containsOnly(List.of("docs"), List.of("other"));
        refuses("42P07", restore("docs"));
        refuses("23502", "INSERT INTO docs (id) VALUES (0)");
        cluster.execute(restore("public.\"No Rows\""));
        assertThat(cluster.value("SELECT count(*) FROM \"No Rows\"")).isEqualTo("0");
    }

    @Test
    void aFileThatIsChangedCutShortOrMissingIsRefusedAndLeavesNoTable() throws Exception {
        Path manifest = backup.resolve("manifest");
        for (Path file : List.of(StalledPart.anyIn(backup), manifest)) {
            byte[] whole = Files.readAllBytes(file);
            byte[] changed = whole.clone();
            changed[whole.length / 2] ^= 1;
            for (byte[] content : List.of(changed, Arrays.copyOf(whole, whole.length - 1), new byte[0])) {
                Files.write(file, content);
                refuses("XX001", restore());
                refuses("XX001", "CALL minitable.verify_backup('" + backup + "')");
                assertThat(tables()).isEmpty();
            }
            Files.delete(file);
            refuses(file.equals(manifest) ? "58P01" : "XX001", restore());
            assertThat(tables()).isEmpty();
            Files.write(file, whole);
        }
        cluster.execute(restore());
        assertThat(cluster.query(ROWS)).isEqualTo(rows);
    }

    /** Starts a restore in which one server finds a pipe in the place of a part, and waits until the result is closed. */
    private OutputStream stallRestore(Statement statement) throws Exception {
        return stall(statement, restore());
    }

    private OutputStream stall(Statement statement, String restore) throws Exception {
        var part = new StalledPart(backup);
        running = inBackground(() -> statement.execute(restore));
        return part.awaitReader();
    }

    @Test
    void aBlockThatBeganDuringARestoreNeverReadsHalfItsTable() throws Exception {
        cluster.execute("CREATE TABLE other (id int PRIMARY KEY)");
        try (Connection connection = cluster.connect(1, "minitable");
                Connection block = cluster.connect()) {
            block.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
            block.setAutoCommit(false);
            try (OutputStream _ = stall(connection.createStatement(), restore("docs"))) {
                TestCluster.query(block, "SELECT count(*) FROM other");
                // Another gateway then goes on with the job, and finds the real part.
                cluster.kill(cluster.node("gateway-2"));
            }
            cluster.restart();
            awaitValue("done", "SELECT max(state) FROM minitable.backup_history WHERE location = '" + backup + "'");

            assertThat(assertThrows(SQLException.class, () -> TestCluster.query(block, "SELECT count(*) FROM docs"))
                            .getSQLState())
                    .isEqualTo("40001");
        }
    }

    @Test
    void aWholeRestoreGivesUsersTheirTablesViewsAndFunctionsBack() throws Exception {
        backup = folder.resolve("owned");
        cluster.execute("CREATE ROLE ada", "GRANT CREATE ON SCHEMA public TO ada");
        asAda("CREATE TABLE other (id int); CREATE VIEW hers AS SELECT 1; CREATE FUNCTION one() RETURNS int RETURN 1");
        String drops = "DROP TABLE other; DROP VIEW hers; DROP FUNCTION one";
        cluster.execute("CALL minitable.backup('" + backup + "')", drops, "DROP ROLE ada", restore());
        try {
            asAda(drops);
            assertThat(tables()).isEmpty();
            cluster.execute(restore("other"));
            asAda("DROP TABLE other");
        } finally {
            cluster.execute("DROP ROLE ada", "DROP VIEW IF EXISTS hers", "DROP FUNCTION IF EXISTS one");
        }
    }

    private static void asAda(String sql) throws SQLException {
        try (Connection ada = DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + cluster.sqlPort() + "/minitable", "ada", "")) {
            ada.createStatement().execute(sql);
        }
    }

    @Test
    void aCancelledRestoreLeavesNoTable() throws Exception {
        try (Connection connection = cluster.connect();
                Statement statement = connection.createStatement();
                OutputStream _ = stallRestore(statement)) {
            refuses("42P01", "SELECT * FROM docs");
            statement.cancel();
            assertThat(assertThrows(ExecutionException.class, running::get))
                    .hasMessageContaining("canceling statement");
        }
        assertThat(tables()).isEmpty();
    }

    @Test
    void aRestoreWhoseGatewayDiesIsFinishedByAnotherAndHasNoTableUnderItsNameUntilThen() throws Exception {
        try (Connection connection = cluster.connect(1, "minitable");
                OutputStream _ = stallRestore(connection.createStatement())) {
            assertThat(tables()).hasSize(2).allMatch(name -> name.startsWith("unfinished_restore_"));
            assertThat(cluster.query("CALL minitable.backup('" + backup + "-again')")
                            .getFirst()
                            .get(1))
                    .as("tables in a backup")
                    .isEqualTo("0");
            refuses("55006", "CALL minitable.drop_backup('" + backup + "')");
            cluster.kill(cluster.node("gateway-2"));
            assertThrows(ExecutionException.class, running::get);
        }

        awaitValue("done", "SELECT max(state) FROM minitable.backup_history WHERE location = '" + backup + "'");
        cluster.restart();
        assertThat(tables()).containsExactlyInAnyOrder("docs", "No Rows");
        assertThat(cluster.query(ROWS)).isEqualTo(rows);
    }

    @Test
    void aRestoreDropsWhatAnEarlierOneCouldNotCleanUp() throws Exception {
        try (Connection connection = cluster.connect();
                OutputStream _ = stall(connection.createStatement(), restore("docs"))) {
            // Its job cleans up only the tables that bear its own number.
            cluster.execute(
                    "ALTER TABLE " + tables().getFirst() + " RENAME TO unfinished_restore_left",
                    "CALL minitable.cancel_backup('" + backup + "')");
        }
        assertThat(tables()).containsExactly("unfinished_restore_left");

        try (Connection connection = cluster.connect();
                Statement statement = connection.createStatement()) {
            statement.execute(restore());
            assertThat(Lists.newArrayList(statement.getWarnings()))
                    .anyMatch(notice -> notice.getMessage().contains("dropping unfinished_restore_left"));
        }

        assertThat(tables()).containsExactlyInAnyOrder("docs", "No Rows");
        assertThat(cluster.query(ROWS)).isEqualTo(rows);
    }

    @Test
    void chosenBoundariesStayPinnedAndNoOthersAre() throws Exception {
        backup = backup.resolveSibling("pinned");
        Path again = backup.resolveSibling("again");
        cluster.execute(
                "CREATE TABLE other (id int PRIMARY KEY, body text) WITH (tablet_splits = '{10}', shard_splits = '{20}')",
                "INSERT INTO other SELECT n, md5(n::text) FROM generate_series(1, 5000) n",
                "CALL minitable.split_tablet('other', '30')",
                "CALL minitable.backup('" + backup + "')",
                "DROP TABLE other",
                restore(),
                "CALL minitable.backup('" + again + "')");
        BackupTable before = editManifest(_ -> {}).getTables(0);
        backup = again;
        BackupTable after = editManifest(_ -> {}).getTables(0);

        assertThat(after.getPinnedTabletKeysList()).hasSize(2).isEqualTo(before.getPinnedTabletKeysList());
        assertThat(after.getPinnedShardKeysList()).hasSize(1).isEqualTo(before.getPinnedShardKeysList());
    }

    private static void awaitValue(String expected, String query) {
        await().atMost(TestCluster.PATIENCE)
                .untilAsserted(() -> assertThat(cluster.value(query)).isEqualTo(expected));
    }

    @Test
    void anUnfinishedTableThatAnAdminRenamesIsKeptAndBackedUpAndItsRestoreFails() throws Exception {
        try (Connection connection = cluster.connect();
                OutputStream _ = stallRestore(connection.createStatement())) {
            cluster.execute(
                    "ALTER TABLE " + tables().getFirst() + " RENAME TO other",
                    "CALL minitable.cancel_backup('" + backup + "')");
            assertThat(assertThrows(ExecutionException.class, running::get)).hasMessageContaining("cancelled");
        }

        assertThat(tables()).containsExactly("other");
        assertThat(cluster.query("CALL minitable.backup('" + backup + "-again')")
                        .getFirst()
                        .get(1))
                .isEqualTo("1");
        refuses("55000", restore());
        refuses("42704", "CALL minitable.cancel_backup('" + backup + "')");
    }

    @Test
    void aTableIsRestoredUnderAnotherNameBesideItself() throws Exception {
        String asOther = "CALL minitable.restore('" + backup + "', table_name => 'docs', new_name => 'Other')";
        cluster.execute(restore(), "DELETE FROM docs WHERE id > 1", asOther);

        assertThat(cluster.query(ROWS.replace("docs", "other"))).isEqualTo(rows);
        assertThat(cluster.query(ROWS)).containsExactly(rows.getFirst());
        refuses("42P07", asOther);
        refuses("22023", asOther.replace("table_name => 'docs',", ""));
    }

    @Test
    void afterOnePercentOfScatteredChangesAnIncrementStoresUnderFivePercent() throws Exception {
        Path full = backup.resolveSibling("full");
        Path next = backup.resolveSibling("next");
        cluster.execute(
                "CREATE TABLE docs (id int PRIMARY KEY, body text) WITH (tablet_splits = '{20000,40000}')",
                "INSERT INTO docs SELECT n, md5(n::text) || md5((-n)::text) FROM generate_series(2, 60000, 2) n",
                "CALL minitable.backup('" + full + "')",
                "UPDATE docs SET body = md5(body) || md5(id::text) WHERE id % 600 = 0",
                "DELETE FROM docs WHERE id % 600 = 200",
                "INSERT INTO docs SELECT id + 1, body FROM docs WHERE id % 600 = 400",
                "CALL minitable.split_tablet('docs', '10000')",
                "CALL minitable.merge_tablet('docs', '40000')",
                "ALTER TABLE docs ADD COLUMN status int DEFAULT 200",
                "ALTER TABLE docs RENAME TO other",
                "CALL minitable.backup('%s', incremental_from => '%s/')".formatted(next, full),
                "CALL minitable.restore('" + next + "', 'other', 'docs')");

        assertThat(bytesIn(next)).isLessThan(bytesIn(full) / 20);
        assertThat(cluster.query(ROWS)).isEqualTo(cluster.query(ROWS.replace("docs", "other")));
        assertThat(cluster.query("CALL minitable.verify_backup('" + next + "')")
                        .getFirst()
                        .get(2))
                .isEqualTo("30000");
        refuses("2BP01", "CALL minitable.drop_backup('" + full + "')");
        cluster.execute("CALL minitable.drop_backup('" + next + "')", "CALL minitable.drop_backup('" + full + "')");
        assertThat(List.of(full, next)).noneMatch(Files::exists);
        refuses("58P01", "CALL minitable.backup('%s', incremental_from => '%s')".formatted(next, full));
    }

    @Test
    void anIncrementThatIsRemovedByHandHoldsItsBaseUntilItIsDroppedToo() throws Exception {
        Path full = backup.resolveSibling("full");
        Path next = backup.resolveSibling("next");
        cluster.execute(
                restore(),
                "CALL minitable.backup('" + full + "')",
                "CALL minitable.backup('%s', incremental_from => '%s')".formatted(next, full));
        MoreFiles.deleteRecursively(next, RecursiveDeleteOption.ALLOW_INSECURE);

        refuses("2BP01", "CALL minitable.drop_backup('" + full + "')");
        cluster.execute("CALL minitable.drop_backup('" + next + "')", "CALL minitable.drop_backup('" + full + "')");

        assertThat(full).doesNotExist();
    }

    private static long bytesIn(Path location) throws IOException {
        try (Stream<Path> files = Files.walk(location)) {
            return files.filter(Files::isRegularFile)
                    .mapToLong(file -> file.toFile().length())
                    .sum();
        }
    }

    @Test
    void aScheduleRaisesAlertsWhileItFailsAndThenTakesChainsAndExpiresOnlyItsOwn() throws Exception {
        Path shelf = Files.writeString(backup.resolveSibling("shelf"), "a file in the place of the folder");
        String history = " FROM minitable.backup_history WHERE kind = 'backup' AND schedule = '" + shelf + "'";
        refuses("22023", "CALL minitable.schedule_backup('" + shelf + "', '1 day', full_every => '1 hour')");
        cluster.execute(
                restore(),
                "CALL minitable.schedule_backup('" + shelf + "', every => '1 s', keep => '1 s', full_every => '3 s')");
        try {
            assertThat(cluster.query("SELECT every, keep, full_every FROM minitable.backup_schedules"))
                    .containsExactly(List.of("00:00:01", "00:00:01", "00:00:03"));
            awaitValue("t", "SELECT bool_or(detail LIKE '58030%')" + history);
            for (String gauge : List.of("failed", "missing")) {
                await().atMost(TestCluster.PATIENCE)
                        .until(() -> cluster.nodes(RoleName.CONTROLLER).stream()
                                .anyMatch(node -> TestCluster.metric(node, "minitable_control_backups_" + gauge) > 0));
            }
            Files.delete(shelf);
            cluster.execute("CALL minitable.backup('" + shelf.resolve("by-hand") + "')");
            awaitValue("t", "SELECT bool_or(state = 'dropped' AND incremental_from IS NULL)" + history);
        } finally {
            cluster.execute("CALL minitable.unschedule_backup('" + shelf + "')");
            awaitValue("0", "SELECT count(*) FROM minitable.backup_jobs");
        }

        List<String> kept =
                cluster.query("SELECT location" + history + " AND state = 'done' ORDER BY started_at").stream()
                        .map(List::getFirst)
                        .toList();
        try (Stream<Path> found = Files.list(shelf)) {
            assertThat(found.map(Path::toString))
                    .containsAll(kept)
                    .hasSize(kept.size() + 1)
                    .allSatisfy(location -> cluster.execute("CALL minitable.verify_backup('" + location + "')"));
        }
        cluster.execute("CALL minitable.restore('" + kept.getLast() + "', 'docs', 'other')");
        assertThat(cluster.query(ROWS.replace("docs", "other"))).isEqualTo(rows);
    }

    @ParameterizedTest
    @CsvSource({"1 month, 31", "1 year, 366", "1 year 2 months 3 days, 431", "100 years, 36600"})
    void backupsAreKeptForTheLongestThatTheirMonthsCanLast(String keep, int days) throws Exception {
        Path shelf = backup.resolveSibling("yearly");
        cluster.execute("CALL minitable.schedule_backup('%s', '30 days', keep => '%s', starting => '2900-01-01')"
                .formatted(shelf, keep));
        try {
            assertThat(cluster.value("SELECT keep = interval '" + days + " days' FROM minitable.backup_schedules"))
                    .isEqualTo("t");
        } finally {
            cluster.execute("CALL minitable.unschedule_backup('" + shelf + "')");
        }
    }

    @Test
    void aRestoreSurvivesTheServerThatIsLoadingAPart() throws Exception {
        try (Connection connection = cluster.connect();
                OutputStream _ = stallRestore(connection.createStatement())) {
            cluster.kill(await().atMost(TestCluster.PATIENCE)
                    .ignoreExceptions()
                    .until(this::serverAtThePipe, server -> true));
            running.get();
        }
        assertThat(cluster.query(ROWS)).isEqualTo(rows);
        cluster.restart();
    }

    private LocalNode serverAtThePipe() throws IOException {
        for (LocalNode node : cluster.nodes(RoleName.TABLET)) {
            try (Stream<Path> open =
                    Files.list(Path.of("/proc/" + node.process().orElseThrow().pid(), "fd"))) {
                for (Path descriptor : open.toList()) {
                    if (Files.readSymbolicLink(descriptor).toString().endsWith(".zst (deleted)")) {
                        return node;
                    }
                }
            }
        }
        throw new IOException("no server has the pipe open");
    }

    private BackupManifest editManifest(Consumer<BackupManifest.Builder> change) throws IOException {
        Path file = backup.resolve("manifest");
        BackupManifest.Builder manifest =
                ManifestFormat.decode(
                        ByteString.copyFrom(Files.readAllBytes(file)), BackupManifest.parser(), "manifest")
                        .toBuilder();
        change.accept(manifest);
        Files.write(file, ManifestFormat.encode(manifest.build()).toByteArray());
        return manifest.build();
    }

    @Test
    void aBackupOfALaterReleaseIsRefused() throws Exception {
        editManifest(manifest ->
                manifest.getCatalogBuilder().getClusterVersionBuilder().setActive(999_000));
        refuses("0A000", restore());
        assertThat(tables()).isEmpty();
    }

    @Test
    void timeDoesNotGoBackAfterABackupFromAClockThatWasAhead() throws Exception {
        long ahead = editManifest(
                        manifest -> manifest.setTimestamp(manifest.getTimestamp() + TimeUnit.HOURS.toMicros(3)))
                .getTimestamp();

        cluster.execute(restore(), "INSERT INTO \"No Rows\" VALUES (1)");
        assertThat(cluster.query(ROWS)).isEqualTo(rows);
        assertThat(Long.parseLong(cluster.value("SELECT _commit_ts FROM \"No Rows\"")))
                .isGreaterThan(ahead);
    }

    @Test
    void onlyAnAdminMayCallAndOnlyUnderTheAllowedLocations() throws Exception {
        cluster.execute("CREATE ROLE wes LOGIN", "GRANT writer TO wes");
        try (Connection writer = DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + cluster.sqlPort() + "/minitable", "wes", "")) {
            for (String call : List.of(restore(), "CALL minitable.backup('" + folder.resolve("his") + "')")) {
                assertThat((Throwable) assertThrows(SQLException.class, () -> TestCluster.query(writer, call)))
                        .hasMessageContaining("permission denied");
            }
            assertThat(
                            TestCluster.query(
                                    writer,
                                    "SELECT DISTINCT coalesce(location, incremental_from, schedule, detail, 'hidden') FROM minitable.backup_history"))
                    .containsExactly(List.of("hidden"));
        }
        refuses("42501", "CALL minitable.backup('" + folder + "-beside')");
        refuses("42501", "CALL minitable.restore('" + folder + "-beside')");
        refuses("22023", "CALL minitable.backup('" + folder + "/../beside')");
        refuses("58P02", "CALL minitable.backup('" + backup + "')");
    }
}
