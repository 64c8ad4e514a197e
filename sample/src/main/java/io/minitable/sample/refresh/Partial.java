package io.minitable.sample.refresh;

import io.minitable.protocol.RowBatch;

/** A partial result that was read from cells. */
public sealed interface Partial {
    /** SQL that gives all its groups, which is valid until the kept result is closed. */
    record Pending(String sql) implements Partial {}

    /** All its rows, after the query's {@code cut} and before its {@code finish}. */
    record Ready(RowBatch rows) implements Partial {}
}
