package io.minitable.sample.replica;

import io.minitable.core.CellSet;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.BandDescriptor;
import io.minitable.protocol.KeySpan;
import io.minitable.protocol.Lineage;
import io.minitable.protocol.ShardDescriptor;
import io.minitable.protocol.ShardHistoryRecord.Defect;
import io.minitable.protocol.SnapshotChunk;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Worker;
import io.minitable.rpc.cluster.Catalog;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shard's place on this server: it opens and deletes the store, and runs the disk work in order. A store that fails
 * is closed. One with a defect is also set aside. An empty store is copied from another replica, or else filled by the source.
 */
final class ShardReplica {
    private static final Logger LOG = LoggerFactory.getLogger(ShardReplica.class);

    private final long shardId;
    private final ShardStorage storage;
    private final Worker worker;
    private final SampleMeters meters;
    private final HistoryCheck check;
    private final Imports imports;
    private final Runnable onChange;
    private final SnapshotQueue snapshots = new SnapshotQueue(this);
    private CompletableFuture<Void> lastTask = Futures.done();
    private @Nullable Assignment assignment;
    private @Nullable ShardHistory history;
    private @Nullable OpenReplica open;

    /** While there is one the store is closed, so segments are declined and no tablet sends a snapshot. */
    private @Nullable ReplicaCopy copy;

    private boolean reconciling;
    private boolean deleted;
    private boolean stopped;
    private boolean isUnauditedCopy;
    private long auditedRows;
    private long auditMismatches;

    /**
     * What the catalog wants this replica to hold.
     *
     * @param table with the columns as this shard stores them
     */
    record Assignment(Catalog.Table table, KeyRange keys, CellSet unsampledCells, long catalogVersion) {
        static Assignment of(Catalog.Table table, ShardDescriptor shard, long catalogVersion) {
            CellSet unsampled = Messages.unsampledCells(shard);
            return new Assignment(
                    new Catalog.Table(table.descriptor(), table.schema().leavingOut(unsampled)),
                    Messages.range(shard.getKeys()),
                    unsampled,
                    catalogVersion);
        }
    }

    ShardReplica(
            long shardId,
            ShardStorage storage,
            Worker worker,
            SampleMeters meters,
            HistoryCheck check,
            Imports imports,
            Runnable onChange) {
        this.shardId = shardId;
        this.storage = storage;
        this.worker = worker;
        this.meters = meters;
        this.check = check;
        this.imports = imports;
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

    /** Null until its record has been read. */
    @Nullable
    ShardHistory history() {
        return history;
    }

    /** Whether it is wanted, and holds all its keys in every ready band. */
    boolean isWhole() {
        return reaches(Long.MIN_VALUE);
    }

    /** The same, up to a time. */
    boolean reaches(long time) {
        OpenReplica now = open;
        return assignment != null
                && assignment.table.descriptor().getBandsList().stream()
                        .filter(BandDescriptor::getReady)
                        .allMatch(ready -> now != null && now.reaches(ready.getId(), time));
    }

    /** Whether the store may take rows of this lineage. Asking may condemn it. */
    boolean admits(KeySpan keys, Lineage lineage) {
        return open != null && !open.isAbandoned() && check.admits(this, open, keys, lineage);
    }

    /** Stops answering at once, and then sets the store aside with all that it has applied. */
    void condemn(Defect defect) {
        OpenReplica condemned = open;
        Supplier<CompletableFuture<Void>> keepChanges =
                condemned == null ? Futures::done : condemned.abandonWithChanges();
        if (history == null) {
            enqueue(() -> loadHistory().thenAccept(loaded -> loaded.condemn(defect)));
        } else {
            history.condemn(defect);
        }
        withStore(now -> now.equals(condemned) ? keepChanges.get() : Futures.done());
        enqueue(() -> close().thenCompose(_ -> setAsideIfCondemned())).thenRun(() -> assign(assignment));
    }

    void audited(int rows, int mismatches) {
        auditedRows += rows;
        auditMismatches += mismatches;
        meters.auditedRows().increment(rows);
        meters.auditMismatches().increment(mismatches);
    }

    /** True once for each copy of another replica's files, when that can be audited. */
    boolean takeAuditOfCopy() {
        boolean isDue = isUnauditedCopy && isWhole();
        isUnauditedCopy &= !isDue;
        return isDue;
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

    /** Whether it is unwanted and closed. Its files stay until its history has been handed over. */
    boolean isRetired() {
        return assignment == null && open == null && copy == null && !reconciling && history != null;
    }

    /** Sets what it should hold, or null for nothing, and moves towards that. Repeat this until it is so. */
    void assign(@Nullable Assignment wanted) {
        assignment = wanted;
        if (wanted != null && history != null) {
            history.noteAssignment(wanted.table.descriptor(), wanted.catalogVersion);
        }
        if (!reconciling && !stopped && !isSettled()) {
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
            return deleted || (open == null && copy == null && history != null && !history.isHandedOver());
        }
        return copy != null
                || (open != null
                        && open.matches(assignment.table)
                        && !open.store().damaged());
    }

    private CompletableFuture<Void> reconcile() {
        Assignment wanted = assignment;
        if (wanted == null) {
            return (open == null ? Futures.done() : open.checkpoint())
                    .thenCompose(_ -> close())
                    .thenCompose(_ -> setAsideIfCondemned())
                    .thenCompose(_ -> history != null && history.isHandedOver()
                            ? worker.run(() -> storage.files().delete(shardId)).thenRun(() -> deleted = true)
                            : Futures.done());
        }
        deleted = false;
        if (open != null) {
            return open.store().damaged()
                    ? CompletableFuture.failedFuture(
                            SqlState.DATA_CORRUPTED.error("a read or write of the store has failed"))
                    : follow(open, wanted.table);
        }
        return setAsideIfCondemned()
                .thenCompose(_ -> loadHistory())
                .thenCompose(loaded -> worker.call(() -> openStore(wanted.table, loaded.isRecorded()))
                        .thenCompose(opened -> {
                            loaded.noteAssignment(wanted.table.descriptor(), wanted.catalogVersion);
                            Optional<ReplicaCopy> planned =
                                    opened.isEmpty() ? imports.plan(shardId, wanted, loaded) : Optional.empty();
                            if (planned.isPresent()) {
                                return worker.run(opened.store()::close).thenRun(() -> begin(planned.get()));
                            }
                            open = new OpenReplica(wanted, opened, loaded, worker, meters);
                            return follow(open, wanted.table);
                        }));
    }

    /** It runs outside the queue, so that it holds up neither the server's folds nor its own end. */
    private void begin(ReplicaCopy planned) {
        copy = planned;
        planned.start();
        planned.ended().thenRun(() -> {
            if (planned.equals(copy)) {
                copy = null;
                isUnauditedCopy = planned.hasSucceeded();
                assign(assignment);
            }
        });
    }

    private OpenReplica.Opened openStore(Catalog.Table table, boolean hasHistory) {
        ShardStore store = storage.open(shardId, table.schema());
        try {
            var opened = new OpenReplica.Opened(store, store.savedFrontiers().values());
            if (!hasHistory && !opened.isEmpty()) {
                throw SqlState.DATA_CORRUPTED.error("the history of shard " + shardId + " is missing");
            }
            return opened;
        } catch (RuntimeException failure) {
            store.close();
            throw failure;
        }
    }

    /** A table gets new bands when a tablet is replaced. The old ones may have writes that its successor lacks. */
    private CompletableFuture<Void> follow(OpenReplica replica, Catalog.Table table) {
        if (replica.history().followReplacement(table.descriptor()) && replica.mayHold(KeyRange.ALL)) {
            condemn(Defect.LOST_HISTORY);
        }
        return replica.follow(table);
    }

    private CompletableFuture<ShardHistory> loadHistory() {
        return history != null
                ? CompletableFuture.completedFuture(history)
                : worker.call(() -> ShardHistory.load(shardId, storage.files())).thenApply(loaded -> history = loaded);
    }

    /** The store is closed. */
    private CompletableFuture<Void> setAsideIfCondemned() {
        return loadHistory().thenCompose(loaded -> {
            Defect defect = loaded.defect();
            if (defect == Defect.NONE) {
                return Futures.done();
            }
            String note = "sample shard " + shardId + (assignment == null ? "" : " of table " + assignment.table.name())
                    + switch (defect) {
                        case LOST_HISTORY -> " may have the last copy of writes that the source has lost";
                        case DAMAGED -> " was damaged; the source has its rows";
                        default -> " was too far behind to be checked against the source";
                    };
            LOG.warn("Setting files aside: {}", note);
            return worker.run(() -> storage.files().setAside(shardId, defect, note))
                    .thenCompose(_ -> {
                        loaded.storeReplaced();
                        return worker.run(loaded.saver());
                    });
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

    /** Closes the store after the queued work, and keeps all that it has applied and witnessed. */
    CompletableFuture<Void> shutDown() {
        stopped = true;
        return withStore(OpenReplica::checkpoint)
                .exceptionallyCompose(_ -> Futures.done())
                .thenCompose(_ -> enqueue(this::close));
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
        if (filesAreSound) {
            return close();
        }
        history = history == null ? ShardHistory.blank(shardId, storage.files()) : history;
        history.condemn(Defect.DAMAGED);
        return close().thenCompose(_ -> setAsideIfCondemned());
    }

    private CompletableFuture<Void> close() {
        ReplicaCopy copying = copy;
        copy = null;
        if (copying != null) {
            copying.cancel();
            return copying.ended();
        }
        OpenReplica closing = open;
        open = null;
        if (closing == null) {
            return Futures.done();
        }
        closing.abandon();
        return worker.run(closing.store()::close);
    }
}
