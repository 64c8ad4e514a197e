package io.minitable.tablet.replica;

import io.minitable.core.Micros;
import io.minitable.tablet.state.CommitPart;

/** The time that a leader leaves its forwarder for a part with many captured rows, so that those do not hold the watermark. */
final class PartTimes {
    /** A part with more captured bytes has them sent ahead of its timestamp. */
    private static final long LARGE_BYTES = 64 << 10;

    private static final long SENT_BYTES_A_MICRO = 10;
    private static final long MICROS_A_ROW = 20;
    private static final long MAX_SENDING_MICROS = 10 * Micros.PER_SECOND;
    private static final long CROSSING_MICROS = 150_000;

    private PartTimes() {}

    /** What is added to the lead of its hold. */
    static long sendingMicros(CommitPart part) {
        return Math.min(
                MAX_SENDING_MICROS, part.capturedBytes() / SENT_BYTES_A_MICRO + part.capturedSize() * MICROS_A_ROW);
    }

    /** How long after its timestamp its drain begins. Until then, the feeds that have its rows cross that timestamp. */
    static long drainDelayMicros(CommitPart part) {
        return goesAhead(part) ? CROSSING_MICROS : 0;
    }

    static boolean goesAhead(CommitPart part) {
        return part.capturedBytes() > LARGE_BYTES && !part.isDraining();
    }
}
