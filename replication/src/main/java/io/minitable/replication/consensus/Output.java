package io.minitable.replication.consensus;

import io.minitable.protocol.NodeRef;

/** Takes what a group has to send. It must not call back into any group. */
public interface Output {
    void send(NodeRef target, Message message);

    /** Sends an append once it has been given the log's entries from its previous index on, up to another. */
    void send(NodeRef target, Message.Append empty, long throughIndex);

    /** Sends a beat, and asks for one in return. */
    void ask(NodeRef target);
}
