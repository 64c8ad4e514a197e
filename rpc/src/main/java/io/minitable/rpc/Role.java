package io.minitable.rpc;

import java.util.concurrent.CompletableFuture;

/** One of the jobs that a node does. Its methods are called from outside its loop. */
public interface Role {
    /** Whether it has caught up and serves. */
    boolean isHealthy();

    /** The same, but for the replicas that are still being copied to it, on which nothing rests yet. */
    default boolean isHealthyButForArrivals() {
        return isHealthy();
    }

    /** What to say of it while it is not healthy. */
    default String trouble() {
        return "is not ready";
    }

    /** Hands over what it leads and saves what is worth saving. The process ends soon after, done or not. */
    CompletableFuture<Void> shutDown();
}
