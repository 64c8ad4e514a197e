package io.minitable.control.leader;

import io.minitable.control.placement.Server;
import io.minitable.control.state.NodeRegistry;
import io.minitable.core.Locality;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.ShardDescriptor;
import io.minitable.protocol.TabletDescriptor;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds what the loss of one zone would stop: a tablet or the controllers with most of their voters in it, and a shard with all its
 * replicas. Placement avoids that where it can, and where it cannot the operator has to know. A cluster of one zone is told nothing.
 */
final class ZoneRisks {
    private final Term term;
    private final NodeTracker tracker;
    private volatile Map<AtRisk, Integer> counts = Map.of();

    ZoneRisks(Term term, NodeTracker tracker) {
        this.term = term;
        this.tracker = tracker;
    }

    /** For people, if the tablet has most of its replicas in one zone. */
    Optional<String> describe(TabletDescriptor tablet) {
        return zoneWithMost(tablet.getVotersList())
                .map(zone -> "most of its replicas are in zone \"" + zone + "\", without which it would stop");
    }

    boolean isAtRisk(TabletDescriptor tablet) {
        return zoneWithMost(tablet.getVotersList()).isPresent();
    }

    /** A group of one voter does not expect to outlast anything. */
    private Optional<String> zoneWithMost(List<NodeRef> voters) {
        return voters.size() < 2 ? Optional.empty() : zoneWith(voters.size() / 2 + 1, voters);
    }

    /** A replica that is gone stays listed until another server can take its place. */
    private boolean restsOnOneZone(ShardDescriptor shard) {
        List<NodeRef> left = shard.getReplicasList().stream()
                .filter(replica -> tracker.liveness(replica.getId()) != Server.Liveness.GONE)
                .toList();
        return zoneWith(left.size(), left).isPresent();
    }

    private Optional<String> zoneWith(int count, List<NodeRef> replicas) {
        NodeRegistry nodes = term.state().nodes();
        return nodes.zones().size() < 2
                ? Optional.empty()
                : Locality.zoneWith(
                        count,
                        replicas.stream()
                                .flatMap(replica -> nodes.node(replica.getId()).stream())
                                .map(NodeRegistry::localityOf)
                                .toList());
    }

    /** Ends a round, which has found so many tablets to be at risk. */
    void review(int tablets) {
        NodeRegistry nodes = term.state().nodes();
        long shards = term.state().catalog().tables().stream()
                .filter(table -> table.descriptor().getBandsCount() > 0)
                .flatMap(table -> table.descriptor().getShardsList().stream())
                .filter(this::restsOnOneZone)
                .count();
        long unlabelled = nodes.all().stream()
                .filter(node -> !nodes.zones().isEmpty() && !node.getReplaced() && !node.getDraining())
                .filter(node -> !NodeRegistry.localityOf(node).hasZone())
                .count();
        counts = Map.of(
                AtRisk.TABLETS,
                tablets,
                AtRisk.SHARDS,
                (int) shards,
                AtRisk.CONTROLLERS,
                zoneWithMost(term.log().members()).isPresent() ? 1 : 0,
                AtRisk.NODES,
                (int) unlabelled);
    }

    /** As of the last round. Any thread may ask. */
    int count(AtRisk part) {
        return counts.getOrDefault(part, 0);
    }

    List<String> warnings() {
        return Stream.of(AtRisk.values())
                .filter(part -> count(part) > 0)
                .map(part -> switch (part) {
                    case TABLETS ->
                        count(part)
                                + " tablets have most of their replicas in one zone. They need tablet servers in three.";
                    case SHARDS ->
                        count(part)
                                + " sample shards have all their replicas in one zone. They need sample servers in two.";
                    case CONTROLLERS -> "Most of the controllers are in one zone. Put each in a zone of its own.";
                    case NODES ->
                        count(part) + " nodes have no node.zone, so replicas on them may share a zone unnoticed.";
                })
                .toList();
    }
}
