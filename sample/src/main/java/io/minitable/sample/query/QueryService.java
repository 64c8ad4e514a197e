package io.minitable.sample.query;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.minitable.core.CellSet;
import io.minitable.core.Rate;
import io.minitable.core.Sample;
import io.minitable.protocol.Baseline;
import io.minitable.protocol.QueryPage;
import io.minitable.protocol.SampleQueryRequest;
import io.minitable.query.exchange.OwnerService;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Worker;
import io.minitable.rpc.memory.CacheBudget;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.sample.replica.ReadGate;
import io.minitable.scheduling.PageSource;
import io.minitable.scheduling.QueryHost;
import io.minitable.scheduling.Requester;
import io.minitable.sql.fragment.BroadcastCache;
import io.minitable.vector.scan.Lifetime;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Serves the partial queries that gateways send to a sample server. */
public final class QueryService implements AutoCloseable {
    /** A slot stands empty while the loop hands it on, and idle while its query waits for a result that another has. */
    private static final int SPARE_SLOTS = 2;

    private final Environment environment;
    private final ReadGate gate;
    private final QueryEngines engines;
    private final QueryHost<ShardSession> host;
    private final BroadcastCache broadcasts;
    private final HeldSides heldSides;
    private final IdleResults idleResults;
    private final Counter refreshes;
    private final Counter scans;
    private @Nullable OwnerService owner;

    private QueryService(Environment environment, ReadGate gate, Path folder, IntFunction<Executor> background) {
        this.environment = environment;
        this.gate = gate;
        CacheBudget caches = environment.memory().caches();
        this.engines = new QueryEngines(environment.settings(), caches, environment.meters(), folder, background);
        this.host = new QueryHost<>(
                environment, "sample", QueryMethods.SAMPLE_PAGING, engines.threads() + SPARE_SLOTS, engines::session);
        this.broadcasts = new BroadcastCache(
                environment
                        .settings()
                        .bytes("sample.join_memory", Runtime.getRuntime().maxMemory() / 4),
                Lifetime.OF_SENT_SIDES,
                caches);
        this.heldSides = new HeldSides(environment.memory());
        Gauge.builder("minitable.sample.join.bytes", broadcasts, BroadcastCache::sizeBytes)
                .description("Memory of the sides of joins that are kept for repeated queries")
                .register(environment.meters());
        this.idleResults = new IdleResults(environment, gate, engines);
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
        return start(environment, gate, folder, threads -> {
            Worker worker = environment.newBackgroundWorker("sample-long-scan", threads);
            return task -> {
                var _ = worker.run(task::run);
            };
        });
    }

    /** The same, where {@code background} makes the threads for long scans. A query's own thread blocks until they are done. */
    public static QueryService start(
            Environment environment, ReadGate gate, Path folder, IntFunction<Executor> background) {
        var service = new QueryService(environment, gate, folder, background);
        environment.rpc().serve(QueryMethods.SAMPLE_QUERY, service::query);
        environment.rpc().receive(QueryMethods.SAMPLE_BROADCAST, service.broadcasts::add);
        return service;
    }

    /** Fails the queries that wait for long while the condition holds, so that their gateways ask another replica. */
    public void abandonStuckWhile(BooleanSupplier diskHangs) {
        host.abandonStuckWhile(diskHangs);
    }

    /** From now on, refreshes the kept results that a fold would leave behind, to their tables' latest watermarks. */
    public void refreshIdleResults(LongFunction<OptionalLong> watermarks) {
        idleResults.start(watermarks);
    }

    /** From now on, also answers for the partitions of large results. */
    public void ownPartitions(OwnerService service) {
        owner = service;
    }

    /** Has the executor compiled before queries come, which takes a core for a few seconds. */
    public CompletableFuture<Void> rehearse(int rounds) {
        return environment.newWorker("sample-rehearsal", 1).run(() -> Rehearsal.run(engines, rounds));
    }

    /** Ends the workers, which otherwise end with the process. */
    @Override
    public void close() {
        engines.close();
    }

    private CompletableFuture<QueryPage> query(SampleQueryRequest request) {
        SampleQueryRequest complete = withSides(request);
        return host.start(
                        request.getQueryId(),
                        Requester.of(request),
                        request.getTimeoutMillis(),
                        () -> admitWithSides(complete))
                .whenComplete((page, failure) -> {
                    if (failure == null) {
                        (page.getRefreshed() ? refreshes : scans).increment();
                    }
                });
    }

    private SampleQueryRequest withSides(SampleQueryRequest request) {
        SampleQueryRequest.Builder complete = request.toBuilder().setQuery(broadcasts.complete(request.getQuery()));
        if (request.getSubscription().getBaseline().hasQuery()) {
            Baseline.Builder baseline = complete.getSubscriptionBuilder().getBaselineBuilder();
            baseline.setQuery(broadcasts.complete(baseline.getQuery()));
        }
        return complete.build();
    }

    private CompletableFuture<PageSource<ShardSession>> admitWithSides(SampleQueryRequest request) {
        Runnable release = heldSides.hold(request);
        return CompletableFuture.completedFuture(request)
                .thenCompose(_ -> admit(request, release))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        release.run();
                    }
                });
    }

    /** The difference from a later baseline needs the changes up to that, so the read is admitted at the later of the two. */
    private CompletableFuture<PageSource<ShardSession>> admit(SampleQueryRequest request, Runnable onClose) {
        if (request.getSubscription().hasPartition()) {
            return CompletableFuture.completedFuture(new OwnerQuery(requireNonNull(owner), request, onClose));
        }
        var read = new ReadGate.Read(
                request.getTableId(),
                Messages.range(request.getKeys()),
                new Sample(Messages.sampling(request.getBy()), Rate.parse(request.getRate())),
                Math.max(
                        request.getWatermark(),
                        request.getSubscription().getBaseline().getWatermark()),
                request.getColumnCount(),
                new CellSet(request.getUnsampledCells()));
        idleResults.note(read);
        return gate.pin(read, Duration.ofMillis(request.getWaitMillis()))
                .thenApply(pin -> new ShardQuery(
                        engines,
                        request,
                        read,
                        pin,
                        reason -> environment.loop().execute(() -> host.stop(request.getQueryId(), reason)),
                        onClose));
    }
}
