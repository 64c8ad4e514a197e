package io.minitable.gateway.statement;

import io.minitable.core.Key;
import io.minitable.query.fetch.Cancellation;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Makes this gateway's sessions take turns to read and change one row, in order of arrival. Conditional writes are right
 * without it, but on a busy counter most of them would be wasted. Only those that want the same row wait for each other.
 */
public final class KeyLocks {
    private record Row(long tableId, Key key) {}

    /** For each row that someone is changing, the end of the last turn that was asked for. */
    private final Map<Row, CompletableFuture<Boolean>> lastTurns = new ConcurrentHashMap<>();

    public <T> T inTurn(long tableId, Key key, Cancellation cancellation, Supplier<T> work) {
        var row = new Row(tableId, key);
        var turn = new CompletableFuture<Boolean>();
        CompletableFuture<Boolean> previous = lastTurns.put(row, turn);
        try {
            if (previous != null) {
                boolean _ = cancellation.await(previous);
            }
            return work.get();
        } finally {
            // A session that gave up waiting passes its turn on only when that has come.
            (previous == null ? CompletableFuture.completedFuture(true) : previous).thenRun(() -> {
                lastTurns.remove(row, turn);
                turn.complete(true);
            });
        }
    }
}
