package io.minitable.acceptance.dialect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.within;

import io.minitable.acceptance.TestCluster;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Floating numerics whose terms cancel. In the queries, # is a huge quotient of either sign, and @ a moderate one. */
class CancellingSumsTest extends BesidePostgres {
    private final TestCluster cluster = TestCluster.shared();

    @BeforeAll
    static void load() throws SQLException {
        try (Pair pair = connect()) {
            pair.run(
                    "CREATE TABLE cancelling (id integer PRIMARY KEY)",
                    "INSERT INTO cancelling SELECT generate_series(0, 999)");
        }
        TestCluster.shared().createSamples("cancelling", "100%");
    }

    @Test
    void elementsThatCancelKeepTheirDigits() throws SQLException {
        assertThat(Double.parseDouble(
                        cluster.value("SELECT sum(x) FROM unnest(ARRAY[(1e18 + 1) / 2.0, -1e18 / 2.0]) x")))
                .as("a sum of elements")
                .isEqualTo(0.5);
    }

    @Test
    void aSumThatCancelsLeavesOtherColumnsAlone() {
        String sql = "SELECT sum((i + 1e18) / 2.0 * (1 - i % 2 * 2)), sum(exp(i * 5.0)) FROM generate_series(0, 19) i";

        assertThat(catchThrowable(() -> cluster.value(sql))).isNull();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(#) FROM cancelling UNION SELECT 1 ORDER BY 1",
                "SELECT DISTINCT sum(#) FROM cancelling GROUP BY id > 499",
                "SELECT sum(#) FROM cancelling GROUP BY id > 499 INTERSECT SELECT -125",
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
                "SELECT s * 3 FROM (SELECT 1 k, sum(@) s FROM cancelling) t JOIN cancelling ON id = k"
            })
    void everyDigitThatIsShownIsRight(String written) throws SQLException {
        String sql = expanded(written);
        try (Pair pair = connect();
                Statement settings = pair.actual().createStatement()) {
            List<BigDecimal> expected = numbers(Answer.of(pair.expected(), sql));
            for (String rate : List.of("off", "100%")) {
                settings.execute("SET minitable.sample = '" + rate + "'");
                assertThat(numbers(Answer.of(pair.actual(), sql))).as(rate).zipSatisfy(expected, (shown, exact) -> {
                    assertThat(shown).isCloseTo(exact, within(lastDigitOf(shown)));
                    assertThat(shown).isCloseTo(exact, within(exact.abs().movePointLeft(7)));
                });
            }
        }
    }

    @Test
    void aFloatOfASumThatCancelsHasItsDigits() throws SQLException {
        assertThat(Double.parseDouble(cluster.value(expanded("SELECT sum(@)::float8 FROM cancelling"))))
                .isEqualTo(333.3333333335);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(DISTINCT #) FROM cancelling",
                "SELECT sum(x) FROM unnest(ARRAY(SELECT # FROM cancelling)) x",
                "SELECT round(sum(exp(id / 10.0)), 2) FROM cancelling"
            })
    void whatCannotBeWorkedOutIsOutOfRange(String written) {
        assertThatThrownBy(() -> cluster.query(expanded(written))).hasFieldOrPropertyWithValue("SQLState", "22003");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(DISTINCT (id / 2 + 1e6) * (1 - id % 2 * 2) / 4.0)::float8 FROM cancelling",
                "SELECT x - x FROM unnest(ARRAY(SELECT 1e9 / 7.0)) x"
            })
    void smallerTermsThatHaveNoRecipeMayCancel(String sql) throws SQLException {
        assertThat(cluster.value(sql)).isEqualTo("0");
    }

    private static String expanded(String sql) {
        return sql.replace("#", "((id + 1e18) / 2.0 * (1 - id % 2 * 2))")
                .replace("@", "(((id % 2 * 2 - 1) * 100000 + 1) / 3.0)");
    }

    private static List<BigDecimal> numbers(Answer answer) {
        assertThat(answer.state()).as("%s", answer.error()).isEqualTo("00000");
        return answer.rows().stream().flatMap(List::stream).map(BigDecimal::new).toList();
    }

    /** Any sum of doubles may be off in its 14th digit. */
    private static BigDecimal lastDigitOf(BigDecimal shown) {
        return shown.ulp().max(shown.abs().movePointLeft(13));
    }
}
