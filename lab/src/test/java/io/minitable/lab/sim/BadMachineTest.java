package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.protocol.NodeRole;
import io.minitable.protocol.TransferLeaderRequest;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One machine that is bad but not dead must not set everybody's answer age, and leaders must not move for nothing. */
class BadMachineTest {
    private static final int SERVERS = 6;
    private static final int TABLETS = 12;
    private static final Duration NOTICED_WITHIN = Duration.ofSeconds(12);
    private static final Duration WATCHED = Duration.ofSeconds(6);
    private static final long USUAL_AGE_MICROS = 150_000;

    private final World world = new World(1);
    private final SimulatedCluster cluster = new SimulatedCluster(world, Map.of(), SERVERS, 2);
    private final Workload workload = new Workload(cluster);
    private final SimulatedNode bad = cluster.node("t1");

    @BeforeEach
    void start() {
        cluster.awaitHealthy();
        workload.createTable("docs", TABLETS, 1, "50%");
        workload.start(Duration.ofMillis(50));
        world.runFor(Duration.ofSeconds(3));
    }

    @AfterEach
    void healAndCheck() {
        cluster.heal();
        workload.finish();
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 800})
    void aSlowDiskHoldsTheWatermarkOnlyUntilItsLeadersHaveLeft(int longestMillis) {
        cluster.await(
                "a leader on that server",
                () -> !bad.tabletServer().tablets().leading().isEmpty());
        bad.process().setMaxWorkTime(Duration.ofMillis(longestMillis));
        // The followers close an idle tablet's time, so only a write waits for the leader's disk.
        for (long millis = 0; millis < NOTICED_WITHIN.plus(WATCHED).toMillis(); millis += 250) {
            world.schedule(
                    Duration.ofMillis(millis).toNanos(),
                    () -> cluster.catalog().tables().forEach(workload::putEveryKey));
        }

        // Whether any age is raised first is chance, since the leaders may leave at the first sync that stalls.
        assertAgeIsUsualOnceNoticed();
        assertThat(bad.tabletServer().tablets().leading()).isEmpty();
    }

    @Test
    void aMachineThatStallsEveryOtherSecondHoldsTheWatermarkOnlyUntilItsLeadersHaveLeft() {
        assertThat(bad.tabletServer().tablets().leading()).isNotEmpty();
        for (int stall = 0; stall < 10; stall++) {
            long startNanos = Duration.ofSeconds(2L * stall).toNanos();
            world.schedule(startNanos, bad.process()::pause);
            world.schedule(startNanos + Duration.ofMillis(300).toNanos(), bad.process()::resume);
        }
        long beganNanos = world.nowNanos();

        assertAgeIsUsualOnceNoticed();

        assertThat(workload.history().worstAgeMicrosSince(beganNanos)).isLessThan(250_000L);
        assertThat(bad.tabletServer().tablets().leading()).isEmpty();
    }

    @Test
    void aMachineCutOffFromTheSampleServersHoldsTheWatermarkOnlyUntilItsLeadersHaveLeft() {
        cluster.nodes(NodeRole.SAMPLE).forEach(sample -> world.network().cut(bad.name(), sample.name()));

        assertHarmEnds();
    }

    @Test
    void noLeaderMovesBecauseTheSampleServersAreDown() {
        long before = handovers();
        cluster.nodes(NodeRole.SAMPLE).forEach(SimulatedNode::pause);

        world.runFor(NOTICED_WITHIN);

        assertThat(handovers()).isEqualTo(before);
    }

    @Test
    void aRestartedServerTakesBackItsShareOfLeadersAndNoMore() {
        long before = handovers();
        bad.crash();
        world.runFor(Duration.ofSeconds(3));
        bad.revive();

        world.runFor(NOTICED_WITHIN);

        assertThat(handovers() - before).isBetween(1L, 2L * TABLETS / SERVERS);
    }

    @Test
    void noLeaderMovesForBalanceWhileAllDisksAreSlow() {
        bad.crash();
        world.runFor(Duration.ofSeconds(1));
        bad.revive();
        cluster.nodes().forEach(node -> node.slowSyncs(Duration.ofMillis(900)));
        world.runFor(Duration.ofSeconds(3));
        long before = elections();

        world.runFor(Duration.ofSeconds(20));

        assertThat(elections()).isEqualTo(before);
    }

    @Test
    void handoversThatTakeSecondsAreNotPlannedTwice() {
        workload.createTable("more", TABLETS, 1, "50%");
        world.runFor(Duration.ofSeconds(5));
        int share = bad.tabletServer().tablets().leading().size();
        bad.crash();
        world.runFor(Duration.ofSeconds(1));
        bad.revive();
        world.network()
                .hold(packet -> packet.message() instanceof TransferLeaderRequest request
                        && request.getTo().getName().equals(bad.name()));

        cluster.await("a handover", () -> world.network().heldCount() > 0);
        world.runFor(Duration.ofMillis(2_500));

        assertThat(world.network().heldCount()).isLessThanOrEqualTo(share);
    }

    @Test
    void aDoublingHandsEachTabletOverAtMostAboutOnce() {
        long before = handovers();
        IntStream.rangeClosed(SERVERS + 1, 2 * SERVERS).forEach(number -> cluster.add("t" + number, NodeRole.TABLET));

        world.runFor(Duration.ofSeconds(25));

        assertThat(handovers() - before).isBetween(1L, (long) TABLETS);
    }

    private long elections() {
        return Math.round(cluster.counts().getOrDefault("minitable.replication.events elected tablet", 0.0));
    }

    private long handovers() {
        return Math.round(cluster.counts().getOrDefault("minitable.control.decisions handover", 0.0));
    }

    private void assertHarmEnds() {
        long beganNanos = world.nowNanos();
        assertAgeIsUsualOnceNoticed();
        assertThat(workload.history().worstAgeMicrosSince(beganNanos)).isGreaterThan(USUAL_AGE_MICROS);
    }

    private void assertAgeIsUsualOnceNoticed() {
        world.runFor(NOTICED_WITHIN);
        long noticedNanos = world.nowNanos();
        world.runFor(WATCHED);

        assertThat(workload.history().worstAgeMicrosSince(noticedNanos)).isBetween(1L, USUAL_AGE_MICROS);
    }
}
