package io.minitable.vector.simd;

import static io.minitable.vector.simd.Species.BYTES;
import static io.minitable.vector.simd.Species.INTS;
import static io.minitable.vector.simd.Species.LONGS;
import static jdk.incubator.vector.VectorOperators.ULE;

import io.minitable.vector.block.Bytes;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;

/** Tests 64 values for {@code value - low <= span}, unsigned, and gives a bit for each. */
public final class Ranges {
    /** With only two lanes, turning a comparison into bits is slower than a plain loop. */
    private static final boolean MASKS_OF_LONGS = LONGS.length() >= 4;

    private Ranges() {}

    /** Of values of 1, 2, 4 or 8 bytes, which lie from an offset on. */
    public static long ofStored(byte[] stored, int offset, int width, long low, long span) {
        return switch (width) {
            case 1 -> bytes(stored, offset, (byte) low, (byte) span);
            case 2 -> shorts(stored, offset, (short) low, (short) span);
            case 4 -> ints(stored, offset, (int) low, (int) span);
            default -> MASKS_OF_LONGS ? longs(stored, offset, low, span) : eachLong(stored, offset, low, span);
        };
    }

    private static long bytes(byte[] stored, int offset, byte low, byte span) {
        long found = 0;
        for (int at = 0; at < Long.SIZE; at += BYTES.length()) {
            found |= ByteVector.fromArray(BYTES, stored, offset + at)
                            .sub(low)
                            .compare(ULE, span)
                            .toLong()
                    << at;
        }
        return found;
    }

    private static long shorts(byte[] stored, int offset, short low, short span) {
        long found = 0;
        for (int at = 0; at < Long.SIZE; at += BYTES.length() / Short.BYTES) {
            ShortVector values = ByteVector.fromArray(BYTES, stored, offset + at * Short.BYTES)
                    .reinterpretAsShorts();
            found |= values.sub(low).compare(ULE, span).toLong() << at;
        }
        return found;
    }

    private static long ints(byte[] stored, int offset, int low, int span) {
        long found = 0;
        for (int at = 0; at < Long.SIZE; at += BYTES.length() / Integer.BYTES) {
            IntVector values = ByteVector.fromArray(BYTES, stored, offset + at * Integer.BYTES)
                    .reinterpretAsInts();
            found |= values.sub(low).compare(ULE, span).toLong() << at;
        }
        return found;
    }

    private static long longs(byte[] stored, int offset, long low, long span) {
        long found = 0;
        for (int at = 0; at < Long.SIZE; at += BYTES.length() / Long.BYTES) {
            LongVector values = ByteVector.fromArray(BYTES, stored, offset + at * Long.BYTES)
                    .reinterpretAsLongs();
            found |= values.sub(low).compare(ULE, span).toLong() << at;
        }
        return found;
    }

    private static long eachLong(byte[] stored, int offset, long low, long span) {
        long found = 0;
        for (int at = 0; at < Long.SIZE; at++) {
            found |= isWithin(Bytes.longAt(stored, offset + at * Long.BYTES) - low, span) << at;
        }
        return found;
    }

    /** 1 unless taking a distance from the span borrows, which needs no branch. */
    private static long isWithin(long distance, long span) {
        return ~((~span & distance) | (~(span ^ distance) & (span - distance))) >>> 63;
    }

    /** As {@link #of}, for the values that have none of some bits. */
    public static long zeros(long[] values, int from, int to, long bits) {
        long found = 0;
        int at = from;
        for (; MASKS_OF_LONGS && at <= to - LONGS.length(); at += LONGS.length()) {
            found |= LongVector.fromArray(LONGS, values, at).and(bits).eq(0).toLong() << (at - from);
        }
        for (; at < to; at++) {
            found |= ((values[at] & bits) == 0 ? 1L : 0L) << (at - from);
        }
        return found;
    }

    /** Of those from one place up to another, which may be fewer. It reads no others. */
    public static long of(long[] values, int from, int to, long low, long span) {
        long found = 0;
        int at = from;
        for (; MASKS_OF_LONGS && at <= to - LONGS.length(); at += LONGS.length()) {
            found |= LongVector.fromArray(LONGS, values, at)
                            .sub(low)
                            .compare(ULE, span)
                            .toLong()
                    << (at - from);
        }
        for (; at < to; at++) {
            found |= isWithin(values[at] - low, span) << (at - from);
        }
        return found;
    }

    /** A bit for each of the 64 places from one on where the first array has the lesser value. */
    public static long less(long[] one, long[] other, int from) {
        long found = 0;
        for (int at = 0; MASKS_OF_LONGS && at < Long.SIZE; at += LONGS.length()) {
            found |= LongVector.fromArray(LONGS, one, from + at)
                            .lt(LongVector.fromArray(LONGS, other, from + at))
                            .toLong()
                    << at;
        }
        for (int at = 0; !MASKS_OF_LONGS && at < Long.SIZE; at++) {
            found |= (isWithin(other[from + at] ^ Long.MIN_VALUE, one[from + at] ^ Long.MIN_VALUE) ^ 1) << at;
        }
        return found;
    }

    /** A bit for each of up to 64 places, from one up to another, that has a value. */
    public static long equal(int[] values, int from, int to, int value) {
        long found = 0;
        int at = from;
        for (; at <= to - INTS.length(); at += INTS.length()) {
            found |= IntVector.fromArray(INTS, values, at).eq(value).toLong() << (at - from);
        }
        for (; at < to; at++) {
            found |= (Integer.toUnsignedLong(values[at] ^ value) - 1) >>> 63 << (at - from);
        }
        return found;
    }
}
