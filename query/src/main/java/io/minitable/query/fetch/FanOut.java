package io.minitable.query.fetch;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the parts of a read, several at a time, and feeds them in order. Closing it, or one part's failure, stops the
 * others.
 */
final class FanOut implements Feed {
    private final Iterator<Function<Cancellation, Feed>> waiting;
    private final Deque<CompletableFuture<Feed>> started = new ArrayDeque<>();
    private final Cancellation statement;
    private final Cancellation parts;
    private final Executor threads;
    private final int maxWidth;
    private int width;

    private @Nullable Feed current;

    /** Starts {@code width} parts at once, and doubles that with each one that is used up, as far as {@code maxWidth}. */
    FanOut(List<Function<Cancellation, Feed>> parts, int width, int maxWidth, Cancellation statement) {
        this(parts, width, maxWidth, statement, Thread::startVirtualThread);
    }

    /** As above, with the threads on which the parts are fetched. */
    FanOut(
            List<Function<Cancellation, Feed>> parts,
            int width,
            int maxWidth,
            Cancellation statement,
            Executor threads) {
        this.threads = threads;
        this.waiting = parts.iterator();
        this.width = width;
        this.maxWidth = maxWidth;
        this.statement = statement;
        this.parts = statement.child();
        startMore();
    }

    private void startMore() {
        while (started.size() < width && waiting.hasNext()) {
            Function<Cancellation, Feed> part = waiting.next();
            CompletableFuture<Feed> fetched = CompletableFuture.supplyAsync(() -> part.apply(parts), threads);
            started.add(fetched.whenComplete((_, failure) -> {
                if (failure != null) {
                    parts.cancel(MinitableException.from(failure));
                }
            }));
        }
    }

    /** Blocks until the parts that were started are complete, and gives them up. */
    List<Feed> takeStarted() {
        List<Feed> feeds = started.stream().map(statement::await).toList();
        started.clear();
        return feeds;
    }

    @Override
    public @Nullable Chunk next() {
        while (true) {
            if (current != null) {
                statement.check();
                Chunk chunk = current.next();
                if (chunk != null) {
                    return chunk;
                }
                current.close();
                current = null;
                width = Math.min(2 * width, maxWidth);
                startMore();
            }
            if (started.isEmpty()) {
                return null;
            }
            current = statement.await(started.element());
            CompletableFuture<Feed> _ = started.remove();
        }
    }

    private void stopParts() {
        parts.cancel(SqlState.QUERY_CANCELED.error("the rest of the result is not needed"));
    }

    @Override
    public void close() {
        if (current != null || !started.isEmpty()) {
            stopParts();
        }
        started.forEach(part -> {
            CompletableFuture<Void> _ = part.thenAcceptAsync(Feed::close, Thread::startVirtualThread);
        });
        started.clear();
        if (current != null) {
            current.close();
        }
    }
}
