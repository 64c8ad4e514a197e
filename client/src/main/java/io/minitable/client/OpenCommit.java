package io.minitable.client;

import io.minitable.core.Gate;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.protocol.Stage;
import io.minitable.rpc.Futures;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * For gateways: the commit of a transaction that locks its keys as it goes. A key is locked by staging a write that misses, and gets its
 * real write in the same attempt at the end.
 *
 * <p>It waits for a rival whatever their ages, so its caller must look for deadlocks. If a call fails with {@link RestartCommitException},
 * its locks are lost: {@link #restart}, take them again by {@link #tryLock}, and {@link #finishRetaking}. Any other failure leaves them as
 * they were. One thread at a time may call, and futures complete on the client's own.
 */
public final class OpenCommit implements AutoCloseable {
    /** Up to so many tablets are locked one after another, in the order of their keys, so that two such calls cannot deadlock. */
    private static final int MAX_TABLETS_IN_TURN = 8;

    private final Coordinator coordinator;
    private final CommitHistory history;
    private volatile CommitAttempt attempt;

    /** While its locks are lost, a time at which it still had them all. */
    private long heldUntil = Long.MAX_VALUE;

    /** Until when a rival may have had a key that this attempt has taken again, and left no version there. */
    private long tracelessUntil;

    OpenCommit(Coordinator coordinator) {
        this.coordinator = coordinator;
        this.history = CommitHistory.keepingLocks();
        this.attempt = new CommitAttempt(coordinator, history);
    }

    /** As in {@link LockWait}. It is 0 until it has asked for a lock. */
    public long id() {
        return history.identity();
    }

    /** Completes once it has locked the keys. Cancel it to stop waiting. */
    public CompletableFuture<Void> lock(Table table, List<Key> keys) {
        return stageMisses(table, keys, Patience.FOR_ALL);
    }

    /** The same, but it gives false at once if a rival that is still undecided has one of them. */
    public CompletableFuture<Boolean> tryLock(Table table, List<Key> keys) {
        return stageMisses(table, keys, Patience.FOR_DECIDED)
                .thenApply(_ -> true)
                .exceptionallyCompose(
                        failure -> MinitableException.from(failure) instanceof RestartCommitException restart
                                        && restart.isConflict()
                                ? CompletableFuture.completedFuture(false)
                                : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<Void> stageMisses(Table table, List<Key> keys, Patience patience) {
        List<TableWrite> writes = Table.checkedAll(keys.stream()
                .map(key -> new TableWrite(table, Write.missing(key)))
                .toList());
        CompletableFuture<Void> locked = new CompletableFuture<>();
        CommitAttempt current = attempt;
        coordinator
                .loop()
                .submit(() -> {
                    CompletableFuture<Void> turn =
                            coordinator.learnTime(writes.getFirst()).thenRun(() -> {});
                    for (List<TableWrite> some :
                            patience == Patience.FOR_ALL ? inTurns(table, writes) : List.of(writes)) {
                        turn = turn.thenCompose(_ -> locked.isDone()
                                ? Futures.done()
                                : stageMisses(current.parts(), some, patience, locked));
                    }
                    return turn;
                })
                .whenComplete((_, failure) -> Futures.settle(locked, null, failure));
        return locked;
    }

    private static Collection<List<TableWrite>> inTurns(Table table, List<TableWrite> writes) {
        Routes routes = table.session().steps().routes();
        Collection<List<TableWrite>> byTablet = writes.stream()
                .collect(Collectors.groupingBy(
                        each -> Optional.ofNullable(routes.find(each.write().key()))))
                .values();
        return byTablet.size() > MAX_TABLETS_IN_TURN
                ? List.of(writes)
                : byTablet.stream()
                        .sorted(Comparator.comparing(
                                some -> some.getFirst().write().key()))
                        .toList();
    }

    /** @param wanted ends the wait by completing */
    private CompletableFuture<Void> stageMisses(
            StagedParts parts, List<TableWrite> writes, Patience patience, CompletableFuture<Void> wanted) {
        boolean retakes = patience == Patience.FOR_DECIDED;
        boolean mayAsk = Gate.TRANSACTION_LOCKS.isOpenAt(coordinator.writer().clusterVersion());
        if (retakes && !mayAsk) {
            tracelessUntil = Long.MAX_VALUE;
        }
        parts.noteGiven(writes.size());
        Stage stage = history.newStage(parts.id, coordinator.writer())
                .setRetakes(retakes && mayAsk)
                .build();
        CompletableFuture<List<StageResult>> results = new StageDelivery(
                        coordinator,
                        parts,
                        stage,
                        writes,
                        (_, state) -> tracelessUntil = Math.max(tracelessUntil, state.getLastTracelessAt()))
                .start(patience);
        wanted.whenCompleteAsync((_, _) -> results.cancel(false), coordinator.loop());
        return results.thenAccept(answers -> Stream.concat(
                        Stream.ofNullable(parts.failure()), answers.stream().map(StageResult::refusal))
                .filter(Objects::nonNull)
                .findFirst()
                .ifPresent(refusal -> {
                    throw refusal;
                }));
    }

    /** A lock that its own row locks and writes pass. It has yet to be taken. */
    public TableLock tableLock(Table table) {
        return new TableLock(coordinator, history, table);
    }

    /** Asks the tablets whether it still has all its row locks. */
    public CompletableFuture<Boolean> confirm() {
        return coordinator.loop().submit(() -> attempt.parts().confirm());
    }

    /** Lets go of whatever row locks it has left, and begins another attempt. It fails with 40001 once it has had too many. */
    public CompletableFuture<Void> restart() {
        return coordinator.loop().submit(() -> {
            heldUntil = Math.min(heldUntil, attempt.parts().confirmedAt());
            tracelessUntil = 0;
            MinitableException verdict = attempt.giveUpLocks();
            attempt = new CommitAttempt(coordinator, history);
            return verdict instanceof RestartCommitException ? Futures.done() : CompletableFuture.failedFuture(verdict);
        });
    }

    /**
     * Says whether it may go on, now that it has its keys again.
     *
     * @param mustHaveBeenAlone whether no other writer may have had one of them meanwhile, even without leaving a version there
     */
    public CompletableFuture<Boolean> finishRetaking(boolean mustHaveBeenAlone) {
        return coordinator.loop().submit(() -> {
            boolean mayGoOn = !mustHaveBeenAlone || tracelessUntil <= heldUntil;
            heldUntil = mayGoOn ? Long.MAX_VALUE : heldUntil;
            return CompletableFuture.completedFuture(mayGoOn);
        });
    }

    /** Lets go of row locks that it has no more use for. */
    public void releaseRows() {
        var _ = attempt.abort();
        attempt = new CommitAttempt(coordinator, history);
        coordinator.loop().execute(() -> heldUntil = Long.MAX_VALUE);
    }

    /** The attempt to give the writes to. It keeps only its locks in these tables. */
    public CommitAttempt attemptOn(Set<Long> tableIds) {
        CommitAttempt current = attempt;
        coordinator.loop().execute(() -> current.parts().keepOnly(tableIds));
        return current;
    }

    /** Releases its row locks, unless it has been committed, or may yet be. */
    @Override
    public void close() {
        var _ = attempt.abort();
    }
}
