package io.minitable.sql.fragment;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The state of {@link PartialAggregate.Function#VALUE_COUNTS}: distinct 64-bit codes, and how often each occurs. */
public final class ValueCounts {
    private ValueCounts() {}

    /** The code of a double, in PostgreSQL's order, with one zero and one NaN. An integer is its own code. */
    public static long code(double value) {
        long bits = Double.doubleToLongBits(value + 0.0);
        return bits ^ ((bits >> 63) >>> 1);
    }

    /** Encodes the entries from {@code from} up to {@code to}, which may be in any order. */
    public static byte[] encode(long[] codes, long[] counts, int from, int to) {
        var state = ByteBuffer.allocate((to - from) * 2 * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        state.asLongBuffer().put(codes, from, to - from).put(counts, from, to - from);
        return state.array();
    }
}
