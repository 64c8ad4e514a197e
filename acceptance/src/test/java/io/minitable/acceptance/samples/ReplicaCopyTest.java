package io.minitable.acceptance.samples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalNode;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Real files go from one sample server to another, and the source is not scanned. */
class ReplicaCopyTest {
    private static final int ROWS = 20_000;

    @Test
    void aWipedReplicaAndTheHalvesOfASplitAreCopied() throws Exception {
        try (TestCluster cluster = TestCluster.start(3, 2, Map.of())) {
            LocalNode wiped = cluster.nodes(RoleName.SAMPLE).getFirst();
            cluster.execute(
                    "CREATE TABLE pages (id bigint PRIMARY KEY, title text, unused text)",
                    IntStream.range(0, ROWS)
                            .mapToObj(id -> "(%d, 'title %d')".formatted(id, id % 100))
                            .collect(Collectors.joining(",", "INSERT INTO pages (id, title) VALUES ", "")));
            cluster.createSamples("pages", "100%");
            cluster.execute("UPDATE pages SET title = 'changed' WHERE id % 10 = 0");
            assertAuditsClean(cluster);

            cluster.wipe(wiped);
            cluster.execute("ALTER TABLE pages ADD COLUMN hits integer DEFAULT 3");
            cluster.restart();
            awaitCopies(wiped, 1);
            cluster.execute(
                    "UPDATE pages SET hits = 4 WHERE id % 4 = 0", "CALL minitable.split_shard('pages', '7000')");
            awaitCopies(wiped, 3);
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> cluster.query("SELECT state FROM minitable.shards")
                            .equals(List.of(List.of("serving"), List.of("serving"))));

            assertThat(TestCluster.metric(wiped, "minitable_sample_snapshot_rows_total"))
                    .isZero();
            cluster.kill(cluster.nodes(RoleName.SAMPLE).getLast());
            assertAuditsClean(cluster);
        }
    }

    private static void awaitCopies(LocalNode node, int count) {
        await().atMost(TestCluster.PATIENCE)
                .until(() -> TestCluster.metric(node, "minitable_sample_copies_total") == count);
    }

    private static void assertAuditsClean(TestCluster cluster) throws SQLException {
        assertThat(cluster.query("SELECT rows_checked, mismatches FROM minitable.audit('pages')"))
                .containsExactly(List.of(String.valueOf(ROWS), "0"));
    }
}
