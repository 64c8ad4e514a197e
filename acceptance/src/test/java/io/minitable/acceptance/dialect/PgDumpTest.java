package io.minitable.acceptance.dialect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.minitable.acceptance.Program;
import io.minitable.acceptance.TestCluster;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PgDumpTest {
    @Test
    void itIsRefusedWithWhatToUseInstead(@TempDir Path folder) throws Exception {
        assumeTrue(Postgres.isInstalled(), "needs .ci/install-postgres");
        TestCluster cluster = TestCluster.shared();
        cluster.execute("CREATE TABLE dumped (id integer PRIMARY KEY)");
        try (Program dump = Program.start(
                folder,
                Map.of(),
                Postgres.PROGRAMS.resolve("pg_dump").toString(),
                "--table=dumped",
                "postgresql://minitable@127.0.0.1:" + cluster.sqlPort() + "/minitable")) {
            assertThat(dump.awaitExit(1))
                    .contains("pg_dump is not supported", "minitable export")
                    .doesNotContain("CREATE TABLE");
        } finally {
            cluster.execute("DROP TABLE dumped");
        }
    }
}
