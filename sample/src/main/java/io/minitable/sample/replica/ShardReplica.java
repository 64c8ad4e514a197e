package io.minitable.sample.replica;

import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.SnapshotChunk;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Worker;
import io.minitable.rpc.cluster.Catalog;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shard's place on this server: it opens and deletes the store, and runs the disk work in order. A store that fails
 * is closed, and deleted unless it only ran out of space or memory. The source then fills it again.
 */
final class ShardReplica {
    private static final Logger LOG = LoggerFactory.getLogger(ShardReplica.class);

    private final long shardId;
    private final ShardStorage storage;
    private final Worker worker;
    private final SampleMeters meters;
    private final Runnable onChange;
    private final SnapshotQueue snapshots = new SnapshotQueue(this);
    private CompletableFuture<Void> lastTask = Futures.done();
    private @Nullable Assignment assignment;
    private @Nullable OpenReplica open;
    private boolean reconciling;
    private boolean deleted;
    private long auditedRows;
    private long auditMismatches;

    /** What the catalog wants this replica to hold. */
    record Assignment(Catalog.Table table, KeyRange keys) {}

    ShardReplica(long shardId, ShardStorage storage, Worker worker, SampleMeters meters, Runnable onChange) {
        this.shardId = shardId;
        this.storage = storage;
        this.worker = worker;
        this.meters = meters;
        this.onChange = onChange;
    }

    long shardId() {
        return shardId;
    }

    @Nullable
    Assignment assignment() {
        return assignment;
    }

    /** Null until the store is open, and after it has failed. */
    @Nullable
    OpenReplica open() {
        return open;
    }

    void audited(int rows, int mismatches) {
        auditedRows += rows;
        auditMismatches += mismatches;
        meters.auditedRows().increment(rows);
        meters.auditMismatches().increment(mismatches);
    }

    long auditedRows() {
        return auditedRows;
    }

    long auditMismatches() {
        return auditMismatches;
    }

    /** Whether it is unwanted, and nothing of it is left. */
    boolean isGone() {
        return assignment == null && deleted && !reconciling;
    }

    /** Sets what it should hold, or null for nothing, and moves towards that. Repeat this until it is so. */
    void assign(@Nullable Assignment wanted) {
        assignment = wanted;
        if (!reconciling && !isSettled()) {
            reconciling = true;
            enqueue(this::reconcile).whenComplete((_, failure) -> {
                reconciling = false;
                if (failure == null) {
                    assign(assignment);
                }
            });
        }
    }

    private boolean isSettled() {
        if (assignment == null) {
            return deleted;
        }
        return open != null && open.matches(assignment.table) && !open.store().damaged();
    }

    private CompletableFuture<Void> reconcile() {
        Assignment wanted = assignment;
        if (wanted == null) {
            return close(true).thenRun(() -> deleted = true);
        }
        deleted = false;
        if (open != null) {
            return open.store().damaged()
                    ? CompletableFuture.failedFuture(
                            SqlState.DATA_CORRUPTED.error("a read or write of the store has failed"))
                    : open.follow(wanted.table);
        }
        return worker.call(() -> storage.open(shardId, wanted.table.schema())).thenCompose(store -> {
            open = new OpenReplica(wanted.keys, wanted.table.schema(), store, worker, meters);
            return open.follow(wanted.table);
        });
    }

    /** Completes once the chunk's keys have a frontier at or above it. */
    CompletableFuture<Void> install(SnapshotChunk chunk) {
        return snapshots.add(chunk);
    }

    /** Throws a band's rows away, so that the source sends them again. It never fails. */
    CompletableFuture<Void> rebuild(long bandId) {
        return withStore(replica -> replica.discard(bandId))
                .exceptionallyCompose(_ -> Futures.done())
                .thenRun(() -> assign(assignment));
    }

    /** Queues disk work, which is skipped if the store is not open when its turn comes. */
    CompletableFuture<Void> withStore(Function<OpenReplica, CompletableFuture<Void>> task) {
        return enqueue(() -> open == null ? Futures.done() : task.apply(open));
    }

    /** Closes the store after the queued work, and keeps its files. */
    CompletableFuture<Void> shutDown() {
        return enqueue(() -> close(false));
    }

    private CompletableFuture<Void> enqueue(Supplier<CompletableFuture<Void>> task) {
        CompletableFuture<Void> previous = lastTask;
        CompletableFuture<Void> finished = new CompletableFuture<>();
        lastTask = finished;
        CompletableFuture<Void> result = previous.thenCompose(_ -> task.get());
        result.exceptionallyCompose(this::recover).whenComplete((_, _) -> {
            onChange.run();
            Futures.complete(finished);
        });
        return result;
    }

    /** For a failure outside the queue. The coverage may be ahead of the store, so it is withdrawn at once. */
    void failed(OpenReplica replica, RuntimeException failure) {
        replica.abandon();
        withStore(now -> now.equals(replica) ? CompletableFuture.failedFuture(failure) : Futures.done());
    }

    private CompletableFuture<Void> recover(Throwable failure) {
        MinitableException error = MinitableException.from(failure);
        boolean filesAreSound = error.is(SqlState.DISK_FULL) || error.is(SqlState.OUT_OF_MEMORY);
        if (filesAreSound) {
            LOG.warn("Sample shard {} failed, and will be reopened: {}", shardId, error.getMessage());
        } else {
            LOG.warn("Sample shard {} failed, and will be rebuilt", shardId, error);
        }
        meters.storeFailures().increment();
        return close(!filesAreSound);
    }

    private CompletableFuture<Void> close(boolean delete) {
        OpenReplica closing = open;
        open = null;
        if (closing != null) {
            closing.abandon();
        }
        return worker.run(() -> {
            try {
                if (closing != null) {
                    closing.store().close();
                }
            } finally {
                if (delete) {
                    storage.delete(shardId);
                }
            }
        });
    }
}
