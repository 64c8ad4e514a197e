package io.minitable.sample.replica;

import io.micrometer.core.instrument.Gauge;
import io.minitable.core.HashBand;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Loop;
import io.minitable.sample.replica.OpenReplica.Band;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Holds each read until some replica here can answer it exactly. */
final class Admission implements ReadGate {
    private static final int MAX_WAITING = 10_000;

    private final Environment environment;
    private final Replicas replicas;
    private final Set<Waiter> waiters = new LinkedHashSet<>();

    /** Rows to be read, from any replica that passes the filter. */
    record Demand(Predicate<ShardReplica> from, KeyRange keys, HashBand hashes, long watermark, int columnCount) {}

    private record Waiter(Demand demand, CompletableFuture<PinnedRead> result) {}

    Admission(Environment environment, Replicas replicas) {
        this.environment = environment;
        this.replicas = replicas;
    }

    void start() {
        replicas.onChange(() -> List.copyOf(waiters).forEach(this::judge));
        Gauge.builder("minitable.sample.waiting.reads", waiters::size)
                .description("Reads that wait for a frontier")
                .register(environment.meters());
    }

    @Override
    public CompletableFuture<PinnedRead> pin(Read read, Duration patience) {
        Predicate<ShardReplica> ofTable = replica -> {
            ShardReplica.Assignment assignment = replica.assignment();
            return assignment != null
                    && assignment.table().id() == read.tableId()
                    && assignment.unsampledCells().equals(read.unsampledCells());
        };
        return pin(
                new Demand(ofTable, read.keys(), read.sample().hashes(), read.watermark(), read.columnCount()),
                patience);
    }

    CompletableFuture<PinnedRead> pin(Demand demand, Duration patience) {
        Waiter waiter = new Waiter(demand, new CompletableFuture<>());
        judge(waiter);
        if (!waiter.result.isDone() && waiters.size() >= MAX_WAITING) {
            waiter.result.completeExceptionally(refusal(SqlState.OVERLOADED, "has too many reads waiting"));
        }
        if (!waiter.result.isDone()) {
            waiters.add(waiter);
            Loop.Timer deadline = environment.loop().schedule(patience, () -> {
                waiters.remove(waiter);
                waiter.result.completeExceptionally(refusal(
                        SqlState.UNAVAILABLE,
                        "has not reached watermark " + demand.watermark + " for the keys " + demand.keys));
            });
            waiter.result.whenComplete((_, _) -> deadline.cancel());
        }
        return waiter.result;
    }

    /** Admits the read, refuses it if it can never be admitted here, or else leaves it waiting. */
    private void judge(Waiter waiter) {
        Demand demand = waiter.demand;
        boolean tooOld = false;
        boolean mayCatchUp = false;
        for (ShardReplica replica : replicas.all()) {
            OpenReplica open = replica.open();
            if (open == null || !demand.from.test(replica) || !open.keys().encloses(demand.keys)) {
                continue;
            }
            List<Band> bands = open.bandsCovering(demand.hashes).orElse(List.of());
            if (bands.isEmpty() || open.schema().columns().size() < demand.columnCount) {
                mayCatchUp = true;
            } else if (bands.stream().allMatch(band -> band.coverage().window().contains(demand.watermark))) {
                admit(waiter, open.pin(bands, demand.keys, demand.watermark));
                return;
            } else if (bands.stream().anyMatch(band -> band.coverage().window().floor() > demand.watermark)) {
                tooOld = true;
            } else {
                mayCatchUp = true;
            }
        }
        if (tooOld && !mayCatchUp) {
            waiters.remove(waiter);
            waiter.result.completeExceptionally(
                    refusal(SqlState.TOO_STALE, "no longer has the sample as of watermark " + demand.watermark));
        }
    }

    private void admit(Waiter waiter, PinnedRead read) {
        waiters.remove(waiter);
        if (!waiter.result.complete(read)) {
            read.close();
        }
    }

    private MinitableException refusal(SqlState state, String reason) {
        return state.error("sample server " + environment.self().getName() + " " + reason);
    }
}
