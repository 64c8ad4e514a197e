package io.minitable.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.minitable.rpc.methods.ControlMethods;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowLeaderTest {
    private final VirtualCluster cluster = new VirtualCluster(1, 3);

    /** The calls of other roles wait in the queue of a full link, while the controllers' own few messages get through. */
    @Test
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

    @Test
    void soDoesOneThatAnswersOnlyTheirHeartbeatsInTime() {
        cluster.createTable("docs", 1);
        String leader = cluster.leader().name();
        cluster.world
                .network()
                .hold(packet -> packet.to().equals(leader)
                        && !VirtualCluster.CONTROLLERS.contains(packet.from())
                        && !packet.method().equals(ControlMethods.HEARTBEAT));
        cluster.runSeconds(60);

        assertThatCode(() -> cluster.createTable("clicks", 1))
                .as("a command beside a slow leader")
                .doesNotThrowAnyException();
    }

    @Test
    void soItDoesWhileTheThirdControllerIsDown() {
        cluster.createTable("docs", 1);
        String leader = cluster.leader().name();
        cluster.controllers().stream()
                .filter(node -> !node.name().equals(leader))
                .findFirst()
                .orElseThrow()
                .crash();

        cluster.world
                .network()
                .hold(packet -> packet.to().equals(leader)
                        && !VirtualCluster.CONTROLLERS.contains(packet.from())
                        && !packet.method().equals(ControlMethods.HEARTBEAT));
        cluster.runSeconds(30);

        assertThat(cluster.leader().name()).isNotEqualTo(leader);
    }

    @Test
    void aGatewayThatOnlyOneFollowerAnswersInTimeMovesNoLeadership() {
        cluster.createTable("docs", 1);
        long epoch = epoch();
        String near = VirtualCluster.CONTROLLERS.stream()
                .filter(name -> !name.equals(cluster.leader().name()))
                .findFirst()
                .orElseThrow();
        cluster.world
                .network()
                .hold(packet -> packet.from().equals(cluster.gateway.name())
                        && !packet.to().equals(near)
                        && !packet.method().equals(ControlMethods.HEARTBEAT));

        cluster.runSeconds(120);

        assertThat(epoch()).isEqualTo(epoch);
    }

    @Test
    void nodesThatAreDownMoveNoLeadership() {
        cluster.createTable("docs", 1);
        long epoch = epoch();

        List.of("t1", "t2", "t3").forEach(name -> cluster.node(name).crash());
        cluster.runSeconds(120);

        assertThat(epoch()).isEqualTo(epoch);
    }

    @Test
    void nodesThatHearNoControllerDoNotKeepItGoingRound() {
        cluster.createTable("docs", 1);
        long epoch = epoch();

        cluster.world.network().hold(packet -> packet.to().startsWith("t"));
        cluster.runSeconds(120);

        assertThat(epoch() - epoch).isLessThanOrEqualTo(VirtualCluster.CONTROLLERS.size());
    }

    @Test
    void aLeaderWhoseDiskIsSlowHandsOver() {
        cluster.createTable("docs", 1);
        cluster.runSeconds(10);
        VirtualCluster.Node slow = cluster.leader();

        slowSyncs(slow);
        cluster.runSeconds(2);
        assertThat(cluster.leader().name()).as("no election has ended it").isEqualTo(slow.name());
        cluster.runSeconds(30);

        assertThat(cluster.leader().name()).isNotEqualTo(slow.name());
    }

    @Test
    void disksThatAreAllSlowMoveNoLeadership() {
        cluster.createTable("docs", 1);
        long epoch = epoch();

        cluster.controllers().forEach(SlowLeaderTest::slowSyncs);
        cluster.runSeconds(120);

        assertThat(epoch()).isEqualTo(epoch);
    }

    private static void slowSyncs(VirtualCluster.Node controller) {
        controller.process.setMaxWorkTime(name -> name.endsWith("log-write"), Duration.ofMillis(400));
    }

    private long epoch() {
        return cluster.gateway.agent.clock().latest().getEpoch();
    }
}
