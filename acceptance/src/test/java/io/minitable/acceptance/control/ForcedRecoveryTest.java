package io.minitable.acceptance.control;

import static io.minitable.acceptance.control.LoadedCluster.patiently;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.minitable.acceptance.Program;
import io.minitable.acceptance.TestCluster;
import io.minitable.node.RoleName;
import io.minitable.node.local.Layout;
import io.minitable.node.local.LocalNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForcedRecoveryTest {
    private static final String ROWS = "SELECT id FROM notes %s ORDER BY id";

    @Test
    void aTabletThatLostItsMajorityGoesOnOnlyWhenForcedAndItsSampleForgetsTheLostRows() throws Exception {
        try (TestCluster cluster = TestCluster.start(3, 2, Map.of())) {
            cluster.execute("CREATE TABLE notes (id integer PRIMARY KEY)", "INSERT INTO notes VALUES (1), (2)");
            cluster.createSamples("notes", "100%");
            String force = "CALL minitable.force_tablet(%s, accept_data_loss => true)"
                    .formatted(cluster.value("SELECT tablet_id FROM minitable.tablets"));

            LocalNode survivor = cluster.node("tablet-1");
            cluster.stop(survivor);
            cluster.execute("INSERT INTO notes VALUES (3)");
            patiently().until(() -> sample(cluster).size() == 3);
            cluster.wipe(cluster.node("tablet-2"));
            cluster.wipe(cluster.node("tablet-3"));
            for (LocalNode node : cluster.nodes(RoleName.TABLET)) {
                node.launch();
            }
            patiently()
                    .until(() -> cluster.value("SELECT count(*) FROM minitable.nodes WHERE state <> 'up'")
                                    .equals("0")
                            && cluster.value("SELECT detail FROM minitable.tablets")
                                    .matches("(?=.*tablet-1:)(?=.*tablet-2 is down)(?=.*tablet-3 is down).*"));
            assertThat(cluster.value("SELECT state FROM minitable.tablets")).isEqualTo("unavailable");

            try (Connection connection = cluster.connect();
                    Statement statement = connection.createStatement()) {
                statement.execute(force);
                assertThat(statement.getWarnings().getMessage()).contains("tablet-1", "may be lost");
            }

            cluster.execute("INSERT INTO notes VALUES (4)");
            List<List<String>> survivors = List.of(List.of("1"), List.of("2"), List.of("4"));
            assertThat(cluster.query(ROWS.formatted(""))).isEqualTo(survivors);
            patiently().untilAsserted(() -> assertThat(sample(cluster)).isEqualTo(survivors));
            patiently()
                    .until(() ->
                            cluster.value("SELECT state FROM minitable.tablets").equals("ready"));
        }
    }

    @Test
    void replicasThatAForceCouldNotSeeAreSetAsideAndTheirRowsCanBeSalvaged(@TempDir Path folder) throws Exception {
        try (TestCluster cluster = TestCluster.start(2, 1, Map.of("controller.tablet_replicas", "1"))) {
            cluster.execute(
                    "CREATE TABLE notes (id integer PRIMARY KEY, body text)",
                    "INSERT INTO notes VALUES (1, ''), (2, NULL)");
            String force = "CALL minitable.force_tablet(%s, accept_data_loss => true"
                    .formatted(cluster.value("SELECT tablet_id FROM minitable.tablets"));
            LocalNode lost = cluster.node(cluster.value("SELECT leader FROM minitable.tablets"));
            cluster.kill(lost);

            assertThatThrownBy(() -> cluster.execute(force + ")")).hasMessageContaining("accept_empty");
            cluster.execute(force + ", accept_empty => true)", "INSERT INTO notes VALUES (3, 'new')");
            lost.launch();

            patiently()
                    .until(() -> cluster.value("SELECT count(*) FROM minitable.kept_data")
                            .equals("1"));
            assertThat(cluster.query(ROWS.formatted(""))).containsExactly(List.of("3"));
            assertThat(cluster.value("SELECT detail FROM minitable.kept_data")).startsWith("2 rows of table \"notes\"");
            try (Program salvage =
                    Program.minitable(folder, "salvage", cluster.value("SELECT name FROM minitable.kept_data"))) {
                assertThat(salvage.awaitExit(0).lines()).containsExactly("\"id\",\"body\"", "\"1\",\"\"", "\"2\",");
            }
        }
    }

    @Test
    void controllersFromAnOldCopyReuseNoIdAndTheForgottenTableCanBeRecovered(@TempDir Path copies) throws Exception {
        try (TestCluster cluster = TestCluster.start(3, 1, Map.of("backup.locations", copies.toString()))) {
            cluster.execute("CREATE TABLE docs (id integer PRIMARY KEY)", "INSERT INTO docs VALUES (1)");
            List<LocalNode> controllers = cluster.nodes(RoleName.CONTROLLER);
            controllers.forEach(cluster::pause);
            for (LocalNode controller : controllers) {
                TestCluster.copyTree(controller.dataDir(), copies.resolve(controller.name()));
            }
            controllers.forEach(cluster::resume);
            cluster.execute(
                    "CREATE TABLE notes (id integer PRIMARY KEY)",
                    "INSERT INTO notes VALUES (1), (2)",
                    "ALTER TABLE docs ADD COLUMN salary integer",
                    "UPDATE docs SET salary = 4242");
            cluster.createSamples("notes", "100%");
            cluster.local().nodes().forEach(cluster::kill);
            for (LocalNode controller : controllers) {
                cluster.wipe(controller);
                TestCluster.copyTree(copies.resolve(controller.name()), controller.dataDir());
            }
            cluster.restart();

            cluster.execute(
                    "CREATE TABLE visits (id integer PRIMARY KEY)",
                    "ALTER TABLE docs ADD COLUMN clicks integer DEFAULT 0");
            assertThat(cluster.query("SELECT * FROM visits")).isEmpty();
            assertThat(cluster.query("SELECT * FROM docs")).containsExactly(List.of("1", "4242", "0"));
            assertThat(cluster.value("SELECT 'visits'::regclass::oid < 100000")).isEqualTo("t");
            patiently()
                    .until(() -> cluster.value("SELECT count(*) FROM minitable.kept_data WHERE kind = 'set aside'")
                            .equals("1"));
            try (Connection connection = cluster.connect();
                    Statement backup = connection.createStatement()) {
                backup.execute("CALL minitable.backup('%s')".formatted(copies.resolve("backup")));
                assertThat(Lists.newArrayList(backup.getWarnings()))
                        .anyMatch(notice -> notice.getMessage().contains("lacks the forgotten table \"notes\""));
            }
            cluster.execute("CALL minitable.recover_table(%s, 'notes')"
                    .formatted(cluster.value("SELECT table_id FROM minitable.kept_data WHERE name = 'notes'")));
            assertThat(cluster.query(ROWS.formatted(""))).hasSize(2);
            patiently().until(() -> sample(cluster).size() == 2);
        }
    }

    @Test
    void theStatusGivesTheCommandThatEndsABlockOfTheControllers(@TempDir Path folder) throws Exception {
        try (TestCluster cluster = TestCluster.start(1, 1, Map.of())) {
            List<LocalNode> controllers = cluster.nodes(RoleName.CONTROLLER);
            for (LocalNode lost : controllers.subList(1, 3)) {
                cluster.wipe(lost);
            }
            Layout layout = cluster.local().layout();
            String status = Program.minitable(
                            folder,
                            "cluster",
                            "status",
                            "--dir",
                            cluster.local().dir().toString())
                    .awaitExit(0);
            Matcher advice = Pattern.compile("restart controller-1 with --set ([a-z_.]+)=(\\S+),")
                    .matcher(status);
            assertThat(advice.find()).as(status).isTrue();

            cluster.stop(controllers.getFirst());
            cluster.local()
                    .with(layout.withSettings(Map.of(advice.group(1), advice.group(2))))
                    .start();

            cluster.execute("CREATE TABLE notes (id integer PRIMARY KEY)", "INSERT INTO notes VALUES (1)");
            assertThat(cluster.query(ROWS.formatted(""))).hasSize(1);
        }
    }

    private static List<List<String>> sample(TestCluster cluster) throws SQLException {
        return cluster.query(ROWS.formatted("TABLESAMPLE BERNOULLI (100)"));
    }
}
