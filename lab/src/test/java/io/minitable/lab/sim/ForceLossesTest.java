package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.client.Write;
import io.minitable.core.Key;
import io.minitable.core.Micros;
import io.minitable.protocol.AbandonReplicaRequest;
import io.minitable.protocol.HistoryReport;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.TabletServerReport;
import io.minitable.rpc.Messages;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a force or a rollback loses is no more than it must be, is kept, and is reported with the right time. */
class ForceLossesTest {
    private static final long KEY = 40;

    private final SampleScene scene = new SampleScene(1, Map.of("controller.repair_after", "5min"), "100%");
    private final List<SimulatedNode> members = scene.replicas(KEY);
    private final List<SimulatedNode> majority = members.subList(0, 2);
    private final SimulatedNode third = members.getLast();
    private final SimulatedNode spare = scene.outsider(KEY);
    private final Map<SimulatedNode, SimulatedNode.Backup> backups = new LinkedHashMap<>();

    @Test
    void theNoticeAndTheFileCountFromWhereOldCopiesPartedThoughTheyHaveTakenWritesSince() {
        SimulatedNode.Backup empty = spare.backUp();
        long lostWrite = goBackToBeforeAMove();
        SimulatedNode.Backup later = spare.backUp();
        spare.restore(empty);
        scene.runSeconds(10);
        scene.put(KEY + 1);
        scene.runSeconds(3);

        String notice = force();

        assertThat(Instant.parse(notice.replaceAll(".*writes after (\\S+) may.*", "$1")))
                .isBefore(Micros.toInstant(lostWrite));
        spare.restore(later);
        assertThat(awaitNote(spare)).contains("; 1 were written after");
    }

    @Test
    void aReplicaWithLaterWritesIsPreferredToOldCopiesWithALaterTerm() {
        goBackToBeforeAMove();
        members.forEach(SimulatedNode::restart);
        scene.runSeconds(10);
        spare.revive();
        scene.runSeconds(3);

        assertThat(force()).contains("continues from the replica on " + spare.name());
    }

    @Test
    void writesThatAForceLostAreListedOnceTheirReplicasReturn() {
        long lostWrite = writeWithoutTheThird();
        force();

        majority.forEach(SimulatedNode::revive);

        scene.cluster.await(
                "the loss",
                () -> scene.cluster.lostWrites().stream()
                        .anyMatch(
                                loss -> loss.getNotesList().stream().anyMatch(note -> note.contains("which was forced"))
                                        && Messages.range(loss.getKeys()).contains(Key.of(KEY))
                                        && loss.getFrom() < lostWrite
                                        && lostWrite <= loss.getTo()));
    }

    @Test
    void aReturnedServerIsNotDrainedBeforeItsRowsAreInAFile() {
        writeWithoutTheThird();
        force();
        scene.cluster.add("t5", NodeRole.TABLET);
        scene.runSeconds(10);
        SimulatedNode returned = majority.getFirst();
        scene.network.hold(packet -> packet.message() instanceof AbandonReplicaRequest);
        returned.revive();
        scene.runSeconds(3);

        CompletableFuture<String> drain = scene.cluster.control().drainNode(returned.name());
        scene.runSeconds(5);
        assertThat(drain).isNotDone();
        scene.network.release();
        scene.runUntil(drain::isDone);

        assertThat(returned.disks().keptRows()).isNotEmpty();
    }

    @Test
    void aForceThatLostNothingListsNothing() {
        scene.runSeconds(2);
        majority.forEach(SimulatedNode::crash);
        third.restart();
        force();

        majority.forEach(SimulatedNode::revive);

        assertThat(awaitNote(majority.getFirst())).contains("; 0 were written after");
        scene.runSeconds(5);
        assertThat(scene.cluster.lostWrites()).isEmpty();
    }

    @Test
    void aFileCountsWhatASecondForceLostToo() {
        writeWithoutTheThird();
        force();
        scene.runSeconds(10);
        List.of(third, spare).forEach(SimulatedNode::wipe);
        scene.cluster.add("t5", NodeRole.TABLET);
        scene.runSeconds(10);
        scene.force(KEY, true);

        majority.forEach(SimulatedNode::revive);

        assertThat(awaitNote(majority.getFirst())).contains("the table may lack all of them");
    }

    @Test
    void soDoesOneThatWasWrittenBetweenTheForces() {
        writeWithoutTheThird();
        force();
        scene.cluster.add("t5", NodeRole.TABLET);
        scene.runSeconds(30);
        SimulatedNode returned = majority.getFirst();
        returned.revive();
        scene.runSeconds(30);
        assertThat(awaitNote(returned)).contains("; 1 were written after");

        scene.replicas(KEY).forEach(SimulatedNode::wipe);
        scene.runSeconds(10);
        scene.force(KEY, true);
        scene.runSeconds(20);

        assertThat(awaitNote(returned)).startsWith(Workload.KEYS + " rows").contains("the table may lack all of them");
    }

    @Test
    void aForceWaitsForTheOperatorsWordOnAGatewayThatMayBeWithTheOldReplicas() {
        scene.cluster.node("g2").pause();
        majority.forEach(SimulatedNode::pause);

        assertThatThrownBy(this::force).hasMessageContaining("g2 may be cut off together with most replicas");

        scene.world.await(scene.cluster.control().drainNode("g2"));
        assertThat(force()).endsWith("have not been told: g2");
    }

    @Test
    void aClientThatIsCutOffWithTheOldReplicasIsNotServedAfterAForce() {
        SimulatedNode far = scene.cluster.add("far", NodeRole.SAMPLE);
        scene.runSeconds(3);
        Table table = MinitableClient.on(far.process(), SimulatedCluster.CONTROLLERS, ClientOptions.DEFAULTS)
                .table(scene.table());
        Write write = new Write(Mutation.Kind.PUT, Key.of(KEY), Workload.SCHEMA.encode(List.of(KEY, 1L)), 0);
        scene.world.await(table.write(write));
        List<SimulatedNode> side = List.of(far, majority.getFirst(), majority.getLast());
        Stream.concat(scene.cluster.nodes().stream(), Stream.of(scene.cluster.operator()))
                .filter(node -> !side.contains(node))
                .forEach(node -> side.forEach(other -> scene.network.cut(node.name(), other.name())));
        force();

        boolean acknowledged = scene.world.await(table.write(write).handle((_, failure) -> failure == null));
        assertThat(acknowledged).as("the write was acknowledged").isFalse();
    }

    @Test
    void aRollbackAfterACleanStopIsSeen() {
        backUp(members);
        scene.split(KEY);
        scene.runSeconds(3);
        SimulatedNode leader = scene.leader(0);
        members.stream().filter(node -> !node.equals(leader)).forEach(SimulatedNode::crash);
        List<TabletServerReport> reports = new ArrayList<>();
        scene.network.hold(packet -> {
            if (packet.from().equals(leader.name()) && packet.message() instanceof TabletServerReport report) {
                reports.add(report);
            }
            return false;
        });
        var _ = leader.tabletServer().shutDown();
        scene.runSeconds(40);
        scene.stopHolding();
        leader.crash();
        backups.forEach(SimulatedNode::restore);
        scene.runSeconds(15);

        assertThat(reports).allMatch(report -> report.getDeletedTabletIdsCount() == 0);
        assertThat(scene.tablet(0).getDetail()).contains("gone back in time");
    }

    @ParameterizedTest
    @ValueSource(strings = {"runs on", "stops", "crashes"})
    void theLastCopyIsKeptThoughTheControllersWordIsLate(String server) {
        backUp(scene.cluster.nodes().stream()
                .filter(node -> node.role() != NodeRole.GATEWAY)
                .toList());
        scene.put(KEY);
        scene.runSeconds(1);
        third.stop();
        SimulatedNode.Backup later = third.backUp();
        restore();
        scene.runSeconds(10);
        move(third);
        withholdVerdictsFrom(third);

        third.restore(later);
        scene.runUntil(() -> third.tabletServer().tablets().find(tableId(), Key.of(KEY)) != null);
        scene.runUntil(() -> third.tabletServer().tablets().find(tableId(), Key.of(KEY)) == null);
        scene.runSeconds(1);
        switch (server) {
            case "stops" -> third.stop();
            case "crashes" -> third.crash();
            default -> scene.runSeconds(45);
        }
        scene.runSeconds(10);
        third.revive();
        scene.stopHolding();
        scene.runSeconds(30);

        assertThat(awaitNote(third)).startsWith(Workload.KEYS + " rows");
    }

    @Test
    void aFileThatWasWrittenInDoubtGoesOnceTheControllersFindNothingLost() {
        withholdVerdictsFrom(third);
        move(third);
        awaitNote(third);

        third.restart();
        scene.stopHolding();

        scene.cluster.await("the file to go", () -> third.disks().keptRows().isEmpty());
    }

    private long tableId() {
        return scene.cluster
                .operator()
                .agent()
                .catalog()
                .requireTable(SampleScene.TABLE)
                .id();
    }

    private void withholdVerdictsFrom(SimulatedNode node) {
        scene.network.hold(packet ->
                packet.message() instanceof HistoryReport && packet.from().equals(node.name()));
    }

    /** Leaves the third as the only member that is up. */
    private long writeWithoutTheThird() {
        scene.runSeconds(2);
        third.stop();
        scene.runSeconds(2);
        long timestamp = scene.put(KEY);
        majority.forEach(SimulatedNode::crash);
        third.revive();
        return timestamp;
    }

    /** Leaves the only replica with the last write on the spare server, which is down. */
    private long goBackToBeforeAMove() {
        backUp(members);
        move(third);
        long lostWrite = scene.put(KEY);
        scene.runSeconds(3);
        spare.stop();
        restore();
        scene.runSeconds(15);
        return lostWrite;
    }

    private void move(SimulatedNode from) {
        scene.world.await(scene.cluster
                .control()
                .moveTablet(scene.tablet(KEY).getRoute().getTabletId(), from.name(), spare.name()));
    }

    private void backUp(List<SimulatedNode> nodes) {
        scene.runSeconds(2);
        nodes.forEach(node -> backups.put(node, node.backUp()));
    }

    private void restore() {
        backups.keySet().forEach(SimulatedNode::crash);
        backups.forEach(SimulatedNode::restore);
    }

    private String force() {
        return scene.world.await(
                scene.cluster.control().forceTablet(scene.tablet(KEY).getRoute().getTabletId(), false));
    }

    private String awaitNote(SimulatedNode node) {
        scene.cluster.await("a file of its rows", () -> !node.disks().keptRows().isEmpty());
        return node.disks().keptRows().entrySet().stream()
                .filter(file -> file.getKey().endsWith(".txt"))
                .findFirst()
                .orElseThrow()
                .getValue()
                .toStringUtf8();
    }
}
