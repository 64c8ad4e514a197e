package io.minitable.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class StabilityTest {
    private static final Summary WHOLE = new Summary(Map.of(1L, List.of(5.0)));

    @Test
    void halvesThatAgreeWithTheWholePass() {
        assertThat(judge(WHOLE)).isEmpty();
    }

    @Test
    void halvesThatCannotBeComparedWithTheWholeFail() {
        assertThat(judge(new Summary(Map.of(2L, List.of(5.0))))).contains(Refusal.DRIFT);
        assertThat(judge(new Summary(Map.of(1L, List.of(Double.NaN))))).contains(Refusal.DRIFT);
    }

    private static Optional<Refusal> judge(Summary half) {
        return new Stability(WHOLE, 0, 1).judge(WHOLE, List.of(half, half), () -> List.of(half, half, half, half));
    }
}
