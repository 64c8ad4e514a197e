package io.minitable.sql.fragment;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.rpc.Rpc;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Template;
import io.minitable.sql.type.SqlType;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The state of {@link PartialAggregate.Function#VALUE_COUNTS}: distinct 64-bit codes, and how often each occurs.
 *
 * <p>An entry is the code and then one byte for the count, or 255 and eight more bytes. Numbers are big-endian.
 */
public final class ValueCounts {
    /** So that a page fits in a message. A gateway plans a query whose states are larger again, without them. */
    public static final int MAX_BYTES = Rpc.MAX_MESSAGE_BYTES / 8 * 7;

    private static final int LONG_COUNT = 0xff;

    private ValueCounts() {}

    /** Is given the entries of a state. */
    public interface Entries {
        void add(long code, long count);
    }

    /** The code of a double, in PostgreSQL's order, with one zero and one NaN. An integer is its own code. */
    public static long code(double value) {
        return flipNegative(Double.doubleToLongBits(value + 0.0));
    }

    public static double doubleOf(long code) {
        return Double.longBitsToDouble(flipNegative(code));
    }

    private static long flipNegative(long bits) {
        return bits ^ ((bits >> 63) >>> 1);
    }

    /** Encodes the entries from {@code from} up to {@code to}, which may be in any order. */
    public static byte[] encode(long[] codes, long[] counts, int from, int to) {
        long size = 0;
        for (int i = from; i < to; i++) {
            size += Long.BYTES + (counts[i] < LONG_COUNT ? 1 : 1 + Long.BYTES);
        }
        if (size > MAX_BYTES) {
            throw tooLarge();
        }
        var state = ByteBuffer.allocate((int) size);
        for (int i = from; i < to; i++) {
            state.putLong(codes[i]).put((byte) Math.min(counts[i], LONG_COUNT));
            if (counts[i] >= LONG_COUNT) {
                state.putLong(counts[i]);
            }
        }
        return state.array();
    }

    public static void decode(byte[] state, Entries entries) {
        var in = ByteBuffer.wrap(state);
        while (in.hasRemaining()) {
            long code = in.getLong();
            int count = Byte.toUnsignedInt(in.get());
            entries.add(code, count == LONG_COUNT ? in.getLong() : count);
        }
    }

    /** At least as many as the state has. */
    public static int mostEntries(byte[] state) {
        return state.length / (Long.BYTES + 1);
    }

    public static MinitableException tooLarge() {
        return SqlState.LIMIT_EXCEEDED.error("too many distinct values to merge in memory");
    }

    /** The SQL of the state, given that of a map from the values to their counts. */
    static String sql(String histogram, SqlType type) {
        String code = type.isInteger()
                ? "CAST(entry.key AS BIGINT)"
                : Template.fill(PlanFunction.DOUBLE_CODE, List.of("entry.key"));
        return ("unhex(list_aggr(list_transform(map_entries(%s), lambda entry: lpad(hex(%s), 16, '0') || CASE WHEN"
                        + " entry.value < 255 THEN printf('%%02x', entry.value) ELSE printf('ff%%016x', entry.value) END),"
                        + " 'string_agg', ''))")
                .formatted(histogram, code);
    }
}
