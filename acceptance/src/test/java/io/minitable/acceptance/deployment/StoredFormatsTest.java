package io.minitable.acceptance.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.Program;
import io.minitable.acceptance.TestCluster;
import io.minitable.core.Build;
import io.minitable.protocol.BuildDescription;
import io.minitable.workload.servers.Sql;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens what {@code formats/make-folder} wrote with each release, which it killed, and what {@code stop-folder} made of that. The first release had no backups. A folder's address is part of it, so the ports are fixed. */
class StoredFormatsTest {
    private static final String URL = "jdbc:postgresql://127.0.0.1:9873/minitable";
    private static final String TOTALS =
            "SELECT count(*), sum(price), count(DISTINCT site), max(seen)::date, count(*) FILTER (WHERE note = 'none') FROM kept";

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"format-1", "format-1-stopped"})
    void aFolderOfFormat1OpensWhole(String archive) throws Exception {
        try (Program _ = startOn(archive, "data")) {
            eventually(StoredFormatsTest::assertAllIsThere);
            assertOnlyTheLastStepIsLeft();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "release-2",
                "release-2-stopped",
                "release-3",
                "release-3-stopped",
                "release-4",
                "release-4-stopped",
                "release-4-opened-by-5",
                "release-5",
                "release-5-stopped",
                "release-6",
                "release-6-stopped"
            })
    void aFolderOfALaterReleaseOpensWhole(String release) throws Exception {
        try (Program _ = startOn(release, "data")) {
            eventually(StoredFormatsTest::assertAllIsThere);
            eventually(StoredFormatsTest::assertWhatTheFirstReleaseLacked);
            eventually(() -> assertWhatTheFourthReleaseAdded(release));
            assertOnlyTheLastStepIsLeft();
            assertWhatTheSixthReleaseAdded(release);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"release-2", "release-3", "release-4", "release-5", "release-6"})
    void aBackupOfALaterReleaseIsRestoredWhole(String release) throws Exception {
        try (Program _ = startOn(release, "empty")) {
            eventually(() -> DriverManager.getConnection(URL, "minitable", "").close());
            try (Connection admin = DriverManager.getConnection(URL, "minitable", "")) {
                Sql.execute(admin, "CALL minitable.restore('" + folder.resolve("backup") + "')");
            }
            eventually(StoredFormatsTest::assertAllIsThere);
            eventually(StoredFormatsTest::assertWhatTheFirstReleaseLacked);
            eventually(() -> assertWhatTheFourthReleaseAdded(release));
            assertWhatTheSixthReleaseAdded(release);
        }
    }

    @Test
    void theRegclassLiteralsOfTheFourthReleaseKeepToTheirRelations() throws Exception {
        try (Program _ = startOn("release-4-opened-by-5", "data")) {
            eventually(() -> DriverManager.getConnection(URL, "minitable", "").close());
            assertOnlyTheLastStepIsLeft();
            try (Connection admin = DriverManager.getConnection(URL, "minitable", "")) {
                assertThatThrownBy(() -> Sql.execute(admin, "DROP VIEW sites")).hasMessageContaining("classes");
                assertThatThrownBy(() -> Sql.execute(admin, "DROP TABLE called"))
                        .hasMessageContaining("class_of");
                Sql.execute(admin, "ALTER TABLE named RENAME TO renamed");
                Sql.execute(admin, "ALTER TABLE called RENAME TO recalled");
                Sql.execute(admin, "CREATE TABLE named (id integer)");

                assertThat(TestCluster.query(admin, "SELECT * FROM classes"))
                        .containsExactly(List.of("renamed", "renamed", "recalled", "sites", "named"));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"release-3", "release-4", "release-5"})
    void aNodeStaysOutOfARunningClusterThatIsTooOld(String release) throws Exception {
        unpack(release);
        Program.start(folder, Map.of(), "cp", "-r", "data", "before").awaitExit(0);
        try (ServerSocket controller = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                Program node = Program.minitable(
                        folder,
                        "node",
                        "--roles=tablet",
                        "--name=only",
                        "--join=127.0.0.1:" + controller.getLocalPort(),
                        "--port=9871",
                        "--data-dir=data")) {
            controller.setSoTimeout(Math.toIntExact(TestCluster.PATIENCE.toMillis()));
            try (Socket caller = controller.accept()) {
                caller.getOutputStream().write(helloOf("0.4.0"));

                assertThat(node.awaitExit(1))
                        .contains("runs Minitable 0.4.0", "finish_upgrade('0.6')", "stop every node");
            }
        }
        Program.start(folder, Map.of(), "diff", "-r", "data", "before").awaitExit(0);
    }

    /** The frame in which a node says what it runs. */
    private static byte[] helloOf(String version) {
        byte[] build = BuildDescription.newBuilder().setVersion(version).build().toByteArray();
        int length = 14 + build.length;
        return ByteBuffer.allocate(Integer.BYTES + length)
                .putInt(length)
                .put((byte) 7)
                .put((byte) 7)
                .putInt(0)
                .putLong(0)
                .put(build)
                .array();
    }

    private static void assertOnlyTheLastStepIsLeft() throws SQLException {
        try (Connection admin = DriverManager.getConnection(URL, "minitable", "")) {
            String version = "SELECT cluster_version FROM minitable.nodes";
            assertThat(TestCluster.query(admin, version))
                    .containsExactly(List.of(Build.CURRENT.oldest().toString()));
            Sql.execute(admin, "CALL minitable.finish_upgrade('" + Build.NEWEST + "')");
            assertThat(TestCluster.query(admin, version)).containsExactly(List.of(Build.NEWEST.toString()));
        }
    }

    private void unpack(String archiveName) throws Exception {
        Path archive = TestCluster.ROOT.resolve("acceptance/src/test/resources/formats/" + archiveName + ".tar.gz");
        Program.start(folder, Map.of(), "tar", "xzf", archive.toString()).awaitExit(0);
    }

    private Program startOn(String archiveName, String dataDir) throws Exception {
        unpack(archiveName);
        return Program.minitable(
                folder,
                "node",
                "--roles=controller,tablet,sample,gateway",
                "--name=only",
                "--join=127.0.0.1:9871",
                "--port=9871",
                "--sql-port=9873",
                "--data-dir=" + dataDir,
                "--set=backup.locations=" + folder,
                // Otherwise the small tablets, whose boundary is checked, merge within seconds.
                "--set=controller.merge_patience=1h",
                "--set=controller.tablet_replicas=1");
    }

    private static void eventually(ThrowingRunnable assertion) {
        await().atMost(TestCluster.PATIENCE).ignoreExceptions().untilAsserted(assertion);
    }

    private static void assertWhatTheFirstReleaseLacked() throws SQLException {
        try (Connection bob = DriverManager.getConnection(URL, "bob", "sesame")) {
            for (String table : List.of("typed", "typed TABLESAMPLE BERNOULLI (100)")) {
                assertThat(TestCluster.query(bob, "SELECT headers, tags, lang, seen < now() FROM " + table))
                        .containsExactly(List.of("{\"a\": null, \"b\": [1.50]}", "{x,NULL}", "en ", "t"));
            }
            assertThat(TestCluster.query(bob, "SELECT sum(pages) FROM sites")).containsExactly(List.of("400"));
            assertThat(TestCluster.query(bob, "SELECT id FROM emptied")).containsExactly(List.of("2"));
            assertThat(TestCluster.query(bob, "SELECT 1 FROM pg_roles WHERE rolname = 'eve'"))
                    .isEmpty();
            assertThatThrownBy(() -> Sql.execute(bob, "SELECT * FROM draft")).hasMessageContaining("does not exist");
            assertThatThrownBy(() -> Sql.execute(bob, "DROP VIEW sites")).hasMessageContaining("permission denied");
        }
    }

    private static void assertWhatTheFourthReleaseAdded(String release) throws SQLException {
        if (release.compareTo("release-4") < 0) {
            return;
        }
        try (Connection admin = DriverManager.getConnection(URL, "minitable", "")) {
            Sql.execute(admin, "INSERT INTO hosted (id) VALUES (30) ON CONFLICT DO NOTHING");
            assertThat(TestCluster.query(admin, "SELECT total FROM weights")).containsExactly(List.of("3100"));
            assertThat(TestCluster.query(
                            admin, "SELECT count(DISTINCT host) FROM hosted TABLESAMPLE BERNOULLI (100) BY (host)"))
                    .containsExactly(List.of("4"));
            assertThat(TestCluster.query(admin, "SELECT 1 FROM pg_class WHERE 'ttl=9 days' = ANY (reloptions)"))
                    .hasSize(1);
        }
    }

    /** The commit that was open has written nothing, and frees its keys. The history goes on, and now keeps {@code _commit_ts}. */
    private static void assertWhatTheSixthReleaseAdded(String release) throws SQLException {
        if (release.compareTo("release-6") < 0) {
            return;
        }
        try (Connection admin = DriverManager.getConnection(URL, "minitable", "")) {
            eventually(() -> Sql.execute(admin, "INSERT INTO loading VALUES (1), (100)"));
            assertThat(TestCluster.query(admin, "SELECT count(*) FROM loading")).containsExactly(List.of("2"));

            String seconds = TestCluster.query(
                            admin, "SELECT extract(epoch FROM max(as_of)) + 0.001 FROM minitable.history_times")
                    .getFirst()
                    .getFirst();
            Sql.execute(
                    admin,
                    "ALTER TABLE pages ADD COLUMN lang text DEFAULT 'en'",
                    "ALTER TABLE pages ADD COLUMN size int",
                    "UPDATE pages SET status = 404, size = 1",
                    "CALL minitable.stop_history('pages')",
                    "CALL minitable.keep_history('pages', '100%', '" + seconds + " seconds', '36500 days')");
            String trend =
                    "SELECT status, lang, count(*), sum(size) FROM pages_history GROUP BY as_of, 1, 2 ORDER BY as_of";
            eventually(() -> assertThat(TestCluster.query(admin, trend))
                    .containsExactly(Arrays.asList("200", "en", "100", null), List.of("404", "en", "100", "100")));

            String unchanged =
                    "SELECT count(*) FROM pages_history past JOIN pages USING (id) WHERE past._commit_ts = pages._commit_ts";
            assertThatThrownBy(() -> Sql.execute(admin, unchanged)).hasMessageContaining("did not keep _commit_ts");
            assertThat(TestCluster.query(admin, unchanged + " AND as_of = (SELECT max(as_of) FROM pages_history)"))
                    .containsExactly(List.of("100"));
        }
    }

    private static void assertAllIsThere() throws SQLException {
        try (Connection ada = DriverManager.getConnection(URL, "ada", "sesame")) {
            List<String> totals = List.of("400", "20050.00", "3", "2027-01-01", "399");
            assertThat(TestCluster.query(ada, TOTALS)).containsExactly(totals);
            assertThat(TestCluster.query(ada, TOTALS + " TABLESAMPLE BERNOULLI (100)"))
                    .containsExactly(totals);
            assertThat(TestCluster.query(
                            ada, "SELECT rate FROM minitable.samples WHERE state = 'ready' AND table_name = 'kept'"))
                    .hasSize(2);
            assertThat(TestCluster.query(ada, "SELECT 1 FROM minitable.tablets WHERE table_name = 'kept'"))
                    .hasSize(2);
        }
    }
}
