package io.minitable.sql.execute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.minitable.core.MinitableException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Answers that turn on a few rows among many. */
class RareRowsTest extends OnNumbers {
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

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM numbers GROUP BY greatest(id, 20000) ORDER BY 1 DESC LIMIT 1",
                "SELECT count(*) FROM numbers, generate_series(1, 2) GROUP BY greatest(id, 20000) ORDER BY 1 DESC LIMIT 1",
                "SELECT count(*) FROM numbers GROUP BY greatest(id, 20000) HAVING count(*) > 1000",
                "SELECT n FROM (SELECT count(*) n, rank() OVER (ORDER BY count(*) DESC) r FROM numbers GROUP BY greatest(id, 20000)) t WHERE r <= 1"
            })
    void theLargestGroupOfAnExpressionOfTheKeyIsAnswered(String sql) {
        assertThat(first(sql, "10%")).isCloseTo(first(sql, null), withinPercentage(10));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ORDER BY 2 DESC LIMIT 2",
                "ORDER BY 2 DESC OFFSET 1 LIMIT 1",
                "ORDER BY sum(CASE WHEN id > 20000 THEN id ELSE 0 END) DESC LIMIT 1",
                "HAVING sum(id) > 300000",
                "HAVING sum(id) < 50000 ORDER BY 2 DESC LIMIT 1"
            })
    void butNotBesideAGroupOfOneKey(String choice) {
        assertRefused("SELECT greatest(id, 20000), count(*) FROM numbers GROUP BY 1 " + choice, "10%");
    }

    /** One row has failed, and is not sampled. */
    private static String onRequests(String sql) {
        return sql.replace(
                "requests",
                "(SELECT copy %% 2 AS half, copy, CASE WHEN copy = %d THEN 500 ELSE 200 END AS status FROM numbers) r"
                        .formatted(UNSAMPLED));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ok * 100 < total * 100",
                "ok / 10.0 < total / 10.0",
                "ok BETWEEN 0 AND total - 1",
                "ok + 1 > total",
                "ok * total < total * total",
                "ln(ok) < ln(total)",
                "sign(total * 2 - ok * 2) > 0",
                "nullif(ok * 2, total * 2) IS NULL",
                "hundreds < total * 100",
                "ok <= all_but_one",
                "statuses > successes",
                "statuses * 2 > 2 * successes",
                "ok_sum * 1.5 < statuses * 1.5"
            })
    void aTieSaysNothingThroughArithmetic(String test) {
        String totals =
                "SELECT count(*) FILTER (WHERE status = 200) ok, count(*) total, 100 * count(*) FILTER (WHERE status = 200) hundreds,"
                        + " count(*) - 1 all_but_one, sum(status) statuses, sum(least(status, 200)) successes,"
                        + " sum(status) FILTER (WHERE status = 200) ok_sum FROM requests";
        for (String groups : List.of("", " GROUP BY half")) {
            assertRefused(onRequests("SELECT %s FROM (%s) t".formatted(test, totals + groups)), "10%");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FILTER (WHERE status = 200) * 100 < count(*) * 100 FROM requests",
                "SELECT count(*) FILTER (WHERE status < 400) < count(*) FILTER (WHERE status < 600) FROM requests",
                "SELECT (SELECT count(*) FROM requests WHERE status = 200) <= count(*) - 1 FROM numbers",
                "SELECT half FROM requests GROUP BY 1 HAVING count(*) FILTER (WHERE status = 200) * 2 >= count(*) * 2",
                "SELECT CASE WHEN max(status) >= 500 THEN 1 ELSE 2 END FROM requests GROUP BY half",
                "SELECT max(CASE WHEN copy = 1000000 THEN 500 ELSE 200 END) >= 500 FROM numbers GROUP BY copy < 0",
                "SELECT max(status) / 100 >= 5 FROM requests GROUP BY half",
                "SELECT coalesce(max(status), 0) - 499 > 0 FROM requests",
                "SELECT greatest(max(status), max(half)) > 499 FROM requests GROUP BY half",
                "SELECT min(-status) < -499 FROM requests GROUP BY half",
                "SELECT max(status) IN (500, 503) FROM requests GROUP BY half",
                "SELECT CASE max(status) WHEN 200 THEN 'fine' END FROM requests GROUP BY half",
                "SELECT max(status::text) = '500' FROM requests GROUP BY half",
                "SELECT max(status) > 400 + half FROM requests GROUP BY half",
                "SELECT max(worst) >= 500 FROM (SELECT max(status) worst FROM requests GROUP BY half) t",
                "SELECT max(status) OVER (PARTITION BY half) >= 500 FROM requests",
                "SELECT half FROM requests GROUP BY 1 HAVING max(status) < 500",
                "SELECT k FROM (VALUES (200), (500)) v(k) WHERE k NOT IN (SELECT status FROM (SELECT status, rank() OVER (ORDER BY count(*) DESC) r FROM requests GROUP BY 1) t WHERE r <= 2)",
                "SELECT CASE WHEN bool_or(status = 500) THEN 'errors' ELSE 'none' END FROM requests GROUP BY half",
                "SELECT bool_and(status = 200)::int FROM requests GROUP BY half",
                "SELECT CASE WHEN e THEN 'errors' ELSE 'none' END FROM (SELECT coalesce(bool_or(status = 500), false) e FROM requests GROUP BY half) t",
                "SELECT half FROM requests GROUP BY 1 HAVING NOT bool_or(status = 500)",
                "SELECT half FROM requests GROUP BY 1 HAVING every(status = 200)"
            })
    void aDecisionThatAnUnsampledRowWouldTurnIsRefused(String sql) {
        assertRefused(onRequests(sql), "10%");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FILTER (WHERE half = 0) * 100 < count(*) * 100 FROM requests",
                "SELECT count(*) FILTER (WHERE status = 200) * 100 > count(*) * 99 FROM requests GROUP BY half",
                "SELECT CASE WHEN max(copy) >= 500 THEN 'some' ELSE 'none' END FROM requests GROUP BY half",
                "SELECT CASE WHEN bool_or(copy > 500) THEN 'some' ELSE 'none' END FROM requests GROUP BY half",
                "SELECT max(half) > 0 FROM requests GROUP BY half ORDER BY 1",
                "SELECT bool_or(half > 0)::int FROM requests GROUP BY half ORDER BY 1",
                "SELECT bool_or(copy < 0) FROM requests GROUP BY half",
                "SELECT coalesce(bool_or(copy < 0), false) FROM requests GROUP BY half",
                "SELECT half FROM requests GROUP BY 1 HAVING max(half * copy) > 500",
                "SELECT half FROM requests GROUP BY 1 HAVING bool_or(half * copy > 500)",
                "SELECT count(*) > 10 FROM numbers WHERE copy > (SELECT max(copy) FROM numbers) - 1000"
            })
    void aDecisionThatNoneWouldTurnIsAnswered(String sql) {
        assertThat(tables.run(onRequests(sql), "10%", 2)).isEqualTo(tables.run(onRequests(sql), null, 1));
    }
}
