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
    @KnownBug(value = "CREATE TABLE AS drops a collation", failsWith = "the saved text in lower case")
    void aSavedColumnKeepsItsCollation() throws SQLException {
        cluster.execute("CREATE TABLE saved_in_c AS SELECT 'École'::text COLLATE \"C\" AS name");
        assertThat(cluster.query("SELECT lower(name) FROM saved_in_c"))
                .as("the saved text in lower case")
                .containsExactly(List.of("École"));
    }
}
