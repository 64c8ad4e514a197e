package io.minitable.replication;

import com.google.protobuf.ByteString;
import io.minitable.protocol.GroupMembers;
import io.minitable.rpc.Futures;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One replica's state. An exception from any method halts the node.
 *
 * @param <R> what applying a command gives to the one who proposed it
 */
public interface StateMachine<R> {
    /** The last index given to {@link #apply} or {@link #skip}, stored atomically with the state. */
    long appliedIndex();

    /** The term of that entry, which is stored with the index and goes with a snapshot. 0 if it is not known. */
    long appliedTerm();

    /** The time as of that entry, on which all replicas agree and which never falls. 0 if the machine keeps none. */
    default long appliedTime() {
        return 0;
    }

    /** Gives the term of the entry that is about to be applied or skipped. */
    void enterTerm(long term);

    /**
     * The members that the group began with, stored with the state of a new group or a split's child.
     * Empty for state that came by snapshot. It lets a replica start when its log was never synced.
     */
    Optional<GroupMembers> founders();

    /**
     * Completes once the machine can apply its next command without waiting for a disk, and never fails. It is asked again
     * until its answer is complete, so it must remember what it has begun.
     */
    default CompletableFuture<Void> prepare(long index, ByteString command) {
        return Futures.done();
    }

    /** Applies a committed command, once. Indexes rise, and may have gaps. */
    R apply(long index, ByteString command);

    /** Records the index of an entry that carries no command. */
    void skip(long index);

    /** The index of the last entry that changed what the group holds, as a split does. */
    default long shapeIndex() {
        return 0;
    }

    /** While true, nothing is applied, and the leader soon refuses proposals. */
    default boolean isBacklogged() {
        return false;
    }

    /** Freezes the state as of {@link #appliedIndex}. It stays readable until it is closed. */
    SnapshotSource snapshot();

    /**
     * Called when the machine is put to work, and whenever the leader, the term or the members
     * change. Also called when {@link ReplicatedGroup#isLeader} does.
     */
    void onChange(ReplicatedGroup<R> group);
}
