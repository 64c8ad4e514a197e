package io.minitable.control;

import static io.minitable.control.VirtualCluster.replicas;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Key;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.TabletListing;
import io.minitable.protocol.TabletRoute;
import io.minitable.rpc.methods.TabletAdminMethods;
import io.minitable.simulation.VirtualNetwork;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The controllers' whole loop of reports, decisions and commands. */
class TabletPlacementTest {
    private final VirtualCluster cluster = new VirtualCluster(3, 5);
    private final ControlClient client = cluster.client;

    @Test
    void aSplitAndAMoveShowInTheListingWhenTheyReturn() {
        cluster.createTable("docs", 1);
        cluster.await(client.splitTablet("docs", Key.of(5L)));
        cluster.await(client.splitTablet("docs", Key.of(5L)));
        assertThat(cluster.tablets()).hasSize(2);
        cluster.runSeconds(30);

        TabletListing tablet = cluster.tablets().getFirst();
        String from = replicas(tablet).getFirst();
        String to = spareFor(tablet);
        cluster.await(client.moveTablet(tablet.getRoute().getTabletId(), from, to));

        assertThat(replicas(cluster.tablets().getFirst())).contains(to).doesNotContain(from);
        cluster.runSeconds(60);
        assertThat(replicas(cluster.tablets().getFirst())).contains(to).doesNotContain(from);
        assertThat(replicasHeld()).isEqualTo(6);
    }

    @Test
    void impossibleCommandsAreRefused() {
        cluster.createTable("docs", 1);
        TabletListing tablet = cluster.tablets().getFirst();
        long id = tablet.getRoute().getTabletId();
        List<String> held = replicas(tablet);

        cluster.assertRefused(client.moveTablet(999, "t1", "t2"), SqlState.UNDEFINED_OBJECT);
        cluster.assertRefused(client.moveTablet(id, held.get(0), "nobody"), SqlState.UNDEFINED_OBJECT);
        cluster.assertRefused(client.moveTablet(id, "nobody", held.get(0)), SqlState.UNDEFINED_OBJECT);
        cluster.assertRefused(client.moveTablet(id, held.get(0), held.get(1)), SqlState.INVALID_PARAMETER_VALUE);
        cluster.assertRefused(client.moveTablet(id, held.get(0), "gateway"), SqlState.INVALID_PARAMETER_VALUE);
        cluster.assertRefused(client.moveTablet(id, "gateway", spareFor(tablet)), SqlState.INVALID_PARAMETER_VALUE);
        cluster.assertRefused(client.forceTablet(id, false), SqlState.NOT_IN_PREREQUISITE_STATE);
    }

    @Test
    void aLargeTabletAndAHotOneSplitByThemselves() {
        cluster.createTable("docs", 2);
        List<ModelTablets.Group> groups = cluster.tablets().stream()
                .map(tablet -> cluster.model.groups.get(tablet.getRoute().getTabletId()))
                .toList();
        groups.get(0).bytes = 600L << 20;
        groups.get(0).splitKey = Key.of(500L).toByteString();
        groups.get(1).writesPerSecond = 9_000;
        groups.get(1).splitKey = Key.of(1_500L).toByteString();

        cluster.runSeconds(6);
        assertThat(cluster.tablets()).hasSize(3);
        cluster.runSeconds(60);
        assertThat(cluster.tablets()).hasSize(4);
    }

    @Test
    void aDeadServersReplicasAreRebuiltAfterTheDelayAndItsOrphansDeletedWhenItReturns() {
        cluster.createTable("docs", 10);
        cluster.node("t1").crash();

        cluster.runSeconds(10);
        assertThat(cluster.listing("t1").getReplicas()).isEqualTo(6);
        cluster.runSeconds(10);
        assertThat(cluster.listing("t1").getReplicas()).isZero();

        cluster.node("t1").restart();
        cluster.runUntil(() -> cluster.listing("t1").getReplicas() >= 5 && replicasHeld() == 30);
    }

    @Test
    void aServerWithAnEmptyDiskIsRepairedWithoutTheDelay() {
        cluster.createTable("docs", 10);
        cluster.runSeconds(5);
        NodeRef old = cluster.node("t1").process.self();
        cluster.node("t1").crash();
        cluster.start("t1", NodeRole.TABLET);

        cluster.runSeconds(6);

        assertThat(cluster.tablets())
                .noneMatch(tablet -> tablet.getRoute().getReplicasList().contains(old));
        assertThat(cluster.listing("t1").getState()).isEqualTo("up");
    }

    @Test
    void lateHeartbeatsDoNotBringBackTheIdentityThatAnEmptyDiskReplaced() {
        VirtualNetwork network = cluster.world.network();
        network.rememberRequests(10_000);
        cluster.createTable("docs", 1);
        for (int seconds : List.of(0, 1, 10)) {
            cluster.node("t1").crash();
            VirtualCluster.Node fresh = cluster.start("t1", NodeRole.TABLET);
            assertThat(cluster.world.runUntil(fresh.agent::isHealthy, Duration.ofMinutes(1)))
                    .isTrue();
            cluster.runSeconds(seconds);
            for (int repeat = 0; repeat < 5; repeat++) {
                network.repeatOldRequests();
                assertThat(cluster.listing("t1").getNode().getNode()).isEqualTo(fresh.process.self());
            }
        }
    }

    @Test
    void aDrainOutlivesTheControllersLeaderAndStopsAtThreeServers() {
        cluster.createTable("docs", 20);
        CompletableFuture<String> drained = client.drainNode("t1");
        cluster.leader().crash();
        cluster.await(drained);
        cluster.await(client.drainNode("t2"));

        assertThat(cluster.listing("t1").getState()).isEqualTo("drained");
        cluster.assertRefused(client.drainNode("t3"), SqlState.NOT_IN_PREREQUISITE_STATE);

        cluster.await(client.undrainNode("t1"));
        cluster.runUntil(() -> cluster.listing("t1").getReplicas() >= 14);
    }

    @Test
    void anUndrainEndsADrainThatIsStillWaiting() {
        cluster.createTable("docs", 20);
        cluster.node("t4").crash();
        cluster.node("t5").crash();
        CompletableFuture<String> drained = client.drainNode("t1");
        cluster.runSeconds(5);
        assertThat(cluster.listing("t1").getState()).isEqualTo("draining");

        cluster.await(client.undrainNode("t1"));
        cluster.runSeconds(5);

        assertThat(cluster.listing("t1").getState()).isEqualTo("up");
        cluster.assertRefused(drained, SqlState.NOT_IN_PREREQUISITE_STATE);
    }

    @Test
    void lastingLoadMovesReplicasAndABurstDoesNot() {
        cluster.createTable("docs", 20);
        cluster.runSeconds(10);
        NodeRef busy = cluster.node("t1").process.self();
        List<ModelTablets.Group> onBusy = cluster.model.groups.values().stream()
                .filter(group -> group.tablet.getVotersList().contains(busy))
                .toList();
        Supplier<List<TabletDescriptor>> descriptors =
                () -> onBusy.stream().map(group -> group.tablet).toList();
        List<TabletDescriptor> before = descriptors.get();

        onBusy.forEach(group -> group.writesPerSecond = 1_000);
        cluster.runSeconds(2);
        onBusy.forEach(group -> group.writesPerSecond = 0);
        cluster.runSeconds(60);
        assertThat(descriptors.get()).isEqualTo(before);

        onBusy.forEach(group -> group.writesPerSecond = 1_000);
        cluster.runUntil(() -> descriptors.get().stream()
                        .filter(tablet -> tablet.getVotersList().contains(busy))
                        .count()
                <= 9);
    }

    @Test
    void leadersLeaveASlowServer() {
        cluster.createTable("docs", 20);
        cluster.runUntil(() -> cluster.listing("t2").getLeaders() > 2);

        cluster.model.servers.get(cluster.node("t2").process.self().getId()).latencyMicros = 200_000;
        cluster.runSeconds(10);

        assertThat(cluster.listing("t2").getState()).isEqualTo("slow");
        assertThat(cluster.listing("t2").getLeaders()).isZero();
    }

    @Test
    void leadersLeaveAFullServerUntilItHasRoom() {
        cluster.createTable("docs", 20);
        cluster.runUntil(() -> cluster.listing("t2").getLeaders() > 2);
        var server = cluster.model.servers.get(cluster.node("t2").process.self().getId());

        server.diskFull = true;
        cluster.runSeconds(5);

        assertThat(cluster.listing("t2").getState()).isEqualTo("full");
        assertThat(cluster.listing("t2").getLeaders()).isZero();
        assertThat(cluster.tablets()).extracting(TabletListing::getDetail).contains("t2 has a full disk");

        server.diskFull = false;
        cluster.runUntil(() -> cluster.listing("t2").getLeaders() > 2);
    }

    @Test
    void aTabletWithoutAMajorityWaitsUntilItIsForcedAndThenItsSamplesAreRebuilt() {
        cluster.createTable("docs", 1);
        cluster.await(client.createSample("docs", Rate.parse("1%")));
        long band = cluster.table("docs").getBands(0).getId();
        TabletListing tablet = cluster.tablets().getFirst();
        replicas(tablet).subList(0, 2).forEach(name -> cluster.node(name).crash());
        cluster.runSeconds(60);
        assertThat(cluster.tablets().getFirst().getState()).isEqualTo("unavailable");

        String notice = cluster.await(client.forceTablet(tablet.getRoute().getTabletId(), false));

        assertThat(notice)
                .contains("continues from the replica on " + replicas(tablet).getLast(), "may be lost");
        assertThat(cluster.table("docs").getBands(0).getId()).isGreaterThan(band);
        cluster.runUntil(cluster::allReady);
    }

    @Test
    void aTabletIsUnavailableWithoutAMajorityWhateverItsLeaderLastReported() {
        cluster.createTable("docs", 1);
        TabletRoute route = cluster.tablets().getFirst().getRoute();
        cluster.world.network().hold(packet -> packet.method().equals(TabletAdminMethods.REPORT));

        route.getReplicasList().stream()
                .filter(node -> node.getId() != route.getLeaderId())
                .forEach(node -> cluster.node(node.getName()).crash());
        cluster.runSeconds(5);

        assertThat(cluster.tablets().getFirst().getState()).isEqualTo("unavailable");
    }

    @Test
    void aTabletWithNoReplicaLeftIsForcedOnEmpty() {
        cluster.createTable("docs", 1);
        TabletListing tablet = cluster.tablets().getFirst();
        for (String name : replicas(tablet)) {
            cluster.node(name).crash();
            cluster.start(name, NodeRole.TABLET);
        }

        assertThat(cluster.await(client.forceTablet(tablet.getRoute().getTabletId(), true)))
                .contains("all its rows are lost");

        cluster.runUntil(cluster::allReady);
        assertThat(cluster.tablets()).singleElement().satisfies(empty -> {
            assertThat(empty.getRoute().getKeys()).isEqualTo(tablet.getRoute().getKeys());
            assertThat(empty.getRoute().getEpoch())
                    .isGreaterThan(tablet.getRoute().getEpoch());
        });
    }

    private String spareFor(TabletListing tablet) {
        return Stream.of("t1", "t2", "t3", "t4")
                .filter(name -> !replicas(tablet).contains(name))
                .findFirst()
                .orElseThrow();
    }

    private int replicasHeld() {
        return cluster.model.servers.values().stream()
                .mapToInt(server -> server.replicas.size())
                .sum();
    }
}
