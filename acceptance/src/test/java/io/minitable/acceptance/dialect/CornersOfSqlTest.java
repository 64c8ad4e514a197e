package io.minitable.acceptance.dialect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.acceptance.TestCluster;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that need a table, a zone or a setting of their own. */
class CornersOfSqlTest extends BesidePostgres {
    @ParameterizedTest
    @CsvSource({
        "Asia/Shanghai, CST",
        "PRC, cdt",
        "America/Havana, CST",
        "Asia/Manila, PST",
        "America/Adak, BST",
        "Europe/Moscow, MST",
        "Asia/Tokyo, CST",
        "-8, PST",
        "CST-8, CST",
        "<EST>+3:30, est",
        "UTC+3, UTC",
        "ABC-8, CST"
    })
    void anAbbreviationHasTheMeaningOfTheSessionsZone(String zone, String abbreviation) throws SQLException {
        try (Pair pair = connect()) {
            pair.run("SET TIME ZONE '" + zone + "'");
            assertThat(pair.differences("""
                            SELECT extract(epoch FROM timestamptz '2024-01-15 12:00 %1$s'),
                                extract(epoch FROM ('2024-01-1' || i || ' 12:00 %1$s')::timestamptz),
                                to_timestamp(i) AT TIME ZONE '%1$s', extract(epoch FROM date_trunc('day', to_timestamp(i), '%1$s'))
                            FROM generate_series(1, 2) i ORDER BY i""".formatted(abbreviation))).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "US/Hawaii, HST",
        "Asia/Seoul, KST",
        "Asia/Pyongyang, KST",
        "Pacific/Auckland, NZST",
        "Europe/Kyiv, MSK",
        "Europe/Simferopol, MSK",
        "America/Sao_Paulo, -03",
        "America/Sao_Paulo, -04",
        "Europe/Berlin, +02",
        "-8, -08",
        "5.5, +05:30",
        "ABC+8, -08"
    })
    void anAbbreviationFollowsTheHistoryOfTheSessionsZone(String zone, String abbreviation) throws SQLException {
        try (Pair pair = connect()) {
            pair.run("SET TIME ZONE '" + zone + "'");
            assertThat(pair.differences("""
                            SELECT extract(epoch FROM day AT TIME ZONE '%1$s'), day AT TIME ZONE 'UTC' AT TIME ZONE '%1$s'
                            FROM generate_series(timestamp '1925-01-01', '2020-01-01', '100 days') day""".formatted(abbreviation))).isEmpty();
        }
    }

    @Test
    void anIntervalAsTheSessionsZoneIsRefused() throws SQLException {
        try (Pair pair = connect()) {
            assertThat(Answer.of(pair.actual(), "SET TIME ZONE INTERVAL '+05:30' HOUR TO MINUTE")
                            .state())
                    .isEqualTo("0A000");
        }
    }

    @Test
    void aViewKeepsTheMeaningThatItsAbbreviationHad() throws SQLException {
        try (Pair pair = connect()) {
            pair.run(
                    "SET TIME ZONE 'CST-8'",
                    "CREATE VIEW corner_zone AS SELECT timestamptz '2100-01-01 00:00 CST' AS at",
                    "SET TIME ZONE 'UTC'");
            assertThat(pair.differences("SELECT extract(epoch FROM at) FROM corner_zone"))
                    .isEmpty();
            pair.run("DROP VIEW corner_zone");
        }
    }

    @ParameterizedTest
    @CsvSource({"my.x, 1", "timezone, Asia/Tokyo"})
    void setConfigRunsOnlyForARow(String name, String value) throws SQLException {
        try (Pair pair = connect()) {
            pair.run(
                    "SET TIME ZONE 'UTC'",
                    "SELECT set_config('%1$s', '%2$s', false) FROM pg_settings WHERE name = '%1$s'"
                            .formatted(name, value));
            assertThat(pair.differences("SELECT current_setting('" + name + "', true)"))
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"i / 10.0", "i", "nullif(i, 31) / 10.0", "nullif(i, 31)"})
    void aNullBoundIsRefusedUnlessTheValueIsNull(String value) throws SQLException {
        try (Pair pair = connect()) {
            assertThat(pair.differences(
                            "SELECT width_bucket(" + value + ", ARRAY[1, NULL, 3]) FROM generate_series(31, 31) i"))
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "a + 2, a + (1 + 1)",
        "a + (0 + 2), a + (1 + 1)",
        "a + 2, a + '2'",
        "a + -2, a + (-2)",
        "a::text || 'bc', a::text || ('b' || 'c')"
    })
    void keysAreOneOnlyIfTheirConstantsAreWrittenAlike(String one, String other) throws SQLException {
        try (Pair pair = connect()) {
            assertThat(pair.differences(
                            "SELECT %1$s, %2$s FROM generate_series(1, 2) a GROUP BY ROLLUP (%1$s, %2$s) ORDER BY 1, 2"
                                    .formatted(one, other)))
                    .isEmpty();
        }
    }

    @Test
    void aDefaultKeepsTheMeaningThatItsAbbreviationHad() throws SQLException {
        try (Pair pair = connect()) {
            pair.run(
                    "SET TIME ZONE 'Asia/Shanghai'",
                    "CREATE TABLE corner_default (id integer PRIMARY KEY, at timestamptz DEFAULT greatest(now(), '2100-01-01 00:00 CST'))",
                    "SET TIME ZONE 'UTC'",
                    "INSERT INTO corner_default VALUES (1)");
            assertThat(pair.differences("SELECT extract(epoch FROM at) FROM corner_default"))
                    .isEmpty();
        }
    }

    @Test
    void aToolMaySetWhatItFindsAmongTheSettings() throws SQLException {
        try (Pair pair = connect()) {
            assertThat(
                            pair.differences(
                                    "SELECT set_config('application_name', 'a', false) FROM pg_settings WHERE name = 'application_name'"))
                    .isEmpty();
        }
    }

    @Test
    void aRowThatADefaultHasMadeTooLargeCanBeReturned() throws SQLException {
        try (Pair pair = connect()) {
            pair.run(
                    "CREATE TABLE corner_large (id integer PRIMARY KEY, n integer, body text)",
                    "INSERT INTO corner_large SELECT 1, 0, string_agg(repeat('x', 60000), '') FROM generate_series(1, 17)",
                    "ALTER TABLE corner_large ADD COLUMN more text DEFAULT repeat('y', 60000)");
            for (String write : List.of("UPDATE corner_large SET n = 1", "DELETE FROM corner_large")) {
                assertThat(pair.differences(write + " RETURNING n, length(body), length(more)"))
                        .isEmpty();
            }
        }
    }

    @Test
    void anArrayOfNumericsMaySpanMoreThan38Digits() throws SQLException {
        try (Pair pair = connect()) {
            assertThat(pair.differences("SELECT unnest('{1e30,1e-17,5}'::numeric[])"))
                    .isEmpty();
        }
    }

    @Test
    void aProductOfMoreThan38DigitsNamesTheLimit() {
        assertThatThrownBy(
                        () -> TestCluster.shared()
                                .query(
                                        "SELECT w * w FROM (SELECT (i * 1e19)::numeric(30,10) w FROM generate_series(1, 2) i) t"))
                .hasFieldOrPropertyWithValue("SQLState", "22003")
                .hasMessageContaining("more than 38 digits");
    }

    /** The watermark rises while the batches of rows are computed. */
    @Test
    void base64BreaksOnlyLinesWithoutPadding() throws SQLException {
        try (Pair pair = connect()) {
            assertThat(
                            pair.differences(
                                    "SELECT encode(decode(repeat('ab', i), 'hex'), 'base64') FROM generate_series(54, 115) i ORDER BY i"))
                    .isEmpty();
        }
    }

    @Test
    void aWriteReadsASystemTableOnce() throws SQLException {
        TestCluster cluster = TestCluster.shared();
        cluster.execute(
                "CREATE TABLE corner_system (id integer PRIMARY KEY, seen bigint)",
                "INSERT INTO corner_system SELECT generate_series(1, 20000)");
        cluster.createSamples("corner_system", "1%");

        assertThat(cluster.query("""
                        UPDATE corner_system SET seen = 0
                        RETURNING (SELECT watermark FROM minitable.samples WHERE table_name = 'corner_system' AND id > progress - 2)""").stream().distinct()).hasSize(1);
    }
}
