package io.minitable.acceptance.gateway;

import static io.minitable.acceptance.gateway.Wire.query;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import io.minitable.testing.KnownBug;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Statements that write to several tablets. */
class HalfwayStatementsTest {
    private static final String INSERT = "INSERT INTO t SELECT generate_series(%d, 9999, %d)";

    private static String largeAnswer;
    private static String smallAnswer;

    /** The keys that a sound tablet has afterwards, counted from its start. */
    private static List<List<String>> written;

    /** Each tablet has a thousand keys, and some have lost their majority. The large statement has the even keys, the small one odd ones. */
    @BeforeAll
    static void writeWhileTabletsAreDown() throws Exception {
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

            largeAnswer = large.readThrough('Z');
            smallAnswer = small.readThrough('Z');
            written = cluster.query("SELECT id % 1000 FROM t WHERE id BETWEEN " + sound + " AND " + (sound + 999));
        }
    }

    @Test
    void aLargeOneWritesNothingAndASmallOneOwnsUp() {
        assertThat(largeAnswer).isEqualTo("57P03 Z");
        assertThat(smallAnswer).isEqualTo("40003 Z");
        assertThat(written).isSubsetOf(List.of(List.of("1")));
    }

    @Test
    @KnownBug(
            value = "only a statement of several batches tries its tablets first",
            failsWith = "rows of failed statements")
    void aSmallOneWritesNothingEither() {
        assertThat(written).as("rows of failed statements").isEmpty();
    }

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
            assertThat(sql.run("DELETE FROM tried WHERE id IN (SELECT generate_series(1, 9999))"))
                    .isEqualTo(9_999);
            assertThat(sql.rows("SELECT * FROM tried")).isEqualTo("0|2");
            sql.run("DROP TABLE tried");
        }
    }
}
