package io.minitable.sample.query;

import com.google.common.cache.CacheBuilder;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Worker;
import io.minitable.rpc.cluster.Retention;
import io.minitable.sample.replica.PinnedRead;
import io.minitable.sample.replica.ReadGate;
import io.minitable.sample.store.ColumnShard;
import io.minitable.vector.block.ShardView;
import io.minitable.vector.scan.ShapeCache;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refreshes the kept results that nobody has asked for lately, before a fold forgets the changes since. So a dashboard that is refreshed
 * every five minutes is not scanned each time. It also builds the successors of aging results. Its state belongs to the loop.
 */
final class IdleResults {
    private static final Logger LOG = LoggerFactory.getLogger(IdleResults.class);
    private static final int MAX_READS = 10_000;

    private final Environment environment;
    private final ReadGate gate;
    private final QueryEngines engines;
    private final long retentionMicros;
    /** What queries have read lately, each with a watermark of 0. */
    private final Set<ReadGate.Read> reads = Collections.newSetFromMap(CacheBuilder.newBuilder()
            .maximumSize(MAX_READS)
            .expireAfterWrite(ShapeCache.IDLE_LIMIT)
            .<ReadGate.Read, Boolean>build()
            .asMap());

    IdleResults(Environment environment, ReadGate gate, QueryEngines engines) {
        this.environment = environment;
        this.gate = gate;
        this.engines = engines;
        this.retentionMicros = Retention.micros(environment.settings());
    }

    void note(ReadGate.Read read) {
        reads.add(at(0, read));
    }

    private static ReadGate.Read at(long watermark, ReadGate.Read read) {
        return new ReadGate.Read(
                read.tableId(), read.keys(), read.sample(), watermark, read.columnCount(), read.unsampledCells());
    }

    /** The function gives a table's latest watermark. */
    void start(LongFunction<OptionalLong> watermarks) {
        schedule(watermarks, environment.newBackgroundWorker("sample-idle-results", 1));
    }

    /** With two minutes of retention, a round starts every 20 s and takes the results that are over 80 s old. */
    private void schedule(LongFunction<OptionalLong> watermarks, Worker worker) {
        environment.loop().schedule(Duration.of(retentionMicros / 6, ChronoUnit.MICROS), () -> {
            CompletableFuture<Void> round = Futures.done();
            for (ReadGate.Read read : reads) {
                round = round.thenCompose(_ -> refresh(read, watermarks.apply(read.tableId()), worker));
            }
            round.thenRun(() -> schedule(watermarks, worker));
        });
    }

    /** It never fails. A read whose replica has gone is forgotten. */
    private CompletableFuture<Void> refresh(ReadGate.Read noted, OptionalLong watermark, Worker worker) {
        if (watermark.isEmpty()) {
            return Futures.done();
        }
        ReadGate.Read read = at(watermark.getAsLong(), noted);
        return gate.pin(read, Duration.ofSeconds(1))
                .thenCompose(pin -> worker.run(() -> refresh(read, pin)))
                .exceptionallyCompose(failure -> {
                    LOG.debug("Idle results of {} were not refreshed", read, failure);
                    reads.remove(noted);
                    return Futures.done();
                });
    }

    private void refresh(ReadGate.Read read, PinnedRead pin) {
        var scope = new ShardView.Scope(read.keys(), read.sample().rate().lastHash(), read.watermark());
        try (pin;
                ShardSession session = engines.session();
                ShardView view = ((ColumnShard) pin.store()).view(scope, pin.bandIds(), session::cancel)) {
            pin.verify();
            engines.executor()
                    .refreshIdle(
                            view,
                            read.watermark() - retentionMicros / 3 * 2,
                            session.deriver(),
                            session::throwIfCancelled);
            engines.executor().renewAging(view, session.deriver(), session::throwIfCancelled);
        }
    }
}
