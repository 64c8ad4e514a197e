package io.minitable.query.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SlownessTest {
    private static final long TYPICAL = Duration.ofMillis(20).toNanos();
    private static final double TOLERATED = 1.25;

    private long now;
    private final Slowness slowness = new Slowness(() -> now);

    private void answer(long server, int count, double times) {
        for (int i = 0; i < count; i++) {
            slowness.note(server, (long) (times * TYPICAL), TYPICAL);
        }
    }

    @Test
    void aSlowServerLosesItsRequestsAndIsTriedAgainLater() {
        answer(1, 50, 3);
        answer(2, 50, 1);
        assertThat(slowness.shareToKeep(1, 2, TOLERATED)).isLessThan(0.1);
        assertThat(slowness.shareToKeep(2, 1, TOLERATED)).isOne();
        now += Duration.ofSeconds(30).toNanos();
        assertThat(slowness.shareToKeep(1, 2, TOLERATED)).isOne();
    }

    @Test
    void neitherOneLongPauseNorALargeShardMovesAnything() {
        answer(1, 1, 500);
        assertThat(slowness.shareToKeep(1, 2, TOLERATED)).isOne();
        answer(1, 100, 4);
        answer(2, 100, 4);
        assertThat(slowness.shareToKeep(1, 2, TOLERATED)).isOne();
    }
}
