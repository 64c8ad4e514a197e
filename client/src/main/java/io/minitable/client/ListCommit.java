package io.minitable.client;

import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * A program's commit of a list of writes, which fails if any condition does. It has a place in the line of each key until it is settled, so it
 * keeps its order among the client's other writes and commits, and those never fight over a lock.
 */
final class ListCommit {
    private static final int WRITES_A_BATCH = 20_000;
    private static final int BYTES_A_BATCH = 4 << 20;

    /** How long a client that closes waits to tell the parts. The home tells the rest. */
    private static final Duration TELLING_TIME = Duration.ofSeconds(1);

    private final Coordinator coordinator;
    private final List<List<TableWrite>> batches = new ArrayList<>();
    private final List<TableWrite> writes;
    private CommitAttempt attempt;

    private record RowId(long tableId, Key key) {}

    /** Throws if a write is not fit for its table, or two are for one row. */
    ListCommit(Coordinator coordinator, List<TableWrite> writes) {
        this.coordinator = coordinator;
        this.writes = Table.checkedAll(writes);
        this.attempt = new CommitAttempt(coordinator, new CommitHistory());
        Set<RowId> rows = new HashSet<>();
        int from = 0;
        int bytes = 0;
        for (int i = 0; i < this.writes.size(); i++) {
            TableWrite each = this.writes.get(i);
            if (!each.table().session().isOf(coordinator.writer())) {
                throw SqlState.INVALID_PARAMETER_VALUE.error(
                        "table \"" + each.table().name() + "\" was opened by another client");
            }
            if (!rows.add(new RowId(each.table().id(), each.write().key()))) {
                throw SqlState.INVALID_PARAMETER_VALUE.error(
                        "the commit has two writes to " + rowOf(each),
                        "Give each row once. To check a row and write it, use ifUnchangedSince.");
            }
            if (i - from == WRITES_A_BATCH || bytes >= BYTES_A_BATCH) {
                batches.add(this.writes.subList(from, i));
                from = i;
                bytes = 0;
            }
            bytes += each.write().bytes();
        }
        batches.add(this.writes.subList(from, this.writes.size()));
    }

    private static String rowOf(TableWrite write) {
        return "row (" + write.write().key() + ") of table \"" + write.table().name() + "\"";
    }

    /** Gives the commit's timestamp. Any thread may call. */
    CompletableFuture<Long> start(Runnable onFinished) {
        // The caller gets a future of its own, which it cannot complete early for the others.
        CompletableFuture<Long> result = new CompletableFuture<>();
        coordinator.loop().execute(() -> {
            var turn = new CommitTurn(coordinator, writes);
            turn.begin()
                    .thenComposeAsync(_ -> tryOnce(), coordinator.loop())
                    .whenCompleteAsync(
                            (timestamp, failure) -> {
                                turn.end(failure, attempt::settled);
                                Futures.settle(
                                        result,
                                        timestamp,
                                        failure == null
                                                ? null
                                                : new CompletionException(MinitableException.from(failure)));
                                finish(onFinished);
                            },
                            coordinator.loop());
        });
        return result;
    }

    private void finish(Runnable onFinished) {
        CompletableFuture<Void> told = attempt.abort().thenCompose(_ -> attempt.finished());
        Loop.Timer timer = coordinator.loop().schedule(TELLING_TIME, () -> Futures.complete(told));
        told.thenRun(() -> {
            timer.cancel();
            onFinished.run();
        });
    }

    private CompletableFuture<Long> tryOnce() {
        CommitAttempt current = attempt;
        CompletableFuture<Void> staged = Futures.done();
        for (List<TableWrite> batch : batches.subList(0, batches.size() - 1)) {
            staged = staged.thenCompose(_ -> current.stage(batch)).thenAccept(results -> requireAll(batch, results));
        }
        return staged.thenCompose(_ -> current.commit(batches.getLast()))
                .thenApply(result -> switch (result) {
                    case CommitResult.Committed(long timestamp) -> timestamp;
                    case CommitResult.Missed(List<StageResult> results) -> throw firstMiss(batches.getLast(), results);
                })
                .exceptionallyCompose(failure -> {
                    if (MinitableException.from(failure) instanceof RestartCommitException) {
                        attempt = current.next();
                        return tryOnce();
                    }
                    return current.abort().thenCompose(_ -> CompletableFuture.failedFuture(failure));
                });
    }

    private static void requireAll(List<TableWrite> batch, List<StageResult> results) {
        if (!results.stream().allMatch(StageResult::isStaged)) {
            throw firstMiss(batch, results);
        }
    }

    private static MinitableException firstMiss(List<TableWrite> batch, List<StageResult> results) {
        int index = 0;
        while (results.get(index).isStaged()) {
            index++;
        }
        MinitableException refusal = results.get(index).refusal();
        return refusal != null
                ? refusal
                : SqlState.SERIALIZATION_FAILURE.error(
                        "the condition on " + rowOf(batch.get(index)) + " does not hold",
                        "Nothing was written. Read the rows again, and commit anew.");
    }
}
