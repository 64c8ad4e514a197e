package io.minitable.sample.query;

import io.minitable.core.MinitableException;
import io.minitable.duckdb.worker.WorkerSession;
import io.minitable.scheduling.QuerySession;
import io.minitable.vector.derive.QueryDeriver;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** What one query may have running, in the executor or in DuckDB, and the means to stop it. */
final class ShardSession implements QuerySession {
    private final WorkerSession worker;
    private final QueryDeriver deriver;
    private final CompletableFuture<MinitableException> cancellation = new CompletableFuture<>();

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
        return cancellation.isDone();
    }

    /** Completes with the reason once the query is cancelled. */
    CompletionStage<MinitableException> cancellation() {
        return cancellation;
    }

    void throwIfCancelled() {
        if (isCancelled()) {
            throw cancellation.join();
        }
    }

    @Override
    public void cancel(MinitableException reason) {
        cancellation.complete(reason);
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
