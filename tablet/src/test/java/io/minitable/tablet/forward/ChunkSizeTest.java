package io.minitable.tablet.forward;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChunkSizeTest {
    private static final int MAX_BYTES = 2 << 20;

    @ParameterizedTest
    @ValueSource(ints = {40_000, 400_000, 100_000_000})
    void noChunkTakesLongAndAFastLinkGetsTheLargest(int bytesPerSecond) {
        ChunkSize size = new ChunkSize(MAX_BYTES);

        for (int chunk = 0; chunk < 20; chunk++) {
            Duration time = Duration.ofMillis(1_000L * size.bytes() / bytesPerSecond);
            assertThat(time).isLessThan(Duration.ofSeconds(4));
            size.observe(size.bytes(), time);
        }

        assertThat(size.bytes()).isBetween(Math.min(MAX_BYTES, bytesPerSecond / 2), MAX_BYTES);
    }
}
