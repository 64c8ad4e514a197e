package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.estimate.Caveat;
import io.minitable.estimate.Estimates;
import io.minitable.estimate.Unsettled;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Answers that turn on a few rows among many. */
class RareRowsTest extends OnNumbers {
    private static final int SAMPLED = IntStream.range(1, ROWS)
            .filter(id -> Rate.parse("10%").hashes().contains(Key.of(id).hash()))
            .findFirst()
            .orElseThrow();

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
        String sql = "SELECT count(DISTINCT CASE WHEN copy % 40 = 0 THEN copy ELSE -(copy % 293) END),"
                + " minitable_low(count(*)) FROM numbers GROUP BY copy % 40 = 0 ORDER BY copy % 40 = 0 DESC";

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
                "SELECT count(*) FROM numbers GROUP BY greatest(id, 20000) HAVING count(*) > 1000"
            })
    void theLargestGroupOfAnExpressionOfTheKeyIsAnswered(String sql) {
        assertThat(first(sql, "10%")).isCloseTo(first(sql, null), withinPercentage(10));
    }

    @Test
    void andSoIsTheFirstByRank() {
        String sql =
                "SELECT n FROM (SELECT count(*) n, rank() OVER (ORDER BY count(*) DESC) r FROM numbers GROUP BY greatest(id, 20000)) t WHERE r <= 1";
        assertThatCode(() -> first(sql, "10%")).as("a well-filled top group").doesNotThrowAnyException();
    }

    @Test
    void andTheFirstWithItsTies() {
        String sql =
                "SELECT count(*) FROM numbers GROUP BY greatest(id, 20000) ORDER BY 1 DESC FETCH FIRST ROW WITH TIES";
        assertThat(first(sql, "10%")).isCloseTo(first(sql, null), withinPercentage(10));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ORDER BY count(*) DESC) r FROM numbers GROUP BY 1) t WHERE r <= 2",
                "ORDER BY sum(id) DESC) r FROM numbers GROUP BY 1) t WHERE r <= 1",
                "ORDER BY count(*) DESC) r FROM numbers, generate_series(1, 2) GROUP BY 1) t WHERE r <= 1"
            })
    void butNotARankThatOneKeyMayTake(String rest) {
        assertRefused("SELECT k, n FROM (SELECT greatest(id, 20000) k, count(*) n, rank() OVER (" + rest, "10%");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "copy = (SELECT copy FROM numbers ORDER BY copy DESC LIMIT 1)",
                "copy <= (SELECT copy FROM numbers ORDER BY copy LIMIT 1)",
                "copy = (SELECT copy FROM numbers LIMIT 1)",
                "id > (SELECT max(id) - 10 FROM numbers)",
                "(SELECT min(copy) FROM numbers) + 10 > copy"
            })
    void rowsThatASampledRowPicksAreJudgedAsThoseAtAMaximum(String condition) {
        Estimates estimates = tables.prepare("SELECT count(*) FROM numbers WHERE " + condition, "1%")
                .estimates();
        assertThat(estimates.caveats()).contains(Caveat.AT_EXTREME);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sum(CASE WHEN id = # THEN 10000000 ELSE 1 END) FROM numbers GROUP BY 1 ORDER BY 2 DESC LIMIT 1",
                "sum(CASE WHEN id = # THEN 10000000 ELSE 1 END) FROM numbers GROUP BY 1 HAVING sum(CASE WHEN id = # THEN 10000000 ELSE 1 END) > 1000",
                "sum(CASE WHEN id < 20000 THEN -0.001 ELSE -10 END) FROM numbers GROUP BY 1 ORDER BY 2 DESC LIMIT 1",
                "count(*) FROM numbers, generate_series(1, CASE WHEN id = # THEN 50000 ELSE 1 END) GROUP BY 1 ORDER BY 2 DESC LIMIT 1"
            })
    void butNotWhereOneKeyMayOutweighIt(String rest) {
        assertRefused(
                "SELECT CASE WHEN id < 20000 AND id <> # THEN -1 ELSE id END, "
                        .concat(rest)
                        .replace("#", "" + UNSAMPLED),
                "10%");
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
        return sql.replace("#DAY", "#TIME::date")
                .replace("#TIME", "(timestamp '2026-01-01' + copy * interval '1 minute')")
                .replace("#FIRST", "" + SAMPLED)
                .replace("#HALF", "" + SAMPLED % 2)
                .replace(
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
                "SELECT CASE max(CASE WHEN status = 500 THEN 2 ELSE 1 END) WHEN 1 THEN 'fine' END FROM requests GROUP BY half",
                "SELECT max(CASE WHEN status = 500 THEN 'Y' ELSE 'N' END) = 'N' FROM requests GROUP BY half",
                "SELECT max(extract(hour FROM #TIME)) < 24 FROM numbers GROUP BY #DAY",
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
                "SELECT half FROM requests GROUP BY 1 HAVING max(CASE WHEN half * copy > 500 THEN 'Y' ELSE 'N' END) = 'Y'",
                "SELECT half FROM requests GROUP BY 1 HAVING max(CASE WHEN half * copy > 500 THEN 3 ELSE 2 END) = 3",
                "SELECT max(half) = 0 FROM requests WHERE half = 0 GROUP BY copy % 3",
                "SELECT min(extract(dow FROM #TIME)) IN (0, 6) FROM numbers GROUP BY #DAY ORDER BY #DAY",
                "SELECT min(#DAY) >= '2026-01-10' FROM numbers GROUP BY date_trunc('day', #TIME) ORDER BY 1",
                "SELECT max(extract(year FROM #TIME::timestamptz)) = 2026 FROM numbers GROUP BY date_trunc('day', #TIME::timestamptz)",
                "SELECT half FROM requests GROUP BY 1 HAVING sum(copy) / count(*) FILTER (WHERE copy IN (#FIRST)) > 10 AND half = #HALF",
                "SELECT bool_or(half > 0)::int FROM requests GROUP BY half ORDER BY 1",
                "SELECT bool_or(copy < 0) FROM requests GROUP BY half",
                "SELECT max(#DAY) < '2026-01-31' FROM numbers GROUP BY date_trunc('month', #DAY)",
                "SELECT max(extract(month FROM #TIME)) < 2 FROM numbers GROUP BY date_trunc('week', #TIME)",
                "SELECT coalesce(bool_or(copy < 0), false) FROM requests GROUP BY half",
                "SELECT half FROM requests GROUP BY 1 HAVING max(half * copy) > 500",
                "SELECT half FROM requests GROUP BY 1 HAVING bool_or(half * copy > 500)",
                "SELECT count(*) > 10 FROM numbers WHERE copy > (SELECT max(copy) FROM numbers) - 1000"
            })
    void aDecisionThatNoneWouldTurnIsAnswered(String sql) {
        assertThat(tables.run(onRequests(sql), "10%", 2)).isEqualTo(tables.run(onRequests(sql), null, 1));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sqrt(n * 1.0 / t * (1 - n * 1.0 / t) / t) < 0.05",
                "n * 1.0 / (t - n + 1) > 2",
                "ln(1 + t - n) < 10",
                "power(t - n, 0.5) < 10",
                "asin(n::float8 / t) > 1"
            })
    void aTieRaisesNoErrorThatTheQueryDoesNot(String test) {
        String totals =
                " FROM (SELECT half, count(*) t, count(*) FILTER (WHERE status = 200) n FROM requests GROUP BY 1) x";
        aDecisionThatNoneWouldTurnIsAnswered("SELECT " + test + totals);
        aDecisionThatNoneWouldTurnIsAnswered("SELECT half" + totals + " WHERE " + test + " ORDER BY 1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "copy = #FIRST",
                "CASE WHEN copy = #FIRST THEN 'rare' END",
                "CASE copy WHEN #FIRST THEN 1 WHEN 1 THEN 2 ELSE 3 END"
            })
    void oneRareRowIsNoUniqueColumn(String key) {
        assertThat(tables.run(onRequests("SELECT " + key + ", count(*) FROM numbers GROUP BY 1"), "10%", 2))
                .hasSizeGreaterThan(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "max(status) / avg(status) > 2",
                "max(status) - avg(status) < 100",
                "2 * avg(status) >= max(status)",
                "max(status) > 2 * min(status)",
                "max(status) > 2 * (SELECT avg(status) FROM requests)",
                "abs(max(status) - 200) < 5",
                "abs(min(-status)) > 400",
                "max(status::text) LIKE '5%'",
                "max(status)::text ~ '^2'",
                "max(status) = ANY ('{500,503}')",
                "CASE WHEN max(status) >= 500 THEN count(*) ELSE 0 END",
                "avg(status) > 200",
                "sum(status) > 200 * count(*)",
                "count(*) * 200 - sum(status) < 0",
                "sum(status)::float8 / count(*) <= 200",
                "count(*) FILTER (WHERE status = 200 AND copy > 5000) < count(*) FILTER (WHERE status >= 200 AND copy > 5000)",
                "sum((status IN (200, 204))::int) < count(*) FILTER (WHERE status <> 404)"
            })
    void noFormOfATestSaysThatAllIsFine(String test) {
        for (String groups : List.of("", " GROUP BY half")) {
            assertRefused(onRequests("SELECT " + test + " FROM requests" + groups), "10%");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "max(copy) > 1.5 * avg(copy)",
                "max(copy) - avg(copy) > 100",
                "max(copy) >= min(copy) + 10",
                "abs(max(copy) - 200) > 5",
                "count(*)::float8 / (max(copy) - min(copy)) > 0.1",
                "avg(copy) > 0.1 * (SELECT max(copy) FROM numbers)",
                "max(half::text) LIKE '1%'",
                "CASE WHEN max(copy) > 0 THEN avg(copy) / max(copy) ELSE 0 END IS NULL",
                "avg(status) > 201",
                "sum(status) > 199 * count(*)",
                "sum(copy) > 100 * count(*)",
                "count(*) FILTER (WHERE copy < 400) < count(*) FILTER (WHERE copy < 6000)"
            })
    void butOneThatTheSampleDecidesIsAnswered(String test) {
        aDecisionThatNoneWouldTurnIsAnswered("SELECT " + test + " FROM requests GROUP BY half ORDER BY half");
        aDecisionThatNoneWouldTurnIsAnswered("SELECT half FROM requests GROUP BY 1 HAVING " + test + " ORDER BY 1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "avg(copy % 7) >= 3",
                "sum(copy % 7) >= 3 * count(*)",
                "count(*) FILTER (WHERE copy % 7 < 3) > count(*) FILTER (WHERE copy % 7 > 3)"
            })
    void smallNumbersMayTieByChance(String test) {
        assertThat(tables.run("SELECT " + test + " FROM numbers GROUP BY copy % 100", "10%", 2))
                .hasSize(100);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "left(max(status)::text, 1) = '5'",
                "left(max(status::text), 1) = '5'",
                "max(status) % 200 > 0",
                "max(status) % 200 + 1 = 1",
                "div(max(status), 100) >= 5",
                "width_bucket(max(status), 0, 600, 6) < 4",
                "max(status) || '' LIKE '5%'",
                "to_char(max(status), 'FM999') IN ('500', '503')",
                "age(timestamp '2026-03-01', max(#FAILED)) > '7 days'",
                "extract(day FROM timestamp '2026-03-01' - max(#FAILED)) > 7",
                "extract(month FROM max(#FAILED)) = 1",
                "avg(status) / max(status) > 0.5"
            })
    void anExtremeThroughAnyFunction(String test) {
        noFormOfATestSaysThatAllIsFine(
                test.replace("#FAILED", "timestamp '2026-01-01' + (status - 200) * interval '270 minutes'"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "age(timestamp '2026-01-30', max(#TIME)) < '7 days'",
                "age(max(#TIME)::timestamptz) < '100 years'",
                "date_part('day', timestamp '2026-01-30' - max(#TIME)) < 7",
                "extract(epoch FROM max(#TIME) - min(#TIME)) > 3600",
                "extract(year FROM max(#TIME)::timestamptz) >= 2026",
                "to_char(max(#TIME), 'YYYY-MM-DD') >= '2026-01-20'",
                "to_timestamp(max(copy)) > '1970-01-01 01:00Z'",
                "date_bin('1 day', max(#TIME), '2026-01-01') > '2026-01-20'",
                "max(#TIME)::timestamptz AT TIME ZONE 'Europe/Paris' > '2026-01-20'",
                "make_interval(secs => max(copy)) > '1 hour'",
                "width_bucket(max(copy), 0, 50000, 5) > 2",
                "left(max(half::text), 1) >= '0'",
                "(max(copy) - min(copy))::float8 / max(copy) > 0.5",
                "count(*) / extract(epoch FROM age(max(#TIME), min(#TIME))) > 0.0001",
                "count(DISTINCT copy % 5000)::float8 / max(copy) > 0.001",
                "avg(copy) / (SELECT max(copy) FROM numbers) > 0.1",
                "(max(#TIME) - min(#TIME)) / count(*) < interval '1 hour'",
                "count(*) > 100 * (max(#DAY) - min(#DAY))",
                "CASE WHEN min(copy) < avg(copy) - 50000 THEN avg(copy) - 50000 ELSE min(copy) END IS NOT NULL",
                "extract(year FROM max(#TIME)) * 12 + extract(month FROM max(#TIME)) > 2026 * 12",
                "max(copy) % 7 IS NOT NULL"
            })
    void butOneThatKeepsItsOrderOrDividesATotalIsAnswered(String test) {
        butOneThatTheSampleDecidesIsAnswered(test);
    }

    private static final String LIMITS = " (VALUES (0, 100), (1, 400)) l (part, most)";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT (SELECT max(status) FROM requests) > most FROM" + LIMITS,
                "SELECT CASE WHEN most < worst THEN 'breach' ELSE 'fine' END FROM (SELECT max(status) worst FROM requests) t,"
                        + LIMITS,
                "SELECT part FROM" + LIMITS + " WHERE most > (SELECT max(status) FROM requests)",
                "SELECT part FROM (SELECT max(status) worst FROM requests) t JOIN" + LIMITS + " ON worst * 1.5 <= most",
                "SELECT (SELECT max(status) FROM requests WHERE half = part) > most FROM" + LIMITS,
                "SELECT worst > most FROM" + LIMITS
                        + " LEFT JOIN (SELECT half, max(status) worst FROM requests GROUP BY 1) t ON half = part"
            })
    void anExtremeAgainstAnotherTablesColumn(String sql) {
        assertRefused(onRequests(sql), "10%");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT (SELECT max(copy) FROM numbers) > most FROM" + LIMITS,
                "SELECT (SELECT max(copy) FROM requests WHERE half = part) > most FROM" + LIMITS,
                "SELECT n FROM generate_series(5000, 95000, 10000) n WHERE n <= (SELECT max(copy) FROM numbers)",
                "SELECT n FROM generate_series(5000, 95000, 10000) n WHERE n > (SELECT max(copy) - 10000 FROM numbers)",
                "SELECT n FROM generate_series(-5000, 95000, 10000) n JOIN (SELECT min(copy) a, max(copy) b FROM numbers) t ON n BETWEEN a AND b",
                "SELECT d FROM #CALENDAR WHERE d <= (SELECT max(#TIME) FROM numbers)",
                "SELECT d FROM #CALENDAR, (SELECT max(#TIME) m FROM numbers) t WHERE d BETWEEN m - interval '7 days' AND m",
                "SELECT d, d > (SELECT max(#TIME) FROM numbers) FROM #CALENDAR",
                "SELECT d FROM #CALENDAR WHERE extract(month FROM d) <= (SELECT extract(month FROM max(#TIME)) FROM numbers)",
                "SELECT d FROM #CALENDAR WHERE to_char(d, 'Mon') = (SELECT to_char(max(#TIME), 'Mon') FROM numbers)"
            })
    void butACalendarOrASeriesMayEndAtOne(String sql) {
        aDecisionThatNoneWouldTurnIsAnswered(
                sql.replace("#CALENDAR", "generate_series(timestamp '2026-01-01', '2026-02-10', '1 day') d")
                        + " ORDER BY 1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT avg(status / 100) > 2 FROM requests GROUP BY half",
                "SELECT sum(status / 100) > 2 * count(*) FROM requests GROUP BY half",
                "SELECT avg(status / 1000.0) FILTER (WHERE copy < 5000) * 10 > 2 FROM requests GROUP BY half",
                "SELECT half FROM requests GROUP BY 1 HAVING avg(status / 100) <= 2",
                "SELECT sum(s) > 200 * sum(n) FROM (SELECT sum(status) s, count(*) n FROM requests GROUP BY status) t",
                "SELECT half, avg(status / 100) > 2 FROM requests GROUP BY ROLLUP (half)",
                "SELECT CASE WHEN a > 2 THEN 'errors' ELSE 'fine' END FROM (SELECT avg(status / 100) a FROM requests GROUP BY half ORDER BY count(*) DESC LIMIT 2) t",
                "SELECT part FROM (SELECT half, avg(status / 100) a FROM requests GROUP BY 1) t JOIN" + LIMITS
                        + " ON half = part AND a <= 2"
            })
    void aTieOfSmallNumbersInEachGroup(String sql) {
        assertRefused(onRequests(sql), "10%");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "avg(status / 100) > 3",
                "sum(status / 100) > 1.5 * count(*)",
                "avg(half + 2) >= 3",
                "avg(half * 300 + 200) >= 500",
                "sum(half * 300 + 200) >= 500 * count(*)",
                "avg(status / 100) < 3 AND avg(copy % 7) > 1 AND avg(status / 100) > 1"
            })
    void butAlikeRowsOffTheBarOrFixedByTheirGroupAreAnswered(String test) {
        butOneThatTheSampleDecidesIsAnswered(test);
    }

    @Test
    void andSoAreThoseOfThinGroups() {
        assertThat(tables.run(onRequests("SELECT avg(status / 100) > 2 FROM requests GROUP BY copy / 100"), "10%", 2))
                .hasSizeGreaterThan(390);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "count(*) FILTER (WHERE copy = (SELECT max(copy) FROM numbers)) FROM numbers",
                "(SELECT count(*) FROM numbers WHERE id >= (SELECT max(id) FROM numbers))",
                "copy % 2 FROM numbers WHERE id > (SELECT max(id) - 10 FROM numbers) GROUP BY 1 HAVING count(*) > 5",
                "count(*) FILTER (WHERE copy IN (SELECT min(copy) FROM numbers)) FROM numbers",
                "count(*) FILTER (WHERE id >= (SELECT max(id) FROM numbers)) FROM numbers GROUP BY copy % 2",
                "count(CASE WHEN copy = (SELECT copy FROM numbers ORDER BY copy DESC LIMIT 1) THEN id END) FROM numbers",
                "sum(CASE WHEN copy = m THEN copy ELSE 0 END), count(*) FROM numbers, (SELECT max(copy) m FROM numbers) t",
                "sum(latest) FROM (SELECT (copy = (SELECT max(copy) FROM numbers))::int latest FROM numbers) t"
            })
    void aTotalOfTheRowsThatOneSampledRowPicks(String rest) {
        assertRefused("SELECT " + rest, "10%");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "count(*) FILTER (WHERE copy / 5000 = (SELECT max(copy / 5000) FROM numbers)) FROM numbers",
                "sum(CASE WHEN id > (SELECT max(id) - 5000 FROM numbers) THEN copy ELSE 0 END) FROM numbers GROUP BY copy / 100 ORDER BY copy / 100 DESC",
                "count(*) FILTER (WHERE NOT copy = (SELECT max(copy) FROM numbers)) FROM numbers",
                "sum(CASE WHEN copy = (SELECT max(copy) FROM numbers) THEN 0 ELSE 1 END) FROM numbers",
                "sum(copy - (SELECT copy FROM numbers ORDER BY copy LIMIT 1)) FROM numbers",
                "count(*), count(*) FILTER (WHERE copy = #FIRST AND id < (SELECT min(id) + 5000 FROM numbers)) FROM numbers",
                "sum(CASE WHEN copy % 2 = 0 THEN 0 WHEN copy / (copy % 2) > (SELECT max(copy) - 5000 FROM numbers) THEN 1 END) FROM numbers",
                "sum(recent) FROM (SELECT (copy > (SELECT max(copy) - 5000 FROM numbers))::int recent FROM numbers) t"
            })
    void butNotOneOfManySuchRowsOrOfTheOthers(String rest) {
        String sql = onRequests("SELECT " + rest);
        assertThat(first(sql, "10%")).isCloseTo(first(sql, null), withinPercentage(60));
    }

    @ParameterizedTest
    @ValueSource(strings = {"WHERE a > 50000", "WHERE 1 = 0", "LIMIT 0", "WHERE k = 7", "ORDER BY k LIMIT 1"})
    void theRowsNearAnExtremeAreCountedWhicheverAreShown(String choice) {
        String sql =
                "SELECT k, a FROM (SELECT CASE WHEN copy % 500 = 0 THEN -1 ELSE copy % 2 END k, avg(copy) a FROM numbers"
                        + " WHERE id > (SELECT max(id) - 10000 FROM numbers) GROUP BY 1) t " + choice;
        assertThat(tables.run(sql, "10%", 2)).hasSameSizeAs(tables.run(sql, null, 1));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sum(power(copy::numeric - 1, 2)) FILTER (WHERE #RECENT)",
                "sum(CASE WHEN #RECENT THEN ln(copy::numeric) END)",
                "sum(CASE WHEN #RECENT THEN copy::numeric / 7 - 1 ELSE 0 END)",
                "sum(CASE WHEN #RECENT THEN ln(copy::numeric) END) OVER ()"
            })
    void aPickedTotalOfLogarithmsIsAnswered(String total) {
        butNotOneOfManySuchRowsOrOfTheOthers(
                total.replace("#RECENT", "copy > (SELECT max(copy) - 5000 FROM numbers)") + " FROM numbers LIMIT 1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "count(*) FILTER (WHERE copy = (SELECT max(copy) FROM numbers)) OVER () FROM numbers",
                "count(*) FILTER (WHERE copy = (SELECT max(copy) FROM numbers)) OVER (ORDER BY id) FROM numbers ORDER BY id DESC LIMIT 1",
                "sum(CASE WHEN copy = m THEN copy ELSE 0 END) OVER (PARTITION BY copy % 2) FROM numbers, (SELECT max(copy) m FROM numbers) t",
                "sum(latest) OVER () FROM (SELECT (copy = (SELECT max(copy) FROM numbers))::int latest FROM numbers) t",
                "count(*) OVER () FROM numbers WHERE copy = (SELECT max(copy) FROM numbers)"
            })
    void aWindowsTotalOfTheRowAtAMaximum(String rest) {
        assertRefused("SELECT " + rest, "10%");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "count(*) FILTER (WHERE copy > (SELECT max(copy) - 5000 FROM numbers)) OVER () FROM numbers LIMIT 1",
                "DISTINCT count(*) FILTER (WHERE copy > (SELECT max(copy) - 5000 FROM numbers)) OVER (PARTITION BY copy % 2) FROM numbers",
                "sum(CASE WHEN copy > (SELECT max(copy) - 5000 FROM numbers) THEN copy ELSE 0 END) OVER (ORDER BY id) FROM numbers ORDER BY id DESC LIMIT 1",
                "sum(CASE WHEN copy = (SELECT max(copy) FROM numbers) THEN 0 ELSE 1 END) OVER () FROM numbers LIMIT 1",
                "count(*) OVER () FROM numbers WHERE copy > (SELECT max(copy) - 5000 FROM numbers) LIMIT 1",
                "count(*) OVER (), copy = (SELECT max(copy) FROM numbers) FROM numbers LIMIT 1",
                "sum(CASE WHEN k = (SELECT max(copy % 5) FROM numbers) THEN n END) OVER () FROM (SELECT copy % 5 k, count(*) n FROM numbers GROUP BY 1) t"
            })
    void butNotAWindowsOfManySuchRowsOrOneThatIsNotScaled(String rest) {
        butNotOneOfManySuchRowsOrOfTheOthers(rest);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "max(status) - max(copy % 300) > 0",
                "100.0 * max(status) / nullif(max(copy % 300), 0) < 100",
                "abs(max(status) - max(copy % 200)) < 10",
                "min(-status) - min(-(copy % 300)) > 0"
            })
    void aDifferenceOfTwoMaxima(String test) {
        noFormOfATestSaysThatAllIsFine(test);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(SELECT max(copy) FROM numbers) - max(copy) < 1000",
                "max(copy)::float8 / (SELECT max(copy) FROM numbers) > 0.5",
                "max(#TIME) - max(#TIME) FILTER (WHERE copy % 3 = 0) < interval '1 day'",
                "max(copy) - max(copy) FILTER (WHERE copy % 3 = 0) < 1000",
                "max(copy) - min(copy % 300) > 1000",
                "min(copy)::float8 / max(copy) < 0.5",
                "max(half + 5) - max(half) > 0",
                "max(copy) - max(copy % 300) IS NOT NULL",
                "CASE WHEN max(copy) - max(copy % 300) > 0 THEN count(*) / (max(copy) - max(copy % 300)) END IS NOT NULL",
                "count(*)::float8 / (max(copy) - max(copy % 300)) > 0.1"
            })
    void butOneThatIsOfTimesOrOfTheTablesOrOnlyGuardsIsAnswered(String test) {
        butOneThatTheSampleDecidesIsAnswered(test);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT n FROM generate_series(5000, 95000, 10000) n WHERE n < (SELECT max(copy) FROM numbers)",
                "SELECT y FROM (VALUES (2024), (2025), (2026), (2027)) years (y) WHERE y < (SELECT max(2024 + copy % 3) FROM numbers)"
            })
    void butTheStepsBeforeTheLastAreNoLimits(String sql) {
        butACalendarOrASeriesMayEndAtOne(sql);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "round(max(status * 1000)) > count(*) * 12",
                "max(status * 1000) - avg(status) > count(*) * 12",
                "(max(status) - min(status)) / count(DISTINCT copy % 3) > 10"
            })
    void anExtremeAgainstACount(String test) {
        noFormOfATestSaysThatAllIsFine(test);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a > 200 FROM (SELECT avg(status) a FROM requests GROUP BY status UNION ALL SELECT avg(status) FROM requests) t",
                "SELECT bool_and(a <= 200) FROM (SELECT avg(status) a FROM requests GROUP BY status) t",
                "SELECT (SELECT avg(status) a FROM requests GROUP BY status ORDER BY 1 DESC LIMIT 1) > 200"
            })
    void aValueIsFixedOnlyInItsOwnGroup(String sql) {
        assertRefused(onRequests(sql), "10%");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "extract(month FROM max(#TIME)) + 12 * extract(year FROM max(#TIME)) > 2026 * 12",
                "to_char(max(#TIME), 'YYYY-MM-DD\"T\"HH24:MI:SS.MS') >= '2026-01-20'",
                "to_char(max(#TIME), 'IYYY-IW') >= '2026-02'",
                "make_date(extract(year FROM max(#TIME))::int, extract(month FROM max(#TIME))::int, 1) >= '2026-01-01'",
                "greatest(max(#DAY) - min(#DAY) + 1, 1) * 100 < count(*)",
                "extract(epoch FROM max(#TIME) - min(#TIME))::float8 / 60 / nullif(count(*), 0) < 30"
            })
    void aTimeInAnyOrderlyFormIsAnswered(String test) {
        butOneThatTheSampleDecidesIsAnswered(test);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "= CASE WHEN extract(dow FROM d) = 1 THEN d - 3 ELSE d - 1 END",
                ">= CASE WHEN extract(month FROM d) >= 4 THEN make_date(extract(year FROM d)::int, 4, 1) ELSE make_date(extract(year FROM d)::int - 1, 4, 1) END"
            })
    void rowsMayBePickedByADateThatIsWorkedOutFromTheLast(String test) {
        butNotOneOfManySuchRowsOrOfTheOthers(
                "count(*) FROM numbers, (SELECT max(#DAY) d FROM numbers) t WHERE #DAY " + test);
    }

    @Test
    void theWeekdayOfAGroupsFirstTimeIsKnownOnlyIfTheGroupIsADay() {
        String sql = "SELECT extract(dow FROM min(#TIME)) IN (0, 6) FROM numbers GROUP BY @ ORDER BY @";
        aDecisionThatNoneWouldTurnIsAnswered(sql.replace("@", "#DAY"));
        assertRefused(onRequests(sql.replace("@", "id / 1440")), "10%");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT (SELECT status FROM requests ORDER BY status DESC LIMIT 1) < 500",
                "SELECT status < 500 FROM (SELECT status FROM requests ORDER BY status DESC LIMIT 1) t",
                "SELECT sum(status) / max(status) > 30000 FROM requests",
                "SELECT length(max(repeat('x', status))) = 200 FROM requests",
                "SELECT (ARRAY['fine', 'alert'])[max(status) / 500 + 1] FROM requests",
                "SELECT max(status) FROM requests EXCEPT SELECT 200",
                "SELECT 500 = ANY (array_agg(status)) FROM requests GROUP BY half",
                "SELECT sum(CASE WHEN half = 0 THEN 1 ELSE -1 END) <> 0 FROM requests",
                "SELECT half FROM requests GROUP BY 1 HAVING sum(copy) = sum(copy + copy % 4 / 2 * 2 - 1)",
                "SELECT count(*) % 2 > 0 FROM requests",
                "SELECT sum(CASE WHEN status = 500 THEN status ELSE 0 END) > 250 FROM requests",
                "SELECT split_part('fine,alert', ',', max(status) / 500 + 1) FROM requests",
                "SELECT count(*) FILTER (WHERE (SELECT max(status) FROM requests) >= 500) FROM numbers",
                "SELECT count(*) FROM (SELECT half FROM requests GROUP BY 1 HAVING max(status) % 250 = 0) t",
                "SELECT count(*) FROM (SELECT half, max(status) m FROM requests GROUP BY 1) t JOIN (VALUES (0, 400), (1, 400)) l (k, most) ON k = half AND m > most",
                "SELECT width_bucket(status, 0, m + 1, 4), count(*) FROM requests, (SELECT max(status) m FROM (SELECT 200 + 300 * (copy = 0)::int status FROM numbers) n) t GROUP BY 1",
                "SELECT bool_or(status = 500) FROM requests",
                "SELECT max(id) FILTER (WHERE copy = (SELECT max(copy) FROM numbers)) FROM numbers"
            })
    void whatNoRuleListsIsRefused(String sql) {
        assertRefused(onRequests(sql), "10%");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT max(status) < 600, min(status) = 200, max(copy) > 50000 FROM requests GROUP BY half",
                "SELECT count(*) FILTER (WHERE status = 200) <> count(*) OR max(copy) > 500 FROM requests",
                "SELECT count(*) FILTER (WHERE half = 0) <> count(*), sum(copy) <> 0 FROM requests",
                "SELECT 1 = ANY (array_agg(half)) FROM requests",
                "SELECT CASE WHEN minitable_low(sum(copy) / count(*)) > 100 THEN 'high' END FROM requests GROUP BY half",
                "SELECT percentile_cont(0.99) WITHIN GROUP (ORDER BY copy) < 45000 FROM requests GROUP BY half",
                "SELECT count(*) > 10 FROM numbers WHERE #DAY IN (SELECT max(#DAY) FROM numbers)"
            })
    void whatTheSampleOrTheColumnsLimitsSettleIsAnswered(String sql) {
        aDecisionThatNoneWouldTurnIsAnswered(sql);
    }

    @Test
    void aNarrowWindowThatTheLimitsSettleIsAsGoodAsAConstantOne() {
        String sql = "SELECT count(*) FROM numbers WHERE id > ";
        assertThat(first(sql + "(SELECT max(id) - 10 FROM numbers)", "10%")).isEqualTo(first(sql + (ROWS - 11), "10%"));
    }

    @Test
    void aLocalTimeMayFallBetweenTheEndsOfABound() {
        // The unsampled row is at 01:10 winter time, which is after the others' 01:50 summer time.
        String last =
                "max(timestamptz '2026-10-25 00:50Z' + (status - 200) * interval '4 seconds') AT TIME ZONE 'Europe/London'";
        assertRefused(onRequests("SELECT # > '2026-10-25 01:30' FROM requests".replace("#", last)), "10%");
        aDecisionThatNoneWouldTurnIsAnswered("SELECT # > '2026-10-24' FROM requests".replace("#", last));
    }

    @Test
    void theLastDaysAreAnsweredOnlyOnceTheLimitsAreKnown() {
        String sql = onRequests(
                "SELECT count(*) FROM numbers WHERE #TIME > (SELECT max(#TIME) FROM numbers) - interval '7 days'");
        assertThat(first(sql, "10%")).isCloseTo(first(sql, null), withinPercentage(10));
        assertThatThrownBy(() -> tables.withoutLimits(() -> first(sql, "10%"))).isInstanceOf(Unsettled.class);
    }

    @Test
    void aTestThatTheSampleAloneCanJudgeScansNothing() {
        String sql =
                "SELECT copy % 9, CASE WHEN avg(copy) > 5 THEN max(id) END FROM numbers GROUP BY 1 HAVING max(copy) > 500";
        assertThat(tables.prepare(sql, "10%").estimates().inquiry().limitedColumns())
                .isEmpty();
    }

    @Test
    void butAComparisonOfTheTimeItselfIsJudged() {
        String last = "max(date '2026-01-01' + status)";
        assertRefused(
                onRequests("SELECT CASE WHEN # < '2026-09-01' THEN # + 900 ELSE # + 1 END FROM requests GROUP BY half"
                        .replace("#", last)),
                "10%");
    }

    @Test
    void aSpanOfEpochSecondsMakesARate() {
        aDecisionThatNoneWouldTurnIsAnswered(
                "SELECT (max(extract(epoch FROM #TIME)) - min(extract(epoch FROM #TIME))) / count(*) < 1000 FROM numbers GROUP BY copy % 2");
    }

    @Test
    void soDoesOneOfSecondsThatAreStoredAsNumbers() {
        aDecisionThatNoneWouldTurnIsAnswered(
                "SELECT (max(copy * 60) - min(copy * 60)) / count(*) < 1000 FROM numbers GROUP BY copy % 2");
    }

    @Test
    void theWorkingDayBeforeTheLastWithTheCaseInside() {
        rowsMayBePickedByADateThatIsWorkedOutFromTheLast("= d - CASE WHEN extract(dow FROM d) = 1 THEN 3 ELSE 1 END");
    }

    @Test
    void aCheckForGaps() {
        assertRefused(onRequests("SELECT max(copy) - min(copy) + 1 <> count(*) FROM requests"), "10%");
    }

    @Test
    void aDifferenceOfTwoLatestTimes() {
        assertRefused(
                onRequests(
                        "SELECT max(date '2026-01-01' + status) - max(date '2026-01-01' + copy % 300) > 0 FROM requests GROUP BY half"),
                "10%");
    }

    @Test
    void aThinFigureInAWideWindowBeforeAMaximum() {
        String sql =
                "SELECT count(*) FILTER (WHERE copy < (SELECT min(copy) + 5000 FROM numbers)) FROM numbers WHERE copy = #FIRST OR copy > 9000";
        assertThat(first(onRequests(sql), "10%")).isEqualTo(10);
    }

    @Test
    void theLimitsThatAMaximumPasses() {
        assertRefused(
                onRequests("SELECT part FROM" + LIMITS + " WHERE most < (SELECT max(status) FROM requests)"), "10%");
    }

    @Test
    void aMaximumAgainstAnAverage() {
        assertRefused(onRequests("SELECT max(status) > 2 * avg(status) FROM requests GROUP BY half"), "10%");
    }

    @Test
    void aSumAgainstAMultipleOfTheCount() {
        assertRefused(onRequests("SELECT sum(status) > 200 * count(*) FROM requests GROUP BY half"), "10%");
    }

    @Test
    void aTieOfTwoFilteredCountsInEachGroup() {
        assertRefused(
                onRequests(
                        "SELECT count(*) FILTER (WHERE status < 400) < count(*) FILTER (WHERE status < 600) FROM requests GROUP BY half"),
                "10%");
    }
}
