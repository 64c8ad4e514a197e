package io.minitable.acceptance.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalNode;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class SuspectQueryTest {
    private static final String ENDLESS = """
            SELECT count(*) FROM numbers, generate_series(1, 10000 + id % 1) a, generate_series(0, 10000 + a) b
            WHERE (a + b) % 7 = 8""";

    @Test
    void aQueryWhoseServerEndsGoesOnInTheOthersCappedWorker() throws Exception {
        for (int hedged = 0; !killsTheServerBeforeAHedge(); hedged++) {
            assertThat(hedged).isLessThan(5);
        }
    }

    /** A server that stalls has its query hedged, which makes no suspect. The kill then comes too late to show anything. */
    private static boolean killsTheServerBeforeAHedge() throws Exception {
        try (TestCluster cluster = TestCluster.start(3, 2, Map.of())) {
            cluster.execute(
                    "CREATE TABLE numbers (id integer PRIMARY KEY)",
                    "INSERT INTO numbers SELECT generate_series(1, 10000)");
            cluster.createSamples("numbers", "100%");
            List<LocalNode> servers = cluster.nodes(RoleName.SAMPLE);
            try (Connection analyst = cluster.connect(0, "minitable@100pct");
                    Statement statement = analyst.createStatement()) {
                statement.execute("SET minitable.max_staleness = '10min'");
                var running = new FutureTask<>(() -> statement.execute(ENDLESS));
                Thread.startVirtualThread(running);
                LocalNode first = await().atMost(TestCluster.PATIENCE)
                        .until(
                                () -> servers.stream()
                                        .filter(server ->
                                                TestCluster.metric(server, "minitable_sample_queries_open") > 0)
                                        .toList(),
                                busy -> !busy.isEmpty())
                        .getFirst();
                LocalNode second = servers.get(1 - servers.indexOf(first));

                cluster.kill(first);

                await().atMost(TestCluster.PATIENCE)
                        .until(() -> !fallbacks(second).isEmpty());
                if (fallbacks(second).stream().noneMatch(line -> line.contains("suspect"))) {
                    assertThat(TestCluster.metric(
                                    cluster.nodes(RoleName.GATEWAY).getFirst(),
                                    "minitable_gateway_sample_hedges_total"))
                            .as("the hedges of a query that is not suspect")
                            .isPositive();
                    return false;
                }
                statement.cancel();
                assertThat(running).failsWithin(TestCluster.PATIENCE);
                assertThat(TestCluster.query(analyst, "SELECT count(*) FROM numbers"))
                        .containsExactly(List.of("10000"));
                return true;
            }
        }
    }

    private static List<String> fallbacks(LocalNode server) {
        return server.fetch("/metrics").stream()
                .flatMap(String::lines)
                .filter(line -> line.startsWith("minitable_sample_fallbacks_total"))
                .toList();
    }
}
