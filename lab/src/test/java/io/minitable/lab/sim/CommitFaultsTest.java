package io.minitable.lab.sim;

import static io.minitable.lab.sim.CommitScene.PLAIN;
import static io.minitable.lab.sim.CommitScene.SAMPLED;
import static io.minitable.lab.sim.CommitScene.SPREAD;
import static io.minitable.lab.sim.CommitScene.put;
import static io.minitable.lab.sim.CommitScene.puts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.client.CommitAttempt;
import io.minitable.client.CommitResult;
import io.minitable.client.RestartCommitException;
import io.minitable.client.TableWrite;
import io.minitable.client.Write;
import io.minitable.core.Key;
import io.minitable.core.SqlState;
import io.minitable.lab.sim.CommitScene.Program;
import io.minitable.protocol.CommitRequest;
import io.minitable.protocol.CommitResponse;
import io.minitable.protocol.CommitStep.StepCase;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.WriteResponse;
import io.minitable.simulation.VirtualNetwork;
import io.minitable.simulation.VirtualNetwork.Packet;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit ends as all or none, and frees its keys and the watermark, whoever fails at whichever step. */
class CommitFaultsTest {
    private final CommitScene scene = new CommitScene();
    private final World world = scene.world;
    private final Program app = scene.start("app");

    /** Of the requests of the fatal step, the given number get through. */
    @ParameterizedTest
    @CsvSource({
        "docs, RENEW, 0, 0",
        "docs, HOLD, 2, 0",
        "docs, DECIDE, 0, 0",
        "docs, DECIDE, 1, 1",
        "docs, TELL, 1, 1",
        "plain, HOLD, 1, 0",
        "plain, DECIDE, 0, 0",
        "plain, TELL, 0, 1"
    })
    void theCoordinatorDies(String table, StepCase step, int delivered, long expected) {
        CommitAttempt attempt = app.client.beginCommit();
        world.await(attempt.stage(puts(app.table(table), 1, SPREAD)));
        if (step != StepCase.RENEW) {
            var _ = attempt.commit(List.of());
        }
        scene.holdUntil(Math.max(1, delivered), packet -> app.sent(packet, step));
        int[] passed = {0};
        scene.network.release(_ -> passed[0]++ < delivered);
        app.process.crash();
        scene.network.loseHeld();

        for (int i = 0; i < 30; i++) {
            scene.runMillis(10);
            assertThat(scene.base.ageMillis()).isLessThan(100);
        }
        assertThat(scene.values(table, SPREAD)).containsOnly(expected);
        scene.assertUnlocked(table, SPREAD);
    }

    @Test
    void theHomeTellsThePartsThatNeverAsk() {
        List<Packet> told = new ArrayList<>();
        scene.network.observe(packet -> {
            if (isStep(packet, StepCase.TELL) && !packet.from().equals(app.name)) {
                told.add(packet);
            }
        });
        dieAfterTheDecision(PLAIN);
        scene.network.hold(packet -> isStep(packet, StepCase.DECIDE));

        assertThat(scene.values(PLAIN, SPREAD)).containsOnly(1L);

        scene.runMillis(2_000);
        int count = told.size();
        scene.runMillis(5_000);
        assertThat(told).as("it stops once all are told").isNotEmpty().hasSize(count);
    }

    @Test
    void partsFindAHomeThatHasSplitAndMovedWithoutTheControllers() {
        dieAfterTheDecision(SAMPLED);
        scene.network.hold(packet -> packet.message() instanceof CommitRequest);
        scene.base.split(1);
        scene.base.moveOffLeader(1);
        SimulatedNode leader = scene.base.leader(30);
        scene.cluster.nodes(NodeRole.CONTROLLER).forEach(SimulatedNode::crash);
        leader.restart();

        scene.network.loseHeld();

        assertThat(scene.values(SAMPLED, SPREAD)).containsOnly(1L);
    }

    @Test
    void aDropOfTheHomesTableWaitsUntilTheOtherTableIsTold() {
        var _ = app.client.commit(Stream.concat(puts(app.sampled, 1, 1).stream(), puts(app.plain, 1, SPREAD).stream())
                .toList());
        scene.holdUntil(3, packet -> isStep(packet, StepCase.TELL));
        app.process.crash();
        scene.network.hold(packet -> packet.message() instanceof CommitRequest);
        CompletableFuture<?> drop = scene.cluster.control().dropTable(SAMPLED);
        scene.runMillis(2_000);
        assertThat(drop).isNotDone();

        scene.network.loseHeld();

        world.await(drop);
        assertThat(scene.values(PLAIN, SPREAD)).containsOnly(1L);
    }

    @Test
    void aPartWhoseHomeWentWithItsTableIsAborted() {
        var _ = app.client.commit(Stream.concat(puts(app.sampled, 1, 1).stream(), puts(app.plain, 1, 30, 60).stream())
                .toList());
        scene.holdUntil(1, packet -> app.stages(packet, 1) || packet.message() instanceof CommitRequest);
        scene.runMillis(50);
        app.process.crash();
        world.await(scene.cluster.control().dropTable(SAMPLED));
        scene.runMillis(30_000);

        scene.network.loseHeld();

        assertThat(scene.values(PLAIN, 30, 60)).containsOnly(0L);
        scene.assertUnlocked(PLAIN, 30, 60);
    }

    @Test
    void aPartFindsTheTabletThatAForceHasPutInThePlaceOfItsHome() {
        scene.base.split(10);
        List<SimulatedNode> members = scene.base.replicas(1);
        scene.base.moveOffLeader(60);
        var _ = app.commit(SAMPLED, 1, 1, 60);
        scene.holdUntil(1, packet -> isStep(packet, StepCase.DECIDE));
        app.process.crash();
        List<SimulatedNode> others = scene.base.replicas(60);
        SimulatedNode alone = members.stream()
                .filter(node -> !others.contains(node))
                .findAny()
                .orElse(members.getFirst());
        alone.crash();
        members.stream().filter(node -> node != alone).findFirst().orElseThrow().crash();
        scene.runMillis(15_000);
        scene.base.force(1, false);
        scene.cluster.heal();

        assertThat(scene.values(SAMPLED, 60, 1)).containsOnly(0L);
        scene.assertUnlocked(SAMPLED, 1, 60);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 30})
    void aLeaderDiesBetweenTheHoldsAndTheDecision(long key) {
        SimulatedNode leader = scene.base.leader(key);
        CompletableFuture<Long> commit = app.commit(SAMPLED, 1, SPREAD);
        scene.holdUntil(1, packet -> app.sent(packet, StepCase.DECIDE));

        leader.crash();
        scene.network.release();

        long timestamp = world.await(commit);
        for (long each : SPREAD) {
            assertThat(scene.row(SAMPLED, each).orElseThrow().commitTimestamp()).isEqualTo(timestamp);
        }
    }

    @Test
    void aDecisionThatComesAfterAPartHasAbortedIsMadeAgain() {
        CompletableFuture<Long> commit = app.commit(SAMPLED, 1, SPREAD);
        scene.holdUntil(1, packet -> app.sent(packet, StepCase.DECIDE));
        scene.runMillis(500);
        long watermark = scene.base.watermark();
        assertThat(scene.values(SAMPLED, SPREAD)).containsOnly(0L);

        scene.network.release();

        assertThat(world.await(commit)).isGreaterThan(watermark);
        assertThat(scene.values(SAMPLED, SPREAD)).containsOnly(1L);
    }

    /** The second write keeps the loss from showing in a renewal or a refusal, so only the sums can tell. */
    @Test
    void aPartThatLapsedAndWasMadeAnewDoesNotAddUp() {
        CommitAttempt attempt = app.client.beginCommit();
        world.await(attempt.stage(puts(app.plain, 1, SPREAD)));
        scene.network.hold(packet -> app.sent(packet, StepCase.RENEW));
        scene.assertUnlocked(PLAIN, SPREAD);

        CompletableFuture<CommitResult> commit = attempt.commit(puts(app.plain, 1, 2, 31, 61));

        assertThatThrownBy(() -> world.await(commit)).isInstanceOf(RestartCommitException.class);
        assertThat(scene.row(PLAIN, 2)).isEmpty();
    }

    @Test
    void aLateCopyCannotStandInForAWriteThatLapsed() {
        scene.network.rememberRequests(1);
        CommitAttempt attempt = app.client.beginCommit();
        Write insert = Write.insert(Key.of(1L), app.plain.schema().valueOf(List.of(1L, 5L)));
        world.await(attempt.stage(List.of(new TableWrite(app.plain, insert))));
        scene.network.rememberRequests(0);
        world.await(attempt.stage(puts(app.plain, 6, 1)));
        scene.network.hold(packet -> app.sent(packet, StepCase.RENEW));
        world.await(scene.witness.plain.delete(Key.of(1L)));
        Stream.generate(() -> scene.network).limit(20).forEach(VirtualNetwork::repeatOldRequests);
        scene.runMillis(50);

        assertThatThrownBy(() -> world.await(attempt.commit(List.of()))).isInstanceOf(RestartCommitException.class);

        assertThat(scene.row(PLAIN, 1)).isEmpty();
    }

    @Test
    void lateCopiesOfEveryRequestChangeNothing() {
        scene.network.rememberRequests(100);
        world.await(app.commit(SAMPLED, 1, SPREAD));
        world.await(app.commit(SAMPLED, 1, 1, 2));
        scene.network.rememberRequests(0);
        world.await(app.commit(SAMPLED, 2, 1, 2, 30, 60));

        for (int round = 0; round < 8; round++) {
            scene.network.repeatOldRequests();
            scene.runMillis(round % 2 == 0 ? 200 : 40_000);
            assertThat(scene.values(SAMPLED, 1, 2, 30, 60)).containsOnly(2L);
        }
    }

    @ParameterizedTest
    @CsvSource({"2, true", "2, false", "60, true", "60, false"})
    void aSilentHomeGives40003AndThenAllOrNone(long otherKey, boolean hasDecided) {
        Program hasty = scene.start("hasty", Duration.ofSeconds(3));
        world.await(hasty.plain.put(List.of(otherKey, 0L)));
        Predicate<Packet> decision = packet -> hasDecided
                ? packet.to().equals(hasty.name) && hasOutcome(packet)
                : hasty.sent(packet, StepCase.DECIDE) || (otherKey == 2 && hasty.stages(packet, 1));
        CommitAttempt attempt = hasty.client.beginCommit();
        CompletableFuture<CommitResult> commit = attempt.commit(puts(hasty.plain, 1, 1, otherKey));
        scene.holdUntil(1, decision);
        scene.network.isolate(hasty.name);

        scene.assertFails(commit, SqlState.OUTCOME_UNKNOWN);
        CompletableFuture<Void> settled = attempt.settled();
        scene.runMillis(3_000);
        assertThat(settled).isNotDone();

        scene.base.stopHolding();
        scene.network.heal();
        world.await(settled);
        scene.network.release();
        scene.runMillis(100);
        assertThat(scene.values(PLAIN, 1, otherKey)).containsOnly(hasDecided ? 1L : 0L);
    }

    @Test
    void aLateCopyOfACommitInDoubtDoesNotOverwriteItsClientsNextWrite() {
        Program hasty = scene.start("hasty", Duration.ofSeconds(2));
        scene.network.hold(packet -> packet.from().equals(hasty.name));
        scene.assertFails(hasty.commit(PLAIN, 1, 1), SqlState.OUTCOME_UNKNOWN);
        scene.network.hold(packet -> hasty.stages(packet, 1) || hasty.sent(packet, StepCase.DECIDE));
        CompletableFuture<?> next = hasty.plain.put(List.of(1L, 2L));
        scene.runMillis(1_200);

        scene.network.release(packet -> hasty.stages(packet, 1));
        scene.runMillis(100);
        scene.network.release();

        world.await(next);
        assertThat(scene.values(PLAIN, 1)).containsOnly(2L);
    }

    @Test
    void whateverIsInLineBehindCommitsFailsAfterOneTimeout() {
        Program hasty = scene.start("hasty", Duration.ofSeconds(2));
        scene.network.hold(packet -> packet.from().equals(hasty.name));
        CompletableFuture<Long> first = hasty.commit(PLAIN, 1, 1);
        List<CompletableFuture<?>> behind = List.of(
                hasty.commit(PLAIN, 2, 1),
                hasty.commit(PLAIN, 3, SPREAD),
                hasty.plain.put(List.of(1L, 4L)),
                hasty.plain.writeInOrder(List.of(put(hasty.plain, 1, 5))).getFirst());

        scene.runMillis(2_100);

        assertThat(behind).allMatch(CompletableFuture::isDone);
        behind.forEach(each -> scene.assertFails(each, SqlState.OVERLOADED));
        scene.assertFails(first, SqlState.OUTCOME_UNKNOWN);
        scene.network.loseHeld();
        world.await(hasty.commit(PLAIN, 6, SPREAD));
    }

    @Test
    void aSilentPartFailsTheCommitWithoutDoubt() {
        Program hasty = scene.start("hasty", Duration.ofSeconds(3));
        scene.network.hold(packet -> hasty.stages(packet, 60));

        scene.assertFails(hasty.commit(PLAIN, 1, SPREAD), SqlState.UNAVAILABLE);

        scene.network.release();
        scene.runMillis(100);
        assertThat(scene.values(PLAIN, SPREAD)).containsOnly(0L);
    }

    @ParameterizedTest
    @ValueSource(longs = {2, 60})
    void aCommitToADroppedTableSaysSo(long otherKey) {
        world.await(scene.cluster.control().dropTable(PLAIN));

        scene.assertFails(app.commit(PLAIN, 1, 1, otherKey), SqlState.UNDEFINED_TABLE);
    }

    @Test
    void commitsGoOnWithoutControllersAndSampleServers() {
        scene.cluster.nodes(NodeRole.CONTROLLER).forEach(SimulatedNode::crash);
        scene.cluster.nodes(NodeRole.SAMPLE).forEach(SimulatedNode::crash);
        long last = 0;
        for (int value = 1; value <= 6; value++) {
            long timestamp = world.await(app.commit(SAMPLED, value, SPREAD));
            assertThat(timestamp).isGreaterThan(last);
            assertThat(scene.values(SAMPLED, SPREAD)).containsOnly((long) value);
            last = timestamp;
            scene.runMillis(5_000L * value * value);
        }
    }

    /** The client's time has stood still with the clock, so its next deadline lies among those that the tablets then forget. */
    @ParameterizedTest
    @ValueSource(longs = {2, 60})
    void theFirstCommitAfterTheClockHasLeaptIsNotInDoubt(long otherKey) {
        List<SimulatedNode> controllers = scene.cluster.nodes(NodeRole.CONTROLLER);
        controllers.forEach(SimulatedNode::crash);
        for (int i = 0; i < 12; i++) {
            world.await(app.commit(PLAIN, 1, 1, otherKey));
            scene.runMillis(9_000);
        }
        world.await(app.commit(PLAIN, 2, 1, otherKey));
        controllers.forEach(SimulatedNode::revive);
        scene.runMillis(6_000);
        world.await(scene.witness.commit(PLAIN, 3, 1, otherKey));
        scene.runMillis(300);

        world.await(app.commit(PLAIN, 4, 1, otherKey));

        assertThat(scene.values(PLAIN, 1, otherKey)).containsOnly(4L);
    }

    @Test
    void rivalsOnALossyNetworkLeaveTheRowsOfOneCommit() {
        List<Program> rivals = List.of(app, scene.start("second"), scene.start("third"));
        scene.network.setConditions(
                new VirtualNetwork.Conditions(Duration.ofMillis(2), 0.02, 0.05, 0.05, Duration.ofMillis(300)));
        for (int round = 0; round < 15; round++) {
            String table = round % 2 == 0 ? SAMPLED : PLAIN;
            List<CompletableFuture<Long>> commits = rivals.stream()
                    .map(rival -> rival.commit(table, world.random().nextLong(), SPREAD))
                    .toList();
            long latest = commits.stream().mapToLong(world::await).max().orElseThrow();
            for (long key : SPREAD) {
                assertThat(scene.row(table, key).orElseThrow().commitTimestamp())
                        .isEqualTo(latest);
            }
        }
    }

    private void dieAfterTheDecision(String table) {
        var _ = app.commit(table, 1, SPREAD);
        scene.holdUntil(2, packet -> app.sent(packet, StepCase.TELL));
        app.process.crash();
        scene.network.loseHeld();
    }

    private static boolean isStep(Packet packet, StepCase step) {
        return packet.message() instanceof CommitRequest request
                && request.getStep().getStepCase() == step;
    }

    private static boolean hasOutcome(Packet packet) {
        return (packet.message() instanceof CommitResponse step
                        && step.getState().hasOutcome())
                || (packet.message() instanceof WriteResponse stage
                        && stage.getStaged().hasOutcome());
    }
}
