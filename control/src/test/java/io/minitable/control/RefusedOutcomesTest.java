package io.minitable.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.protocol.NodeRole;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RefusedOutcomesTest {
    private final VirtualCluster cluster = new VirtualCluster(1, 3);

    @Test
    void aLeaderGoesOnAfterItsLogHasRefusedWhatItsDraftDecided() {
        cluster.createTable("before", 1);
        cluster.settings.put("replication.max_pending_entries", "8");
        cluster.controllers().forEach(VirtualCluster.Node::crash);
        cluster.controllers().forEach(VirtualCluster.Node::restart);
        VirtualCluster.Node leader = cluster.leader();

        IntStream.range(0, 200).forEach(number -> cluster.start("s" + number, NodeRole.SAMPLE));
        cluster.runUntil(() -> cluster.nodes.values().stream().allMatch(node -> node.agent.isHealthy()));
        cluster.createTable("after", 1);

        assertThat(leader.process.meters().find("minitable.replication.events").counters())
                .anyMatch(counter -> counter.getId().toString().contains("proposal_refused") && counter.count() > 0);
        assertThat(cluster.leader()).isSameAs(leader);
        assertThat(cluster.await(cluster.client.listNodes())).hasSize(cluster.nodes.size());
    }
}
