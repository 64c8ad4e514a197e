package io.minitable.gateway.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.gateway.history.HistoryDate.Reading;
import io.minitable.rpc.cluster.ClusterClock;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HistoryDateTest {
    private static final long DAY = TimeUnit.DAYS.toMicros(1);

    private long trueMicros = 20_000 * DAY;
    private long clockAhead;
    private long measuredBehind;
    private long wallAhead;

    private final ClusterClock clock = new ClusterClock() {
        @Override
        public Bounds bounds() {
            return new Bounds(1, lowerBoundMicros(), lowerBoundMicros(), upperBoundMicros());
        }

        @Override
        public long lowerBoundMicros() {
            return trueMicros + clockAhead;
        }

        @Override
        public long upperBoundMicros() {
            return lowerBoundMicros();
        }

        @Override
        public long measuredDateMicros() {
            return trueMicros - measuredBehind;
        }

        @Override
        public OptionalLong maxAgeMicros(long timestamp) {
            return OptionalLong.empty();
        }

        @Override
        public OptionalLong maxAgeMicros(long era, long timestamp) {
            return OptionalLong.empty();
        }
    };

    private final HistoryDate date = new HistoryDate(clock, () -> trueMicros + wallAhead, () -> trueMicros * 1_000);

    @Test
    void thisMachinesDateCountsForNothingWhileTheClockIsMeasured() {
        for (long error : new long[] {0, DAY, -DAY}) {
            wallAhead = error;
            assertThat(date.read()).isEqualTo(new Reading(trueMicros, true, false));
        }
    }

    @Test
    void aStopOfEveryNodeSetsNoDateBack() {
        measuredBehind = 2 * DAY;
        assertThat(date.read()).isEqualTo(new Reading(trueMicros, true, false));

        clockAhead = 5 * DAY;
        assertThat(date.read()).isEqualTo(new Reading(trueMicros, false, false));
    }

    @Test
    void aShortLeapOfEveryDateLabelsNoTime() {
        wallAhead = 2 * DAY;
        clockAhead = 2 * DAY;
        assertThat(date.read()).isEqualTo(new Reading(trueMicros, false, true));
        trueMicros += TimeUnit.SECONDS.toMicros(30);
        assertThat(date.read().isDoubted()).isTrue();

        wallAhead = 0;
        assertThat(date.read()).isEqualTo(new Reading(trueMicros, false, false));
    }

    @Test
    void oneThatLastsIsTakenForASleep() {
        wallAhead = DAY;
        clockAhead = DAY;
        assertThat(date.read().isDoubted()).isTrue();

        trueMicros += TimeUnit.SECONDS.toMicros(61);
        assertThat(date.read()).isEqualTo(new Reading(trueMicros + DAY, true, false));
    }
}
