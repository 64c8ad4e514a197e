package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.TableSchema;
import io.minitable.testing.KnownBug;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Tables whose samples look just like those of ordinary ones. */
class UnseenRowsTest extends OnNumbers {
    private static final int SMALL_GROUPS = 200;

    /** One of the {@code notes}, which no sample has, is a giant in each column. It also has a {@code topic} of its own. */
    @BeforeAll
    static void loadNotes() {
        tables.create(
                "notes",
                TableSchema.of(
                        List.of(
                                Column.of("id", ColumnType.INTEGER),
                                Column.of("topic", ColumnType.INTEGER),
                                Column.of("doc", ColumnType.TEXT),
                                Column.of("words", ColumnType.TEXT)),
                        "id"),
                true,
                IntStream.range(0, ROWS)
                        .mapToObj(id -> id == UNSAMPLED
                                ? Arrays.asList(id, 2, "{\"n\": 100000000}", "a ".repeat(3 * ROWS))
                                : Arrays.asList(id, id % 2, "{\"n\": %d}".formatted(id % 100), "a b")));
    }

    /** Group 0 has five times as many outliers as a tail holds. Each of the others has 200 rows, and up to 20 outliers. */
    @Test
    void outliersThatATailHasNoRoomForAreAllowedFor() {
        int smallRows = 200 * SMALL_GROUPS;
        tables.create(
                "orders",
                TableSchema.of(
                        Stream.of("id", "shop", "total")
                                .map(name -> Column.of(name, ColumnType.INTEGER))
                                .toList(),
                        "id"),
                true,
                IntStream.range(0, smallRows + 20_000).mapToObj(id -> {
                    int shop = id < smallRows ? 1 + id % SMALL_GROUPS : 0;
                    return Arrays.asList(id, shop, shop == 0 || id / SMALL_GROUPS <= shop % 20 ? 1_000 : 1 + id % 3);
                }));
        String sql = "SELECT %s::float8 FROM orders WHERE shop > 0 GROUP BY shop ORDER BY shop";
        var totals = tables.run(sql.formatted("sum(total)"), null, 1);
        var highs = tables.run(sql.formatted("minitable_high(sum(total))"), "10%", 1);

        assertThat(IntStream.range(0, SMALL_GROUPS)
                        .filter(i -> highs.get(i).getFirst() instanceof Double high
                                && high < (Double) requireNonNull(totals.get(i).getFirst())))
                .as("groups whose total lies above its bound")
                .hasSizeLessThanOrEqualTo(SMALL_GROUPS * 7 / 100);
    }

    @Test
    @KnownBug(
            value = "under best, halves see no unsampled giant among JSON numbers",
            failsWith = "a figure that was shown")
    void bestAllowsForAGiantAmongJsonNumbers() {
        assertNearOrRefusedUnderBest("SELECT avg((doc::jsonb ->> 'n')::bigint) FROM notes");
    }

    @Test
    @KnownBug(
            value = "under best, halves see no unsampled row that repeats an element",
            failsWith = "a figure that was shown")
    void bestAllowsForARowThatRepeatsAnElement() {
        assertNearOrRefusedUnderBest(
                "SELECT count(*) FROM notes, unnest(string_to_array(words, ' ')) word WHERE word = 'a'");
    }

    @Test
    @KnownBug(
            value = "at a fixed rate, no check sees a group without a sampled row",
            failsWith = "a figure that was shown")
    void aFixedRateAllowsForAnAbsentGroup() {
        String sql = "SELECT avg(n) FROM (SELECT count(*) AS n FROM notes GROUP BY topic) t";
        assertNearOrRefused(sql, () -> first(sql, "10%"));
    }

    private static void assertNearOrRefusedUnderBest(String sql) {
        assertNearOrRefused(sql, () -> {
            try (Answer answer = new LocalAutomaticRate(tables, List.of(Rate.parse("10%"))).answer(sql, true)) {
                return ((Number) requireNonNull(tables.rowsOf(answer).getFirst().getFirst())).doubleValue();
            }
        });
    }

    private static void assertNearOrRefused(String sql, Supplier<Double> estimate) {
        try {
            assertThat(estimate.get()).as("a figure that was shown").isCloseTo(first(sql, null), withinPercentage(25));
        } catch (MinitableException refusal) {
            assertThat(refusal.hint()).contains("minitable.sample");
        }
    }
}
