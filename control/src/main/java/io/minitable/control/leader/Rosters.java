package io.minitable.control.leader;

import com.google.common.hash.Hashing;
import io.minitable.control.state.NodeRegistry;
import io.minitable.protocol.HeartbeatRequest;
import io.minitable.protocol.HeartbeatResponse;
import io.minitable.protocol.NodeRecord;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.Roster;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** Tells every node the addresses of all the others, so that any server can relay calls round a cut link. */
final class Rosters {
    /** Each new roster goes to every node, so while a thousand nodes join, there is one every five seconds. */
    private static final Duration LIFE_PER_NODE = Duration.ofMillis(5);

    private final Term term;
    private final Deadline renewal = new Deadline();
    private final Set<Long> informedIds = new HashSet<>();
    private Roster roster = Roster.getDefaultInstance();

    Rosters(Term term) {
        this.term = term;
    }

    /** A node names its roster only when it is asked to, so a settled cluster's heartbeats carry nothing of this. */
    void update(HeartbeatRequest request, HeartbeatResponse.Builder response) {
        renew();
        long nodeId = request.getNode().getNode().getId();
        if (request.hasRosterFingerprint() && request.getRosterFingerprint() == roster.getFingerprint()) {
            informedIds.add(nodeId);
        } else if (request.hasRosterFingerprint()) {
            informedIds.remove(nodeId);
            response.setRoster(roster);
        }
        response.setAsksForRoster(!informedIds.contains(nodeId));
    }

    private void renew() {
        NodeRegistry nodes = term.state().nodes();
        if (renewal.tryRenew(
                term.nowNanos(), LIFE_PER_NODE.multipliedBy(nodes.all().size()))) {
            Roster.Builder next = Roster.newBuilder().addAllControllers(nodes.addressesOf(NodeRole.CONTROLLER));
            for (NodeRecord record : nodes.all()) {
                if (!record.getReplaced() && NodeRegistry.isServer(record.getDescription())) {
                    next.addServers(NodeRegistry.refOf(record).getAddress());
                }
            }
            long fingerprint = Hashing.farmHashFingerprint64()
                    .hashBytes(next.build().toByteArray())
                    .asLong();
            if (fingerprint != roster.getFingerprint()) {
                roster = next.setFingerprint(fingerprint).build();
                informedIds.clear();
            }
        }
    }
}
