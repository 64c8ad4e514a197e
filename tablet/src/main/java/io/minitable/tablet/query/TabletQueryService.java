package io.minitable.tablet.query;

import com.google.common.base.Suppliers;
import io.minitable.core.KeyRange;
import io.minitable.core.TableSchema;
import io.minitable.engine.Engine;
import io.minitable.engine.RowScans;
import io.minitable.engine.query.QueryHost;
import io.minitable.protocol.QueryPage;
import io.minitable.protocol.TabletQueryRequest;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Worker;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.tablet.api.LocalTablets;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Serves the partial queries that gateways send to tablet leaders. */
public final class TabletQueryService {
    private final LocalTablets tablets;
    private final QueryHost host;
    private final Supplier<Reader> reader;

    /** DuckDB's own threads take their priority from this one, and so give way to writes. */
    private final Worker opener;

    private boolean isOpen;

    private record Reader(Engine engine, RowScans scans) {}

    private TabletQueryService(Environment environment, LocalTablets tablets, Path folder) {
        long memoryBytes = environment.settings().bytes("tablet.query_memory", 256L << 20);
        int threads = environment.settings().count("tablet.query_threads", 2);
        int scanThreads = environment
                .settings()
                .count("tablet.scan_threads", Math.min(8, Runtime.getRuntime().availableProcessors()));
        this.reader = Suppliers.memoize(() -> {
            Engine engine = Engine.open(folder, memoryBytes, scanThreads);
            return new Reader(engine, new RowScans(engine));
        });
        this.opener = environment.newBackgroundWorker("tablet-engine", 1);
        this.tablets = tablets;
        this.host = new QueryHost(
                environment,
                "tablet",
                QueryMethods.TABLET_PAGING,
                threads,
                () -> reader.get().engine().session());
    }

    /** Starts serving, on the tablets' loop. The folder is for scratch files, and is made when first needed. */
    public static void start(Environment environment, LocalTablets tablets, Path folder) {
        environment.rpc().serve(QueryMethods.TABLET_QUERY, new TabletQueryService(environment, tablets, folder)::query);
    }

    private CompletableFuture<QueryPage> query(TabletQueryRequest request) {
        KeyRange keys = Messages.range(request.getKeys());
        TableSchema schema = Messages.schema(request.getSchema());
        return host.start(
                request.getQueryId(),
                request.getTimeoutMillis(),
                () -> opened().thenCompose(_ -> request.hasPin()
                                ? CompletableFuture.completedFuture(tablets.pinnedView(request.getPin()))
                                : tablets.linearizableView(request.getTableId(), keys.start()))
                        .thenApply(view -> new TabletQuery(
                                request.getQuery(),
                                schema,
                                keys,
                                view,
                                reader.get().scans())));
    }

    private CompletableFuture<Void> opened() {
        return isOpen ? Futures.done() : opener.call(reader::get).thenRun(() -> isOpen = true);
    }
}
