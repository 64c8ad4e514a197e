package io.minitable.acceptance.gateway;

import static io.minitable.acceptance.gateway.Wire.query;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Writes with more keys than the tablet servers have memory to lock. Each begins with one row in {@code t}. */
class OversizedCommitsTest {
    private static final String MANY = "SELECT md5(i::text) FROM generate_series(1, 60000) i";

    @AutoClose
    private static final TestCluster CLUSTER = TestCluster.start(1, 1, Map.of("tablet.lock_bytes", "100kB"));

    @ParameterizedTest
    @CsvSource(delimiter = '/', quoteCharacter = '"', textBlock = """
            INSERT INTO t MANY                                      / N C Z / 60001
            INSERT INTO t VALUES ('b'); INSERT INTO t MANY          / N C Z / 60002
            TRUNCATE t; INSERT INTO t MANY                          / N C Z / 60000
            DROP TABLE t; CREATE TABLE t AS MANY                    / N C Z / 60000
            INSERT INTO t VALUES ('b'); INSERT INTO t MANY RETURNING _commit_ts / 53400 Z / 1
            BEGIN; INSERT INTO t MANY; COMMIT                       / 53400 Z / 1
            DELETE FROM t WHERE id = 'a'; INSERT INTO t MANY        / 53400 Z / 1
            """)
    void theyGoRowByRowWithAWarningUnlessTheyAreABlockOrCouldLoseRows(String sql, String lastAnswers, String rows)
            throws Exception {
        CLUSTER.execute("DROP TABLE IF EXISTS t", "CREATE TABLE t (id text PRIMARY KEY)", "INSERT INTO t VALUES ('a')");
        try (Wire wire = new Wire(CLUSTER)) {
            assertThat(wire.send(query(sql.replace("MANY", MANY))).readThrough('Z'))
                    .endsWith(lastAnswers);
        }

        assertThat(CLUSTER.value("SELECT count(*) FROM t")).isEqualTo(rows);
    }

    @Test
    void withAtomicOffAReloadIsStillOneCommitUnlessItIsTooLargeForOne() throws Exception {
        CLUSTER.execute("DROP TABLE IF EXISTS t", "CREATE TABLE t (id text PRIMARY KEY) WITH (tablet_splits = '{m}')");
        CLUSTER.execute(
                "SET minitable.atomic = off", "BEGIN", "TRUNCATE t", "INSERT INTO t VALUES ('a'), ('z')", "COMMIT");
        assertThat(CLUSTER.value("SELECT count(*) || ' ' || count(DISTINCT _commit_ts) FROM t"))
                .isEqualTo("2 1");

        CLUSTER.execute("SET minitable.atomic = off", "BEGIN", "TRUNCATE t", "INSERT INTO t " + MANY, "COMMIT");
        assertThat(CLUSTER.value("SELECT count(*) FROM t")).isEqualTo("60000");
    }
}
