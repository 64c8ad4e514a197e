package io.minitable.scheduling;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;

/** Where a query runs: in this process's engine, or in a worker. */
public interface QuerySession extends AutoCloseable {
    /** Makes the running statement, and any later one, fail with {@code reason}. Any thread may call it; it never blocks. */
    void cancel(MinitableException reason);

    /** Makes the running statement, and any later one, fail with 57014. */
    default void cancel() {
        cancel(SqlState.QUERY_CANCELED.error("canceling statement due to user request"));
    }

    @Override
    void close();
}
