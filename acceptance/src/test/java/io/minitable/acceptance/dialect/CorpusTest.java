package io.minitable.acceptance.dialect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.minitable.acceptance.PortBlock;
import io.minitable.acceptance.Program;
import io.minitable.acceptance.TestCluster;
import io.minitable.workload.corpus.Evidence;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The benchmark's dashboards, on small tables in three shards. */
class CorpusTest {
    @Test
    void panelsEqualPostgresAtTheirWatermarksWhileTheTablesChange(@TempDir Path folder) throws Exception {
        assumeTrue(Postgres.isInstalled(), "run .ci/install-postgres");
        Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxr-xr-x"));
        try (TestCluster cluster = TestCluster.start(3, 2, Map.of());
                PortBlock ports = PortBlock.reserve();
                Program workload = Program.minitable(
                        folder,
                        "workload",
                        "--dir=" + cluster.local().dir(),
                        "--history=" + folder.resolve("history"),
                        "--dashboards=" + TestCluster.ROOT.resolve("bench/corpus"),
                        "--postgres=" + Postgres.PROGRAMS,
                        "--postgres-port=" + ports.first(),
                        "--rows=40000",
                        "--tablets=3",
                        "--shards=3",
                        "--samples=100%",
                        "--churn=30",
                        "--analysts=60",
                        "--refresh-seconds=20",
                        "--seconds=20",
                        "--max-staleness-seconds=60",
                        "--seed=1")) {
            workload.process().waitFor(TestCluster.PATIENCE);

            assertThat(workload.awaitExit(0)).contains("and 0 were wrong").doesNotContain("panel error", "write error");
        }
        Evidence evidence = Evidence.gather(folder);
        assertThat(evidence.answers()).hasSizeGreaterThan(80);
        assertThat(evidence.replaced()).hasSizeGreaterThan(1_000);
    }
}
