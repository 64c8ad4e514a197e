package io.minitable.lab.sim;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.client.WriteResult;
import io.minitable.control.ControlClient;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.FenceIds;
import io.minitable.protocol.FenceTabletRequest;
import io.minitable.protocol.GroupBatch;
import io.minitable.protocol.InspectReplicaRequest;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.TabletListing;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.simulation.VirtualNetwork.Packet;
import io.minitable.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import picocli.CommandLine.Command;

/** A command that erases rows or cells never erases a write that was acknowledged after its caller had been answered. */
class TableFencesTest {
    private static final long FIRST_KEY = 0;
    private static final long LAST_KEY = Workload.KEYS - 1;

    private final SampleScene scene =
            new SampleScene(3, Map.of("controller.repair_after", "5min", "tablet.tick", "1s"), "100%");
    private final Catalog.Table before = scene.table();
    private final List<SimulatedNode> controllers = scene.cluster.nodes(NodeRole.CONTROLLER);
    private final SimulatedNode gateway = scene.cluster.node("g1");
    private final ControlClient control = new ControlClient(gateway.process(), gateway.agent());
    private final Table table = MinitableClient.on(
                    scene.cluster.operator().process(),
                    SimulatedCluster.CONTROLLERS,
                    ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(8)))
            .table(before);

    enum Command {
        TRUNCATE,
        DROP_TABLE,
        DROP_COLUMN
    }

    @BeforeEach
    void learnTheRoutes() {
        assertTakesWrites(FIRST_KEY, LAST_KEY);
    }

    @ParameterizedTest
    @EnumSource
    void noWriteIsAcknowledgedWhileTheCommandLiesInTheLog(Command command) {
        leaveInTheLog(command);

        assertRefusesWrites(FIRST_KEY, LAST_KEY);

        scene.network.release();
        controllers.forEach(SimulatedNode::revive);
        scene.runSeconds(10);
        assertFails(
                put(FIRST_KEY), command == Command.DROP_COLUMN ? SqlState.UNDEFINED_COLUMN : SqlState.UNDEFINED_TABLE);
    }

    @Test
    void theFenceOutlivesARestartOfEveryTabletServer() {
        leaveInTheLog(Command.TRUNCATE);

        scene.cluster.nodes(NodeRole.TABLET).forEach(SimulatedNode::restart);
        scene.runSeconds(5);

        assertRefusesWrites(FIRST_KEY, LAST_KEY);
    }

    @Test
    void theOtherColumnsTakeWritesOnceOneIsDropped() {
        scene.world.await(give(Command.DROP_COLUMN));

        assertThat(scene.world.await(table.delete(Key.of(FIRST_KEY))).applied()).isTrue();
    }

    @Test
    void aCommandThatIsLostWithItsLeaderLeavesNoFence() {
        SimulatedNode leader = leaveInTheLog(Command.TRUNCATE);

        leader.crash();
        scene.network.loseHeld();
        controllers.stream().filter(node -> node != leader).forEach(SimulatedNode::revive);
        scene.runSeconds(10);

        assertTakesWrites(FIRST_KEY, LAST_KEY);
        assertThat(scene.table().id()).isEqualTo(before.id());
    }

    @Test
    void aGatewayThatDiesBetweenTheStepsLeavesNoFence() {
        var _ = fenceAllBut(LAST_KEY);
        assertRefusesWrites(FIRST_KEY);

        gateway.crash();

        assertTakesWrites(FIRST_KEY, LAST_KEY);
    }

    @Test
    void aFenceThatArrivesAfterItsCommandWasGivenUpIsLiftedToo() {
        fenceAllBut(LAST_KEY).cancel(false);
        assertTakesWrites(FIRST_KEY);

        scene.network.release();
        scene.world.runFor(Duration.ofMillis(50));

        assertTakesWrites(LAST_KEY);
    }

    /** The halves of a fenced tablet are fenced, as is a tablet that has absorbed one, and so are its new replicas. */
    @Test
    void theFenceFollowsTheKeysThroughSplitsMergesAndMoves() {
        long middleKey = Workload.KEYS / 2;
        Predicate<Packet> answers = packet -> packet.message() instanceof FenceIds;
        Predicate<Packet> leftmost = fenceOf(FIRST_KEY);
        scene.network.hold(answers.or(leftmost));
        CompletableFuture<String> truncation = give(Command.TRUNCATE);
        scene.runSeconds(1);
        truncation.cancel(false);
        scene.runSeconds(1);
        assertTakesWrites(FIRST_KEY);

        scene.split(LAST_KEY);
        scene.merge(middleKey);
        scene.moveOffLeader(LAST_KEY);
        assertRefusesWrites(middleKey, LAST_KEY);

        scene.network.release();
        assertTakesWrites(FIRST_KEY, middleKey, LAST_KEY);
    }

    @Test
    void aTabletThatSplitsBeforeItsFenceArrivesHasBothHalvesFenced() {
        CompletableFuture<String> truncation = fenceAllBut(LAST_KEY);
        scene.split(LAST_KEY);
        assertTakesWrites(LAST_KEY);

        scene.network.release();
        stopTheLogAtTheCommand();

        assertFails(truncation, SqlState.OUTCOME_UNKNOWN);
        assertRefusesWrites(LAST_KEY - 1, LAST_KEY);
    }

    @Test
    void aTabletWithoutALeaderFailsTheCommandAndStopsNoWrites() {
        TabletListing stuck = scene.tablet(LAST_KEY);
        List<SimulatedNode> majority = scene.replicas(LAST_KEY).subList(0, 2);
        majority.forEach(SimulatedNode::pause);
        scene.runSeconds(10);
        scene.network.hold(packet -> packet.message() instanceof FenceTabletRequest);

        assertThatThrownBy(() -> scene.world.await(give(Command.TRUNCATE))).hasMessageContaining("has not been fenced");

        assertThat(scene.network.heldCount()).isZero();
        majority.forEach(SimulatedNode::revive);
        scene.runSeconds(10);
        assertThat(scene.tablet(LAST_KEY).getRoute().getTabletId())
                .isEqualTo(stuck.getRoute().getTabletId());
        assertTakesWrites(FIRST_KEY, LAST_KEY);
    }

    @Test
    void norDoesOneThatHasJustFallenSilentThoughTheControllersFailMeanwhile() {
        long tabletId = scene.tablet(LAST_KEY).getRoute().getTabletId();
        scene.network.hold(fenceOf(LAST_KEY)
                .or(packet ->
                        packet.message() instanceof InspectReplicaRequest asked && asked.getTabletId() == tabletId));
        var _ = give(Command.TRUNCATE);
        scene.runSeconds(5);

        controllers.forEach(SimulatedNode::crash);
        scene.network.release();

        assertTakesWrites(FIRST_KEY, LAST_KEY);
    }

    @Test
    @KnownBug(value = "only the controllers can lift a fence", failsWith = "takes no writes until")
    void writesGoOnIfTheControllersFailBeforeTheyLogTheCommand() {
        var _ = fenceAllBut(LAST_KEY);

        controllers.forEach(SimulatedNode::crash);
        scene.network.loseHeld();
        scene.runSeconds(60);

        assertTakesWrites(FIRST_KEY, LAST_KEY);
    }

    private CompletableFuture<String> give(Command command) {
        return switch (command) {
            case TRUNCATE -> control.truncateTable(before.name());
            case DROP_TABLE -> control.dropTable(before.name());
            case DROP_COLUMN ->
                control.alterTable(
                        before,
                        before.schema()
                                .withColumn(1, before.schema().columns().get(1).asDropped(1)),
                        List.of());
        };
    }

    /** Returns the controllers' leader, which alone has the command. Its caller has been told that the outcome is unknown. */
    private SimulatedNode leaveInTheLog(Command command) {
        CompletableFuture<String> given = give(command);
        SimulatedNode leader = stopTheLogAtTheCommand();
        assertFails(given, SqlState.OUTCOME_UNKNOWN);
        return leader;
    }

    /** Pauses the followers as the leader sends them an entry with the table's name. */
    private SimulatedNode stopTheLogAtTheCommand() {
        String[] leader = {""};
        scene.network.hold(packet -> {
            boolean carries = SimulatedCluster.CONTROLLERS.contains(packet.from())
                    && packet.message() instanceof GroupBatch batch
                    && batch.getRaft().toString(ISO_8859_1).contains(before.name());
            leader[0] = carries ? packet.from() : leader[0];
            return carries;
        });
        scene.runUntil(() -> !leader[0].isEmpty());
        controllers.stream().filter(node -> !node.name().equals(leader[0])).forEach(SimulatedNode::pause);
        return scene.cluster.node(leader[0]);
    }

    /** Begins a truncation, and keeps its fence from the key's tablet. */
    private CompletableFuture<String> fenceAllBut(long key) {
        scene.network.hold(fenceOf(key));
        CompletableFuture<String> truncation = give(Command.TRUNCATE);
        scene.world.runFor(Duration.ofMillis(500));
        assertThat(scene.network.heldCount()).isOne();
        return truncation;
    }

    private Predicate<Packet> fenceOf(long key) {
        long tabletId = scene.tablet(key).getRoute().getTabletId();
        return packet -> packet.message() instanceof FenceTabletRequest fence && fence.getTabletId() == tabletId;
    }

    private CompletableFuture<WriteResult> put(long key) {
        return table.put(List.of(key, 1L));
    }

    private void assertTakesWrites(long... keys) {
        for (long key : keys) {
            assertThat(scene.world.await(put(key)).applied()).isTrue();
        }
    }

    private void assertRefusesWrites(long... keys) {
        for (long key : keys) {
            assertThatThrownBy(() -> scene.world.await(put(key))).hasMessageContaining("takes no writes until");
        }
    }

    private void assertFails(CompletableFuture<?> call, SqlState state) {
        assertThatThrownBy(() -> scene.world.await(call))
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        error -> assertThat(error.state()).isEqualTo(state));
    }
}
