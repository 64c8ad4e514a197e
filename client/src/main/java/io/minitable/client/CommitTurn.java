package io.minitable.client;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The turn of a program's commit among its client's other work. It comes once the commit is first in the line of each of its keys, and then
 * has room among the {@linkplain Coordinator#lists lists}. Both waits together last no longer than the timeout. On the loop only.
 */
final class CommitTurn {
    /** Each write may be a part of its own, but a long list has many in each. */
    private static final int MOST_COUNTED_PARTS = 16;

    private final Coordinator coordinator;
    private final List<KeyLines.Place> places;
    private final CompletableFuture<Void> ended = new CompletableFuture<>();

    /** Takes a place in each line. */
    CommitTurn(Coordinator coordinator, List<TableWrite> writes) {
        this.coordinator = coordinator;
        this.places = writes.stream()
                .map(each -> each.table().session().queues().lineUp(each.write().key()))
                .toList();
    }

    /** Fails with 53000 if it does not come in time. */
    CompletableFuture<Void> begin() {
        Loop loop = coordinator.loop();
        long deadlineNanos = loop.nanoTime() + coordinator.timeout().toNanos();
        return firstInEachLine()
                .thenCompose(_ -> coordinator
                        .lists()
                        .enter(
                                Math.min(places.size(), MOST_COUNTED_PARTS),
                                false,
                                ended,
                                Duration.ofNanos(Math.max(0, deadlineNanos - loop.nanoTime()))));
    }

    private CompletableFuture<Void> firstInEachLine() {
        List<KeyLines.Place> behind =
                places.stream().filter(place -> !place.isFirst()).toList();
        if (behind.isEmpty()) {
            return Futures.done();
        }
        CompletableFuture<Void> first =
                CompletableFuture.allOf(behind.stream().map(CommitTurn::turnOf).toArray(CompletableFuture<?>[]::new));
        Loop.Timer timer = coordinator
                .loop()
                .schedule(
                        coordinator.timeout(),
                        () -> behind.stream()
                                .filter(place -> !place.isFirst())
                                .findFirst()
                                .ifPresent(place -> first.completeExceptionally(place.waitedTooLong())));
        first.thenRun(timer::cancel);
        return first;
    }

    private static CompletableFuture<Void> turnOf(KeyLines.Place place) {
        CompletableFuture<Void> turn = new CompletableFuture<>();
        place.atTurn(() -> Futures.complete(turn));
        return turn;
    }

    /**
     * Call it when the commit has its answer. If that is 40003, a copy of its request may still be on its way, and would overwrite a later
     * write. So it keeps its places until it is settled.
     */
    void end(@Nullable Throwable failure, Supplier<CompletableFuture<Void>> settled) {
        Futures.settle(ended, null, failure);
        if (failure != null && MinitableException.from(failure).is(SqlState.OUTCOME_UNKNOWN)) {
            settled.get().whenCompleteAsync((_, _) -> leave(), coordinator.loop());
        } else {
            leave();
        }
    }

    private void leave() {
        places.forEach(KeyLines.Place::leave);
    }
}
