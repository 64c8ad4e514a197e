package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.core.Key;
import io.minitable.protocol.AttendRequest;
import io.minitable.protocol.AttendResponse;
import io.minitable.protocol.CheckLeadersRequest;
import io.minitable.protocol.JavaClient;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.ReadCatalogResponse;
import io.minitable.protocol.RouteNews;
import io.minitable.protocol.ServerList;
import io.minitable.rpc.Futures;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.methods.RoutingMethods;
import io.minitable.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A Java client is on the far side of a cut, with replicas whose keys go on elsewhere. */
class CutOffReplicasTest {
    private static final long KEY = 40;
    private static final ClientOptions OPTIONS = ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(5));
    private static final String CLIENTS = "java clients";

    private final SampleScene scene =
            new SampleScene(1, Map.of("controller.repair_after", "1h", "tablet.tick", "1s"), "100%");
    private final List<SimulatedNode> members = scene.replicas(KEY);
    private final List<SimulatedNode> majority = members.subList(0, 2);
    private final SimulatedNode spare = scene.outsider(KEY);
    private final SimulatedNode far = scene.cluster.add("far", NodeRole.SAMPLE);

    @Test
    void aForceWaitsForTheOperatorsWordOnASilentClientHoweverLongItIsSilent() {
        var _ = open(program());
        cutOffWith(majority);
        scene.runSeconds(80);

        assertThatThrownBy(this::force)
                .hasMessageContaining("Java clients may be cut off")
                .hasMessageEndingWith("loader");

        scene.world.await(scene.cluster.control().drainNode(CLIENTS));
        force();
    }

    @Test
    void soItDoesForOneThatIsCutOffJustBeforeTheForceIsDue() {
        var _ = open(program());
        majority.forEach(SimulatedNode::pause);
        scene.runSeconds(5);

        scene.world.schedule(Duration.ofSeconds(4).toNanos(), far::pause);

        assertThatThrownBy(this::force).hasMessageContaining("Java clients may be cut off");
    }

    @Test
    void oneThatIsCutOffBeforeItHasHeardOfTheForceIsNamedAndKeepsOffTheTablet() {
        Table table = open(program());
        scene.cluster.cutOff(majority);
        CompletableFuture<String> force =
                scene.cluster.control().forceTablet(scene.tablet(KEY).getRoute().getTabletId(), false);

        scene.network.hold(
                packet -> (packet.message() instanceof AttendResponse answer && answer.getAbandonedTabletIdsCount() > 0)
                        || (packet.message() instanceof RouteNews news && news.getAbandonedTabletIdsCount() > 0));
        scene.runUntil(() -> scene.network.heldCount() > 0);
        scene.network.loseHeld();
        scene.network.heal();
        cutOffWith(majority);

        assertThatThrownBy(() -> scene.world.await(force))
                .hasMessageContaining("was forced, but")
                .hasMessageContaining("loader");
        assertThatThrownBy(() -> write(table)).hasMessageContaining("it is being forced");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesAGatewayAndOffAChildThatGoesWithTheTablet(boolean isInAChild) {
        if (isInAChild) {
            majority.forEach(
                    node -> scene.network.cut(node.name(), members.getLast().name()));
            scene.runSeconds(5);
            scene.split(KEY);
        }
        SimulatedNode gateway = scene.cluster.node("g1");
        MinitableClient client = MinitableClient.on(gateway.process(), SimulatedCluster.CONTROLLERS, OPTIONS);
        client.keepOff(gateway.agent()::shunnedTabletIds);
        Table table = client.table(scene.table());
        write(table);
        List<SimulatedNode> quorum = List.of(majority.getFirst(), majority.getLast(), spare);
        scene.cluster.cutOff(quorum);
        CompletableFuture<String> force =
                scene.cluster.control().forceTablet(scene.tablet(0).getRoute().getTabletId(), false);
        scene.network.hold(packet -> packet.to().equals(gateway.name())
                && packet.message() instanceof ReadCatalogResponse answer
                && answer.getCatalog().getTablesList().stream()
                        .anyMatch(each -> each.getAbandonedTabletIdsCount() > 0));
        scene.runUntil(() -> scene.network.heldCount() > 0);
        scene.network.heal();
        scene.cluster.cutOff(Stream.concat(quorum.stream(), Stream.of(gateway)).toList());

        assertThat(scene.world.await(force)).endsWith("have not been told: g1");
        assertThatThrownBy(() -> write(table)).hasMessageContaining("it is being forced");
    }

    @Test
    void controllersThatRestartStillKnowOfIt() {
        var _ = open(program());
        cutOffWith(majority);
        scene.cluster.nodes(NodeRole.CONTROLLER).forEach(SimulatedNode::restart);
        scene.runSeconds(5);

        assertThatThrownBy(this::force).hasMessageEndingWith("loader");
    }

    /** The same entry stands for the clients of release 0.4 in a cluster that was upgraded from it. */
    @Test
    void itWaitsTooForAClientThatTheListHadNoRoomFor() {
        haveAFullListOfOthersAttend(false);
        var _ = open(program());
        cutOffWith(majority);
        haveAFullListOfOthersAttend(true);

        assertThatThrownBy(this::force).hasMessageContaining("release 0.4");

        scene.world.await(scene.cluster.control().drainNode(CLIENTS));
        force();
    }

    @Test
    void aClientInReachHoldsNoForceUp() {
        Table table = open(program());
        majority.forEach(SimulatedNode::crash);

        force();

        write(table);
    }

    @Test
    void oneThatFellSilentLongBeforeDoesSinceItMayWakeBesideTheOldReplicas() {
        for (int count = 0; count < 8; count++) {
            var _ = open(program());
        }
        far.pause();
        scene.runSeconds(80);
        majority.forEach(SimulatedNode::crash);

        assertThatThrownBy(this::force).hasMessageEndingWith("loader, others that fell silent earlier");
        scene.world.await(scene.cluster.control().drainNode(CLIENTS));

        force();

        assertThat(scene.put(KEY)).isPositive();
    }

    @Test
    void oneThatWasWronglySaidToHaveStoppedCanNeitherWriteNorRead() {
        Table table = open(program());
        cutOffWith(majority);
        scene.runSeconds(4);
        scene.world.await(scene.cluster.control().drainNode(CLIENTS));

        force();

        assertNotServed(table);
    }

    @Test
    void serversThatAreRestoredFromBeforeAMoveDoNotServeByThemselves() {
        List.of("t5", "t6").forEach(name -> scene.cluster.add(name, NodeRole.TABLET));
        scene.runSeconds(5);
        Table table = open(program());
        Runnable restore = copyTheMembersAndMoveOne();

        cutOffWith(members);
        restore.run();
        scene.runSeconds(10);

        assertNotServed(table);
    }

    @Test
    void norInReachOfTheControllersBeforeThoseHaveJudgedThem() {
        Table table = open(program());
        Runnable restore = copyTheMembersAndMoveOne();
        scene.network.hold(packet -> packet.message() instanceof CheckLeadersRequest);

        restore.run();

        assertNotServed(table);
    }

    @Test
    void norWithoutControllersInReachOfAServerThatKnowsOfTheMove() {
        Table table = open(program());
        Runnable restore = copyTheMembersAndMoveOne();
        scene.cluster.nodes(NodeRole.CONTROLLER).forEach(SimulatedNode::crash);

        restore.run();

        assertNotServed(table);
    }

    @Test
    void norInReachOfOneThatJoinedAfterTheCopies() {
        Table table = open(program());
        Runnable restore = copyTheMembersAndMoveOneToANewServer();
        scene.cluster.nodes(NodeRole.CONTROLLER).forEach(SimulatedNode::crash);

        restore.run();
        scene.runSeconds(10);

        assertNotServed(table);
    }

    @Test
    void norIfOnlyAnotherServerNamesThatOne() {
        Table table = open(program());
        Runnable restore = copyTheMembersAndMoveOneToANewServer();
        scene.cluster.nodes(NodeRole.CONTROLLER).forEach(SimulatedNode::crash);
        scene.network.hold(packet -> packet.message() instanceof ServerList);

        restore.run();

        assertNotServed(table);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norIfNoOtherServerIsLeftToNameIt(boolean hearsControllers) {
        Table table = open(program());
        Runnable restore = copyTheMembersAndMoveOneToANewServer();
        spare.crash();
        if (hearsControllers) {
            List<String> restored = members.stream().map(SimulatedNode::name).toList();
            scene.network.hold(packet -> restored.contains(packet.from())
                    && !restored.contains(packet.to())
                    && !packet.to().equals("t5")
                    && !packet.to().equals(far.name()));
        } else {
            scene.cluster.nodes(NodeRole.CONTROLLER).forEach(SimulatedNode::crash);
        }

        restore.run();

        assertNotServed(table);
    }

    @Test
    void norIfTheClusterHasGrownLargeAndAllItsOtherServersHearTheControllers() {
        Table table = open(program());
        Runnable restore = copyTheMembersAndMoveOneTo(() -> {
            IntStream.range(6, 13).forEach(number -> scene.cluster.add("t" + number, NodeRole.TABLET));
            SimulatedNode heir = scene.cluster.add("t5", NodeRole.TABLET);
            scene.runSeconds(5);
            return heir;
        });
        spare.crash();
        scene.network.hold(packet ->
                members.stream().anyMatch(member -> member.name().equals(packet.from()))
                        && !packet.to().startsWith("t")
                        && !packet.to().equals(far.name()));

        restore.run();

        assertNotServed(table);
    }

    @Test
    void norIfTheyHaveAllBeenDrainedSince() {
        Table table = open(program());
        List<SimulatedNode.Backup> backups =
                members.stream().map(SimulatedNode::backUp).toList();
        List.of("t5", "t6").forEach(name -> scene.cluster.add(name, NodeRole.TABLET));
        scene.runSeconds(5);
        cutOffWith(List.of());
        for (SimulatedNode member : members) {
            scene.world.await(scene.cluster.control().drainNode(member.name()));
            member.crash();
        }
        scene.runSeconds(30);
        scene.cluster.nodes(NodeRole.CONTROLLER).forEach(SimulatedNode::crash);
        spare.crash();
        scene.network.heal();

        members.forEach(node -> node.restore(backups.get(members.indexOf(node))));

        assertNotServed(table);
    }

    @Test
    void withoutControllersAForcedTabletServesBesideTheOldReplicas() {
        Table table = open(program());
        majority.forEach(SimulatedNode::crash);
        force();
        write(table);
        scene.cluster.nodes(NodeRole.CONTROLLER).forEach(SimulatedNode::crash);

        majority.forEach(SimulatedNode::revive);
        List.of(members.getLast(), spare).forEach(SimulatedNode::restart);
        scene.runSeconds(10);

        write(table);
    }

    @Test
    void ifNoneIsInReachTheWritesThatTheyTakeAreListedAsLost() {
        Table table = restoreTheFormerServersBesideAClientThatMissedTheMoves();
        long lostWrite = scene.world.await(table.put(List.of(KEY, 2L))).commitTimestamp();

        scene.cluster.heal();

        awaitListed(lostWrite);
    }

    @Test
    @KnownBug(
            value = "restored servers and a client that has heard nothing since cannot tell moves from an outage",
            failsWith = "Expecting code to raise")
    void aClientThatMissedTheMovesIsNotServed() {
        assertNotServed(restoreTheFormerServersBesideAClientThatMissedTheMoves());
    }

    private Table restoreTheFormerServersBesideAClientThatMissedTheMoves() {
        scene.cluster.add("t5", NodeRole.TABLET);
        scene.runSeconds(5);
        Table table = open(program());
        List<SimulatedNode.Backup> backups =
                members.stream().map(SimulatedNode::backUp).toList();
        List<SimulatedNode> heirs = List.of(spare, scene.cluster.node("t5"), scene.cluster.add("t6", NodeRole.TABLET));
        scene.runSeconds(5);
        cutOffWith(List.of());
        long tabletId = scene.tablet(KEY).getRoute().getTabletId();
        for (int i = 0; i < heirs.size(); i++) {
            scene.world.await(scene.cluster
                    .control()
                    .moveTablet(tabletId, members.get(i).name(), heirs.get(i).name()));
        }
        scene.runSeconds(5);
        scene.network.heal();
        cutOffWith(members);
        members.forEach(SimulatedNode::crash);
        members.forEach(node -> node.restore(backups.get(members.indexOf(node))));
        scene.runSeconds(10);
        return table;
    }

    @Test
    void soAreThoseOfAClientThatWasWronglySaidToHaveStoppedAndHasAQuorumOfServers() {
        Table table = forcePastAClientWithAQuorum();
        long lostWrite = scene.world.await(table.put(List.of(KEY, 2L))).commitTimestamp();

        scene.cluster.heal();

        awaitListed(lostWrite);
    }

    @Test
    @KnownBug(
            value = "a quorum of servers cannot tell a force from an outage of the controllers",
            failsWith = "Expecting code to raise")
    void suchAClientIsNotServed() {
        assertNotServed(forcePastAClientWithAQuorum());
    }

    private Table forcePastAClientWithAQuorum() {
        Table table = open(program());
        cutOffWith(List.of(majority.getFirst(), majority.getLast(), spare));
        scene.runSeconds(4);
        scene.world.await(scene.cluster.control().drainNode(CLIENTS));
        force();
        return table;
    }

    private void awaitListed(long lostWrite) {
        scene.cluster.await(
                "the loss",
                () -> scene.cluster.lostWrites().stream()
                        .anyMatch(loss -> loss.getFrom() < lostWrite && lostWrite <= loss.getTo()));
    }

    @Test
    void aDrainedGatewayWithoutItsLeaseUsesNoTablet() {
        MinitableClient client = unlisted();
        Table table = open(client);

        client.useTabletsOnlyWhile(() -> false);

        assertNotServed(table);
    }

    @Test
    void withoutControllersServersGoOnThroughARestartOfAllAndTheLossOfOne() {
        Table table = open(program());
        scene.cluster.nodes(NodeRole.CONTROLLER).forEach(SimulatedNode::crash);
        scene.cluster.nodes(NodeRole.TABLET).forEach(SimulatedNode::restart);
        scene.runSeconds(10);
        members.getFirst().crash();

        for (int second = 0; second < 20; second++) {
            scene.runSeconds(1);
            write(table);
        }
    }

    /** Leaves them crashed, and gives what starts them from the copies. */
    private Runnable copyTheMembersAndMoveOne() {
        return copyTheMembersAndMoveOneTo(() -> spare);
    }

    private Runnable copyTheMembersAndMoveOneToANewServer() {
        return copyTheMembersAndMoveOneTo(() -> {
            SimulatedNode added = scene.cluster.add("t5", NodeRole.TABLET);
            scene.runSeconds(5);
            return added;
        });
    }

    private Runnable copyTheMembersAndMoveOneTo(Supplier<SimulatedNode> heir) {
        List<SimulatedNode.Backup> backups =
                members.stream().map(SimulatedNode::backUp).toList();
        scene.world.await(scene.cluster
                .control()
                .moveTablet(
                        scene.tablet(KEY).getRoute().getTabletId(),
                        members.getLast().name(),
                        heir.get().name()));

        members.forEach(SimulatedNode::crash);
        return () -> members.forEach(node -> node.restore(backups.get(members.indexOf(node))));
    }

    private void haveAFullListOfOthersAttend(boolean toLeave) {
        var process = scene.cluster.operator().process();
        var controllers = new ControllerChannel(process.loop(), process.rpc(), SimulatedCluster.CONTROLLERS);
        var _ = scene.world.await(Futures.all(LongStream.rangeClosed(1, 4_096)
                .mapToObj(id -> AttendRequest.newBuilder()
                        .setClient(JavaClient.newBuilder().setId(id).setName("other"))
                        .setLeaves(toLeave)
                        .build())
                .map(request -> controllers.call(RoutingMethods.ATTEND, request, Duration.ofMinutes(1)))
                .toList()));
    }

    private MinitableClient program() {
        return MinitableClient.named("loader", far.process(), SimulatedCluster.CONTROLLERS, OPTIONS);
    }

    private MinitableClient unlisted() {
        return MinitableClient.on(far.process(), SimulatedCluster.CONTROLLERS, OPTIONS);
    }

    private Table open(MinitableClient client) {
        Table table = scene.world.await(client.tableAsync(SampleScene.TABLE));
        write(table);
        return table;
    }

    private void write(Table table) {
        assertThat(scene.world.await(table.put(List.of(KEY, 1L))).applied()).isTrue();
    }

    private void assertNotServed(Table table) {
        assertThatThrownBy(() -> write(table)).hasMessageContaining("did not answer in time");
        assertThatThrownBy(() -> scene.world.await(table.get(Key.of(KEY))))
                .hasMessageContaining("did not answer in time");
    }

    private void cutOffWith(List<SimulatedNode> servers) {
        scene.cluster.cutOff(Stream.concat(servers.stream(), Stream.of(far)).toList());
    }

    private void force() {
        scene.force(KEY, false);
    }
}
