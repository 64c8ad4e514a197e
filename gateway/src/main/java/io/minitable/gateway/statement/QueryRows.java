package io.minitable.gateway.statement;

import io.minitable.query.execute.QueryResult;
import org.jspecify.annotations.Nullable;

/** The rows of a query. Only its result holds any, so that it can put them away while the client pauses. */
public final class QueryRows implements Rows {
    private final QueryResult result;
    private final Runnable beforeEach;
    private final Runnable afterClose;
    private boolean isOneAhead;

    QueryRows(QueryResult result, Runnable beforeEach, Runnable afterClose) {
        this.result = result;
        this.beforeEach = beforeEach;
        this.afterClose = afterClose;
    }

    /** Fetches the first row now. If that fails, these are closed. */
    QueryRows readAhead() {
        try {
            var _ = next();
            isOneAhead = true;
            return this;
        } catch (RuntimeException failure) {
            close();
            throw failure;
        }
    }

    @Override
    public @Nullable Object @Nullable [] next() {
        if (isOneAhead) {
            isOneAhead = false;
            return result.current();
        }
        beforeEach.run();
        return result.next();
    }

    /** The row that {@link #next} gave last. */
    public @Nullable Object @Nullable [] current() {
        return isOneAhead ? null : result.current();
    }

    /** See {@link QueryResult#rest}. */
    public void rest() {
        result.rest();
    }

    @Override
    public void close() {
        try {
            result.close();
        } finally {
            afterClose.run();
        }
    }
}
