package io.minitable.client;

import io.minitable.core.Key;
import io.minitable.protocol.WriteRequest.Order;
import io.minitable.rpc.Loop;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes that are applied one after another, with rising timestamps. Only the first unfinished one is ever queued. Those
 * directly behind it may join its request, as one tablet can keep their order by itself. Two tablets cannot, so a write
 * for another waits. On the loop only, once it is made.
 */
final class WriteChain {
    private final List<Write> writes;
    private final WriteDeadline deadline;
    private final Order order;
    private final WriteQueues queues;
    private final Loop loop;
    private final Duration timeout;
    private final List<CompletableFuture<WriteResult>> results;
    private final Runnable onFinished;
    private List<KeyLines.Place> places = List.of();
    private int taken;
    private boolean awaitsTurn;

    WriteChain(
            List<Write> writes,
            WriteDeadline deadline,
            Order order,
            WriteQueues queues,
            Loop loop,
            Duration timeout,
            Runnable onFinished) {
        this.writes = List.copyOf(writes);
        this.deadline = deadline;
        this.order = order;
        this.queues = queues;
        this.loop = loop;
        this.timeout = timeout;
        this.onFinished = onFinished;
        this.results = Stream.generate(CompletableFuture<WriteResult>::new)
                .limit(writes.size())
                .toList();
    }

    /** Whether the writes behind one with this result are not applied either. */
    static boolean stopsAt(Order order, WriteResult result) {
        return order == Order.RISING_UNTIL_MISS && !result.applied();
    }

    Order order() {
        return order;
    }

    List<CompletableFuture<WriteResult>> results() {
        return results;
    }

    void start(KeyLines lines) {
        places = writes.stream().map(write -> lines.join(write.key())).toList();
        for (int i = 0; i < results.size(); i++) {
            int index = i;
            results.get(i).whenComplete((_, failure) -> {
                if (failure instanceof CancellationException) {
                    loop.execute(() -> cutAt(index));
                }
            });
        }
        queueNext();
    }

    /** Nobody need wait for a cancelled write that is not queued, or for those behind it. */
    private void cutAt(int index) {
        if (index == taken && awaitsTurn) {
            finish(null, new CancellationException());
        } else if (index >= taken && !places.get(index).hasLeft()) {
            places.subList(index, writes.size()).forEach(KeyLines.Place::leave);
        }
    }

    private void queueNext() {
        if (taken == writes.size() || results.get(taken).isCancelled()) {
            finish(null, new CancellationException());
            return;
        }
        awaitsTurn = true;
        places.get(taken)
                .atTurn(
                        () -> {
                            awaitsTurn = false;
                            if (results.get(taken).isCancelled()) {
                                finish(null, new CancellationException());
                            } else {
                                queues.enqueue(take());
                            }
                        },
                        failure -> finish(null, failure));
    }

    /**
     * How many writes directly behind the queued one have such keys, fit in this much room, and have no write of another
     * caller ahead of them in line.
     */
    int countFollowers(Predicate<Key> keys, int maxWrites, int maxBytes) {
        Set<Key> ahead = new HashSet<>(Set.of(writes.get(taken - 1).key()));
        int count = 0;
        for (int bytes = 0; count < maxWrites && bytes < maxBytes && taken + count < writes.size(); count++) {
            Write next = writes.get(taken + count);
            // A chain's places in one line are neighbours.
            if (results.get(taken + count).isCancelled()
                    || !keys.test(next.key())
                    || (ahead.add(next.key()) && !places.get(taken + count).isFirst())) {
                break;
            }
            bytes += next.bytes();
        }
        return count;
    }

    /** The next write, which the caller must queue, or send directly behind the one before. */
    PendingWrite take() {
        int index = taken++;
        var pending = new PendingWrite(writes.get(index), deadline, loop.nanoTime() + timeout.toNanos(), this);
        pending.place = places.get(index);
        pending.result.whenComplete((result, failure) -> {
            complete(results.get(index), result, failure);
            if (index + 1 < taken) {
                return;
            }
            if (failure != null || stopsAt(order, result)) {
                finish(result, failure);
            } else {
                queueNext();
            }
        });
        return pending;
    }

    /** Gives the writes that were never sent this outcome. */
    private void finish(@Nullable WriteResult result, @Nullable Throwable failure) {
        awaitsTurn = false;
        results.subList(taken, writes.size()).forEach(unsent -> complete(unsent, result, failure));
        places.subList(taken, writes.size()).forEach(KeyLines.Place::leave);
        onFinished.run();
    }

    private static void complete(
            CompletableFuture<WriteResult> future, @Nullable WriteResult result, @Nullable Throwable failure) {
        if (failure == null) {
            future.complete(result);
        } else {
            future.completeExceptionally(failure);
        }
    }
}
