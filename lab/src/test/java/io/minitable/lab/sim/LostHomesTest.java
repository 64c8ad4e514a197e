package io.minitable.lab.sim;

import static io.minitable.lab.sim.CommitScene.PLAIN;
import static io.minitable.lab.sim.CommitScene.SAMPLED;
import static io.minitable.lab.sim.CommitScene.puts;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.client.CommitAttempt;
import io.minitable.client.CommitResult;
import io.minitable.client.TableWrite;
import io.minitable.core.DurableFiles;
import io.minitable.core.Key;
import io.minitable.core.Micros;
import io.minitable.lab.sim.CommitScene.Program;
import io.minitable.protocol.CommitRequest;
import io.minitable.protocol.CommitStep.StepCase;
import io.minitable.protocol.LostWrites;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.TabletListing;
import io.minitable.protocol.TabletRoute;
import io.minitable.rpc.Messages;
import io.minitable.simulation.VirtualNetwork.Packet;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Whatever a force or a rollback takes from a commit is listed, in whichever table it is. The commit here has its home in the sampled
 * table, and one more part in the plain one, on three servers that have nothing else.
 */
class LostHomesTest {
    private static final long HOME = 5;
    private static final long FAR = 30;
    private static final long ELSEWHERE = 60;

    private final CommitScene scene = new CommitScene();
    private final SampleScene base = scene.base;
    private final List<SimulatedNode> homeServers = serversOf(SAMPLED, HOME);
    private final List<SimulatedNode> farServers = moveToNewServers();
    private final Program app = scene.start("app");
    private final Map<SimulatedNode, SimulatedNode.Backup> backups = new LinkedHashMap<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPartIsListedIfItsHomeWentBackToBeforeTheDecision(boolean keepsItsHold) {
        if (!keepsItsHold) {
            backUp(homeServers);
        }
        CompletableFuture<CommitResult> commit = holdBothParts();
        if (keepsItsHold) {
            backUp(homeServers);
        }
        long timestamp = decide(commit);

        restore();
        scene.network.loseHeld();

        awaitLoss(PLAIN, FAR, timestamp);
        awaitLoss(SAMPLED, HOME, timestamp);
        assertThat(scene.values(PLAIN, FAR)).containsOnly(0L);
        assertThat(listedNotes(farServers)).singleElement().asString().startsWith("1 rows of table \"plain\"");
    }

    @Test
    void aRollbackThatIsNoticedOnlyAfterThePartHasEndedAndRestartedListsItToo() {
        backUp(homeServers);
        base.runSeconds(2);
        CompletableFuture<CommitResult> commit = holdBothParts();
        List<SimulatedNode> controllers = scene.cluster.nodes(NodeRole.CONTROLLER);
        controllers.forEach(SimulatedNode::crash);
        long timestamp = decide(commit);
        restore();
        scene.network.loseHeld();
        base.runUntil(() -> !files(farServers).isEmpty());
        base.runSeconds(1);
        assertThat(listedNotes(farServers)).isEmpty();

        farServers.forEach(SimulatedNode::restart);
        controllers.forEach(SimulatedNode::revive);

        awaitLoss(PLAIN, FAR, timestamp);
        assertThat(listedNotes(farServers)).hasSize(1);
    }

    @Test
    void aPartIsListedIfItsHomeWasForcedThoughNobodyKnowsOfALoss() {
        long timestamp = commitAndForceTheHome();

        farServers.forEach(SimulatedNode::revive);

        awaitLoss(PLAIN, FAR, timestamp);
        assertThat(listedNotes(farServers)).hasSize(1);
    }

    @Test
    void aPartIsListedIfItsHomeSplitAndWasForced() {
        long timestamp = decide(holdBothParts());
        base.split(HOME - 1);
        homeServers.forEach(SimulatedNode::wipe);
        base.runSeconds(10);

        force(SAMPLED, HOME, true);
        scene.network.loseHeld();

        awaitLoss(PLAIN, FAR, timestamp);
        assertThat(listedNotes(farServers)).hasSize(1);
    }

    @Test
    void aPartIsListedIfItsHomeWasForcedAndDroppedBeforeItCouldAsk() {
        long timestamp = commitAndForceTheHome();
        scene.world.await(scene.cluster.control().dropTable(SAMPLED));

        farServers.forEach(SimulatedNode::revive);

        awaitLoss(PLAIN, FAR, timestamp);
    }

    @Test
    void aHomeThatHasLostAnAbortDoesNotCommit() {
        CompletableFuture<CommitResult> commit = holdBothParts();
        backUp(homeServers);
        scene.network.release(packet -> !packet.from().equals(app.name));
        scene.network.hold(packet -> app.sent(packet, StepCase.DECIDE));
        scene.assertUnlocked(PLAIN, FAR);

        restore();
        scene.network.hold(packet ->
                packet.message() instanceof CommitRequest && !packet.from().equals(app.name));
        base.runUntil(commit::isDone);
        scene.network.loseHeld();

        assertThat(commit).isCompletedExceptionally();
        assertThat(scene.values(SAMPLED, HOME)).doesNotContain(-1L);
    }

    @Test
    void anAbortByTheLeaderThatHeldSetsNothingAside() {
        var _ = holdBothParts();
        app.process.crash();
        scene.network.loseHeld();

        scene.assertUnlocked(PLAIN, FAR);

        assertThat(files(farServers)).isEmpty();
    }

    @Test
    void theDropOfAHomeThatWasNeverForcedListsNothing() {
        var _ = holdBothParts();
        app.process.crash();
        farServers.forEach(SimulatedNode::crash);
        scene.network.loseHeld();
        scene.world.await(scene.cluster.control().dropTable(SAMPLED));

        farServers.forEach(SimulatedNode::revive);
        base.runSeconds(30);

        assertThat(files(farServers)).isNotEmpty();
        assertThat(scene.cluster.lostWrites()).isEmpty();
    }

    @Test
    void anAbortAfterAnElectionListsNothingThoughTheHomeWasForcedEarlier() {
        homeServers.subList(0, 2).forEach(SimulatedNode::crash);
        base.runSeconds(10);
        force(SAMPLED, HOME, false);
        homeServers.forEach(SimulatedNode::revive);
        base.runSeconds(20);
        var _ = holdBothParts();
        app.process.crash();
        base.leader(HOME).restart();
        scene.network.loseHeld();

        base.runSeconds(20);

        assertThat(files(farServers)).isNotEmpty();
        assertThat(listedNotes(farServers)).isEmpty();
        assertThat(scene.cluster.lostWrites()).isEmpty();
    }

    @Test
    void anAbortAfterAnElectionListsNothingThoughTheHomeHasAbsorbedAForcedTablet() {
        base.split(HOME - 1);
        List<SimulatedNode> down = serversOf(SAMPLED, HOME).subList(0, 2);
        down.forEach(SimulatedNode::crash);
        base.runSeconds(10);
        force(SAMPLED, HOME, false);
        down.forEach(SimulatedNode::revive);
        base.runSeconds(20);
        base.merge(HOME - 1);
        var _ = holdBothParts();
        app.process.crash();
        base.leader(HOME).restart();
        scene.network.loseHeld();

        base.runSeconds(20);

        assertThat(files(farServers)).isNotEmpty();
        assertThat(scene.cluster.lostWrites()).isEmpty();
    }

    @Test
    void aPartThatIsListedIsNoSignThatItsTabletHasLostADecision() {
        Program other = scene.start("other");
        CommitAttempt attempt = other.client.beginCommit();
        scene.world.await(attempt.stage(puts(other.plain, -2, FAR + 1)));
        scene.world.await(attempt.stage(puts(other.plain, -2, ELSEWHERE)));
        var _ = attempt.commit(List.of());
        scene.holdUntil(1, packet -> other.sent(packet, StepCase.DECIDE));
        other.process.crash();
        farServers.forEach(SimulatedNode::restart);
        scene.network.loseHeld();
        List<SimulatedNode> elsewhere = serversOf(PLAIN, ELSEWHERE);
        base.runUntil(() -> !files(elsewhere).isEmpty());
        backUp(homeServers);
        long timestamp = decide(holdBothParts());

        restore();
        scene.network.loseHeld();

        awaitLoss(PLAIN, FAR, timestamp);
        base.runSeconds(30);
        assertThat(scene.cluster.lostWrites())
                .filteredOn(loss -> loss.getTableName().equals(PLAIN))
                .allMatch(loss -> includes(loss, PLAIN, FAR, timestamp));
    }

    @Test
    void theNoticeOfAForceReachesBackToAHoldThatTheSurvivorHasOpen() {
        long timestamp = decide(holdBothParts());
        base.runSeconds(1);
        scene.world.await(scene.witness.plain.put(List.of(FAR + 1, 1L)));
        base.runSeconds(1);
        farServers.subList(0, 2).forEach(SimulatedNode::crash);
        base.runSeconds(10);

        String notice = force(PLAIN, FAR, false);

        assertThat(Instant.parse(notice.replaceAll(".*writes after (\\S+) may.*", "$1")))
                .isBefore(Micros.toInstant(timestamp));
    }

    @Test
    void aListedLossReachesBackToAHoldThatWasOpenWhereTheHistoriesParted() {
        long timestamp = decide(holdBothParts());
        base.runSeconds(1);
        long later =
                scene.world.await(scene.witness.plain.put(List.of(FAR + 1, 1L))).commitTimestamp();
        assertThat(later).isGreaterThan(timestamp);
        backUp(farServers);
        scene.network.loseHeld();
        assertThat(scene.values(PLAIN, FAR)).containsOnly(-1L);
        // The home forgets the outcome meanwhile.
        base.runSeconds(120);

        restore();

        awaitLoss(PLAIN, FAR, timestamp);
        assertThat(scene.values(PLAIN, FAR)).containsOnly(0L);
    }

    /** The home goes on from a replica that was down, and the controllers never heard of the commit. The far servers are left down. */
    private long commitAndForceTheHome() {
        SimulatedNode behind = homeServers.getLast();
        base.runSeconds(3);
        behind.stop();
        base.runSeconds(3);
        long timestamp = acknowledge(holdBothParts());
        homeServers.subList(0, 2).forEach(SimulatedNode::wipe);
        farServers.forEach(SimulatedNode::crash);
        scene.network.loseHeld();
        behind.revive();
        base.runSeconds(10);
        for (long key : CommitScene.SPREAD) {
            if (homeServers.subList(0, 2).stream().allMatch(serversOf(SAMPLED, key)::contains)) {
                force(SAMPLED, key, false);
            }
        }
        base.runSeconds(10);
        assertThat(scene.cluster.lostWrites()).isEmpty();
        return timestamp;
    }

    /** Keeps back the decision, and from then on all steps between tablets, and all that tell. */
    private CompletableFuture<CommitResult> holdBothParts() {
        CommitAttempt attempt = app.client.beginCommit();
        List<TableWrite> writes = Stream.concat(puts(app.sampled, -1, HOME).stream(), puts(app.plain, -1, FAR).stream())
                .toList();
        scene.world.await(attempt.stage(writes));
        CompletableFuture<CommitResult> commit = attempt.commit(List.of());
        scene.holdUntil(1, packet -> app.sent(packet, StepCase.DECIDE) || isKeptFromParts(packet));
        return commit;
    }

    private boolean isKeptFromParts(Packet packet) {
        return packet.message() instanceof CommitRequest request
                && (!packet.from().equals(app.name) || request.getStep().hasTell());
    }

    /** The commit is acknowledged, and its coordinator dies before it has told the far part. */
    private long acknowledge(CompletableFuture<CommitResult> commit) {
        scene.network.hold(this::isKeptFromParts);
        scene.network.release(packet -> app.sent(packet, StepCase.DECIDE));
        long timestamp = ((CommitResult.Committed) scene.world.await(commit)).timestamp();
        app.process.crash();
        return timestamp;
    }

    /** The same, and the controllers hear how far the home has come. */
    private long decide(CompletableFuture<CommitResult> commit) {
        long timestamp = acknowledge(commit);
        base.runSeconds(2);
        return timestamp;
    }

    private void awaitLoss(String table, long key, long timestamp) {
        scene.cluster.await(
                "a loss in " + table,
                () -> scene.cluster.lostWrites().stream().anyMatch(loss -> includes(loss, table, key, timestamp)));
        base.runSeconds(1);
    }

    private static boolean includes(LostWrites loss, String table, long key, long timestamp) {
        return loss.getTableName().equals(table)
                && Messages.range(loss.getKeys()).contains(Key.of(key))
                && loss.getFrom() < timestamp
                && timestamp <= loss.getTo();
    }

    private static Map<String, String> files(List<SimulatedNode> servers) {
        Map<String, String> notes = new LinkedHashMap<>();
        servers.forEach(server -> server.disks().aside().forEach((name, content) -> {
            if (name.startsWith("part-") && name.endsWith(".txt")) {
                notes.put(name, content.toStringUtf8());
            }
        }));
        return notes;
    }

    private static List<String> listedNotes(List<SimulatedNode> servers) {
        return files(servers).entrySet().stream()
                .filter(file -> !file.getKey().contains(DurableFiles.UNLISTED_SUFFIX))
                .map(Map.Entry::getValue)
                .toList();
    }

    private void backUp(List<SimulatedNode> servers) {
        servers.forEach(server -> backups.put(server, server.backUp()));
    }

    private void restore() {
        backups.keySet().forEach(SimulatedNode::crash);
        backups.forEach(SimulatedNode::restore);
    }

    private String force(String table, long key, boolean acceptEmpty) {
        return scene.world.await(
                scene.cluster.control().forceTablet(route(table, key).getTabletId(), acceptEmpty));
    }

    private TabletRoute route(String table, long key) {
        return scene.cluster.tablets().stream()
                .map(TabletListing::getRoute)
                .filter(route ->
                        route.getTableId() == scene.witness.table(table).id()
                                && Messages.range(route.getKeys()).contains(Key.of(key)))
                .findFirst()
                .orElseThrow();
    }

    private List<SimulatedNode> serversOf(String table, long key) {
        return SampleScene.names(route(table, key).getReplicasList()).stream()
                .map(scene.cluster::node)
                .toList();
    }

    private List<SimulatedNode> moveToNewServers() {
        for (SimulatedNode old : serversOf(PLAIN, FAR)) {
            SimulatedNode added = scene.cluster.add("far-" + old.name(), NodeRole.TABLET);
            base.runSeconds(3);
            scene.world.await(
                    scene.cluster.control().moveTablet(route(PLAIN, FAR).getTabletId(), old.name(), added.name()));
        }
        base.runSeconds(3);
        return serversOf(PLAIN, FAR);
    }
}
