package io.minitable.duckdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.MinitableException;
import io.minitable.sql.function.JavaFunction;
import io.minitable.types.batch.RowBatches;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeptPlansTest {
    private Engine engine;

    @BeforeEach
    void open(@TempDir Path directory) {
        engine = Engine.open(directory, 64 << 20, 2);
    }

    @AfterEach
    void close() {
        engine.close();
    }

    private static LoneRow row(Integer value) {
        return LoneRow.of(RowBatches.of(List.of("INTEGER"), List.<Object[]>of(new Object[] {value})))
                .orElseThrow();
    }

    private static String sql(String expression) {
        return "SELECT " + expression + " FROM " + row(0).relation() + " AS t(n)";
    }

    private Object compute(String expression, Integer value) {
        try (var plan = engine.plans().borrow(sql(expression))) {
            return RowBatches.values(plan.run(row(value))).getFirst()[0];
        }
    }

    @Test
    void onePlanServesEachRowInTurn() {
        assertThat(compute("n + 1", 1)).isEqualTo(2);
        assertThat(compute("n + 1", null)).isNull();
        assertThat(compute("n + 2", 1)).isEqualTo(3);
        assertThat(compute("n + 1", 7)).isEqualTo(8);
        assertThat(engine.plans().keptSql()).containsExactly(sql("n + 2"), sql("n + 1"));
    }

    @Test
    void volatileFunctionsAreComputedEachTime() {
        for (String expression : List.of("random() + n", "gen_random_uuid()", JavaFunction.CLOCK.sql())) {
            assertThat(compute(expression, 1)).isNotEqualTo(compute(expression, 1));
        }
    }

    @Test
    void aFailureKeepsItsCauseAndSparesTheNextRun() {
        assertThat(compute("6 / n", 2)).isEqualTo(3);
        assertThatThrownBy(() -> compute("6 / n", 0)).hasMessageContaining("division by zero");
        assertThat(compute("6 / n", 3)).isEqualTo(2);
    }

    @Test
    void aCancelReachesOnlyItsOwnRun() {
        var cancelledInTime = engine.plans().borrow(sql("n"));
        cancelledInTime.cancel();
        assertThatThrownBy(() -> cancelledInTime.run(row(1)))
                .isInstanceOf(MinitableException.class)
                .hasMessageContaining("canceling");
        cancelledInTime.close();

        try (var cancelledAfterItsRun = engine.plans().borrow(sql("n"))) {
            assertThat(RowBatches.values(cancelledAfterItsRun.run(row(2)))).hasSize(1);
            cancelledAfterItsRun.cancel();
        }

        var cancelledOnceClosed = engine.plans().borrow(sql("n"));
        assertThat(RowBatches.values(cancelledOnceClosed.run(row(3)))).hasSize(1);
        cancelledOnceClosed.close();
        cancelledOnceClosed.cancel();

        assertThat(compute("n", 4)).isEqualTo(4);
    }

    @Test
    void callersOfOneQueryDoNotShareAPlan() {
        compute("n", 0);
        try (var one = engine.plans().borrow(sql("n"));
                var other = engine.plans().borrow(sql("n"))) {
            one.cancel();
            assertThat(RowBatches.values(other.run(row(5))).getFirst()).containsExactly(5);
        }
    }

    @Test
    void onlyTheLatestShortQueriesAreKept() {
        IntStream.range(0, KeptPlans.MAX_PLANS + 10).forEach(i -> compute("n + " + i, 0));
        compute("'" + "x".repeat(10_000) + "'", 0);

        assertThat(engine.plans().keptSql())
                .isEqualTo(IntStream.range(10, KeptPlans.MAX_PLANS + 10)
                        .mapToObj(i -> sql("n + " + i))
                        .toList());
    }
}
