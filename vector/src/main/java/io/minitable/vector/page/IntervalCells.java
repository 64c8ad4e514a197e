package io.minitable.vector.page;

import io.minitable.types.batch.EngineInterval;
import io.minitable.types.value.Interval;
import java.nio.ByteBuffer;

/**
 * The cell of an interval: its length, as whole days and the microseconds left over, and then its months and days. So cells sort as
 * their intervals do, except that equal intervals such as a day and 24 hours have cells of their own, next to each other.
 */
final class IntervalCells {
    /** Equal intervals have this many bytes in common. */
    private static final int LENGTH_BYTES = Long.BYTES + Short.BYTES;

    /** Each half of the length has five bytes. The first eight bytes have so many bits of the second half. */
    private static final int LEADING_MICROS_BITS = 24;

    private IntervalCells() {}

    static byte[] of(Interval span) {
        long days = (long) span.months() * Interval.MONTH_DAYS
                + span.days()
                + Math.floorDiv(span.micros(), Interval.DAY_MICROS);
        long micros = Math.floorMod(span.micros(), Interval.DAY_MICROS);
        return ByteBuffer.allocate(LENGTH_BYTES + 2 * Integer.BYTES)
                .putLong(((days << LEADING_MICROS_BITS) | (micros >>> Short.SIZE)) ^ Long.MIN_VALUE)
                .putShort((short) micros)
                .putInt(span.months())
                .putInt(span.days())
                .array();
    }

    static EngineInterval read(byte[] cell) {
        ByteBuffer parts = ByteBuffer.wrap(cell);
        long leading = parts.getLong() ^ Long.MIN_VALUE;
        long micros = ((leading & ((1L << LEADING_MICROS_BITS) - 1)) << Short.SIZE) | parts.getChar();
        int months = parts.getInt();
        int days = parts.getInt();
        long clockDays = (leading >> LEADING_MICROS_BITS) - (long) months * Interval.MONTH_DAYS - days;
        return new EngineInterval(months, days, clockDays * Interval.DAY_MICROS + micros);
    }
}
