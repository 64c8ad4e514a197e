package io.minitable.acceptance.queries;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import io.minitable.testing.KnownBug;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;

/** Shows the wrong answers of queries that the README lists as known issues. */
class OpenAnswersTest {
    private static final TestCluster cluster = TestCluster.shared();

    @AfterAll
    static void drop() throws SQLException {
        cluster.execute("DROP TABLE IF EXISTS saved_in_c");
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
