package io.minitable.acceptance.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.testing.KnownBug;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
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

    @Test
    @KnownBug(
            value = "the abbreviation in a POSIX zone of the session is not known",
            failsWith = "the zone's own offset")
    void aPosixZoneDefinesItsAbbreviation() throws SQLException {
        try (Pair both = connect()) {
            both.run("SET timezone = 'CST-8'");
            assertThat(both.differences("SELECT extract(epoch FROM '2024-01-01 12:00 CST'::timestamptz)::bigint"))
                    .as("the zone's own offset")
                    .isEmpty();
        }
    }

    @Test
    @KnownBug(value = "set_config runs though pg_settings has no such row", failsWith = "a setting that no row has set")
    void setConfigRunsOnlyForARow() throws SQLException {
        try (Pair both = connect()) {
            both.run("SELECT set_config('my.x', '1', false) FROM pg_settings WHERE name = 'my.x'");
            assertThat(both.differences("SELECT current_setting('my.x', true)"))
                    .as("a setting that no row has set")
                    .isEmpty();
        }
    }

    @Test
    @KnownBug(value = "width_bucket takes a NULL bound", failsWith = "22004")
    void aNullBoundIsRefused() throws SQLException {
        try (Pair both = connect()) {
            assertThat(Answer.of(
                                    both.actual(),
                                    "SELECT width_bucket(i / 10.0, ARRAY[1, NULL, 3]) FROM generate_series(31, 31) i")
                            .state())
                    .isEqualTo("22004");
        }
    }
}
