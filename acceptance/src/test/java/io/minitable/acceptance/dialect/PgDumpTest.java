package io.minitable.acceptance.dialect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.minitable.acceptance.Program;
import io.minitable.acceptance.TestCluster;
import io.minitable.testing.KnownBug;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PgDumpTest {
    @Test
    @KnownBug(value = "pg_dump stops at a setting that sessions lack", failsWith = "synchronize_seqscans")
    void itDumpsATable(@TempDir Path folder) throws Exception {
        assumeTrue(Postgres.isInstalled(), "needs .ci/install-postgres");
        TestCluster cluster = TestCluster.shared();
        cluster.execute("CREATE TABLE dumped (id integer PRIMARY KEY)");
        try (Program dump = Program.start(
                folder,
                Map.of(),
                Postgres.PROGRAMS.resolve("pg_dump").toString(),
                "--table=dumped",
                "postgresql://minitable@127.0.0.1:" + cluster.sqlPort() + "/minitable")) {
            assertThat(dump.awaitExit(0)).contains("CREATE TABLE public.dumped");
        } finally {
            cluster.execute("DROP TABLE dumped");
        }
    }
}
