package io.minitable.query.fetch;

import com.google.common.util.concurrent.Uninterruptibles;
import io.minitable.core.MinitableException;
import io.minitable.rpc.Futures;
import io.minitable.rpc.memory.Claim;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Ends one statement early, for a cancel request or a time limit. Any thread may cancel. */
public final class Cancellation {
    private static final Duration LONGEST_WAIT_FOR_MEMORY = Duration.ofMinutes(1);

    private final CompletableFuture<MinitableException> reason = new CompletableFuture<>();
    private final Set<Runnable> interrupters = ConcurrentHashMap.newKeySet();

    /** Makes the statement fail with this error, unless it was cancelled already. Does not block. */
    public void cancel(MinitableException error) {
        if (reason.complete(error)) {
            interrupters.forEach(Runnable::run);
        }
    }

    /** Runs the action, which must not block, once the statement is cancelled. */
    public void onCancel(Runnable action) {
        var _ = reason.thenRun(action);
    }

    /** One that is cancelled with this, and can also be by itself. */
    public Cancellation child() {
        var child = new Cancellation();
        var _ = reason.thenAccept(child::cancel);
        return child;
    }

    /** Gives the work a {@link #child} that is cancelled with this error if the work takes longer than the limit. */
    public <T> T within(Duration limit, MinitableException late, Function<Cancellation, T> work) {
        Cancellation child = child();
        var isInTime = new CompletableFuture<Boolean>();
        var _ = isInTime.completeOnTimeout(false, limit.toMillis(), TimeUnit.MILLISECONDS)
                .thenAccept(inTime -> {
                    if (!inTime) {
                        child.cancel(late);
                    }
                });
        try {
            return work.apply(child);
        } finally {
            isInTime.complete(true);
        }
    }

    /** Throws the reason if the statement was cancelled. */
    public void check() {
        if (reason.isDone()) {
            throw reason.join();
        }
    }

    /** Blocks for the result, or until the statement is cancelled. */
    public <T> T await(CompletableFuture<T> future) {
        CompletableFuture<T> awaited = future.copy();
        return interruptibly(() -> awaited.cancel(false), () -> Futures.await(awaited));
    }

    /** Blocks until one of the futures has ended, in any way, and returns true; or for the whole time. */
    public boolean awaitAny(List<? extends CompletableFuture<?>> futures, Duration time) {
        CompletableFuture<Boolean> any = CompletableFuture.anyOf(futures.toArray(new CompletableFuture<?>[0]))
                .handle((_, _) -> true);
        // A timer would wake another thread, to wake this one.
        return interruptibly(() -> any.cancel(false), () -> {
            try {
                return Uninterruptibles.getUninterruptibly(any, time);
            } catch (TimeoutException _) {
                return false;
            } catch (ExecutionException impossible) {
                throw new IllegalStateException(impossible);
            }
        });
    }

    /** Blocks until the claim holds so many bytes in place of those that it had. Fails with 53000 if that takes too long. */
    public void obtain(Claim claim, long bytes) {
        CompletableFuture<Boolean> grant = claim.request(bytes);
        try {
            if (!grant.isDone() && !awaitAny(List.of(grant), LONGEST_WAIT_FOR_MEMORY)) {
                throw claim.overloaded();
            }
        } catch (RuntimeException failure) {
            claim.close();
            throw failure;
        }
    }

    /** Blocks for this long, or until the statement is cancelled. */
    public void pause(Duration time) {
        boolean _ = awaitAny(List.of(), time);
    }

    /** Does blocking work that the interrupter can make fail. It then fails with the reason for the cancellation. */
    public <T extends @Nullable Object> T interruptibly(Runnable interrupter, Supplier<T> work) {
        interrupters.add(interrupter);
        try {
            check();
            return work.get();
        } catch (RuntimeException failure) {
            check();
            throw failure;
        } finally {
            interrupters.remove(interrupter);
        }
    }
}
