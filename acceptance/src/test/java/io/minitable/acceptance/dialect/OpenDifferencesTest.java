package io.minitable.acceptance.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.testing.KnownBug;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries that PostgreSQL answers otherwise, and should not. */
class OpenDifferencesTest extends BesidePostgres {
    @ParameterizedTest
    @KnownBug(
            value = "numerics without exact digits are refused far from any boundary",
            failsWith = "too near a boundary")
    @ValueSource(
            strings = {
                "SELECT count(*) FROM generate_series(1, 9) i WHERE i IN (SELECT unnest(string_to_array('1,2', ',')::numeric[]))",
                "SELECT count(*) FROM generate_series(1, 9) i"
                        + " WHERE i > ALL (SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY k / 7.0) FROM generate_series(1, 9) k)"
            })
    void aListOfFloatingNumericsIsCompared(String sql) throws SQLException {
        try (Pair both = connect()) {
            assertThat(both.differences(sql)).isEmpty();
        }
    }
}
