package io.minitable.sample.query;

import com.sun.management.OperatingSystemMXBean;
import io.micrometer.core.instrument.Counter;
import io.minitable.core.Rate;
import io.minitable.core.Settings;
import io.minitable.engine.query.PageSource;
import io.minitable.engine.query.QueryHost;
import io.minitable.engine.worker.EngineWorkers;
import io.minitable.engine.worker.WorkerOptions;
import io.minitable.engine.worker.WorkerSession;
import io.minitable.protocol.QueryPage;
import io.minitable.protocol.SampleQueryRequest;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Messages;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.sample.replica.ReadGate;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Serves the partial queries that gateways send to a sample server. */
public final class QueryService implements AutoCloseable {
    private static final Duration SPARE_WORKER_IDLE_LIMIT = Duration.ofMinutes(1);

    /** A slot stands empty while the loop hands it on, and idle while its query waits for a result that another has. */
    private static final int SPARE_SLOTS = 2;

    private final Environment environment;
    private final ReadGate gate;
    private final EngineWorkers workers;
    private final QueryHost<WorkerSession> host;
    private final Counter refreshes;
    private final Counter scans;

    private QueryService(Environment environment, ReadGate gate, Path folder) {
        Settings settings = environment.settings();
        long machineBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        long memoryBytes = settings.bytes("sample.memory", Math.max(machineBytes / 6, 256L << 20));
        int threads = settings.count(
                "sample.query_threads", Math.min(Runtime.getRuntime().availableProcessors(), 16));
        int scanThreads = settings.count("sample.scan_threads", Math.ceilDiv(threads, 2));
        this.environment = environment;
        this.gate = gate;
        this.workers = new EngineWorkers(
                folder,
                new WorkerOptions(memoryBytes, scanThreads, SPARE_WORKER_IDLE_LIMIT, true, List.of()),
                Thread::startVirtualThread,
                environment.meters(),
                "sample");
        this.host = new QueryHost<>(
                environment, "sample", QueryMethods.SAMPLE_PAGING, threads + SPARE_SLOTS, workers::session);
        this.refreshes = answeredBy("refresh");
        this.scans = answeredBy("scan");
    }

    private Counter answeredBy(String plan) {
        return Counter.builder("minitable.sample.queries")
                .tag("by", plan)
                .description("Partial queries answered, by a refresh or by a scan")
                .register(environment.meters());
    }

    /** Starts serving, on the gate's loop. The gate's stores must be column stores. The folder is for scratch files. */
    public static QueryService start(Environment environment, ReadGate gate, Path folder) {
        var service = new QueryService(environment, gate, folder);
        environment.rpc().serve(QueryMethods.SAMPLE_QUERY, service::query);
        return service;
    }

    /** Ends the workers, which otherwise end with the process. */
    @Override
    public void close() {
        workers.close();
    }

    private CompletableFuture<QueryPage> query(SampleQueryRequest request) {
        return host.start(request.getQueryId(), request.getTimeoutMillis(), () -> admit(request))
                .whenComplete((page, failure) -> {
                    if (failure == null) {
                        (page.getRefreshed() ? refreshes : scans).increment();
                    }
                });
    }

    private CompletableFuture<PageSource<WorkerSession>> admit(SampleQueryRequest request) {
        var read = new ReadGate.Read(
                request.getTableId(),
                Messages.range(request.getKeys()),
                Rate.parse(request.getRate()),
                request.getWatermark(),
                request.getColumnCount());
        return gate.pin(read, Duration.ofMillis(request.getWaitMillis()))
                .thenApply(pin -> new ShardQuery(
                        request.getQuery(),
                        read,
                        pin,
                        reason -> environment.loop().execute(() -> host.stop(request.getQueryId(), reason))));
    }
}
