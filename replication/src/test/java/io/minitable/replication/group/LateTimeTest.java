package io.minitable.replication.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LateTimeTest {
    private final LateTime time = new LateTime(0);

    @Test
    void oneDelayThatIsOverFillsNothingHoweverLongAndHoweverOftenItIsTold() {
        for (int beat = 0; beat < 100; beat++) {
            assertThat(add(5_000, 10_000)).isFalse();
        }
    }

    @Test
    void aDelayThatGoesOnIsTooLongAtOneAndThreeQuarterLimits() {
        assertThat(add(51, 1_051)).isFalse();
        assertThat(add(85, 1_085)).isFalse();
        assertThat(add(90, 1_090)).isTrue();
    }

    @Test
    void threeLongStallsWithinSecondsAreTooMany() {
        assertThat(add(200, 1_000)).isFalse();
        assertThat(add(200, 2_000)).isFalse();
        assertThat(add(200, 3_000)).isTrue();
    }

    @Test
    void stallsThatAreFarApartNeverAddUp() {
        for (int stall = 1; stall < 100; stall++) {
            assertThat(add(200, 5_000L * stall)).isFalse();
        }
    }

    @Test
    void delaysWithinTheLimitNeverCount() {
        for (int millis = 0; millis < 10_000; millis += 10) {
            assertThat(add(50, millis)).isFalse();
        }
    }

    private boolean add(long delayMillis, long nowMillis) {
        TimeUnit unit = TimeUnit.MILLISECONDS;
        return time.add(unit.toNanos(delayMillis), unit.toNanos(50), unit.toNanos(nowMillis));
    }
}
