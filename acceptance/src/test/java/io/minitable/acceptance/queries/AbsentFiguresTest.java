package io.minitable.acceptance.queries;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import io.minitable.core.Key;
import io.minitable.core.Rate;
import io.minitable.testing.KnownBug;
import java.sql.SQLException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The automatic rate does not pass an answer that lacks a figure because the sample lacks its rows. One unsampled row of kind 2 outweighs all the others. */
class AbsentFiguresTest {
    private static final TestCluster cluster = TestCluster.shared();
    private static final long GIANT = LongStream.iterate(2, id -> id + 3)
            .filter(id -> !Rate.parse("30%").hashes().contains(Key.of(id).hash()))
            .filter(id -> !Rate.parse("30%").hashes().contains(Key.of(id / 4).hash()))
            .findFirst()
            .orElseThrow();

    @BeforeAll
    static void load() throws SQLException {
        cluster.execute(
                "CREATE TABLE freight (id bigint PRIMARY KEY, kind int, weight int, crate bigint GENERATED ALWAYS AS (id / 4) STORED)",
                "INSERT INTO freight SELECT n, n % 3, n * 7919 % 1000 + 200 * (2 - n % 3) FROM generate_series(1::bigint, 60000) n",
                "UPDATE freight SET weight = 1000000000 WHERE id = " + GIANT);
        cluster.createSamples("freight", "30%");
        cluster.execute("CALL minitable.create_sample('freight', '30%', by => 'crate', wait => true)");
    }

    @AfterAll
    static void drop() throws SQLException {
        cluster.execute("DROP TABLE freight");
    }

    /** {@code #} is true in all the rows of kinds 0 and 1, and in the giant. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT kind, sum(weight) FROM $ WHERE # GROUP BY 1",
                "SELECT kind, avg(weight) * count(*) FROM $ WHERE # GROUP BY 1",
                "SELECT kind, avg(weight) FROM $ WHERE # GROUP BY 1 ORDER BY 2 DESC LIMIT 1",
                "SELECT kind, sum(-weight), sum(id) FROM $ WHERE # GROUP BY 1",
                "SELECT kind, pg_size_pretty(sum(weight) FILTER (WHERE #)) FROM $ GROUP BY 1",
                "SELECT k, coalesce(w, 0) FROM generate_series(0, 2) k LEFT JOIN (SELECT kind, sum(weight) w FROM $ WHERE # GROUP BY 1) t ON kind = k",
                "SELECT k, (SELECT sum(weight) FROM $ WHERE # AND kind = k) FROM generate_series(0, 2) k",
                "WITH t AS (SELECT kind, sum(weight) w FROM $ WHERE # GROUP BY 1) SELECT kind, a.w, b.w FROM t a JOIN t b USING (kind)",
                "SELECT kind, sum(weight) FROM $ GROUP BY 1 ORDER BY 2 DESC LIMIT 1",
                "SELECT kind, avg(weight) FROM $ GROUP BY 1 ORDER BY 2 DESC LIMIT 1",
                "SELECT avg(w) FROM (SELECT max(weight) w FROM $ GROUP BY crate) t",
                "SELECT avg(w / n) FROM (SELECT sum(weight) w, count(*) n FROM $ GROUP BY crate) t",
                "SELECT sum(w) FROM (SELECT sum(weight) w, count(*) n FROM $ GROUP BY crate) t WHERE n > 2",
                "SELECT n, sum(w) FROM (SELECT sum(weight) w, count(*) n FROM $ GROUP BY crate) t WHERE n > 2 GROUP BY 1",
                "SELECT kind, sum(weight) FROM $ GROUP BY 1 HAVING sum(weight) > 12000000",
                "SELECT kind, w FROM (SELECT kind, sum(weight) w, rank() OVER (ORDER BY sum(weight) DESC) FROM $ GROUP BY 1) t WHERE rank <= 2"
            })
    void aGroupIsNotLeftOutOrBlankForLackOfItsGiant(String sql) throws SQLException {
        assertThat(noticeOf(sql.replace("$", "(SELECT * FROM freight WHERE weight < 2000) f")))
                .contains("sample=30%");
        assertThat(noticeOf(sql.replace("$", "freight"))).contains("sample=off");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT k, coalesce(m, 0) FROM generate_series(0, 2) k LEFT JOIN (SELECT kind, avg(id) m FROM freight WHERE # GROUP BY 1) t ON kind = k",
                "SELECT k, (SELECT avg(id)::text FROM freight WHERE # AND kind = k GROUP BY kind) FROM generate_series(0, 2) k",
                "SELECT kind, CASE WHEN count(*) FILTER (WHERE #) > 0 THEN (avg(id) FILTER (WHERE #))::text ELSE '-' END FROM freight GROUP BY 1",
                "SELECT kind, a.n + b.n FROM (SELECT kind, count(*) n FROM freight GROUP BY 1) a LEFT JOIN (SELECT kind, count(*) n FROM freight WHERE # GROUP BY 1) b USING (kind)",
                "SELECT -1, count(*) FROM freight UNION ALL SELECT kind, sum(weight) FROM freight WHERE # AND kind = 2 GROUP BY 1"
            })
    void aBlankDoesNotPassForAFigureThatMayBeLarge(String sql) throws SQLException {
        assertThat(noticeOf(sql)).contains("sample=off");
    }

    @Test
    @KnownBug(
            value = "a percentile has no tail to show the groups that the sample lacks",
            failsWith = "the top percentile")
    void theGroupWithTheTopPercentileIsNotLeftOut() throws SQLException {
        assertThat(
                        noticeOf(
                                "SELECT kind, percentile_cont(0.9) WITHIN GROUP (ORDER BY weight) FROM freight WHERE # GROUP BY 1 ORDER BY 2 DESC LIMIT 1"))
                .as("the top percentile")
                .contains("sample=off");
    }

    private static String noticeOf(String sql) throws SQLException {
        try (Analyst analyst =
                new Analyst(cluster, 0, "SET minitable.sample = 'auto'", "SET minitable.max_staleness = '1h'")) {
            analyst.run(sql.replace("#", "(kind < 2 OR weight > 2000)"));
            return analyst.notices().getFirst();
        }
    }
}
