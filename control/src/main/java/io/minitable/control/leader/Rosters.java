package io.minitable.control.leader;

import com.google.common.hash.Hashing;
import io.minitable.control.state.NodeRegistry;
import io.minitable.protocol.HeartbeatRequest;
import io.minitable.protocol.HeartbeatResponse;
import io.minitable.protocol.LocateResponse;
import io.minitable.protocol.NodeRecord;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.Roster;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Tells every node the addresses of all the others, so that any server can relay calls round a cut link, and each finds the controllers that its {@code --join} lacks. */
final class Rosters {
    /** Each new roster goes to every node, so while a thousand nodes join, there is one every five seconds. */
    private static final Duration LIFE_PER_NODE = Duration.ofMillis(5);

    private static final int CLIENTS_RELAYS_PER_ROLE = 3;

    private final Term term;
    private final NodeTracker tracker;
    private final Deadline renewal = new Deadline();
    private final Set<Long> informedIds = new HashSet<>();
    private Roster roster = Roster.getDefaultInstance();
    private Roster forClients = Roster.getDefaultInstance();

    Rosters(Term term, NodeTracker tracker) {
        this.term = term;
        this.tracker = tracker;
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

    /** Whether every node that is up has said that it has a roster with the present controllers. */
    boolean allKnowTheControllers() {
        return roster.getControllersList().containsAll(controllers())
                && term.state().nodes().all().stream()
                        .map(record -> NodeRegistry.refOf(record).getId())
                        .allMatch(id -> informedIds.contains(id) || !tracker.isUp(id));
    }

    Roster forClients() {
        return forClients;
    }

    /** A client meets tablet servers in its routes, and is told of some other nodes. */
    LocateResponse introduce(LocateResponse located) {
        return located.toBuilder().setOtherNodes(forClients).build();
    }

    /** Leaves out those that a force has given up, and those whose address may be another cluster's by now. */
    private List<String> controllers() {
        Stream<NodeRef> heard = term.state().nodes().withRole(NodeRole.CONTROLLER).stream()
                .map(NodeRegistry::refOf)
                .filter(node -> tracker.wasEverHeard(node.getId()) && tracker.isUp(node.getId()));
        return Stream.concat(term.log().members().stream(), heard)
                .map(NodeRef::getAddress)
                .distinct()
                .sorted()
                .toList();
    }

    private List<String> relaysForClients(NodeRole role) {
        return term.state().nodes().withRole(role).stream()
                .filter(record -> !NodeRegistry.hasRole(record, NodeRole.TABLET))
                .map(NodeRegistry::refOf)
                .filter(node -> tracker.isUp(node.getId()))
                .limit(CLIENTS_RELAYS_PER_ROLE)
                .map(NodeRef::getAddress)
                .toList();
    }

    private void renew() {
        NodeRegistry nodes = term.state().nodes();
        if (renewal.tryRenew(
                term.nowNanos(), LIFE_PER_NODE.multipliedBy(nodes.all().size()))) {
            Roster.Builder next = Roster.newBuilder().addAllControllers(controllers());
            for (NodeRecord record : nodes.all()) {
                if (!record.getReplaced() && NodeRegistry.isServer(record.getDescription())) {
                    if (NodeRegistry.hasRole(record, NodeRole.TABLET)
                            && !tracker.server(record).leaving()) {
                        next.addTabletServers(next.getServersCount());
                    }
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
            forClients = Roster.newBuilder()
                    .addAllControllers(roster.getControllersList())
                    .addAllServers(relaysForClients(NodeRole.GATEWAY))
                    .addAllServers(relaysForClients(NodeRole.SAMPLE))
                    .build();
        }
    }
}
