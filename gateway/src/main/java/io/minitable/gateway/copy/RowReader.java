package io.minitable.gateway.copy;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Cuts the bytes of a COPY into rows and fields. */
interface RowReader {
    /** Escapes and hex make a row several times longer here than when it is stored. */
    int MAX_ROW_BYTES = 8 << 20;

    /** The next row's fields, with null for NULL, or null after the last row. */
    @Nullable
    List<byte @Nullable []> next();

    /** The fields of the latest row that asked for their columns' defaults. */
    default BitSet defaulted() {
        return new BitSet(0);
    }

    /** The line on which the latest row began, from 1. */
    long line();

    static MinitableException rowTooLong() {
        return SqlState.LIMIT_EXCEEDED.error(
                "a row is longer than " + MAX_ROW_BYTES + " bytes",
                "Check the format, and look for an unclosed quote.");
    }
}
