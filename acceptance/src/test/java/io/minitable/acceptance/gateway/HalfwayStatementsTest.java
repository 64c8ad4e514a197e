package io.minitable.acceptance.gateway;

import static io.minitable.acceptance.gateway.Wire.query;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Statements that write to several tablets. */
class HalfwayStatementsTest {
    private static final String INSERT = "INSERT INTO t SELECT generate_series(%d, 9999, %d)";

    @Test
    void theTrialsOfALargeOneLeaveNoTrace() throws SQLException {
        try (Sql sql = Sql.connect(0)) {
            sql.run(
                    "CREATE TABLE tried (id int PRIMARY KEY, gone int DEFAULT 1, n int NOT NULL) WITH (tablet_splits = '{5000}')");
            sql.run("ALTER TABLE tried DROP gone");
            String insert = "INSERT INTO tried SELECT i, 1 FROM generate_series(0, 9999) i";
            assertThat(sql.run(insert)).isEqualTo(10_000);
            String rows = "SELECT count(*), sum(n), max(_commit_ts) FROM tried";
            String before = sql.rows(rows);

            assertThat(sql.run(insert + " ON CONFLICT DO NOTHING")).isZero();

            assertThat(sql.rows(rows)).isEqualTo(before).startsWith("10000|10000|");
            assertThat(sql.run("UPDATE tried SET n = n + 1")).isEqualTo(10_000);
            assertThat(sql.run("DELETE FROM tried USING generate_series(1, 9999) i WHERE id = i"))
                    .isEqualTo(9_999);
            assertThat(sql.rows("SELECT * FROM tried")).isEqualTo("0|2");
            sql.run("DROP TABLE tried");
        }
    }

    /** Each tablet has a thousand keys. */
    @Test
    void whileSomeHaveNoMajorityALargeOneWritesNothingAndASmallOneOwnsUp() throws Exception {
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
