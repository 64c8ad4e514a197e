package io.minitable.replication.group;

import io.minitable.replication.consensus.Raft;
import io.minitable.replication.exchange.GroupOutput;
import java.util.concurrent.CompletableFuture;

/**
 * How far a replica takes part in its group. These are all the changes:
 *
 * <pre>
 * Recovering         -> Following    the rule for rejoining is met
 * Following         <-> Leading      a term is won or lost
 * Following, Leading -> Recovering   a new incarnation begins in the same process
 * any but Stopped    -> Forcing      an operator asks, and then to Following, or to Recovering if that fails
 * any                -> Stopped
 * </pre>
 */
sealed interface Stage<R> {
    /** Neither votes nor acknowledges. It fetches entries by itself. */
    record Recovering<R>() implements Stage<R> {}

    /** Has joined, and so its log belongs to Raft. */
    sealed interface Joined<R> extends Stage<R> {
        Raft raft();

        GroupOutput output();
    }

    /** Follows, or stands for election. */
    record Following<R>(Raft raft, GroupOutput output) implements Joined<R> {}

    record Leading<R>(Raft raft, GroupOutput output, LeaderDuties<R> duties) implements Joined<R> {}

    /** Is becoming the only voter. */
    record Forcing<R>(CompletableFuture<Void> result) implements Stage<R> {}

    record Stopped<R>() implements Stage<R> {}
}
