package io.minitable.client;

import io.minitable.core.SqlState;
import io.minitable.rpc.DelayWindow;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Lets only so many of a client's commits into some of their steps as the servers finish in time. The others wait here, where they cost the
 * cluster nothing. One that has locks goes before those that have none, since others may be waiting for its keys. On the loop only.
 */
final class CommitWindow {
    /** Beside the queueing that a {@link DelayWindow} allows, it covers two rounds of logs in different regions. */
    private static final long ROUNDS_NANOS = Duration.ofMillis(200).toNanos();

    /** A cluster may have hundreds of clients, which may all begin at once. */
    private static final int LEAST_PARTS = 16;

    private static final int IDLE_PARTS = 64;

    /**
     * A full window that has let none in for so long takes one more. The others may be stuck on a lock or a tablet, and if this one ends in
     * time the window grows around them. If the servers are just slow, it adds little.
     */
    private static final long PROBE_NANOS = Duration.ofSeconds(1).toNanos();

    private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

    private record Waiting(int parts, CompletableFuture<?> ended, CompletableFuture<Void> admitted) {}

    private final Loop loop;
    private final DelayWindow window;
    private final Runnable askAgain = this::admit;
    private final Deque<Waiting> withLocks = new ArrayDeque<>();
    private final Deque<Waiting> withoutLocks = new ArrayDeque<>();
    private boolean isAdmitting;
    private boolean checksSoon;

    /** The supplier gives the time for which those steps wait on purpose. */
    CommitWindow(Loop loop, LongSupplier pauseMicros) {
        this.loop = loop;
        this.window = new DelayWindow(loop, LEAST_PARTS, IDLE_PARTS) {
            @Override
            protected boolean isStuck(long oldestNanos, long newestNanos) {
                return loop.nanoTime() - newestNanos > PROBE_NANOS;
            }
        };
        window.allowFor(() -> ROUNDS_NANOS + 1_000 * pauseMicros.getAsLong());
    }

    /**
     * Completes once there is room, or fails with 53000 after the timeout.
     *
     * @param ended gives the room back, or the place in line. It fails if the commit did not get to the end of those steps.
     */
    CompletableFuture<Void> enter(int parts, boolean hasLocks, CompletableFuture<?> ended, Duration timeout) {
        CompletableFuture<Void> admitted = new CompletableFuture<>();
        (hasLocks ? withLocks : withoutLocks).add(new Waiting(parts, ended, admitted));
        admit();
        if (!admitted.isDone()) {
            Loop.Timer timer = loop.schedule(
                    timeout,
                    () -> admitted.completeExceptionally(SqlState.OVERLOADED.error(
                            "the commit waited too long behind others", "Nothing was written. Try again.")));
            admitted.thenRun(timer::cancel);
        }
        return admitted;
    }

    private void admit() {
        if (isAdmitting) {
            return;
        }
        isAdmitting = true;
        for (Deque<Waiting> line = firstLine(); !line.isEmpty(); line = firstLine()) {
            Waiting next = line.element();
            if (next.ended.isDone() || next.admitted.isDone()) {
                line.remove().admitted.cancel(false);
            } else if (window.admits(askAgain)) {
                line.remove();
                // Even the largest leaves room for others.
                window.track(Math.clamp(next.parts, 1, window.entryWeight()), next.ended);
                Futures.complete(next.admitted);
            } else {
                checkSoon();
                break;
            }
        }
        isAdmitting = false;
    }

    private Deque<Waiting> firstLine() {
        return withLocks.isEmpty() ? withoutLocks : withLocks;
    }

    private void checkSoon() {
        if (!checksSoon) {
            checksSoon = true;
            loop.schedule(CHECK_INTERVAL, () -> {
                checksSoon = false;
                admit();
            });
        }
    }
}
