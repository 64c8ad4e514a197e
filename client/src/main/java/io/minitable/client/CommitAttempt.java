package io.minitable.client;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.CommitOutcome;
import io.minitable.protocol.CommitState;
import io.minitable.protocol.Decide;
import io.minitable.protocol.Hold;
import io.minitable.protocol.Stage;
import io.minitable.rpc.Futures;
import io.minitable.rpc.cluster.CommitHome;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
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
    private @Nullable Decision decision;
    private @Nullable MinitableException failure;
    private long bytesInFlight;
    private boolean isCommitting;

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
            MinitableException cancelled = SqlState.QUERY_CANCELED.error("the commit was cancelled");
            if (parts != null) {
                parts.giveUp(cancelled);
            }
            if (!isCommitting) {
                var _ = end(cancelled);
            }
            history.cancel(cancelled);
            return ended;
        });
    }

    /**
     * Completes once the attempt has ended and can have no further effect. After 40003 that is when its home answers again, and it fails
     * if that takes ten minutes.
     */
    public CompletableFuture<Void> settled() {
        return ended.thenComposeAsync(_ -> decision == null ? Futures.done() : decision.settled, coordinator.loop());
    }

    /** Completes once the attempt has ended and has told all the tablets that it will. */
    CompletableFuture<Void> finished() {
        return ended.thenCompose(_ -> decision == null ? Futures.done() : decision.finished);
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

    private StagedParts parts() {
        if (parts == null) {
            parts = new StagedParts(coordinator, history.newId(coordinator));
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
        MinitableException first =
                parts == null || parts.failure() == null || decision != null ? cause : parts.failure();
        failure = first instanceof RestartCommitException restart ? history.judge(restart) : first;
        MinitableException reason = failure;
        Futures.complete(ended);
        if (parts != null) {
            parts.giveUp(reason);
        }
        return reason;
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

    private CompletableFuture<Void> prepare(List<TableWrite> writes) {
        return writes.isEmpty()
                ? Futures.done()
                : EarlierWrites.await(
                                writes, history.lastEarlierWrite(coordinator.writer()), parts(), coordinator.loop())
                        .thenCompose(_ -> coordinator.learnTime(writes.getFirst()));
    }

    private CompletableFuture<List<StageResult>> deliver(List<TableWrite> writes) {
        parts().noteGiven(writes.size());
        return parts().whileOpen(
                        new StageDelivery(coordinator, parts(), newStage().build(), writes, (_, _) -> {}).start());
    }

    private Stage.Builder newStage() {
        return Stage.newBuilder().setCommit(parts().id).setBeganAt(history.beganAt(coordinator.writer()));
    }

    private CompletableFuture<CommitResult> commitAt(List<TableWrite> lastBatch, @Nullable CommitHome home) {
        List<TableWrite> writes = Table.checkedAll(lastBatch);
        return run(() -> {
            requireNotCommitting();
            isCommitting = true;
            boolean isAll = parts == null && home == null && !writes.isEmpty();
            return (isAll ? commitAtOnce(writes) : commitInSteps(writes, home)).thenApply(result -> {
                isCommitting = false;
                if (result instanceof CommitResult.Committed) {
                    Futures.complete(ended);
                } else {
                    history.requireNotCancelled();
                }
                return result;
            });
        });
    }

    /** Tries with the hold riding on the stage. At any trouble that try is aborted, and the writes go in steps under another id. */
    private CompletableFuture<CommitResult> commitAtOnce(List<TableWrite> writes) {
        return parts().whileOpen(prepare(writes).thenCompose(_ -> BatchShape.of(writes, coordinator)))
                .thenCompose(shape -> shape.fitsOneRound()
                        ? tryAtOnce(writes, shape)
                        : CompletableFuture.completedFuture(OptionalLong.empty()))
                .thenCompose(timestamp -> {
                    if (timestamp.isPresent()) {
                        return CompletableFuture.completedFuture(new CommitResult.Committed(timestamp.getAsLong()));
                    }
                    parts = null;
                    decision = null;
                    history.requireNotCancelled();
                    return commitInSteps(writes, null);
                });
    }

    private CompletableFuture<OptionalLong> tryAtOnce(List<TableWrite> writes, BatchShape shape) {
        StagedParts tried = parts();
        tried.noteGiven(writes.size());
        Hold hold = coordinator.hold(shape.home(), coordinator.lead().micros(shape.size(), history.misses()));
        var holds = new Holds(coordinator.loop());
        var atHome = new Decision(coordinator, tried, hold, new Decision.AtKey(shape.home()));
        Stage stage =
                newStage().setHold(hold).setWhole(shape.size().parts() == 1).build();
        if (stage.getWhole()) {
            return commitWhole(writes, stage, atHome);
        }
        return tried.whileOpen(new StageDelivery(coordinator, tried, stage, writes, holds::add).start())
                .thenRun(() -> requireSums(holds))
                .handle((_, trouble) -> trouble)
                .thenCompose(trouble -> {
                    if (trouble == null) {
                        return decide(atHome, holds);
                    }
                    tried.giveUp(MinitableException.from(trouble));
                    return noCommitAfter(MinitableException.from(trouble));
                });
    }

    /** A tablet that has been silent for the whole timeout is not waited for a second time. */
    private static CompletableFuture<OptionalLong> noCommitAfter(MinitableException trouble) {
        return Attempts.isPassing(trouble)
                ? CompletableFuture.failedFuture(trouble)
                : CompletableFuture.completedFuture(OptionalLong.empty());
    }

    /** The one request is the decision too, so once it may have arrived, only the home knows the outcome. */
    private CompletableFuture<OptionalLong> commitWhole(List<TableWrite> writes, Stage stage, Decision atHome) {
        List<CommitState> answers = new ArrayList<>(1);
        var delivery = new StageDelivery(coordinator, parts(), stage, writes, (_, state) -> answers.add(state));
        return delivery.start().handle((_, trouble) -> trouble).thenCompose(trouble -> {
            if (trouble != null && !delivery.isInDoubt()) {
                return noCommitAfter(MinitableException.from(trouble));
            }
            decision = atHome;
            boolean isDecided =
                    !answers.isEmpty() && answers.getLast().getOutcome().getKind() != CommitOutcome.Kind.UNDECIDED;
            CompletableFuture<CommitState> answer = isDecided
                    ? CompletableFuture.completedFuture(answers.getLast()).thenApply(atHome::take)
                    : trouble != null && Attempts.isPassing(MinitableException.from(trouble))
                            ? atHome.giveUp(MinitableException.from(trouble))
                            : atHome.ask(0);
            return answer.thenApply(state -> {
                coordinator.writer().saw(state.getTime());
                return timestampOf(state);
            });
        });
    }

    private CompletableFuture<CommitResult> commitInSteps(List<TableWrite> writes, @Nullable CommitHome home) {
        return stageNow(writes)
                .thenCompose(results -> results.stream().allMatch(StageResult::isStaged)
                        ? staged.thenCompose(_ -> home == null ? holdAtTablet() : holdFor(home))
                                .thenApply(timestamp -> new CommitResult.Committed(
                                        timestamp.orElseThrow(RestartCommitException::decidedLate)))
                        : CompletableFuture.completedFuture(new CommitResult.Missed(results)));
    }

    private CompletableFuture<OptionalLong> holdAtTablet() {
        TableWrite home = parts().home();
        if (home == null) {
            parts().seal();
            var _ = parts().tell(StagedParts.ABORTED, (_, _) -> false);
            return CompletableFuture.completedFuture(
                    OptionalLong.of(coordinator.writer().latestTimestamp()));
        }
        return holdAndDecide(home, new Decision.AtKey(home));
    }

    private CompletableFuture<OptionalLong> holdFor(CommitHome home) {
        CommitId id = parts().id;
        return parts().whileOpen(
                        home.beforeHold(id).thenRun(() -> {}).whenCompleteAsync((_, _) -> {}, coordinator.loop()))
                .thenCompose(_ -> holdAndDecide(null, new Decision.Outside(home)))
                .whenComplete((_, trouble) -> {
                    if (trouble != null && decision == null) {
                        long deadline = coordinator.hold(null, 0).getDeadline();
                        var _ = home.decide(
                                id, Decide.newBuilder().setDeadline(deadline).build());
                    }
                });
    }

    private CompletableFuture<OptionalLong> holdAndDecide(@Nullable TableWrite homeKey, Decision.Home home) {
        int doublings = history.misses() + (homeKey == null ? OUTSIDE_HOME_DOUBLINGS : 0);
        Hold hold = coordinator.hold(homeKey, coordinator.lead().micros(parts().size(), doublings));
        var holds = new Holds(coordinator.loop());
        return parts().hold(hold, holds).thenCompose(_ -> {
            requireSums(holds);
            return decide(new Decision(coordinator, parts(), hold, home), holds);
        });
    }

    private void requireSums(Holds holds) {
        if (!holds.addUpTo(parts().tally())) {
            throw RestartCommitException.lostRows();
        }
    }

    /** Gives the timestamp once it has come. Until then the client's other writes must not follow it, or they would all wait for it. */
    private CompletableFuture<OptionalLong> decide(Decision atHome, Holds holds) {
        parts().seal();
        decision = atHome;
        long asked = Math.max(
                holds.highest(), parts().hasLocks() ? 1 : coordinator.writer().latestTimestamp() + 1);
        return atHome.ask(asked).thenCompose(answer -> {
            if (answer.getTime() != 0) {
                coordinator.lead().observe(holds.elapsedNanos());
                coordinator.writer().saw(answer.getTime());
                holds.noteTime(answer);
            }
            OptionalLong timestamp = timestampOf(answer);
            if (timestamp.isEmpty()) {
                history.noteMiss();
                return CompletableFuture.completedFuture(timestamp);
            }
            if (timestamp.getAsLong() < asked) {
                throw new IllegalStateException("a commit that is held at " + asked + " got " + timestamp);
            }
            return holds.reaching(timestamp.getAsLong()).thenApply(_ -> {
                coordinator.writer().saw(timestamp.getAsLong());
                return timestamp;
            });
        });
    }

    private static OptionalLong timestampOf(CommitState answer) {
        return answer.getOutcome().getKind() == CommitOutcome.Kind.COMMITTED
                ? OptionalLong.of(answer.getOutcome().getCommitTimestamp())
                : OptionalLong.empty();
    }
}
