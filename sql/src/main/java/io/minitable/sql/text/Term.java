package io.minitable.sql.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.minitable.sql.function.JavaBody.Declined;
import java.util.Arrays;

/**
 * A compiled expression, which holds its value for the current row until it is evaluated again. One thread uses it.
 *
 * <p>A text is a range of an array that may be another term's, so {@code left(url, 4)} copies nothing.
 */
public abstract class Term {
    public byte[] bytes = {};
    public int start;
    public int end;

    /** An integer, a truth as 0 or 1, a fixed numeric without its point, the bits of a float, or the size of an array. */
    public long number;

    /** Computes the value for the current row. Returns false for NULL, and throws {@link Declined} to leave the row to DuckDB. */
    public abstract boolean evaluate();

    public final int length() {
        return end - start;
    }

    /** Like the other setters, it returns true so that it can end {@link #evaluate}. */
    @SuppressWarnings("ReferenceEquality")
    protected final boolean set(byte[] source, int from, int to) {
        // Storing a reference costs a barrier of the collector, and the array seldom changes.
        if (bytes != source) {
            bytes = source;
        }
        start = from;
        end = to;
        return true;
    }

    protected final boolean set(long value) {
        number = value;
        return true;
    }

    protected final boolean set(boolean truth) {
        return set(truth ? 1 : 0);
    }

    final boolean set(Term other) {
        number = other.number;
        return set(other.bytes, other.start, other.end);
    }

    final boolean hasText(byte[] other, int from, int to) {
        return Arrays.equals(bytes, start, end, other, from, to);
    }

    public final String text() {
        return new String(bytes, start, length(), UTF_8);
    }
}
