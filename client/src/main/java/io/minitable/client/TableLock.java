package io.minitable.client;

import io.minitable.core.Gate;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.CommitState;
import io.minitable.protocol.CommitStep;
import io.minitable.protocol.Empty;
import io.minitable.protocol.LockTable;
import io.minitable.rpc.Backoff;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * For gateways: keeps other writers out of a table, though never its readers. It is a part without keys on each tablet, which lapses like
 * any other if its gateway falls silent. While it is being taken it stops only those that have no lock in the table yet, and waits for the
 * rest. Any thread may call.
 */
public final class TableLock {
    /** A table with a tablet that is silent for so long is left unlocked, so that a command which cannot succeed stops no writes. */
    private static final Duration SILENCE = Duration.ofSeconds(3);

    /** Shorter than the timeout of the writes that wait behind it meanwhile. */
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    private static final Duration LONGEST_PAUSE = Duration.ofMillis(50);

    private final Coordinator coordinator;
    private final CommitHistory history;
    private final Table table;
    private final CommitSteps steps;
    private final CompletableFuture<Void> taken = new CompletableFuture<>();
    private @Nullable StagedParts parts;
    private boolean isHeld;
    private boolean onlyBars;
    private volatile long takenAt;

    TableLock(Coordinator coordinator, CommitHistory history, Table table) {
        this.coordinator = coordinator;
        this.history = history;
        this.table = table;
        this.steps = table.session().steps();
    }

    public long tableId() {
        return table.id();
    }

    /** A time that no write from before it was taken has passed, or 0 if a tablet was silent. */
    public long takenAt() {
        return takenAt;
    }

    /**
     * Completes once the other writers have ended. It completes without the lock if they do not end in time, a tablet is silent, or the
     * cluster's version has none. It fails with 42P01 if the table is gone.
     */
    public CompletableFuture<Void> take() {
        coordinator.loop().execute(() -> {
            var own = new StagedParts(coordinator, history, history.newId(coordinator));
            parts = own;
            steps.over(
                            KeyRange.ALL,
                            own.newStep().setRenew(Empty.getDefaultInstance()).build(),
                            SILENCE)
                    .whenComplete((states, failure) -> {
                        if (failure != null) {
                            end(failure);
                            return;
                        }
                        takenAt = latestOf(states);
                        coordinator.writer().saw(takenAt);
                        if (Gate.TRANSACTION_LOCKS.isOpenAt(coordinator.writer().clusterVersion())) {
                            // Of two that want the table, the one that has its first tablet gets all.
                            ask(
                                    own,
                                    onlyBars ? KeyRange.ALL : KeyRange.only(Key.EMPTY),
                                    0,
                                    new Backoff(coordinator.loop(), PATIENCE));
                        } else {
                            Futures.complete(taken);
                        }
                    });
        });
        return taken;
    }

    /** As {@link #take}, but it completes as soon as new writers are kept out, and leaves those that are there. */
    public CompletableFuture<Void> bar() {
        coordinator.loop().execute(() -> onlyBars = true);
        return take();
    }

    /** A writer may move on to a tablet that was found free, so it is taken only if all are free after all have been asked. */
    private void ask(StagedParts own, KeyRange keys, int passes, Backoff backoff) {
        if (taken.isDone()) {
            return;
        }
        long beganAt = history.newStage(own.id, coordinator.writer()).getBeganAt();
        CommitStep step = own.newStep()
                .setLockTable(LockTable.newBuilder().setBeganAt(beganAt))
                .build();
        steps.over(keys, step, SILENCE).whenComplete((states, failure) -> {
            if (failure != null) {
                // A fence refuses it, until the rival that has raised that is decided.
                if (!MinitableException.from(failure).is(SqlState.OVERLOADED)
                        || !backoff.retry(() -> ask(own, keys, passes, backoff))) {
                    end(failure);
                }
                return;
            }
            states.stream()
                    .filter(state -> state.getPartMadeAt() != 0)
                    .forEach(state -> own.addTableLock(table, state));
            if (onlyBars) {
                Futures.complete(taken);
                return;
            }
            int done = passes + (keys.equals(KeyRange.ALL) ? 1 : 0);
            List<CommitState> busy =
                    states.stream().filter(CommitState::hasRival).toList();
            own.waitFor(this, busy.stream().map(CommitState::getRival).toList());
            if (!busy.isEmpty()) {
                KeyRange next = Messages.range(busy.getFirst().getKeys());
                if (!backoff.retry(() -> ask(own, next, done, backoff), LONGEST_PAUSE)) {
                    goWithout();
                }
            } else if (Messages.range(states.getFirst().getKeys()).equals(KeyRange.ALL)
                    || (passes > 0 && done > passes)) {
                takenAt = latestOf(states);
                isHeld = true;
                Futures.complete(taken);
            } else {
                ask(own, KeyRange.ALL, done, backoff);
            }
        });
    }

    private static long latestOf(List<CommitState> states) {
        return states.stream().mapToLong(CommitState::getTime).max().orElse(0);
    }

    private void end(Throwable failure) {
        if (MinitableException.from(failure).is(SqlState.UNDEFINED_TABLE)) {
            taken.completeExceptionally(failure);
        }
        goWithout();
    }

    private void goWithout() {
        giveUp();
        Futures.complete(taken);
    }

    /** Asks the tablets whether it has been held ever since it was taken. If so, it gives a time that no write has passed. */
    public CompletableFuture<OptionalLong> confirm() {
        return coordinator.loop().submit(() -> {
            StagedParts own = parts;
            return own == null || !isHeld
                    ? CompletableFuture.completedFuture(OptionalLong.empty())
                    : own.confirm()
                            .thenApply(isIntact ->
                                    isIntact ? OptionalLong.of(own.latestAnswerAt()) : OptionalLong.empty());
        });
    }

    public void release() {
        taken.cancel(false);
        coordinator.loop().execute(this::giveUp);
    }

    private void giveUp() {
        if (parts != null) {
            parts.giveUp(SqlState.QUERY_CANCELED.error("the table's lock was released"));
        }
    }
}
