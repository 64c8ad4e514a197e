package io.minitable.sample.query;

import io.micrometer.core.instrument.Counter;
import io.minitable.core.Rate;
import io.minitable.engine.EngineSession;
import io.minitable.engine.query.PageSource;
import io.minitable.engine.query.QueryHost;
import io.minitable.protocol.QueryPage;
import io.minitable.protocol.SampleQueryRequest;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Messages;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.sample.replica.ReadGate;
import io.minitable.sample.store.DuckDbStorage;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Serves the partial queries that gateways send to a sample server. */
public final class QueryService {
    /** A slot stands empty while the loop hands it on, and idle while its query waits for a result that another has. */
    private static final int SPARE_SLOTS = 2;

    private final Environment environment;
    private final ReadGate gate;
    private final QueryHost<EngineSession> host;
    private final Counter refreshes;
    private final Counter scans;

    private QueryService(Environment environment, ReadGate gate, DuckDbStorage storage) {
        this.environment = environment;
        this.gate = gate;
        this.host = new QueryHost<>(
                environment,
                "sample",
                QueryMethods.SAMPLE_PAGING,
                storage.threads() + SPARE_SLOTS,
                storage.engine()::session);
        this.refreshes = answeredBy("refresh");
        this.scans = answeredBy("scan");
    }

    private Counter answeredBy(String plan) {
        return Counter.builder("minitable.sample.queries")
                .tag("by", plan)
                .description("Partial queries answered, by a refresh or by a scan")
                .register(environment.meters());
    }

    /** Starts serving, on the gate's loop. The gate's stores must be those of {@code storage}. */
    public static void start(Environment environment, ReadGate gate, DuckDbStorage storage) {
        var service = new QueryService(environment, gate, storage);
        environment.rpc().serve(QueryMethods.SAMPLE_QUERY, service::query);
    }

    private CompletableFuture<QueryPage> query(SampleQueryRequest request) {
        return host.start(request.getQueryId(), request.getTimeoutMillis(), () -> admit(request))
                .whenComplete((page, failure) -> {
                    if (failure == null) {
                        (page.getRefreshed() ? refreshes : scans).increment();
                    }
                });
    }

    private CompletableFuture<PageSource<EngineSession>> admit(SampleQueryRequest request) {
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
