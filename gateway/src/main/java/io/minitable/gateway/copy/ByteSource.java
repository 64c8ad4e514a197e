package io.minitable.gateway.copy;

import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The bytes of a COPY, which come in pieces that are cut anywhere. */
final class ByteSource {
    static final int END = -1;

    private final Supplier<byte @Nullable []> pieces;
    private byte[] piece = new byte[0];
    private int position;
    private boolean ended;

    /** The supplier gives null at the end. */
    ByteSource(Supplier<byte @Nullable []> pieces) {
        this.pieces = pieces;
    }

    int peek() {
        return position < piece.length || refill() ? piece[position] & 0xff : END;
    }

    int next() {
        return position < piece.length || refill() ? piece[position++] & 0xff : END;
    }

    /** Takes the next byte only if it is this one. */
    boolean skip(int expected) {
        boolean matches = peek() == expected;
        if (matches) {
            position++;
        }
        return matches;
    }

    /** Takes bytes up to one that the table marks, as far as they are at hand. The result is valid until the next call. */
    ByteBuffer upTo(boolean[] marked) {
        int start = position;
        int end = start;
        while (end < piece.length && !marked[piece[end] & 0xff]) {
            end++;
        }
        position = end;
        return ByteBuffer.wrap(piece, start, end - start);
    }

    byte[] exactly(int count) {
        byte[] bytes = new byte[count];
        for (int filled = 0; filled < count; ) {
            if (peek() == END) {
                throw CopyOptions.BAD_FORMAT.error("unexpected end of COPY data");
            }
            int length = Math.min(count - filled, piece.length - position);
            System.arraycopy(piece, position, bytes, filled, length);
            position += length;
            filled += length;
        }
        return bytes;
    }

    private boolean refill() {
        while (!ended && position == piece.length) {
            byte[] next = pieces.get();
            ended = next == null;
            piece = next == null ? new byte[0] : next;
            position = 0;
        }
        return !ended;
    }
}
