package io.minitable.acceptance.dialect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.minitable.acceptance.PortBlock;
import io.minitable.acceptance.Program;
import io.minitable.acceptance.TestCluster;
import io.minitable.lab.LabMain;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The smallest run of {@code bench/features}. Its times mean nothing here, but it checks every answer. */
class FeatureBenchTest {
    @Test
    void everyFeatureAgreesWithPostgres(@TempDir Path folder) throws Exception {
        assumeTrue(Postgres.isInstalled(), "run .ci/install-postgres");
        // bin/minitable would start a build. This inherits the class path under test.
        Path launcher = Files.writeString(
                folder.resolve("minitable.sh"),
                "#!/bin/sh\nexec '%s/bin/java' --enable-native-access=ALL-UNNAMED %s \"$@\"\n"
                        .formatted(System.getProperty("java.home"), LabMain.class.getName()));
        for (Path file : new Path[] {folder, launcher}) {
            Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwxr-xr-x"));
        }
        try (PortBlock ports = PortBlock.reserve();
                Program bench = Program.minitable(
                        folder,
                        "bench-features",
                        "--dir=" + folder,
                        "--postgres=" + Postgres.PROGRAMS,
                        "--launcher=" + launcher,
                        "--base-port=" + ports.first(),
                        "--rows=2000",
                        "--calls=50",
                        "--warm-up-rounds=0",
                        "--rounds=1",
                        "--seed=1")) {
            // It starts a dozen servers and as many commands, each of which may take a slow machine a while.
            bench.process().waitFor(TestCluster.PATIENCE.multipliedBy(3));

            assertThat(bench.awaitExit(0))
                    .contains("\"read by key\",", "\"start a gateway\",", "All answers and rows agree");
        }
    }
}
