package io.minitable.sample.query;

import io.minitable.core.MinitableException;
import io.minitable.duckdb.worker.WorkerSession;
import io.minitable.scheduling.QuerySession;
import io.minitable.vector.derive.QueryDeriver;
import org.jspecify.annotations.Nullable;

/** What one query may have running, in the executor or in DuckDB, and the means to stop it. */
final class ShardSession implements QuerySession {
    private final WorkerSession worker;
    private final QueryDeriver deriver;
    private volatile @Nullable MinitableException cancelled;

    ShardSession(WorkerSession worker, QueryDeriver deriver) {
        this.worker = worker;
        this.deriver = deriver;
    }

    WorkerSession worker() {
        return worker;
    }

    QueryDeriver deriver() {
        return deriver;
    }

    boolean isCancelled() {
        return cancelled != null;
    }

    void throwIfCancelled() {
        MinitableException reason = cancelled;
        if (reason != null) {
            throw reason;
        }
    }

    @Override
    public void cancel(MinitableException reason) {
        cancelled = reason;
        deriver.cancel(reason);
        worker.cancel(reason);
    }

    @Override
    public void close() {
        try (worker) {
            deriver.close();
        }
    }
}
