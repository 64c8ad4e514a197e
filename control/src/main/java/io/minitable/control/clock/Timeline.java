package io.minitable.control.clock;

import io.minitable.protocol.ClockReading;
import io.minitable.protocol.ClockState;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * The cluster's time during one leader's epoch: a start, plus the leader's monotonic clock.
 *
 * @param run random, and new whenever the clock starts again, as old copies of the controllers repeat epochs
 * @param unbrokenSinceMicros the ages of earlier timestamps are unknown
 */
public record Timeline(long run, long epoch, long startNanos, long startMicros, long unbrokenSinceMicros) {
    /**
     * How far ahead the ceiling is set. Timestamps follow real time for about this long without controllers, and a
     * restart that takes less leaves the clock ahead of the date by the difference.
     */
    public static final long HEADROOM_MICROS = 3_000_000;

    /** Dates that are this close count as the same. */
    public static final long AGREEMENT_MICROS = 1_000_000;

    /** Room for the writes that a tablet takes until it hears of a leap. */
    private static final long LEAP_MARGIN_MICROS = 100_000;

    /** Writes go on at the ceiling, each a microsecond after the last. A clock that starts again leaves them this much room. */
    private static final long OVERRUN_MICROS = 1_000_000;

    /**
     * What one controller said about the time, in answer to a question that was asked at {@code askedNanos}.
     *
     * @param upperBound its upper bound on the cluster's time, if it has a clock
     */
    public record Witness(long askedNanos, Optional<ClockReading> upperBound, long wallClockMicros) {}

    /**
     * Carries on from a witness that followed the last epoch, if there is one. Nothing is then lost but its error. One whose
     * bound is below the time at which the ceiling was set has been suspended, and does not count.
     */
    public static Optional<Timeline> continued(ClockState last, List<Witness> witnesses, long nowNanos) {
        return witnesses.stream()
                .flatMap(witness -> witness.upperBound().stream()
                        .filter(bound -> bound.getRun() == last.getRun() && bound.getEpoch() == last.getEpoch())
                        .map(bound -> bound.getNowMicros() + ClockEstimate.atMost(nowNanos - witness.askedNanos())))
                .filter(start -> start >= last.getCeilingMicros() - HEADROOM_MICROS)
                .min(Long::compare)
                .map(start -> new Timeline(
                        last.getRun(), last.getEpoch() + 1, nowNanos, start, last.getUnbrokenSinceMicros()));
    }

    /**
     * Starts again when nobody knows how much time has passed: above all that was given out, and at the witnesses'
     * median date if there is one and it is later. Of two dates it takes the earlier, as a step forward can never be taken back.
     */
    public static Timeline afterBreak(ClockState last, List<Witness> witnesses, long nowNanos, long runId) {
        List<Long> dates = witnesses.stream()
                .map(witness -> witness.wallClockMicros() + (nowNanos - witness.askedNanos()) / 1_000)
                .sorted()
                .toList();
        long date = dates.isEmpty() ? 0 : dates.get((dates.size() - 1) / 2);
        long start = Math.max(last.getCeilingMicros() + OVERRUN_MICROS, date);
        return new Timeline(runId, last.getEpoch() + 1, nowNanos, start, start);
    }

    /** The earliest date of a majority of the controllers whose dates are close together. */
    public static OptionalLong agreedDate(List<Witness> witnesses, int controllers) {
        long[] dates =
                witnesses.stream().mapToLong(Witness::wallClockMicros).sorted().toArray();
        int others = controllers / 2;
        return IntStream.range(0, dates.length - others)
                .filter(first -> dates[first + others] - dates[first] <= AGREEMENT_MICROS)
                .mapToLong(first -> dates[first])
                .max();
    }

    /** The same time, with the ages of timestamps below this one unknown. */
    public Timeline brokenAt(long timestamp) {
        return new Timeline(run, epoch, startNanos, startMicros, Math.max(unbrokenSinceMicros, timestamp));
    }

    public Timeline inEpochAfter(long earlier) {
        return new Timeline(run, earlier + 1, startNanos, startMicros, unbrokenSinceMicros);
    }

    /** The next epoch, with its break moved above a timestamp that was given out before this one's. */
    public Timeline leapOver(long timestamp, long nowNanos) {
        long since = timestamp + LEAP_MARGIN_MICROS;
        return new Timeline(run, epoch + 1, nowNanos, Math.max(since, nowMicros(nowNanos) + 1), since);
    }

    /** Whether a node's reading is of a clock that this one does not follow from, and could be mistaken for. */
    public boolean hasForgotten(ClockReading followed, long ceilingMicros) {
        return followed.getRun() == run
                ? followed.getEpoch() > epoch || followed.getCeilingMicros() > ceilingMicros
                : followed.getEpoch() >= epoch || followed.getCeilingMicros() >= unbrokenSinceMicros;
    }

    /** Whether a node that kept running has carried this clock further, since a controller's machine stood still. */
    public boolean hasLostTimeOn(ClockReading followed, long nowNanos) {
        return followed.getRun() == run && followed.getNowMicros() - nowMicros(nowNanos) > Suspensions.TOLERANCE_MICROS;
    }

    public long nowMicros(long nowNanos) {
        return startMicros + (nowNanos - startNanos) / 1_000;
    }

    /** What has to be committed before this timeline's time is given out. */
    public ClockState state(long nowNanos) {
        return ClockState.newBuilder()
                .setRun(run)
                .setEpoch(epoch)
                .setCeilingMicros(nowMicros(nowNanos) + HEADROOM_MICROS)
                .setUnbrokenSinceMicros(unbrokenSinceMicros)
                .build();
    }

    /** The time may be past the ceiling, for a leader that was paused or is cut off. Nodes then stop at the ceiling. */
    public ClockReading read(long nowNanos, long ceilingMicros) {
        return ClockReading.newBuilder()
                .setRun(run)
                .setEpoch(epoch)
                .setNowMicros(nowMicros(nowNanos))
                .setCeilingMicros(ceilingMicros)
                .setUnbrokenSinceMicros(unbrokenSinceMicros)
                .build();
    }
}
