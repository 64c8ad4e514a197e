package io.minitable.query.execute;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.Rate;
import io.minitable.core.TableSchema;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The synthetic tables of the {@link EstimatesGate}. A <em>draw</em> shifts all the keys and nothing else, so each has its own samples of
 * the same data, and a query that shows no key has the same exact answer in all.
 *
 * <p>The columns of {@code sales}:
 *
 * <ul>
 *   <li>Well-filled groups: {@code region} (4), {@code day} (0 to 5, and two rows on day 6) and {@code aisle} (24).
 *   <li>Thin groups: {@code till} (300) and {@code shop} (6,000). {@code brand} follows Zipf's law. {@code product} has 5 large groups, and
 *       100 of two rows with high scores. {@code moment} differs in every row.
 *   <li>Flags: {@code online}, {@code returned}, which is the rule on day 2 and in one shop of 150, and {@code fraud}, in 60 rows.
 *   <li>Laws: {@code score} is uniform, {@code price} lognormal, {@code reach} Pareto with α = 1.1, and one {@code prize} in 2,000 is 1,000
 *       times larger than the others.
 * </ul>
 */
final class Shops {
    private static final int SALES = 120_000;
    private static final List<Long> ON_LAST_DAY = List.of(77L, 60_077L);
    private static final List<List<Object>> VALUES = values();

    private Shops() {}

    static int firstDrawWithoutLastDay(Rate rate) {
        return IntStream.iterate(1, draw -> draw + 1)
                .filter(draw -> ON_LAST_DAY.stream()
                        .noneMatch(i ->
                                rate.hashes().contains(Key.of(shiftOf(draw) + i).hash())))
                .findFirst()
                .orElseThrow();
    }

    private static long shiftOf(int draw) {
        return (long) draw << 32;
    }

    static LocalTables drawn(int draw, Path directory) {
        long shift = shiftOf(draw);
        var tables = new LocalTables(directory);
        tables.surveyAt("10%");
        tables.keepLoadedParts();
        tables.create(
                "sales",
                schema(
                        "region day aisle till shop brand product moment online returned fraud",
                        "score price reach prize"),
                true,
                IntStream.range(0, SALES).mapToObj(i -> keyed(shift + i, VALUES.get(i))));
        // A third of the sales have a review, under the sale's own key.
        tables.create(
                "reviews",
                schema("stars", ""),
                true,
                IntStream.range(0, SALES / 3).mapToObj(i -> keyed(shift + 3L * i, List.of(1L + i % 5))));
        // These name a sale, but have keys of their own.
        tables.create(
                "claims",
                schema("sale", ""),
                true,
                IntStream.range(0, SALES / 10).mapToObj(i -> keyed(shift + i, List.of(shift + 7L * i + 5))));
        tables.create("calendar", schema("", ""), false, IntStream.range(0, 8).mapToObj(day -> keyed(day, List.of())));
        return tables;
    }

    private static TableSchema schema(String wholeNumbers, String reals) {
        return TableSchema.of(
                Stream.concat(columns("id " + wholeNumbers, ColumnType.BIGINT), columns(reals, ColumnType.DOUBLE))
                        .toList(),
                "id");
    }

    static Stream<Column> columns(String names, ColumnType type) {
        return Arrays.stream(names.split(" ")).filter(name -> !name.isEmpty()).map(name -> Column.of(name, type));
    }

    private static List<@Nullable Object> keyed(long key, List<Object> values) {
        List<@Nullable Object> row = new ArrayList<>(List.of(key));
        row.addAll(values);
        return row;
    }

    private static List<List<Object>> values() {
        var random = new SplittableRandom(1);
        return IntStream.range(0, SALES).mapToObj(i -> sale(i, random)).toList();
    }

    private static List<Object> sale(long i, SplittableRandom random) {
        long shop = i / 20;
        long day = ON_LAST_DAY.contains(i) ? 6 : (long) (6 * Math.pow(random.nextDouble(), 1.15));
        boolean isRare = i % 600 == 9;
        double returns = shop % 150 == 3 ? 1 : day == 2 ? 0.75 : 0.06;
        return List.of(
                (long) (4 * Math.pow(random.nextDouble(), 1.6)),
                day,
                random.nextLong(24),
                random.nextLong(300),
                shop,
                (long) Math.pow(20_000, random.nextDouble()),
                isRare ? 5 + i / 1200 : random.nextLong(5),
                i * 7_919 % SALES,
                flag(i % 2 == 0 && shop % 80 != 0),
                flag(random.nextDouble() < returns),
                flag(i % 2_000 == 321),
                isRare ? random.nextDouble(95, 100) : random.nextDouble(10, 70) + 4 * day,
                Math.exp(random.nextGaussian(3, 1.7)),
                Math.pow(1 - random.nextDouble(), -1 / 1.1),
                (1 + random.nextExponential()) * (random.nextInt(2_000) == 0 ? 1_000 : 1));
    }

    private static long flag(boolean isSet) {
        return isSet ? 1 : 0;
    }
}
