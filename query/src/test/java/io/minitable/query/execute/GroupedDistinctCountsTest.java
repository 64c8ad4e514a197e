package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.minitable.estimate.Refusal;
import io.minitable.estimate.Unsettled;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In group 0 a tenth of the rows have a value of their own, beside 999 frequent ones. Group 1 has 10 values, all frequent. */
class GroupedDistinctCountsTest extends OnNumbers {
    private static final String COUNTS = """
            WITH t AS (
              SELECT (copy >= 30000)::int k, count(*) n, count(DISTINCT
                CASE WHEN copy >= 30000 THEN copy % 10 WHEN copy % 10 = 0 THEN copy ELSE -(copy % 999) END) d
              FROM numbers GROUP BY 1)
            """;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT d, k FROM t ORDER BY k",
                "SELECT coalesce(d, 0), k FROM t ORDER BY k",
                "SELECT round(1.0 * n / d, 1), k FROM t ORDER BY n DESC LIMIT 2",
                "SELECT d, k FROM t ORDER BY d DESC LIMIT 10000",
                "SELECT d, k FROM t JOIN generate_series(0, 1) k USING (k) ORDER BY k",
                "SELECT d, k FROM (SELECT k, d FROM t UNION ALL SELECT 2, count(*) FROM numbers) u ORDER BY k LIMIT 2"
            })
    void anUnboundedCountThatIsOnlyShownIsNull(String sql) {
        List<List<@Nullable Object>> rows = tables.run(COUNTS + sql, "1%", 2);
        assertThat(rows).hasSize(2);
        assertThat(rows.getFirst()).containsExactly(null, 0);
        assertThat(rows.getLast()).doesNotContainNull();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT k FROM t WHERE d > 2000",
                "SELECT k FROM t ORDER BY d DESC LIMIT 1",
                "SELECT sum(d) FROM t",
                "SELECT rank() OVER (ORDER BY d DESC) FROM t",
                "SELECT k FROM t JOIN generate_series(1, 3) s ON d > 1000 * s",
                "SELECT (SELECT d FROM t WHERE k = 0) + 1"
            })
    void oneThatIsUsedHasTheQueryRefused(String sql) {
        assertThatThrownBy(() -> tables.run(COUNTS + sql, "1%", 2))
                .isInstanceOfSatisfying(
                        Unsettled.class, refusal -> assertThat(refusal.reason()).isEqualTo(Refusal.UNBOUNDED_FIGURE));
    }

    @Test
    void countsBesideItStayAndSoDoesTheCountBesideItsBounds() {
        assertThat(first(COUNTS + "SELECT n, d FROM t ORDER BY k", "1%")).isCloseTo(30_000, withinPercentage(20));
        assertThat(tables.run(COUNTS + "SELECT d, minitable_high(d) FROM t ORDER BY k", "1%", 2)
                        .getFirst())
                .doesNotContainNull();
    }

    @Test
    void aCountThatIsShownIsAtLeastHalfOfTheTruth() {
        String sql =
                "SELECT count(DISTINCT CASE WHEN copy %% 4 = 0 THEN copy ELSE -(copy %% %d) END) FROM numbers GROUP BY copy < 0";
        for (int common = 401; common < 4_000; common += 200) {
            double truth = first(sql.formatted(common), null);
            assertThat(tables.run(sql.formatted(common), "3%", 2))
                    .as("counts that are too low")
                    .noneMatch(row -> row.getFirst() instanceof Number count && count.doubleValue() < truth / 2);
        }
    }

    @Test
    void noNumberOfCommonValuesHidesTheSingleOnes() {
        String sql =
                "SELECT count(DISTINCT CASE WHEN copy %% 4 = 0 THEN copy ELSE -(copy %% %d) END) FROM numbers GROUP BY copy < 0";
        for (int common = 51; common < 400; common += 10) {
            double truth = first(sql.formatted(common), null);
            assertThat(tables.run(sql.formatted(common), "1%", 2))
                    .as("%s values", truth)
                    .noneMatch(row -> row.getFirst() instanceof Number count && count.doubleValue() < truth / 8);
        }
    }

    /** Values with a few sampled rows each make the single ones look like more of their kind. The bounds are under 16 times apart. */
    @Test
    void aCountThatMayBeFarTooLowIsNull() {
        String count = "count(DISTINCT CASE WHEN copy % 5 = 0 THEN copy ELSE -(copy % 311) END)";
        String sql = "SELECT " + count + " FROM numbers GROUP BY copy < 0";

        assertThat(first(sql.replace(" FROM", ", minitable_high(" + count + ") FROM"), "1%"))
                .isLessThan(first(sql, null) / 8);
        assertThat(tables.run(sql, "1%", 2).getFirst()).containsOnlyNulls();
    }
}
