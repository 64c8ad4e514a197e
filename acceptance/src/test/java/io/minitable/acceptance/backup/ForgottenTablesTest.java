package io.minitable.acceptance.backup;

import static io.minitable.acceptance.backup.BackupUnderLoadTest.inBackground;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import io.minitable.acceptance.TestCluster;
import io.minitable.control.agent.NodeMemory;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForgottenTablesTest {
    private static final String CATALOG = "catalog-1.gz";

    @Test
    void aBackupNamesATableThatIsRecoveredMeanwhileAndOneWhoseNameIsLost(@TempDir Path copies) throws Exception {
        // So slow that the recovery falls within the backup.
        Map<String, String> settings = Map.of("backup.locations", copies.toString(), "backup.bytes_per_second", "32kB");
        try (TestCluster cluster = TestCluster.start(1, 1, settings)) {
            cluster.execute(
                    "CREATE TABLE docs (id int PRIMARY KEY, body text)",
                    "INSERT INTO docs SELECT n, repeat('x', 1000) FROM generate_series(1, 300) n");
            forgetTwoTables(cluster, copies);
            String forgotten = "SELECT table_id FROM minitable.kept_data WHERE kind = 'forgotten table'";
            await().atMost(TestCluster.PATIENCE)
                    .ignoreExceptions()
                    .until(() -> cluster.query(forgotten).size() == 2);
            String notes = cluster.value(forgotten + " AND name = 'notes'");
            String nameless = cluster.value(forgotten + " AND table_id <> " + notes);

            try (Connection connection = cluster.connect();
                    Statement statement = connection.createStatement()) {
                Future<Boolean> backup = inBackground(
                        () -> statement.execute("CALL minitable.backup('" + copies.resolve("backup") + "')"));
                LocalNode server = cluster.nodes(RoleName.TABLET).getFirst();
                await().atMost(TestCluster.PATIENCE)
                        .until(() -> TestCluster.metric(server, "minitable_backup_read_bytes") > 0);
                cluster.execute("CALL minitable.recover_table(" + notes + ", 'notes')");
                backup.get();

                assertThat(Lists.newArrayList(statement.getWarnings()))
                        .anyMatch(notice -> notice.getMessage().contains("lacks the forgotten table \"notes\""))
                        .anyMatch(notice -> notice.getMessage().contains("lacks the forgotten table " + nameless));
            }
        }
    }

    /** The controllers go back to before both tables, and the catalogs that other nodes remember to before the second. */
    private static void forgetTwoTables(TestCluster cluster, Path copies) throws Exception {
        List<LocalNode> controllers = cluster.nodes(RoleName.CONTROLLER);
        controllers.forEach(cluster::pause);
        for (LocalNode controller : controllers) {
            TestCluster.copyTree(controller.dataDir(), copies.resolve(controller.name()));
        }
        controllers.forEach(cluster::resume);
        cluster.execute("CREATE TABLE notes (id int PRIMARY KEY)", "INSERT INTO notes VALUES (1)");
        Path gateway = cluster.nodes(RoleName.GATEWAY).getFirst().dataDir();
        await().atMost(TestCluster.PATIENCE)
                .until(() -> NodeMemory.in(gateway).catalog().getTablesCount() == 2);
        Path withNotes = Files.copy(gateway.resolve(CATALOG), copies.resolve(CATALOG));
        cluster.execute("CREATE TABLE drafts (id int PRIMARY KEY)", "INSERT INTO drafts VALUES (1)");

        cluster.local().nodes().forEach(cluster::kill);
        for (LocalNode node : cluster.local().nodes()) {
            Files.copy(withNotes, node.dataDir().resolve(CATALOG), StandardCopyOption.REPLACE_EXISTING);
        }
        for (LocalNode controller : controllers) {
            cluster.wipe(controller);
            TestCluster.copyTree(copies.resolve(controller.name()), controller.dataDir());
        }
        cluster.restart();
    }
}
