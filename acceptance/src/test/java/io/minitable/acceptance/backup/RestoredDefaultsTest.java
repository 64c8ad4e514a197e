package io.minitable.acceptance.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.minitable.acceptance.TestCluster;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test has an empty cluster, and a backup of an admin's table whose default calls an admin's function. */
class RestoredDefaultsTest {
    private static final String ALONE = ", table_name => 't'";
    private static final String INSERT = "INSERT INTO t (k) VALUES (1) RETURNING v";

    @TempDir
    private static Path folder;

    @AutoClose
    private static TestCluster cluster;

    private Path backup;

    @BeforeAll
    static void start() throws SQLException {
        cluster = TestCluster.start(
                1, 1, Map.of("backup.locations", folder.toString(), "controller.tablet_replicas", "1"));
        cluster.execute("CREATE USER ann", "GRANT CREATE ON SCHEMA public TO ann");
    }

    @BeforeEach
    void backUp() throws Exception {
        backup = Files.createTempDirectory(folder, "backup");
        cluster.execute(
                "CREATE FUNCTION cents() RETURNS int RETURN 100",
                "CREATE FUNCTION price(x bigint) RETURNS bigint RETURN x * cents()",
                "CREATE FUNCTION unused() RETURNS int RETURN 0",
                "CREATE TABLE t (k int PRIMARY KEY, v int DEFAULT price(1))",
                "INSERT INTO t VALUES (0, 0)",
                "CALL minitable.backup('" + backup + "')");
        dropAll();
    }

    @AfterEach
    void dropAll() throws SQLException {
        cluster.execute(
                "DROP TABLE IF EXISTS t, other",
                "DROP FUNCTION IF EXISTS price(int)",
                "DROP FUNCTION IF EXISTS price(bigint)",
                "DROP FUNCTION IF EXISTS price(float8)",
                "DROP FUNCTION IF EXISTS cents",
                "DROP FUNCTION IF EXISTS unused");
    }

    private void restore(String arguments) throws SQLException {
        cluster.execute("CALL minitable.restore('" + backup + "'" + arguments + ")");
    }

    private static void defineAsAnn(String function) throws SQLException {
        try (Connection ann = DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + cluster.sqlPort() + "/minitable", "ann", "")) {
            ann.createStatement().execute("CREATE FUNCTION " + function + " RETURNS int RETURN -1");
        }
    }

    private static void refuses(String sqlState, Executable step) {
        SQLException error = assertThrows(SQLException.class, step);
        assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo(sqlState);
    }

    @Test
    void aTableBringsOnlyTheFunctionsThatItsDefaultsNeed() throws Exception {
        restore(ALONE);

        refuses("42723", () -> defineAsAnn("price(x bigint)"));
        assertThat(cluster.value(INSERT)).isEqualTo("100");
        refuses("42883", () -> cluster.execute("SELECT unused()"));
    }

    @Test
    void anAdminsPresentFunctionStays() throws Exception {
        cluster.execute("CREATE FUNCTION price(x bigint) RETURNS bigint RETURN 7");

        restore(ALONE);

        assertThat(cluster.value(INSERT)).isEqualTo("7");
        refuses("42883", () -> cluster.execute("SELECT cents()"));
    }

    @ParameterizedTest
    @CsvSource({"price(x bigint), true", "price(x int), true", "cents(), true", "price(x int), false"})
    void aStrangersFunctionTakesNoCall(String function, boolean alone) throws Exception {
        defineAsAnn(function);

        refuses("42723", () -> restore(alone ? ALONE : ""));

        assertThat(cluster.query("SELECT 1 FROM pg_tables WHERE schemaname = 'public'"))
                .isEmpty();
    }

    @Test
    void norCanOneBeMadeWhileTheRowsAreLoaded() throws Exception {
        var part = new StalledPart(backup);
        restore(", wait => false");

        try (OutputStream _ = part.awaitReader()) {
            refuses("42501", () -> defineAsAnn("price(x int)"));
        } finally {
            awaitNoJobs();
        }
    }

    private static void awaitNoJobs() {
        await().atMost(TestCluster.PATIENCE)
                .until(() ->
                        cluster.query("SELECT 1 FROM minitable.backup_jobs").isEmpty());
    }

    @Test
    void aRestoredFunctionTakesNoCallOfAPresentDefault() throws Exception {
        cluster.execute(
                "CREATE FUNCTION price(x float8) RETURNS int RETURN 7",
                "CREATE TABLE other (k int PRIMARY KEY, v int DEFAULT price(1::bigint))");

        restore(ALONE);

        assertThat(cluster.value("INSERT INTO other (k) VALUES (1) RETURNING v"))
                .isEqualTo("7");
    }

    @Test
    void norOfAStatement() throws Exception {
        cluster.execute("CREATE FUNCTION price(x float8) RETURNS int RETURN 7");

        restore(ALONE);

        assertThat(cluster.value("SELECT price(1::bigint)")).isEqualTo("7");
        assertThat(cluster.value(INSERT)).isEqualTo("7");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aUsersFunctionIsNotRestoredBesideAnAdminsOverload(boolean isMadeDuringTheLoad) throws Exception {
        backup = Files.createTempDirectory(folder, "backup");
        defineAsAnn("price(x int)");
        cluster.execute(
                "CREATE TABLE t (k int PRIMARY KEY)",
                "INSERT INTO t VALUES (0)",
                "CALL minitable.backup('" + backup + "')");
        dropAll();
        String overload = "CREATE FUNCTION price(x bigint) RETURNS int RETURN 7";

        if (isMadeDuringTheLoad) {
            var part = new StalledPart(backup);
            restore(", wait => false");
            try (OutputStream pipe = part.awaitReader()) {
                cluster.execute(overload);
                Files.copy(StalledPart.anyIn(backup), pipe);
            } finally {
                awaitNoJobs();
            }
        } else {
            cluster.execute(overload);
            refuses("42723", () -> restore(""));
        }

        assertThat(cluster.value("SELECT price(1)")).isEqualTo("7");
    }

    @ParameterizedTest
    @ValueSource(strings = {"price(1)", "price(length(current_user))"})
    void anOverloadThatStoodBesideADefaultsFunctionDoesNotStandInForIt(String call) throws Exception {
        backup = Files.createTempDirectory(folder, "backup");
        cluster.execute(
                "CREATE FUNCTION price(x int) RETURNS int RETURN 1",
                "CREATE FUNCTION price(x float8) RETURNS int RETURN 2",
                "CREATE TABLE t (k int PRIMARY KEY, v int DEFAULT " + call + ")",
                "CALL minitable.backup('" + backup + "')",
                "DROP TABLE t",
                "DROP FUNCTION price(int)");

        refuses("42883", () -> restore(ALONE));
    }

    @Test
    void anOverloadThatNoDefaultCallsNeedNotBeThere() throws Exception {
        backup = Files.createTempDirectory(folder, "backup");
        cluster.execute(
                "CREATE FUNCTION price(x int) RETURNS int RETURN 1",
                "CREATE FUNCTION price(x float8) RETURNS int RETURN 2",
                "CREATE TABLE t (k int PRIMARY KEY, v int DEFAULT price(1))",
                "CALL minitable.backup('" + backup + "')",
                "DROP TABLE t",
                "DROP FUNCTION price(float8)");

        restore(ALONE);

        assertThat(cluster.value(INSERT)).isEqualTo("1");
    }
}
