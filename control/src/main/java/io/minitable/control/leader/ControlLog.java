package io.minitable.control.leader;

import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.ControlResult;
import io.minitable.protocol.NodeRef;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The controllers' Raft log, for the length of one leadership. Once that has ended, every call fails. */
public interface ControlLog {
    /** Fails with the state machine's refusal, or with a {@link io.minitable.rpc.NotLeaderException} if in doubt. */
    CompletableFuture<ControlResult> propose(ControlCommand.Builder command);

    /** Completes once the state holds everything that was committed before the call. */
    CompletableFuture<Void> barrier();

    /** The controllers that have a replica of it, voting or not yet. */
    List<NodeRef> members();
}
