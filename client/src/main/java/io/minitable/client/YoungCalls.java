package io.minitable.client;

import io.minitable.rpc.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Spares the calls that are answered soon, which is nearly all, their own timers. One timer finds the others, when they are between
 * half of {@link #MAX_AGE} and all of it old. On the loop only.
 */
final class YoungCalls {
    static final Duration MAX_AGE = Duration.ofMillis(50);

    private static final Duration INTERVAL = MAX_AGE.dividedBy(2);

    private final Loop loop;
    private List<Call> newer = new ArrayList<>();
    private List<Call> older = new ArrayList<>();
    private boolean isScheduled;

    private record Call(CompletableFuture<?> outcome, Runnable watch) {}

    YoungCalls(Loop loop) {
        this.loop = loop;
    }

    void watchUnlessDoneSoon(CompletableFuture<?> outcome, Runnable watch) {
        newer.add(new Call(outcome, watch));
        if (!isScheduled) {
            isScheduled = true;
            loop.schedule(INTERVAL, this::sweep);
        }
    }

    private void sweep() {
        List<Call> grown = older;
        older = newer;
        newer = new ArrayList<>();
        older.removeIf(call -> call.outcome.isDone());
        isScheduled = !older.isEmpty();
        if (isScheduled) {
            loop.schedule(INTERVAL, this::sweep);
        }
        for (Call call : grown) {
            if (!call.outcome.isDone()) {
                call.watch.run();
            }
        }
    }
}
