package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Under {@code auto}, a pick among groups passes only where no group that the sample lacks could change it. */
class AbsentGroupsTest extends OnShops {
    private static final String DAYS = "(SELECT day, count(*) n, avg(score) m FROM sales GROUP BY 1 $) d";
    private static final String CALENDAR = "calendar LEFT JOIN " + DAYS + " ON day = id";
    private static final String FLOOR = "HAVING count(*) >= 1000";

    /** {@code $} is where a floor may stand. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT day, n FROM " + DAYS + " ORDER BY day DESC LIMIT 1",
                "SELECT id, n FROM " + CALENDAR + " WHERE n > 0 ORDER BY id DESC LIMIT 1",
                "SELECT id, n FROM " + CALENDAR + " WHERE day IS NOT NULL ORDER BY id DESC LIMIT 1",
                "SELECT id, n FROM " + CALENDAR + " ORDER BY day DESC NULLS LAST LIMIT 1",
                "SELECT day, m FROM (SELECT day / 9 w FROM sales GROUP BY 1 HAVING count(*) > 1000) big JOIN " + DAYS
                        + " ON day / 9 = w ORDER BY m DESC LIMIT 1",
                "SELECT day, n FROM (SELECT day / 9 w, count(*) t FROM sales GROUP BY 1 HAVING count(*) > 1000) big JOIN "
                        + DAYS + " ON day / 9 = w ORDER BY t DESC, m DESC LIMIT 1",
                "SELECT day, n FROM (SELECT day / 9 w, count(*) t FROM sales GROUP BY 1) big JOIN " + DAYS
                        + " ON day / 9 = w WHERE t > 1000 ORDER BY day DESC LIMIT 1",
                "SELECT day, n FROM generate_series(0, 0) w LEFT JOIN " + DAYS
                        + " ON day / 9 = w ORDER BY day DESC LIMIT 1",
                "SELECT day, n FROM " + DAYS + " LEFT JOIN calendar ON day = id AND n > 1000 ORDER BY day DESC LIMIT 1"
            })
    void aPickThatAnAbsentGroupCouldChangeNeedsThatGroupsFloor(String sql) {
        assertRefused(sql.replace("$", ""), "too rare to be sampled");
        assertSameKeys(sql.replace("$", FLOOR));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, n FROM " + CALENDAR + " ORDER BY m DESC NULLS LAST LIMIT 1",
                "SELECT day, sum(n) OVER (ORDER BY day) c FROM " + DAYS + " ORDER BY c DESC LIMIT 1",
                "SELECT day, n FROM (SELECT *, sum(n) OVER (ORDER BY day) c FROM " + DAYS
                        + ") t WHERE c > 1000 ORDER BY day DESC LIMIT 1",
                "SELECT day, n / sum(n) OVER (PARTITION BY day / 6) s FROM " + DAYS + " ORDER BY s DESC LIMIT 1"
            })
    void onlyAGroupsOwnTotalIsItsSize(String sql) {
        assertRefused(sql.replace("$", ""), "too rare to be sampled");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, n FROM " + CALENDAR + " WHERE id < 4 ORDER BY id DESC LIMIT 2",
                "SELECT id, coalesce(n, 0) c FROM " + CALENDAR + " ORDER BY c DESC LIMIT 1",
                "SELECT id, n FROM " + CALENDAR + " WHERE n > 1000 ORDER BY id DESC LIMIT 1",
                "SELECT day, 100.0 * n / sum(n) OVER () s FROM " + DAYS + " ORDER BY s DESC LIMIT 1",
                "SELECT day, n FROM " + DAYS
                        + " LEFT JOIN (SELECT day, count(*) FROM sales WHERE online = 1 GROUP BY 1) o USING (day) ORDER BY n DESC LIMIT 1",
                "SELECT day, m FROM " + DAYS
                        + ", (SELECT count(*) t FROM sales) a WHERE n > 1000 ORDER BY m DESC LIMIT 1"
            })
    void oneThatNoneCouldChangeIsAnswered(String sql) {
        assertSameKeys(sql.replace("$", ""));
    }

    private static void assertSameKeys(String sql) {
        assertThat(automatic(sql).stream().map(List::getFirst).toList())
                .isEqualTo(tables.run(sql, null, 1).stream().map(List::getFirst).toList());
    }
}
