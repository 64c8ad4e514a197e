package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Under {@code auto} a part never passes for the whole: a list or an extreme is exact or refused. */
class PartialAnswersTest extends OnShops {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT price FROM sales WHERE fraud = 1",
                "SELECT price FROM sales WHERE day = 6",
                "SELECT price FROM sales ORDER BY price DESC LIMIT 5",
                "SELECT DISTINCT day FROM sales",
                "SELECT DISTINCT day FROM sales ORDER BY 1 DESC LIMIT 2",
                "SELECT id, (SELECT count(*) FROM sales) FROM sales LIMIT 5",
                "SELECT count(*), array_agg(DISTINCT day) FROM sales",
                "SELECT (SELECT day FROM sales ORDER BY day DESC LIMIT 1)",
                "SELECT ARRAY(SELECT DISTINCT day FROM sales)",
                "SELECT array_agg(day) FROM (SELECT day, count(*) FROM sales GROUP BY 1) t",
                "SELECT string_agg(day::text, ',') FROM (SELECT DISTINCT day FROM sales) t",
                "SELECT day, bool_or(online = 1) FROM sales GROUP BY 1",
                "SELECT count(*) FROM sales UNION ALL SELECT id FROM sales WHERE fraud = 1"
            })
    void aListIsRefused(String sql) {
        assertRefused(sql, "only a part of the rows or values");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT max(day) FROM sales",
                "SELECT min(price) FROM sales",
                "SELECT region, count(*), bool_and(day < 6) FROM sales GROUP BY 1",
                "SELECT region, count(*), 'day ' || max(day) FROM sales GROUP BY 1",
                "SELECT region, count(*) FROM sales GROUP BY 1 ORDER BY max(price) DESC LIMIT 1",
                "SELECT region, count(*) FROM sales GROUP BY 1 HAVING max(day) > 5 OR region = 0",
                "SELECT count(*) + 100000 * max(day) FROM sales",
                "SELECT region, count(*) / max(price) FROM sales GROUP BY 1",
                "SELECT max(day), sum(n) FROM (SELECT day, count(*) n FROM sales GROUP BY 1) t"
            })
    void anExtremeThatAnotherRowMayPassIsRefused(String sql) {
        assertRefused(sql, "minimum or maximum");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT min(day), max(aisle), max(2 * till + 1) FROM sales",
                "SELECT bool_or(returned = 1), EXISTS (SELECT 1 FROM sales WHERE region = 3) FROM sales",
                "SELECT max(day) FROM (SELECT day FROM sales GROUP BY 1 HAVING count(*) > 1000) t",
                "SELECT * FROM sales ORDER BY price LIMIT 0",
                "SELECT * FROM (SELECT day, max(price) FROM sales GROUP BY 1) t WHERE 1 = 0"
            })
    void whatTheSampleProvesIsExact(String sql) {
        assertThat(automatic(sql)).isEqualTo(tables.run(sql, null, 1));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT max(region), count(*) FROM sales GROUP BY region",
                "SELECT max(aisle), count(*) FROM sales GROUP BY region"
            })
    void anExactExtremeStandsBesideEstimates(String sql) {
        assertThat(automatic(sql)).hasSize(4);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(DISTINCT nullif(till, 7)) + max(CASE WHEN nullif(till, 7) IS NULL THEN 1 ELSE 0 END) FROM sales",
                "SELECT count(*) / (max(aisle) - min(aisle) + 1) FROM sales",
                "SELECT sum(score) / max(region + 1) FROM sales WHERE region = 0 GROUP BY region"
            })
    void anEstimateThatIsComputedWithAnExactExtremeHasBounds(String sql) {
        assertThat(((Number) automatic(sql).getFirst().getFirst()).doubleValue())
                .isCloseTo(
                        ((Number) tables.run(sql, null, 1).getFirst().getFirst()).doubleValue(), withinPercentage(5));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT ARRAY(SELECT count(*) FROM sales GROUP BY region ORDER BY region)",
                "SELECT json_agg(t) FROM (SELECT region, count(*) FROM sales GROUP BY 1) t"
            })
    void aListOfGroupsFiguresIsJudgedAsABreakdown(String sql) {
        assertThat(automatic(sql)).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT moment FROM sales WHERE online = 1                                    | 5
            SELECT moment FROM sales WHERE online = 1                                    | 3000
            SELECT moment, calendar.id FROM sales JOIN calendar ON calendar.id = day     | 50
            SELECT moment, stars FROM sales LEFT JOIN reviews USING (id) WHERE aisle = 1 | 50
            SELECT DISTINCT day FROM sales                                               | 6
            """)
    void anyRowsAnswerALimitWithoutAnOrder(String sql, int rows) {
        assertThat(automatic(sql + " LIMIT " + rows)).hasSize(rows).isSubsetOf(tables.run(sql, null, 1));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT moment FROM sales WHERE fraud = 1 LIMIT 50",
                "SELECT moment FROM sales WHERE day = 6 LIMIT 1",
                "SELECT DISTINCT day FROM sales LIMIT 7"
            })
    void fewerRowsDoNot(String sql) {
        assertRefused(sql, "fewer than the LIMIT");
    }
}
