package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.protocol.Delivery;
import io.minitable.protocol.GroupBatch;
import io.minitable.protocol.NodeRole;
import io.minitable.simulation.VirtualNetwork;
import io.minitable.simulation.VirtualNetwork.Packet;
import io.minitable.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A tablet server that is late, and never silent for long, loses its leaders until it is well. Where all are late, none does. */
class LateLeaderTest {
    private static final String ELECTIONS = "replication.events elected tablet";
    private static final String VERDICTS = "replication.events peer_late tablet";

    private final SampleScene scene = new SampleScene(12, Map.of("controller.balance", "on"), "100%");
    private final List<SimulatedNode> servers = scene.cluster.nodes(NodeRole.TABLET);
    private final SimulatedNode late = servers.getFirst();

    @SuppressWarnings("ImmutableEnumChecker") // The lambdas have no state.
    enum Ailment {
        STUTTERS((_, node) -> node.process().stutter(Duration.ofMillis(75), Duration.ofNanos(50_000))),
        STUTTERS_BRIEFLY((_, node) -> node.process().stutter(Duration.ofMillis(40), Duration.ofNanos(50_000))),
        SYNCS_SLOWLY((_, node) -> node.slowSyncs(Duration.ofMillis(190))),
        SENDS_SLOWLY((network, node) -> network.delayFrom(node.name(), 1, Duration.ofMillis(75)));

        final BiConsumer<VirtualNetwork, SimulatedNode> strike;

        Ailment(BiConsumer<VirtualNetwork, SimulatedNode> strike) {
            this.strike = strike;
        }
    }

    @BeforeEach
    void settle() {
        scene.workload.start(Duration.ofMillis(50));
        scene.runSeconds(6);
        assertThat(leaders(late)).isPositive();
    }

    @AfterEach
    void healAndCheck() {
        scene.finish();
    }

    @ParameterizedTest
    @EnumSource
    void itsFollowersTakeOverBeforeAnswersGrowOldAndHandNothingBackUntilItIsWell(Ailment ailment) {
        ailment.strike.accept(scene.network, late);

        assertThat(worstAgeMillis(Duration.ofMillis(800))).isLessThan(250);
        assertThat(leaders(late)).isZero();
        for (int second = 0; second < 8; second++) {
            scene.runSeconds(1);
            assertThat(leaders(late)).isZero();
        }

        scene.cluster.heal();
        scene.runUntil(() -> leaders(late) > 0);
    }

    @ParameterizedTest
    @EnumSource
    void whereAllAreLateNobodyIsElected(Ailment ailment) {
        long elections = scene.count(ELECTIONS);
        servers.forEach(server -> ailment.strike.accept(scene.network, server));

        scene.runSeconds(6);

        assertThat(scene.count(ELECTIONS)).isEqualTo(elections);
    }

    @Test
    @KnownBug(
            value = "the first server to be starved is taken for late, though all soon are",
            failsWith = "elections while all were starved")
    void whereAllAreStarvedOneAfterTheOtherNobodyIsElected() {
        long elections = scene.count(ELECTIONS);
        for (int round = 0; round < 4; round++) {
            for (int i = 0; i < servers.size(); i++) {
                starve(servers.get((round + i) % servers.size()), Duration.ofMillis(133L * i));
            }
            scene.runSeconds(8);
        }

        assertThat(scene.count(ELECTIONS))
                .as("elections while all were starved")
                .isEqualTo(elections);
    }

    @Test
    void whereAllAreStarvedTogetherNobodyIsElected() {
        long elections = scene.count(ELECTIONS);
        for (int round = 0; round < 2; round++) {
            servers.forEach(server ->
                    starve(server, Duration.ofMillis(scene.world.random().nextInt(30))));
            scene.runSeconds(8);
        }

        assertThat(scene.count(ELECTIONS)).isEqualTo(elections);
    }

    /** Until two seconds from now it stops the server for times with a long tail, as a crowded scheduler does. */
    @Test
    void oneThatIsFarLaterThanItsSaturatedTeammatesLosesItsLeaders() {
        servers.forEach(server -> Ailment.STUTTERS_BRIEFLY.strike.accept(scene.network, server));
        scene.runSeconds(3);
        assertThat(leaders(late)).isPositive();

        late.process().stutter(Duration.ofMillis(330), Duration.ofNanos(50_000));
        scene.runSeconds(3);

        assertThat(leaders(late)).isZero();
        long elections = scene.count(ELECTIONS);
        assertThat(worstAgeMillis(Duration.ofSeconds(3))).isLessThan(500);
        assertThat(scene.count(ELECTIONS)).isEqualTo(elections);
    }

    private void starve(SimulatedNode server, Duration from) {
        RandomGenerator random = scene.world.random();
        for (long nanos = from.toNanos(); nanos < Duration.ofSeconds(2).toNanos(); nanos += 5_000_000) {
            scene.world.schedule(nanos, server.process()::pause);
            nanos += (long) (random.nextExponential() * 60_000_000);
            scene.world.schedule(nanos, server.process()::resume);
        }
    }

    @Test
    void aFollowerThatHasJustHadAHiccupAgreesWithTheOthers() {
        SimulatedNode shaken = servers.getLast();
        shaken.pause();
        scene.world.runFor(Duration.ofMillis(85));
        shaken.revive();
        scene.world.runFor(Duration.ofMillis(500));

        Ailment.SENDS_SLOWLY.strike.accept(scene.network, late);
        scene.world.runFor(Duration.ofMillis(500));

        assertThat(leaders(late)).isZero();
    }

    @Test
    void aDeliveryThatIsOverdueIsFollowedByAFewEmptyOnes() {
        List<Packet> empty = new ArrayList<>();
        scene.network.observe(packet -> {
            if (packet.message().equals(Delivery.getDefaultInstance())
                    && packet.from().equals(late.name())) {
                empty.add(packet);
            }
        });
        scene.runSeconds(1);
        assertThat(empty).isEmpty();

        scene.cluster.node("s1").pause();
        scene.runSeconds(3);

        assertThat(empty).hasSizeBetween(1, 6).allMatch(packet -> packet.to().equals("s1"));
    }

    @Test
    void aDelayThatIsOverWhenItIsSeenDeposesNobody() {
        long elections = scene.count(ELECTIONS);
        for (int stall = 0; stall < 3; stall++) {
            late.pause();
            scene.world.runFor(Duration.ofMillis(60));
            late.revive();
            scene.runSeconds(2);
        }

        assertThat(scene.count(ELECTIONS)).isEqualTo(elections);
    }

    @Test
    void aGroupThatCannotElectGoesOnUnderItsLateLeader() {
        // The followers hear of each other's verdicts, and of no ballots.
        scene.network.hold(packet -> packet.message() instanceof GroupBatch batch
                && !batch.getRaft().isEmpty()
                && !packet.from().equals(late.name())
                && !packet.to().equals(late.name()));
        long key = keyLedBy(late);
        Ailment.SYNCS_SLOWLY.strike.accept(scene.network, late);
        scene.runUntil(() -> scene.count(VERDICTS) >= 3);

        for (int write = 0; write < 20; write++) {
            long startNanos = scene.world.nowNanos();
            scene.put(key);
            assertThat(Duration.ofNanos(scene.world.nowNanos() - startNanos)).isLessThan(Duration.ofSeconds(2));
        }
        scene.network.loseHeld();
    }

    private long keyLedBy(SimulatedNode server) {
        long key = 0;
        while (!scene.leader(key).equals(server)) {
            key++;
        }
        return key;
    }

    private static int leaders(SimulatedNode server) {
        return server.tabletServer().tablets().leading().size();
    }

    private long worstAgeMillis(Duration time) {
        long worst = 0;
        for (long endNanos = scene.world.nowNanos() + time.toNanos(); scene.world.nowNanos() < endNanos; ) {
            worst = Math.max(worst, scene.ageMillis());
        }
        return worst;
    }
}
