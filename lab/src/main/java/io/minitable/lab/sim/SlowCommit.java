package io.minitable.lab.sim;

import io.minitable.client.CommitAttempt;
import io.minitable.client.CommitResult;
import io.minitable.client.RestartCommitException;
import io.minitable.client.StageResult;
import io.minitable.client.TableWrite;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.lab.sim.history.History;
import io.minitable.rpc.Futures;
import io.minitable.rpc.cluster.CommitHome;
import io.minitable.simulation.VirtualProcess;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A commit as a gateway makes a large one: in up to five batches, with pauses. One in eight is cancelled at some point. */
final class SlowCommit {
    private static final int MAX_BATCHES = 5;

    private final VirtualProcess process;
    private final History history;
    private final RandomGenerator random;
    private final List<TableWrite> writes;
    private final Terms terms;
    private final BitSet staged = new BitSet();
    private CommitAttempt attempt;

    /**
     * @param needsAll whether it fails if a write's condition does. Otherwise it leaves that write out.
     * @param home who decides, unless a tablet does
     */
    record Terms(boolean needsAll, @Nullable CommitHome home) {
        static final Terms SKIPPING_MISSES = new Terms(false, null);
        static final Terms ALL_OR_NONE = new Terms(true, null);
    }

    SlowCommit(Connection connection, History history, RandomGenerator random, List<TableWrite> writes, Terms terms) {
        this.process = connection.process;
        this.history = history;
        this.random = random;
        this.writes = writes;
        this.terms = terms;
        this.attempt = connection.client.beginCommit();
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
        staged.clear();
        CompletableFuture<Void> all = Futures.done();
        int size = Math.ceilDiv(writes.size(), MAX_BATCHES);
        for (int next = 0; next < writes.size(); next += size) {
            int first = next;
            all = all.thenCompose(_ -> current.stage(writes.subList(first, Math.min(first + size, writes.size()))))
                    .thenCompose(results -> noteAndPause(first, results));
        }
        CommitHome home = terms.home();
        return all.thenCompose(_ -> home == null ? current.commit(List.of()) : current.commit(List.of(), home))
                .thenApply(result -> ((CommitResult.Committed) result).timestamp())
                .exceptionallyCompose(failure -> {
                    if (MinitableException.from(failure) instanceof RestartCommitException restart) {
                        history.count("restarts " + restart.getMessage().replaceAll("could not commit: | \\(.*", ""));
                        attempt = current.next();
                        return tryOnce();
                    }
                    return current.abort().thenCompose(_ -> CompletableFuture.failedFuture(failure));
                });
    }

    private CompletableFuture<Void> noteAndPause(int first, List<StageResult> results) {
        for (int i = 0; i < results.size(); i++) {
            staged.set(first + i, results.get(i).isStaged());
        }
        if (terms.needsAll() && !results.stream().allMatch(StageResult::isStaged)) {
            throw SqlState.SERIALIZATION_FAILURE.error("a row has changed since it was read");
        }
        return process.after(Duration.ofMillis(random.nextInt(random.nextInt(10) == 0 ? 300 : 10)));
    }
}
