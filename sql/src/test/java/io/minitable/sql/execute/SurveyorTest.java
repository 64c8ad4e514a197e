package io.minitable.sql.execute;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.sql.estimate.Caveat;
import java.nio.file.Path;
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

/** The 1% sample of {@code sales} has none of its outliers, which are most of its total. */
class SurveyorTest {
    private static final String RATE = "1%";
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
                        Column.of("odd", ColumnType.DOUBLE)),
                "id");
        tables.create("sales", schema, true, IntStream.range(0, 10_000).mapToObj(id -> {
            long hash = schema.keyOf(Arrays.asList(id, null, null, null)).hash();
            boolean isOutlier = id % 200 == 0 && !Rate.parse(RATE).hashes().contains(hash);
            return Arrays.asList(id, "en", isOutlier ? 10_000 : 1 + id % 10, isOutlier ? Double.NaN : id % 7 - 3.0);
        }));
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
                "SELECT %s(sum(twice + 1) FILTER (WHERE id > 9)) FROM (SELECT id, 2 * amount twice FROM sales) t"
            })
    void aBoundReachesOutliersThatOnlyTheSurveyHas(String query) {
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
    @ValueSource(
            strings = {
                "SELECT minitable_high(sum(100 / (10000 - amount) + 1)) FROM sales WHERE id % 200 <> 0",
                "SELECT minitable_high(sum(amount * length(family))) FROM sales JOIN langs ON lang = code",
                "SELECT minitable_high(sum(length(family))) FROM sales JOIN langs ON lang = code",
                "SELECT minitable_high(sum(amount * random())) FROM sales",
                "SELECT minitable_high(sum(1)) FROM sales"
            })
    void whatCannotBeSurveyedIsBoundedByItsOwnRowsWithANotice(String sql) {
        assertThat(value(sql, RATE, 2)).isPositive();
        assertThat(tables.surveyed(sql, RATE, 2).estimates().caveats()).containsExactly(Caveat.UNSURVEYED);
    }

    @Test
    void zerosNegativesAndNaNAreSurveyedWithoutHarm() {
        String sql = "SELECT minitable_high(avg(odd)) FROM sales";
        assertThat(value(sql, RATE, 2)).isBetween(-1.0, 1.0);
        assertThat(tables.surveyed(sql, RATE, 2).estimates().caveats()).containsExactly(Caveat.OUTLIERS);
    }

    @Test
    void onlyBoundsOfAmountsAreSurveyedAndEachExpressionOnce() {
        String others = "SELECT sum(amount), minitable_low(count(*)), minitable_high(max(amount)) FROM sales";
        assertThat(tables.prepare(others, RATE).estimates().surveys()).isEmpty();
        assertThat(tables.prepare(BOUND, "100%").estimates().surveys()).isEmpty();
        String both = "SELECT minitable_low(sum(amount)), minitable_high(avg(amount)) FROM sales GROUP BY lang";
        assertThat(tables.prepare(both, RATE).estimates().surveys()).hasSize(1);
    }

    @Test
    void aWatermarkThatOnlyTheSurveyLacksFailsNothingButACancelDoes() {
        var surveyor = new Surveyor(_ -> Rate.WHOLE);
        PreparedQuery query = tables.prepare(BOUND, RATE);
        PreparedQuery informed = surveyor.inform(query, _ -> {
            throw SqlState.TOO_STALE.error("below the floor");
        });
        assertThat(informed.estimates().caveats()).containsExactly(Caveat.UNSURVEYED);
        assertThatThrownBy(() -> surveyor.inform(query, _ -> {
                    throw SqlState.QUERY_CANCELED.error("canceled");
                }))
                .hasMessage("canceled");
    }
}
