package io.minitable.replication;

import io.minitable.protocol.NodeRef;
import java.util.List;

/**
 * A replica's progress.
 *
 * @param lastTerm with {@code furthestIndex}, the entry that a force would go on from. The latest is the best to force.
 * @param lastIndex the end of its log
 * @param hasState whether it has a state machine; without one it cannot be forced
 * @param damaged whether its log is known to lack entries that it had, and no other replica has given them yet
 * @param waitingFor the nodes that must report before it may vote again
 * @param caughtUp whether it votes, knows a leader, has room for entries and has applied nearly all that is committed
 */
public record ReplicaStatus(
        long term,
        long lastTerm,
        long furthestIndex,
        long lastIndex,
        long appliedIndex,
        boolean hasState,
        boolean damaged,
        List<NodeRef> waitingFor,
        boolean caughtUp) {}
