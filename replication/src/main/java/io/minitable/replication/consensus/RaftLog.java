package io.minitable.replication.consensus;

import io.minitable.protocol.GroupEntry;
import io.minitable.protocol.GroupMembers;

/** What {@link Raft} needs of a replica's log. Changes show at once, and become durable later, in order. */
public interface RaftLog {
    int term();

    /** The id of the node that has this term's vote, or 0. */
    long votedFor();

    void vote(int term, long nodeId);

    /** The committed index after which the entries begin. */
    long baseIndex();

    long commitIndex();

    long lastIndex();

    /** The term at an index from the base to the last. */
    long termAt(long index);

    /** The present term with a new {@link Terms mark}, for all the entries of its leader. */
    long markTerm();

    /** Whether the history up to this index is the one in which it has this term. */
    boolean matches(long index, long term);

    /** Adds an entry, dropping any from its index on. Throws rather than drop a committed one. */
    void append(GroupEntry entry);

    /** Notes that an index is committed, as far as the log reaches. */
    void commit(long index);

    GroupMembers committedMembers();

    /** The members that decide quorums: a change counts from when it is appended. */
    GroupMembers effectiveMembers();

    /** The last index that is on this node's disk. */
    long syncedIndex();

    /** Whether all but the entries is on this node's disk. */
    boolean isStateSynced();

    /** The last index that one append may carry, if it begins after this one. */
    long appendLimit(long previousIndex);
}
