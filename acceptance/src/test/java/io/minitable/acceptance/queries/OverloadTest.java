package io.minitable.acceptance.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class OverloadTest {
    private static final int ROWS = 30_000;
    private static final int SORTED_ROWS = 20_000;

    /** Minutes of work on the shards. */
    private static final String ENDLESS = "SELECT count(*) FROM numbers TABLESAMPLE BERNOULLI (100)"
            + " WHERE md5(md5(md5(md5(regexp_replace(repeat(id::text, 2000), '(.)(.)', '\\2\\1', 'g'))))) LIKE 'abc%'";

    private static TestCluster cluster;

    @BeforeAll
    static void start() throws SQLException {
        cluster =
                TestCluster.start(3, 2, Map.of("gateway.query_memory", "128MB", "gateway.sample_queries_at_once", "1"));
        Analyst.createNumbers(cluster, "numbers", ROWS);
        cluster.createSamples("numbers", "100%");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aQueryThatOutlastsTheStalenessLimitIsNotToldThatTheSampleIsStale() throws SQLException {
        try (Analyst analyst = new Analyst(cluster, 0, "SET minitable.max_staleness = '3s'")) {
            await().atMost(TestCluster.PATIENCE)
                    .untilAsserted(() -> analyst.assertFails(ENDLESS, "53000", "the query has run for"));
        }
    }

    @Test
    void everyQueryOfABurstIsAnswered() throws Exception {
        try (ExecutorService sessions = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<Long>> counts = new ArrayList<>();
            for (int i = 0; i < 150; i++) {
                String sql = "SELECT count(*) FROM numbers TABLESAMPLE BERNOULLI (100) WHERE weight < " + i;
                counts.add(sessions.submit(() -> {
                    try (Analyst analyst = new Analyst(cluster, 0)) {
                        return analyst.number(sql);
                    }
                }));
            }
            for (int i = 0; i < counts.size(); i++) {
                assertThat(counts.get(i).get()).isEqualTo((long) i * ROWS / 1_000);
            }
        }
    }

    @Test
    void idleCursorsLeaveTheEnginesMemoryToOthersAndLoseNoRow() throws SQLException {
        List<Analyst> idle = new ArrayList<>();
        try {
            for (int i = 0; i < 20; i++) {
                idle.add(new Analyst(
                        cluster,
                        0,
                        "BEGIN",
                        "DECLARE c CURSOR FOR SELECT id, md5(id::text) || repeat('x', 600) AS long FROM numbers WHERE id <= "
                                + SORTED_ROWS + " ORDER BY id DESC, long"));
                assertThat(idle.getLast().number("FETCH 1 FROM c")).isEqualTo(SORTED_ROWS);
            }
            List<List<String>> rest = idle.getFirst().run("FETCH ALL FROM c");
            assertThat(rest).hasSize(SORTED_ROWS - 1);
            for (int i = 0; i < rest.size(); i++) {
                assertThat(rest.get(i).getFirst()).isEqualTo(Integer.toString(SORTED_ROWS - 1 - i));
            }
        } finally {
            for (Analyst analyst : idle) {
                analyst.close();
            }
        }
    }
}
