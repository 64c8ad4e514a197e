package io.minitable.sql.execute;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.testing.KnownBug;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Estimates that are near the source's answer or refused, since each table's sample is like that of another. */
class MisleadingEstimatesTest {
    private static final int ROWS = 40_000;
    private static final String RARE_AND_FREQUENT =
            "SELECT count(DISTINCT CASE WHEN copy % 10 = 0 THEN copy ELSE -(copy % 999) END) FROM numbers";

    @AutoClose
    private static LocalTables tables;

    @BeforeAll
    static void load(@TempDir Path directory) {
        tables = new LocalTables(directory);
        tables.create(
                "numbers",
                TableSchema.of(
                        Stream.of("id", "copy")
                                .map(name -> Column.of(name, ColumnType.INTEGER))
                                .toList(),
                        "id"),
                true,
                IntStream.range(0, ROWS).mapToObj(id -> Arrays.asList(id, id)));
    }

    @ParameterizedTest
    @ValueSource(ints = {22, 30, 38, 45, 60})
    void theLargestAndSmallestOfEqualGroups(int groups) {
        for (String extreme : List.of("max", "min")) {
            String sql = "SELECT %s(n) FROM (SELECT count(*) n FROM numbers GROUP BY copy %% %d) t"
                    .formatted(extreme, groups);
            assertNearOrRefused("largest group", sql, "10%", 15);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 16, 20})
    void theNumberOfEqualGroupsOverABar(int groups) {
        String totals = "FROM (SELECT count(*) n FROM numbers GROUP BY copy %% %d) t".formatted(groups);
        String bar = "WHERE n >= " + (ROWS / groups - 5);
        assertNearOrRefused("groups over a bar", "SELECT count(*) %s %s".formatted(totals, bar), "10%", 20);
        assertNearOrRefused("groups over a bar", "SELECT count(*) FILTER (%s) %s".formatted(bar, totals), "10%", 20);
    }

    @Test
    void theFirstOfEqualGroups() {
        String first = "SELECT count(*) n FROM numbers GROUP BY copy % 22 ORDER BY 1 DESC LIMIT ";
        assertNearOrRefused("first group", first + 1, "10%", 10);
        assertNearOrRefused("window", "SELECT max(count(*)) OVER () FROM numbers GROUP BY copy % 22", "10%", 10);
        assertNearOrRefused("first groups", "SELECT sum(n) FROM (" + first + "2) t", "10%", 10);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"avg((copy % 101 < 10)::int)", "100.0 * count(*) FILTER (WHERE copy % 101 < 10) / count(*)"})
    void theLargestOfEqualShares(String share) {
        assertNearOrRefused(
                "largest share",
                "SELECT max(a) FROM (SELECT " + share + " a FROM numbers GROUP BY copy % 20) t",
                "10%",
                15);
    }

    @Test
    @KnownBug(value = "noise lifts the largest of nearly equal averages", failsWith = "largest average")
    void theLargestOfEqualAverages() {
        assertNearOrRefused(
                "largest average",
                "SELECT max(a) FROM (SELECT avg(CASE WHEN copy % 101 < 10 THEN 1000 ELSE 2 END) a FROM numbers GROUP BY copy % 20) t",
                "10%",
                15);
    }

    @Test
    void aDistinctCountOfRareAndFrequentValues() {
        assertNearOrRefused("distinct count", RARE_AND_FREQUENT, "1%", 50);
    }

    @Test
    @KnownBug(value = "a group's distinct count is extrapolated from too few repeats", failsWith = "distinct count")
    void aGroupsDistinctCountOfRareAndFrequentValues() {
        assertNearOrRefused("distinct count", RARE_AND_FREQUENT + " GROUP BY copy < 0", "1%", 50);
    }

    @ParameterizedTest
    @ValueSource(strings = {"copy % 6", "copy % 2 = 0", "'v' || copy % 3"})
    void aThinGroupHasNoMoreValuesThanItsTable(String value) {
        String sql = "SELECT count(DISTINCT %s) FROM numbers GROUP BY copy / 300 ORDER BY 1 DESC".formatted(value);
        assertThat(first(sql, "1%")).isEqualTo(first(sql, null));
    }

    @Test
    @KnownBug(value = "a group's label says that a row is missing", failsWith = "a group's label")
    void aLabelOfAGroupsMaximum() {
        int unsampled = IntStream.range(0, ROWS)
                .filter(id -> !Rate.parse("1%").hashes().contains(Key.of(id).hash()))
                .findFirst()
                .orElseThrow();
        assertNearOrRefused(
                "a group's label",
                "SELECT CASE WHEN max(CASE WHEN copy = %d THEN 500 ELSE 200 END) >= 500 THEN 1 ELSE 2 END FROM numbers GROUP BY copy < 0"
                        .formatted(unsampled),
                "1%",
                0);
    }

    @Test
    void aGroupByAUniqueColumn() {
        assertNearOrRefused("group of one row", "SELECT count(*), copy FROM numbers GROUP BY copy", "1%", 0);
    }

    @Test
    @KnownBug(
            value = "a few groups do not show that a column outside the key is unique",
            failsWith = "group of one row")
    void aFewGroupsOfAUniqueColumn() {
        assertNearOrRefused(
                "group of one row", "SELECT count(*), copy FROM numbers GROUP BY copy ORDER BY copy LIMIT 5", "1%", 0);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(DISTINCT copy) FROM numbers",
                "SELECT count(DISTINCT copy % 300) FROM numbers",
                "SELECT max(n) FROM (SELECT count(*) n FROM numbers GROUP BY copy % 4) t",
                "SELECT max(n) FROM (SELECT count(*) n FROM numbers GROUP BY least(copy % 10, 3)) t"
            })
    void whatTheSampleCanTellIsAnswered(String sql) {
        assertThat(first(sql, "5%")).isCloseTo(first(sql, null), withinPercentage(15));
    }

    @Test
    void whoAsksForBoundsIsAnswered() {
        for (String sql : List.of(RARE_AND_FREQUENT, "SELECT count(*) FROM numbers GROUP BY copy")) {
            String both = sql.replaceFirst("SELECT (.*) FROM", "SELECT minitable_high($1), $1 FROM");
            assertThat(first(both, "1%")).isGreaterThanOrEqualTo(first(sql, null));
        }
    }

    @Test
    void distinctQuotientsThatCancelAreAnError() {
        assertThatThrownBy(() -> first(
                        "SELECT round(sum(DISTINCT (id + 1e18) / 2.0 * (1 - id % 2 * 2)), 2) FROM numbers WHERE id < 20",
                        null))
                .hasMessageContaining("only 15 digits");
    }

    private static void assertNearOrRefused(String what, String sql, String rate, double percent) {
        try {
            assertThat(first(sql, rate)).as(what).isCloseTo(first(sql, null), withinPercentage(percent));
        } catch (MinitableException refusal) {
            assertThat(refusal.state()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
        }
    }

    private static double first(String sql, @Nullable String rate) {
        return ((Number) requireNonNull(tables.run(sql, rate, 1).getFirst().getFirst())).doubleValue();
    }
}
