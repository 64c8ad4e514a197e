package io.minitable.gateway.statement;

import static io.minitable.gateway.statement.PanelStatistics.hashWithoutConstants;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PanelStatisticsTest {
    private static final String PANEL = "SELECT avg(p50) FROM t WHERE lang IN ('en', 'de') AND ms > 1.5";

    @Test
    void textsThatDifferOnlyInTheirConstantsAreOnePanel() {
        assertThat(hashWithoutConstants("SELECT avg(p50)\n FROM t WHERE lang IN ('it''s') AND ms > 2000"))
                .isEqualTo(hashWithoutConstants(PANEL));
    }

    @Test
    void anotherNameOrOperatorIsAnotherPanel() {
        assertThat(hashWithoutConstants(PANEL))
                .isNotEqualTo(hashWithoutConstants(PANEL.replace("p50", "p90")))
                .isNotEqualTo(hashWithoutConstants(PANEL.replace(">", "<")));
    }
}
