package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Aggregates of terms that cancel, on the source and on a whole sample. */
class CancellingAggregatesTest extends OnCrawlTables {
    @Test
    void anAverageOfLogarithmsIsRounded() {
        assertThat(tables.run("SELECT round(avg(ln(cost + 1.01) - ln(cost + 1)), 2) FROM docs", "100%", 2))
                .hasToString("[[0.00]]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "stddev(bytes / (cost + 1) - 1)",
                "stddev_pop(bytes / 1000.0 - 0.2)",
                "var_pop(bytes / (cost + 1) - 1)",
                "stddev(cost / 7 + 200 - 0.2)"
            })
    void aDifferenceHasASpread(String spread) {
        assertThat(tables.run("SELECT " + spread + " FROM docs", null, 2)).hasSize(1);
    }

    @Test
    void theLargestOfSuchAveragesIsRounded() {
        assertThat(tables.run(
                        "SELECT round(max(a), 1) FROM (SELECT avg(ln(cost + 1.01) - ln(cost + 1)) a FROM docs GROUP BY lang) g",
                        "100%",
                        2))
                .hasToString("[[0.0]]");
    }
}
