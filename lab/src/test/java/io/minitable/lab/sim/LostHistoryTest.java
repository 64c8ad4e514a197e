package io.minitable.lab.sim;

import static io.minitable.lab.sim.SampleScene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.lab.sim.history.Excuses;
import io.minitable.protocol.Delivery;
import io.minitable.protocol.HistoryReport;
import io.minitable.protocol.LostWrites;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.ShardHistoryRecord.Defect;
import io.minitable.protocol.SplitTabletRequest;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.methods.ControlMethods;
import io.minitable.rpc.methods.KeeperMethods;
import io.minitable.rpc.methods.TabletAdminMethods;
import io.minitable.sample.memory.MemoryShardStorage.Aside;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All the nodes of a role come back from copies of their disks, which lack a write that was acknowledged. */
class LostHistoryTest {
    private static final long KEY = 40;

    private final SampleScene scene = new SampleScene(2, Map.of("tablet.change_log_age", "4s"), "100%");
    private final List<SimulatedNode> samples = scene.cluster.nodes(NodeRole.SAMPLE);
    private final Map<SimulatedNode, SimulatedNode.Backup> backups = new LinkedHashMap<>();
    private long lostWrite;

    @Test
    void theSamplesSetTheirRowsAsideAndFollowTheSource() {
        backUp();
        writeWhatWillBeLost();
        long bandId = scene.table().descriptor().getBands(0).getId();

        restore();

        assertReportedAndRebuilt("s1", "s2", "the controllers");
        for (SimulatedNode sample : samples) {
            Aside aside = sample.disks().samples().aside().getFirst();
            List<Long> kept = new ArrayList<>();
            aside.store()
                    .scan(
                            bandId,
                            KeyRange.only(Key.of(KEY)),
                            Long.MAX_VALUE,
                            row -> kept.add(row.getCommitTimestamp()));
            assertThat(kept).containsExactly(lostWrite);
            assertThat(sample.disks().samples().aside())
                    .extracting(Aside::defect)
                    .containsExactly(Defect.LOST_HISTORY);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 20})
    void samplesThatWereDownMeanwhileNoticeItWhateverClosesTheirGap(int secondsDown) {
        backUp();
        writeWhatWillBeLost();
        scene.runSeconds(4);
        samples.forEach(SimulatedNode::crash);

        restore();
        scene.runSeconds(secondsDown);
        scene.cluster.heal();

        assertReportedAndRebuilt("s1", "s2");
    }

    @Test
    void aLossIsToldThoughTheSamplesCrashBeforeTheControllersHear() {
        backUp();
        writeWhatWillBeLost();
        scene.network.hold(packet -> packet.method().equals(KeeperMethods.REPORT_HISTORY));
        restore();
        scene.runUntil(() -> !samples.getFirst().disks().samples().aside().isEmpty());
        samples.forEach(SimulatedNode::restart);
        scene.stopHolding();

        assertReportedAndRebuilt("s1");
    }

    @Test
    void aLateMessageOfTheLostHistoryDoesNotBringItBack() {
        backUp();
        // The other tablet loses a write too.
        var _ = scene.put(1);
        writeWhatWillBeLost();
        scene.network.hold(packet -> !packet.isAnswer() && packet.message() instanceof Delivery);
        scene.runSeconds(2);
        scene.stopHolding();
        restore();
        awaitReport("s1", "s2");
        scene.runSeconds(5);
        long lostHistories = scene.count("sample.lost.histories");
        List<Aside> setAside = allAside();
        assertThat(scene.network.heldCount()).isPositive();

        scene.network.release();
        scene.runSeconds(2);

        assertThat(allAside()).isEqualTo(setAside);
        assertThat(scene.count("sample.lost.histories"))
                .isEqualTo(lostHistories)
                .isEqualTo(4);
        assertReportedAndRebuilt("s1", "s2");
    }

    @Test
    void aChildOfASplitThatHasMovedIsFoundOut() {
        scene.split(KEY);
        scene.moveOffLeader(KEY);
        scene.cluster.await("whole tablets", () -> Simulation.isWhole(scene.cluster));
        backUp();
        writeWhatWillBeLost();

        restore();

        assertReportedAndRebuilt("s1", "s2", "the controllers");
    }

    @Test
    void aSplitThatIsUndoneIsFoundOutAndTheParentIsForcedWithAllItsRows() {
        backUp();
        scene.split(KEY);
        writeWhatWillBeLost();

        restore();

        awaitReport("s1", "s2", "the controllers");
        scene.cluster.await(
                "the parent's state", () -> scene.tablet(KEY - 1).getDetail().contains("gone back in time"));
        assertThatThrownBy(() -> scene.force(KEY, true)).hasMessageContaining("before their split");
        scene.force(KEY - 1, false);
        assertEveryKeyHasARow();
    }

    @Test
    void aClientKeepsApartItsRequestsToTwoTabletsThatAForceHasJoined() {
        backUp();
        scene.split(KEY);
        writeWhatWillBeLost();
        restore();
        scene.cluster.await(
                "the parent's state", () -> scene.tablet(KEY - 1).getDetail().contains("gone back in time"));
        scene.force(KEY - 1, false);
        scene.put(KEY);
        scene.put(KEY - 1);

        scene.network.hold(packet -> packet.message() instanceof WriteRequest write
                && Key.from(write.getMutations(0).getKey()).equals(Key.of(KEY)));
        CompletableFuture<Long> slow = scene.write(Mutation.Kind.PUT, KEY);
        scene.runSeconds(2);
        long other = scene.put(KEY - 1);
        scene.network.release();

        assertThat(scene.world.await(slow)).isGreaterThan(other);
    }

    @Test
    void theChildOfATabletThatSplitAfterItWentBackIsNamedAsSoonAsItsParentIsForced() {
        backUp();
        scene.runSeconds(20);
        scene.split(KEY + 10);
        scene.moveOffLeader(KEY);
        long parentId = scene.tablet(KEY).getRoute().getTabletId();
        restore();
        // The controllers would send this only to a leader that they still take for a member.
        SplitTabletRequest split = SplitTabletRequest.newBuilder()
                .setTabletId(parentId)
                .setChildId(parentId + 1)
                .setKey(Key.of(KEY).toByteString())
                .build();
        scene.world.await(scene.cluster
                .operator()
                .process()
                .rpc()
                .call(scene.leader(KEY).name(), TabletAdminMethods.SPLIT, split, Duration.ofSeconds(5)));
        scene.runSeconds(30);

        scene.force(KEY - 1, false);
        scene.runSeconds(1);

        assertThat(scene.tablet(KEY).getRoute().getKeys().getStart())
                .isEqualTo(Key.of(KEY).toByteString());
        scene.runSeconds(4);
        assertThat(scene.tablet(KEY).getDetail()).contains("gone back in time");
    }

    @Test
    void aClientThatHeardOfATableAsForgottenFollowsItOnceItIsRecovered() {
        backUp(NodeRole.CONTROLLER);
        scene.workload.createTable("later", 1, 1);
        Catalog.Table later = scene.cluster.catalog().requireTable("later");
        scene.runSeconds(2);
        restore();
        scene.runSeconds(10);
        Table table = MinitableClient.on(
                        scene.cluster.operator().process(), SimulatedCluster.CONTROLLERS, ClientOptions.DEFAULTS)
                .table(later);
        assertThatThrownBy(() -> scene.world.await(table.get(Key.of(KEY)))).hasMessageContaining("dropped");

        scene.world.await(scene.cluster.control().recoverTable(later.id(), "later"));
        scene.runSeconds(2);
        assertThat(scene.world.await(table.get(Key.of(KEY)))).isEmpty();
        scene.world.await(scene.cluster.control().splitTablet("later", Key.of(KEY)));

        assertThat(scene.world.await(table.get(Key.of(KEY)))).isEmpty();
    }

    @Test
    void aMoveThatIsUndoneCostsNoReplica() {
        backUp();
        List<String> members = SampleScene.names(scene.tablet(KEY).getRoute().getReplicasList());
        scene.moveOffLeader(KEY);
        writeWhatWillBeLost();

        restore();

        scene.cluster.await(
                "the tablet's state", () -> scene.tablet(KEY).getDetail().contains("gone back in time"));
        scene.runSeconds(5);
        long tableId = scene.table().id();
        assertThat(members)
                .allSatisfy(name -> assertThat(scene.cluster
                                .node(name)
                                .tabletServer()
                                .tablets()
                                .find(tableId, Key.of(KEY)))
                        .isNotNull());
        scene.force(KEY, false);
        assertEveryKeyHasARow();
    }

    @Test
    void aClientFindsATabletAgainAfterItsSplitWasUndoneEverywhere() {
        backUp(NodeRole.TABLET, NodeRole.CONTROLLER);
        scene.split(KEY);
        writeWhatWillBeLost();

        restore();

        assertThat(scene.put(KEY)).isGreaterThan(lostWrite);
        assertReportedAndRebuilt("s1", "s2");
    }

    @Test
    void controllersThatWentBackGiveOutNoWatermarkAheadOfTheirClock() {
        backUp(NodeRole.CONTROLLER);
        for (int restart = 0; restart < 5; restart++) {
            backups.keySet().forEach(SimulatedNode::restart);
            scene.cluster.awaitHealthy();
            scene.put(KEY);
            scene.workload.awaitFresh(TABLE);
        }
        long ahead = scene.watermark();
        scene.cluster.nodes(NodeRole.TABLET).forEach(SimulatedNode::pause);
        scene.network.hold(packet -> packet.method().equals(ControlMethods.HEARTBEAT)
                && !SimulatedCluster.CONTROLLERS.contains(packet.from()));

        restore();
        scene.runSeconds(4);

        assertThat(scene.status().getWatermark().getWatermark()).isLessThan(ahead);
        assertThatThrownBy(scene::watermark)
                .matches(failure -> MinitableException.from(failure).is(SqlState.UNAVAILABLE));
    }

    @Test
    void controllersThatRestartedNoticeItInATableWithoutSamples() {
        scene.world.await(scene.cluster.control().dropSample(TABLE, Rate.WHOLE));
        backUp();
        writeWhatWillBeLost();
        scene.cluster.nodes().forEach(SimulatedNode::crash);

        restore();
        scene.cluster.heal();

        awaitReport("the controllers");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOnlySampleThatRemembersSpeaksUpThoughTheOldCatalogGivesItNoShard(boolean downMeanwhile) {
        scene.world.await(scene.cluster.control().drainNode("s2"));
        backUp(NodeRole.TABLET, NodeRole.CONTROLLER);
        backups.put(samples.getFirst(), samples.getFirst().backUp());
        scene.world.await(scene.cluster.control().undrainNode("s2"));
        scene.runSeconds(5);
        writeWhatWillBeLost();
        if (downMeanwhile) {
            samples.getLast().crash();
        }

        restore();
        scene.runSeconds(20);
        scene.cluster.heal();

        assertReportedAndRebuilt("s2");
        assertThat(samples.getLast().disks().samples().aside())
                .extracting(Aside::defect)
                .containsExactly(Defect.LOST_HISTORY);
    }

    @Test
    void aSampleServerIsNotDrainedBeforeItsFormerShardHasBeenJudged() {
        scene.world.await(scene.cluster.control().drainNode("s2"));
        backUp(NodeRole.TABLET, NodeRole.CONTROLLER);
        backups.put(samples.getFirst(), samples.getFirst().backUp());
        scene.world.await(scene.cluster.control().undrainNode("s2"));
        scene.runSeconds(5);
        writeWhatWillBeLost();
        samples.getLast().crash();
        restore();
        scene.runSeconds(20);
        scene.network.hold(packet ->
                packet.message() instanceof HistoryReport && packet.from().equals("s2"));
        samples.getLast().revive();
        scene.runSeconds(3);

        CompletableFuture<String> drain = scene.cluster.control().drainNode("s2");
        scene.runSeconds(5);
        assertThat(drain).isNotDone();
        scene.network.release();
        scene.runUntil(drain::isDone);

        assertThat(samples.getLast().disks().samples().aside()).isNotEmpty();
    }

    @Test
    void aSampleThatTheOldCatalogDoesNotKnowSpeaksUp() {
        scene.world.await(scene.cluster.control().dropSample(TABLE, Rate.WHOLE));
        backUp(NodeRole.TABLET, NodeRole.CONTROLLER);
        scene.createSample("100%");
        writeWhatWillBeLost();

        restore();

        awaitReport("s1", "s2");
        scene.cluster.await("both stores to be set aside", () -> allAside().size() == 2);
    }

    @Test
    void aSampleThatHasMissedAForceStillSpeaksUpForTheOtherTablets() {
        backUp(NodeRole.TABLET, NodeRole.CONTROLLER);
        writeWhatWillBeLost();
        samples.forEach(SimulatedNode::crash);
        restore();
        scene.runSeconds(10);
        List<SimulatedNode> away = scene.replicas(0).subList(0, 2);
        away.forEach(SimulatedNode::crash);
        scene.force(0, false);
        away.forEach(SimulatedNode::revive);

        scene.cluster.heal();

        awaitReport("s1", "s2");
    }

    @Test
    void theOnlyTabletReplicaThatRemembersSpeaksUpAndKeepsItsRows() {
        scene.world.await(scene.cluster.control().dropSample(TABLE, Rate.WHOLE));
        backUp(NodeRole.TABLET, NodeRole.CONTROLLER);
        SimulatedNode newcomer = scene.outsider(KEY);
        backups.remove(newcomer);
        scene.moveOffLeader(KEY);
        lostWrite = scene.put(KEY);
        scene.runSeconds(2);
        newcomer.stop();

        restore();
        scene.runSeconds(2);
        newcomer.revive();

        awaitReport(newcomer.name());
        scene.cluster.await(
                "a file of its rows", () -> !newcomer.disks().keptRows().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplicaOfALostHistoryThatIsReplacedIsReportedEvenAfterARestart(boolean restarts) {
        scene.world.await(scene.cluster.control().dropSample(TABLE, Rate.WHOLE));
        backUp(NodeRole.TABLET, NodeRole.CONTROLLER);
        SimulatedNode survivor =
                scene.cluster.node(scene.tablet(KEY).getRoute().getReplicas(0).getName());
        scene.runSeconds(1);
        lostWrite = scene.put(KEY);
        scene.runSeconds(1);
        survivor.stop();
        SimulatedNode.Backup later = survivor.backUp();
        restore();
        scene.cluster.await("whole tablets", () -> Simulation.isWhole(scene.cluster));
        String spare = scene.outsider(KEY).name();
        scene.runSeconds(10);
        scene.world.await(
                scene.cluster.control().moveTablet(scene.tablet(KEY).getRoute().getTabletId(), survivor.name(), spare));
        scene.network.hold(packet ->
                packet.message() instanceof HistoryReport && packet.from().equals(survivor.name()));

        survivor.restore(later);
        scene.runSeconds(2);
        assertThat(survivor.tabletServer().tablets().find(scene.table().id(), Key.of(KEY)))
                .isNull();
        if (restarts) {
            survivor.restart();
        }
        scene.stopHolding();

        awaitReport(survivor.name());
        if (!restarts) {
            scene.cluster.await(
                    "a file of its rows", () -> !survivor.disks().keptRows().isEmpty());
        }
    }

    @Test
    void aLoneReplicaOfAForgottenSplitsChildIsSetAside() {
        backUp(NodeRole.TABLET, NodeRole.CONTROLLER);
        SimulatedNode newcomer = scene.outsider(KEY);
        backups.remove(newcomer);
        scene.split(KEY);
        scene.moveOffLeader(KEY);
        writeWhatWillBeLost();

        restore();

        scene.cluster.await(
                "the replica to go",
                () -> newcomer.tabletServer().tablets().find(scene.table().id(), Key.of(KEY)) == null);
        scene.cluster.awaitHealthy();
        assertThat(newcomer.disks().keptRows()).isNotEmpty();
    }

    @Test
    void aForgottenTableThatHasLostItsMajorityLeavesItsLastServerHealthy() {
        backUp(NodeRole.CONTROLLER);
        scene.workload.createTable("later", 1, 1);
        List<SimulatedNode> holders = scene.cluster.tablets().stream()
                .filter(tablet -> tablet.getTableName().equals("later"))
                .flatMap(tablet -> SampleScene.names(tablet.getRoute().getReplicasList()).stream())
                .map(scene.cluster::node)
                .toList();
        restore();

        for (SimulatedNode lost : holders.subList(0, 2)) {
            lost.wipe();
            scene.runSeconds(10);
        }

        scene.cluster.awaitHealthy();
    }

    @Test
    void controllersThatForgetAForceReportNoLossWhenTheOldReplicasReachThemFirst() {
        List<SimulatedNode> members = scene.replicas(KEY);
        List<SimulatedNode> away = members.subList(0, 2);
        backUp(NodeRole.CONTROLLER);
        away.forEach(SimulatedNode::stop);
        scene.force(KEY, false);
        scene.put(KEY);
        List<SimulatedNode> aware = scene.cluster.nodes().stream()
                .filter(node -> !away.contains(node) && node.role() != NodeRole.CONTROLLER)
                .toList();
        aware.forEach(SimulatedNode::pause);
        scene.network.isolate("operator");

        restore();
        away.forEach(SimulatedNode::revive);
        scene.runSeconds(15);
        scene.cluster.heal();

        scene.cluster.await("whole tablets", () -> Simulation.isWhole(scene.cluster));
        scene.runSeconds(10);
        assertThat(scene.cluster.lostWrites()).isEmpty();
    }

    @Test
    void aTabletThatHasGoneBackIsNeverListedAsReady() {
        backUp();
        scene.split(KEY);
        scene.runSeconds(2);

        restore();

        scene.leader(KEY);
        scene.runSeconds(1);
        scene.cluster.await("the tablet's state", () -> {
            assertThat(scene.tablet(KEY - 1).getState()).isNotEqualTo("ready");
            return scene.tablet(KEY - 1).getDetail().contains("gone back in time");
        });
    }

    @Test
    void electionsSplitsMovesAndOneOldDiskRaiseNoAlarm() {
        scene.churn();
        SimulatedNode forgetful = scene.leader(KEY);
        SimulatedNode.Backup backup = forgetful.backUp();
        scene.split(KEY);
        scene.moveOffLeader(0);
        forgetful.restore(backup);
        scene.cluster.awaitHealthy();
        scene.cluster.nodes().forEach(SimulatedNode::restart);
        scene.finish();

        assertThat(scene.cluster.lostWrites()).isEmpty();
        assertThat(samples)
                .allSatisfy(
                        sample -> assertThat(sample.disks().samples().aside()).isEmpty());
    }

    private List<Aside> allAside() {
        return samples.stream()
                .flatMap(sample -> sample.disks().samples().aside().stream())
                .toList();
    }

    private void backUp() {
        backUp(NodeRole.TABLET);
    }

    private void backUp(NodeRole... roles) {
        scene.runSeconds(1);
        for (NodeRole role : roles) {
            scene.cluster.nodes(role).forEach(node -> backups.put(node, node.backUp()));
        }
    }

    private void assertEveryKeyHasARow() {
        scene.cluster.await("whole tablets", () -> Simulation.isWhole(scene.cluster));
        scene.workload.startOver();
        long tableId = scene.table().id();
        scene.workload.check(new Excuses());
        assertThat(Workload.keys())
                .allSatisfy(key -> assertThat(
                                scene.workload.history().key(tableId, key).latestTimestamp())
                        .isPositive());
        scene.finish();
    }

    private void writeWhatWillBeLost() {
        scene.runSeconds(1);
        lostWrite = scene.put(KEY);
        scene.workload.awaitFresh(TABLE);
        scene.runSeconds(2);
    }

    private void restore() {
        backups.keySet().forEach(SimulatedNode::crash);
        backups.forEach(SimulatedNode::restore);
    }

    private void awaitReport(String... witnesses) {
        for (String witness : witnesses) {
            scene.cluster.await(
                    "a report by " + witness,
                    () -> scene.cluster.lostWrites().stream()
                            .filter(this::coversTheLostWrite)
                            .flatMap(loss -> loss.getNotesList().stream())
                            .anyMatch(note -> note.startsWith(witness)));
        }
    }

    private boolean coversTheLostWrite(LostWrites loss) {
        return loss.getTableName().equals(TABLE)
                && Messages.range(loss.getKeys()).contains(Key.of(KEY))
                && loss.getFrom() < lostWrite
                && lostWrite <= loss.getTo();
    }

    private void assertReportedAndRebuilt(String... witnesses) {
        awaitReport(witnesses);
        scene.workload.startOver();
        scene.finish();
    }
}
