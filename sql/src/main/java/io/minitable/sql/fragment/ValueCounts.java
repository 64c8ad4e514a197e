package io.minitable.sql.fragment;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.rpc.Rpc;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Template;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of {@link PartialAggregate.Function#VALUE_COUNTS}: distinct codes, and how often each occurs.
 *
 * <p>A number, a boolean or a time has a code of 64 bits, which no other value has. A string has a <i>wide</i> code of 128: a
 * {@code uuid} is its own, and any other has the first half of its SHA-256.
 *
 * <p>An entry is the code and then one byte for the count, or 255 and eight more bytes. Numbers are big-endian.
 */
public final class ValueCounts {
    /** So that a page fits in a message. A gateway plans a query whose states are larger again, without them. */
    public static final int MAX_BYTES = Rpc.MAX_MESSAGE_BYTES / 8 * 7;

    private static final int LONG_COUNT = 0xff;
    private static final ThreadLocal<MessageDigest> SHA_256 = ThreadLocal.withInitial(ValueCounts::newDigest);

    private static final int LONG_DIGITS = 18;

    private ValueCounts() {}

    public static boolean hasCodes(SqlType type) {
        return switch (type.kind()) {
            case BOOL, INT2, INT4, INT8, FLOAT8, DATE, TIMESTAMP, TIMESTAMPTZ -> true;
            case NUMERIC -> type.isFixedNumeric() && type.precision() <= LONG_DIGITS;
            default -> hasWideCodes(type);
        };
    }

    public static boolean hasWideCodes(SqlType type) {
        return type.is(PgType.TEXT) || type.is(PgType.VARCHAR) || type.is(PgType.BYTEA) || type.is(PgType.UUID);
    }

    /** Works out the wide codes of strings, for one thread. */
    public static final class WideCoder {
        private final @Nullable MessageDigest digest;
        private final ByteBuffer latest = ByteBuffer.allocate(4 * Long.BYTES);

        public WideCoder(SqlType type) {
            this.digest = type.is(PgType.UUID) ? null : SHA_256.get();
        }

        public void read(byte[] cell, int offset, int length) {
            if (digest == null) {
                System.arraycopy(cell, offset, latest.array(), 0, 2 * Long.BYTES);
                return;
            }
            digest.update(cell, offset, length);
            try {
                digest.digest(latest.array(), 0, latest.capacity());
            } catch (DigestException impossible) {
                throw new AssertionError(impossible);
            }
        }

        /** The first half of the code of the string that was read last. */
        public long code() {
            return latest.getLong(0);
        }

        public long secondHalf() {
            return latest.getLong(Long.BYTES);
        }
    }

    private static MessageDigest newDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException impossible) {
            throw new AssertionError(impossible);
        }
    }

    /** Is given the entries of a state. */
    public interface Entries {
        void add(long code, long count);
    }

    /** The code of a double, in PostgreSQL's order, with one zero and one NaN. Other numbers are their own, without the point. */
    public static long code(double value) {
        return flipNegative(Double.doubleToLongBits(value + 0.0));
    }

    public static double doubleOf(long code) {
        return Double.longBitsToDouble(flipNegative(code));
    }

    private static long flipNegative(long bits) {
        return bits ^ ((bits >> 63) >>> 1);
    }

    /**
     * Encodes the entries from {@code from} up to {@code to}, which may be in any order.
     *
     * @param codes has two numbers for each entry if they are wide
     */
    public static byte[] encode(long[] codes, boolean wide, long[] counts, int from, int to) {
        int words = wide ? 2 : 1;
        long size = 0;
        for (int i = from; i < to; i++) {
            size += words * Long.BYTES + (counts[i] < LONG_COUNT ? 1 : 1 + Long.BYTES);
        }
        if (size > MAX_BYTES) {
            throw tooLarge();
        }
        var state = ByteBuffer.allocate((int) size);
        for (int i = from; i < to; i++) {
            state.putLong(codes[words * i]);
            if (wide) {
                state.putLong(codes[2 * i + 1]);
            }
            state.put((byte) Math.min(counts[i], LONG_COUNT));
            if (counts[i] >= LONG_COUNT) {
                state.putLong(counts[i]);
            }
        }
        return state.array();
    }

    /** Reads a state whose codes are not wide. */
    public static void decode(byte[] state, Entries entries) {
        for (var entry = new Cursor(state, false); entry.next(); ) {
            entries.add(entry.code, entry.count);
        }
    }

    /** Steps through a state. A loop over millions of entries is several times faster with it than with a callback. */
    public static final class Cursor {
        private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

        private final byte[] state;
        private final boolean wide;
        private int at;
        private long code;
        private long secondHalf;
        private long count;

        public Cursor(byte[] state, boolean wide) {
            this.state = state;
            this.wide = wide;
        }

        /** Moves to the next entry, if there is one. */
        public boolean next() {
            if (at == state.length) {
                return false;
            }
            code = nextLong();
            secondHalf = wide ? nextLong() : 0;
            count = Byte.toUnsignedInt(state[at++]);
            if (count == LONG_COUNT) {
                count = nextLong();
            }
            return true;
        }

        private long nextLong() {
            at += Long.BYTES;
            return (long) LONGS.get(state, at - Long.BYTES);
        }

        public long code() {
            return code;
        }

        /** It is 0 unless the code is wide. */
        public long secondHalf() {
            return secondHalf;
        }

        public long count() {
            return count;
        }
    }

    /** At least as many as the state has. */
    public static int mostEntries(byte[] state, boolean wide) {
        return state.length / ((wide ? 2 : 1) * Long.BYTES + 1);
    }

    public static MinitableException tooLarge() {
        return SqlState.LIMIT_EXCEEDED.error("too many distinct values to merge in memory");
    }

    /** The SQL of the state, given that of a map from the values to their counts. */
    public static String sql(String histogram, SqlType type) {
        return ("unhex(list_aggr(list_transform(map_entries(%s), lambda entry: %s || CASE WHEN"
                        + " entry.value < 255 THEN printf('%%02x', entry.value) ELSE printf('ff%%016x', entry.value) END),"
                        + " 'string_agg', ''))")
                .formatted(histogram, hexCode(type));
    }

    private static String hexCode(SqlType type) {
        if (hasWideCodes(type)) {
            return type.is(PgType.UUID)
                    ? "replace(CAST(entry.key AS VARCHAR), '-', '')"
                    : "left(sha256(entry.key), 32)";
        }
        return "lpad(hex(" + codeSql("entry.key", type) + "), 16, '0')";
    }

    /** The SQL of a code that is not wide, given that of the value. */
    public static String codeSql(String value, SqlType type) {
        String code = switch (type.kind()) {
            case FLOAT8 -> Template.fill(PlanFunction.DOUBLE_CODE, List.of(value));
            case DATE -> value + " - DATE '1970-01-01'";
            case TIMESTAMP, TIMESTAMPTZ -> "epoch_us(" + value + ")";
            case NUMERIC -> "replace(CAST(" + value + " AS VARCHAR), '.', '')";
            default -> value;
        };
        return "CAST(" + code + " AS BIGINT)";
    }
}
