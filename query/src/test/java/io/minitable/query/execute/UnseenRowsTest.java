package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.TableSchema;
import io.minitable.estimate.Refusal;
import io.minitable.estimate.Unsettled;
import io.minitable.testing.KnownBug;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables whose samples look just like those of ordinary ones. */
class UnseenRowsTest extends OnNumbers {
    private static final int SMALL_GROUPS = 200;

    @AutoClose
    static LocalTables sites;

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

    /** Four fifths of the {@code crawl} belong to one host, which no sample by host has. The others have five pages each. */
    @BeforeAll
    static void loadCrawl(@TempDir Path directory) {
        sites = new LocalTables(directory);
        sites.surveyAt("10%");
        TableSchema schema = TableSchema.of(
                Shops.columns("host page day", ColumnType.INTEGER).toList(), "host", "page");
        sites.create(
                "crawl",
                schema,
                true,
                IntStream.range(0, ROWS)
                        .mapToObj(page -> Arrays.asList(page < ROWS / 5 ? page / 5 : UNSAMPLED, page, page % 5)));
        sites.sampleBy("crawl", "", "host");
    }

    @BeforeAll
    static void loadHistory() {
        tables.createHistory(
                "past",
                TableSchema.of(
                        List.of(Column.of("as_of", ColumnType.TIMESTAMPTZ), Column.of("id", ColumnType.INTEGER)),
                        "as_of",
                        "id"),
                IntStream.range(0, 2_000).mapToObj(i -> Arrays.asList(Instant.ofEpochSecond(i % 2), i / 2)));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(as_of, id) IN (('1970-01-01 00:00:00Z', #), ('1970-01-01 00:00:01Z', #))",
                "(as_of = '1970-01-01 00:00:00Z' AND id = #) OR (as_of > '1970-01-01 00:00:00Z' AND id = #)",
                "id >= 0 AND ((id = # AND as_of < '1970-01-01 00:00:01Z') OR (as_of = '1970-01-01 00:00:01Z' AND id IN (#)))"
            })
    void keysThatAreNamedBesideTheirTimesAreALookup(String condition) {
        String sql = "SELECT count(*) FROM past WHERE " + condition;
        int sampled = IntStream.range(0, 1_000)
                .filter(id -> Rate.parse("10%").hashes().contains(Key.of(id).hash()))
                .findFirst()
                .orElseThrow();

        assertThat(first(sql.replace("#", Integer.toString(sampled)), "10%")).isEqualTo(2);
        assertRefused(sql.replace("#", Integer.toString(UNSAMPLED)), "10%");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(length(words) + length(doc::jsonb ->> 'n')) FROM notes",
                "SELECT sum(length(words) * cardinality(string_to_array(doc, ' '))) FROM notes",
                "SELECT sum(CASE WHEN topic = 2 THEN 100000000 ELSE length(doc::jsonb ->> 'n') END) FROM notes",
                "SELECT sum((jsonb_build_object('n', length(words)) ->> 'n')::int) FROM notes",
                "SELECT sum((o ->> 'n')::int) FROM (SELECT jsonb_build_object('n', max(length(words))) AS o FROM notes GROUP BY id) t"
            })
    void aJsonNumberDoesNotVouchForOtherOperands(String sql) {
        assertNearOrRefusedUnderBest(sql);
    }

    @Test
    void aConditionMayLeaveJsonNumbersOut() {
        String sql = "SELECT sum(CASE WHEN topic = 1 THEN (doc::jsonb ->> 'n')::int ELSE 0 END) FROM notes";
        assertThat(underBest(sql)).isCloseTo(first(sql, null), withinPercentage(25));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT avg(n) FROM (SELECT avg(c) AS n FROM (SELECT host, count(*) AS c FROM crawl GROUP BY host, day) d GROUP BY host) t",
                "SELECT avg(n) FROM (SELECT max(c) AS n FROM (SELECT host, count(*) OVER (PARTITION BY host) AS c FROM crawl) d GROUP BY host) t",
                "SELECT avg(n) FROM (SELECT count(*) * avg(day) AS n FROM crawl GROUP BY host) t",
                "SELECT sum(n) FROM (SELECT array_length(array_agg(page), 1) AS n FROM crawl GROUP BY host) t",
                "SELECT avg(n) FROM (SELECT jsonb_array_length(jsonb_agg(page)) AS n FROM crawl GROUP BY host) t",
                "SELECT sum(n) FROM (SELECT length(string_agg(day::text, '')) AS n FROM crawl GROUP BY host) t"
            })
    void aSitesSizeIsCheckedHoweverItIsComputed(String sql) {
        assertThatThrownBy(() -> sites.choosing(sql, "10%"))
                .isInstanceOfSatisfying(
                        Unsettled.class, refusal -> assertThat(refusal.reason()).isEqualTo(Refusal.UNBOUNDED_FIGURE));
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

    @Test
    @KnownBug(
            value = "a ratio passes for a share, though its divisor does not grow with the site",
            failsWith = "Expecting code to raise a throwable")
    void aSitesPagesADayAreChecked() {
        aSitesSizeIsCheckedHoweverItIsComputed(
                "SELECT avg(n) FROM (SELECT count(*) * 1.0 / count(DISTINCT day) AS n FROM crawl GROUP BY host) t");
    }

    private static void assertNearOrRefusedUnderBest(String sql) {
        assertNearOrRefused(sql, () -> underBest(sql));
    }

    private static double underBest(String sql) {
        try (Answer answer = new LocalAutomaticRate(tables, List.of(Rate.parse("10%"))).answer(sql, true)) {
            return ((Number) requireNonNull(tables.rowsOf(answer).getFirst().getFirst())).doubleValue();
        }
    }

    private static void assertNearOrRefused(String sql, Supplier<Double> estimate) {
        try {
            assertThat(estimate.get()).as("a figure that was shown").isCloseTo(first(sql, null), withinPercentage(25));
        } catch (MinitableException refusal) {
            assertThat(refusal.hint()).contains("minitable.sample");
        }
    }
}
