package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.minitable.acceptance.Program;
import io.minitable.acceptance.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the real loaders that {@code .ci/install-loaders} installs, on their own JDK, as a role that has the two settings for them. */
class LoadersTest {
    private static final Path LOADERS = TestCluster.ROOT.resolve(".tools/loaders");
    private static final Path PROGRAMS = TestCluster.ROOT.resolve("acceptance/src/test/resources/clients");
    private static final String ROLE = "real_loader";

    @TempDir
    Path folder;

    @BeforeEach
    void createRole() throws SQLException {
        assumeTrue(Files.exists(LOADERS.resolve("debezium")), "run .ci/install-loaders first");
        TestCluster.shared()
                .execute(
                        "CREATE ROLE " + ROLE + " LOGIN IN ROLE admin",
                        "ALTER ROLE " + ROLE + " SET minitable.duplicate_keys = 'replace'");
    }

    @AfterEach
    void dropWhatWasMade() throws SQLException {
        TestCluster.shared()
                .execute("DROP TABLE IF EXISTS spark_made, spark_keyed, sunk", "DROP ROLE IF EXISTS " + ROLE);
    }

    @Test
    void sparkAppendsOverwritesOutlastsAFailedTaskAndReadsInPartitions() throws Exception {
        assertThat(run("spark", "UseSpark.java")).contains("a planned failure");
    }

    @Test
    void debeziumsSinkCreatesUpsertsAndDeletes() throws Exception {
        run("debezium", "UseDebezium.java");

        assertThat(TestCluster.shared().value("SELECT string_agg(id || url, ' ' ORDER BY id) FROM sunk"))
                .isEqualTo("1d 3e");
    }

    private String run(String jars, String program) throws IOException, InterruptedException {
        return Program.start(
                        folder,
                        Map.of("SPARK_LOCAL_IP", "127.0.0.1"),
                        LOADERS.resolve("jdk/bin/java").toString(),
                        "-Xmx1g",
                        "-XX:TieredStopAtLevel=1",
                        "-Djava.io.tmpdir=" + folder,
                        "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
                        "--add-opens=java.base/sun.util.calendar=ALL-UNNAMED",
                        "--class-path",
                        LOADERS.resolve(jars) + "/*",
                        PROGRAMS.resolve(program).toString(),
                        "jdbc:postgresql://127.0.0.1:" + TestCluster.shared().sqlPort() + "/minitable?user=" + ROLE,
                        ROLE)
                .awaitExit(0);
    }
}
