package io.minitable.tablet.server;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.minitable.core.SqlState;
import io.minitable.duckdb.worker.EngineWorkers;
import io.minitable.query.execute.ConstantQueries;
import io.minitable.query.fetch.Cancellation;
import io.minitable.query.fetch.Spools;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Worker;
import io.minitable.sql.bind.BoundQuery;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Computes the defaults of columns that the evaluator leaves to the engine. */
public interface DefaultEngine {
    Duration TIME_LIMIT = Duration.ofSeconds(20);

    /** For a server that has no engine. */
    DefaultEngine NONE = _ -> CompletableFuture.completedFuture(List.of());

    /** The first rows of a query of one column, at least as many as one request can hold. Completes on the loop. */
    CompletableFuture<List<@Nullable Object>> values(BoundQuery query);

    static DefaultEngine in(EngineWorkers workers, Environment environment) {
        Worker threads = environment.newWorker("tablet-defaults", 2);
        var spools = new Spools(
                workers.folder(), environment.memory(), environment.settings(), new CompositeMeterRegistry());
        return query -> {
            var cancellation = new Cancellation();
            Loop.Timer limit = environment
                    .loop()
                    .schedule(
                            TIME_LIMIT,
                            () -> cancellation.cancel(SqlState.QUERY_CANCELED.error("the default takes too long")));
            return threads.<List<@Nullable Object>>call(() -> ConstantQueries.values(
                            query, WriteService.MAX_REQUEST_BYTES, workers.session(), spools, cancellation))
                    .whenComplete((_, _) -> limit.cancel());
        };
    }
}
