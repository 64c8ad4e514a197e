package io.minitable.rpc;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The timeout of calls that carry much and are repeated. A message whose call has timed out still takes up its link, and the repeat
 * queues behind it, so with a fixed timeout a slow link fills with copies of which none is in time. This one is twice what the last
 * call took. A dead peer costs no more for that, since its connection is closed as silent. For use on the loop.
 */
public final class Patience {
    private static final Duration MOST = Duration.ofMinutes(1);

    private final Loop loop;
    private final Duration least;
    private Duration timeout;

    public Patience(Loop loop, Duration least) {
        this.loop = loop;
        this.least = least;
        this.timeout = least;
    }

    /** Makes the call, which is given its timeout. */
    public <R> CompletableFuture<R> call(Function<Duration, CompletableFuture<R>> call) {
        long startNanos = loop.nanoTime();
        return call.apply(timeout).whenComplete((_, _) -> {
            long nanos = Math.max(2 * (loop.nanoTime() - startNanos), timeout.toNanos() / 2);
            timeout = Duration.ofNanos(Math.max(least.toNanos(), Math.min(MOST.toNanos(), nanos)));
        });
    }
}
