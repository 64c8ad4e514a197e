package io.minitable.replication.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LateShareTest {
    private static final long TICK_NANOS = nanos(50);

    private final LateShare share = new LateShare(TICK_NANOS, 0);

    @Test
    void oneDelayThatIsOverIsUnderAHalfHoweverLongAndHoweverOftenItIsTold() {
        for (int beat = 0; beat < 100; beat++) {
            assertThat(add(5_000, 10_000)).isLessThan(0.5);
        }
    }

    @Test
    void aDelayThatGoesOnPassesAHalfAfterNinetyMilliseconds() {
        assertThat(add(50, 1_050)).isLessThan(0.5);
        assertThat(add(85, 1_085)).isLessThan(0.5);
        assertThat(add(95, 1_095)).isGreaterThan(0.5);
    }

    @Test
    void soDoShortStopsInARow() {
        assertThat(add(40, 1_040)).isLessThan(0.5);
        assertThat(add(40, 1_083)).isLessThan(0.5);
        assertThat(add(40, 1_126)).isGreaterThan(0.5);
    }

    @Test
    void stallsThatAreFarApartNeverAddUp() {
        for (int stall = 1; stall < 100; stall++) {
            assertThat(add(200, 1_000L * stall)).isLessThan(0.5);
        }
    }

    @Test
    void steadyShortDelaysCountForLittle() {
        for (int millis = 0; millis < 10_000; millis += 5) {
            add(10, millis);
        }

        assertThat(share.at(nanos(10_000))).isCloseTo(0.06, within(0.005));
    }

    private double add(long delayMillis, long nowMillis) {
        share.add(nanos(delayMillis), TICK_NANOS, nanos(nowMillis));
        return share.at(nanos(nowMillis));
    }

    private static long nanos(long millis) {
        return TimeUnit.MILLISECONDS.toNanos(millis);
    }
}
