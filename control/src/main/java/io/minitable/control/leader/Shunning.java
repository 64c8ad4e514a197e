package io.minitable.control.leader;

import io.minitable.protocol.HeartbeatRequest;
import io.minitable.protocol.HeartbeatResponse;
import io.minitable.protocol.NodeRole;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The tablets that are about to be forced. Gateways and Java clients promise to keep off them before the force is proposed, so one that
 * is cut off as it commits does not use the old replicas.
 */
final class Shunning {
    /** Longer than a force takes to commit. */
    private static final Duration LENGTH = Duration.ofSeconds(15);

    private final Term term;
    private final Map<Long, Deadline> endsByTabletId = new TreeMap<>();
    private final Map<Long, List<Long>> promisesByNodeId = new HashMap<>();

    Shunning(Term term) {
        this.term = term;
    }

    void begin(Collection<Long> tabletIds) {
        tabletIds.forEach(
                id -> endsByTabletId.computeIfAbsent(id, _ -> new Deadline()).set(term.nowNanos(), LENGTH));
    }

    void end(Collection<Long> tabletIds) {
        tabletIds.forEach(endsByTabletId::remove);
    }

    Set<Long> tabletIds() {
        endsByTabletId.values().removeIf(end -> end.hasPassed(term.nowNanos()));
        return endsByTabletId.keySet();
    }

    void update(HeartbeatRequest request, HeartbeatResponse.Builder response) {
        if (request.getNode().getRolesList().contains(NodeRole.GATEWAY)) {
            promisesByNodeId.put(request.getNode().getNode().getId(), request.getShunnedTabletIdsList());
            response.addAllShunnedTabletIds(tabletIds());
        }
    }

    boolean awaitsPromiseOf(long gatewayId, Collection<Long> tabletIds) {
        return !promisesByNodeId.getOrDefault(gatewayId, List.of()).containsAll(tabletIds);
    }
}
