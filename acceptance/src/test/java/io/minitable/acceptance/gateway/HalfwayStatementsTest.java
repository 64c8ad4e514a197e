package io.minitable.acceptance.gateway;

import static io.minitable.acceptance.gateway.Wire.query;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Statements on a table of which some tablets have lost their majority. Each tablet has a thousand keys. */
class HalfwayStatementsTest {
    private static final String INSERT = "INSERT INTO t SELECT generate_series(%d, 9999, %d)";

    @Test
    void aLargeOneWritesNothingAndASmallOneOwnsUp() throws Exception {
        try (TestCluster cluster = TestCluster.start(5, 1, Map.of("controller.balance", "off"));
                Wire large = new Wire(cluster);
                Wire small = new Wire(cluster, 1)) {
            cluster.execute(
                    "CREATE TABLE t (id int PRIMARY KEY) WITH (tablet_splits = '{1000,2000,3000,4000,5000,6000,7000,8000,9000}')");
            List<String> majority = cluster.query("""
                    WITH r AS (SELECT tablet_id, unnest(replicas) AS server FROM minitable.tablets)
                    SELECT a.server, b.server FROM r a JOIN r b USING (tablet_id) WHERE a.server < b.server
                    GROUP BY 1, 2 ORDER BY count(*) LIMIT 1""").getFirst();
            int sound = Integer.parseInt(cluster.value("""
                    SELECT max(coalesce(substring(start_key FROM '[0-9]+')::int, 0)) FROM minitable.tablets
                    WHERE NOT ('%s' = ANY (replicas) AND '%s' = ANY (replicas))""".formatted(majority.getFirst(), majority.getLast())));
            majority.forEach(server -> cluster.kill(cluster.node(server)));

            large.send(query(INSERT.formatted(0, 2)));
            small.send(query(INSERT.formatted(1, 1000)));

            assertThat(large.readThrough('Z')).isEqualTo("57P03 Z");
            assertThat(small.readThrough('Z')).isEqualTo("40003 Z");
            assertThat(cluster.query("SELECT id % 1000 FROM t WHERE id BETWEEN " + sound + " AND " + (sound + 999)))
                    .containsExactly(List.of("1"));
        }
    }
}
