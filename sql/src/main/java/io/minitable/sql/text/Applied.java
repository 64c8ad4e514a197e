package io.minitable.sql.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** A function applied to operands, of which any NULL makes it NULL. It has a buffer in which to build a text. */
public final class Applied extends Term {
    /** Sets the result from the operands, which have been evaluated. Returns false for NULL. */
    @FunctionalInterface
    public interface Body {
        boolean apply(Applied out);
    }

    private final Terms owner;
    private final Body body;
    private final Term[] operands;
    private byte[] buffer = {};

    Applied(Terms owner, Body body, Term[] operands) {
        this.owner = owner;
        this.body = body;
        this.operands = operands;
    }

    @Override
    public boolean evaluate() {
        for (Term operand : operands) {
            if (!operand.evaluate()) {
                return false;
            }
        }
        return body.apply(this);
    }

    /** Makes the result an empty text or array, to be appended to. */
    public void clear() {
        set(buffer, 0, 0);
        number = 0;
    }

    /** Makes room in {@link #bytes} for so many more after {@link #end}, and for a whole word after those. */
    void reserve(int moreBytes) {
        int needed = end + moreBytes + Long.BYTES;
        if (needed > buffer.length) {
            int size = Math.max(needed, Math.min(2 * needed, needed + (64 << 10)));
            owner.charge(size - buffer.length);
            buffer = Arrays.copyOf(buffer, size);
            bytes = buffer;
        }
    }

    public void append(byte[] source, int from, int to) {
        reserve(to - from);
        System.arraycopy(source, from, bytes, end, to - from);
        end += to - from;
    }

    void append(Term text) {
        append(text.bytes, text.start, text.end);
    }

    public void appendCharacter(int codePoint) {
        reserve(Utf8Bytes.MAX_CHARACTER_BYTES);
        end = Utf8Bytes.put(codePoint, bytes, end);
    }

    public void appendDigits(long value) {
        if (value < 0) {
            appendCharacter('-');
        }
        if (value / 10 != 0) {
            appendDigits(Math.abs(value / 10));
        }
        appendCharacter('0' + (int) Math.abs(value % 10));
    }

    boolean set(String text) {
        byte[] encoded = text.getBytes(UTF_8);
        clear();
        append(encoded, 0, encoded.length);
        return true;
    }
}
