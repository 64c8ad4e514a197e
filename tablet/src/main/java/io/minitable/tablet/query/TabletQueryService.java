package io.minitable.tablet.query;

import io.minitable.core.KeyRange;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.duckdb.worker.EngineWorkers;
import io.minitable.duckdb.worker.WorkerOptions;
import io.minitable.duckdb.worker.WorkerSession;
import io.minitable.protocol.PinnedKeys;
import io.minitable.protocol.QueryPage;
import io.minitable.protocol.TabletQueryRequest;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Worker;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.scheduling.PageSource;
import io.minitable.scheduling.QueryHost;
import io.minitable.tablet.api.LocalTablet;
import io.minitable.tablet.api.LocalTablets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/** Serves the partial queries that gateways send to tablet leaders. */
public final class TabletQueryService {

    private final LocalTablets tablets;
    private final LongConsumer onRead;
    private final QueryHost<WorkerSession> host;

    private TabletQueryService(
            Environment environment, LocalTablets tablets, EngineWorkers workers, LongConsumer onRead) {
        this.onRead = onRead;
        int threads = environment.settings().count("tablet.query_threads", 2);
        this.tablets = tablets;
        this.host = new QueryHost<>(environment, "tablet", QueryMethods.TABLET_PAGING, threads, workers::session);
    }

    /** A tablet server's workers. The folder is for scratch files, and is made when first needed. */
    public static EngineWorkers workers(Environment environment, Path folder) {
        long memoryBytes = environment.settings().bytes("tablet.query_memory", 256L << 20);
        int scanThreads = environment
                .settings()
                .count("tablet.scan_threads", Math.min(8, Runtime.getRuntime().availableProcessors()));
        Duration idleLimit = environment.settings().duration("tablet.worker_idle_limit", Duration.ofMinutes(5));
        // Workers take their priority from these threads, and so give way to writes too.
        Worker readers = environment.newBackgroundWorker("tablet-rows", scanThreads);
        return new EngineWorkers(
                folder,
                new WorkerOptions(memoryBytes, scanThreads, idleLimit, false, List.of()),
                task -> readers.run(task::run),
                environment.meters(),
                "tablet");
    }

    /** Starts serving, on the tablets' loop. While reads hang, queries that seem stuck are sent to another replica. {@code onRead} is given the id of each tablet that a query reads. */
    public static void start(
            Environment environment,
            LocalTablets tablets,
            EngineWorkers workers,
            BooleanSupplier readsHang,
            LongConsumer onRead) {
        var service = new TabletQueryService(environment, tablets, workers, onRead);
        environment.rpc().serve(QueryMethods.TABLET_QUERY, service::query);
        service.host.abandonStuckWhile(readsHang);
    }

    private CompletableFuture<QueryPage> query(TabletQueryRequest request) {
        KeyRange keys = Messages.range(request.getKeys());
        Optional.ofNullable(tablets.find(request.getTableId(), keys.start()))
                .map(LocalTablet::id)
                .ifPresent(onRead::accept);
        request.getMoreList().forEach(more -> onRead.accept(more.getPin().getTabletId()));
        TableSchema schema = Messages.schema(request.getSchema());
        int pageBytes = request.getPageBytes() > 0
                ? Math.min(request.getPageBytes(), PageSource.PAGE_BYTES)
                : PageSource.PAGE_BYTES;
        return host.start(
                request.getQueryId(),
                request.getTimeoutMillis(),
                () -> (request.hasPin()
                                ? CompletableFuture.completedFuture(tablets.pinnedView(request.getPin()))
                                : tablets.linearizableView(request.getTableId(), keys))
                        .thenApply(view -> new TabletQuery(
                                request.getQuery(),
                                schema,
                                withMore(Pieces.Range.within(view, keys), request.getMoreList()),
                                pageBytes)));
    }

    private List<Pieces.Range> withMore(Pieces.Range first, List<PinnedKeys> more) {
        List<Pieces.Range> ranges = new ArrayList<>(List.of(first));
        try {
            for (PinnedKeys pinned : more) {
                KeyRange keys = Messages.range(pinned.getKeys());
                ranges.add(new Pieces.Range(tablets.pinnedView(pinned.getPin()), keys));
                if (!ranges.getLast().view().range().encloses(keys)) {
                    throw SqlState.SERIALIZATION_FAILURE.error("a server's pin lacks some of the keys " + keys);
                }
            }
            return ranges;
        } catch (RuntimeException failure) {
            ranges.forEach(range -> range.view().close());
            throw failure;
        }
    }
}
