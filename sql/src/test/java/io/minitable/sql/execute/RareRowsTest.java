package io.minitable.sql.execute;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Answers that turn on a few rows among many. */
class RareRowsTest {
    private static final int ROWS = 40_000;
    private static final int UNSAMPLED = IntStream.range(0, ROWS)
            .filter(id -> !Rate.parse("10%").hashes().contains(Key.of(id).hash()))
            .findFirst()
            .orElseThrow();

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

    private static double first(String sql, @Nullable String rate) {
        return ((Number) requireNonNull(tables.run(sql, rate, 1).getFirst().getFirst())).doubleValue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"✅", "100%"})
    void aSymbolSaysThatThereAreNoErrorsAsAWordDoes(String label) {
        String errors = "count(*) FILTER (WHERE copy = " + UNSAMPLED + ")";
        String sql =
                "SELECT CASE WHEN %s > 0 THEN '! ' || %s ELSE '%s' END FROM numbers".formatted(errors, errors, label);

        assertThatThrownBy(() -> tables.run(sql, "10%", 1)).hasMessageContaining("sample");
    }

    @Test
    void aGroupOfRareValuesIsNotCutToTheFrequentOnes() {
        String sql = "SELECT count(DISTINCT CASE WHEN copy % 40 = 0 THEN copy ELSE -(copy % 293) END) FROM numbers"
                + " GROUP BY copy % 40 = 0 ORDER BY copy % 40 = 0 DESC";

        assertThat(first(sql, "3%")).isCloseTo(first(sql, null), withinPercentage(25));
    }

    @ParameterizedTest
    @ValueSource(strings = {"ORDER BY 2 DESC LIMIT 5", "HAVING count(*) BETWEEN 1 AND 2", "HAVING count(*) > 30"})
    void groupsOfAboutOneKeyAreRefusedWhicheverAreShown(String choice) {
        assertThatThrownBy(() -> tables.run("SELECT id / 2, count(*) FROM numbers GROUP BY 1 " + choice, "5%", 1))
                .isInstanceOf(MinitableException.class);
    }

    @Test
    @KnownBug(value = "groups that are not shown have a top list refused", failsWith = "a well-filled top group")
    void theLargestGroupOfAnExpressionOfTheKeyIsAnswered() {
        String sql = "SELECT count(*) FROM numbers GROUP BY greatest(id, 20000) ORDER BY 1 DESC LIMIT 1";

        assertThat(catchThrowable(() -> first(sql, "10%")))
                .as("a well-filled top group")
                .isNull();
    }

    @Test
    @KnownBug(value = "a tie is not followed through arithmetic", failsWith = "a tie of products")
    void aTieOfProductsSaysNothing() {
        String sql =
                "SELECT count(*) FILTER (WHERE copy <> %d) * 100 < count(*) * 100 FROM numbers".formatted(UNSAMPLED);

        assertThat(catchThrowable(() -> tables.run(sql, "10%", 1)))
                .as("a tie of products")
                .isInstanceOf(MinitableException.class);
    }
}
