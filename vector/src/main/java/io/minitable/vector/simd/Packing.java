package io.minitable.vector.simd;

import static io.minitable.vector.simd.Species.BYTES;
import static io.minitable.vector.simd.Species.COMPRESSES;
import static io.minitable.vector.simd.Species.INTS;
import static io.minitable.vector.simd.Species.LONGS;

import io.minitable.vector.block.Bytes;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Takes those of 64 values that a word has the bits of, and writes them side by side from a place {@code at} on. It may
 * overwrite the rest of the 64 places from there, but never a value that it has yet to read.
 */
public final class Packing {
    /** Fewer values than this are quicker taken one by one. */
    private static final int FEW = 8;

    private static final VectorSpecies<Byte> HALF_BYTES =
            LONGS.length() > 4 ? ByteVector.SPECIES_256 : ByteVector.SPECIES_128;

    private static final IntVector LANES = IntVector.zero(INTS).addIndex(1);

    private Packing() {}

    private static boolean isWorthVectors(long word, int at, int length) {
        return COMPRESSES && Long.bitCount(word) >= FEW && at + Long.bitCount(word) + INTS.length() <= length;
    }

    /** Of unsigned values of 1, 2, 4 or 8 bytes, to each of which it adds a base. */
    public static void unpack(byte[] stored, int offset, int width, long base, long word, long[] out, int at) {
        if (!isWorthVectors(word, at, out.length)) {
            unpackEach(stored, offset, width, base, word, out, at);
            return;
        }
        switch (width) {
            case 1 -> bytes(stored, offset, base, word, out, at);
            case 2 -> shorts(stored, offset, base, word, out, at);
            case 4 -> ints(stored, offset, base, word, out, at);
            default -> longs(stored, offset, base, word, out, at);
        }
    }

    private static void unpackEach(byte[] stored, int offset, int width, long base, long word, long[] out, int first) {
        long bits = -1L >>> (Long.SIZE - width * Byte.SIZE);
        long left = word;
        for (int at = first, end = first + Long.bitCount(word); at < end; at++) {
            out[at] = base + (Bytes.longAt(stored, offset + Long.numberOfTrailingZeros(left) * width) & bits);
            left &= left - 1;
        }
    }

    private static void bytes(byte[] stored, int offset, long base, long word, long[] out, int first) {
        for (int i = 0, at = first; i < Long.SIZE; at += taken(word >>> i), i += LONGS.length()) {
            var values = (LongVector) ByteVector.fromArray(ByteVector.SPECIES_64, stored, offset + i)
                    .convertShape(VectorOperators.ZERO_EXTEND_B2L, LONGS, 0);
            values.add(base).compress(VectorMask.fromLong(LONGS, word >>> i)).intoArray(out, at);
        }
    }

    private static void shorts(byte[] stored, int offset, long base, long word, long[] out, int first) {
        for (int i = 0, at = first; i < Long.SIZE; at += taken(word >>> i), i += LONGS.length()) {
            var values = (LongVector) ByteVector.fromArray(ByteVector.SPECIES_128, stored, offset + i * Short.BYTES)
                    .reinterpretAsShorts()
                    .convertShape(VectorOperators.ZERO_EXTEND_S2L, LONGS, 0);
            values.add(base).compress(VectorMask.fromLong(LONGS, word >>> i)).intoArray(out, at);
        }
    }

    private static void ints(byte[] stored, int offset, long base, long word, long[] out, int first) {
        for (int i = 0, at = first; i < Long.SIZE; at += taken(word >>> i), i += LONGS.length()) {
            var values = (LongVector) ByteVector.fromArray(HALF_BYTES, stored, offset + i * Integer.BYTES)
                    .reinterpretAsInts()
                    .convertShape(VectorOperators.ZERO_EXTEND_I2L, LONGS, 0);
            values.add(base).compress(VectorMask.fromLong(LONGS, word >>> i)).intoArray(out, at);
        }
    }

    private static void longs(byte[] stored, int offset, long base, long word, long[] out, int first) {
        for (int i = 0, at = first; i < Long.SIZE; at += taken(word >>> i), i += LONGS.length()) {
            LongVector values =
                    ByteVector.fromArray(BYTES, stored, offset + i * Long.BYTES).reinterpretAsLongs();
            values.add(base).compress(VectorMask.fromLong(LONGS, word >>> i)).intoArray(out, at);
        }
    }

    /** How many values a vector of {@code long}s has under the lowest bits of a word. */
    private static int taken(long word) {
        return Long.bitCount(word & ((1L << LONGS.length()) - 1));
    }

    /** Within one array, from a place that is not before {@code first}. */
    public static void pack(long[] values, int from, long word, int first) {
        if (isWorthVectors(word, 0, values.length) && from + Long.SIZE <= values.length) {
            for (int i = 0, at = first; i < Long.SIZE; at += taken(word >>> i), i += LONGS.length()) {
                LongVector.fromArray(LONGS, values, from + i)
                        .compress(VectorMask.fromLong(LONGS, word >>> i))
                        .intoArray(values, at);
            }
            return;
        }
        int at = first;
        for (long left = word; left != 0; left &= left - 1) {
            values[at++] = values[from + Long.numberOfTrailingZeros(left)];
        }
    }

    /** Into another array of the same length. */
    public static void pack(int[] values, int from, long word, int[] out, int first) {
        int at = first;
        if (isWorthVectors(word, 0, out.length) && from + Long.SIZE <= values.length) {
            for (int i = 0; i < Long.SIZE; i += INTS.length()) {
                IntVector.fromArray(INTS, values, from + i)
                        .compress(VectorMask.fromLong(INTS, word >>> i))
                        .intoArray(out, at);
                at += Long.bitCount((word >>> i) & ((1L << INTS.length()) - 1));
            }
            return;
        }
        for (long left = word; left != 0; left &= left - 1) {
            out[at++] = values[from + Long.numberOfTrailingZeros(left)];
        }
    }

    /** Of the 64 numbers from {@code least} on. */
    public static void list(long word, int least, int[] out, int first) {
        int at = first;
        if (isWorthVectors(word, first, out.length)) {
            for (int i = 0; i < Long.SIZE; i += INTS.length()) {
                LANES.add(least + i)
                        .compress(VectorMask.fromLong(INTS, word >>> i))
                        .intoArray(out, at);
                at += Long.bitCount((word >>> i) & ((1L << INTS.length()) - 1));
            }
            return;
        }
        for (long left = word; left != 0; left &= left - 1) {
            out[at++] = least + Long.numberOfTrailingZeros(left);
        }
    }
}
