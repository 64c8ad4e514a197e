package io.minitable.control.leader;

import com.google.common.base.Strings;
import io.minitable.control.agent.Fitness;
import io.minitable.control.placement.Server.Room;
import io.minitable.control.state.NodeRegistry;
import io.minitable.protocol.HeartbeatRequest;
import io.minitable.protocol.NodeRecord;
import io.minitable.protocol.NodeRef;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The running nodes on whose strength no other may stop. One that was told that it may stop says so in its own heartbeats, so the
 * promise outlasts a change of leader and ends with the node's process. The leader remembers it only until those have begun.
 */
final class UnfitNodes {
    /** Longer than a yes can be on its way, plus the life of a heartbeat from before it. */
    private static final Duration ECHO_TIME = Duration.ofSeconds(5);

    private final Term term;
    private final NodeTracker nodes;
    private final Map<Long, String> ownWords = new HashMap<>();
    private final Map<Long, Long> toldNanos = new HashMap<>();

    UnfitNodes(Term term, NodeTracker nodes) {
        this.term = term;
        this.nodes = nodes;
    }

    void noteHeartbeat(HeartbeatRequest heartbeat) {
        ownWords.compute(heartbeat.getNode().getNode().getId(), (_, _) -> Strings.emptyToNull(heartbeat.getUnfit()));
    }

    void noteLeaveToStop(long nodeId) {
        toldNanos.put(nodeId, term.nowNanos());
    }

    /** Whether the nodes have had the time to say what an earlier leader told them. */
    boolean areKnown() {
        return nodes.listeningFor().compareTo(ECHO_TIME) > 0;
    }

    /** By id, with a sentence that says why. */
    Map<Long, String> list() {
        toldNanos.values().removeIf(nanos -> term.nowNanos() - nanos > ECHO_TIME.toNanos());
        Map<Long, String> unfit = new LinkedHashMap<>();
        for (NodeRecord record : term.state().nodes().all()) {
            NodeRef node = NodeRegistry.refOf(record);
            String flaw = flaw(node.getId());
            if (!flaw.isEmpty()) {
                unfit.put(node.getId(), node.getName() + " " + flaw);
            }
        }
        return unfit;
    }

    private String flaw(long nodeId) {
        if (toldNanos.containsKey(nodeId)) {
            return Fitness.MAY_STOP;
        }
        return nodes.room(nodeId) == Room.NONE ? Fitness.DISK_FULL : ownWords.getOrDefault(nodeId, "");
    }
}
