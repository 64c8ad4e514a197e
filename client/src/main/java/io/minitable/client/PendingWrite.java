package io.minitable.client;

import io.minitable.protocol.Mutation;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A write on its way, and the future that waits for it. */
final class PendingWrite {
    final Write write;
    final CompletableFuture<WriteResult> result = new CompletableFuture<>();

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

    PendingWrite(Write write, WriteDeadline deadline, long deadlineNanos, @Nullable WriteChain chain) {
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

    Mutation toMutation() {
        Mutation.Builder mutation = Mutation.newBuilder()
                .setKind(write.kind())
                .setKey(write.key().toByteString())
                .setValue(write.value())
                .setIfCommitTimestamp(write.ifCommitTimestamp())
                .setPosition(position);
        if (follows != null) {
            mutation.setFollows(follows);
        }
        if (write.namedCells() != null) {
            mutation.setNamedCells(write.namedCells().bits());
        }
        if (write.columnsMark() != null) {
            mutation.setColumnsMark(write.columnsMark());
        }
        return mutation.build();
    }
}
