package io.minitable.client;

import io.minitable.protocol.Mutation;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A write on its way, and the future that waits for it. */
final class PendingWrite {
    final Write write;
    final long deadlineNanos;
    final CompletableFuture<WriteResult> result = new CompletableFuture<>();

    /** Its place in the request as first sent. */
    int position;

    /** The write to the same key that was in flight when this one left. */
    Mutation.@Nullable Place follows;

    /** The writes that wait for it, if it was given in a chain. */
    final @Nullable WriteChain chain;

    PendingWrite(Write write, long deadlineNanos, @Nullable WriteChain chain) {
        this.chain = chain;
        this.write = write;
        this.deadlineNanos = deadlineNanos;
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
        return mutation.build();
    }
}
