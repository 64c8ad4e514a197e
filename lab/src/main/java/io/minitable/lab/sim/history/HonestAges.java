package io.minitable.lab.sim.history;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * No age is understated, so a read past the staleness limit is always refused or marked. The truth needs no clock: an
 * answer is at least as old as the first acknowledged write that it lacks.
 */
final class HonestAges {
    /** Writes that share a microsecond take the next ones, and so run a little ahead of the clock. */
    private static final long SLACK_MICROS = 1_000;

    private HonestAges() {}

    static void check(Collection<KeyHistory> keys, List<WatermarkRead> reads) {
        NavigableMap<Long, Long> firstKnownFrom = new TreeMap<>(Map.of(Long.MAX_VALUE, Long.MAX_VALUE));
        keys.forEach(
                key -> key.kept().forEach(write -> firstKnownFrom.merge(write.timestamp, write.knownNanos, Math::min)));
        long firstNanos = Long.MAX_VALUE;
        for (Map.Entry<Long, Long> write : firstKnownFrom.descendingMap().entrySet()) {
            firstNanos = Math.min(firstNanos, write.getValue());
            write.setValue(firstNanos);
        }
        for (WatermarkRead read : reads) {
            long trueMicros = (read.interval().answeredNanos()
                            - firstKnownFrom.higherEntry(read.watermark()).getValue())
                    / 1_000;
            if (read.ageMicros().isPresent() && read.ageMicros().getAsLong() + SLACK_MICROS < trueMicros) {
                throw new BrokenPromise("the age was at least " + trueMicros + " microseconds, but " + read);
            }
        }
    }
}
