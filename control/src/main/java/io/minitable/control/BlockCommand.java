package io.minitable.control;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.BlockChange;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.CommitOutcome;
import io.minitable.protocol.Decide;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.CommitHome;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Has the controllers decide the commit of a block's rows, by the command that changes the block's definitions. It serves the attempts of
 * one commit, one after another.
 */
public final class BlockCommand implements CommitHome {
    /** Longer than a fence outlives its last request. */
    private static final Duration ABORT_KEPT = Duration.ofSeconds(10);

    private static final CommitOutcome ABORTED =
            CommitOutcome.newBuilder().setKind(CommitOutcome.Kind.ABORTED).build();

    private final ControlClient controllers;
    private final Cluster cluster;
    private final BlockChange change;
    private CompletableFuture<String> request = CompletableFuture.completedFuture("");

    /** The last attempt whose decision was sent. Any other can only end by being aborted. */
    private @Nullable CommitId decided;

    BlockCommand(ControlClient controllers, Cluster cluster, BlockChange change) {
        this.controllers = controllers;
        this.cluster = cluster;
        this.change = change;
    }

    @Override
    public synchronized CompletableFuture<?> beforeHold(CommitId commit) {
        request = controllers.prepareBlock(change.toBuilder().setCommit(commit).build());
        return request.exceptionally(failure -> {
            throw nothingDone(MinitableException.from(failure));
        });
    }

    @Override
    public synchronized CompletableFuture<CommitOutcome> decide(CommitId commit, Decide decision) {
        if (decision.getCommitTimestamp() == 0) {
            return commit.equals(decided) ? controllers.abortCommit(commit, decision.getDeadline()) : giveUp(commit);
        }
        decided = commit;
        var timestamp = new AtomicLong();
        request = controllers
                .tellingAnswers(answer -> timestamp.set(answer.getCommitTimestamp()))
                .changeBlock(change.toBuilder()
                        .setCommit(commit)
                        .setDecision(decision)
                        .build());
        return request.thenApply(_ -> CommitOutcome.newBuilder()
                        .setKind(CommitOutcome.Kind.COMMITTED)
                        .setCommitTimestamp(timestamp.get())
                        .build())
                .exceptionallyCompose(failure -> controllers
                        .abortCommit(commit, decision.getDeadline())
                        .thenApply(outcome -> explained(outcome, MinitableException.from(failure))));
    }

    /** The controllers are told only so that the fences end at once. */
    private CompletableFuture<CommitOutcome> giveUp(CommitId commit) {
        request.cancel(false);
        var _ = controllers.abortCommit(
                commit, cluster.clock().lowerBoundMicros() + TimeUnit.MICROSECONDS.convert(ABORT_KEPT));
        return CompletableFuture.completedFuture(ABORTED);
    }

    private static CommitOutcome explained(CommitOutcome standing, MinitableException failure) {
        if (standing.getKind() == CommitOutcome.Kind.COMMITTED) {
            return standing;
        }
        if (failure.is(SqlState.QUERY_CANCELED)) {
            return ABORTED;
        }
        throw standing.getKind() == CommitOutcome.Kind.ABORTED ? nothingDone(failure) : failure;
    }

    /** For a request whose commit is known not to take effect, whatever became of the request. */
    private static MinitableException nothingDone(MinitableException failure) {
        return failure.is(SqlState.OUTCOME_UNKNOWN)
                ? SqlState.UNAVAILABLE.error(
                        "the commit was given up: " + failure.getMessage(),
                        "Nothing was done. Run the transaction again.")
                : failure;
    }

    /** Once the commit has succeeded: the notice of its command, or the 40003 which says that some node has yet to follow it. */
    public synchronized CompletableFuture<String> notice() {
        return request.exceptionally(failure -> {
            throw SqlState.OUTCOME_UNKNOWN.error(
                    "all of the commit has taken effect, but some nodes may not show it yet: "
                            + MinitableException.from(failure).getMessage());
        });
    }
}
