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
                "SELECT kind, avg(weight) FROM $ WHERE # GROUP BY 1 ORDER BY 2 DESC LIMIT 10",
                "SELECT kind, stddev(weight) FROM $ WHERE # GROUP BY 1",
                "SELECT kind, percentile_cont(0.9) WITHIN GROUP (ORDER BY weight) FROM $ WHERE # GROUP BY 1",
                "SELECT k FROM generate_series(0, 2) k WHERE (SELECT sum(weight) FROM $ WHERE kind = k) > 12000000",
                "SELECT k, (SELECT sum(weight) FROM $ WHERE kind = k) FROM generate_series(0, 2) k ORDER BY 2 DESC LIMIT 1",
                "SELECT k, w FROM generate_series(0, 2) k, LATERAL (SELECT sum(weight) w FROM $ WHERE kind = k) t WHERE w > 12000000",
                "SELECT kind, stddev(weight) FROM $ GROUP BY 1 HAVING count(*) > 1000 ORDER BY 2 DESC LIMIT 1",
                "SELECT kind, sum(-weight), sum(id) FROM $ WHERE # GROUP BY 1",
                "SELECT kind, pg_size_pretty(sum(weight) FILTER (WHERE #)) FROM $ GROUP BY 1",
                "SELECT k, coalesce(w, 0) FROM generate_series(0, 2) k LEFT JOIN (SELECT kind, sum(weight) w FROM $ WHERE # GROUP BY 1) t ON kind = k",
                "SELECT k, (SELECT sum(weight) FROM $ WHERE # AND kind = k) FROM generate_series(0, 2) k",
                "WITH t AS (SELECT kind, sum(weight) w FROM $ WHERE # GROUP BY 1) SELECT kind, a.w, b.w FROM t a JOIN t b USING (kind)",
                "SELECT kind, sum(weight) FROM $ GROUP BY 1 ORDER BY 2 DESC LIMIT 1",
                "SELECT kind, avg(weight) FROM $ GROUP BY 1 HAVING count(*) > 1000 ORDER BY 2 DESC LIMIT 1",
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

    /** The giant's row is the only one of its kind, and no tail shows that its {@code id} is the least. {@code $} is where a floor may stand. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT kind, percentile_cont(0.9) WITHIN GROUP (ORDER BY id) FROM freight WHERE # GROUP BY 1 $ ORDER BY 2 LIMIT 1",
                "SELECT kind, avg(60000 - id) FROM freight WHERE # GROUP BY 1 $ ORDER BY 2 DESC LIMIT 1",
                "SELECT kind, count(*) * power(1000, kind * kind) FROM freight WHERE # GROUP BY 1 $ ORDER BY 2 DESC LIMIT 1",
                "SELECT kind, count(*) FROM freight WHERE # GROUP BY 1 $ ORDER BY 2 LIMIT 1",
                "SELECT kind, sum(-id) FROM freight WHERE # GROUP BY 1 $ ORDER BY 2 DESC LIMIT 1",
                "SELECT kind, rank() OVER (ORDER BY avg(id)) FROM freight WHERE # GROUP BY 1 $",
                "SELECT * FROM (SELECT kind, avg(id) m FROM freight WHERE # GROUP BY 1 $) t WHERE m < 40000",
                "SELECT * FROM (SELECT kind, count(*) n FROM freight WHERE # GROUP BY 1 $) t WHERE n < 40000",
                "SELECT k, lag(count(*)) OVER (ORDER BY k) FROM (SELECT kind * 2 % 3 k FROM freight WHERE #) t GROUP BY 1 $",
                "SELECT k, lead(count(*)) OVER (ORDER BY k) FROM (SELECT md5(kind::text) k FROM freight WHERE #) t GROUP BY 1 $",
                "SELECT kind, first_value(count(*)) OVER (ORDER BY kind DESC) FROM freight WHERE # GROUP BY 1 $",
                "SELECT kind, count(*) FROM freight WHERE # GROUP BY 1 $ ORDER BY 1 DESC LIMIT 1",
                "SELECT DISTINCT ON (half) id % 2 half, kind, count(*) FROM freight WHERE # GROUP BY 1, 2 $ ORDER BY 1, 2 DESC",
                "SELECT * FROM (SELECT kind, count(*), row_number() OVER (ORDER BY kind DESC) r FROM freight WHERE # GROUP BY 1 $) t WHERE r = 2"
            })
    void anAbsentGroupThatCouldChangeOtherRowsMustBeShutOutByAFloor(String sql) throws SQLException {
        assertThat(noticeOf(sql.replace("$", ""))).contains("sample=off");
        assertThat(noticeOf(sql.replace("$", "HAVING sum(7) > 1.5"))).contains("sample=off");
        assertThat(noticeOf(sql.replace("$", "HAVING count(*) >= 1000"))).contains("sample=30%");
        assertThat(noticeOf(sql.replace("$", "HAVING minitable_sample_rows() >= 30")))
                .contains("sample=30%");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT kind, count(*) FROM freight GROUP BY 1 ORDER BY 1 DESC LIMIT 4",
                "SELECT kind, count(*) FROM freight GROUP BY 1 ORDER BY 1 LIMIT 10000",
                "SELECT kind, count(*) FROM freight WHERE kind IN (0, 1) GROUP BY 1 ORDER BY 1 LIMIT 2",
                "SELECT kind, count(*), row_number() OVER (ORDER BY count(*) DESC, kind) FROM freight WHERE kind > 0 OR id > 30000 GROUP BY 1",
                "SELECT kind, date_trunc('second', avg(id) * interval '1 second'), make_interval(secs => avg(id)) FROM freight GROUP BY 1"
            })
    void aLimitThatCutsNothingOrAFormattedSpanStaysOnTheSample(String sql) throws SQLException {
        assertThat(noticeOf(sql)).contains("sample=30%");
    }

    /** {@code $} is a list of kinds. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT kind, avg(id) FROM freight WHERE # AND kind IN $ GROUP BY 1 ORDER BY 2 LIMIT 1",
                "SELECT kind, percentile_cont(0.9) WITHIN GROUP (ORDER BY id) FROM freight WHERE # AND kind IN $ GROUP BY 1 ORDER BY 2 LIMIT 2",
                "SELECT kind, id % 2, avg(id) FROM freight WHERE # AND kind IN $ AND id % 2 IN (0, 1) GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 2",
                "SELECT kind, rank() OVER (ORDER BY avg(id)) FROM freight WHERE # AND kind IN $ GROUP BY 1"
            })
    void aContestOfNamedGroupsNeedsNoFloorIfAllAreSampled(String sql) throws SQLException {
        assertThat(noticeOf(sql.replace("$", "(0, 1)"))).contains("sample=30%");
        assertThat(noticeOf(sql.replace("$", "(0, 1, 2)"))).contains("sample=off");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT kind, id % 2, avg(id) FROM freight WHERE kind IN (0, 1) GROUP BY 1, 2 ORDER BY 3 LIMIT 1",
                "SELECT kind, avg(id) FROM freight WHERE kind IN (0, 1) OR weight > 2000 GROUP BY 1 ORDER BY 2 LIMIT 1",
                "SELECT * FROM (SELECT kind, avg(id) m FROM freight WHERE # AND kind IN (0, 1, 2) GROUP BY 1) t, generate_series(1, 2) ORDER BY m LIMIT 1",
                "SELECT kind, avg(id) FROM freight WHERE # AND kind IN (0, 1, 2) GROUP BY ROLLUP (1) ORDER BY 2 LIMIT 1"
            })
    void groupsThatAreNotAllNamedStillNeedOne(String sql) throws SQLException {
        assertThat(noticeOf(sql)).contains("sample=off");
    }

    /** Only the giant's row repeats its element. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "unnest(string_to_array(kind || repeat(',2', weight / 50000), ',')) tag",
                "jsonb_array_elements_text(('[' || kind || repeat(',2', weight / 50000) || ']')::jsonb) tag",
                "generate_series(1::bigint, 1 + weight / 60000) n, LATERAL (SELECT kind + sign(n) AS tag) t"
            })
    void anUnsampledRowMayRepeatAnElement(String tags) throws SQLException {
        assertThat(noticeOf("SELECT tag, count(*) FROM freight, " + tags + " GROUP BY 1"))
                .contains("sample=off");
        assertThat(noticeOf("SELECT tag, count(DISTINCT id) FROM freight, " + tags + " GROUP BY 1"))
                .contains("sample=30%");
    }

    @ParameterizedTest
    @ValueSource(strings = {"unnest(ARRAY[kind, 7]) WITH ORDINALITY t (tag, place)", "generate_series(0, kind) tag"})
    void elementsThatCannotRepeatOftenAreCountedOnASample(String tags) throws SQLException {
        assertThat(noticeOf("SELECT tag, count(*) FROM freight, " + tags + " GROUP BY 1"))
                .contains("sample=30%");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT kind, percentile_cont(0.9) WITHIN GROUP (ORDER BY weight) FROM freight WHERE # GROUP BY 1 ORDER BY 2 DESC LIMIT 1",
                "SELECT kind, count(*), max(kind) OVER () FROM freight WHERE # GROUP BY 1",
                "SELECT avg(w / i) FROM (SELECT sum(weight::float8) w, sum(id + 60000) i FROM freight GROUP BY crate) t"
            })
    void aGiantThatNoBoundAllowsForIsNotOverlooked(String sql) throws SQLException {
        assertThat(noticeOf(sql)).contains("sample=off");
    }

    /** Each is a key of consecutive groups. {@code $} is a time that is in another month for each kind. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "kind",
                "date '2026-01-01' + kind",
                "date_trunc('month', $)",
                "date_trunc('month', $)::date",
                "extract(month FROM $)",
                "date_bin('31 days', $, '2026-01-01')",
                "floor(extract(epoch FROM $) / 2678400) * 2678400"
            })
    void aNeighbourIsKnownIfNoKeyFitsBetween(String key) throws SQLException {
        String sql = "SELECT k, lag(n) OVER (ORDER BY k) FROM (SELECT "
                + key.replace("$", "timestamptz '2026-01-05' + kind * interval '31 days'")
                + " k, count(*) n FROM freight WHERE kind <> %d GROUP BY 1) t";
        assertThat(noticeOf(sql.formatted(3))).contains("sample=30%");
        assertThat(noticeOf(sql.formatted(1))).contains("sample=off");
    }

    @Test
    void gaugesMakeNoQueryTooDeep() throws SQLException {
        assertThat(
                        noticeOf(
                                "WITH t AS (SELECT kind, avg(1.0 / (id + 100000)) f FROM freight GROUP BY 1 HAVING count(*) > 500) SELECT * FROM t WHERE f >= (SELECT max(f) FROM t)"))
                .contains("sample=30%");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM (SELECT kind, avg(id) m FROM freight WHERE # GROUP BY 1 ORDER BY count(*) DESC LIMIT 10) t ORDER BY m LIMIT 1",
                "SELECT kind, avg(id) FROM freight WHERE # GROUP BY 1 HAVING count(*) >= (SELECT count(*) / 100000.0 FROM freight) ORDER BY 2 LIMIT 1",
                "SELECT kind, cume_dist() OVER (ORDER BY count(*) DESC) FROM freight WHERE # GROUP BY 1",
                "SELECT age(to_timestamp(avg(id) FILTER (WHERE kind = 0)), to_timestamp(avg(id) FILTER (WHERE kind = 1))) FROM freight",
                "SELECT to_timestamp(1000 * avg(id))::date - date '1970-12-14' FROM freight",
                "SELECT avg(id) FILTER (WHERE kind = 0) * interval '1 second' - avg(id) FILTER (WHERE kind = 1) * interval '1 second' FROM freight"
            })
    void neitherAFalseFloorNorADifferenceOfIntervalsPasses(String sql) throws SQLException {
        assertThat(noticeOf(sql)).contains("sample=off");
    }

    @ParameterizedTest
    @ValueSource(strings = {"kind DESC", "avg(id)"})
    void anOffsetWithoutALimitMaySkipAnAbsentGroup(String order) throws SQLException {
        String sql = "SELECT kind, count(*) FROM freight WHERE # GROUP BY 1 $ ORDER BY " + order + " OFFSET 1";
        assertThat(noticeOf(sql.replace("$", ""))).contains("sample=off");
        assertThat(noticeOf(sql.replace("$", "HAVING count(*) >= 1000"))).contains("sample=30%");
    }

    @Test
    void aFloorCountsOnlyForItsOwnSideOfAJoin() throws SQLException {
        assertThat(
                        noticeOf(
                                "SELECT kind, m FROM (SELECT id % 2 half FROM freight GROUP BY 1 HAVING count(*) > 1000) big JOIN (SELECT id % 2 half, kind, avg(id) m FROM freight WHERE # GROUP BY 1, 2) g USING (half) ORDER BY m LIMIT 1"))
                .as("the least of the finer groups")
                .contains("sample=off");
    }

    @Test
    void theLastKeyWithRowsMayBeAbsentBesideACalendar() throws SQLException {
        assertThat(
                        noticeOf(
                                "SELECT k, n FROM generate_series(0, 2) k LEFT JOIN (SELECT kind, count(*) n FROM freight WHERE # GROUP BY 1) g ON kind = k WHERE n > 0 ORDER BY k DESC LIMIT 1"))
                .as("the last key with rows")
                .contains("sample=off");
    }

    @Test
    @KnownBug(value = "the smallest of named groups is refused", failsWith = "the smallest named group")
    void theSmallestOfNamedGroupsNeedsNoFloor() throws SQLException {
        assertThat(noticeOf("SELECT kind, count(*) FROM freight WHERE kind IN (0, 1) GROUP BY 1 ORDER BY 2 LIMIT 1"))
                .as("the smallest named group")
                .contains("sample=30%");
    }

    private static String noticeOf(String sql) throws SQLException {
        try (Analyst analyst =
                new Analyst(cluster, 0, "SET minitable.sample = 'auto'", "SET minitable.max_staleness = '1h'")) {
            analyst.run(sql.replace("#", "(kind < 2 OR weight > 2000)"));
            return analyst.notices().getFirst();
        }
    }
}
