package io.minitable.lab.panel;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PanelBenchmarkTest {
    /** Its one session uses enough of the CPU to count as long. The benchmark throws if two ways of answering differ. */
    @Test
    @Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void itEndsThoughItsScansAreHandedToTheBackground() throws IOException {
        var benchmark = new PanelBenchmark();
        benchmark.rows = 200_000;
        benchmark.minutes = 1;
        benchmark.seed = 1;

        assertThat(benchmark.call()).isZero();
    }
}
