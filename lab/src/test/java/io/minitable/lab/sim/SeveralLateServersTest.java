package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replicas of one tablet that are late, or have been, do not depose each other without end. */
class SeveralLateServersTest {
    private static final String ELECTIONS = "replication.events elected tablet";

    private final SampleScene scene = new SampleScene(new World(1), 7, 21, Map.of(), "100%");
    private final List<SimulatedNode> replicas = scene.replicas(0);

    @BeforeEach
    void settle() {
        scene.workload.start(Duration.ofMillis(50));
        scene.runSeconds(6);
    }

    @AfterEach
    void healAndCheck() {
        scene.finish();
    }

    @Test
    void eachInTurnLosesItsLeadersOnce() {
        for (SimulatedNode server : replicas) {
            makeLate(server);
            scene.world.runFor(Duration.ofMillis(600));
            assertThat(server.tabletServer().tablets().leading()).isEmpty();
            scene.network.heal();
            scene.world.runFor(Duration.ofMillis(400));
        }

        requireNoElectionFor(Duration.ofSeconds(2));
    }

    @Test
    void whereTwoAreLateAtOnceNeitherGetsTheOthersLeaders() {
        SimulatedNode leader = scene.leader(0);
        SimulatedNode follower = replicas.stream()
                .filter(node -> !node.equals(leader))
                .findFirst()
                .orElseThrow();
        makeLate(leader);
        makeLate(follower);
        scene.runSeconds(1);

        requireNoElectionFor(Duration.ofSeconds(2));
        assertThat(scene.leader(0)).isNotEqualTo(follower);
    }

    @Test
    void aStarvedLeaderWithAStarvedFollowerHandsOverToTheOther() {
        SimulatedNode leader = scene.leader(0);
        List<SimulatedNode> followers =
                replicas.stream().filter(node -> !node.equals(leader)).toList();
        for (SimulatedNode starved : List.of(leader, followers.getFirst())) {
            starved.process().stutter(Duration.ofMillis(180), Duration.ofNanos(50_000));
        }
        scene.runSeconds(2);

        assertThat(scene.leader(0)).isEqualTo(followers.getLast());
        requireNoElectionFor(Duration.ofSeconds(3));
    }

    private void makeLate(SimulatedNode server) {
        scene.network.delayFrom(server.name(), 1, Duration.ofMillis(75));
    }

    private void requireNoElectionFor(Duration time) {
        long elections = scene.count(ELECTIONS);
        scene.world.runFor(time);
        assertThat(scene.count(ELECTIONS)).as("elections").isEqualTo(elections);
    }
}
