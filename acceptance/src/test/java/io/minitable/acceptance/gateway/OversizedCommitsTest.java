package io.minitable.acceptance.gateway;

import static io.minitable.acceptance.gateway.Wire.query;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.acceptance.TestCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Writes with more keys than the tablet servers may lock on their heaps. Each begins with one row in {@code t}. */
class OversizedCommitsTest {
    private static final String MANY = "SELECT md5(i::text) FROM generate_series(1, 60000) i";
    private static final String ROWS_AND_TIMESTAMPS = "SELECT count(*) || ' ' || count(DISTINCT _commit_ts) FROM t";

    @AutoClose
    private static final TestCluster CLUSTER = TestCluster.start(1, 1, Map.of("tablet.lock_bytes", "200kB"));

    @ParameterizedTest
    @CsvSource(delimiter = '/', quoteCharacter = '"', textBlock = """
            INSERT INTO t MANY                                                  / 60001 2
            INSERT INTO t VALUES ('b'); INSERT INTO t MANY                      / 60002 2
            TRUNCATE t; INSERT INTO t MANY                                      / 60000 1
            INSERT INTO t VALUES ('b'); INSERT INTO t MANY RETURNING _commit_ts / 60002 2
            BEGIN; INSERT INTO t MANY; COMMIT                                   / 60001 2
            DELETE FROM t WHERE id = 'a'; INSERT INTO t MANY                    / 60000 1
            """)
    void theyAreOneCommit(String sql, String rowsAndTimestamps) throws Exception {
        CLUSTER.execute("DROP TABLE IF EXISTS t", "CREATE TABLE t (id text PRIMARY KEY)", "INSERT INTO t VALUES ('a')");
        try (Wire wire = new Wire(CLUSTER)) {
            assertThat(wire.send(query(sql.replace("MANY", MANY))).readThrough('Z'))
                    .endsWith("C Z")
                    .doesNotContain("N");
        }

        assertThat(CLUSTER.value(ROWS_AND_TIMESTAMPS)).isEqualTo(rowsAndTimestamps);
    }

    @Test
    void withAtomicOffAReloadIsStillOneCommitHoweverLarge() throws Exception {
        CLUSTER.execute("DROP TABLE IF EXISTS t", "CREATE TABLE t (id text PRIMARY KEY) WITH (tablet_splits = '{m}')");
        CLUSTER.execute(
                "SET minitable.atomic = off", "BEGIN", "TRUNCATE t", "INSERT INTO t VALUES ('a'), ('z')", "COMMIT");
        assertThat(CLUSTER.value(ROWS_AND_TIMESTAMPS)).isEqualTo("2 1");

        CLUSTER.execute("SET minitable.atomic = off", "BEGIN", "TRUNCATE t", "INSERT INTO t " + MANY, "COMMIT");
        assertThat(CLUSTER.value(ROWS_AND_TIMESTAMPS)).isEqualTo("60000 1");
    }

    /** The list of pages has each one's first key, so long keys soon fill it. */
    @Test
    void oneWhoseListOfPagesDoesNotFitIsRefusedWhole() throws Exception {
        CLUSTER.execute("DROP TABLE IF EXISTS t", "CREATE TABLE t (id text PRIMARY KEY)", "INSERT INTO t VALUES ('a')");
        String load = "INSERT INTO t SELECT repeat(md5(i::text), 125) FROM generate_series(1, 5000) i";

        for (String sql : List.of(load, "BEGIN; TRUNCATE t; " + load + "; COMMIT")) {
            assertThatThrownBy(() -> CLUSTER.execute(sql))
                    .hasFieldOrPropertyWithValue("SQLState", "53400")
                    .hasMessageContaining("tablet.lock_bytes");
            assertThat(CLUSTER.query("SELECT id FROM t")).containsExactly(List.of("a"));
        }
    }

    @Test
    void aSavedQueryIsOneCommit() throws Exception {
        CLUSTER.execute("DROP TABLE IF EXISTS t", "CREATE TABLE t AS " + MANY);

        assertThat(CLUSTER.value(ROWS_AND_TIMESTAMPS)).isEqualTo("60000 1");
    }
}
