package io.minitable.vector.scan;

import io.minitable.core.Micros;
import io.minitable.types.time.ZoneFunction;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.Arrays;
import java.util.stream.LongStream;

/** What one thread has listed of a region's offsets, to turn instants into local times or back. A repeated local time is the later instant. */
final class ZoneOffsets {
    /** No offset is larger. */
    static final long MARGIN_MICROS = Duration.ofDays(2).toNanos() / 1000;

    private static final long MAX_SPAN_MICROS = Duration.ofDays(200 * 366).toNanos() / 1000;
    private static final int FEW_TRANSITIONS = 6;

    private final ZoneId zone;
    private final boolean toLocal;

    /** From {@link #from} to {@link #to}, a value that has reached n of these moves by the nth of {@link #shifts}. */
    private long[] transitions = {};

    private long[] shifts = {};
    private long from = Long.MAX_VALUE;
    private long to = Long.MIN_VALUE;

    ZoneOffsets(ZoneId zone, boolean toLocal) {
        this.zone = zone;
        this.toLocal = toLocal;
    }

    /** Moves all of a vector's times. Mostly they have one offset. */
    Vector shift(Vector vector) {
        long[] values = vector.values;
        if (!vector.liesWithin(from, to) && !cover(Math.min(from, vector.min), Math.max(to, vector.max))) {
            ZoneFunction function = toLocal ? ZoneFunction.TO_LOCAL : ZoneFunction.TO_INSTANT;
            for (int i = 0; i < vector.count; i++) {
                values[i] = vector.isNull(i) ? 0 : function.apply(values[i], zone);
            }
            return vector.unbounded();
        }
        if (reached(vector.min) != reached(vector.max)) {
            vector.tighten();
        }
        if (reached(vector.min) == reached(vector.max)) {
            long shift = shifts[reached(vector.min)];
            for (int i = 0, count = vector.count; i < count; i++) {
                values[i] += shift;
            }
            return vector.bounded(vector.min + shift, vector.max + shift);
        }
        for (int i = 0; i < vector.count; i++) {
            values[i] += shifts[reached(values[i])];
        }
        return vector.bounded(vector.min - MARGIN_MICROS, vector.max + MARGIN_MICROS);
    }

    private int reached(long value) {
        if (transitions.length > FEW_TRANSITIONS) {
            return Math.abs(Arrays.binarySearch(transitions, value) + 1);
        }
        long reached = 0;
        for (long transition : transitions) {
            reached += (transition - 1 - value) >>> 63;
        }
        return (int) reached;
    }

    /** Lists the transitions between two values, unless they are far apart. */
    private boolean cover(long low, long high) {
        if (low < -MAX_SPAN_MICROS || high > MAX_SPAN_MICROS) {
            return false;
        }
        ZoneRules rules = zone.getRules();
        Instant start = Micros.toInstant(low - 2 * MARGIN_MICROS);
        Instant end = Micros.toInstant(high + 2 * MARGIN_MICROS);
        LongStream.Builder starts = LongStream.builder();
        LongStream.Builder offsets = LongStream.builder().add(micros(rules.getOffset(start)));
        for (ZoneOffsetTransition next = rules.nextTransition(start);
                next != null && next.getInstant().isBefore(end);
                next = rules.nextTransition(next.getInstant())) {
            starts.add(Micros.of(next.getInstant()) + (toLocal ? 0 : micros(next.getOffsetAfter())));
            offsets.add(micros(next.getOffsetAfter()));
        }
        transitions = starts.build().toArray();
        shifts = offsets.build().map(offset -> toLocal ? offset : -offset).toArray();
        from = low - MARGIN_MICROS;
        to = high + MARGIN_MICROS;
        return true;
    }

    private static long micros(ZoneOffset offset) {
        return offset.getTotalSeconds() * Micros.PER_SECOND;
    }
}
