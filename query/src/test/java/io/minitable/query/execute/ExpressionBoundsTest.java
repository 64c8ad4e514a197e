package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bounds of arithmetic and of subqueries' columns. Each shop is a trial, of 100 sampled rows. */
class ExpressionBoundsTest {
    private static final String RATE = "20%";
    private static final int SHOPS = 300;
    private static final String TOTALS =
            "(SELECT shop, count(*) n, sum(price) total, avg(price) mean FROM orders GROUP BY shop) t";

    @AutoClose
    private static LocalTables tables;

    @BeforeAll
    static void load(@TempDir Path directory) {
        tables = new LocalTables(directory);
        TableSchema schema = TableSchema.of(
                List.of(
                        Column.of("id", ColumnType.INTEGER),
                        Column.of("shop", ColumnType.INTEGER),
                        Column.of("price", ColumnType.numeric(10, 2)),
                        Column.of("items", ColumnType.INTEGER),
                        Column.of("paid", ColumnType.BOOLEAN)),
                "id");
        var random = new SplittableRandom(3);
        tables.create("orders", schema, true, IntStream.range(0, 500 * SHOPS).mapToObj(id -> {
            int items = 1 + random.nextInt(5);
            var price = BigDecimal.valueOf(items * random.nextLong(500, 2_000), 2);
            return Arrays.asList(id, id % SHOPS, price, items, random.nextInt(10) < 7);
        }));
        tables.surveyAt(RATE);
    }

    private static double[] column(String query, String function, @Nullable String rate) {
        return tables.run(query.replace("@", function), rate, 2).stream()
                .mapToDouble(row -> ((Number) requireNonNull(row.getFirst(), query)).doubleValue())
                .toArray();
    }

    /** The width is judged against the narrowest interval of one size that would have held 95% of the truths. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT @(sum(price) / 1e3) FROM orders GROUP BY shop ORDER BY shop",
                "SELECT @(-2 * count(*) + 7) FROM orders GROUP BY shop ORDER BY shop",
                "SELECT @(sum(price) / sum(items)) FROM orders GROUP BY shop ORDER BY shop",
                "SELECT @(sum(items)::float / nullif(count(*), 0)) FROM orders GROUP BY shop ORDER BY shop",
                "SELECT @(round(100.0 * count(*) FILTER (WHERE paid) / count(*), 1)) FROM orders GROUP BY shop ORDER BY shop",
                "SELECT @(100 * sum(paid::int) / count(*)) FROM orders GROUP BY shop ORDER BY shop",
                "SELECT @(sum(price) - 12.5 * sum(items)) FROM orders GROUP BY shop ORDER BY shop",
                "SELECT @(avg(price) FILTER (WHERE paid) - avg(price)) FROM orders GROUP BY shop ORDER BY shop",
                "SELECT @(avg(items) * count(*)) FROM orders GROUP BY shop ORDER BY shop",
                "SELECT @(CASE WHEN count(*) = 0 THEN 0 ELSE sum(price) / count(*) END) FROM orders GROUP BY shop ORDER BY shop",
                "SELECT @(ln(sum(price)) + sqrt(avg(items))) FROM orders GROUP BY shop ORDER BY shop",
                "SELECT @(greatest(sum(price), 30 * count(*), 5)) FROM orders GROUP BY shop ORDER BY shop",
                "SELECT @(count(*) / sum(count(*)) OVER ()) FROM orders GROUP BY shop ORDER BY shop",
                "SELECT @(sum(price) / sum(sum(price)) OVER (PARTITION BY shop / 2)) FROM orders GROUP BY shop ORDER BY shop",
                "SELECT @(1.0 * count(*) / (SELECT count(*) FROM orders)) FROM orders GROUP BY shop ORDER BY shop",
                "SELECT @(sum(count(*)) OVER (PARTITION BY shop ORDER BY paid DESC)) FROM orders GROUP BY shop, paid ORDER BY shop, paid",
                "SELECT @(sum(sum(price)) OVER (PARTITION BY shop / 2 ORDER BY items)) FROM orders GROUP BY shop / 2, items ORDER BY shop / 2, items",
                "SELECT @(sum(t) FILTER (WHERE paid) / sum(n)) FROM (SELECT shop, items, paid, count(*) n, sum(price) t FROM orders GROUP BY 1, 2, 3) g WHERE items > 1 GROUP BY shop ORDER BY shop",
                "SELECT @(sum(n)) FROM (SELECT shop, id % 7, count(*) n FROM orders GROUP BY 1, 2) g GROUP BY shop ORDER BY shop",
                "SELECT @(n) FROM " + TOTALS + " ORDER BY shop",
                "SELECT @(total / n) FROM " + TOTALS + " WHERE shop >= 0 ORDER BY shop",
                "WITH c AS (SELECT shop, mean * 2 twice FROM " + TOTALS
                        + " ORDER BY shop LIMIT 999) SELECT @(twice) FROM c ORDER BY shop",
                "SELECT @(t.n - u.n) FROM " + TOTALS
                        + " JOIN (SELECT shop, count(*) n FROM orders WHERE items < 3 GROUP BY 1) u USING (shop) ORDER BY shop",
                "SELECT @(v) FROM (SELECT shop, n v FROM " + TOTALS + " UNION ALL SELECT -1 - shop, 2 * n FROM "
                        + TOTALS + ") u ORDER BY shop",
                "SELECT @((SELECT sum(price) FROM orders WHERE shop = s) / 2) FROM generate_series(0, 299) s ORDER BY s"
            })
    void boundsHoldAndAreNotMuchWiderThanTheErrors(String query) {
        double[] truths = column(query, "", null);
        double[] estimates = column(query, "", RATE);
        double[] lows = column(query, "minitable_low", RATE);
        double[] highs = column(query, "minitable_high", RATE);
        int count = truths.length;
        assertThat(column(query, "minitable_high", null)).isEqualTo(truths);
        assertThat(IntStream.range(0, count)).allMatch(i -> lows[i] <= estimates[i] && estimates[i] <= highs[i]);
        long held = IntStream.range(0, count)
                .filter(i -> lows[i] <= truths[i] && truths[i] <= highs[i])
                .count();
        double error = IntStream.range(0, count)
                .mapToDouble(i -> Math.abs(estimates[i] - truths[i]))
                .sorted()
                .toArray()[count * 95 / 100];
        double width = IntStream.range(0, count)
                .mapToDouble(i -> highs[i] - lows[i])
                .sorted()
                .toArray()[count / 2];
        assertThat((double) held / count).isGreaterThan(0.93 - 2 * Math.sqrt(0.93 * 0.07 / count));
        assertThat(width).isLessThan(2 * 2 * error);
    }

    @Test
    void aSubquerysColumnHasTheBoundsOfItsAggregate() {
        assertThat(tables.run(
                        "SELECT minitable_low(total), minitable_high(mean) FROM " + TOTALS + " WHERE shop = 1",
                        RATE,
                        1))
                .isEqualTo(tables.run(
                        "SELECT minitable_low(sum(price)), minitable_high(avg(price)) FROM orders WHERE shop = 1",
                        RATE,
                        1));
    }

    @Test
    void aBoundIsRefusedWhereItsEstimateIs() {
        String sizeOfLargest =
                "SELECT @(n) FROM (SELECT count(*) n FROM orders GROUP BY id / 5 ORDER BY 1 DESC LIMIT 1) t";
        for (String function : List.of("", "minitable_low")) {
            assertThatThrownBy(() -> tables.run(sizeOfLargest.replace("@", function), RATE, 2))
                    .isInstanceOfSatisfying(
                            MinitableException.class,
                            refusal -> assertThat(refusal.state()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED));
        }
    }

    @Test
    void boundsWorkInConditionsAndOrdersAndAnExactValueIsItsOwn() {
        assertThat(tables.run(
                        "SELECT minitable_low(shop + 1), minitable_high('x') FROM " + TOTALS
                                + " WHERE minitable_low(total / n) > 20 AND shop < 2 ORDER BY minitable_high(n * 0 + shop)",
                        RATE,
                        2))
                .containsExactly(List.of(1, "x"), List.of(2, "x"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "count(*) / (sum(price) - 12.5 * sum(items) + 0.001)",
                "count(*) % 7",
                "CASE WHEN count(*) > 500 THEN 1 ELSE 0 END",
                "corr(price, items) * 2",
                "rank() OVER (ORDER BY count(*))",
                "count(*)::text"
            })
    void whatHasAPoleOrCannotBeFollowedIsOpen(String expression) {
        String sql =
                "SELECT minitable_low(%1$s), minitable_high(%1$s) FROM orders WHERE shop = 1".formatted(expression);
        assertThat(tables.run(sql, RATE, 2).getFirst()).containsNull();
    }

    @Test
    void aQuotientKeepsTheSideThatItsOpenDivisorLeaves() {
        assertThat(tables.run(
                                "SELECT minitable_low(1 / max(price)), minitable_high(1 / max(price)) FROM orders",
                                RATE,
                                2)
                        .getFirst())
                .satisfiesExactly(
                        low -> assertThat(((Number) requireNonNull(low)).doubleValue())
                                .isZero(),
                        high -> assertThat(((Number) requireNonNull(high)).doubleValue())
                                .isBetween(0.01, 0.011));
    }

    /** {@code #} is a difference whose truth is near zero, where its square has no slope. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT @(# * #) FROM orders GROUP BY shop ORDER BY shop",
                "SELECT @(sqrt(1 + # ^ 2)) FROM orders GROUP BY shop ORDER BY shop",
                "SELECT @(avg(items) * (6 - avg(items))) FROM orders GROUP BY shop ORDER BY shop",
                "SELECT @(6 * avg(items) - avg(items) ^ 2) FROM orders GROUP BY shop ORDER BY shop",
                "SELECT @(CASE WHEN shop IS NULL THEN 0 ELSE n END) FROM generate_series(0, 299) s LEFT JOIN (SELECT shop, count(*) n FROM orders WHERE price > 97 GROUP BY 1) t ON shop = s ORDER BY s"
            })
    void boundsHoldOrAreOpenAtATurningPointOrAFiller(String query) {
        String sql = query.replace("#", "(count(*) FILTER (WHERE items = 1) - count(*) FILTER (WHERE items = 2))");
        double[] truths = column(sql, "", null);
        var lows = tables.run(sql.replace("@", "minitable_low"), RATE, 2);
        var highs = tables.run(sql.replace("@", "minitable_high"), RATE, 2);

        assertThat(IntStream.range(0, SHOPS))
                .filteredOn(i -> (lows.get(i).getFirst() instanceof Number low && truths[i] < low.doubleValue())
                        || (highs.get(i).getFirst() instanceof Number high && truths[i] > high.doubleValue()))
                .hasSizeLessThan(SHOPS * 7 / 100);
        assertThat(highs).filteredOn(row -> row.getFirst() != null).hasSizeGreaterThan(SHOPS / 3);
    }
}
