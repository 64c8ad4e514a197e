package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.data.Percentage.withPercentage;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The last resort judges cell by cell. At 20%, a region has thousands of sampled rows, and the group that {@link #WITH_THIN} adds has 12. */
class RoughAnswersTest extends OnShops {
    private static final String WITH_THIN = "CASE WHEN fraud = 1 THEN 9 ELSE region END";

    private static List<@Nullable Object> column(List<List<@Nullable Object>> rows, int position) {
        return rows.stream().<@Nullable Object>map(row -> row.get(position)).toList();
    }

    private static double number(@Nullable Object cell) {
        return ((Number) requireNonNull(cell)).doubleValue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "avg(score)",
                "round(avg(score)) || ' points'",
                "coalesce(sum(score) / nullif(count(*), 0), 0)",
                "json_build_object('mean', avg(score))",
                "percentile_cont(ARRAY[0.5, 0.6]) WITHIN GROUP (ORDER BY score)"
            })
    void aThinMeanIsBlankHoweverItIsShownAndTheRestIsAsAtThatRate(String mean) {
        String sql = "SELECT %s, count(*), %s FROM sales GROUP BY 1 ORDER BY 1".formatted(WITH_THIN, mean);
        var sampled = tables.run(sql, "20%", 1);

        var rows = automatic(sql);

        assertThat(rows.subList(0, 4)).isEqualTo(sampled.subList(0, 4));
        assertThat(rows.getLast()).containsExactly(9L, sampled.getLast().get(1), null);
    }

    @Test
    void aRoughFigureIsBlankWhereverItIsShownAndNowhereElse() {
        var rows = automatic(
                "SELECT k, m, lag(m) OVER (ORDER BY k) FROM (SELECT CASE WHEN fraud = 1 THEN 2 ELSE aisle % 8 END k, avg(score) m FROM sales WHERE aisle % 8 <> 2 OR fraud = 1 GROUP BY 1) t ORDER BY k");

        assertThat(column(rows, 1).stream().map(Objects::isNull)).startsWith(false, false, true, false, false);
        assertThat(column(rows, 2).stream().map(Objects::isNull)).startsWith(true, false, false, true, false);
    }

    @Test
    void theBoundsAndTheErrorOfABlankFigureAreStillShown() {
        var thin = automatic(
                        "SELECT %s, avg(score), minitable_low(avg(score)), minitable_error(avg(score)), minitable_rate() FROM sales GROUP BY 1 ORDER BY 1"
                                .formatted(WITH_THIN))
                .getLast();

        assertThat(thin.get(1)).isNull();
        assertThat(number(thin.get(2))).isBetween(10.0, 50.0);
        assertThat(number(thin.get(3))).isGreaterThan(0.05);
        assertThat(thin.get(4)).isEqualTo(0.2);
    }

    @Test
    void theErrorIsTheLongerSideOfTheIntervalAndNothingOnTheSource() {
        String sql =
                "SELECT count(*), minitable_high(count(*)), minitable_error(count(*)), minitable_rate() FROM sales WHERE aisle = 1";
        var row = tables.run(sql, "1%", 1).getFirst();

        assertThat(number(row.get(2))).isCloseTo(number(row.get(1)) / number(row.get(0)) - 1, within(1e-9));
        assertThat(row.get(3)).isEqualTo(0.01);
        assertThat(tables.run(sql, null, 1).getFirst()).endsWith(0.0, 1.0);
        assertThat(tables.run(
                        "SELECT " + WITH_THIN + " FROM sales GROUP BY 1 HAVING minitable_error(count(*)) < 0.1",
                        "20%",
                        1))
                .hasSize(4);
    }

    @Test
    void anErrorThatGrowsInHalfOfTheSampleIsNoBias() {
        String largest =
                "SELECT count(*), minitable_error(count(*)) FROM sales GROUP BY region ORDER BY 1 DESC LIMIT 1";

        assertThat(automatic(largest)).isEqualTo(tables.run(largest, "20%", 1));
    }

    @Test
    void aRefusalNamesTheColumnAndTheGroup() {
        assertRefused(
                "SELECT fraud, count(*) AS sales, avg(score) AS mean FROM sales GROUP BY 1",
                "column \"mean\" misses most where fraud = \"1\"");
        assertRefused(
                "SELECT region FROM sales WHERE till = 3 GROUP BY 1 ORDER BY count(*)",
                "an estimate that orders or picks the rows misses most where region = ");
    }

    @Test
    void bestChoosesAsAutoDoesAndGoesOnToAQuarter() {
        assertThat(best("SELECT minitable_rate(), avg(score) FROM sales").getFirst())
                .startsWith(0.01);
        String rough = "SELECT aisle, count(*), avg(returned) FROM sales GROUP BY 1 ORDER BY 1";

        assertRefused(rough, "no sample meets");
        assertThat(best(rough)).isEqualTo(tables.run(rough, "20%", 1));
        assertRefusedUnderBest("SELECT count(*) FROM sales WHERE fraud = 1", "within 25%");
    }

    @Test
    void underBestAPieIsDrawnThoughItsThinSlicesAreNoise() {
        String pie = "SELECT least(moment / 100, 9), count(*) FROM sales GROUP BY 1 ORDER BY 1";

        assertRefused(pie, "no sample meets");
        assertThat(best(pie)).isEqualTo(tables.run(pie, "20%", 1));
    }

    @Test
    void anAnswerIsRefusedIfItsBlanksWouldHoldMostOfATotal() {
        assertRefusedUnderBest(
                "SELECT region, sum(CASE WHEN region = 3 THEN 500 * prize ELSE score END) FROM sales GROUP BY 1",
                "where region = \"3\"");
    }

    @Test
    void aFigureThatPicksTheRowsMayBeBlankInFewOfThemAndAHiddenOneInNone() {
        String byGroup = "SELECT %s, %%s FROM sales WHERE fraud = 1 OR region < %%d GROUP BY 1".formatted(WITH_THIN);

        assertThat(column(automatic(byGroup.formatted("avg(score)", 3) + " ORDER BY 1"), 1))
                .hasSize(4)
                .containsNull();
        assertRefused(byGroup.formatted("count(*)", 4) + " ORDER BY avg(score)", "orders or picks the rows");
        String top =
                "SELECT till, count(*) FROM sales WHERE till < %d AND (till < 3 OR online = 1 AND region = 0) GROUP BY 1 ORDER BY 2 DESC";
        assertThat(column(best(top.formatted(5)), 1)).hasSize(5).containsNull();
        assertRefusedUnderBest(top.formatted(5) + " LIMIT 5", "within 25%");
    }

    @Test
    void underBestAListOfValuesMayLackRareOnesButNothingElseIsPartial() {
        for (String days : List.of(
                "SELECT DISTINCT day FROM sales LIMIT 1000",
                "SELECT day FROM sales GROUP BY day ORDER BY day LIMIT 1000")) {
            assertThat(column(best(days), 0)).containsExactlyInAnyOrder(0L, 1L, 2L, 3L, 4L, 5L);
        }
        assertRefused(
                "SELECT day FROM sales GROUP BY day ORDER BY day LIMIT 1000", "only a part of the rows or values");
        assertRefusedUnderBest("SELECT DISTINCT moment FROM sales", "only a part of the rows or values");
        assertRefusedUnderBest("SELECT DISTINCT id FROM sales", "only a part of the rows or values");
        assertRefusedUnderBest("SELECT score FROM sales WHERE day = 1", "only a part of the rows or values");
        assertRefusedUnderBest("SELECT DISTINCT day FROM sales ORDER BY 1 DESC LIMIT 1", "too rare to be sampled");
        assertRefusedUnderBest("SELECT max(price) FROM sales", "minimum or maximum");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT word, count(*) FROM sales, regexp_split_to_table(region || ' ' || day % 2, ' ') word GROUP BY 1 ORDER BY 1",
                "SELECT region, avg((jsonb_build_object('n', moment) ->> 'n')::int) FROM sales GROUP BY 1 ORDER BY 1",
                "SELECT region, count(*)::float8 / lag(count(*), 1, count(*)) OVER (ORDER BY region) FROM sales GROUP BY 1 ORDER BY 1",
                "SELECT 0, avg(n) FROM (SELECT count(*) AS n FROM sales GROUP BY aisle HAVING count(*) > 1000) t",
                "WITH w AS MATERIALIZED (SELECT word, count(*) n FROM sales, regexp_split_to_table(region || ' x', ' ') word GROUP BY 1) SELECT word, n FROM w WHERE n > (SELECT sum(n) / 100 FROM w) ORDER BY 1"
            })
    void halvesGiveBestAnIntervalWhereNoFormulaDoes(String sql) {
        String withError = "SELECT x, minitable_error(x) FROM (%s) t (k, x) ORDER BY k".formatted(sql);
        var exact = tables.run(sql, null, 1);

        assertRefused(sql, "the error has no bound");
        var rows = best(withError);

        assertThat(rows).hasSameSizeAs(exact);
        for (int i = 0; i < rows.size(); i++) {
            assertThat(number(rows.get(i).getFirst()))
                    .isCloseTo(number(exact.get(i).getLast()), withPercentage(10));
            assertThat(number(rows.get(i).getLast())).isBetween(0.0, 0.25);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT online, sum(score * (1 - c.id / 20.0::float8)) FROM sales JOIN calendar c ON c.id = day GROUP BY 1 ORDER BY 1",
                "SELECT online, avg((score - 15) / (1 + c.id / 10.0::float8)) FROM sales LEFT JOIN calendar c ON c.id = day GROUP BY 1 ORDER BY 1",
                "SELECT aisle / 8, sum(score) / lag(sum(score)) OVER (ORDER BY aisle / 8) FROM sales GROUP BY 1 ORDER BY 1"
            })
    void amountsHaveBoundsBesideADimensionsColumnAndBesideTheirNeighbours(String sql) {
        assertThat(number(automatic(sql).get(1).getLast()))
                .isCloseTo(number(tables.run(sql, null, 1).get(1).getLast()), withPercentage(5));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT online, sum(prize * (1 - c.id / 20.0::float8)) FROM sales JOIN calendar c ON c.id = day GROUP BY 1",
                "SELECT online, sum(score * (1 + 1e6 * (c.id / 6))) FROM sales JOIN calendar c ON c.id = day GROUP BY 1",
                "SELECT region, sum(prize) / lag(sum(prize)) OVER (ORDER BY region) FROM sales GROUP BY 1"
            })
    void thoseBoundsAllowForTheOutliersOfEitherTable(String sql) {
        assertRefusedUnderBest(sql, "within 25%");
    }

    @Test
    void aNeighbourHasNoBoundsAcrossAGap() {
        var rows = tables.run(
                "SELECT minitable_high(lag(count(*), 2) OVER (ORDER BY aisle)) FROM sales WHERE aisle < 7 AND aisle <> 3 GROUP BY aisle ORDER BY aisle",
                "20%",
                1);

        assertThat(column(rows, 0).stream().map(Objects::isNull)).containsExactly(true, true, false, true, true, false);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT region, sum(prize) / lag(sum(prize), 1, sum(prize)) OVER (ORDER BY region) FROM sales GROUP BY 1",
                "SELECT word, sum(prize) FROM sales, regexp_split_to_table(region || ' x', ' ') word GROUP BY 1",
                "SELECT avg(n) FROM (SELECT count(*) AS n FROM sales GROUP BY day) t",
                "SELECT region, count(DISTINCT till)::float8 / lag(count(DISTINCT till), 1, 300) OVER (ORDER BY region) FROM sales GROUP BY 1"
            })
    void halvesStandInForNoTailNoAbsentGroupAndNoDistinctCount(String sql) {
        assertRefusedUnderBest(sql, "the error has no bound");
    }
}
