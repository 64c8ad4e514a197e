package io.minitable.sql.text;

import io.minitable.sql.function.JavaBody.Declined;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Searches and counts in ranges of valid UTF-8, eight bytes at a time where it can. */
public final class Utf8Bytes {
    static final int MAX_CHARACTER_BYTES = 4;
    static final long ONES = 0x0101_0101_0101_0101L;
    static final long HIGH_BITS = ONES << 7;

    /** The bit in which the two cases of an ASCII letter differ. */
    static final int CASE_BIT = 0x20;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private Utf8Bytes() {}

    static long wordAt(byte[] text, int at) {
        return (long) WORDS.get(text, at);
    }

    static void putWord(byte[] text, int at, long word) {
        WORDS.set(text, at, word);
    }

    /** The high bit of each byte that is zero. */
    static long zerosOf(long word) {
        return ~(((word & ~HIGH_BITS) + ~HIGH_BITS) | word) & HIGH_BITS;
    }

    static boolean continues(byte unit) {
        return (unit & 0xC0) == 0x80;
    }

    /** How many of eight bytes continue a character. */
    private static int continuing(long word) {
        return Long.bitCount(word & ~(word << 1) & HIGH_BITS);
    }

    /** The bytes of the character that starts with this one. */
    static int widthOf(byte lead) {
        return lead >= 0 ? 1 : Integer.numberOfLeadingZeros(~lead << 24);
    }

    static int codePointAt(byte[] text, int at) {
        int width = widthOf(text[at]);
        int codePoint = width == 1 ? text[at] : text[at] & (0x7F >> width);
        for (int i = 1; i < width; i++) {
            codePoint = codePoint << 6 | (text[at + i] & 0x3F);
        }
        return codePoint;
    }

    /** Writes a character, and returns where it ends. */
    static int put(int codePoint, byte[] text, int at) {
        int more = codePoint < 0x80 ? 0 : codePoint < 0x800 ? 1 : codePoint < 0x10000 ? 2 : 3;
        text[at] = (byte) (more == 0 ? codePoint : (0xFF80 >> more) | (codePoint >> (6 * more)));
        for (int i = 1; i <= more; i++) {
            text[at + i] = (byte) (0x80 | ((codePoint >> (6 * (more - i))) & 0x3F));
        }
        return at + more + 1;
    }

    public static int characters(byte[] text, int from, int to) {
        int continuing = 0;
        int at = from;
        for (; at <= to - Long.BYTES; at += Long.BYTES) {
            continuing += continuing(wordAt(text, at));
        }
        for (; at < to; at++) {
            continuing += continues(text[at]) ? 1 : 0;
        }
        return to - from - continuing;
    }

    /** The place after the first so many characters, or the end. */
    static int afterFirst(long characters, byte[] text, int from, int to) {
        int at = from;
        long left = Math.max(characters, 0);
        for (; left >= Long.BYTES && at <= to - Long.BYTES; at += Long.BYTES) {
            left -= Long.BYTES - continuing(wordAt(text, at));
        }
        while (at < to && (continues(text[at]) || left-- > 0)) {
            at++;
        }
        return at;
    }

    /** The place before the last so many characters, or the start. */
    static int beforeLast(long characters, byte[] text, int from, int to) {
        int at = to;
        for (long left = characters; left > 0 && at > from; ) {
            left -= continues(text[--at]) ? 0 : 1;
        }
        return at;
    }

    /** The first place of a text, or -1. A search that could take long, as for many a's among a's, is declined. */
    static int indexOf(Term sought, byte[] text, int from, int to) {
        Declined.unless((long) sought.length() * (to - from) <= 1 << 26);
        return indexOf(sought.bytes, sought.start, sought.length(), 0, text, from, to);
    }

    /** The same, with the bits of {@code ignored} left out of each comparison. It looks closer only where the first and last byte fit. */
    static int indexOf(byte[] sought, int offset, int length, int ignored, byte[] text, int from, int to) {
        if (length == 0) {
            return from;
        }
        long blind = ignored * ONES;
        long firsts = (sought[offset] & 0xFF) * ONES;
        long lasts = (sought[offset + length - 1] & 0xFF) * ONES;
        int lastStart = to - length;
        int at = from;
        int limit = Math.min(lastStart, text.length - Long.BYTES - length + 1);
        while (at <= limit) {
            long fits = 0;
            for (; fits == 0 && at <= limit; at += Long.BYTES) {
                fits = zerosOf(((wordAt(text, at) ^ firsts) | (wordAt(text, at + length - 1) ^ lasts)) & ~blind);
            }
            for (; fits != 0; fits &= fits - 1) {
                int place = at - Long.BYTES + Long.numberOfTrailingZeros(fits) / Byte.SIZE;
                if (place <= lastStart && isAt(sought, offset, length, ignored, text, place)) {
                    return place;
                }
            }
        }
        for (; at <= lastStart; at++) {
            if (isAt(sought, offset, length, ignored, text, at)) {
                return at;
            }
        }
        return -1;
    }

    private static boolean isAt(byte[] sought, int offset, int length, int ignored, byte[] text, int place) {
        int same = 0;
        while (same < length && ((sought[offset + same] ^ text[place + same]) & ~ignored) == 0) {
            same++;
        }
        return same == length;
    }
}
