package io.minitable.gateway.history;

import com.google.common.collect.Lists;
import io.minitable.client.Table;
import io.minitable.client.Write;
import io.minitable.client.WriteResult;
import io.minitable.core.LiveSettings;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Throttle;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Writes to histories in an even trickle. A tablet server applies a log entry in one go, and the ticks of its other tablets wait meanwhile,
 * which raises the live samples' age. Any thread may use it.
 */
final class PacedWrites {
    private static final int ROWS_AT_ONCE = 100;

    /** Writing a row on three replicas and two shards takes about as long as moving so many more bytes. */
    private static final int ROW_COST_BYTES = 512;

    private final Loop loop;
    private final Throttle pace;

    PacedWrites(Environment environment) {
        this.loop = environment.loop();
        this.pace = new Throttle(environment, LiveSettings.HISTORY_PACE);
    }

    /** Blocks until all are acknowledged, and gives the highest commit timestamp, or 0. */
    long write(Table history, List<Write> writes, Cancellation cancellation) {
        List<CompletableFuture<WriteResult>> results = new ArrayList<>();
        for (List<Write> some : Lists.partition(writes, ROWS_AT_ONCE)) {
            long costBytes = some.stream()
                    .mapToLong(
                            write -> write.key().bytes().length + write.value().size() + ROW_COST_BYTES)
                    .sum();
            var _ = cancellation.await(loop.submit(() -> pace.admit(costBytes)).thenApply(_ -> true));
            results.addAll(history.interruptedBy(cancellation::check).writeAll(some));
        }
        return cancellation.await(Futures.all(results)).stream()
                .mapToLong(WriteResult::commitTimestamp)
                .max()
                .orElse(0);
    }
}
