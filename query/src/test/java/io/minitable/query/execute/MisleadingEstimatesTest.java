package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Estimates that are near the source's answer or refused, since each table's sample is like that of another. */
class MisleadingEstimatesTest extends OnNumbers {

    private static final String RARE_AND_FREQUENT =
            "SELECT count(DISTINCT CASE WHEN copy % 10 = 0 THEN copy ELSE -(copy % 999) END) FROM numbers";

    private static final String LARGE_AND_UNIQUE =
            "SELECT count(*), CASE WHEN copy % 8 < 4 THEN -(copy % 8) ELSE copy END FROM numbers GROUP BY 2 ORDER BY 1 DESC LIMIT 10";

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

    @ParameterizedTest
    @ValueSource(ints = {2, 4, 5, 6, 10})
    void theGroupsOverABarThatOnlyTheLuckiestPasses(int groups) {
        String totals = "SELECT count(*) n FROM numbers GROUP BY copy % " + groups;
        assertRefused(
                "SELECT 0, avg(n) FROM (%s) t WHERE n > %d GROUP BY 1".formatted(totals, ROWS / groups + 1), "10%");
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

    @ParameterizedTest
    @ValueSource(
            strings = {
                "avg(CASE WHEN copy % 101 < 10 THEN 1000 ELSE 2 END)",
                "sum(CASE WHEN copy % 101 < 10 THEN 1000 ELSE 2 END) / count(*)",
                "avg(power(copy % 101, 12)::float8)",
                "percentile_cont(0.5) WITHIN GROUP (ORDER BY power(copy % 101, 3)::float8)"
            })
    void theLargestOfEqualAverages(String average) {
        for (int groups : List.of(12, 20, 30)) {
            String all = "SELECT %s a FROM numbers GROUP BY copy %% %d".formatted(average, groups);
            for (String sql : List.of(
                    "SELECT max(a) FROM (#) t",
                    "SELECT max(a) OVER () FROM (#) t",
                    "# ORDER BY 1 DESC LIMIT 1",
                    "WITH t AS (#) SELECT greatest(max(a), (SELECT max(a) FROM t)) FROM t")) {
                assertNearOrRefused("largest average", sql.replace("#", all), "10%", 15);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "avg(copy % 997) > 560",
                "avg(copy % 997) < 440",
                "440 * count(*) > sum(copy % 997)",
                "avg(copy % 997 * interval '1 second') > interval '560 seconds'",
                "avg((copy % 997 < 300)::int) > 0.4",
                "avg(copy % 997) > 560 AND minitable_sample_rows() >= 15",
                "avg(copy % 997) > 560 OR avg(copy % 997) < 10",
                "avg(copy % 997) NOT BETWEEN 10 AND 560"
            })
    void equalAveragesDoNotPassABarByLuck(String condition) {
        assertRefused("SELECT copy % 200 FROM numbers GROUP BY 1 HAVING " + condition, "10%");
    }

    /** Halves of these have more logarithms than Java asks the engine for, so the engine computes some variants and Java others. */
    @ParameterizedTest
    @ValueSource(ints = {126, 140, 166})
    void aDriftShowsAcrossEngines(int groups) {
        assertNearOrRefused(
                "mean distance",
                "SELECT avg(abs(ln(a))) FROM (SELECT avg(copy %% 1009 / 504.0::float8) a FROM numbers GROUP BY copy %% %d) t"
                        .formatted(groups),
                "30%",
                30);
    }

    @Test
    void aSeedIsRefusedSinceEveryOneWouldDrawTheSameRows() {
        assertThatThrownBy(() -> tables.run("SELECT id FROM numbers TABLESAMPLE BERNOULLI (1) REPEATABLE (7)", null, 1))
                .isInstanceOfSatisfying(MinitableException.class, refusal -> {
                    assertThat(refusal.state()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
                    assertThat(refusal.hint()).contains("leave out REPEATABLE");
                });
    }

    @Test
    void norDoTheirSums() {
        equalAveragesDoNotPassABarByLuck("sum(copy % 997) > 560 * count(*)");
    }

    @Test
    void groupsThatPassAnywayOweNothingToLuck() {
        assertThat(tables.run(
                        "SELECT copy % 200 FROM numbers GROUP BY 1 HAVING avg(copy % 997) > 560 OR copy % 200 < 198",
                        "10%", 2))
                .hasSizeGreaterThanOrEqualTo(198);
    }

    @Test
    void aColumnThatAFilterMakesUnique() {
        assertNearOrRefused(
                "unique under a filter",
                "SELECT count(*), copy % 4000 k FROM numbers WHERE copy < 4000 GROUP BY 2 ORDER BY 2 LIMIT 3",
                "10%",
                0);
    }

    @Test
    void aFewRowsThatAFilterMakesUnique() {
        assertNearOrRefused(
                "few and unique", "SELECT count(*), copy % 100 FROM numbers WHERE copy < 100 GROUP BY 2", "10%", 0);
    }

    @Test
    void unequalAveragesPassABar() {
        String sql = "SELECT copy / 200 FROM numbers GROUP BY 1 HAVING avg(copy + copy % 997) > 30000";
        assertThat(tables.run(sql, "10%", 2).size())
                .isCloseTo(tables.run(sql, null, 1).size(), withinPercentage(10));
    }

    @Test
    void aDistinctCountOfRareAndFrequentValues() {
        assertNearOrRefused("distinct count", RARE_AND_FREQUENT, "1%", 50);
    }

    @Test
    void aGroupsDistinctCountOfRareAndFrequentValues() {
        assertThat(tables.run(RARE_AND_FREQUENT + " GROUP BY copy < 0", "1%", 2).getFirst())
                .containsOnlyNulls();
    }

    @ParameterizedTest
    @ValueSource(strings = {"copy % 6", "copy % 2 = 0", "'v' || copy % 3"})
    void aThinGroupHasNoMoreValuesThanItsTable(String value) {
        String sql = "SELECT count(DISTINCT %s) FROM numbers GROUP BY copy / 300 ORDER BY 1 DESC".formatted(value);
        assertThat(first(sql, "1%")).isEqualTo(first(sql, null));
    }

    @Test
    void aGroupByAUniqueColumn() {
        assertNearOrRefused("group of one row", "SELECT count(*), copy FROM numbers GROUP BY copy", "1%", 0);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*), copy FROM numbers GROUP BY copy ORDER BY copy LIMIT 5",
                "SELECT count(*), copy FROM numbers WHERE copy < 500 GROUP BY copy",
                "SELECT count(*) FROM numbers WHERE copy < 500 GROUP BY copy % 50",
                "SELECT copy, date_trunc('month', to_timestamp(copy)), count(*) FROM numbers GROUP BY 1, 2",
                "SELECT count(*), CASE WHEN copy % 10 = 0 THEN copy END FROM numbers GROUP BY 2 ORDER BY 1 DESC LIMIT 3",
                "SELECT count(*) FROM numbers GROUP BY greatest(copy, 20000)",
                "SELECT count(*), copy / 200, copy % 200 FROM numbers GROUP BY 2, 3 LIMIT 5",
                "SELECT count(*), copy / 2 FROM numbers GROUP BY 2 ORDER BY 1 DESC LIMIT 1",
                "SELECT * FROM (SELECT 'u' || copy AS name, sum(id) n FROM numbers GROUP BY 1) t ORDER BY name LIMIT 1",
                "SELECT copy FROM numbers GROUP BY copy HAVING sum(id) > 3900000",
                "SELECT DISTINCT copy, count(*) FROM numbers GROUP BY 1 ORDER BY 1 LIMIT 3",
                "SELECT copy, sum(n) FROM (SELECT copy, copy % 2 k, count(*) n FROM numbers GROUP BY 1, 2) t GROUP BY 1 ORDER BY 1 LIMIT 3",
                "SELECT copy, count(*) FROM numbers GROUP BY 1, date_trunc('month', to_timestamp(copy)) ORDER BY 1 LIMIT 3",
                "SELECT copy, sum(id + 1000) FROM numbers GROUP BY copy HAVING sum(id + 1000) < 50000",
                "SELECT copy, count(*) FROM numbers, generate_series(1, 5) GROUP BY copy ORDER BY copy LIMIT 5",
                "SELECT copy, count(*) FROM (SELECT copy FROM numbers UNION ALL SELECT -copy FROM numbers) t GROUP BY 1 LIMIT 5",
                "SELECT copy, count(*) FROM numbers WHERE copy < 1500 GROUP BY 1 UNION ALL SELECT -1, count(*) FROM numbers",
                "SELECT copy, count(*) FROM numbers WHERE copy < 500 GROUP BY 1 UNION ALL SELECT -1, count(*) FROM numbers",
                "SELECT copy, count(*) FROM numbers WHERE copy < 500 GROUP BY 1 UNION ALL SELECT copy % 9, count(*) FROM numbers GROUP BY 1",
                "SELECT copy, count(*) FROM numbers WHERE copy < 500 GROUP BY ROLLUP (1)"
            })
    void aFewGroupsOfAUniqueColumn(String sql) {
        assertThatThrownBy(() -> tables.run(sql, "1%", 2), sql.replace("%", "%%"))
                .hasMessageContaining("one sampled row");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM numbers WHERE copy < 5000 GROUP BY copy % 50",
                "SELECT copy / 100, count(*) FROM numbers GROUP BY 1 ORDER BY 1 LIMIT 10",
                "SELECT count(*) FROM numbers GROUP BY greatest(copy, 20000) ORDER BY 1 DESC LIMIT 1",
                "SELECT sum(n) FROM (SELECT copy, count(*) n FROM numbers WHERE copy < 5000 GROUP BY 1) t GROUP BY copy % 50",
                "SELECT copy, max(id) FROM numbers GROUP BY copy LIMIT 5",
                "SELECT DISTINCT copy / 100, count(*) FROM numbers GROUP BY 1",
                "SELECT date_trunc('second', to_timestamp(copy)), copy % 3, count(*) FROM numbers GROUP BY 1, 2",
                "SELECT copy % 50, count(*) FROM numbers, generate_series(1, 5) GROUP BY 1"
            })
    void groupsThatRepeatOrHaveNoTotalAreListed(String sql) {
        assertThat(tables.run(sql, "1%", 2)).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(DISTINCT copy) FROM numbers",
                "SELECT count(DISTINCT copy % 300) FROM numbers",
                "SELECT max(n) FROM (SELECT count(*) n FROM numbers GROUP BY copy % 4) t",
                "SELECT max(a) FROM (SELECT avg(copy) a FROM numbers GROUP BY copy % 10) t",
                "SELECT min(a) FROM (SELECT avg(copy) a FROM numbers GROUP BY copy / 4000) t",
                "SELECT avg(copy) FROM numbers GROUP BY copy / 2000 ORDER BY 1 DESC LIMIT 1",
                "SELECT max(n) FROM (SELECT count(*) n FROM numbers GROUP BY least(copy % 10, 3)) t"
            })
    void whatTheSampleCanTellIsAnswered(String sql) {
        assertThat(first(sql, "5%")).isCloseTo(first(sql, null), withinPercentage(15));
    }

    @Test
    void theTailOfAListOfFrequentAndUniqueValues() {
        String top =
                "SELECT count(*) n, CASE WHEN copy % 20 < 5 THEN -(copy % 20) ELSE copy END FROM numbers GROUP BY 2 ORDER BY 2 DESC LIMIT 3";
        assertNearOrRefused("a value that occurs once", top, "1%", 0);
    }

    @Test
    void largeGroupsAreListedWithoutTheirUniqueTail() {
        String top = LARGE_AND_UNIQUE.replace("LIMIT 10", "LIMIT 4");
        assertThat(first(top, "5%")).isCloseTo(first(top, null), withinPercentage(30));
    }

    @ParameterizedTest
    @ValueSource(strings = {"1%", "5%"})
    void theLongTailOfATopListOfLargeGroups(String rate) {
        assertThatThrownBy(() -> tables.run(LARGE_AND_UNIQUE, rate, 2)).hasMessageContaining("one sampled row");
    }

    @Test
    void aTopListEndsInLoneGroupsWhereValuesOfManySizesRepeat() {
        String top = "SELECT count(*), 40000 / (copy + 1) FROM numbers GROUP BY 2 ORDER BY 1 DESC LIMIT 30";
        assertThat(tables.run(top, "1%", 2).getLast().getFirst()).isEqualTo(100L);
    }

    @Test
    void twoGroupsOfAUniqueColumn() {
        Object second = tables.run("SELECT copy FROM numbers ORDER BY 1 LIMIT 2", "1%", 1)
                .getLast()
                .getFirst();
        assertNearOrRefused(
                "two lone groups",
                "SELECT count(*), copy FROM numbers WHERE copy <= " + second + " GROUP BY 2",
                "1%",
                0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ORDER BY 2", "ORDER BY 2 LIMIT 10"})
    void aFewGroupsOfAUniqueColumnBesideALargeOne(String order) {
        assertNearOrRefused(
                "a lone group",
                "SELECT count(*), CASE WHEN copy < 500 THEN copy END FROM numbers GROUP BY 2 " + order,
                "1%",
                0);
    }

    @Test
    void aLoneGroupOfAValueThatRepeatsInItsTableIsScaled() {
        Object first =
                tables.run("SELECT min(copy) FROM numbers", "1%", 1).getFirst().getFirst();
        String sql = "SELECT count(*), id % 5 FROM numbers WHERE copy <= " + first + " GROUP BY 2";

        assertThat(tables.run(sql, "1%", 2).getFirst().getFirst()).isEqualTo(100L);
    }

    @Test
    void aWindowOfAUniqueColumn() {
        assertNearOrRefused(
                "window of one row", "SELECT count(*) OVER (PARTITION BY copy), id FROM numbers LIMIT 5", "1%", 0);
    }

    @Test
    void aWindowOfAUniqueColumnWhoseRowsAreRepeated() {
        assertNearOrRefused(
                "window of copies",
                "SELECT count(*) OVER (PARTITION BY copy), id FROM numbers, generate_series(1, 3) LIMIT 5",
                "1%",
                0);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id FROM numbers, generate_series(1, 3)",
                "sum(id) OVER (PARTITION BY copy % 7) FROM numbers, unnest(ARRAY[1, copy])",
                "sum(copy) OVER (PARTITION BY copy % 7) FROM (SELECT copy FROM numbers UNION ALL SELECT id FROM numbers) t"
            })
    void aWindowOfManyRepeatedRowsIsAnswered(String rest) {
        String sql = "SELECT count(*) OVER (PARTITION BY copy % 5), " + rest + " LIMIT 5";
        assertThat(first(sql, "10%")).isCloseTo(first(sql, null), withinPercentage(15));
    }

    @Test
    void unequalSumsPassAMultipleOfTheirCounts() {
        String sql = "SELECT copy / 200 FROM numbers GROUP BY 1 HAVING sum(copy + copy % 997) > 30000 * count(*)";
        assertThat(tables.run(sql, "10%", 2).size())
                .isCloseTo(tables.run(sql, null, 1).size(), withinPercentage(10));
    }

    @Test
    void aRowThatALateralSidePicksByAnEstimate() {
        String sql = "SELECT minitable_low(k), minitable_high(k) FROM (SELECT count(*) n FROM numbers) t,"
                + " LATERAL (SELECT k FROM (VALUES (1000), (40000), (90000)) s(k) WHERE k >= n ORDER BY k LIMIT 1) p";
        assertThat(tables.run(sql, "1%", 1).getFirst())
                .as("bound of a picked row")
                .matches(bounds ->
                        bounds.getFirst() == null || !bounds.getFirst().equals(bounds.getLast()));
    }

    @Test
    void whoAsksForBoundsIsAnswered() {
        for (String sql : List.of(RARE_AND_FREQUENT, "SELECT count(*) FROM numbers GROUP BY copy")) {
            String both = sql.replaceFirst("SELECT (.*) FROM", "SELECT minitable_high($1), $1 FROM");
            assertThat(first(both, "1%")).isGreaterThanOrEqualTo(first(sql, null));
        }
    }

    @Test
    void distinctQuotientsThatCancelAreExact() {
        assertThat(first(
                        "SELECT round(sum(DISTINCT (id + 1e18) / 2.0 * (1 - id % 2 * 2)), 2) FROM numbers WHERE id < 20",
                        null))
                .isEqualTo(-5);
    }

    private static void assertNearOrRefused(String what, String sql, String rate, double percent) {
        try {
            assertThat(first(sql, rate)).as(what).isCloseTo(first(sql, null), withinPercentage(percent));
        } catch (MinitableException refusal) {
            assertThat(refusal.state()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
        }
    }
}
