package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.estimate.Caveat;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No sample of {@code sales} has its outliers. They are most of its total, and all lie in one shop of fifty. */
class SurveyorTest {
    private static final String RATE = "1%";
    private static final int ROWS = 100_000;
    private static final String BOUND = "SELECT minitable_high(sum(amount)) FROM sales";

    @AutoClose
    private static LocalTables tables;

    @BeforeAll
    static void load(@TempDir Path directory) {
        tables = Crawl.load(directory);
        TableSchema schema = TableSchema.of(
                List.of(
                        Column.of("id", ColumnType.INTEGER),
                        Column.of("lang", ColumnType.TEXT),
                        Column.of("amount", ColumnType.INTEGER),
                        Column.of("odd", ColumnType.DOUBLE),
                        Column.of("shop", ColumnType.INTEGER)),
                "id");
        tables.create("sales", schema, true, IntStream.range(0, ROWS).mapToObj(id -> {
            long hash = schema.keyOf(Arrays.asList(id, null, null, null, null)).hash();
            boolean isOutlier = id % 200 == 0 && !Rate.parse(RATE).hashes().contains(hash);
            return Arrays.asList(
                    id,
                    "en",
                    isOutlier ? 100_000 : 1 + id % 10,
                    isOutlier ? Double.NaN : id % 7 - 3.0,
                    id % 50 == 0 ? null : id % 50);
        }));
        tables.surveyAt(RATE);
        tables.create(
                "receipts",
                TableSchema.of(
                        List.of(Column.of("id", ColumnType.INTEGER), Column.of("till", ColumnType.INTEGER)), "id"),
                true,
                IntStream.range(0, ROWS).mapToObj(id -> Arrays.asList(id, id % 2)));
    }

    private static double value(String sql, @Nullable String rate, int shards) {
        return ((Number) requireNonNull(tables.run(sql, rate, shards).getFirst().getFirst())).doubleValue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT %s(sum(amount)) FROM sales",
                "SELECT %s(avg(amount)) FROM sales WHERE id > 2000",
                "SELECT %s(sum(amount * 1.5)) FROM sales JOIN langs ON lang = code",
                "SELECT %s(sum(twice + 1) FILTER (WHERE id > 9)) FROM (SELECT id, 2 * amount twice FROM sales) t",
                "SELECT %s(sum(amount)) FROM sales WHERE shop IS NULL",
                "SELECT %s(sum(amount / 1e3)) FROM sales WHERE lang IN (SELECT code FROM langs)",
                "SELECT %s(sum(CASE WHEN family <> '?' THEN amount ELSE 0 END)) FROM sales JOIN langs ON lang = code",
                "SELECT %s(sum(amount)) FROM langs LEFT JOIN sales ON lang = code WHERE code = 'en'",
                "SELECT %s(sum(amount)) FROM sales JOIN receipts USING (id) WHERE till = 0",
                "SELECT %s(sum(amount + coalesce(shop, 0))) FROM sales",
                "SELECT (SELECT %s(sum(amount)) FROM sales WHERE lang = code) FROM langs WHERE code = 'en'"
            })
    void aBoundReachesOutliersThatOnlyTheSourceHas(String query) {
        double truth = value(query.formatted(""), null, 1);
        for (int shards : List.of(1, 3)) {
            assertThat(value(query.formatted("minitable_high"), RATE, shards)).isBetween(truth, 2 * truth);
        }
        assertThat(tables.surveyed(query.formatted("minitable_high"), RATE, 1)
                        .estimates()
                        .caveats())
                .containsExactly(Caveat.OUTLIERS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"sum(-amount)", "avg(-amount)", "sum(CASE WHEN amount > 99 THEN -amount ELSE amount END)"})
    void soDoesALowerBound(String aggregate) {
        double truth = value("SELECT " + aggregate + " FROM sales", null, 1);
        assertThat(value("SELECT minitable_low(" + aggregate + ") FROM sales", RATE, 2))
                .isBetween(2 * truth, truth);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT %s(sum(amount)) FROM sales WHERE amount < 99 AND id > 9",
                "SELECT %s(sum(amount) FILTER (WHERE amount < 99)) FROM sales"
            })
    void outliersThatTheQueryExcludesByTheirValueWidenNothing(String query) {
        assertThat(value(query.formatted("minitable_high"), RATE, 2))
                .isLessThan(1.5 * value(query.formatted(""), RATE, 2));
    }

    @ParameterizedTest
    @ValueSource(strings = {"shop", "lang, shop", "ROLLUP (shop)", "shop % 25", "CUBE (lang, shop)"})
    void eachGroupIsAllowedItsOwnOutliersAndNoOthers(String keys) {
        String query = "SELECT %s(sum(amount)) FROM sales GROUP BY " + keys.replace("%", "%%")
                + " ORDER BY min(id %% 50), max(id %% 50)";
        List<Double> truths = column(query.formatted(""), null);
        List<Double> highs = column(query.formatted("minitable_high"), RATE);
        assertThat(highs).hasSameSizeAs(truths);
        List<Double> ratios = IntStream.range(0, truths.size())
                .mapToObj(i -> highs.get(i) / truths.get(i))
                .toList();
        assertThat(ratios.getFirst()).isBetween(1.0, 1.1);
        assertThat(ratios).allMatch(ratio -> ratio < 4);
    }

    private static List<Double> column(String sql, @Nullable String rate) {
        return tables.run(sql, rate, 2).stream()
                .map(row -> ((Number) requireNonNull(row.getFirst())).doubleValue())
                .toList();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sum(amount * length(family))",
                "avg(length(lang))",
                "sum(1.0 / amount)",
                "sum(exp(amount / 1e5))",
                "sum(CASE WHEN id = 77 THEN 1000000 ELSE 1 END)",
                "sum(CASE WHEN id = 77 THEN 1000 * amount ELSE amount END)"
            })
    void aSideOnWhichNoColumnShowsTheOutliersIsOpenWithANotice(String aggregate) {
        String sql = "SELECT minitable_low(%1$s), minitable_high(%1$s) FROM sales JOIN langs ON lang = code"
                .formatted(aggregate);
        assertThat(tables.run(sql, RATE, 2).getFirst())
                .satisfiesExactly(
                        low -> assertThat(low).isNotNull(),
                        high -> assertThat(high).isNull());
        assertThat(tables.surveyed(sql, RATE, 2).estimates().caveats()).containsExactly(Caveat.UNKNOWN_TAIL);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sum(1)",
                "avg((shop < 9)::int)",
                "sum(least(length(lang), 5))",
                "sum(CASE WHEN shop < 9 THEN 1 ELSE 0 END)"
            })
    void anExpressionWithLimitsOfItsOwnNeedsNoTail(String aggregate) {
        String query = "SELECT %s(" + aggregate + ") FROM sales";
        double truth = value(query.formatted(""), null, 1);
        assertThat(value(query.formatted("minitable_high"), RATE, 2)).isBetween(truth, 1.3 * truth);
        assertThat(tables.prepare(query.formatted("minitable_high"), RATE)
                        .estimates()
                        .inquiry()
                        .columns())
                .isEmpty();
    }

    @Test
    void manyValuesAreSurveyedOnceAndFewEveryTime() {
        Surveyor surveyor = new Surveyor((_, _) -> Rate.parse(RATE));
        List<String> surveyed = new ArrayList<>();

        for (String value : List.of("id % 2000", "shop", "id % 2000", "shop")) {
            PreparedQuery query = tables.prepare("SELECT count(DISTINCT " + value + ") FROM sales", RATE);
            surveyor.inform(
                    query,
                    tables.tails(query),
                    read -> {
                        surveyed.add(value);
                        return tables.partial(read, 2);
                    },
                    tables::runLocallyOver);
        }

        assertThat(surveyed).containsExactly("id % 2000", "shop", "shop");
    }

    @Test
    void withNoTailTheSideIsOpen() {
        PreparedQuery query = tables.prepare(BOUND, RATE);
        assertThat(tables.run(query, 1).getFirst()).containsOnlyNulls();
        assertThat(query.estimates().caveats()).containsExactly(Caveat.NO_TAIL);
    }

    @Test
    void zerosNegativesAndNaNAreSurveyedWithoutHarm() {
        String sql = "SELECT minitable_high(avg(odd)) FROM sales WHERE odd <> 'NaN'";
        assertThat(value(sql, RATE, 2)).isBetween(-1.0, 1.0);
        assertThat(tables.surveyed(sql, RATE, 2).estimates().caveats()).containsExactly(Caveat.OUTLIERS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"sum(odd)", "avg(odd)", "stddev(odd)", "sum(amount - odd)"})
    void aNaNThatOnlyTheSourceHasOpensTheBoundOfItsOwnGroup(String figure) {
        String sql = "SELECT minitable_high(%s) IS NULL FROM sales GROUP BY shop IS NULL ORDER BY shop IS NULL"
                .formatted(figure);
        assertThat(tables.run(sql, RATE, 2)).containsExactly(List.of(false), List.of(true));
    }

    @Test
    void onlyBoundsOfAmountsAreSurveyedAndEachExpressionOnce() {
        String others = "SELECT sum(amount), minitable_low(count(*)), minitable_high(max(amount)) FROM sales";
        assertThat(tables.prepare(others, RATE).estimates().inquiry().surveys()).isEmpty();
        assertThat(tables.prepare(BOUND, "100%").estimates().inquiry().surveys())
                .isEmpty();
        String both = "SELECT minitable_low(sum(amount)), minitable_high(avg(amount)) FROM sales GROUP BY lang";
        assertThat(tables.prepare(both, RATE).estimates().inquiry().surveys()).hasSize(1);
    }

    @Test
    void aWatermarkThatOnlyTheSurveyLacksOpensTheSideButACancelFails() {
        var surveyor = new Surveyor((_, _) -> Rate.WHOLE);
        PreparedQuery query = tables.prepare(BOUND, RATE);
        PreparedQuery informed = surveyor.inform(
                query,
                tables.tails(query),
                _ -> {
                    throw SqlState.TOO_STALE.error("below the floor");
                },
                tables::runLocallyOver);
        assertThat(informed.estimates().caveats()).containsExactly(Caveat.UNKNOWN_TAIL);
        assertThatThrownBy(() -> surveyor.inform(
                        query,
                        tables.tails(query),
                        _ -> {
                            throw SqlState.QUERY_CANCELED.error("canceled");
                        },
                        tables::runLocallyOver))
                .hasMessage("canceled");
    }
}
