package io.minitable.vector.block;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The strings of up to eight bytes for which one column's one-byte codes stand, after Boncz, Neumann and Leis's FSST. A byte that no
 * symbol covers is written behind {@link #ESCAPE}. They are stored as a word for each code, and then a length for each.
 */
public final class Symbols {
    public static final int ESCAPE = 255;

    static final int CODES = 256;
    static final int STORED_BYTES = CODES * (Long.BYTES + 1);

    /** A symbol's first byte is the lowest of its word. */
    final long[] words = new long[CODES];

    final byte[] lengths = new byte[CODES];

    static Symbols read(Bytes stored) {
        var symbols = new Symbols();
        ByteBuffer in = ByteBuffer.wrap(stored.window(0, STORED_BYTES)).order(ByteOrder.LITTLE_ENDIAN);
        in.asLongBuffer().get(symbols.words);
        in.get(CODES * Long.BYTES, symbols.lengths);
        return symbols;
    }

    void writeTo(ByteBuffer out) {
        Arrays.stream(words).forEach(out::putLong);
        out.put(lengths);
    }

    /** 0 for a code that is not used. */
    public int length(int code) {
        return lengths[code];
    }

    public byte byteOf(int code, int index) {
        return (byte) (words[code] >>> (Byte.SIZE * index));
    }

    /** Writes what some codes stand for into {@code out}, which needs a spare word after that, and returns its length. */
    int decode(byte[] codes, int from, int to, byte[] out) {
        long[] words = this.words;
        byte[] lengths = this.lengths;
        int length = 0;
        // A loop that never skips a code is compiled much better, so a second one steps over escapes.
        for (int at = from; ; at += 2) {
            for (; at < to; at++) {
                int code = codes[at] & 0xFF;
                if (code == ESCAPE) {
                    break;
                }
                Bytes.putLong(out, length, words[code]);
                length += lengths[code];
            }
            if (at >= to) {
                return length;
            }
            out[length++] = codes[at + 1];
        }
    }

    /** At least the length of what some codes stand for. */
    int maxLength(byte[] codes, int from, int to) {
        int length = 0;
        for (int at = from; at < to; at++) {
            length += Math.max(1, lengths[codes[at] & 0xFF]);
        }
        return length;
    }
}
