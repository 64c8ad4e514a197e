package io.minitable.tablet.replica;

import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Lets a node's leaders have only a few large drains in their logs at once, in the order in which they ask. All tablets share one loop on
 * each replica, so ticks and writes wait behind every such entry. Without turns, ten tablets that drained together kept them waiting for 0.8 s.
 */
final class DrainTurns {
    /** One is logged while the other is applied. */
    private static final int TURNS = 2;
    /** A tablet that cannot commit keeps its turn no longer. */
    private static final Duration LONGEST_TURN = Duration.ofMillis(250);

    private final Loop loop;
    /** At most one for each tablet. */
    private final Deque<Supplier<CompletableFuture<?>>> waiting = new ArrayDeque<>();

    private int taken;

    DrainTurns(Loop loop) {
        this.loop = loop;
    }

    /** Runs the work in a later task. Its turn ends with its future. */
    void take(Supplier<CompletableFuture<?>> work) {
        waiting.addLast(work);
        loop.execute(this::grant);
    }

    private void grant() {
        while (taken < TURNS && !waiting.isEmpty()) {
            taken++;
            CompletableFuture<Void> ended = new CompletableFuture<>();
            Loop.Timer limit = loop.schedule(LONGEST_TURN, () -> Futures.complete(ended));
            ended.thenRun(() -> {
                limit.cancel();
                taken--;
                loop.execute(this::grant);
            });
            waiting.removeFirst().get().whenComplete((_, _) -> Futures.complete(ended));
        }
    }
}
