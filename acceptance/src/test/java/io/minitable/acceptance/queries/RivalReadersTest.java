package io.minitable.acceptance.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import io.minitable.node.RoleName;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RivalReadersTest {
    private static final String COUNT = "SELECT count(*) FROM t";

    @Test
    void aReaderThatFindsNoRoomLetsGoOfItsPinsAndStartsAgain() throws Exception {
        try (TestCluster cluster = TestCluster.start(3, 1, Map.of("tablet.max_pins", "1"));
                Connection connection = cluster.connect();
                Statement rival = connection.createStatement()) {
            cluster.execute("CREATE TABLE t AS SELECT 1 AS n");
            rival.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; " + COUNT);
            double before = retries(cluster);

            await().atMost(TestCluster.PATIENCE).untilAsserted(() -> {
                assertThatThrownBy(() -> cluster.execute(
                                "BEGIN ISOLATION LEVEL REPEATABLE READ; SET statement_timeout = '3s'; " + COUNT))
                        .isInstanceOf(SQLException.class);
                assertThat(retries(cluster)).isGreaterThan(before);
            });

            rival.execute("COMMIT");
            assertThat(cluster.value(COUNT)).isEqualTo("1");
        }
    }

    private static double retries(TestCluster cluster) {
        return cluster.nodes(RoleName.GATEWAY).stream()
                .mapToDouble(gateway -> TestCluster.metric(gateway, "minitable_gateway_snapshot_retries"))
                .sum();
    }
}
