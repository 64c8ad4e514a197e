package io.minitable.acceptance.queries;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import io.minitable.core.Key;
import io.minitable.core.Rate;
import io.minitable.testing.KnownBug;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;

/** Shows the wrong answers of queries that the README lists as known issues. */
class OpenAnswersTest {
    private static final TestCluster cluster = TestCluster.shared();

    @AfterAll
    static void drop() throws SQLException {
        cluster.execute("DROP TABLE IF EXISTS spiked", "DROP TABLE IF EXISTS saved_in_c");
    }

    @Test
    @KnownBug(value = "auto overlooks an infinite value that is not sampled", failsWith = "the sum with an infinity")
    void anUnsampledInfinityIsAnOutlier() throws SQLException {
        long unsampled = LongStream.iterate(1, id -> id + 1)
                .filter(id -> !Rate.parse("30%").hashes().contains(Key.of(id).hash()))
                .findFirst()
                .orElseThrow();
        cluster.execute(
                "CREATE TABLE spiked (id bigint PRIMARY KEY, weight float8)",
                "INSERT INTO spiked SELECT n, 1 + n % 10 / 10.0 FROM generate_series(1::bigint, 60000) n",
                "UPDATE spiked SET weight = 'Infinity' WHERE id = " + unsampled);
        cluster.createSamples("spiked", "30%");
        try (Analyst analyst =
                new Analyst(cluster, 0, "SET minitable.sample = 'auto'", "SET minitable.max_staleness = '1h'")) {
            assertThat(analyst.run("SELECT sum(weight) FROM spiked"))
                    .as("the sum with an infinity")
                    .containsExactly(List.of("Infinity"));
        }
    }

    @Test
    @KnownBug(value = "a key with a subquery is matched by its spelling", failsWith = "the subtotal's key")
    void aKeyWithASubqueryIsNullInItsSubtotalHoweverItIsSpelt() throws SQLException {
        assertThat(
                        cluster.query(
                                "SELECT (g IN (SELECT 1)) IS NULL FROM generate_series(1, 1) t (g) GROUP BY g, ROLLUP (t.g IN (SELECT 1))"))
                .as("the subtotal's key")
                .containsExactlyInAnyOrder(List.of("f"), List.of("t"));
    }

    @Test
    @KnownBug(value = "CREATE TABLE AS drops a collation", failsWith = "the saved text in lower case")
    void aSavedColumnKeepsItsCollation() throws SQLException {
        cluster.execute("CREATE TABLE saved_in_c AS SELECT 'École'::text COLLATE \"C\" AS name");
        assertThat(cluster.query("SELECT lower(name) FROM saved_in_c"))
                .as("the saved text in lower case")
                .containsExactly(List.of("École"));
    }
}
