package io.minitable.control;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.minitable.testing.KnownBug;
import org.junit.jupiter.api.Test;

class SlowLeaderTest {
    private final VirtualCluster cluster = new VirtualCluster(1, 3);

    /** The calls of other roles wait in the queue of a full link, while the controllers' own few messages get through. */
    @Test
    @KnownBug(value = "a leader stays while its followers hear it", failsWith = "a command beside a choked leader")
    void aLeaderThatOtherNodesCannotReachInTimeHandsOver() {
        cluster.createTable("docs", 1);
        String leader = cluster.leader().name();
        cluster.world
                .network()
                .hold(packet -> packet.to().equals(leader) && !VirtualCluster.CONTROLLERS.contains(packet.from()));
        cluster.runSeconds(60);

        assertThatCode(() -> cluster.createTable("clicks", 1))
                .as("a command beside a choked leader")
                .doesNotThrowAnyException();
    }
}
