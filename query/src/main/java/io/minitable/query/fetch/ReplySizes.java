package io.minitable.query.fetch;

import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.RowValue;
import io.minitable.core.SqlState;
import io.minitable.rpc.memory.Claim;
import java.util.Optional;
import java.util.function.IntFunction;

/**
 * Reads rows whose size is not known, with room for them before they come. It first asks for a small reply, which needs no wait,
 * so that small reads are not held up by large ones, and reads of a tablet that is down hold no memory.
 */
public final class ReplySizes {
    public static final int SMALL_BYTES = 64 << 10;

    /** Enough for any one row. */
    static final int ROW_BYTES = RowValue.MAX_BYTES + 2 * Key.MAX_BYTES;

    public static final int LARGEST_BYTES = 8 << 20;

    /** A reply is held as it came and as values. */
    private static final int HEAP_BYTES_FOR_A_BYTE = 4;

    private ReplySizes() {}

    /**
     * The result for the least size that is enough, which the claim then covers. Empty if none is.
     *
     * @param read is given the most bytes that it may ask for, and fails with 54000 if they are too few
     */
    public static <T> Optional<T> read(Claim claim, int leastBytes, Cancellation cancellation, IntFunction<T> read) {
        for (int bytes = leastBytes; ; bytes = bytes < ROW_BYTES ? ROW_BYTES : LARGEST_BYTES) {
            cancellation.obtain(claim, (long) HEAP_BYTES_FOR_A_BYTE * bytes);
            try {
                return Optional.of(read.apply(bytes));
            } catch (MinitableException failure) {
                if (!failure.is(SqlState.LIMIT_EXCEEDED)) {
                    throw failure;
                }
            }
            if (bytes >= LARGEST_BYTES) {
                claim.close();
                return Optional.empty();
            }
        }
    }
}
