package io.minitable.sample.refresh;

import io.minitable.protocol.RowBatch;

/** A partial result that was read from cells. */
public sealed interface Partial {
    /** SQL that gives it, which is valid until the kept result is closed. */
    record Pending(String sql) implements Partial {}

    /** All its rows, for a query without a {@code finish}. */
    record Ready(RowBatch rows) implements Partial {}
}
