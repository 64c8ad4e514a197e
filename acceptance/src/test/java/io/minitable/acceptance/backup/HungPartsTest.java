package io.minitable.acceptance.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.Closer;
import io.minitable.acceptance.TestCluster;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store that answers for small files, and hangs on those with rows. */
class HungPartsTest {
    private static final int HUNG_JOBS = 4;

    @Test
    void aStoreThatHangsLeavesTheOtherItsMemoryOnASmallHeap(@TempDir Path folder) throws Exception {
        assumeTrue(Minio.isInstalled(), "run .ci/install-minio");
        try (var minio = new Minio(Files.createDirectory(folder.resolve("minio")))) {
            Map<String, String> settings = new HashMap<>(minio.settings());
            settings.put("backup.locations", folder + "," + Minio.BUCKET);
            settings.put("controller.tablet_replicas", "1");
            try (TestCluster cluster = TestCluster.start(1, 1, settings)) {
                cluster.stop(cluster.node("tablet-1"));
                cluster.node("tablet-1").launch(System.getProperty("java.class.path"), List.of("-Xmx128m"));
                cluster.restart();
                Path hung = folder.resolve("hung");
                String restore = "CALL minitable.restore('%s', table_name => 't', new_name => '%s', wait => %b)";
                cluster.execute(
                        "CREATE TABLE t (k int PRIMARY KEY)",
                        "INSERT INTO t VALUES (1)",
                        "CALL minitable.backup('" + hung + "')",
                        "CALL minitable.backup('" + Minio.BUCKET + "/beside')");
                var part = new StalledPart(hung);
                cluster.execute(restore.formatted(hung, "hung", false));

                try (OutputStream _ = part.awaitReader()) {
                    cluster.execute(
                            "SET statement_timeout = '1min'",
                            restore.formatted(Minio.BUCKET + "/beside", "beside", true));

                    assertThat(cluster.value("SELECT k FROM beside")).isEqualTo("1");
                }
            }
        }
    }

    @Test
    void aFolderThatHangsHoldsUpNoBucket(@TempDir Path folder) throws Exception {
        assumeTrue(Minio.isInstalled(), "run .ci/install-minio");
        try (var minio = new Minio(Files.createDirectory(folder.resolve("minio")))) {
            Map<String, String> settings = new HashMap<>(minio.settings());
            settings.put("backup.locations", folder + "," + Minio.BUCKET);
            settings.put("controller.tablet_replicas", "1");
            try (TestCluster cluster = TestCluster.start(1, 1, settings);
                    Closer pipes = Closer.create()) {
                cluster.execute("CREATE TABLE t (k int PRIMARY KEY)", "INSERT INTO t VALUES (1)");
                for (int job = 0; job < HUNG_JOBS; job++) {
                    Path backup = folder.resolve("hung-" + job);
                    cluster.execute("CALL minitable.backup('" + backup + "')");
                    var part = new StalledPart(backup);
                    cluster.execute("CALL minitable.verify_backup('" + backup + "', wait => false)");
                    pipes.register(part.awaitReader());
                }

                cluster.execute(
                        "SET statement_timeout = '1min'", "CALL minitable.backup('" + Minio.BUCKET + "/beside')");

                assertThat(cluster.query("SELECT kind FROM minitable.backup_jobs"))
                        .hasSize(HUNG_JOBS);
            }
        }
    }
}
