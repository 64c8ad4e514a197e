package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.Key;
import io.minitable.protocol.GroupBatch;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.TabletRoute;
import io.minitable.protocol.WriteRequest;
import io.minitable.replication.exchange.FlatMessages;
import io.minitable.rpc.methods.TabletAdminMethods;
import io.minitable.rpc.methods.TabletMethods;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults of the source that random runs meet only by chance, each with the whole system around it. */
class SourceScenarioTest {
    private final World world = new World(1);
    private final SimulatedCluster cluster = new SimulatedCluster(
            world,
            Map.of(
                    "replication.segment_bytes",
                    "2kb",
                    "replication.retained_log_bytes",
                    "4kb",
                    "controller.balance",
                    "off"),
            5,
            2);
    private final Workload workload = new Workload(cluster);

    @BeforeEach
    void start() {
        cluster.awaitHealthy();
        workload.createTable("docs", 1, 2, "50%");
        workload.start(Duration.ofMillis(10));
        world.runFor(Duration.ofSeconds(2));
    }

    @AfterEach
    void healAndCheck() {
        cluster.heal();
        workload.finish();
    }

    @Test
    void theLogIsTrimmedOnlyToWhatIsFlushedSoEveryPowerCutIsSurvived() {
        for (int cut = 0; cut < 10; cut++) {
            assertThat(writesDuring(Duration.ofMillis(4000 + 37 * cut))).isPositive();
            assertThat(leader().disks().log().list())
                    .filteredOn(name -> name.startsWith("log-"))
                    .hasSizeLessThan(10)
                    .noneMatch(name -> name.startsWith("log-0000000001"));
            cluster.nodes().forEach(SimulatedNode::restart);
        }
    }

    @Test
    void aSplitThatNoStoreHadFlushedIsAppliedAgainUnderItsChildsLaterWrites() {
        world.await(cluster.control().splitTablet("docs", Key.of(20L)));
        assertThat(writesDuring(Duration.ofMillis(50))).isPositive();
        cluster.nodes(NodeRole.TABLET).forEach(SimulatedNode::restart);
        cluster.await("both halves", () -> Simulation.isWhole(cluster));
        assertThat(cluster.tablets()).hasSize(2);
    }

    @Test
    void aChildsSnapshotIsRefusedWhileItsParentStillCoversItsKeys() {
        SimulatedNode lagging = replicas().stream()
                .filter(node -> !node.equals(leader()))
                .findFirst()
                .orElseThrow();
        long parentId = route().getTabletId();
        world.network()
                .hold(packet -> packet.to().equals(lagging.name())
                        && packet.message() instanceof GroupBatch batch
                        && (batch.getMessagesList().stream().anyMatch(message -> message.getGroupId() == parentId)
                                || FlatMessages.anyMatch(batch.getRaft(), (groupId, _) -> groupId == parentId)));
        world.await(cluster.control().splitTablet("docs", Key.of(20L)));
        cluster.await(
                "a refusal",
                () -> lagging.counts().getOrDefault("minitable.replication.events snapshot_refused tablet", 0.0) > 0);
    }

    @Test
    void writesThatArriveAfterASplitAndAMoveOverwriteNothing() {
        world.network()
                .hold(packet -> packet.method().equals(TabletMethods.WRITE)
                        && world.random().nextInt(3) == 0);
        world.await(cluster.control().splitTablet("docs", Key.of(20L)));
        List<SimulatedNode> replicas = replicas();
        SimulatedNode spare = cluster.nodes(NodeRole.TABLET).stream()
                .filter(node -> !replicas.contains(node))
                .findFirst()
                .orElseThrow();
        world.await(cluster.control().moveTablet(route().getTabletId(), leader().name(), spare.name()));
        assertThat(writesDuring(Duration.ofSeconds(10))).isPositive();
        assertThat(world.network().heldCount()).isPositive();
    }

    @Test
    void aTableCanBeTruncatedOntoALostServerThoughTheControllersChangeLeader() {
        replicas().getFirst().crash();
        cluster.nodes(NodeRole.CONTROLLER)
                .forEach(controller -> cluster.nodes(NodeRole.TABLET)
                        .forEach(server -> world.network().cut(controller.name(), server.name())));
        var _ = cluster.control().truncateTable("docs");
        world.runFor(Duration.ofMillis(100));
        cluster.nodes(NodeRole.CONTROLLER).forEach(SimulatedNode::restart);
        world.network().heal();
        world.runFor(Duration.ofSeconds(10));
        assertThat(writesDuring(Duration.ofSeconds(2))).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aStoppedClusterStartsAgainThoughAControllerAndATabletServerHaveLostTheirDisks(boolean cleanly) {
        List<SimulatedNode> emptied = List.of(cluster.node("c1"), leader());
        cluster.nodes().forEach(cleanly ? SimulatedNode::stop : SimulatedNode::kill);
        emptied.forEach(SimulatedNode::wipe);
        cluster.heal();
        cluster.await("the repair", () -> Simulation.isWhole(cluster));
        assertThat(writesDuring(Duration.ofSeconds(1))).isPositive();
    }

    @Test
    void aDiskMayBeLostAtThePromotionThatEndsAMove() {
        WorstInstants instants = new WorstInstants(cluster);
        for (int round = 0; round < 8; round++) {
            instants.duringAMove().orElseThrow().wipe();
            cluster.await("the repair", () -> Simulation.isWhole(cluster));
        }
    }

    @Test
    void aTableMayBeTruncatedWhileItsTabletHasFourVoters() {
        world.await(cluster.control().createTable("other", Workload.SCHEMA, List.of(), List.of()));
        TabletRoute route = route("other");
        List<String> holders =
                route.getReplicasList().stream().map(NodeRef::getName).toList();
        String spare = cluster.nodes(NodeRole.TABLET).stream()
                .map(SimulatedNode::name)
                .filter(name -> !holders.contains(name))
                .findFirst()
                .orElseThrow();
        // The first leader is the one to leave, and its successor is never told to remove it.
        world.network()
                .hold(packet -> packet.method().equals(TabletAdminMethods.SET_REPLICAS)
                        && !packet.to().equals(holders.getFirst()));
        var _ = cluster.control().moveTablet(route.getTabletId(), holders.getFirst(), spare);
        cluster.await("four voters", () -> route("other").getReplicasCount() == 4);
        world.await(cluster.control().truncateTable("other"));
        assertThat(route("other").getReplicasCount()).isEqualTo(4);
        cluster.heal();
        cluster.await(
                "three voters",
                () -> Simulation.isWhole(cluster) && route("other").getReplicasCount() == 3);
    }

    @Test
    void aTabletThatNeverStartedIsMadeAgainIfItsFoundersRestartAndOneIsLost() {
        assertMadeAgainAfter(founders -> {
            cluster.nodes(NodeRole.TABLET).forEach(SimulatedNode::kill);
            founders.getFirst().wipe();
        });
    }

    @Test
    void aTabletThatNeverStartedIsMadeAgainIfMostOfItsFoundersAreLost() {
        assertMadeAgainAfter(founders -> founders.subList(0, 2).forEach(SimulatedNode::wipe));
    }

    private void assertMadeAgainAfter(Consumer<List<SimulatedNode>> faultOfFounders) {
        world.network().hold(packet -> packet.method().equals(TabletAdminMethods.CREATE));
        var _ = cluster.control().createTable("other", Workload.SCHEMA, List.of(), List.of());
        cluster.await("the table", () -> cluster.tablets().size() == 2);
        TabletRoute stillborn = route("other");
        faultOfFounders.accept(stillborn.getReplicasList().stream()
                .map(founder -> cluster.node(founder.getName()))
                .toList());
        cluster.heal();
        cluster.await("the new tablet", () -> Simulation.isWhole(cluster));
        assertThat(route("other").getTabletId()).isNotEqualTo(stillborn.getTabletId());
    }

    @Test
    void aDiskMayBeLostBeforeAnotherServerHasHeardOfTheTablet() {
        cluster.nodes(NodeRole.TABLET).stream()
                .filter(node -> !replicas().contains(node))
                .forEach(spare -> world.await(cluster.control().drainNode(spare.name())));
        List<SimulatedNode> founders = replicas();
        world.network().isolate(founders.getFirst().name());
        world.await(cluster.control().createTable("other", Workload.SCHEMA, List.of(), List.of()));
        founders.getLast().wipe();
        cluster.heal();
        cluster.await("the repair", () -> Simulation.isWhole(cluster));
        assertThat(founders.getFirst().counts().get("minitable.replication.events joined_as_new tablet"))
                .isPositive();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 400_000, 900_000, 2_000_000, 60_000_000})
    void aWatermarkFromAnOutageOfTheClockDoesNotPassForANewOne(long requestsMeanwhile) {
        TabletRoute route = route();
        // The cluster's start is a break too, and countOn would be refused so soon after one.
        world.runFor(Duration.ofSeconds(30));
        List<SimulatedNode> controllers = cluster.nodes(NodeRole.CONTROLLER);
        controllers.forEach(SimulatedNode::crash);
        controllers.forEach(controller -> controller.setDateError(Duration.ofHours(-1)));
        world.runFor(Duration.ofSeconds(5));
        countOn(route, requestsMeanwhile);
        assertThat(writesDuring(Duration.ofSeconds(5))).isPositive();
        cluster.nodes(NodeRole.SAMPLE)
                .forEach(sample -> cluster.nodes(NodeRole.TABLET)
                        .forEach(server -> world.network().cut(sample.name(), server.name())));
        assertThat(writesDuring(Duration.ofSeconds(5))).isPositive();
        controllers.forEach(SimulatedNode::revive);
        assertThat(writesDuring(Duration.ofSeconds(5))).isPositive();
        cluster.heal();
        assertThat(writesDuring(Duration.ofSeconds(5))).isPositive();
        assertThat(cluster.operator().agent().clock().lowerBoundMicros()).isGreaterThan(tabletTime() - 1_000_000);
    }

    @Test
    void justAfterABreakNoClientCanCarryAnotherTabletsLeadToThisOne() {
        TabletRoute route = route();
        cluster.nodes(NodeRole.CONTROLLER).forEach(SimulatedNode::restart);
        world.runFor(Duration.ofSeconds(5));
        assertThatThrownBy(() -> countOn(route, 300_000)).hasMessageContaining("ahead of this node's clock");
    }

    /** Leaves the tablet's time where so many requests would, by one that follows them on another tablet. */
    private void countOn(TabletRoute route, long requests) {
        WriteRequest request = WriteRequest.newBuilder()
                .setTableId(route.getTableId())
                .setTabletId(route.getTabletId())
                .setClientId(1)
                .setSequence(1)
                .setFirstSentTimestamp(tabletTime())
                .setAfterTimestamp(tabletTime() + requests)
                .addMutations(Mutation.newBuilder()
                        .setKind(Mutation.Kind.DELETE)
                        .setKey(Key.of(-1L).toByteString()))
                .build();
        world.await(cluster.operator()
                .process()
                .rpc()
                .call(leader().name(), TabletMethods.WRITE, request, Duration.ofSeconds(1)));
    }

    private long tabletTime() {
        return leader().tabletServer().tablets().leading().getFirst().last();
    }

    @Test
    void writesGoOnWhileEverySampleServerIsDown() {
        long usual = writesDuring(Duration.ofSeconds(30));
        cluster.nodes(NodeRole.SAMPLE).forEach(SimulatedNode::crash);
        assertThat(writesDuring(Duration.ofSeconds(30))).isGreaterThan(usual * 8 / 10);
    }

    @Test
    void writesGoOnWithoutControllersEvenAtLeadersThatHaveNoClock() {
        cluster.nodes(NodeRole.CONTROLLER).forEach(SimulatedNode::crash);
        assertThat(writesDuring(Duration.ofSeconds(20))).isPositive();
        cluster.nodes(NodeRole.TABLET).forEach(SimulatedNode::restart);
        world.runFor(Duration.ofSeconds(5));
        assertThat(writesDuring(Duration.ofSeconds(5))).isPositive();
    }

    @Test
    void writesResumeWithinTwoVirtualSecondsOfALeadersDeath() {
        leader().crash();
        world.runFor(Duration.ofMillis(10));
        assertThat(writesDuring(Duration.ofMillis(1990))).isPositive();
    }

    private long writesDuring(Duration time) {
        long before = workload.history().acknowledgedWrites();
        world.runFor(time);
        return workload.history().acknowledgedWrites() - before;
    }

    private TabletRoute route() {
        return route("docs");
    }

    private TabletRoute route(String table) {
        return cluster.tablets().stream()
                .filter(tablet -> tablet.getTableName().equals(table))
                .findFirst()
                .orElseThrow()
                .getRoute();
    }

    private List<SimulatedNode> replicas() {
        return route().getReplicasList().stream()
                .map(replica -> cluster.node(replica.getName()))
                .toList();
    }

    private SimulatedNode leader() {
        return cluster.nodes(NodeRole.TABLET).stream()
                .filter(node -> !node.tabletServer().tablets().leading().isEmpty())
                .findFirst()
                .orElseThrow();
    }
}
