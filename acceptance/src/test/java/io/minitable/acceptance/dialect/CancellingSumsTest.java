package io.minitable.acceptance.dialect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.acceptance.TestCluster;
import io.minitable.testing.KnownBug;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Floating numerics whose terms cancel. In the queries, # is a huge quotient of either sign, and @ a moderate one. */
class CancellingSumsTest extends BesidePostgres {
    @BeforeAll
    static void load() throws SQLException {
        try (Pair pair = connect()) {
            pair.run(
                    "CREATE TABLE cancelling (id integer PRIMARY KEY, n bigint, x numeric(18, 3))",
                    "INSERT INTO cancelling SELECT i, (i * 7919 % 10007 - 5000) * 10::numeric ^ (i % 16) + i % 7,"
                            + " nullif(i * 7919 % 10007 - 5000, 3) * 10::numeric ^ (i % 15 - 3) * sign(i % 90) FROM generate_series(0, 999) i");
        }
        TestCluster.shared().createSamples("cancelling", "100%");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(#) FROM cancelling UNION SELECT 1 ORDER BY 1",
                "SELECT DISTINCT sum(#) FROM cancelling GROUP BY id > 499",
                "SELECT sum(#) FROM cancelling GROUP BY id > 499 INTERSECT SELECT -125.0",
                "SELECT s::float8 FROM (SELECT sum(#) s FROM cancelling GROUP BY id > 499 INTERSECT SELECT -125) t",
                "SELECT count(DISTINCT s) FROM (SELECT sum(#) s FROM cancelling GROUP BY id / 2) t",
                "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY s) FROM (SELECT sum(#) s FROM cancelling GROUP BY id / 2) t",
                "SELECT (ARRAY[sum(#)])[1], (-250 IN (SELECT sum(#) FROM cancelling))::int FROM cancelling",
                "SELECT sum(#), avg(exp(-id / 10.0)) FROM cancelling",
                "SELECT sum(abs(#)) - count(*) * 5e17, max(abs(#)) - min(abs(#)) FROM cancelling",
                "SELECT sum(abs(#) - 5e17) FROM cancelling",
                "SELECT max(abs(#) - 5e17) FROM cancelling",
                "SELECT stddev(abs(#)), variance(abs(#)) FROM cancelling",
                "SELECT abs(#) - avg(abs(#)) OVER () FROM cancelling ORDER BY id LIMIT 3",
                "SELECT ln(1 + id / 1e12) FROM cancelling WHERE id = 7",
                "SELECT sum(((id % 2 * 2 - 1) * 100 + 1e-8) / 3.0) FROM cancelling",
                "SELECT sum(CASE WHEN id < 3 THEN 1 WHEN id = 3 THEN -3 END / 10.0) FROM cancelling",
                "SELECT sum(@), sum(@) / 7, sum(@ * ln(2.0)) FROM cancelling",
                "SELECT sum(@) FROM cancelling HAVING sum(id / 3.0) > 0",
                "SELECT s / 7 FROM (SELECT sum(@) s FROM cancelling UNION SELECT 7) t ORDER BY 1",
                "SELECT sum(@) FROM cancelling HAVING sum(id / 3.0) > 0 UNION ALL SELECT 7 ORDER BY 1",
                "SELECT s * 3 FROM (SELECT 1 k, sum(@) s FROM cancelling) t JOIN cancelling ON id = k",
                "SELECT sum(x) FROM unnest(ARRAY[(1e18 + 1) / 2.0, -1e18 / 2.0]) x",
                "SELECT sum((i + 1e18) / 2.0 * (1 - i % 2 * 2)), sum(exp(i * 5.0)) FROM generate_series(0, 19) i",
                "SELECT sum(@)::float8 FROM cancelling",
                "SELECT sum(DISTINCT #) FROM cancelling",
                "SELECT sum(x) FROM unnest(ARRAY(SELECT # FROM cancelling)) x",
                "SELECT sum(exp(id / 10.0)) FROM cancelling",
                "SELECT sum(DISTINCT (id / 2 + 1e6) * (1 - id % 2 * 2) / 4.0)::float8 FROM cancelling",
                "SELECT x - x FROM unnest(ARRAY(SELECT 1e9 / 7.0)) x",
                "SELECT sqrt(avg(0.1 / 1 * 0.1) - avg(0.1 / 1) * avg(0.1 / 1)), sum(1 / (1 / 3.0 * 3 - 1 + id - id)) FROM cancelling"
            })
    void everyDigitIsRight(String written) throws SQLException {
        assertSameOnSourceAndSample(expanded(written));
    }

    /** The dividends are of every size and sign, so the quotients are rounded to every scale. */
    @ParameterizedTest
    @ValueSource(strings = {"3600.0", "1073741824.0", "100.0", "0.07", "3::numeric"})
    void quotientsByAConstantAreRoundedAsInPostgres(String divisor) throws SQLException {
        assertSameOnSourceAndSample(
                "SELECT id % 16, sum(n / $), avg(x / $) FILTER (WHERE id > 99), min(n / $), max(x / $) FROM cancelling GROUP BY ROLLUP (1)"
                        .replace("$", divisor));
        assertSameOnSourceAndSample(
                "SELECT sum(floor(n / $)), sum(ceil(n / $)), sum(round(n / $, 1)), sum(trunc(n / $, 2)) FROM (SELECT id + 199999999999999500 n FROM cancelling) t"
                        .replace("$", divisor));
    }

    @Test
    void aRoundedSumOfOver38DigitsIsOutOfRange() {
        assertThatThrownBy(() -> TestCluster.shared().query("SELECT round(sum(exp(id / 10.0)), 2) FROM cancelling"))
                .hasFieldOrPropertyWithValue("SQLState", "22003");
    }

    @Test
    void aRepeatedPanelForgetsAnOverflowAndAZeroWithTheirRows() throws SQLException {
        String panel = "SELECT k::text, sum(x) FROM overflowing GROUP BY k";
        try (Pair pair = connect();
                Statement postgres = pair.expected().createStatement();
                Statement settings = pair.actual().createStatement()) {
            pair.run("CREATE TABLE overflowing (id integer PRIMARY KEY, k float8, x float8)");
            TestCluster.shared().createSamples("overflowing", "100%");
            for (String write : List.of(
                    "INSERT INTO overflowing VALUES (1, 0, 1e308), (2, 0, 5)",
                    "INSERT INTO overflowing VALUES (3, 0, 1e308)",
                    "DELETE FROM overflowing WHERE id = 3",
                    "UPDATE overflowing SET k = '-0'")) {
                postgres.execute(write);
                String committed = TestCluster.shared()
                        .query(write + " RETURNING _commit_ts")
                        .getFirst()
                        .getFirst();
                settings.execute("SET minitable.sample = '100%'; SET minitable.min_watermark = " + committed);
                assertThat(pair.differences(panel)).as(write).isEmpty();
            }
        }
    }

    private static String expanded(String sql) {
        return sql.replace("#", "((id + 1e18) / 2.0 * (1 - id % 2 * 2))")
                .replace("@", "(((id % 2 * 2 - 1) * 100000 + 1) / 3.0)");
    }

    @Test
    @KnownBug(value = "a sum of floats starts from 0", failsWith = "the sum of -0")
    void aSumOfNegativeZerosIsNegative() throws SQLException {
        TestCluster.shared()
                .execute(
                        "CREATE TABLE zeros (id integer PRIMARY KEY, x float8); INSERT INTO zeros VALUES (1, '-0'), (2, '-0')");

        try (Pair pair = connect()) {
            assertThat(TestCluster.query(pair.actual(), "SELECT sum(x)::text FROM zeros"))
                    .as("the sum of -0")
                    .containsExactly(List.of("-0"));
        }
    }
}
