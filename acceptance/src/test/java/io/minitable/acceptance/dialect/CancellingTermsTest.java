package io.minitable.acceptance.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import io.minitable.testing.KnownBug;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The checks of cancelling terms beside clamps, subqueries and random numbers. */
class CancellingTermsTest extends BesidePostgres {
    @BeforeAll
    static void load() throws SQLException {
        try (Pair both = connect()) {
            both.run(
                    "CREATE TABLE fees (id integer PRIMARY KEY, zone integer, price numeric(12, 2), cost numeric(12, 2))",
                    "INSERT INTO fees SELECT i, i % 5, i * 37 % 10000 / 100.0, i * 41 % 10000 / 100.0 FROM generate_series(0, 999) i",
                    "CREATE TABLE fee_rates (zone integer PRIMARY KEY, rate numeric(10, 4))",
                    "INSERT INTO fee_rates VALUES (0, 1), (1, 1.1), (2, 0.9), (3, 3), (4, 150)");
        }
        TestCluster.shared().createSamples("fees", "100%");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum((id + 1e18 + (random() * 0)::int) / 2.0 * (1 - id % 2 * 2))::int FROM fees",
                "SELECT sum((id + 1e18) / 2.0 * (1 - id % 2 * 2)) FILTER (WHERE random() < 2)::int FROM fees",
                "SELECT (sum(CASE WHEN random() < 2 THEN (id + 1e18) / 2.0 * (1 - id % 2 * 2) END) OVER ())::int FROM fees LIMIT 1",
                "SELECT sum(greatest((id + 1e18) / 2.0 - 5e17, 100))::int FROM fees",
                "SELECT zone, sign(sum((SELECT (rate - 1) / 4 FROM fee_rates r WHERE r.zone = f.zone))) FROM fees f GROUP BY 1",
                "SELECT cardinality(array_remove(array_agg(nullif(zone, 0) / 10.0), NULL)) FROM fees",
                "SELECT floor(sum((SELECT rate / 4 FROM fee_rates r WHERE r.zone = f.zone))) FROM fees f",
                "SELECT round(avg(-ln(1 - least(greatest(1 / (1 + exp(1.5 - 0.3 * ln(price + 1.0))), 0.001), 0.999))), 3) FROM fees"
            })
    void theAnswerIsPostgresOwn(String sql) throws SQLException {
        assertSameOnSourceAndSample(sql);
    }

    @Test
    void aSumOfRandomTermsIsShownWithItsDigits() throws SQLException {
        assertThat(
                        new BigDecimal(
                                TestCluster.shared()
                                        .value(
                                                "SELECT sum(CASE WHEN random() < 2 THEN (id + 1e18) / 2.0 * (1 - id % 2 * 2) END) FROM fees")))
                .isEqualByComparingTo("-250");
    }

    @Test
    void clampsMayBeNested() throws SQLException {
        assertSameOnSourceAndSample(
                "SELECT round(sum(" + nested("greatest(%s - cost / 7, 0) * 1.1", 9) + "), 2) FROM fees");
    }

    @Test
    void checksThatWouldFillTheGatewayAreRefused() throws SQLException {
        try (Pair both = connect()) {
            String sql = "SELECT sum(" + nested("sqrt(abs(%s - cost / 7))", 9) + ") FROM fees";
            assertThat(Answer.of(both.actual(), sql).state()).isEqualTo("54001");
        }
    }

    @Test
    @KnownBug(
            value = "a numeric that was cut loses its size in an array, a scalar subquery or max",
            failsWith = "47.61904761428")
    void arithmeticOnACutNumericShowsOnlyRightDigits() throws SQLException {
        String sum = "SELECT sum(((id % 2 * 2 - 1) * 100000 + 1) / 3.0) FROM fees";
        BigDecimal shown = new BigDecimal(TestCluster.shared().value("SELECT (" + sum + ") / 7"));
        assertThat(shown.subtract(new BigDecimal("47.6190476190714286")).abs())
                .as("the error of %s", shown)
                .isLessThanOrEqualTo(shown.ulp());
    }

    private static String nested(String level, int depth) {
        return depth == 0 ? "price / 3" : level.formatted(nested(level, depth - 1));
    }

    private static void assertSameOnSourceAndSample(String sql) throws SQLException {
        try (Pair both = connect();
                Statement settings = both.actual().createStatement()) {
            assertThat(both.differences(sql)).isEmpty();
            settings.execute("SET minitable.sample = '100%'");
            assertThat(both.differences(sql)).isEmpty();
        }
    }
}
