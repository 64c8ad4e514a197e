package io.minitable.acceptance.queries;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import io.minitable.core.Key;
import io.minitable.core.Rate;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One row has the values that are not finite. No sample has it, and it is the only one of kind 2. */
class InfiniteValuesTest {
    private static final TestCluster cluster = TestCluster.shared();
    private static final long SPIKE = LongStream.iterate(1, id -> id + 1)
            .filter(id -> !Rate.parse("30%").hashes().contains(Key.of(id).hash()))
            .filter(id -> !Rate.parse("30%").hashes().contains(Key.of(id / 4).hash()))
            .findFirst()
            .orElseThrow();

    @BeforeAll
    static void load() throws SQLException {
        cluster.execute(
                "CREATE TABLE spiked (id bigint PRIMARY KEY, kind int, up float8, down real, nan float8, plain float8, crate bigint GENERATED ALWAYS AS (id / 4) STORED)",
                "INSERT INTO spiked SELECT n, n % 2, w, w, w, w FROM (SELECT n, 2 + n % 10 / 10.0 w FROM generate_series(1::bigint, 60000) n) t",
                "UPDATE spiked SET kind = 2, up = 'Infinity', down = '-Infinity', nan = 'NaN' WHERE id = " + SPIKE);
        cluster.createSamples("spiked", "30%");
        cluster.execute("CALL minitable.create_sample('spiked', '30%', by => 'crate', wait => true)");
    }

    @AfterAll
    static void drop() throws SQLException {
        cluster.execute("DROP TABLE spiked");
    }

    private static Analyst analyst() throws SQLException {
        return new Analyst(cluster, 0, "SET minitable.sample = 'auto'", "SET minitable.max_staleness = '1h'");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT sum($) FROM spiked                                             | up   | Infinity
            SELECT avg($) FROM spiked                                             | down | -Infinity
            SELECT sum(-$) FROM spiked                                            | nan  | NaN
            SELECT stddev($) FROM spiked                                          | up   | NaN
            SELECT avg(ln($)) FROM spiked                                         | nan  | NaN
            SELECT avg(w) FROM (SELECT sum($) w FROM spiked GROUP BY crate) t     | up   | Infinity
            SELECT avg(ln(w)) FROM (SELECT sum($) w FROM spiked GROUP BY crate) t | up   | Infinity
            """)
    void anUnsampledValueThatIsNotFiniteIsAnOutlier(String sql, String column, String figure) throws SQLException {
        try (Analyst analyst = analyst()) {
            assertThat(analyst.run(sql.replace("$", column))).containsExactly(List.of(figure));
            analyst.run(sql.replace("$", "plain"));
            assertThat(analyst.notices().getFirst()).contains("sample=30%");
        }
    }

    @ParameterizedTest
    @CsvSource({"NaN", "Infinity"})
    void oneThatIsSampledIsTheMean(String value) throws SQLException {
        try (Analyst analyst = analyst()) {
            assertThat(analyst.run("SELECT avg(CASE WHEN id %% 100 = 0 THEN '%s' ELSE plain END) FROM spiked"
                            .formatted(value)))
                    .containsExactly(List.of(value));
        }
    }

    @Test
    void aGroupOfNothingElseLeadsATopList() throws SQLException {
        try (Analyst analyst = analyst()) {
            assertThat(analyst.run("SELECT sum(nan) FROM spiked GROUP BY kind ORDER BY 1 DESC LIMIT 1"))
                    .containsExactly(List.of("NaN"));
        }
    }

    @Test
    void aQueryThatLeavesItOutStaysOnTheSample() throws SQLException {
        try (Analyst analyst = analyst()) {
            analyst.run("SELECT kind, sum(up), avg(nan) FROM spiked WHERE kind < 2 GROUP BY 1");
            assertThat(analyst.notices().getFirst()).contains("sample=30%");
            analyst.run("SELECT avg(nullif(nan, 'NaN')), sum(least(up, 3)) FROM spiked");
            assertThat(analyst.notices().getFirst()).contains("sample=30%");
        }
    }
}
