package io.minitable.vector.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.planner.FirstRead;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.bind.LoneTable;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.digits.ExactDigits;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.tree.SortKey;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Numerics beyond a long, exact sums of quotients, intervals and times of day need neither a derived column nor DuckDB. */
class WideNumbersAndIntervalsTest {
    private static Twin twin;

    @BeforeAll
    static void open(@TempDir Path folder) {
        var table = new RandomTable(new Random(3), RandomTable.WILDEST);
        for (int rowCount : List.of(2100, 64, 700, 130, 300, 300, 300, 300)) {
            table.insert(rowCount);
        }
        twin = new Twin(folder);
        twin.load(table.shard.view());
    }

    @AfterAll
    static void close() {
        twin.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT flag, sum(big * price), min(big * price), max(big * price - wide), sum(huge + price) FROM t GROUP BY 1",
                "SELECT sum(huge * small), sum(-huge), sum(abs(huge)), sum(round(huge, 17)), sum(greatest(huge, price)) FROM t",
                "SELECT sum(CASE WHEN flag THEN big * price ELSE wide END), sum(coalesce(huge, 12345.6)), count(huge * 2) FROM t",
                "SELECT count(*) FROM t WHERE big * price > big * wide OR huge < -1000.5 OR huge IN (0, 100.25)",
                "SELECT id, big * price, huge - price FROM t WHERE big * price < 0",
                "SELECT (big * price > 1e20)::int, floor(huge / 1000)::int, count(*) FROM t GROUP BY 1, 2",
                "SELECT id, big * price FROM t ORDER BY 2 DESC NULLS LAST, 1 LIMIT 40",
                "SELECT id, huge FROM t ORDER BY flag, 2, 1 LIMIT 2000",
                "SELECT small % 5, sum(price / small), sum(big / (whole * 1.0)), avg(wide / price) FROM t WHERE small <> 0 AND whole <> 0 AND price <> 0 GROUP BY 1",
                "SELECT sum(huge / 7), sum(wide / 0.003), sum(price / small * 100), stddev(price / small) FROM t WHERE small <> 0",
                "SELECT floor(log(2, small)), count(*) FROM t WHERE small > 0 GROUP BY 1",
                "SELECT count(*) FROM t WHERE small <> 0 AND price / small >= 0.025",
                "SELECT flag, min(at - local), max(at - local), avg(at - local), max(age(at, local)), sum(small * interval '1 day 1 hour') FROM t GROUP BY 1",
                "SELECT date_trunc('day', at - local), extract(hour FROM at - local), count(*) FROM t WHERE at - local < interval '3 days' GROUP BY 1, 2",
                "SELECT max((at - local) / small) FILTER (WHERE small <> 0) FROM t WHERE id < 300",
                "SELECT count(*) FROM t WHERE local + small * interval '1 month' > at OR age(at, local) > interval '1 month'",
                "SELECT count(*) FROM t WHERE local + whole * interval '1 second' > at OR at - local < small * interval '1 hour'",
                "SELECT count(*) FILTER (WHERE q >= 0.025), count(*) FILTER (WHERE NOT q < 1) FROM (SELECT least(price / nullif(small, 0), 1) AS q FROM t) s",
                "SELECT id, at - local FROM t ORDER BY 2 DESC NULLS LAST, 1 LIMIT 20",
                "SELECT date_trunc('hour', local)::time, min(at::time), count(*) FROM t WHERE local::time >= '09:00' GROUP BY 1",
            })
    void runsInPlace(String sql) {
        twin.check(fragmentOf(sql), false);
    }

    /** As doubles, 1 / 49 * 49 is less than 1. */
    @ParameterizedTest
    @ValueSource(strings = {"=", "<>", "<", "<=", ">", ">="})
    void floatingNumericsOfTwoColumnsAreComparedByFifteenDigits(String operator) {
        twin.check(
                RandomTable.fragmentOf(
                        "SELECT flag, count(*) FROM t WHERE small / 49.0 * 49 %s (small::int + id %% 3 - 1) / 1.0 GROUP BY 1"
                                .formatted(operator)),
                false);
    }

    private static Fragment fragmentOf(String sql) {
        BoundQuery query = Binder.bindQuery(
                Parser.parseQuery(sql), new LoneTable(RandomTable.SCHEMA, Instant.EPOCH), Parameters.NONE);
        return FirstRead.of(ExactDigits.of(query.relation(), query.variables()).relation(), query.variables());
    }

    @Test
    void theLeastOfQuotientsInASubqueryNeedsItsDigitsOnlyNearTheBoundary() {
        Fragment fragment =
                fragmentOf("SELECT count(*) FROM (SELECT least(price / small, 1) AS q FROM t) s WHERE q >= 0.9");
        assertThat(fragment.scalars()).anyMatch(scalar -> Scalars.contains(scalar, PlanFunction.DISTANCE::is));
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT %s, count(*) FROM t GROUP BY 1", "SELECT %s, id FROM t"})
    void equalIntervalsThatAreWrittenDifferentlyAreNotCutApart(String sql) {
        Fragment all = RandomTable.fragmentOf(
                sql.formatted("CASE WHEN flag THEN interval '1 day' ELSE interval '24 hours' END"));
        List<SortKey> order = all.results().stream()
                .limit(all.outputs().size())
                .map(key -> new SortKey(key, false, false))
                .toList();

        assertThatThrownBy(() -> twin.actual(all.withTop(new Fragment.Top(List.of(), order, 1)), false))
                .isInstanceOf(Unsupported.class);
    }
}
