package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import io.minitable.core.Rate;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** What {@code auto} does with a panel that only the source can answer, while that is too slow. The clock moves only as it scans. */
class SlowSourceTest extends OnNumbers {
    private static final Duration LIMIT = ReadSettings.DEFAULTS.maxStaleness();

    static final List<String> PANELS = List.of(
            "SELECT count(*) FROM numbers WHERE copy % 1000 = 7",
            "SELECT id FROM numbers WHERE copy % 1000 = 7 LIMIT 500");

    private final Panels panels = new Panels(1 << 20, new Ticker() {
        @Override
        public long read() {
            return LIMIT.multipliedBy(slowScans).toNanos();
        }
    });

    private int slowScans;

    private void assertRefusedAsSlow(String panel) {
        var automatic = new LocalAutomaticRate(tables, List.of(Rate.parse("10%")), panels, () -> {
            slowScans++;
            throw new Freshness.Outlasted(LIMIT.toMillis(), LIMIT);
        });
        assertThatThrownBy(() -> automatic.answer(panel).close())
                .hasMessageStartingWith("the source has not answered within minitable.max_staleness");
    }

    @ParameterizedTest
    @FieldSource("PANELS")
    void oneSlowReadRefusesNoOther(String panel) {
        assertRefusedAsSlow(panel);

        var automatic = new LocalAutomaticRate(
                tables,
                List.of(Rate.parse("10%")),
                panels,
                () -> tables.open(tables.bind(panel), ReadSettings.DEFAULTS));
        try (Answer answer = automatic.answer(panel)) {
            assertThat(tables.rowsOf(answer)).containsExactlyInAnyOrderElementsOf(tables.run(panel, null, 1));
        }
    }

    @ParameterizedTest
    @FieldSource("PANELS")
    void aSourceThatStaysSlowIsNotScannedAtEachRefresh(String panel) {
        for (int refresh = 0; refresh < 6; refresh++) {
            assertRefusedAsSlow(panel);
        }
        assertThat(slowScans).isEqualTo(2);
    }
}
