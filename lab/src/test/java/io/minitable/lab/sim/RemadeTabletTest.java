package io.minitable.lab.sim;

import static io.minitable.lab.sim.SampleScene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Rate;
import io.minitable.protocol.Delivery;
import io.minitable.protocol.NodeRole;
import io.minitable.rpc.methods.ControlMethods;
import io.minitable.rpc.methods.TabletAdminMethods;
import io.minitable.simulation.VirtualNetwork.Packet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A new tablet runs, and follows the catalog, but the controllers never hear of it and make another for its keys. */
class RemadeTabletTest {
    private static final long KEY = 7;

    private final SampleScene scene = new SampleScene(1, Map.of("controller.repair_after", "5s"), "100%");
    private final List<String> founders =
            SampleScene.names(scene.cluster.tablets().getFirst().getRoute().getReplicasList());
    private CompletableFuture<String> truncated;
    private boolean created;

    @BeforeEach
    void loseSightOfTheFounders() {
        List.of("t5", "t6").forEach(name -> scene.cluster.add(name, NodeRole.TABLET));
        scene.cluster.awaitHealthy();
        scene.network.hold(packet -> {
            created |= packet.method().equals(TabletAdminMethods.CREATE);
            return created && isNewsOfAFounder(packet);
        });
        truncated = scene.cluster.control().truncateTable(TABLE);
    }

    private boolean isNewsOfAFounder(Packet packet) {
        return founders.contains(packet.from())
                && SimulatedCluster.CONTROLLERS.contains(packet.to())
                && !packet.method().equals(ControlMethods.READ_CATALOG);
    }

    @Test
    void noSampleIsReadyOnTheWordOfATabletThatMayBeMadeAgain() {
        scene.runSeconds(3);

        assertThat(truncated).isNotDone();
        assertThat(scene.reading().isReady(scene.table().id(), Rate.parse("100%")))
                .isFalse();
        scene.finish();
    }

    @Test
    void aSampleServerThatHearsOfItOnlyOnceTheNewBandsAreReadySetsNothingAside() {
        // A leader that the controllers have confirmed feeds the samples.
        scene.runUntil(() -> created);
        scene.network.hold(
                packet -> isNewsOfAFounder(packet) && !packet.method().equals(TabletAdminMethods.CHECK_LEADERS));
        scene.runSeconds(2);
        SimulatedNode late = scene.cluster.node("s1");
        late.stop();
        scene.world.await(truncated);
        scene.cluster.await(
                "a sample on the other server",
                () -> scene.reading().isReady(scene.table().id(), Rate.parse("100%")));

        late.revive();
        scene.runSeconds(5);

        assertThat(late.disks().samples().aside()).isEmpty();
        scene.finish();
    }

    @Test
    void theAbandonedTabletDoesNotCarryTheWatermarkPastItsSuccessorsWrites() {
        scene.world.await(truncated);
        scene.workload.awaitFresh(TABLE);
        scene.network.hold(packet -> packet.method().equals(TabletAdminMethods.DELETE_REPLICA)
                || (packet.message() instanceof Delivery && !founders.contains(packet.from())));
        long written = scene.put(KEY);
        scene.runSeconds(5);

        assertThat(scene.watermark()).isLessThan(written);
        scene.finish();
    }
}
