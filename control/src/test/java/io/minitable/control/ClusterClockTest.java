package io.minitable.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.control.VirtualCluster.Node;
import io.minitable.control.clock.NodeClock;
import io.minitable.protocol.ClockReading;
import io.minitable.protocol.ReachedTime;
import io.minitable.replication.disk.MemoryDisk;
import io.minitable.rpc.cluster.ClusterClock;
import io.minitable.testing.KnownBug;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Watches every node's clock against the world's true time, while controllers fail and dates are wrong. */
class ClusterClockTest {
    private static final Duration HOUR = Duration.ofHours(1);
    private static final Duration STEP = Duration.ofMillis(50);

    private VirtualCluster cluster;

    /** For each timestamp that a node might have proposed, the earliest true time at which one as high was. */
    private final NavigableMap<Long, Long> proposedAtNanos = new TreeMap<>();

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void noAgeIsUnderstatedWhateverFailsAndWhateverTheDatesAre(long seed) {
        cluster = new VirtualCluster(seed, 2);
        watch(3);
        for (int round = 0; round < 8; round++) {
            for (Node node : cluster.nodes.values()) {
                node.dateError = HOUR.multipliedBy(cluster.world.random().nextInt(-1, 2));
                node.process.setWallClockError(node.dateError);
            }
            injectFault(cluster.world.random().nextInt(4));
            watch(6);
            long timestamp = cluster.node("t1").agent.clock().lowerBoundMicros();
            assertThat(cluster.gateway.agent.clock().maxAgeMicros(timestamp).orElseThrow())
                    .isLessThan(20_000);
        }
    }

    @Test
    void aFailoverKeepsTheClockOnTheDateAndOldAgesKnown() {
        cluster = new VirtualCluster(1, 0);
        cluster.node("c1").process.setWallClockError(HOUR);
        watch(3);
        long before = cluster.gateway.agent.clock().lowerBoundMicros();

        cluster.leader().crash();
        watch(10);

        assertThat(cluster.gateway.agent.clock().maxAgeMicros(before).orElseThrow())
                .isBetween(10_000_000L, 10_100_000L);
        assertThat(cluster.gateway.agent.clock().lowerBoundMicros() - cluster.gateway.process.wallClockMicros())
                .isBetween(-50_000L, 50_000L);
    }

    @Test
    void timeStopsAtTheCeilingWithoutControllersAndEarlierAgesAreUnknownAfterTheBreak() {
        cluster = new VirtualCluster(1, 0);
        watch(3);
        ClusterClock clock = cluster.gateway.agent.clock();
        cluster.controllers().forEach(Node::crash);
        watch(5);
        long stopped = clock.lowerBoundMicros();
        watch(5);
        assertThat(clock.lowerBoundMicros()).isEqualTo(stopped);

        cluster.controllers().forEach(node -> node.dateError = HOUR.negated());
        cluster.controllers().forEach(Node::restart);
        watch(5);

        assertThat(clock.lowerBoundMicros()).isGreaterThan(stopped);
        assertThat(clock.maxAgeMicros(stopped)).isEmpty();
    }

    private void suspend(List<Node> nodes, Duration time) {
        nodes.forEach(node -> node.process.pause());
        cluster.world.runFor(time);
        nodes.forEach(node -> node.process.wake(time));
    }

    private long gatewayLeadOverDateMicros() {
        return cluster.gateway.agent.clock().lowerBoundMicros() - cluster.gateway.process.wallClockMicros();
    }

    @Test
    void afterTheWholeClusterSleptNoAgeIsUnderstatedAndTheClockMeetsTheDate() {
        cluster = new VirtualCluster(1, 1);
        watch(3);
        suspend(List.copyOf(cluster.nodes.values()), Duration.ofMinutes(10));
        checkAges(cluster.gateway.agent.clock());
        for (int step = 0; step < 500; step++) {
            cluster.world.runFor(Duration.ofMillis(10));
            checkAges(cluster.gateway.agent.clock());
        }
        assertThat(gatewayLeadOverDateMicros()).isBetween(-200_000L, 200_000L);
    }

    @ParameterizedTest
    @ValueSource(longs = {300, 20_000})
    void oneMachineThatSleptUnderstatesNoAge(long millis) {
        cluster = new VirtualCluster(1, 1);
        watch(3);
        for (Node sleeper : List.of(cluster.gateway, cluster.leader())) {
            long before = cluster.gateway.agent.clock().lowerBoundMicros();
            long beforeNanos = cluster.world.nowNanos();
            suspend(List.of(sleeper), Duration.ofMillis(millis));
            for (int step = 0; step < 100; step++) {
                assertThat(cluster.gateway.agent.clock().maxAgeMicros(before).orElse(Long.MAX_VALUE))
                        .isGreaterThanOrEqualTo((cluster.world.nowNanos() - beforeNanos) / 1_000);
                cluster.world.runFor(STEP);
            }
        }
    }

    @Test
    void aLeaderWhoseDateStoodStillTooLearnsItFromANodeThatKeptRunning() {
        cluster = new VirtualCluster(1, 1);
        watch(3);

        assertAgeAfterAStandstillOf(List.of(cluster.leader()));
    }

    @Test
    @KnownBug(value = "nothing shows that all machines and their dates stood still", failsWith = "the age")
    void aClusterWhoseDatesAllStoodStillUnderstatesNoAge() {
        cluster = new VirtualCluster(1, 1);
        watch(3);

        assertAgeAfterAStandstillOf(List.copyOf(cluster.nodes.values()));
    }

    /** It is too short for an election. */
    private void assertAgeAfterAStandstillOf(List<Node> nodes) {
        Duration standstill = Duration.ofMillis(300);
        long before = cluster.gateway.agent.clock().lowerBoundMicros();
        long beforeNanos = cluster.world.nowNanos();
        nodes.forEach(node -> node.process.setWallClockError(standstill.negated()));
        suspend(nodes, standstill);
        cluster.world.runFor(Duration.ofSeconds(3));

        assertThat(cluster.gateway.agent.clock().maxAgeMicros(before).orElse(Long.MAX_VALUE))
                .as("the age")
                .isGreaterThanOrEqualTo((cluster.world.nowNanos() - beforeNanos) / 1_000);
    }

    @Test
    void datesThatDisagreeDoNotMoveTheClock() {
        cluster = new VirtualCluster(1, 0);
        watch(3);
        Duration error = Duration.ZERO;
        for (Node controller : cluster.controllers()) {
            error = error.plus(HOUR);
            controller.process.setWallClockError(error);
        }
        watch(10);
        assertThat(gatewayLeadOverDateMicros()).isBetween(-50_000L, 50_000L);
    }

    @Test
    void controllersThatHaveForgottenAnEpochMovePastIt() {
        cluster = new VirtualCluster(1, 0);
        watch(3);
        NodeClock clock = cluster.gateway.agent.clock();
        long ahead = clock.lowerBoundMicros() + 20_000_000;
        clock.observe(
                ClockReading.newBuilder()
                        .setEpoch(50)
                        .setNowMicros(ahead)
                        .setCeilingMicros(ahead)
                        .build(),
                cluster.gateway.process.nanoTime());
        cluster.world.runFor(Duration.ofSeconds(10));
        assertThat(clock.lowerBoundMicros()).isGreaterThan(ahead + 5_000_000);
    }

    @Test
    void aLowerBoundIsTakenFromAnotherNodeOnlyIfItIsOfTheSameClockAndWithinItsBounds() {
        cluster = new VirtualCluster(1, 0);
        watch(3);
        NodeClock clock = cluster.gateway.agent.clock();
        ReachedTime own = clock.reached();
        long upper = clock.upperBoundMicros();
        ReachedTime later = own.toBuilder().setMicros(upper).build();

        clock.observe(later.toBuilder().setEpoch(own.getEpoch() + 1).build());
        clock.observe(later.toBuilder().setRun(own.getRun() + 1).build());
        clock.observe(later.toBuilder().setMicros(upper + 1).build());
        clock.observe(own.toBuilder().setMicros(own.getMicros() - 1).build());
        assertThat(clock.lowerBoundMicros()).isEqualTo(own.getMicros()).isLessThan(upper);

        clock.observe(later);
        assertThat(clock.lowerBoundMicros()).isEqualTo(upper);
    }

    @Test
    void aForcedControllerMovesPastTheTimeThatItMissed() {
        cluster = new VirtualCluster(1, 0);
        watch(3);
        VirtualCluster.CONTROLLERS.forEach(name -> cluster.node(name).crash());
        NodeClock clock = cluster.gateway.agent.clock();
        long ahead = clock.lowerBoundMicros() + 60_000_000;
        clock.observe(
                ClockReading.newBuilder()
                        .setEpoch(clock.latest().getEpoch() + 1)
                        .setNowMicros(ahead)
                        .setCeilingMicros(ahead)
                        .build(),
                cluster.gateway.process.nanoTime());

        cluster.settings.put("controller.force_recovery", "c3@1");
        cluster.node("c3").restart();
        cluster.world.runFor(Duration.ofSeconds(15));

        assertThat(clock.lowerBoundMicros()).isGreaterThan(ahead + 5_000_000);
    }

    /** A quick restart leaves the clock ahead of the date, in the very epoch that the copies will start again. */
    @Test
    void copiesThatRepeatAnEpochLeapPastTheNodesThatFollowedIt() {
        cluster = new VirtualCluster(1, 0);
        watch(3);
        Map<Node, MemoryDisk> copies = new LinkedHashMap<>();
        cluster.controllers().forEach(node -> copies.put(node, node.disk.copy()));
        cluster.controllers().forEach(Node::crash);
        cluster.controllers().forEach(Node::restart);
        watch(10);
        NodeClock clock = cluster.gateway.agent.clock();
        long ceiling = clock.latest().getCeilingMicros();
        cluster.gateway.process.pause();
        cluster.controllers().forEach(Node::crash);
        copies.forEach((node, disk) -> node.disk = disk);
        cluster.controllers().forEach(Node::restart);
        assertThat(cluster.world.runUntil(
                        () -> cluster.node("c1").agent.clock().latest().getEpoch() > 0, HOUR))
                .isTrue();
        assertThat(cluster.node("c1").agent.clock().latest().getEpoch())
                .isEqualTo(clock.latest().getEpoch());

        cluster.gateway.process.resume();
        cluster.runSeconds(5);

        assertThat(clock.lowerBoundMicros()).isGreaterThan(ceiling);
        assertThat(clock.maxAgeMicros(ceiling)).isEmpty();
    }

    private void injectFault(int kind) {
        Node leader = cluster.leader();
        switch (kind) {
            case 0 -> {
                leader.crash();
                watch(2);
                leader.restart();
            }
            case 1 -> {
                leader.process.pause();
                watch(7);
                leader.process.resume();
            }
            case 2 -> {
                VirtualCluster.CONTROLLERS.forEach(
                        other -> cluster.world.network().cut(leader.name(), other));
                watch(7);
                cluster.world.network().heal();
            }
            default -> {
                cluster.controllers().forEach(Node::crash);
                watch(cluster.world.random().nextInt(6));
                cluster.controllers().forEach(Node::restart);
            }
        }
    }

    private void watch(int seconds) {
        for (int step = 0; step < seconds * 1_000L / STEP.toMillis(); step++) {
            cluster.world.runFor(STEP);
            List<NodeClock> clocks = cluster.nodes.values().stream()
                    .filter(node -> node.process.isAlive())
                    .map(node -> node.agent.clock())
                    .toList();
            for (NodeClock clock : clocks) {
                long timestamp = clock.lowerBoundMicros();
                if (timestamp > 0 && proposedAtNanos.ceilingKey(timestamp) == null) {
                    proposedAtNanos.put(timestamp, cluster.world.nowNanos());
                }
            }
            // A watermark comes with a reading of the newest epoch, so only clocks of that epoch are asked for ages.
            long newestEpoch =
                    clocks.stream().mapToLong(ClusterClockTest::epoch).max().orElseThrow();
            clocks.stream().filter(clock -> epoch(clock) == newestEpoch).forEach(this::checkAges);
        }
    }

    private static long epoch(NodeClock clock) {
        return clock.upperBound().map(ClockReading::getEpoch).orElse(0L);
    }

    private void checkAges(NodeClock clock) {
        proposedAtNanos.descendingMap().entrySet().stream().limit(200).forEach(proposed -> {
            long trueAgeMicros = (cluster.world.nowNanos() - proposed.getValue()) / 1_000;
            long claimedMicros = clock.maxAgeMicros(proposed.getKey()).orElse(Long.MAX_VALUE);
            if (claimedMicros < trueAgeMicros) {
                throw new AssertionError("an age of " + trueAgeMicros + " µs was given as " + claimedMicros);
            }
        });
    }
}
