package io.minitable.lab.sim;

import static io.minitable.lab.sim.SampleScene.TABLE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.minitable.core.Key;
import io.minitable.core.Micros;
import io.minitable.protocol.Delivery;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.NodeRole;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Method;
import io.minitable.rpc.methods.ControlMethods;
import io.minitable.rpc.methods.TabletAdminMethods;
import io.minitable.simulation.VirtualNetwork.Packet;
import io.minitable.tablet.api.LocalTablet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table of two tablets, which meet at {@link #MIDDLE}, have different leaders, and merge while things go wrong. */
class MergesTest {
    private static final long MIDDLE = Workload.KEYS / 2;

    private final SampleScene scene = new SampleScene(2, Map.of("sample.retention", "30s"), "100%");
    private final SimulatedNode sample = scene.cluster.node("s1");
    private final long tableId = scene.table().id();
    private final List<Packet> seen = new ArrayList<>();

    @BeforeEach
    void partTheLeaders() {
        while (scene.leader(0).equals(scene.leader(MIDDLE))) {
            scene.moveOffLeader(MIDDLE);
        }
        awaitWhole();
        scene.network.observe(packet -> {
            if (packet.method().name().startsWith("tablet_admin.")) {
                seen.add(packet);
            }
        });
    }

    @Test
    void aMergeUnderLoadCostsTheSamplesNoSnapshotAndLeavesNoReplicaBehind() {
        long rightId = scene.tablet(MIDDLE).getRoute().getTabletId();
        long snapshotRows = scene.count("sample.snapshot.rows");
        scene.churn();
        scene.runSeconds(1);

        scene.merge(MIDDLE);

        finish(1);
        assertThat(scene.count("sample.snapshot.rows")).isEqualTo(snapshotRows);
        assertThat(scene.cluster.nodes(NodeRole.TABLET))
                .map(node -> node.tabletServer().tablets().find(tableId, Key.of(MIDDLE)))
                .filteredOn(Objects::nonNull)
                .hasSize(3)
                .noneMatch(replica -> replica.id() == rightId);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 6})
    void aNewLeaderWhoseClockIsBehindWritesAboveAllThatTheRightHalfHadPromised(int millisAfterTheFetch) {
        String punctual = scene.leader(MIDDLE).name();
        SimulatedNode leftLeader = scene.leader(0);
        scene.network.hold(packet -> packet.isAnswer()
                && packet.method().equals(ControlMethods.HEARTBEAT)
                && packet.to().startsWith("t")
                && !packet.to().equals(punctual));
        scene.runSeconds(8);
        long promised = scene.put(MIDDLE);
        assertThat(local(leftLeader, 0).last()).isLessThan(promised - Micros.PER_SECOND);

        startMerge();
        awaitAnswer(TabletAdminMethods.FETCH_FROZEN);
        scene.world.runFor(Duration.ofMillis(millisAfterTheFetch));
        leftLeader.restart();
        scene.cluster.await("one tablet", () -> scene.cluster.tablets().size() == 1);

        assertThat(local(scene.leader(MIDDLE), MIDDLE).last()).isGreaterThanOrEqualTo(promised);
        scene.churn();
        scene.runSeconds(2);
        finish(1);
    }

    @Test
    void halvesWithDifferentFrontiersMergeAndSplitAndThenTheirOldMessagesArrive() {
        scene.network.rememberRequests(200);
        scene.put(MIDDLE + 1);
        scene.runSeconds(1);
        String rightLeader = scene.leader(MIDDLE).name();
        scene.network.hold(packet -> packet.from().equals(rightLeader) && packet.message() instanceof Delivery);
        scene.put(MIDDLE + 1);
        scene.runSeconds(2);
        scene.delete(MIDDLE + 1);
        scene.put(MIDDLE + 2);
        scene.put(1);
        assertThat(scene.ageMillis()).isGreaterThan(1_500);

        scene.merge(MIDDLE);
        scene.split(MIDDLE + 2);
        scene.split(MIDDLE);
        scene.delete(MIDDLE + 2);
        scene.stopHolding();
        scene.workload.awaitFresh(TABLE);
        scene.network.release();
        scene.network.repeatOldRequests();
        scene.runSeconds(5);

        scene.finish();
        assertThat(scene.cluster.lostWrites()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, MIDDLE})
    void aSampleThatHadLostOnlyOneHalfsStreamIsCaughtUpFromTheMergedChangeLog(long cutHalf) {
        long snapshotRows = scene.count("sample.snapshot.rows");
        scene.network.cut(scene.leader(cutHalf).name(), sample.name());
        scene.network.hold(packet -> packet.to().equals(sample.name())
                && scene.deliveries.carries(
                        packet, segment -> Messages.range(segment.getKeys()).contains(Key.of(cutHalf))));
        long first = scene.put(cutHalf);
        scene.runSeconds(4);
        scene.delete(cutHalf + 1);

        scene.merge(MIDDLE);
        scene.stopHolding();
        scene.network.heal();
        scene.runSeconds(3);

        assertThat(scene.isReadable("100%", first)).isTrue();
        assertThat(scene.count("sample.snapshot.rows")).isEqualTo(snapshotRows);
        finish(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 4, 6, 8, 10, 13, 16, 20, 25, 30, 50})
    void aPowerCutAtAnyStepLosesNothingAndBlocksNothing(int millisAfterTheFirstStep) {
        scene.churn();
        startMerge();
        awaitAnswer(TabletAdminMethods.INSPECT);
        scene.world.runFor(Duration.ofMillis(millisAfterTheFirstStep));

        scene.cluster.nodes().forEach(SimulatedNode::crash);
        scene.cluster.heal();

        scene.cluster.await("one tablet", () -> scene.cluster.tablets().size() == 1);
        finish(1);
    }

    @Test
    void aFrozenTabletIsAbsorbedByWhicheverTabletHasComeToEndWhereItStarts() {
        freezeOnly();

        scene.split(MIDDLE - 5);
        scene.stopHolding();

        scene.put(MIDDLE);
        scene.network.release();
        finish(2);
        assertThat(scene.tablet(MIDDLE).getRoute().getKeys().getStart())
                .isEqualTo(Key.of(MIDDLE - 5).toByteString());
    }

    @Test
    void aFrozenTabletThatIsForcedStaysFrozenSoALateMergeLosesNoWrite() {
        freezeOnly();
        List<SimulatedNode> away = scene.replicas(MIDDLE).subList(0, 2);
        away.forEach(SimulatedNode::crash);

        scene.force(MIDDLE, false);
        CompletableFuture<Long> write = scene.write(Mutation.Kind.PUT, MIDDLE);
        scene.runSeconds(1);

        assertThat(write).isNotDone();
        scene.cluster.heal();
        scene.world.await(write);
        finish(1);
    }

    @Test
    void aForceFromAReplicaThatMissedTheMergeTakesTheOtherKeysFromTheAbsorbedTablet() {
        List<SimulatedNode> left = scene.replicas(0);
        freezeOnly();
        SimulatedNode behind = left.stream()
                .filter(node ->
                        !node.equals(scene.leader(0)) && scene.replicas(MIDDLE).contains(node))
                .findFirst()
                .orElseThrow();
        behind.stop();
        scene.stopHolding();
        scene.cluster.await("one tablet", () -> scene.cluster.tablets().size() == 1);
        left.stream().filter(node -> !node.equals(behind)).forEach(SimulatedNode::crash);
        behind.revive();
        scene.runSeconds(2);

        scene.force(0, false);

        scene.cluster.heal();
        awaitWhole();
        scene.finish();
    }

    @Test
    void tabletServersThatGoBackToBeforeAMergeGetAllTheirRowsBackWithOneForce() {
        scene.split(MIDDLE + 10);
        awaitWhole();
        Map<SimulatedNode, SimulatedNode.Backup> backups = backUp(NodeRole.TABLET);
        scene.merge(MIDDLE);
        scene.merge(MIDDLE + 10);
        scene.runSeconds(3);
        restore(backups);
        scene.cluster.await("its state", () -> scene.tablet(0).getDetail().contains("gone back in time"));

        scene.force(0, false);

        awaitWhole();
        assertThat(scene.cluster.tablets()).hasSize(3);
        scene.finish();
    }

    @ParameterizedTest
    @ValueSource(longs = {MIDDLE - 5, MIDDLE + 5})
    void aChildWhoseRowsAreInReplicasFromBeforeAMergeCannotBeForcedEmpty(long splitKey) {
        Map<SimulatedNode, SimulatedNode.Backup> backups = backUp(NodeRole.TABLET);
        scene.merge(MIDDLE);
        scene.split(splitKey);
        scene.runSeconds(3);
        restore(backups);
        scene.cluster.await("its state", () -> scene.tablet(0).getDetail().contains("gone back in time"));
        String call = "force_tablet(" + scene.tablet(0).getRoute().getTabletId() + ", accept_data_loss => true)";

        assertThatThrownBy(() -> scene.force(splitKey, true)).hasMessageContaining("before their split");
        assertThat(scene.tablet(splitKey).getDetail()).endsWith(call);
        scene.force(0, false);

        awaitWhole();
        assertThat(scene.cluster.tablets()).hasSize(2);
        scene.finish();
    }

    @Test
    void keysOfAChildThatIsGivenUpAreListedIfNoReplicaHasThem() {
        SimulatedNode survivor = scene.replicas(0).stream()
                .filter(node -> !scene.replicas(MIDDLE).contains(node))
                .findFirst()
                .orElseThrow();
        List<SimulatedNode> left = scene.replicas(0);
        Map<SimulatedNode, SimulatedNode.Backup> backups = backUp(NodeRole.TABLET);
        scene.merge(MIDDLE);
        scene.split(MIDDLE - 5);
        scene.runSeconds(3);
        left.forEach(SimulatedNode::wipe);
        survivor.restore(requireNonNull(backups.get(survivor)));
        scene.runSeconds(5);
        assertThatThrownBy(() -> scene.force(MIDDLE, true)).hasMessageContaining("before their split");

        scene.force(0, false);

        assertThat(scene.tablet(MIDDLE).getDetail()).contains("accept_empty");
        scene.force(MIDDLE, true);
        awaitWhole();
        scene.workload.startOver();
        scene.finish();
    }

    @Test
    void keysWhoseAbsorbedTabletIsGoneWaitForAForceThatAcceptsThat() {
        List<SimulatedNode> left = scene.replicas(0);
        Map<SimulatedNode, SimulatedNode.Backup> backups = backUp(NodeRole.TABLET);
        SimulatedNode survivor = left.stream()
                .filter(node -> !scene.replicas(MIDDLE).contains(node))
                .findFirst()
                .orElseThrow();
        scene.merge(MIDDLE);
        scene.runSeconds(3);
        left.forEach(SimulatedNode::wipe);
        survivor.restore(requireNonNull(backups.get(survivor)));
        scene.runSeconds(5);

        scene.force(0, false);

        assertThat(scene.tablet(MIDDLE).getDetail()).contains("accept_empty");
        assertThatThrownBy(() -> scene.force(MIDDLE, false)).hasMessageContaining("no server that is up");
        scene.force(MIDDLE, true);
        awaitWhole();
        scene.workload.startOver();
        scene.finish();
    }

    @Test
    void controllersThatForgetAMergeAndASplitAtTheSameKeyLearnThemAgain() {
        Map<SimulatedNode, SimulatedNode.Backup> backups = backUp(NodeRole.CONTROLLER);
        scene.merge(MIDDLE);
        scene.split(MIDDLE);
        scene.put(MIDDLE);
        long childId = scene.tablet(MIDDLE).getRoute().getTabletId();

        restore(backups);

        scene.cluster.await(
                "the child",
                () -> scene.cluster.tablets().stream()
                        .anyMatch(tablet -> tablet.getRoute().getTabletId() == childId));
        scene.workload.startOver();
        finish(2);
    }

    @Test
    void aReplicaThatSleptThroughAMergeAndTheNextSplitCatchesUp() {
        SimulatedNode sleeper = scene.replicas(0).stream()
                .filter(node -> scene.replicas(MIDDLE).contains(node) && !node.equals(scene.leader(0)))
                .findFirst()
                .orElseThrow();
        freezeOnly();
        sleeper.stop();
        scene.stopHolding();
        scene.cluster.await("one tablet", () -> scene.cluster.tablets().size() == 1);
        scene.split(MIDDLE + 1);
        scene.put(MIDDLE + 1);

        sleeper.revive();

        finish(2);
    }

    @Test
    void aMergeAndASplitThatAreAskedForAtOnceBothEnd() {
        scene.network.hold(packet -> packet.method().equals(TabletAdminMethods.ABSORB));
        CompletableFuture<String> merge = scene.cluster.control().mergeTablet(tableId, Key.of(MIDDLE));
        scene.runSeconds(1);
        CompletableFuture<String> split = scene.cluster.control().splitTablet(TABLE, Key.of(MIDDLE));
        scene.stopHolding();

        scene.runUntil(() -> merge.isDone() && split.isDone());

        assertThat(scene.count("control.decisions merge_operator")).isOne();
        finish(2);
    }

    @Test
    void keysThatASurvivorSplitOffAfterItWasChosenAreListedSoThatTheyCanBeForced() {
        SimulatedNode survivor = scene.replicas(MIDDLE).stream()
                .filter(node -> !node.equals(scene.leader(MIDDLE)))
                .findFirst()
                .orElseThrow();
        List<SimulatedNode> away = scene.replicas(MIDDLE).stream()
                .filter(node -> !node.equals(survivor))
                .toList();
        scene.network.isolate(survivor.name());
        scene.network.hold(packet -> packet.method().equals(TabletAdminMethods.REPORT)
                || packet.method().equals(TabletAdminMethods.ABANDON)
                || (packet.method().equals(TabletAdminMethods.SPLIT) && packet.isAnswer()));
        CompletableFuture<String> split = scene.cluster.control().splitTablet(TABLE, Key.of(MIDDLE + 5));
        scene.runUntil(() -> local(away.getFirst(), MIDDLE + 5).range().start().equals(Key.of(MIDDLE + 5)));
        split.cancel(false);
        away.forEach(SimulatedNode::crash);
        scene.network.heal();
        scene.network.hold(packet -> packet.method().equals(TabletAdminMethods.ABANDON));
        scene.runSeconds(5);
        var _ = scene.cluster
                .control()
                .forceTablet(scene.tablet(MIDDLE).getRoute().getTabletId(), false);
        scene.cluster.await("the force", () -> scene.tablet(MIDDLE).getState().equals("starting"));
        away.forEach(SimulatedNode::revive);
        scene.runSeconds(10);
        scene.stopHolding();
        scene.runSeconds(5);

        scene.force(MIDDLE, false);

        assertThat(scene.tablet(MIDDLE + 5).getDetail()).contains("accept_empty");
        scene.force(MIDDLE + 5, true);
        awaitWhole();
    }

    @Test
    void theFirstTabletHasNothingToMergeInto() {
        assertThatThrownBy(() -> scene.merge(0)).hasMessageContaining("first tablet");
    }

    private void startMerge() {
        seen.clear();
        var _ = scene.cluster.control().mergeTablet(tableId, Key.of(MIDDLE));
    }

    private void awaitAnswer(Method<?, ?> method) {
        scene.runUntil(() -> seen.stream()
                .anyMatch(packet -> packet.isAnswer() && packet.method().equals(method)));
    }

    private void freezeOnly() {
        scene.network.hold(packet -> packet.method().equals(TabletAdminMethods.ABSORB));
        startMerge();
        scene.cluster.await("the freeze", () -> scene.tablet(MIDDLE).getState().equals("merging"));
    }

    private LocalTablet local(SimulatedNode node, long key) {
        return requireNonNull(node.tabletServer().tablets().find(tableId, Key.of(key)));
    }

    private Map<SimulatedNode, SimulatedNode.Backup> backUp(NodeRole role) {
        scene.runSeconds(1);
        return Maps.toMap(scene.cluster.nodes(role), SimulatedNode::backUp);
    }

    private static void restore(Map<SimulatedNode, SimulatedNode.Backup> backups) {
        backups.keySet().forEach(SimulatedNode::crash);
        backups.forEach(SimulatedNode::restore);
    }

    private void awaitWhole() {
        scene.cluster.await("whole tablets", () -> Simulation.staysWhole(scene.cluster));
    }

    private void finish(int tablets) {
        scene.cluster.heal();
        awaitWhole();
        scene.finish();
        assertThat(scene.cluster.tablets()).hasSize(tablets);
        assertThat(scene.cluster.lostWrites()).isEmpty();
    }
}
