package io.minitable.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.control.VirtualCluster.Node;
import io.minitable.protocol.NodeRole;
import org.junit.jupiter.api.Test;

/** The controllers have gone back and on. Then all start together, one from the lost history. Two worlds of one seed stand for both. */
class LostControllerHistoryTest {
    private static final int ELECTIONS = 100;
    private static final int SECONDS_EACH = 8;

    private final VirtualCluster lost = new VirtualCluster(1, 3);
    private final VirtualCluster restored = new VirtualCluster(1, 3);

    @Test
    void itGivesWayThoughItHasTrimmedOver64Terms() {
        lost.createTable("docs", 1);
        restored.createTable("docs", 1);
        restored.controllers().forEach(Node::crash);
        lost.settings.put("replication.segment_bytes", "65536");
        lost.settings.put("replication.retained_log_bytes", "65536");
        lost.controllers().forEach(Node::crash);
        lost.controllers().forEach(Node::restart);
        for (int election = 0; election < ELECTIONS; election++) {
            Node leader = lost.leader();
            leader.crash();
            leader.restart();
            lost.runSeconds(SECONDS_EACH);
        }
        restored.runSeconds(2 * ELECTIONS * SECONDS_EACH);
        restored.controllers().forEach(Node::restart);
        restored.createTable("clicks", 1);
        restored.runSeconds(2);

        restored.nodes.values().forEach(Node::crash);
        restored.node("c1").disk = lost.node("c1").disk.copy();
        restored.controllers().forEach(Node::restart);
        restored.runSeconds(30);
        Node newcomer = restored.start("newcomer", NodeRole.GATEWAY);
        restored.runUntil(() -> newcomer.agent.catalog().version() > 0);

        assertThat(newcomer.agent.catalog().table("clicks"))
                .as("the table of the history that went on")
                .isPresent();
    }
}
