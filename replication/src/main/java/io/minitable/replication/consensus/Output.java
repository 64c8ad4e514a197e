package io.minitable.replication.consensus;

import io.minitable.protocol.NodeRef;

/** Takes what a group has to send. It must not call back into any group. */
public interface Output {
    void send(NodeRef target, Message message);

    /** Sends an append once it has been given the log's entries from its previous index on, up to another. */
    void send(NodeRef target, Message.Append empty, long throughIndex);

    /** Whether the entry after this index would have to be read from the disk. */
    default boolean mustReadAfter(long previousIndex) {
        return false;
    }

    /** Whether such entries may go now to a follower that the group can do without. If so, they must. If not, the group is asked again. */
    default boolean takeTurn(NodeRef target, long previousIndex) {
        return true;
    }

    /** Sends a beat, and asks for one in return. */
    void ask(NodeRef target);
}
