package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Rate;
import io.minitable.core.TableSchema;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The columns {@code plain} and {@code spiked} differ in one row, which no sample has. It has a NaN. */
class NonFiniteInputsTest extends OnNumbers {
    @BeforeAll
    static void loadReadings() {
        tables.create(
                "readings",
                TableSchema.of(
                        List.of(
                                Column.of("id", ColumnType.INTEGER),
                                Column.of("plain", ColumnType.DOUBLE),
                                Column.of("spiked", ColumnType.DOUBLE)),
                        "id"),
                true,
                IntStream.range(0, ROWS).mapToObj(id -> {
                    double value = 2 + id % 10 / 10.0;
                    return Arrays.asList(id, value, id == UNSAMPLED ? Double.NaN : value);
                }));
    }

    @ParameterizedTest
    @ValueSource(strings = {"avg(ln($))", "sum(sin($))", "stddev(atan($))", "sum(log($)) / count(*)", "avg(-abs($))"})
    void aBoundIsOpenAtAFixedRate(String figure) {
        assertThat(bounds(figure.replace("$", "plain"))).doesNotContainNull();
        assertThat(bounds(figure.replace("$", "spiked")).getLast())
                .as("the high bound, since NaN is above every number")
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"sum(1 / $)", "sum(exp(-$))", "avg(plain / $)", "avg(power(2, $))", "avg(ln($))"})
    void theAutomaticRateRefusesTheFigure(String figure) {
        var automatic = new LocalAutomaticRate(tables, List.of(Rate.parse("10%")));
        String sql = "SELECT " + figure + " FROM readings";
        assertThat(tables.retryingSums(() -> first(sql.replace("$", "spiked"), null)))
                .isNaN();
        assertThatThrownBy(() -> automatic.answer(sql.replace("$", "spiked")).close())
                .hasMessageContaining("the error has no bound");
    }

    @ParameterizedTest
    @ValueSource(strings = {"avg(($ > 2.5)::int)", "sum(CASE WHEN $ < 2.5 THEN plain END)", "sum(least($, 3))"})
    void aValueThatIsOnlyComparedOpensNothing(String figure) {
        assertThat(bounds(figure.replace("$", "spiked"))).doesNotContainNull();
    }

    /** Sensor 0 gives only NaN, in more rows than a tail holds. Each of the 20 others does so once. */
    @Test
    void aTailThatLacksSomeNaNsVouchesForNoGroup() {
        tables.create(
                "sensors",
                TableSchema.of(
                        List.of(
                                Column.of("id", ColumnType.INTEGER),
                                Column.of("sensor", ColumnType.INTEGER),
                                Column.of("level", ColumnType.DOUBLE)),
                        "id"),
                true,
                IntStream.range(0, 30_000)
                        .mapToObj(id -> Arrays.asList(
                                id,
                                id < 20_000 ? 1 + id % 20 : 0,
                                id < 20 || id >= 20_000 ? Double.NaN : 1.0 + id % 7)));
        String sql = "SELECT minitable_high(avg(level)) FROM sensors WHERE sensor > 0 AND %s GROUP BY sensor";

        assertThat(tables.run(sql.formatted("level > 0"), "10%", 2))
                .hasSize(20)
                .allMatch(row -> !(row.getFirst() instanceof Double high && Double.isFinite(high)));
        assertThat(tables.run(sql.formatted("level <> 'NaN'"), "10%", 2))
                .hasSize(20)
                .allMatch(row -> row.getFirst() instanceof Double high && Double.isFinite(high));
    }

    private static List<@Nullable Object> bounds(String figure) {
        return tables.run("SELECT minitable_low(%1$s), minitable_high(%1$s) FROM readings".formatted(figure), "10%", 2)
                .getFirst();
    }
}
