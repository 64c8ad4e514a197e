package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.TableSchema;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries that look like misleading ones, but that a sample can answer. */
class FairEstimatesTest {
    @AutoClose
    private static LocalTables tables;

    @BeforeAll
    static void load(@TempDir Path directory) {
        tables = new LocalTables(directory);
        var schema = TableSchema.of(
                List.of(Column.of("id", ColumnType.INTEGER), Column.of("host", ColumnType.INTEGER)), "id");
        Map.of("docs", 20_000, "clicks", 10_000)
                .forEach((name, rows) -> tables.create(
                        name, schema, true, IntStream.range(0, rows).mapToObj(id -> Arrays.asList(id, id % 300))));
        tables.create(
                "hosts",
                TableSchema.of(
                        List.of(Column.of("host", ColumnType.INTEGER), Column.of("quota", ColumnType.INTEGER)), "host"),
                true,
                IntStream.range(0, 300).mapToObj(host -> Arrays.asList(host, host + 1)));
        tables.create(
                "visits",
                schema,
                true,
                IntStream.range(0, 20_000).mapToObj(id -> Arrays.asList(id, (int) Math.pow(299, id / 20_000.0))));
        tables.allowDimensions("docs", "hosts");
    }

    @ParameterizedTest
    @ValueSource(ints = {25, 30, 1000})
    void aTopListThatCutsLittleIsAddedUp(int places) {
        String top = "(SELECT count(*) n FROM docs GROUP BY host % 30 ORDER BY 1 DESC LIMIT " + places + ") t";
        assertNear("SELECT sum(n) FROM " + top);
        assertNear("SELECT sum(n) OVER () FROM " + top);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT coalesce(max(nullif(host % 5, 3))::text, 'Unknown') FROM clicks GROUP BY host % 5 ORDER BY 1",
                "SELECT coalesce(max(h.quota::text), 'Unknown') FROM clicks c LEFT JOIN hosts h ON h.host = c.host % 5 AND h.host <> 3 GROUP BY c.host % 5 ORDER BY 1"
            })
    void aLabelThatFollowsFromItsGroupHasADefault(String sql) {
        assertThat(tables.run(sql, "10%", 1)).isEqualTo(tables.run(sql, null, 1));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT coalesce(max(host::text) FILTER (WHERE id < 0), 'never') FROM clicks GROUP BY host",
                "SELECT coalesce(max(CASE WHEN host < 0 THEN 'some' END), 'never') FROM clicks GROUP BY host % 5",
                "SELECT coalesce(max(quota::text), 'never') FROM clicks c LEFT JOIN hosts h ON h.host = c.host AND c.id < 0 GROUP BY c.host"
            })
    void aLabelThatDependsOnTheRowsHasNone(String sql) {
        assertThatThrownBy(() -> tables.run(sql, "10%", 1)).hasMessageContaining("no sampled row");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"ORDER BY max(quota) LIMIT 150", "HAVING min(quota) > 100 ORDER BY count(*) DESC LIMIT 150"})
    void aDimensionsColumnIsALabelOfItsKeysGroup(String ending) {
        String sql = "SELECT host, max(quota) FROM visits JOIN hosts USING (host) GROUP BY host " + ending;
        assertThat(tables.run(sql, "10%", 1))
                .isNotEmpty()
                .allSatisfy(row -> assertThat(row.getLast()).isEqualTo((int) requireNonNull(row.getFirst()) + 1));
    }

    @Test
    void tablesInAUnionStaySamplesBesideTheirDimensions() {
        assertNear("SELECT count(*) FROM (SELECT host FROM docs JOIN hosts USING (host)"
                + " UNION ALL SELECT host FROM clicks JOIN hosts USING (host)) t");
    }

    private static void assertNear(String sql) {
        assertThat(first(sql, "10%")).isCloseTo(first(sql, null), withinPercentage(10));
    }

    private static double first(String sql, @Nullable String rate) {
        return ((Number) requireNonNull(tables.run(sql, rate, 1).getFirst().getFirst())).doubleValue();
    }
}
