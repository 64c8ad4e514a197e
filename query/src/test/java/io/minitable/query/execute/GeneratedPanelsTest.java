package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeded panels on samples, compared with the source. {@code -Dqueries=2000} runs more. */
class GeneratedPanelsTest {
    private static final int VISITS = 24_000;
    private static final int HOSTS = 600;

    /** The first hosts are far larger than the rest, and the very first is the largest. */
    private static final int LEADERS = 30;

    private static final List<String> TOP_HOSTS = List.of(
            "SELECT hid, count(*) n FROM visits GROUP BY 1 ORDER BY n DESC LIMIT " + LEADERS,
            "SELECT hid, sum(qty) n FROM visits GROUP BY 1 ORDER BY n DESC LIMIT 1",
            "SELECT hid, count(*) n FROM visits GROUP BY 1 HAVING count(*) > 200",
            "SELECT hid, n FROM (SELECT hid, count(*) n, row_number() OVER (ORDER BY count(*) DESC) r FROM visits GROUP BY 1) g WHERE r <= "
                    + LEADERS);

    /** Each has only exact columns. {@code #} stands for the top hosts. */
    private static final List<String> LOOKUPS = List.of(
            "SELECT hid, country FROM (#) t JOIN hosts USING (hid)",
            "SELECT hid, country FROM (#) t LEFT JOIN hosts USING (hid)",
            "SELECT h.hid, country FROM hosts h, (#) t WHERE t.hid = h.hid AND country <> 'c0'",
            "SELECT h.hid, country FROM hosts h JOIN (#) t ON t.hid::text = h.hid::text",
            "SELECT h.hid, country FROM hosts h JOIN (#) t ON t.hid IS NOT DISTINCT FROM h.hid",
            "SELECT hid, max(country) FROM (#) t JOIN hosts USING (hid) GROUP BY 1",
            "SELECT h.hid, country FROM hosts h JOIN (#) t ON t.hid = abs(h.hid)",
            "SELECT hid, country FROM hosts WHERE lower(hid::text) IN (SELECT hid::text FROM (#) t)",
            "SELECT hid, country FROM hosts WHERE hid IN (SELECT hid FROM (#) t)",
            "SELECT hid, country FROM hosts WHERE hid = ANY (ARRAY(SELECT hid FROM (#) t))",
            "SELECT hid, country FROM hosts h WHERE EXISTS (SELECT FROM (#) t WHERE t.hid = h.hid)",
            "SELECT hid, country FROM hosts WHERE hid = (SELECT hid FROM (#) t ORDER BY n DESC LIMIT 1)",
            "SELECT hid, (SELECT country FROM hosts h WHERE h.hid = t.hid) FROM (#) t");

    private static final List<String> BESIDE_A_DIMENSION = List.of(
            "SELECT hid, q FROM (#) t, (SELECT sum(quota) q FROM hosts) d",
            "SELECT hid FROM (#) t UNION ALL SELECT sum(quota) FROM hosts",
            "SELECT hid, q FROM (#) t JOIN (SELECT hid % 2 k, count(*) q FROM hosts GROUP BY 1) d ON k = hid % 2",
            "SELECT q FROM visits JOIN notes USING (id), (SELECT sum(quota) q FROM hosts) d GROUP BY 1",
            "SELECT hid, q FROM (#) t, (SELECT count(*) q FROM hosts a JOIN hosts b USING (hid)) d");

    /** Each is zero on the samples, and not on the source. */
    private static final List<String> NOTHING = List.of(
            "count(*) FILTER (WHERE failed)",
            "sum(failed::int)",
            "count(*) - count(*) FILTER (WHERE NOT failed)",
            "coalesce(sum(price) FILTER (WHERE failed), 0)",
            "count(DISTINCT hid) FILTER (WHERE failed)",
            "100.0 * count(*) FILTER (WHERE failed) / count(*)",
            "round(count(*) FILTER (WHERE failed) * 1e6 / nullif(count(qty), 0), 1)",
            "1 - count(*) FILTER (WHERE NOT failed)::float8 / count(*)",
            "1 - sum(qty) FILTER (WHERE NOT failed)::float8 / sum(qty)",
            "avg(failed::int)",
            "100 - 100 * avg(CASE WHEN failed THEN 0 ELSE 1 END)",
            "max(failed::int)");

    private static final List<String> ZERO_TESTS = List.of(
            "# = 0",
            "# > 0",
            "0 < #",
            "# <> 0",
            "# <= 0",
            "# IN (0, -1)",
            "# IS NOT DISTINCT FROM 0",
            "nullif(#, 0) IS NULL",
            "sign(#) = 1",
            "max(id) FILTER (WHERE failed) IS NULL",
            "count(*) FILTER (WHERE NOT failed) = count(*)");

    private static final List<String> WRAPPINGS = List.of(
            "NOT (#)",
            "(#) IS NOT TRUE",
            "(#) IS FALSE",
            "(#) = true",
            "coalesce(#, false)",
            "(#) AND count(*) > 100",
            "(#)::int = 1",
            "CASE WHEN count(*) > 100 THEN # END");

    private static final List<String> CLAIMS = List.of(
            "SELECT # FROM visits",
            "SELECT hid % 2, (#)::int FROM visits GROUP BY 1",
            "SELECT json_build_object('clean', #)::text FROM visits",
            "SELECT 'status: ' || CASE WHEN # THEN 'a' ELSE 'b' END FROM visits",
            "SELECT CASE WHEN count(*) < 100 THEN 'few' WHEN # THEN 'a' ELSE 'b' END FROM visits",
            "SELECT CASE WHEN count(*) < 100 THEN 0 WHEN # THEN 1 ELSE 2 END FROM visits",
            "SELECT CASE WHEN # THEN 'none' ELSE sum(qty) / sum(qty) || ' in 1' END FROM visits",
            "SELECT lag(#, 0) OVER () FROM visits");

    @AutoClose
    private static LocalTables tables;

    @BeforeAll
    static void load(@TempDir Path directory) {
        tables = new LocalTables(directory);
        var random = new SplittableRandom(1);
        HashBand sampled = Rate.parse("50%").hashes();
        TableSchema visits = TableSchema.of(
                List.of(
                        Column.of("id", ColumnType.INTEGER),
                        Column.of("hid", ColumnType.INTEGER),
                        Column.of("qty", ColumnType.INTEGER),
                        Column.of("price", ColumnType.numeric(10, 2)),
                        Column.of("failed", ColumnType.BOOLEAN)),
                "id");
        tables.create(
                "visits",
                visits,
                true,
                IntStream.range(0, VISITS)
                        .mapToObj(id -> Arrays.asList(
                                id,
                                id % 10 == 0 ? 0 : random.nextInt(id % 10 == 1 ? HOSTS : LEADERS),
                                random.nextInt(1, 10),
                                BigDecimal.valueOf(100 + random.nextInt(400) * random.nextInt(1, 3), 2),
                                id < 20 && !sampled.contains(Key.of(id).hash()))));
        tables.create(
                "notes",
                TableSchema.of(List.of(Column.of("id", ColumnType.INTEGER)), "id"),
                true,
                IntStream.range(0, VISITS / 4).mapToObj(id -> Arrays.asList(2 * id)));
        tables.create(
                "hosts",
                TableSchema.of(
                        List.of(
                                Column.of("hid", ColumnType.INTEGER),
                                Column.of("country", ColumnType.TEXT),
                                Column.of("quota", ColumnType.INTEGER)),
                        "hid"),
                true,
                IntStream.range(0, HOSTS).mapToObj(hid -> Arrays.asList(hid, "c" + hid % 3, random.nextInt(1_000))));
    }

    @AfterEach
    void reset() {
        tables.allowDimensions();
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("queries", 45));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aDimensionIsWholeBesideTopGroups(int seed) {
        tables.allowDimensions("hosts", "notes");
        var random = new SplittableRandom(seed);
        List<String> panels =
                Stream.concat(LOOKUPS.stream(), BESIDE_A_DIMENSION.stream()).toList();
        String sql = panels.get(seed % panels.size()).replace("#", any(TOP_HOSTS, random));
        assertThat(answer(sql, any(List.of("20%", "50%"), random), random))
                .as(sql)
                .isEqualTo(truth(sql));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void topGroupsLoseNoRowToAnotherSample(int seed) {
        var random = new SplittableRandom(seed);
        assertRightOrRefused(LOOKUPS.get(seed % LOOKUPS.size()).replace("#", any(TOP_HOSTS, random)), random);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void roundsLoseNoGroupWithAComputedKey(int seed) {
        var random = new SplittableRandom(seed);
        String key = any(
                List.of(
                        "ln(%s)",
                        "log(%s)",
                        "exp(%s)",
                        "power(10, round(log(%s)::numeric, 2))",
                        "power(%s, 0.3)",
                        "sqrt(%s)",
                        "%s / 7"),
                random);
        String sql = "SELECT %s, sum(id), %s FROM visits GROUP BY 1 %s"
                .formatted(
                        key.formatted(any(List.of("price", "price", "price::float8"), random)),
                        any(
                                List.of(
                                        "count(*)",
                                        "count(DISTINCT hid)",
                                        "percentile_disc(0.5) WITHIN GROUP (ORDER BY qty)"),
                                random),
                        any(
                                List.of(
                                        "ORDER BY 2 DESC, 1 LIMIT 5",
                                        "HAVING count(*) >= 60",
                                        "ORDER BY avg(id), 1 LIMIT 3"),
                                random));
        assertThat(answer(sql, "100%", random)).as(sql).isEqualTo(truth(sql));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aSampleNeverSaysThatThereAreNoErrors(int seed) {
        var random = new SplittableRandom(seed);
        for (int i = 0; i < 2; i++) {
            assertRightOrRefused(any(CLAIMS, random).replace("#", zeroTest(random)), random);
        }
        // A group may be missing from a listing, but none may be listed for want of a row.
        String sql = "SELECT hid % 2 FROM visits GROUP BY 1 HAVING " + zeroTest(random);
        assertThat(unlessRefused(sql, random).orElse(List.of())).as(sql).isSubsetOf(truth(sql));
    }

    private static String zeroTest(RandomGenerator random) {
        String test = any(ZERO_TESTS, random).replace("#", "(" + any(NOTHING, random) + ")");
        for (int i = random.nextInt(3); i > 0; i--) {
            test = any(WRAPPINGS, random).replace("#", test);
        }
        return test;
    }

    /** The two of a pair are equal on the samples, and not on the source. */
    static Stream<String> ties() {
        return Stream.of(
                        "count(*) FILTER (WHERE NOT failed) # count(*)",
                        "sum(CASE WHEN NOT failed THEN 1 ELSE 0 END) # count(id)",
                        "sum(price) FILTER (WHERE NOT failed) # sum(price)",
                        "count(DISTINCT CASE WHEN NOT failed THEN id END) # count(DISTINCT id)",
                        "count(*) FILTER (WHERE NOT failed) - count(*) # 0",
                        "count(*) FILTER (WHERE NOT failed AND qty < 5) + count(*) FILTER (WHERE NOT failed AND qty >= 5) # count(*)",
                        "(SELECT count(*) FROM visits WHERE NOT failed) # count(*)",
                        "min(200 + 300 * failed::int) # max(200 + 300 * failed::int)",
                        "200 # avg(200 + 300 * failed::int)",
                        "200 # max(200 + 300 * failed::int)",
                        "0 # stddev(200 + 300 * failed::int)",
                        "0 # ln(1 + sum(failed::int))",
                        "'0' # sum(failed::int)::text")
                .flatMap(pair -> Stream.of("<", ">=", "=").map(operator -> pair.replace("#", operator)));
    }

    @ParameterizedTest
    @MethodSource("ties")
    void norDoesItSaySoByATie(String test) {
        var random = new SplittableRandom(test.hashCode());
        assertRightOrRefused("SELECT CASE WHEN %s THEN 'a' ELSE 'b' END FROM visits".formatted(test), random);
    }

    /** {@code #} stands for all the hosts, with a label that the thin ones lack the rows for. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT hid, label FROM (#) t ORDER BY n DESC LIMIT 1",
                "SELECT hid, CASE WHEN label THEN 'a' END FROM (#) t JOIN generate_series(0, 599) k ON k = hid ORDER BY n DESC LIMIT 1",
                "SELECT hid, label FROM (SELECT *, rank() OVER (ORDER BY n DESC) r FROM (#) t) u WHERE r <= 1",
                "SELECT hid, label FROM (#) t WHERE n > 2000"
            })
    void aGroupThatIsNotShownNeedsNoWitness(String template) {
        String sql = template.replace(
                "#", "SELECT hid, count(*) n, avg((qty > 1)::int) = 1 AS label FROM visits GROUP BY 1");
        assertThat(answer(sql, "20%", new SplittableRandom(1))).isEqualTo(truth(sql));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT 'errors' FROM visits WHERE failed HAVING count(*) > 0",
                "SELECT 'errors' FROM visits HAVING max(200 + 300 * failed::int) >= 500",
                "SELECT k FROM generate_series(0, 1) k WHERE (SELECT sum(failed::int) FROM visits) > 0",
                "SELECT coalesce(nullif(sum(failed::int), 0)::text, 'no errors') FROM visits",
                "SELECT coalesce(to_char(max(id) FILTER (WHERE failed), '99'), 'never') FROM visits",
                "SELECT k FROM generate_series(0, 1) k WHERE k NOT IN (SELECT hid % 2 FROM visits WHERE failed GROUP BY 1 ORDER BY count(*) DESC LIMIT 3)",
                "SELECT k, (SELECT hid % 2 FROM visits WHERE failed AND hid % 2 = k GROUP BY 1) IS NULL FROM generate_series(0, 1) k",
                "SELECT k, (SELECT failed FROM visits WHERE failed AND hid % 2 = k GROUP BY 1 ORDER BY count(*) DESC LIMIT 1) FROM generate_series(0, 1) k",
                "SELECT k, g IS NULL FROM generate_series(0, 1) k LEFT JOIN (SELECT hid % 2 g FROM visits WHERE failed GROUP BY 1) t ON g = k",
                "SELECT max(k) FILTER (WHERE e = 0)::text, bool_or(e = 0) FROM (SELECT 1 k, avg(failed::int) e FROM visits) t",
                "SELECT string_agg(k::text, ',' ORDER BY k) FILTER (WHERE e = 0) FROM (SELECT hid % 2 k, sum(failed::int) e FROM visits GROUP BY 1) t",
                "SELECT sum(sum(failed::int)) OVER () = 0 FROM visits GROUP BY hid % 2",
                "SELECT sum(failed::int)::int::boolean FROM visits",
                "SELECT least(sum(failed::int), 1) FROM visits",
                "SELECT CASE WHEN sum(failed::int) = 0 THEN count(*) ELSE 0 END FROM visits"
            })
    void norDoesItSaySoInOtherWords(String sql) {
        assertRightOrRefused(sql, new SplittableRandom(1));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT CASE WHEN sum(failed::int) = 0 THEN 0 ELSE 0 / sum(failed::int) END FROM visits",
                "SELECT CASE WHEN sum(failed::int) > 0 THEN 0 * avg(qty) FILTER (WHERE failed) ELSE 0 END FROM visits",
                "SELECT count(*) FILTER (WHERE qty = 1) < count(*), min(qty) < max(qty), coalesce(max(qty)::text, 'never') FROM visits",
                "SELECT coalesce(max(id) FILTER (WHERE id < 0)::text, 'n/a') FROM visits",
                "SELECT 'some' FROM visits WHERE qty = 1 HAVING count(*) > 0",
                "SELECT 'many' FROM visits WHERE failed HAVING count(*) > 1000",
                "SELECT CASE WHEN count(*) = 0 THEN 'n/a' ELSE count(*) / count(*) || ' in 1' END FROM visits",
                "SELECT (count(*) FILTER (WHERE qty = 1) = 0)::int, coalesce(avg(qty) > 0, false) FROM visits",
                "SELECT hid % 2, CASE WHEN lag(count(*)) OVER (ORDER BY hid % 2) IS NULL THEN 'first' END FROM visits GROUP BY 1",
                "SELECT k FROM generate_series(0, 3) k WHERE k NOT IN (SELECT hid FROM visits GROUP BY 1 ORDER BY count(*) DESC LIMIT 1)"
            })
    void guardsAndTestsThatFoundTheirRowsAreAnswered(String sql) {
        assertThat(answer(sql, "20%", new SplittableRandom(1))).isEqualTo(truth(sql));
    }

    private static void assertRightOrRefused(String sql, RandomGenerator random) {
        List<String> truth = truth(sql);
        assertThat(unlessRefused(sql, random).orElse(truth)).as(sql).isEqualTo(truth);
        assertThat(answer(sql, "100%", random)).as(sql).isEqualTo(truth);
    }

    private static Optional<List<String>> unlessRefused(String sql, RandomGenerator random) {
        try {
            return Optional.of(answer(sql, any(List.of("20%", "50%"), random), random));
        } catch (MinitableException refusal) {
            assertThat(refusal.state()).as(sql).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
            assertThat(refusal.hint()).as(sql).contains("minitable.sample");
            return Optional.empty();
        }
    }

    private static List<String> answer(String sql, String rate, RandomGenerator random) {
        return Crawl.comparable(sql, tables.run(sql, rate, random.nextInt(2, 4)));
    }

    private static List<String> truth(String sql) {
        return Crawl.comparable(sql, tables.run(sql, null, 1));
    }

    private static String any(List<String> choices, RandomGenerator random) {
        return choices.get(random.nextInt(choices.size()));
    }
}
