package io.minitable.vector.block;

import static io.minitable.vector.block.Bytes.charAt;
import static io.minitable.vector.block.Bytes.intAt;
import static io.minitable.vector.block.Bytes.longAt;

import java.util.Arrays;

/**
 * Widens stored values of 0, 1, 2, 4 or 8 bytes to {@code long}s. Values that lie close together outside the heap are first
 * copied into an array, which is read with fewer checks. Each loop is a method, so that it is compiled by itself.
 */
final class Unpacker {
    /** If the rows lie further apart than this, most of a copy would go unread. */
    private static final int MAX_GAP_BYTES = 32;

    private Unpacker() {}

    /** Of {@code count} rows in a row. */
    static void read(Bytes values, int width, long base, int first, int count, long[] out) {
        if (width == 0) {
            Arrays.fill(out, 0, count, base);
            return;
        }
        for (int done = 0; done < count; done += Bytes.MAX_WINDOW / Long.BYTES) {
            int some = Math.min(count - done, Bytes.MAX_WINDOW / Long.BYTES);
            byte[] window = values.window((first + done) * width, some * width);
            switch (width) {
                case 1 -> bytes(window, base, some, out, done);
                case 2 -> chars(window, base, some, out, done);
                case 4 -> ints(window, base, some, out, done);
                default -> longs(window, some, out, done);
            }
        }
    }

    private static void bytes(byte[] stored, long base, int count, long[] out, int at) {
        for (int i = 0; i < count; i++) {
            out[at + i] = base + (stored[i] & 0xFF);
        }
    }

    private static void chars(byte[] stored, long base, int count, long[] out, int at) {
        for (int i = 0; i < count; i++) {
            out[at + i] = base + charAt(stored, i * Character.BYTES);
        }
    }

    private static void ints(byte[] stored, long base, int count, long[] out, int at) {
        for (int i = 0; i < count; i++) {
            out[at + i] = base + Integer.toUnsignedLong(intAt(stored, i * Integer.BYTES));
        }
    }

    private static void longs(byte[] stored, int count, long[] out, int at) {
        for (int i = 0; i < count; i++) {
            out[at + i] = longAt(stored, i * Long.BYTES);
        }
    }

    /** Of {@code count} of some rows in any order, from position {@code from}. */
    static void gather(Bytes values, int width, long base, int[] rows, int from, int count, long[] out) {
        byte[] stored = values.array();
        int start = values.start();
        if (width == 0 || count == 0) {
            Arrays.fill(out, 0, count, base);
            return;
        }
        if (stored == null) {
            int least = Integer.MAX_VALUE;
            int greatest = 0;
            for (int i = from; i < from + count; i++) {
                least = Math.min(least, rows[i]);
                greatest = Math.max(greatest, rows[i]);
            }
            int length = (greatest - least + 1) * width;
            if (count <= 2 || length > Math.min(count * MAX_GAP_BYTES, Bytes.MAX_WINDOW)) {
                scattered(values, width, base, rows, from, count, out);
                return;
            }
            stored = values.window(least * width, length);
            start = -least * width;
        }
        switch (width) {
            case 1 -> gatherBytes(stored, start, base, rows, from, count, out);
            case 2 -> gatherChars(stored, start, base, rows, from, count, out);
            case 4 -> gatherInts(stored, start, base, rows, from, count, out);
            default -> gatherLongs(stored, start, rows, from, count, out);
        }
    }

    private static void gatherBytes(byte[] stored, int start, long base, int[] rows, int from, int count, long[] out) {
        for (int i = 0; i < count; i++) {
            out[i] = base + (stored[start + rows[from + i]] & 0xFF);
        }
    }

    private static void gatherChars(byte[] stored, int start, long base, int[] rows, int from, int count, long[] out) {
        for (int i = 0; i < count; i++) {
            out[i] = base + charAt(stored, start + rows[from + i] * Character.BYTES);
        }
    }

    private static void gatherInts(byte[] stored, int start, long base, int[] rows, int from, int count, long[] out) {
        for (int i = 0; i < count; i++) {
            out[i] = base + Integer.toUnsignedLong(intAt(stored, start + rows[from + i] * Integer.BYTES));
        }
    }

    private static void gatherLongs(byte[] stored, int start, int[] rows, int from, int count, long[] out) {
        for (int i = 0; i < count; i++) {
            out[i] = longAt(stored, start + rows[from + i] * Long.BYTES);
        }
    }

    /** Each row is a cache miss, and the loop is short so that many overlap. It reads the eight bytes that end with a value. */
    private static void scattered(Bytes values, int width, long base, int[] rows, int from, int count, long[] out) {
        if (values.gatherChecked(width, rows, from, count, out)) {
            for (int i = 0; i < count; i++) {
                out[i] += base;
            }
            return;
        }
        int spareBits = Long.SIZE - width * Byte.SIZE;
        for (int i = 0; i < count; i++) {
            int offset = (rows[from + i] + 1) * width - Long.BYTES;
            out[i] = base + (offset >= 0 ? values.getLong(offset) >>> spareBits : at(values, width, rows[from + i]));
        }
    }

    static long at(Bytes values, int width, int row) {
        return switch (width) {
            case 0 -> 0;
            case 1 -> values.getByte(row);
            case 2 -> values.getChar(row * Character.BYTES);
            case 4 -> Integer.toUnsignedLong(values.getInt(row * Integer.BYTES));
            default -> values.getLong(row * Long.BYTES);
        };
    }
}
