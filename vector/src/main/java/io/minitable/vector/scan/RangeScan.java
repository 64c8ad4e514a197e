package io.minitable.vector.scan;

import static io.minitable.vector.block.Bytes.charAt;
import static io.minitable.vector.block.Bytes.intAt;
import static io.minitable.vector.block.Bytes.longAt;

import io.minitable.vector.block.Bytes;

/**
 * Tests stored values against a few ranges without widening them. Values of one or two bytes are tested eight or four at a
 * time within a {@code long}, which needs no vector instructions. It tests every row between the first and the last.
 */
final class RangeScan {
    private static final long BYTE_ONES = 0x0101_0101_0101_0101L;
    private static final long CHAR_ONES = 0x0001_0001_0001_0001L;

    /** A product with one of these has the lowest bit of each lane side by side at its top. */
    private static final long BYTE_GATHER = 0x0102_0408_1020_4080L;

    private static final long CHAR_GATHER = 0x1000_2000_4000_8000L;

    /** So many bytes at a time stay in the first cache. */
    private static final int CHUNK_BYTES = 8 << 10;

    private RangeScan() {}

    /** With more runs than this, it is quicker to look each value up. */
    static int maxRuns(int width) {
        return Math.max(1, Integer.BYTES / width);
    }

    /** Tests the values of a word of a bitmap, which start at an offset. */
    private interface WordTest {
        long passing(byte[] stored, int offset);
    }

    /** Keeps the rows whose value, {@code base} plus what is stored, is in the set; or else those whose value is not. */
    static void keep(Bytes stored, int width, long base, ValueSet set, boolean inside, Selection rows) {
        keep(stored, width, rows, (window, offset) -> {
            long found = 0;
            for (int run = 0; run < set.runs(); run++) {
                found |= word(window, offset, width, set.first(run) - base, set.last(run) - set.first(run));
            }
            return inside ? found : ~found;
        });
    }

    /** Keeps the rows for whose stored value, of one or two bytes, a table has a 1 from {@code start} on. */
    static void keep(Bytes stored, int width, byte[] table, int start, Selection rows) {
        keep(
                stored,
                width,
                rows,
                (window, offset) -> width == 1
                        ? listedBytes(window, offset, table, start)
                        : listedChars(window, offset, table, start));
    }

    private static void keep(Bytes stored, int width, Selection rows, WordTest test) {
        int wordBytes = Long.SIZE * width;
        int end = rows.size == 0 ? 0 : Math.min(stored.size(), (rows.words[rows.size - 1] + 1) * wordBytes);
        for (int i = 0; i < rows.size; ) {
            int from = rows.words[i] * wordBytes;
            // What lies in a window beyond the column's end is tested too, and belongs to no row.
            byte[] window = stored.window(from, Math.min(CHUNK_BYTES, end - from));
            for (int offset; i < rows.size && (offset = rows.words[i] * wordBytes - from) < CHUNK_BYTES; i++) {
                if (rows.bits[i] != 0) {
                    rows.bits[i] &= test.passing(window, offset);
                }
            }
        }
        rows.changed();
    }

    private static long word(byte[] stored, int offset, int width, long low, long span) {
        return switch (width) {
            case 1 -> bytes(stored, offset, low * BYTE_ONES, span * BYTE_ONES);
            case 2 -> chars(stored, offset, low * CHAR_ONES, span * CHAR_ONES);
            case 4 -> ints(stored, offset, low, span);
            default -> longs(stored, offset, low, span);
        };
    }

    private static long bytes(byte[] stored, int offset, long lows, long spans) {
        long found = 0;
        for (int i = 0; i < 8; i++) {
            long tops = within(longAt(stored, offset + i * 8), lows, spans, BYTE_ONES << 7);
            found = found >>> 8 | ((tops >>> 7) * BYTE_GATHER & -1L << 56);
        }
        return found;
    }

    private static long chars(byte[] stored, int offset, long lows, long spans) {
        long found = 0;
        for (int i = 0; i < 16; i++) {
            long tops = within(longAt(stored, offset + i * 8), lows, spans, CHAR_ONES << 15);
            found = found >>> 4 | ((tops >>> 15) * CHAR_GATHER & -1L << 60);
        }
        return found;
    }

    /** Sets the top bit of each lane in which {@code value - low <= span}, unsigned. No lane borrows from the next. */
    private static long within(long values, long lows, long spans, long tops) {
        long above = ((values | tops) - (lows & ~tops)) ^ ((values ^ ~lows) & tops);
        long lowerBitsFit = (spans | tops) - (above & ~tops);
        return ((spans & ~above) | (~(spans ^ above) & lowerBitsFit)) & tops;
    }

    private static long ints(byte[] stored, int offset, long low, long span) {
        long outside = 0;
        for (int at = offset + 62 * Integer.BYTES; at >= offset; at -= 2 * Integer.BYTES) {
            long first = span - Integer.toUnsignedLong(intAt(stored, at) - (int) low);
            long second = span - Integer.toUnsignedLong(intAt(stored, at + Integer.BYTES) - (int) low);
            outside = 4 * outside + ((first >>> 63) + 2 * (second >>> 63));
        }
        return ~outside;
    }

    /** The span's top bit must be clear. */
    private static long longs(byte[] stored, int offset, long low, long span) {
        long outside = 0;
        for (int at = offset + 62 * Long.BYTES; at >= offset; at -= 2 * Long.BYTES) {
            long first = longAt(stored, at) - low;
            long second = longAt(stored, at + Long.BYTES) - low;
            outside = 4 * outside + (((first | (span - first)) >>> 63) + 2 * ((second | (span - second)) >>> 63));
        }
        return ~outside;
    }

    private static long listedBytes(byte[] stored, int offset, byte[] table, int start) {
        long found = 0;
        for (int at = offset + 62; at >= offset; at -= 2) {
            found = 4 * found + (table[start + (stored[at] & 0xFF)] + 2L * table[start + (stored[at + 1] & 0xFF)]);
        }
        return found;
    }

    private static long listedChars(byte[] stored, int offset, byte[] table, int start) {
        long found = 0;
        for (int at = offset + 62 * Character.BYTES; at >= offset; at -= 2 * Character.BYTES) {
            found = 4 * found
                    + (table[start + charAt(stored, at)] + 2L * table[start + charAt(stored, at + Character.BYTES)]);
        }
        return found;
    }
}
