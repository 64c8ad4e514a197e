package io.minitable.client;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.Decide;
import io.minitable.protocol.Hold;
import io.minitable.protocol.Stage;
import io.minitable.rpc.Futures;
import io.minitable.rpc.cluster.CommitHome;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * For gateways: one attempt to have writes to any tables take effect at one timestamp, or not at all. They are staged in batches, of
 * which it keeps nothing, so a commit may be far larger than memory. Each key may be staged once. One whose write was not staged may be
 * given again.
 *
 * <p>Any failure ends the attempt, and all its futures fail alike. After a {@link RestartCommitException}, give all the writes to the
 * {@link #next} one. Nothing was written, unless the failure is 40003, and then all or nothing was. An attempt keeps its keys locked
 * until it is committed, fails or is aborted. Any thread may call, and futures complete on the client's own.
 *
 * {@snippet :
 * for (CommitAttempt attempt = client.beginCommit(); ; attempt = attempt.next()) {
 *     try {
 *         for (List<TableWrite> batch : allButTheLast) {
 *             Futures.await(attempt.room());
 *             attempt.stage(batch).thenAccept(this::checkResults);
 *         }
 *         return Futures.await(attempt.commit(last));
 *     } catch (RestartCommitException again) {
 *         continue;
 *     }
 * }
 * }
 */
public final class CommitAttempt {
    private static final long MAX_BYTES_IN_FLIGHT = 8 << 20;

    /** The controllers take several rounds of their log to decide. */
    private static final int OUTSIDE_HOME_DOUBLINGS = 2;

    private final Coordinator coordinator;
    private final CommitHistory history;
    private final List<CompletableFuture<Void>> waitingForRoom = new ArrayList<>();
    private final CompletableFuture<Void> ended = new CompletableFuture<>();

    /** Completes once every batch that was given has its results. */
    private CompletableFuture<Void> staged = Futures.done();

    /** Completes once it has waited for whatever ended the last attempt. */
    private CompletableFuture<Void> ready = Futures.done();

    private @Nullable StagedParts parts;
    private @Nullable MinitableException failure;
    private long bytesInFlight;
    private boolean hasStaged;
    private boolean isCommitting;
    private boolean isAborted;

    CommitAttempt(Coordinator coordinator, CommitHistory history) {
        this.coordinator = coordinator;
        this.history = history;
    }

    /** Stages the writes, and gives a result for each. It does not block, so wait for {@link #room} first. */
    public CompletableFuture<List<StageResult>> stage(List<TableWrite> batch) {
        List<TableWrite> writes = Table.checkedAll(batch);
        return run(() -> {
            requireNotCommitting();
            return stageNow(writes);
        });
    }

    /** Completes once so little is on its way that another batch should follow. */
    public CompletableFuture<Void> room() {
        return run(() -> {
            if (bytesInFlight < MAX_BYTES_IN_FLIGHT) {
                return Futures.done();
            }
            waitingForRoom.add(new CompletableFuture<>());
            return parts().whileOpen(waitingForRoom.getLast());
        });
    }

    /**
     * Stages a last batch, which may be empty, and commits if all of it was staged. Writes of earlier batches that were not staged are left
     * out. It completes once the commit's time has come. A commit that is all in this batch takes fewer rounds.
     */
    public CompletableFuture<CommitResult> commit(List<TableWrite> lastBatch) {
        return commitAt(lastBatch, null);
    }

    /** As the other {@code commit}, but no tablet decides. */
    public CompletableFuture<CommitResult> commit(List<TableWrite> lastBatch, CommitHome home) {
        return commitAt(lastBatch, home);
    }

    /**
     * Gives the attempt up, so that its futures fail with 57014, unless its decision is already on its way: then the commit ends as it
     * would have. It completes once the attempt has ended either way, and never fails.
     */
    public CompletableFuture<Void> abort() {
        return coordinator.loop().submit(() -> {
            isAborted = true;
            if (!isCommitting) {
                var _ = end(cancelled());
            } else if (parts != null) {
                parts.giveUp(cancelled());
            }
            return ended;
        });
    }

    /**
     * Completes once the attempt has ended and can have no further effect. After 40003 that is when its home answers again, and it fails
     * if that takes ten minutes.
     */
    public CompletableFuture<Void> settled() {
        return ended.thenComposeAsync(_ -> ofDecision(decision -> decision.settled), coordinator.loop());
    }

    /** Completes once the attempt has ended and has told all the tablets that it will. */
    CompletableFuture<Void> finished() {
        return ended.thenCompose(_ -> ofDecision(decision -> decision.finished));
    }

    private CompletableFuture<Void> ofDecision(Function<Decision, CompletableFuture<Void>> event) {
        Decision decision = parts == null ? null : parts.decision();
        return decision == null ? Futures.done() : event.apply(decision);
    }

    /**
     * The attempt that follows this one's {@link RestartCommitException}. It is as old, so it comes to win over every rival. It first
     * waits for the key over which this one gave way. The last attempt that is allowed fails with a plain 40001.
     */
    public CommitAttempt next() {
        var next = new CommitAttempt(coordinator, history);
        coordinator.loop().execute(() -> {
            if (failure instanceof RestartCommitException restart) {
                next.awaitCauseOf(restart);
            } else {
                var _ = next.end(failure == null ? misuse("the last attempt has not failed") : failure);
            }
        });
        return next;
    }

    private void awaitCauseOf(RestartCommitException restart) {
        TableWrite contested = restart.contested;
        if (contested != null) {
            // A write that misses still locks its key.
            ready = deliver(List.of(new TableWrite(
                            contested.table(), Write.missing(contested.write().key()))))
                    .thenRun(() -> {});
        } else if (restart.earlierWrites != null) {
            ready = parts().whileOpen(restart.earlierWrites);
        }
        staged = ready;
    }

    /** Ends it, and gives a {@link RestartCommitException} if another attempt may follow. On the loop only. */
    MinitableException giveUpLocks() {
        MinitableException known = parts().failure();
        return end(known == null ? RestartCommitException.deadlock() : known);
    }

    /** On the loop only. */
    StagedParts parts() {
        if (parts == null) {
            parts = new StagedParts(coordinator, history, history.newId(coordinator));
        }
        return parts;
    }

    /** Runs a call on the loop, and ends the attempt if it fails. */
    private <T extends @Nullable Object> CompletableFuture<T> run(Supplier<CompletableFuture<T>> call) {
        return coordinator
                .loop()
                .submit(() -> Futures.done()
                        .thenCompose(_ -> {
                            if (ended.isDone()) {
                                throw failure == null ? misuse("it is committed") : failure;
                            }
                            return call.get();
                        })
                        .exceptionallyCompose(
                                error -> CompletableFuture.failedFuture(end(MinitableException.from(error)))));
    }

    /** Returns the failure that the attempt has ended with. */
    private MinitableException end(MinitableException cause) {
        if (ended.isDone()) {
            return failure == null ? cause : failure;
        }
        failure = cause instanceof RestartCommitException restart
                ? isAborted ? cancelled() : history.judge(restart)
                : cause;
        MinitableException reason = failure;
        Futures.complete(ended);
        if (parts != null) {
            parts.giveUp(reason);
        }
        return reason;
    }

    private static MinitableException cancelled() {
        return SqlState.QUERY_CANCELED.error("the commit was cancelled");
    }

    private void requireNotAborted() {
        if (isAborted) {
            throw cancelled();
        }
    }

    private void requireNotCommitting() {
        if (isCommitting) {
            throw misuse("it is being committed");
        }
    }

    private static MinitableException misuse(String reason) {
        return SqlState.INTERNAL_ERROR.error("the commit cannot take this call: " + reason);
    }

    private CompletableFuture<List<StageResult>> stageNow(List<TableWrite> writes) {
        long bytes = writes.stream().mapToLong(each -> each.write().bytes()).sum();
        bytesInFlight += bytes;
        hasStaged = true;
        CompletableFuture<List<StageResult>> results =
                parts().whileOpen(ready.thenCompose(_ -> prepare(writes)).thenCompose(_ -> deliver(writes)));
        staged = CompletableFuture.allOf(staged, results);
        return results.thenApply(answered -> {
            bytesInFlight -= bytes;
            while (bytesInFlight < MAX_BYTES_IN_FLIGHT && !waitingForRoom.isEmpty()) {
                Futures.complete(waitingForRoom.removeFirst());
            }
            return answered;
        });
    }

    /** A transaction's session has settled its own earlier writes, and those of other sessions may be waiting for its locks. */
    private CompletableFuture<Void> prepare(List<TableWrite> writes) {
        if (history.keepsLocks() && !writes.isEmpty()) {
            return coordinator.learnTime(writes.getFirst());
        }
        return writes.isEmpty()
                ? Futures.done()
                : EarlierWrites.await(
                                writes, history.lastEarlierWrite(coordinator.writer()), parts(), coordinator.loop())
                        .thenCompose(_ -> coordinator.learnTime(writes.getFirst()));
    }

    private CompletableFuture<List<StageResult>> deliver(List<TableWrite> writes) {
        StagedParts open = parts();
        open.noteGiven(writes.size());
        Stage stage = history.newStage(open.id, coordinator.writer()).build();
        return open.whileOpen(new StageDelivery(coordinator, open, stage, writes, (_, _) -> {})
                .start(history.keepsLocks() ? Patience.FOR_DECIDED : Patience.BY_AGE));
    }

    private CompletableFuture<CommitResult> commitAt(List<TableWrite> lastBatch, @Nullable CommitHome home) {
        List<TableWrite> writes = Table.checkedAll(lastBatch);
        return run(() -> {
            requireNotCommitting();
            isCommitting = true;
            boolean isAll = home == null && !writes.isEmpty() && !hasStaged && !history.hasRestarted();
            return (isAll ? commitAtOnce(writes) : commitInSteps(writes, home)).thenApply(result -> {
                isCommitting = false;
                if (result instanceof CommitResult.Committed) {
                    Futures.complete(ended);
                } else {
                    requireNotAborted();
                }
                return result;
            });
        });
    }

    private CompletableFuture<CommitResult> commitAtOnce(List<TableWrite> writes) {
        return parts().whileOpen(prepare(writes))
                .thenCompose(_ -> new OneRoundCommit(coordinator, history, parts(), writes).start())
                .thenCompose(timestamp -> {
                    if (timestamp.isPresent()) {
                        return CompletableFuture.completedFuture(new CommitResult.Committed(timestamp.getAsLong()));
                    }
                    if (!parts().hasLocks() || !history.keepsLocks()) {
                        parts = null;
                    } else if (parts().decision() != null) {
                        throw RestartCommitException.decidedLate();
                    }
                    requireNotAborted();
                    return commitInSteps(writes, null);
                });
    }

    private CompletableFuture<CommitResult> commitInSteps(List<TableWrite> writes, @Nullable CommitHome home) {
        return stageNow(writes)
                .thenCompose(results -> results.stream().allMatch(StageResult::isStaged)
                        ? staged.thenCompose(_ -> home == null ? decideAtTablet() : decideAt(home))
                                .thenApply(timestamp -> new CommitResult.Committed(
                                        timestamp.orElseThrow(RestartCommitException::decidedLate)))
                        : CompletableFuture.completedFuture(new CommitResult.Missed(results)));
    }

    private CompletableFuture<OptionalLong> decideAtTablet() {
        TableWrite home = parts().home();
        if (home == null) {
            parts().giveUp(misuse("it has nothing to write"));
            return CompletableFuture.completedFuture(
                    OptionalLong.of(coordinator.writer().latestTimestamp()));
        }
        return parts().awaitRoomToHold(0)
                .thenCompose(_ -> holdAndDecide(coordinator.hold(home, leadMicros(0)), new Decision.AtKey(home)));
    }

    private CompletableFuture<OptionalLong> decideAt(CommitHome home) {
        StagedParts open = parts();
        return open.whileOpen(
                        home.beforeHold(open.id).thenRun(() -> {}).whenCompleteAsync((_, _) -> {}, coordinator.loop()))
                .thenCompose(_ -> open.awaitRoomToHold(0))
                .thenCompose(_ -> holdAndDecide(
                        coordinator.hold(null, leadMicros(OUTSIDE_HOME_DOUBLINGS)), new Decision.Outside(home)))
                .whenComplete((_, trouble) -> {
                    if (trouble != null && open.decision() == null) {
                        long deadline = coordinator.hold(null, 0).getDeadline();
                        var _ = home.decide(
                                open.id,
                                Decide.newBuilder().setDeadline(deadline).build());
                    }
                });
    }

    private long leadMicros(int doublings) {
        return parts().leadMicros(history, doublings);
    }

    private CompletableFuture<OptionalLong> holdAndDecide(Hold hold, Decision.Home home) {
        var holds = new Holds(coordinator.loop());
        return parts().hold(hold, holds)
                .thenRun(() -> holds.requireAll(parts().tally()))
                .whenComplete((_, trouble) -> {
                    // A part that was held early may have aborted the rest before they could answer.
                    if (trouble != null) {
                        history.noteMiss(holds);
                    }
                })
                .thenCompose(_ -> new Decision(coordinator, history, parts(), hold, home).commit(holds));
    }
}
