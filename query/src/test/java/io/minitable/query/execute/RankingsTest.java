package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.TableSchema;
import io.minitable.estimate.Unsettled;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A ranking of groups that are all alike is refused, whatever it sorts by and however it is cut. The same ranking of groups that
 * differ is answered, with figures near the source's.
 */
class RankingsTest {
    private static final int HOSTS = 60;
    private static final int ROWS = 60_000;
    private static final String RATE = "5%";

    /** Each has a host and its figure {@code f}. */
    private static final List<String> FIGURES = List.of(
            grouped("count(*)"),
            grouped("sum(bytes)"),
            grouped("round(sum(bytes) / 1000.0, 1)"),
            grouped("avg(bytes)"),
            grouped("avg(failed)"),
            grouped("count(*) FILTER (WHERE failed = 1)"),
            grouped("100.0 * sum(failed) / count(*)"),
            grouped("count(*) FILTER (WHERE week = 1) - count(*) FILTER (WHERE week = 0)"),
            grouped("abs(sum(week * 2 - 1))"),
            grouped("1.0 * count(*) / sum(count(*)) OVER ()"),
            grouped("percentile_cont(0.5) WITHIN GROUP (ORDER BY bytes)"),
            grouped("stddev(failed)"),
            grouped("extract(epoch FROM avg(bytes * interval '1 second'))"),
            "SELECT host, sum(n) FILTER (WHERE week = 1) - sum(n) FILTER (WHERE week = 0) f"
                    + " FROM (SELECT host, week, count(*) n FROM # GROUP BY 1, 2) w GROUP BY 1",
            "SELECT host, a.n - coalesce(b.n, 0) f FROM (SELECT host, count(*) n FROM # WHERE week = 1 GROUP BY 1) a"
                    + " LEFT JOIN (SELECT host, count(*) n FROM # WHERE week = 0 GROUP BY 1) b USING (host)",
            "SELECT host, f FROM (SELECT host, week, count(*) - lag(count(*)) OVER (PARTITION BY host ORDER BY week) f"
                    + " FROM # GROUP BY 1, 2) w WHERE week = 1",
            "SELECT host, (SELECT avg(failed) FROM # p WHERE p.host = h.host) f FROM generate_series(0, 59) h(host)");

    /** Each keeps the first three of the groups {@code @}. */
    private static final List<String> CUTS = List.of(
            "SELECT host, f FROM (@) t ORDER BY f DESC, host LIMIT 3",
            "SELECT host, f FROM (@) t ORDER BY -f LIMIT 3",
            "SELECT host, f FROM (@) t ORDER BY host IS NULL, f DESC LIMIT 3",
            "SELECT host, f FROM (SELECT *, row_number() OVER (ORDER BY f DESC) k FROM (@) t) r WHERE k <= 3",
            "SELECT host, f FROM (SELECT *, rank() OVER (ORDER BY f DESC, host) k FROM (@) t) r ORDER BY k LIMIT 3",
            "SELECT DISTINCT ON (host % 3) host, f FROM (@) t ORDER BY host % 3, f DESC");

    @AutoClose
    private static LocalTables tables;

    private static String grouped(String figure) {
        return "SELECT host, " + figure + " f FROM # GROUP BY 1";
    }

    @BeforeAll
    static void load(@TempDir Path directory) {
        tables = new LocalTables(directory);
        var random = new SplittableRandom(Long.getLong("rankings.seed", 1));
        create("alike", _ -> random.nextInt(HOSTS), _ -> false, random);
        create("unlike", id -> id % 2 == 0 ? id % 3 : random.nextInt(HOSTS), host -> host < 3, random);
    }

    /** The hosts that stand out have larger pages, more failures and more pages in the second week. */
    private static void create(String name, IntUnaryOperator hostOf, IntPredicate standsOut, RandomGenerator random) {
        tables.create(
                name,
                TableSchema.of(
                        Stream.of("id", "host", "week", "failed", "bytes")
                                .map(column -> Column.of(column, ColumnType.INTEGER))
                                .toList(),
                        "id"),
                true,
                IntStream.range(0, ROWS).mapToObj(id -> {
                    int host = hostOf.applyAsInt(id);
                    boolean isOut = standsOut.test(host);
                    return Arrays.asList(
                            id,
                            host,
                            random.nextDouble() < (isOut ? 0.8 : 0.5) ? 1 : 0,
                            random.nextDouble() < (isOut ? 0.5 : 0.04) ? 1 : 0,
                            (int) Math.exp(random.nextGaussian(isOut ? 9 : 6, 1.3)));
                }));
    }

    static Stream<String> rankings() {
        var random = new SplittableRandom(Long.getLong("rankings.seed", 1));
        return FIGURES.stream()
                .flatMap(figure -> random.ints(0, CUTS.size())
                        .distinct()
                        .limit(Integer.getInteger("rankings.cuts", 2))
                        .mapToObj(cut -> CUTS.get(cut).replace("@", figure)));
    }

    @ParameterizedTest
    @MethodSource("rankings")
    void noiseIsNotListedAsALead(String sql) {
        try {
            assertNear(sql.replace("#", "alike"), 30);
        } catch (Unsettled refusal) {
            assertThat(refusal.hint()).contains("larger sample");
        }
    }

    @ParameterizedTest
    @MethodSource("rankings")
    void aRealLeadIsListed(String sql) {
        assertNear(sql.replace("#", "unlike"), 20);
    }

    @ParameterizedTest
    @ValueSource(strings = {"# > ?", "abs(#) > ?", "-1 * (#) <= -?"})
    void norAsAChangeThatPassesABar(String bar) {
        String sql = "SELECT host FROM @ GROUP BY 1 HAVING "
                + bar.replace("#", "count(*) FILTER (WHERE week = 1) - count(*) FILTER (WHERE week = 0)");
        assertThatThrownBy(() -> tables.run(sql.replace("@", "alike").replace("?", "150"), RATE, 2))
                .isInstanceOf(Unsettled.class);
        assertThat(tables.run(sql.replace("@", "unlike").replace("?", "2000"), RATE, 2))
                .containsExactlyInAnyOrder(List.of(0), List.of(1), List.of(2));
    }

    @Test
    void nearTiesWhoseFiguresAreAboutRightAreListed() {
        assertNear("SELECT host, avg(id) FROM alike GROUP BY 1 ORDER BY 2 DESC LIMIT 10", 20);
        assertNear("SELECT host % 6, count(*) FROM alike GROUP BY 1 ORDER BY 2 DESC LIMIT 2", 10);
    }

    private static void assertNear(String sql, double percent) {
        assertThat(sumOfFigures(sql, RATE)).as(sql).isCloseTo(sumOfFigures(sql, null), withinPercentage(percent));
    }

    private static double sumOfFigures(String sql, @Nullable String rate) {
        return tables.run(sql, rate, 2).stream()
                .mapToDouble(row -> ((Number) requireNonNull(row.getLast())).doubleValue())
                .sum();
    }
}
