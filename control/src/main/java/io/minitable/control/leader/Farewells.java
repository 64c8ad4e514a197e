package io.minitable.control.leader;

import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.HeartbeatRequest;
import io.minitable.protocol.HeartbeatResponse;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Takes a gateway's own word that it has stopped, as a drain takes the operator's. That is recorded only once the gateway has stayed
 * away, so that a restart, or a stop of the whole cluster, leaves no such record in a copy of the controllers' state.
 */
final class Farewells {
    private final Term term;
    private final NodeTracker nodes;
    private final Map<Long, Long> answeredAtMicros = new HashMap<>();
    private final Set<Long> stoppedIds = new LinkedHashSet<>();

    Farewells(Term term, NodeTracker nodes) {
        this.term = term;
        this.nodes = nodes;
    }

    /** A farewell must name the last answer that the node was given, or it may be a late one of an earlier process. */
    void note(HeartbeatRequest heartbeat, HeartbeatResponse answer) {
        long nodeId = heartbeat.getNode().getNode().getId();
        Long lastMicros = answeredAtMicros.put(nodeId, answer.getClock().getNowMicros());
        if (lastMicros != null && lastMicros == heartbeat.getStoppedAfterMicros()) {
            stoppedIds.add(nodeId);
        } else {
            stoppedIds.remove(nodeId);
        }
    }

    void review() {
        answeredAtMicros.keySet().removeIf(id -> term.state().nodes().node(id).isEmpty());
        for (long nodeId : List.copyOf(stoppedIds)) {
            if (nodes.isOverdue(nodeId)) {
                stoppedIds.remove(nodeId);
                var _ = term.log().propose(ControlCommand.newBuilder().setMarkStoppedNodeId(nodeId));
            }
        }
    }
}
