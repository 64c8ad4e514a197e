package io.minitable.query.fetch;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.core.MinitableException;
import io.minitable.protocol.BroadcastBatch;
import io.minitable.protocol.QueryPage;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.sql.fragment.Broadcast;
import io.minitable.sql.fragment.BroadcastCache;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Sends a sample server the broadcasts that it lacks, once for all the queries that find so together. */
final class BroadcastSender {
    private static final Duration BATCH_TIMEOUT = Duration.ofSeconds(10);

    private final Rpc rpc;
    private final Counter bytesSent;
    private final Map<Delivery, CompletableFuture<?>> underWay = new ConcurrentHashMap<>();

    private record Delivery(String address, Broadcast side) {}

    BroadcastSender(Rpc rpc, MeterRegistry meters) {
        this.rpc = rpc;
        this.bytesSent = Counter.builder("minitable.gateway.broadcast.bytes")
                .description("Sides of joins sent to sample servers that did not hold them")
                .register(meters);
    }

    /** Asks for the first page, and again if the server first needs the broadcasts that the query names. */
    CompletableFuture<QueryPage> ask(
            String address, List<Broadcast> sides, Supplier<CompletableFuture<QueryPage>> query) {
        if (sides.isEmpty()) {
            return query.get();
        }
        return query.get()
                .exceptionallyCompose(failure ->
                        MinitableException.from(failure).is(BroadcastCache.MISSING)
                                ? CompletableFuture.allOf(sides.stream()
                                                .map(side -> deliver(new Delivery(address, side)))
                                                .toArray(CompletableFuture<?>[]::new))
                                        .thenCompose(_ -> query.get())
                                : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<?> deliver(Delivery delivery) {
        CompletableFuture<?> sent = underWay.computeIfAbsent(delivery, _ -> send(delivery, 0));
        return sent.whenComplete((_, _) -> underWay.remove(delivery, sent));
    }

    private CompletableFuture<?> send(Delivery delivery, int index) {
        Broadcast side = delivery.side;
        if (index == side.batches().size()) {
            return CompletableFuture.completedFuture(side);
        }
        BroadcastBatch batch = BroadcastBatch.newBuilder()
                .setName(side.name())
                .setIndex(index)
                .setRows(side.batches().get(index))
                .build();
        bytesSent.increment(batch.getSerializedSize());
        return rpc.call(delivery.address, QueryMethods.SAMPLE_BROADCAST, batch, BATCH_TIMEOUT)
                .thenCompose(_ -> send(delivery, index + 1));
    }
}
