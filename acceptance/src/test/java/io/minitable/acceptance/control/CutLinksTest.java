package io.minitable.acceptance.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** No cut is healed before a write made during it has shown in the sample. Only Linux has all the loopback addresses. */
@EnabledOnOs(OS.LINUX)
class CutLinksTest {
    private int rows;

    @Test
    void writesAndAnswersGoOnWhileLinksAreCut(@TempDir Path folder) throws Exception {
        try (CuttableCluster cluster = new CuttableCluster(folder)) {
            cluster.start();
            eventually(cluster, "CREATE TABLE IF NOT EXISTS docs (id int PRIMARY KEY)");
            eventually(cluster, "CALL minitable.create_sample('docs', '100%')");
            awaitProgress(cluster);
            List<String> tabletLeader = List.of(eventually(cluster, "SELECT leader FROM minitable.tablets"));
            List<String> keeper =
                    List.of(eventually(cluster, "SELECT name FROM minitable.nodes WHERE leads_controllers"));

            cluster.cutOneWay(tabletLeader, cluster.named("gateway"));
            awaitProgress(cluster);
            cluster.cutOneWay(tabletLeader, cluster.named("sample"));
            awaitProgress(cluster);
            cluster.cutOneWay(cluster.named("sample"), keeper);
            awaitProgress(cluster);
            await().atMost(TestCluster.PATIENCE)
                    .untilAsserted(() -> assertThat(cluster.status())
                            .containsPattern("gateway-1 +" + tabletLeader.getFirst() + " +\\w"));

            cluster.heal();
            cluster.cutOneWay(cluster.named("controller"), tabletLeader);
            cluster.cutOneWay(cluster.named("gateway"), cluster.named("sample"));
            cluster.cutOneWay(keeper, cluster.named("gateway"));
            awaitProgress(cluster);
        }
    }

    private void awaitProgress(CuttableCluster cluster) {
        eventually(cluster, "INSERT INTO docs VALUES (" + ++rows + ") ON CONFLICT DO NOTHING");
        await().atMost(TestCluster.PATIENCE)
                .untilAsserted(
                        () -> assertThat(eventually(cluster, "SELECT count(*) FROM docs TABLESAMPLE BERNOULLI (100)"))
                                .isEqualTo(Integer.toString(rows)));
    }

    /** Repeats the statement until it succeeds, and gives its first value, if it has one. */
    private static String eventually(CuttableCluster cluster, String sql) {
        return await().atMost(TestCluster.PATIENCE)
                .ignoreExceptionsInstanceOf(SQLException.class)
                .until(
                        () -> {
                            try (Connection connection = cluster.connect();
                                    Statement statement = connection.createStatement()) {
                                return statement.execute(sql)
                                                && statement.getResultSet().next()
                                        ? statement.getResultSet().getString(1)
                                        : "";
                            }
                        },
                        value -> value != null);
    }
}
