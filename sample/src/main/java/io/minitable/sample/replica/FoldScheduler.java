package io.minitable.sample.replica;

import io.minitable.protocol.BandDescriptor;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.cluster.Retention;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * Folds every band in turn, once an interval, and makes a checkpoint of each replica. Each server has its own phase, so
 * two replicas rarely fold together. A busy replica gets more checkpoints, so that a crash leaves little to fetch again.
 */
final class FoldScheduler {
    private static final long MAX_UNSAVED_ROWS = 10_000;
    private static final Duration CHECKPOINT_PAUSE = Duration.ofSeconds(1);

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
        environment.loop().schedule(CHECKPOINT_PAUSE, this::saveBusyReplicas);
    }

    private void saveBusyReplicas() {
        List<CompletableFuture<Void>> saved = new ArrayList<>();
        for (ShardReplica replica : List.copyOf(replicas.all())) {
            OpenReplica open = replica.open();
            if (open != null && open.store().unsavedRows() >= MAX_UNSAVED_ROWS) {
                saved.add(checkpoint(replica));
            }
        }
        Futures.all(saved).thenRun(() -> environment.loop().schedule(CHECKPOINT_PAUSE, this::saveBusyReplicas));
    }

    /** It never fails, since the replica recovers by itself. */
    private static CompletableFuture<Void> checkpoint(ShardReplica replica) {
        return replica.withStore(OpenReplica::checkpoint).exceptionallyCompose(_ -> Futures.done());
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
        // A table has no watermark during its first backfill, and nobody reads it. Otherwise the keeper has to say.
        if (watermark.isPresent() || bands.stream().noneMatch(BandDescriptor::getReady)) {
            for (BandDescriptor band : bands) {
                replica.withStore(open -> open.fold(band.getId(), watermark.orElse(Long.MAX_VALUE), retentionMicros));
            }
        }
        return checkpoint(replica);
    }
}
