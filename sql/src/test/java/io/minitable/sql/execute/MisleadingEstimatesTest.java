package io.minitable.sql.execute;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.testing.KnownBug;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Estimates that should be near the source's answer or refused, and are neither. Each table's sample is like that of another. */
class MisleadingEstimatesTest {
    private static final int ROWS = 40_000;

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

    @Test
    @KnownBug(value = "noise lifts the largest of nearly equal groups", failsWith = "largest group")
    void theLargestOfEqualGroups() {
        assertNearOrRefused(
                "largest group", "SELECT max(n) FROM (SELECT count(*) n FROM numbers GROUP BY copy % 38) t", "10%", 20);
    }

    @Test
    @KnownBug(value = "a distinct count is extrapolated from too few repeats", failsWith = "distinct count")
    void aDistinctCountOfRareAndFrequentValues() {
        assertNearOrRefused(
                "distinct count",
                "SELECT count(DISTINCT CASE WHEN copy % 10 = 0 THEN copy ELSE -(copy % 999) END) FROM numbers",
                "1%",
                50);
    }

    @Test
    @KnownBug(value = "a sample cannot know that a column outside the key is unique", failsWith = "group of one row")
    void aGroupByAUniqueColumn() {
        assertNearOrRefused("group of one row", "SELECT count(*), copy FROM numbers GROUP BY copy", "1%", 0);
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
