package io.minitable.acceptance.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalNode;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Disks are lost or go back in time while a restore has loaded all its parts but one. */
class DisturbedRestoreTest {
    private static final String STATE = "SELECT max(state) FROM minitable.backup_history WHERE kind = 'restore'";

    @TempDir
    private Path folder;

    private Path backup;
    private TestCluster cluster;
    private OutputStream stalled;

    @BeforeEach
    void stallARestore() throws Exception {
        backup = folder.resolve("backup");
        cluster = TestCluster.start(
                1,
                1,
                Map.of(
                        "backup.locations",
                        folder.toString(),
                        "gateway.backup_part_bytes",
                        "32kB",
                        "controller.tablet_replicas",
                        "1"));
        cluster.execute(
                "CREATE TABLE docs (id int PRIMARY KEY, body text)",
                "INSERT INTO docs SELECT n, md5(n::text) FROM generate_series(1, 5000) n",
                "CALL minitable.backup('" + backup + "')",
                "DROP TABLE docs");
        var part = new StalledPart(backup);
        cluster.execute("CALL minitable.restore('" + backup + "', wait => false)");
        stalled = part.awaitReader();
        awaitValue("t", "SELECT rows > 0 FROM minitable.backup_jobs");
    }

    @AfterEach
    void stop() throws Exception {
        cluster.close();
        stalled.close();
    }

    @Test
    void rowsThatAForceHasLostAreLoadedAgain() throws Exception {
        awaitValue("t", "SELECT progress > 0 FROM minitable.backup_jobs");
        List<List<String>> tablets = cluster.query("SELECT tablet_id FROM minitable.tablets");
        cluster.wipe(server());
        server().launch();
        for (List<String> tablet : tablets) {
            await().atMost(TestCluster.PATIENCE)
                    .ignoreExceptions()
                    .untilAsserted(() -> cluster.execute(
                            "CALL minitable.force_tablet(%s, accept_data_loss => true, accept_empty => true)"
                                    .formatted(tablet.getFirst())));
        }

        awaitValue("done", STATE);
        assertThat(cluster.value("SELECT count(*) FROM docs")).isEqualTo("5000");
    }

    @Test
    void controllersFromTheMiddleOfItDoNotDropTheTableInService() throws Exception {
        List<LocalNode> front = Stream.of(RoleName.CONTROLLER, RoleName.GATEWAY)
                .flatMap(role -> cluster.nodes(role).stream())
                .toList();
        Path copies = Files.createDirectory(folder.resolve("copies"));
        front.forEach(cluster::pause);
        for (LocalNode node : front) {
            TestCluster.copyTree(node.dataDir(), copies.resolve(node.name()));
        }
        front.forEach(cluster::resume);
        cluster.kill(server());
        cluster.restart();
        awaitValue("done", STATE);
        cluster.execute("INSERT INTO docs VALUES (0, 'later')");

        cluster.local().nodes().forEach(cluster::kill);
        for (LocalNode node : front) {
            cluster.wipe(node);
            TestCluster.copyTree(copies.resolve(node.name()), node.dataDir());
            node.launch();
        }
        awaitValue("restore", "SELECT kind FROM minitable.backup_jobs");
        String staged = cluster.value("SELECT tablename FROM pg_tables WHERE schemaname = 'public'");
        Throwable refusal = catchThrowable(() -> cluster.execute("DROP TABLE " + staged));
        cluster.restart();

        assertThat(refusal).hasMessageContaining("was given up");
        awaitValue("5001", "SELECT count(*) FROM docs");
        awaitValue("5000", "SELECT rows FROM minitable.backup_history WHERE kind = 'restore' AND state = 'done'");
    }

    private LocalNode server() {
        return cluster.nodes(RoleName.TABLET).getFirst();
    }

    private void awaitValue(String expected, String query) {
        await().atMost(TestCluster.PATIENCE)
                .ignoreExceptions()
                .untilAsserted(() -> assertThat(cluster.value(query)).isEqualTo(expected));
    }
}
