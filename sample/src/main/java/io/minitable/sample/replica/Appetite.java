package io.minitable.sample.replica;

import io.minitable.protocol.Delivery;
import io.minitable.protocol.FrontierReportReply;
import io.minitable.rpc.Loop;
import java.time.Duration;
import java.util.Set;

/**
 * How often this server would like to hear from its feeders. An answer is on average half that interval older than it could be. So while
 * analysts read a table, the server offers the shortest interval that it and the keeper can afford.
 *
 * <p>Work is counted and not timed, so that a hiccup changes nothing. Six feeders of 100 tablets cost 0.2 ms a tick, and may send every
 * millisecond. 150 feeders of 6,000 tablets cost 4 ms, and may send every 20.
 */
final class Appetite {
    private static final Duration WINDOW = Duration.ofSeconds(1);
    private static final double MESSAGE_MICROS = 20;
    private static final double SEGMENT_MICROS = 5;
    private static final double STEP_MICROS = 0.3;
    private static final double POSITION_MICROS = 0.1;

    /** Quick ticks may take the loop's time divided by this. */
    private static final int LOOP_SHARES = 5;

    private Set<Long> readTableIds = Set.of();
    private long keepersIntervalMicros;
    private long ownIntervalMicros;

    /** Each message's cost, times the share of the window that it stands for. Over a window that adds up to the cost of one tick. */
    private double tickCostMicros;

    Appetite(Loop loop) {
        loop.every(WINDOW, () -> {
            ownIntervalMicros = (long) (LOOP_SHARES * tickCostMicros);
            tickCostMicros = 0;
        });
    }

    void follow(FrontierReportReply keeper) {
        readTableIds = Set.copyOf(keeper.getReadTableIdsList());
        keepersIntervalMicros = keeper.getOfferedIntervalMicros();
    }

    boolean isRead(long tableId) {
        return readTableIds.contains(tableId);
    }

    void count(Delivery live, int listedPositions) {
        double micros = MESSAGE_MICROS
                + SEGMENT_MICROS * live.getSegmentsCount()
                + STEP_MICROS * live.getIdle().getStepsCount()
                + POSITION_MICROS * listedPositions;
        tickCostMicros += micros * (double) live.getIntervalMicros() * 1_000 / (double) WINDOW.toNanos();
    }

    /** For the feeders of a table that {@link #isRead}. */
    long intervalMicros() {
        return Math.max(keepersIntervalMicros, ownIntervalMicros);
    }
}
