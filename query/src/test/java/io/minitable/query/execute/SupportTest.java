package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.estimate.Unsettled;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** An answer owns up to a figure that rests on few sampled rows, however the query picks them and wherever it shows the figure. */
class SupportTest extends OnNumbers {
    /** Each rests on the rows that meet the condition {@code #}. */
    private static final List<String> FIGURES = List.of(
            "count(*) FILTER (WHERE #)",
            "count(CASE WHEN # THEN 1 END)",
            "sum(CASE WHEN # THEN 1 ELSE 0 END)",
            "sum((#)::int * copy)",
            "sum(copy * 0.5) FILTER (WHERE #)",
            "avg((#)::int)",
            "avg(copy::float8) FILTER (WHERE #)",
            "100.0 * count(*) FILTER (WHERE #) / count(*)",
            "count(*) - count(*) FILTER (WHERE #)",
            "stddev(CASE WHEN # THEN copy END)",
            "percentile_cont(0.5) WITHIN GROUP (ORDER BY copy) FILTER (WHERE #)",
            "count(DISTINCT copy % 7) FILTER (WHERE #)");

    /** Each shows the figure {@code @}. */
    private static final List<String> QUERIES = List.of(
            "SELECT @ FROM numbers",
            "SELECT copy % 2, @ FROM numbers GROUP BY 1 ORDER BY 1 LIMIT 2",
            "SELECT copy % 2, @ FROM numbers GROUP BY ROLLUP (1)",
            "SELECT DISTINCT copy % 2, @ FROM numbers GROUP BY 1",
            "SELECT (SELECT @ FROM numbers), (SELECT count(*) FROM numbers)",
            "SELECT k, (SELECT @ FROM numbers WHERE copy % 2 = k) FROM generate_series(0, 1) k",
            "SELECT k, f FROM generate_series(0, 1) k, LATERAL (SELECT @ f FROM numbers WHERE copy % 2 = k) t",
            "SELECT k, round(f::numeric, 1)::text FROM (SELECT copy % 2 k, @ f FROM numbers GROUP BY 1) t",
            "SELECT sum(f) FROM (SELECT @ f FROM numbers GROUP BY copy % 2) t",
            "SELECT k, lag(f) OVER (ORDER BY k) FROM (SELECT copy % 2 k, @ f FROM numbers GROUP BY 1) t",
            "SELECT count(*) FROM numbers UNION ALL SELECT @ FROM numbers",
            "SELECT k, n, f FROM (SELECT copy % 2 k, count(*) n FROM numbers GROUP BY 1) a"
                    + " JOIN (SELECT copy % 2 k, @ f FROM numbers GROUP BY 1) b USING (k)",
            "WITH t AS (SELECT copy % 2 k, @ f FROM numbers GROUP BY 1) SELECT a.k, a.f, b.f FROM t a JOIN t b ON a.k < b.k");

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("queries", 4 * QUERIES.size()));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aFigureOfFewRowsHasANoticeAndOneOfManyHasNone(int seed) {
        String sql = QUERIES.get(seed % QUERIES.size())
                .replace("@", FIGURES.get(new SplittableRandom(seed).nextInt(FIGURES.size())));

        tables.run(sql.replace("#", "copy % 3 = 1"), "10%", 2);
        assertThat(tables.ownedUpToFewRows()).as(sql).isFalse();
        try {
            tables.run(sql.replace("#", "copy % 301 = 1"), "10%", 2);
            assertThat(tables.ownedUpToFewRows()).as(sql).isTrue();
        } catch (Unsettled refusal) {
            assertThat(sql).as("only an aggregate of groups may be refused").startsWith("SELECT sum(f)");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            true;  SELECT percentile_disc(1) WITHIN GROUP (ORDER BY copy) FROM numbers
            true;  SELECT percentile_cont(0.001) WITHIN GROUP (ORDER BY copy) FROM numbers
            true;  SELECT percentile_disc(ARRAY[0.5, 0.999]) WITHIN GROUP (ORDER BY copy) FROM numbers
            false; SELECT percentile_disc(ARRAY[0.5, 0.99]) WITHIN GROUP (ORDER BY copy) FROM numbers
            true;  SELECT copy % 2, count(*) FROM numbers WHERE copy < 0 GROUP BY 1
            true;  SELECT id FROM numbers WHERE copy < 0
            true;  SELECT sum(copy) FILTER (WHERE copy < 0), count(*) FROM numbers
            false; SELECT n FROM (SELECT count(*) n, count(*) FILTER (WHERE copy < 50) few FROM numbers) t
            false; SELECT minitable_low(sum(copy)), minitable_high(1.0 * sum(copy) / count(*)) FROM numbers
            false; SELECT sum(100 / (copy % 2)) FILTER (WHERE copy % 2 = 1) FROM numbers
            """)
    void soHaveExtremePercentilesAndEmptyAnswers(boolean isWeak, String sql) {
        tables.run(sql, "10%", 2);
        assertThat(tables.ownedUpToFewRows()).isEqualTo(isWeak);
        tables.run(sql, "100%", 2);
        assertThat(tables.ownedUpToFewRows()).isFalse();
    }
}
