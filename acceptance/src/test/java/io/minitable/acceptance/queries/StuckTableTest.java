package io.minitable.acceptance.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalNode;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StuckTableTest {
    private static final String READ = "SELECT count(*) FROM %s TABLESAMPLE BERNOULLI (100)";
    private static final String MARK = "SET minitable.on_stale = 'mark'";
    private static final String ONLY_ON_STUCK = """
            SELECT node FROM minitable.tablets, unnest(replicas) node WHERE table_name = 'stuck'
            EXCEPT SELECT node FROM minitable.tablets, unnest(replicas) node WHERE table_name = 'live'""";

    @Test
    void aStuckTableHoldsNoOtherBackAndNeverGoesBackUnmarked() throws SQLException {
        try (TestCluster cluster = TestCluster.start(6, 1, Map.of());
                Analyst analyst = new Analyst(cluster, 0, "SET minitable.max_staleness = '1h'")) {
            for (String table : List.of("live", "stuck")) {
                cluster.execute("CREATE TABLE " + table + " (id int PRIMARY KEY)");
                cluster.createSamples(table, "100%");
            }
            List<LocalNode> majority = cluster.query(ONLY_ON_STUCK).stream()
                    .map(row -> cluster.node(row.getFirst()))
                    .toList();
            assertThat(majority)
                    .as("an empty cluster spreads its first tablets")
                    .hasSizeGreaterThan(1);
            majority.forEach(cluster::pause);
            await().atMost(TestCluster.PATIENCE)
                    .until(() ->
                            analyst.number(READ.formatted("stuck").replace("count(*)", "minitable_age_ms(), count(*)"))
                                    > 1_000);
            long stuckAt = analyst.watermark();

            analyst.run("SET minitable.min_watermark = " + (stuckAt + 1_000_000) + "; " + READ.formatted("live"));
            analyst.run("RESET minitable.min_watermark; SET minitable.on_stale = 'mark'");
            analyst.run(READ.formatted("stuck"));
            assertThat(analyst.notices().getLast()).contains("earlier read of another table");
            analyst.run("RESET minitable.on_stale; SET minitable.max_staleness = '5s'");
            analyst.assertFails(READ.formatted("stuck"), "72000", "watermark");

            analyst.run("SET minitable.max_staleness = '1h'");
            analyst.run(READ.formatted("live"));
            long seen = analyst.watermark();
            majority.forEach(cluster::resume);
            analyst.run(READ.formatted("stuck"));
            assertThat(analyst.watermark()).isGreaterThanOrEqualTo(seen);
        }
    }

    @Test
    void withoutWitnessesAStuckTableIsReadOnlyAtAFixedTimeUntilItMoves() throws SQLException, IOException {
        try (TestCluster cluster = TestCluster.start(3, 2, Map.of("controller.repair_after", "1h"))) {
            cluster.execute("CREATE TABLE stuck (id int PRIMARY KEY)", "INSERT INTO stuck VALUES (1), (2)");
            cluster.createSamples("stuck", "100%");
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> cluster.nodes(RoleName.SAMPLE).stream().allMatch(LocalNode::isHealthy));
            long before = awaitAnswer(cluster, MARK);
            cluster.nodes(RoleName.CONTROLLER).forEach(cluster::kill);
            cluster.nodes(RoleName.TABLET).forEach(cluster::pause);
            cluster.stop(cluster.nodes(RoleName.SAMPLE).getFirst());

            for (LocalNode controller : cluster.nodes(RoleName.CONTROLLER)) {
                var _ = controller.launch();
            }
            assertThat(awaitAnswer(cluster, MARK + "; SET minitable.read_at = " + before))
                    .isEqualTo(before);

            var _ = cluster.local().start();
            try (Analyst analyst = new Analyst(cluster, 0, MARK)) {
                analyst.assertFails(READ.formatted("stuck"), "57P03", "watermark");
            }

            cluster.nodes(RoleName.TABLET).forEach(cluster::resume);
            assertThat(awaitAnswer(cluster, MARK)).isGreaterThanOrEqualTo(before);
        }
    }

    /** Gives the answer's watermark. */
    private static long awaitAnswer(TestCluster cluster, String settings) {
        return await().atMost(TestCluster.PATIENCE)
                .ignoreExceptionsInstanceOf(SQLException.class)
                .until(
                        () -> {
                            try (Analyst analyst = new Analyst(cluster, 0, settings)) {
                                assertThat(analyst.number(READ.formatted("stuck")))
                                        .isEqualTo(2);
                                return analyst.watermark();
                            }
                        },
                        _ -> true);
    }
}
