package io.minitable.sample.replica;

import io.minitable.protocol.BandDescriptor;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.cluster.Retention;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Folds every band in turn, once an interval. Each server has its own phase, so two replicas rarely fold together. */
final class FoldScheduler {
    private final Environment environment;
    private final Replicas replicas;
    private final FrontierReporter reporter;
    private final Duration interval;
    private final long retentionMicros;

    FoldScheduler(Environment environment, Replicas replicas, FrontierReporter reporter) {
        this.environment = environment;
        this.replicas = replicas;
        this.reporter = reporter;
        this.interval = environment.settings().duration("sample.fold_interval", Duration.ofSeconds(30));
        this.retentionMicros = Retention.micros(environment.settings());
    }

    void start() {
        environment.loop().schedule(Duration.ofNanos(environment.random().nextLong(interval.toNanos())), this::round);
    }

    private void round() {
        CompletableFuture<Void> folded = Futures.done();
        for (ShardReplica replica : List.copyOf(replicas.all())) {
            ShardReplica.Assignment assignment = replica.assignment();
            if (assignment != null) {
                folded = folded.thenCompose(_ -> fold(replica, assignment));
            }
        }
        folded.whenComplete((_, _) -> environment.loop().schedule(interval, this::round));
    }

    private CompletableFuture<Void> fold(ShardReplica replica, ShardReplica.Assignment assignment) {
        List<BandDescriptor> bands = assignment.table().descriptor().getBandsList();
        OptionalLong watermark = reporter.watermark(assignment.table().id());
        CompletableFuture<Void> folded = Futures.done();
        // A table has no watermark during its first backfill, and nobody reads it. Otherwise the keeper has to say.
        if (watermark.isPresent() || bands.stream().noneMatch(BandDescriptor::getReady)) {
            for (BandDescriptor band : bands) {
                folded = replica.withStore(
                        open -> open.fold(band.getId(), watermark.orElse(Long.MAX_VALUE), retentionMicros));
            }
        }
        // The replica recovers from a failure by itself.
        return folded.exceptionallyCompose(_ -> Futures.done());
    }
}
