package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.minitable.acceptance.TestCluster;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalNode;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A block's gateway stands still for longer than its locks last. The table {@code t} has the rows 1 and 2, in two tablets. */
class LostLocksTest {
    private static TestCluster cluster;

    @BeforeAll
    static void start() {
        cluster = TestCluster.start(1, 1, Map.of());
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '/', textBlock = """
            UPDATE t SET n = n + 1                  / UPDATE t SET n = 0 WHERE id = 2                 / 40001 / 1|10 2|0
            UPDATE t SET n = n + 1 WHERE id = 1     / UPDATE t SET n = 0 WHERE id = 1                 / 40001 / 1|0 2|20
            UPDATE t SET n = n + 1                  / BEGIN; DELETE FROM t; ROLLBACK                  / 0     / 1|11 2|21
            INSERT INTO t VALUES (9, 0); INSERT INTO t SELECT 3, count(*) FROM t; DELETE FROM t WHERE id = 9 \
                / BEGIN; INSERT INTO t VALUES (9, 0); INSERT INTO t SELECT 4, count(*) FROM t; DELETE FROM t WHERE id = 9; COMMIT \
                / 40001 / 1|10 2|20 4|3
            INSERT INTO t VALUES (9, 0); INSERT INTO t SELECT 3, count(*) FROM t; DELETE FROM t WHERE id = 9 \
                / INSERT INTO t VALUES (9, 0) & INSERT INTO t SELECT 4, count(*) FROM t & DELETE FROM t WHERE id = 9 \
                / 40001 / 1|10 2|20 4|3
            INSERT INTO t SELECT 3, count(*) FROM t; SELECT * FROM t \
                / BEGIN; INSERT INTO t VALUES (8, 0), (9, 0); COMMIT & DELETE FROM t WHERE id = 9 / 0 / 1|10 2|20 3|2 8|0
            ALTER TABLE t RENAME TO old; CREATE TABLE t AS SELECT * FROM old; DROP TABLE old \
                / INSERT INTO t VALUES (3, 30) / 40001 / 1|10 2|20 3|30
            """)
    void itCommitsOnlyIfNoRivalHasComeBetween(String own, String rivals, String outcome, String rows) throws Exception {
        LocalNode gateway = cluster.nodes(RoleName.GATEWAY).getFirst();
        try (var block = new Sql(cluster.connect(0, "minitable"));
                var other = new Sql(cluster.connect(1, "minitable"))) {
            other.run(
                    "DROP TABLE IF EXISTS t; CREATE TABLE t (id integer PRIMARY KEY, n integer) WITH (tablet_splits = '{2}')");
            other.run("INSERT INTO t VALUES (1, 10), (2, 20)");
            block.run("BEGIN; " + own);
            cluster.pause(gateway);
            try {
                for (String sent : Splitter.on('&').split(rivals)) {
                    other.run(sent);
                }
            } finally {
                cluster.resume(gateway);
            }

            assertThat(block.start("COMMIT").get()).isEqualTo(outcome);
            assertThat(other.rows("SELECT * FROM t ORDER BY id")).isEqualTo(rows);
        }
    }
}
