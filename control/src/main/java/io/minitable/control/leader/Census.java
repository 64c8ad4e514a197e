package io.minitable.control.leader;

import io.minitable.control.state.NodeRegistry;
import io.minitable.control.state.TableTablets;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.TabletEntry;
import io.minitable.rpc.cluster.Catalog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Counts, during a survey, what each node holds and leads. A retired table's tablets count for nothing. */
final class Census {
    private final TabletTracker tablets;
    private final Map<Long, Integer> replicas = new HashMap<>();
    private final Map<Long, Integer> leaders = new HashMap<>();
    private final Map<Long, Integer> belongings = new HashMap<>();

    /** Begins with the sample shards, which are few. */
    Census(Term term, TabletTracker tablets) {
        this.tablets = tablets;
        Belongings held = new Belongings(term, tablets);
        term.state().nodes().all().stream()
                .filter(node -> node.getDraining() && !node.getReplaced())
                .forEach(node -> belongings.put(NodeRegistry.refOf(node).getId(), held.count(node)));
        for (Catalog.Table table : term.state().catalog().tables()) {
            table.descriptor().getShardsList().forEach(shard -> count(shard.getReplicasList(), replicas));
        }
    }

    static CompletableFuture<Census> take(Term term, Survey survey, TabletTracker tablets) {
        Census census = new Census(term, tablets);
        return survey.tablets(census::add).thenApply(_ -> census);
    }

    void add(TableTablets table, TabletEntry entry) {
        if (!table.isRetired()) {
            count(entry.getTablet().getVotersList(), replicas);
            count(entry.getTablet().getLearnersList(), replicas);
            tablets.leader(entry.getTablet()).ifPresent(leader -> count(List.of(leader), leaders));
        }
    }

    private static void count(List<NodeRef> nodes, Map<Long, Integer> counts) {
        nodes.forEach(node -> counts.merge(node.getId(), 1, Integer::sum));
    }

    /** With a draining node's {@link Belongings}, so that it is neither called drained nor forgotten while it has any. */
    int replicasOn(long nodeId) {
        return inServiceOn(nodeId) + belongings.getOrDefault(nodeId, 0);
    }

    int inServiceOn(long nodeId) {
        return replicas.getOrDefault(nodeId, 0);
    }

    int leadersOn(long nodeId) {
        return leaders.getOrDefault(nodeId, 0);
    }
}
