package io.minitable.lab.sim;

import io.minitable.client.CommitAttempt;
import io.minitable.client.CommitResult;
import io.minitable.client.MinitableClient;
import io.minitable.client.RestartCommitException;
import io.minitable.client.StageResult;
import io.minitable.client.TableWrite;
import io.minitable.core.MinitableException;
import io.minitable.rpc.Futures;
import io.minitable.simulation.VirtualProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** A commit as a gateway makes a large one: a write at a time, with pauses. It leaves out those whose conditions fail, and may be cancelled. */
final class SlowCommit {
    private final VirtualProcess process;
    private final RandomGenerator random;
    private final List<TableWrite> writes;
    private final List<Boolean> staged;
    private CommitAttempt attempt;

    SlowCommit(VirtualProcess process, RandomGenerator random, MinitableClient client, List<TableWrite> writes) {
        this.process = process;
        this.random = random;
        this.writes = writes;
        this.staged = new ArrayList<>(Collections.nCopies(writes.size(), false));
        this.attempt = client.beginCommit();
    }

    /** Gives the commit's timestamp. */
    CompletableFuture<Long> run() {
        if (random.nextInt(8) == 0) {
            process.schedule(Duration.ofMillis(random.nextInt(200)), () -> attempt.abort());
        }
        return tryOnce();
    }

    /** Whether the last attempt has this write. */
    boolean includes(int index) {
        return staged.get(index);
    }

    private CompletableFuture<Long> tryOnce() {
        CommitAttempt current = attempt;
        Collections.fill(staged, false);
        CompletableFuture<Void> all = Futures.done();
        for (int i = 0; i < writes.size(); i++) {
            int index = i;
            all = all.thenCompose(_ -> current.stage(List.of(writes.get(index))))
                    .thenCompose(results -> noteAndPause(index, results.getFirst()));
        }
        return all.thenCompose(_ -> current.commit(List.of()))
                .thenApply(result -> ((CommitResult.Committed) result).timestamp())
                .exceptionallyCompose(failure -> {
                    if (MinitableException.from(failure) instanceof RestartCommitException) {
                        attempt = current.next();
                        return tryOnce();
                    }
                    return current.abort().thenCompose(_ -> CompletableFuture.failedFuture(failure));
                });
    }

    private CompletableFuture<Void> noteAndPause(int index, StageResult result) {
        staged.set(index, result.isStaged());
        return process.after(Duration.ofMillis(random.nextInt(random.nextInt(10) == 0 ? 300 : 10)));
    }
}
