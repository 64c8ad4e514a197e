package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Rate;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which sample a panel of a new family tries first under {@code best}. Either would do for a wide panel, and only the larger for a narrow one. */
class FirstRateTest extends OnNumbers {
    private static final int WIDE = ROWS;
    private static final int NARROW = ROWS / 5;

    private final LocalAutomaticRate automatic =
            new LocalAutomaticRate(tables, List.of(Rate.parse("10%"), Rate.parse("50%")));

    private boolean isBest = true;

    private double rateOf(int family, int rows) {
        String sql = "SELECT minitable_rate(), count(*)%s FROM numbers WHERE copy < %d"
                .formatted(", 0".repeat(family), rows);
        try (Answer answer = automatic.answer(sql, isBest)) {
            return (Double) requireNonNull(tables.rowsOf(answer).getFirst().getFirst());
        }
    }

    @Test
    void aSampleThatHardlyAnyPanelCouldUseIsSkippedOnceAndTheRefreshStepsDown() {
        for (int family = 0; family < 16; family++) {
            assertThat(rateOf(family, family == 7 ? WIDE : NARROW)).isEqualTo(family == 7 ? 0.1 : 0.5);
        }
        assertThat(rateOf(16, WIDE)).isEqualTo(0.5);
        assertThat(rateOf(16, WIDE)).isEqualTo(0.1);
    }

    @Test
    void autoSkipsNone() {
        isBest = false;
        for (int family = 0; family < 16; family++) {
            assertThat(rateOf(family, NARROW)).isEqualTo(0.5);
        }
        assertThat(rateOf(16, WIDE)).isEqualTo(0.1);
    }

    @Test
    void aSampleThatAQuarterOfThePanelsCanUseIsAlwaysTried() {
        for (int family = 0; family < 40; family++) {
            assertThat(rateOf(family, family % 4 == 0 ? WIDE : NARROW)).isEqualTo(family % 4 == 0 ? 0.1 : 0.5);
        }
    }
}
