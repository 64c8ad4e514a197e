package io.minitable.replication.group;

import io.minitable.replication.consensus.Consensus;
import java.util.concurrent.CompletableFuture;

/**
 * A replica's part in its group. These are all the changes:
 *
 * <pre>
 * Recovering         -> Follower     the rule for rejoining is met
 * Follower          <-> Leader       a term is won or lost
 * Follower, Leader   -> Recovering   a new incarnation begins in the same process
 * any but Stopped    -> Forcing      an operator asks, and then to Follower, or to Recovering if that fails
 * any                -> Stopped
 * </pre>
 */
sealed interface Role<R> {
    /** Neither votes nor acknowledges. It fetches entries by itself. */
    record Recovering<R>() implements Role<R> {}

    /** Has joined, and so its log belongs to the consensus. */
    sealed interface Joined<R> extends Role<R> {
        Consensus consensus();
    }

    /** Follows, or stands for election. */
    record Follower<R>(Consensus consensus) implements Joined<R> {}

    record Leader<R>(Consensus consensus, LeaderDuties<R> duties) implements Joined<R> {}

    /** Is becoming the only voter. */
    record Forcing<R>(CompletableFuture<Void> result) implements Role<R> {}

    record Stopped<R>() implements Role<R> {}
}
