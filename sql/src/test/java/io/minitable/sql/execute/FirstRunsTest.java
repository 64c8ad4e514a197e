package io.minitable.sql.execute;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.testing.KnownBug;
import org.junit.jupiter.api.Test;

/** {@link LocalTables} runs a query once, so it fails where a gateway would run it again with exact digits. */
class FirstRunsTest extends OnCrawlTables {
    @Test
    void doublesRoundAnAverageOfLogarithmsThatIsFarFromABoundary() {
        assertThat(tables.run("SELECT round(avg(ln(cost + 1.01) - ln(cost + 1)), 2) FROM docs", "100%", 2))
                .hasToString("[[0.00]]");
    }

    @Test
    @KnownBug(
            value = "past max, two cancelled digits cost an exact logarithm in every row, however far the boundary is",
            failsWith = "has lost its digits")
    void doublesRoundTheLargestOfSuchAverages() {
        assertThat(tables.run(
                        "SELECT round(max(a), 1) FROM (SELECT avg(ln(cost + 1.01) - ln(cost + 1)) a FROM docs GROUP BY lang) g",
                        "100%",
                        2))
                .hasToString("[[0.0]]");
    }
}
