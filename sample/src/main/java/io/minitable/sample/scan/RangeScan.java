package io.minitable.sample.scan;

import io.minitable.sample.block.Bytes;

/**
 * Tests stored values against a few ranges without widening them. Values of one or two bytes are tested eight or four at a
 * time within a {@code long}, which needs no vector instructions. Wider ones are bound by memory anyway.
 */
final class RangeScan {
    private static final long BYTE_ONES = 0x0101_0101_0101_0101L;
    private static final long CHAR_ONES = 0x0001_0001_0001_0001L;

    /** A product with one of these has the lowest bit of each lane side by side at its top. */
    private static final long BYTE_GATHER = 0x0102_0408_1020_4080L;

    private static final long CHAR_GATHER = 0x1000_2000_4000_8000L;

    private RangeScan() {}

    /** With more runs than this, it is quicker to look each value up. */
    static int maxRuns(int width) {
        return Math.max(1, Long.BYTES / width);
    }

    /** Keeps the rows whose value, {@code base} plus what is stored, is in the set; or else those whose value is not. */
    static void keep(Bytes stored, int width, long base, ValueSet set, boolean inside, Selection rows) {
        int wholeWords = stored.size() / width / Long.SIZE;
        int fewRows = width == 1 ? 6 : width == 2 ? 10 : 16;
        for (int i = 0; i < rows.size; i++) {
            long bits = rows.bits[i];
            if (bits == 0) {
                continue;
            }
            int offset = rows.words[i] * Long.SIZE * width;
            boolean whole = Long.bitCount(bits) > fewRows && rows.words[i] < wholeWords;
            long found = 0;
            for (int run = 0; run < set.runs(); run++) {
                long low = set.first(run) - base;
                long span = set.last(run) - set.first(run);
                found |= whole ? word(stored, offset, width, low, span) : some(stored, offset, width, low, span, bits);
            }
            rows.bits[i] = bits & (inside ? found : ~found);
        }
        rows.changed();
    }

    private static long word(Bytes stored, int offset, int width, long low, long span) {
        return switch (width) {
            case 1 -> bytes(stored, offset, low * BYTE_ONES, span * BYTE_ONES);
            case 2 -> chars(stored, offset, low * CHAR_ONES, span * CHAR_ONES);
            case 4 -> ints(stored, offset, low, span);
            default -> longs(stored, offset, low, span);
        };
    }

    private static long bytes(Bytes stored, int offset, long lows, long spans) {
        long found = 0;
        for (int i = 0; i < 8; i++) {
            long tops = within(stored.getLong(offset + i * 8), lows, spans, BYTE_ONES << 7);
            found = found >>> 8 | ((tops >>> 7) * BYTE_GATHER & -1L << 56);
        }
        return found;
    }

    private static long chars(Bytes stored, int offset, long lows, long spans) {
        long found = 0;
        for (int i = 0; i < 16; i++) {
            long tops = within(stored.getLong(offset + i * 8), lows, spans, CHAR_ONES << 15);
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

    private static long ints(Bytes stored, int offset, long low, long span) {
        long outside = 0;
        for (int i = 0; i < Long.SIZE; i++) {
            long above = Integer.toUnsignedLong(stored.getInt(offset + i * 4) - (int) low);
            outside = outside >>> 1 | ((span - above) & Long.MIN_VALUE);
        }
        return ~outside;
    }

    private static long longs(Bytes stored, int offset, long low, long span) {
        long outside = 0;
        for (int i = 0; i < Long.SIZE; i++) {
            outside = outside >>> 1 | exceeds(stored.getLong(offset + i * 8) - low, span);
        }
        return ~outside;
    }

    /** The top bit alone if {@code above > span}, unsigned, and otherwise 0. The span's own top bit must be clear. */
    static long exceeds(long above, long span) {
        return (above | (span - above)) & Long.MIN_VALUE;
    }

    private static long some(Bytes stored, int offset, int width, long low, long span, long bits) {
        long outside = 0;
        for (long left = bits; left != 0; left &= left - 1) {
            int at = offset + Long.numberOfTrailingZeros(left) * width;
            long value = switch (width) {
                case 1 -> stored.getByte(at);
                case 2 -> stored.getChar(at);
                case 4 -> Integer.toUnsignedLong(stored.getInt(at));
                default -> stored.getLong(at);
            };
            outside |= Long.lowestOneBit(left) & exceeds(value - low, span) >> 63;
        }
        return ~outside;
    }
}
