package io.minitable.gateway.statement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SendWindowsTest {
    private static final long MEGABYTE = 1 << 20;

    private long nanos;
    private final SendWindows windows = new SendWindows(() -> nanos, 1_000 * MEGABYTE);
    private final List<SendWindows.Place> crowd = Stream.generate(() -> windows.request(1, "loader", MEGABYTE))
            .limit(400)
            .toList();

    private long begun() {
        return crowd.stream().takeWhile(SendWindows.Place::hasBegun).count();
    }

    @Test
    void aSlowTableTakesItsCrowdInOrderAFewAtATimeAndHoldsUpNoOther() {
        for (int ended = 0; ended < 100; ended++) {
            assertThat(begun()).isEqualTo(16 + ended);
            nanos += Duration.ofSeconds(1).toNanos();
            crowd.get(ended).wrote(MEGABYTE);
            crowd.get(ended).close();
        }

        assertThat(windows.request(2, "loader", MEGABYTE).hasBegun()).isTrue();
    }

    @Test
    void oneUsersWritesToADeadTabletLeaveHalfOfTheMemoryAndHoldUpNobodyElse() {
        List<SendWindows.Place> more = Stream.generate(() -> windows.request(1, "loader", MEGABYTE))
                .limit(600)
                .toList();
        for (int round = 0; round < 40; round++) {
            nanos += Duration.ofSeconds(20).toNanos();
            more.getLast().close();
        }

        assertThat(begun() + more.stream().filter(SendWindows.Place::hasBegun).count())
                .isEqualTo(500);
        assertThat(windows.request(1, "other", MEGABYTE).hasBegun()).isTrue();
        assertThat(windows.request(2, "loader", MEGABYTE).hasBegun()).isTrue();
    }

    @Test
    void aStatementWaitsInLineForAsLongAsTheTableTakesRows() {
        long startNanos = nanos;
        for (int second = 0; second < 200; second++) {
            nanos += Duration.ofSeconds(1).toNanos();
            crowd.getFirst().wrote(1);
        }
        assertThat(crowd.getLast().hasWaitedInVain(startNanos)).isFalse();

        nanos += Duration.ofSeconds(91).toNanos();
        assertThat(crowd.getLast().hasWaitedInVain(startNanos)).isTrue();
    }

    @Test
    void aFastTableSoonTakesAll() {
        crowd.forEach(place -> place.wrote(MEGABYTE));

        assertThat(begun()).isEqualTo(400);
    }

    @Test
    void statementsThatGetNoAnswerLeaveTheirRoom() {
        nanos += Duration.ofSeconds(20).toNanos();
        crowd.getLast().close();

        assertThat(begun()).isEqualTo(32);

        crowd.get(16).wrote(MEGABYTE);
        crowd.get(16).close();
        assertThat(begun()).isEqualTo(33);
    }
}
