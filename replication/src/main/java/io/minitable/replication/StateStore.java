package io.minitable.replication;

import com.google.protobuf.ByteString;
import io.minitable.protocol.NodeRef;
import io.minitable.rpc.Futures;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The durable home of a node's state machines. A crash may lose its latest changes, but only a
 * suffix of them, taken over all groups: a split's child survives whenever its parent's index does.
 */
public interface StateStore<R> {
    /** The machines that survived, by group id. Called once, at start; it may block. */
    Map<Long, StateMachine<R>> load();

    /** Makes durable everything that was applied, created or destroyed before the call. */
    CompletableFuture<Void> flush();

    /** Whether the log should sync at once, since its writers send no more until it has. */
    default boolean isHurried() {
        return false;
    }

    /** For how long from now a sync should be held, since this node and its peers are all about to append. */
    default long syncHoldNanos() {
        return 0;
    }

    /** Whether its machines have long applied nothing, or cannot be read. Its replicas then lead only if no other can. */
    default boolean isStuck() {
        return false;
    }

    /**
     * Begins to take a snapshot from another node. Accepting it retires the group's current machine,
     * if there is one: that machine is never called again.
     *
     * @return empty to refuse for now, as when the snapshot overlaps another local replica
     */
    Optional<SnapshotSink<R>> receive(long groupId, ByteString header);

    /**
     * The last resort of a group that has no machine here, and none to be had from its members: makes one of what is left of a store
     * that was damaged. It is durable, and the log continues it. The future does not fail. It is also called if the group has a machine
     * that is too old for its log. That one stays, and the store may only keep the entries.
     */
    default CompletableFuture<Optional<StateMachine<R>>> mend(long groupId, HeldEntries log, List<NodeRef> members) {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    /** Says that the process was restored with its memory, so that it has forgotten what it did and answered since. */
    default void onRewound() {}

    /** Completes once the state of a replica that its group has removed may be destroyed. A restart meanwhile brings it back. */
    default CompletableFuture<Void> release(long groupId) {
        return Futures.done();
    }

    /** Whether it is decided that the group will not go on from this replica, whose shape is later than that of most voters. */
    default boolean isWrittenOff(long groupId) {
        return true;
    }

    /**
     * Completes once the state of a replica of a lost history may be destroyed.
     *
     * @param applyRest gives its machine the rest of its log, committed or not
     */
    default CompletableFuture<Void> keepParted(long groupId, Supplier<CompletableFuture<Void>> applyRest) {
        return Futures.done();
    }

    /**
     * Completes once it has durably kept what is worth keeping of entries that the log has let go unapplied. After a failure or a
     * crash it is given them again.
     */
    CompletableFuture<Void> setAside(List<DroppedEntries> dropped);

    /** Retires the group's machine, if there is one, and deletes its state. A flush follows. */
    void destroy(long groupId);
}
