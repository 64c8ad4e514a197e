package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.TableSchema;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@code WITH} query is computed once, so on a sample too its uses see the same random number. */
class SampledCommonTableTest {
    @AutoClose
    private static LocalTables tables;

    @BeforeAll
    static void load(@TempDir Path directory) {
        tables = new LocalTables(directory);
        Map.of("numbers", 10_000, "digits", 10)
                .forEach((name, rows) -> tables.create(
                        name,
                        TableSchema.of(List.of(Column.of("id", ColumnType.INTEGER)), "id"),
                        true,
                        IntStream.range(0, rows).mapToObj(id -> Arrays.asList(id))));
    }

    @Test
    void usesWithoutBoundsAgree() {
        assertUsesAgree("a.n, b.n");
    }

    @Test
    void usesWithBoundsAgree() {
        assertUsesAgree("minitable_low(a.n), minitable_high(b.n)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"minitable_low(a.n)", "minitable_low(b.n)"})
    void usesAgreeIfOnlyOneHasBounds(String bound) {
        assertUsesAgree(bound);
        assertThat(tables.run(
                        "WITH t AS (SELECT id % 4 k, count(*) n, random() r FROM numbers GROUP BY 1) SELECT a.r = b.r, "
                                + bound + " FROM t a JOIN t b USING (k)",
                        "10%",
                        2))
                .hasSize(4)
                .allMatch(row -> Boolean.TRUE.equals(row.getFirst()));
    }

    @Test
    void usesWithBoundsHaveThoseOfOneUse() {
        String sql =
                "WITH t AS (SELECT id %% 2 k, count(*) n, sum(id::float8) s FROM numbers GROUP BY 1) SELECT %s FROM t a JOIN t b USING (k) ORDER BY k";
        assertThat(tables.run(
                        sql.formatted(
                                "minitable_low(a.n), minitable_high(b.n), (SELECT minitable_high(s) FROM t WHERE k = a.k)"),
                        "10%",
                        2))
                .isEqualTo(tables.run(
                        sql.formatted("minitable_low(a.n), minitable_high(a.n), minitable_high(a.s)"), "10%", 2));
    }

    @ParameterizedTest
    @ValueSource(strings = {"a.n - b.n", "a.n * 1.0 / b.n", "a.s / a.n - b.s / b.n", "a.mean - b.mean"})
    void sharingWidensNoBounds(String value) {
        String groups =
                "(SELECT id % 2 k, count(*) n, sum(id::float8) s, sum(id::float8) / count(*) mean FROM numbers GROUP BY 1)";
        String sql =
                "SELECT a.k, round(minitable_low(#)::numeric, 3), round(minitable_high(#)::numeric, 3) FROM t a JOIN t b ON a.k = b.k + 1"
                        .replace("#", value);
        assertThat(tables.run("WITH t AS " + groups + sql, "10%", 2))
                .isEqualTo(tables.run(sql.replace(" t ", groups), "10%", 2));
    }

    @Test
    void aDimensionIsWholeInEveryUse() {
        tables.allowDimensions("digits");
        String sql = "WITH t AS (SELECT id, random() r FROM digits) SELECT id, r FROM t WHERE id = 1"
                + " UNION ALL SELECT t.id, r FROM numbers JOIN t ON t.id = numbers.id % 2 WHERE t.id = 1 GROUP BY 1, 2";
        assertThat(tables.run(sql, "10%", 1))
                .hasSize(2)
                .satisfies(rows -> assertThat(rows.getFirst()).isEqualTo(rows.getLast()));
    }

    private static void assertUsesAgree(String columns) {
        String sql = "WITH t AS (SELECT count(*) n, random() r FROM numbers) SELECT a.r = b.r, %s FROM t a, t b"
                .formatted(columns);
        assertThat(tables.run(sql, "10%", 1).getFirst().getFirst())
                .as("the uses agree")
                .isEqualTo(true);
    }
}
