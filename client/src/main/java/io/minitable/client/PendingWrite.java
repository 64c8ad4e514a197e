package io.minitable.client;

import io.minitable.protocol.Mutation;
import io.minitable.protocol.WriteRequest.Order;
import io.minitable.rpc.Futures;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A write on its way, and the future that waits for it. */
final class PendingWrite {
    private static final CompletableFuture<Void> NO_WAIT = Futures.done();

    final Write write;
    final CompletableFuture<WriteResult> result;

    /** Its place among all the client's writes, or 0 until it is first queued. */
    long number;

    /** Counts from when it was given or, if it had to wait for a chain, from its turn. */
    long deadlineNanos;

    /** Its place in the request as first sent. */
    int position;

    /** The write to the same key that was in flight when this one left. */
    Mutation.@Nullable Place follows;

    @Nullable
    CompletableFuture<WriteResult> followedResult;

    /** Its place in the line of its key, if that has one. */
    KeyLines.@Nullable Place place;

    /** The writes that wait for it, if it was given in a chain. */
    final @Nullable WriteChain chain;

    final WriteDeadline deadline;

    /** Whether the next write of its {@link Caller} or its chain waits for it. */
    boolean isAwaited;

    /** When it first had to wait for a lock. */
    long parkedNanos;

    Duration lockPatience = KeyLockedException.NEVER;

    /** For a parked copy: completes once the write ahead of it in its chain lets it go. */
    CompletableFuture<Void> chainTurn = NO_WAIT;

    private boolean isParked;
    private @Nullable Runnable onParked;

    PendingWrite(Write write, WriteDeadline deadline, long deadlineNanos, @Nullable WriteChain chain) {
        this(write, deadline, deadlineNanos, chain, new CompletableFuture<>());
    }

    private PendingWrite(
            Write write,
            WriteDeadline deadline,
            long deadlineNanos,
            @Nullable WriteChain chain,
            CompletableFuture<WriteResult> result) {
        this.result = result;
        this.deadline = deadline;
        this.chain = chain;
        this.isAwaited = chain != null;
        this.write = write;
        this.deadlineNanos = deadlineNanos;
    }

    /** Lets the next write to its key be queued. */
    void leaveLine() {
        if (place != null) {
            place.leave();
        }
    }

    /** The result of the write that it follows, the first time that this is asked. */
    Optional<CompletableFuture<WriteResult>> takeFollowedResult() {
        Optional<CompletableFuture<WriteResult>> taken = Optional.ofNullable(followedResult);
        followedResult = null;
        return taken;
    }

    /** Whether it has been taken out of its request, and waits among the {@link ParkedWrites} as a copy. */
    boolean isParked() {
        return isParked;
    }

    /** Returns the copy, which shares its result. In a chain, that waits for the write ahead of it, and ends as the chain says. */
    PendingWrite park(@Nullable PendingWrite ahead, Order order) {
        isParked = true;
        var copy = new PendingWrite(write, deadline, deadlineNanos, null, result);
        copy.number = number;
        copy.parkedNanos = parkedNanos;
        copy.lockPatience = lockPatience;
        if (ahead != null) {
            CompletableFuture<Void> turn = new CompletableFuture<>();
            copy.chainTurn = turn;
            ahead.result.whenComplete((answer, failure) -> {
                if (failure != null || WriteChain.stopsAt(order, answer)) {
                    Futures.settle(result, answer, failure);
                } else {
                    Futures.complete(turn);
                }
            });
        }
        return copy;
    }

    /** Runs the task if it is parked, or at the {@link #announceParking} after it has been. */
    void onParked(Runnable task) {
        onParked = task;
        announceParking();
    }

    void announceParking() {
        Runnable task = onParked;
        if (isParked && task != null) {
            onParked = null;
            task.run();
        }
    }

    Mutation toMutation() {
        Mutation.Builder mutation = write.toMutation().setPosition(position);
        return (follows == null ? mutation : mutation.setFollows(follows)).build();
    }
}
