package io.minitable.acceptance.samples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.Program;
import io.minitable.acceptance.TestCluster;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LostWritesTest {
    private static final String SAMPLED = "SELECT id FROM pages TABLESAMPLE BERNOULLI (100) ORDER BY id";

    @Test
    void whenEveryTabletServerGoesBackTheSampleFollowsAndKeepsWhatWasLost(@TempDir Path copies) throws Exception {
        try (TestCluster cluster = TestCluster.start(3, 1, Map.of())) {
            List<LocalNode> servers = cluster.nodes(RoleName.TABLET);
            cluster.execute(
                    "CREATE TABLE pages (id bigint PRIMARY KEY, title text, site bigint GENERATED ALWAYS AS (id / 2) STORED)",
                    "INSERT INTO pages VALUES (1, 'kept'), (2, 'kept')",
                    "CALL minitable.create_sample('pages', '100%', by => 'site')");
            cluster.createSamples("pages", "100%");
            servers.forEach(cluster::kill);
            for (LocalNode server : servers) {
                TestCluster.copyTree(server.dataDir(), copies.resolve(server.name()));
            }
            cluster.restart();
            cluster.execute("ALTER TABLE pages RENAME COLUMN title TO heading");
            cluster.execute("INSERT INTO pages VALUES (3, 'lost')", "DELETE FROM pages WHERE id = 1");
            awaitRows(cluster, SAMPLED, "2", "3");

            servers.forEach(cluster::kill);
            for (LocalNode server : servers) {
                cluster.wipe(server);
                TestCluster.copyTree(copies.resolve(server.name()), server.dataDir());
            }
            cluster.restart();

            awaitRows(cluster, SAMPLED, "1", "2");
            awaitRows(cluster, """
                    SELECT table_name FROM minitable.lost_writes
                    WHERE lost_after < lost_until AND detail LIKE '%sample-1%set its files aside%'""", "pages");
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> cluster.nodes(RoleName.CONTROLLER).stream()
                            .anyMatch(node ->
                                    node.fetch("/metrics").orElseThrow().contains("minitable_recent_losses 1.0")));
            assertThat(rowsSetAside(cluster.node("sample-1")))
                    .startsWith("\"_commit_ts\",\"id\",\"heading\",\"site\"")
                    .doesNotHaveDuplicates()
                    .anySatisfy(row -> assertThat(row).endsWith(",\"3\",\"lost\",\"1\""));
        }
    }

    private static void awaitRows(TestCluster cluster, String sql, String... values) {
        await().atMost(TestCluster.PATIENCE)
                .ignoreExceptions()
                .untilAsserted(() -> assertThat(cluster.query(sql))
                        .extracting(List::getFirst)
                        .containsExactly(values));
    }

    private static List<String> rowsSetAside(LocalNode node) throws Exception {
        try (Stream<Path> files = Files.walk(node.dataDir())) {
            Path store = files.filter(
                            path -> Files.isDirectory(path) && path.toString().contains("-lost-shard-"))
                    .findFirst()
                    .orElseThrow();
            try (Program salvage = Program.minitable(node.dataDir().getParent(), "salvage", store.toString())) {
                return salvage.awaitExit(0).lines().toList();
            }
        }
    }
}
