package io.minitable.acceptance.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.acceptance.TestCluster;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreWithoutQueriesTest {
    @Test
    void aRestoreNeedsNoWorker(@TempDir Path folder) throws SQLException {
        Map<String, String> settings = Map.of(
                "backup.locations", folder.toString(),
                "controller.tablet_replicas", "1",
                "gateway.query_memory", "1kB",
                "tablet.query_memory", "1kB");
        try (TestCluster cluster = TestCluster.start(1, 1, settings)) {
            cluster.execute(
                    "CREATE TABLE t (k int PRIMARY KEY)",
                    "INSERT INTO t VALUES (1), (2), (3)",
                    "CALL minitable.backup('" + folder + "/b')");
            assertThatThrownBy(() -> cluster.value("SELECT count(*) FROM t")).isInstanceOf(SQLException.class);

            cluster.execute("CALL minitable.restore('" + folder + "/b', table_name => 't', new_name => 'again')");

            assertThat(cluster.value("SELECT k FROM again WHERE k = 3")).isEqualTo("3");
        }
    }
}
