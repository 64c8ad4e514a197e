package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.protocol.Mutation;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The followers of a tablet server that stalls take over within a few ticks, but not from one that is merely uneven. */
class StalledLeaderTest {
    private static final String ELECTIONS = "replication.events elected tablet";

    private final SampleScene scene = new SampleScene(12, Map.of(), "100%");

    @BeforeEach
    void settle() {
        scene.runSeconds(6);
        assertThat(scene.count(ELECTIONS)).isPositive();
        assertThat(worstAgeMillis()).isLessThan(70);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theWatermarkGoesOnWithoutAServerThatStallsOrDies(boolean dies) {
        if (dies) {
            scene.leader(7).crash();
        } else {
            scene.leader(7).pause();
        }

        assertThat(worstAgeMillis()).isLessThan(200);
        scene.finish();
    }

    @Test
    void aDeadProcessWhosePortRefusesIsNotWaitedFor() {
        scene.network.refuseForTheDead();
        scene.leader(7).crash();

        assertThat(worstAgeMillis()).isLessThan(90);
        scene.finish();
    }

    @Test
    void aWriteThatWaitsForItGoesToTheNewLeader() {
        scene.put(7);
        scene.leader(7).pause();

        CompletableFuture<Long> write = scene.write(Mutation.Kind.PUT, 7);
        scene.world.runFor(Duration.ofMillis(200));

        assertThat(write).isCompleted();
        scene.finish();
    }

    @Test
    void aServerWhoseDiskStallsHandsOverItsBusyTablets() {
        scene.churn();
        scene.runSeconds(1);
        scene.leader(7).hangDisk(false);

        assertThat(worstAgeMillis()).isLessThan(250);
        scene.finish();
    }

    @Test
    void aPlannedStopCostsTheWatermarkOnlyAFewQuickTicks() {
        var _ = scene.leader(7).tabletServer().shutDown();

        assertThat(worstAgeMillis()).isLessThan(60);
    }

    @Test
    void aServerWithASlowDiskIsSentEachWriteOnceAndItsPeersNone() {
        scene.put(7);
        scene.cluster.nodes(NodeRole.TABLET).forEach(node -> node.process().setMaxWorkTime(Duration.ofMillis(300)));
        // The first slow syncs are stalls, for which a server hands over its tablets. Then they have become usual.
        for (int i = 0; i < 40; i++) {
            scene.put(7);
        }
        List<String> receivers = watchWrites();

        for (int i = 0; i < 10; i++) {
            scene.put(7);
        }

        assertThat(receivers).hasSize(10).containsOnly(scene.leader(7).name());
    }

    @Test
    void asDisksTurnSlowAWriteIsSentAgainOnlyForAChangeOfLeader() {
        scene.put(7);
        scene.cluster.nodes(NodeRole.TABLET).forEach(node -> node.process().setMaxWorkTime(Duration.ofMillis(300)));
        List<String> receivers = watchWrites();
        int calmWrites = 0;

        for (int i = 0; i < 40; i++) {
            long elections = scene.count(ELECTIONS);
            receivers.clear();
            scene.put(7);
            if (scene.count(ELECTIONS) == elections) {
                calmWrites++;
                assertThat(receivers).as("the receivers of write %d", i).hasSize(1);
            }
        }

        assertThat(calmWrites).isGreaterThanOrEqualTo(30);
        scene.finish();
    }

    private List<String> watchWrites() {
        List<String> receivers = new ArrayList<>();
        scene.network.observe(packet -> {
            if (packet.message() instanceof WriteRequest) {
                receivers.add(packet.to());
            }
        });
        return receivers;
    }

    @Test
    void oneFollowerThatDoesNotHearItDeposesNobody() {
        long elections = scene.count(ELECTIONS);
        scene.network.hold(packet -> packet.from().equals("t1") && packet.to().equals("t2"));

        scene.world.runFor(Duration.ofMillis(500));

        assertThat(scene.count("replication.events suspected tablet")).isPositive();
        assertThat(scene.count(ELECTIONS)).isEqualTo(elections);
    }

    @ParameterizedTest
    @ValueSource(ints = {170, 450})
    void whereStallsAreCommonTheyDeposeNobody(int millis) {
        scene.churn();
        stallInTurn(12, millis);
        long elections = scene.count(ELECTIONS);

        stallInTurn(24, millis);

        assertThat(scene.count(ELECTIONS)).isEqualTo(elections);
    }

    private void stallInTurn(int stalls, int millis) {
        List<SimulatedNode> servers = scene.cluster.nodes(NodeRole.TABLET);
        for (int i = 0; i < stalls; i++) {
            SimulatedNode server = servers.get(i % servers.size());
            server.process().pause();
            scene.world.runFor(Duration.ofMillis(millis));
            server.process().resume();
            scene.world.runFor(Duration.ofMillis(330));
        }
    }

    /** Over the next second. */
    private long worstAgeMillis() {
        long worst = 0;
        for (long endNanos = scene.world.nowNanos() + 1_000_000_000; scene.world.nowNanos() < endNanos; ) {
            worst = Math.max(worst, scene.ageMillis());
        }
        return worst;
    }
}
