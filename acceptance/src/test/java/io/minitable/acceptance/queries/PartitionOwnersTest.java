package io.minitable.acceptance.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalNode;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Sample servers merge large results for all the gateways, and stand in for each other. */
class PartitionOwnersTest {
    private static final List<String> PANELS = List.of(
            "SELECT count(DISTINCT rider) FROM trips",
            "SELECT city, count(*), count(DISTINCT rider), count(DISTINCT receipt) FROM trips GROUP BY 1 ORDER BY 1",
            "SELECT name, count(DISTINCT rider) FROM trips JOIN cities USING (city) GROUP BY 1 ORDER BY 1",
            "SELECT receipt, count(*), min(city) FROM trips GROUP BY 1 HAVING count(*) > 1 ORDER BY 2 DESC, 1 LIMIT 20",
            "SELECT n, count(*), sum(c) FROM (SELECT rider, count(*) n, max(city) c FROM trips GROUP BY 1) t GROUP BY 1 ORDER BY 1");

    @Test
    void ownersGiveTheSourcesAnswersThroughChangesAPauseAndADeath() throws Exception {
        try (TestCluster cluster =
                TestCluster.start(1, 3, Map.of("gateway.exchange_values", "1000", "controller.tablet_replicas", "1"))) {
            cluster.execute(
                    "CREATE TABLE trips (id int PRIMARY KEY, city int, rider bigint, receipt text)"
                            + " WITH (shard_splits = '{10000,20000,30000}')",
                    "INSERT INTO trips SELECT n, n % 5, n::bigint * n % 30011, 'r' || n % 25013 FROM generate_series(1, 40000) n",
                    "CREATE TABLE cities (city int PRIMARY KEY, name text)",
                    "INSERT INTO cities SELECT n, 'city ' || n % 3 FROM generate_series(0, 2000) n");
            cluster.createSamples("trips", "100%");
            List<LocalNode> servers = cluster.nodes(RoleName.SAMPLE);
            try (var first = analystOn(cluster, 0);
                    var second = analystOn(cluster, 1)) {
                check(cluster, first);
                assertThat(answers(servers, "merge") + answers(servers, "refresh"))
                        .isGreaterThanOrEqualTo(4 * PANELS.size());
                double refreshes = answers(servers, "refresh");
                change(cluster, second, 1);
                check(cluster, second);
                assertThat(answers(servers, "refresh")).isGreaterThan(refreshes);

                cluster.pause(servers.getFirst());
                change(cluster, first, 2);
                check(cluster, first);
                cluster.resume(servers.getFirst());
                change(cluster, second, 3);
                check(cluster, second);

                cluster.kill(servers.getLast());
                change(cluster, first, 4);
                check(cluster, first);
                // Equal replicas have equal digests.
                for (LocalNode gateway : cluster.nodes(RoleName.GATEWAY)) {
                    assertThat(standingAnswers(gateway, "changes")).isPositive();
                    assertThat(standingAnswers(gateway, "mismatched")).isZero();
                }
            }
        }
    }

    private static Analyst analystOn(TestCluster cluster, int gateway) throws SQLException {
        return new Analyst(cluster, gateway, "SET minitable.sample = '100%'", "SET minitable.max_staleness = '10min'");
    }

    /** It returns once the analyst sees the change. */
    private static void change(TestCluster cluster, Analyst analyst, int step) throws SQLException {
        cluster.execute(
                "UPDATE trips SET rider = -id, receipt = 'again' WHERE id %% 97 = %d".formatted(step),
                "DELETE FROM trips WHERE id %% 101 = %d".formatted(step));
        String count = "SELECT count(*) FROM trips";
        await().atMost(TestCluster.PATIENCE)
                .ignoreExceptions()
                .until(() -> analyst.run(count).equals(cluster.query(count)));
    }

    private static void check(TestCluster cluster, Analyst analyst) throws SQLException {
        for (String panel : PANELS) {
            assertThat(analyst.run(panel)).as(panel).isEqualTo(cluster.query(panel));
        }
    }

    private static double standingAnswers(LocalNode gateway, String form) {
        return TestCluster.metric(gateway, "minitable_gateway_standing_answers_total{as=\"" + form + "\"");
    }

    private static double answers(List<LocalNode> servers, String way) {
        return servers.stream()
                .mapToDouble(
                        server -> TestCluster.metric(server, "minitable_sample_partitions_total{by=\"" + way + "\""))
                .sum();
    }
}
