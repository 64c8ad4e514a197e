package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class KeptSampleTest {
    private static final int SEEDS = Integer.getInteger("minitable.history.seeds", 5);

    @Test
    void everyTimeIsWholeOrAbsentUnderRandomFaults() {
        Map<String, Double> counts = new HashMap<>();
        for (long seed = 0; seed < SEEDS; seed++) {
            try {
                Simulation.runWithHistory(seed, _ -> {})
                        .counts()
                        .forEach((name, count) -> counts.merge(name, count, Double::sum));
            } catch (AssertionError failure) {
                throw new AssertionError("seed " + seed + ": " + failure.getMessage(), failure);
            }
        }

        assertThat(counts)
                .containsKeys(
                        "simulation.history turns",
                        "simulation.history turns failed",
                        "simulation.history reads with gaps",
                        "simulation.history reads beside rows that do not count");
    }
}
