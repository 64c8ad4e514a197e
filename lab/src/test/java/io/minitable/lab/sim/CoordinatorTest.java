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
import io.minitable.client.Row;
import io.minitable.client.StageResult;
import io.minitable.client.TableWrite;
import io.minitable.client.Write;
import io.minitable.client.WriteResult;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.lab.sim.CommitScene.Program;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.CommitRequest;
import io.minitable.protocol.CommitResponse;
import io.minitable.protocol.CommitStep.StepCase;
import io.minitable.protocol.Empty;
import io.minitable.protocol.GroupBatch;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.WriteRequest;
import io.minitable.protocol.WriteResponse;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Method;
import io.minitable.rpc.cluster.ClusterClock;
import io.minitable.simulation.VirtualNetwork;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a commit does for its caller, while the cluster is healthy or changes shape, and beside rivals. */
class CoordinatorTest {
    private final CommitScene scene = new CommitScene();
    private final World world = scene.world;
    private final Program app = scene.start("app");

    @Test
    void allRowsOfAllTablesGetOneTimestamp() {
        long timestamp = world.await(app.client.commit(
                Stream.concat(puts(app.plain, 7, SPREAD).stream(), puts(app.sampled, 7, SPREAD).stream())
                        .toList()));

        for (long key : SPREAD) {
            assertThat(List.of(scene.row(PLAIN, key), scene.row(SAMPLED, key)))
                    .allSatisfy(row -> assertThat(row.map(Row::commitTimestamp)).hasValue(timestamp));
        }
        assertThat(scene.values(SAMPLED, SPREAD)).containsOnly(7L);
    }

    @Test
    void aSmallCommitTakesTwoRoundsAndOneOnOneTabletTakesOne() {
        List<String> calls = new ArrayList<>();
        scene.network.observe(packet -> {
            if (packet.from().equals(app.name)) {
                calls.add(
                        packet.message() instanceof CommitRequest step
                                ? step.getStep().getStepCase().name()
                                : "STAGE");
            }
        });

        world.await(app.commit(PLAIN, 1, SPREAD));
        scene.runMillis(100);
        assertThat(calls).containsExactly("STAGE", "STAGE", "STAGE", "DECIDE", "TELL", "TELL", "ALL_TOLD");

        calls.clear();
        world.await(app.commit(SAMPLED, 1, 1, 2, 3));
        scene.runMillis(100);
        assertThat(calls).containsExactly("STAGE");
    }

    @Test
    void theAnswerComesAtTheCommitsTimeAndOtherWritesDoNotWaitForIt() {
        CompletableFuture<Long> commit = app.commit(SAMPLED, 1, SPREAD);
        scene.holdUntil(1, packet -> app.sent(packet, StepCase.ALL_TOLD));
        scene.network.release();

        long other = world.await(app.plain.put(List.of(1L, 1L))).commitTimestamp();
        long timestamp = world.await(commit);

        assertThat(other).isLessThan(timestamp);
        assertThat(scene.cluster.operator().agent().clock().upperBoundMicros()).isGreaterThanOrEqualTo(timestamp);
        assertThat(world.await(app.plain.put(List.of(1L, 2L))).commitTimestamp())
                .isGreaterThan(timestamp);
    }

    /** A restart or an election begins at a stored floor, which lies ahead of the clock. */
    @Test
    @SuppressWarnings("unchecked")
    void norDoesItComeEarlyWhileTheTabletsTimeIsAheadOfTheClock() {
        var _ = world.await(app.commit(SAMPLED, 1, SPREAD));
        ClusterClock clock = scene.cluster.operator().agent().clock();
        Map<String, VirtualNetwork.Packet> beats = new TreeMap<>();
        scene.network.observe(packet -> {
            if (packet.message() instanceof GroupBatch
                    && scene.cluster.node(packet.to()).role() == NodeRole.TABLET) {
                beats.put(packet.to(), packet);
            }
        });
        world.runFor(Duration.ofMillis(200));
        long floor = clock.upperBoundMicros() + 90_000;
        for (VirtualNetwork.Packet packet : List.copyOf(beats.values())) {
            GroupBatch.Builder batch = ((GroupBatch) packet.message()).toBuilder();
            batch.getBeatBuilder().setFloor(floor);
            scene.cluster
                    .node(packet.from())
                    .process()
                    .rpc()
                    .send(packet.to(), (Method<GroupBatch, Empty>) packet.method(), batch.build());
        }
        world.runFor(Duration.ofMillis(2));

        long timestamp = world.await(app.commit(SAMPLED, 2, SPREAD));

        assertThat(timestamp).isGreaterThan(floor).isLessThanOrEqualTo(clock.upperBoundMicros());
    }

    @Test
    void theHomeIsInASampledTable() {
        CompletableFuture<Long> commit = app.client.commit(List.of(
                puts(app.plain, 1, 1).getFirst(), puts(app.sampled, 1, 1).getFirst()));
        List<Long> homes = new ArrayList<>();
        scene.network.observe(packet -> {
            if (app.sent(packet, StepCase.DECIDE)) {
                homes.add(((CommitRequest) packet.message()).getTableId());
            }
        });

        world.await(commit);

        assertThat(homes).containsExactly(app.sampled.id());
    }

    @ParameterizedTest
    @ValueSource(longs = {2, 60})
    void aConditionThatFailsWritesNothing(long checkedKey) {
        world.await(app.plain.put(List.of(checkedKey, 0L)));
        long read = scene.row(PLAIN, checkedKey).orElseThrow().commitTimestamp();
        List<TableWrite> writes = List.of(
                puts(app.plain, 5, 1).getFirst(),
                new TableWrite(app.plain, Write.checkUnchanged(Key.of(checkedKey), read)));
        world.await(app.client.commit(writes));
        world.await(app.commit(PLAIN, 6, 1, checkedKey));

        scene.assertFails(app.client.commit(writes), SqlState.SERIALIZATION_FAILURE);

        assertThat(scene.values(PLAIN, 1, checkedKey)).containsOnly(6L);
        scene.assertUnlocked(PLAIN, 1, checkedKey);
    }

    @Test
    void badListsAreRefusedAtOnce() {
        assertThatThrownBy(() -> app.commit(PLAIN, 1, 1, 30, 1)).hasMessageContaining("two writes to row (1)");
        assertThatThrownBy(() -> app.client.commit(puts(scene.witness.plain, 1, 1)))
                .hasMessageContaining("another client");
        assertThatThrownBy(() -> app.client.commit(List.of(new TableWrite(app.plain, put(app.sampled, 1, 1)))))
                .hasMessageContaining("not made for this table");
    }

    @Test
    void aWriteThatMissedCanBeStagedAnewAndCannotMissAgain() {
        CommitAttempt attempt = app.client.beginCommit();
        Write stale = put(app.plain, 30, 8).ifUnchangedSince(1);
        CommitResult first = world.await(
                attempt.commit(List.of(puts(app.plain, 8, 1).getFirst(), new TableWrite(app.plain, stale))));
        assertThat(((CommitResult.Missed) first).results())
                .extracting(StageResult::isStaged)
                .containsExactly(true, false);

        long read = scene.row(PLAIN, 30).orElseThrow().commitTimestamp();
        CompletableFuture<WriteResult> rival = app.plain.put(List.of(30L, 9L));
        scene.runMillis(300);
        CommitResult second =
                world.await(attempt.commit(List.of(new TableWrite(app.plain, stale.ifUnchangedSince(read)))));

        assertThat(world.await(rival).commitTimestamp()).isGreaterThan(((CommitResult.Committed) second).timestamp());
        assertThat(scene.values(PLAIN, 1, 30)).containsExactly(8L, 9L);
    }

    @Test
    void aLargeCommitGoesThroughSplitsMovesAndFailoversAndOutlastsTheLapse() {
        CommitAttempt attempt = app.client.beginCommit();
        for (int round = 0; round < 6; round++) {
            int offset = round;
            long[] keys = LongStream.range(0, 3_000).map(i -> 6 * i + offset).toArray();
            world.await(attempt.room());
            assertThat(world.await(attempt.stage(puts(app.sampled, 4, keys)))).allMatch(StageResult::isStaged);
            switch (round) {
                case 0, 4 -> scene.base.split(5_000 + 1_000 * round);
                case 1 -> scene.base.leader(30).restart();
                case 2 -> scene.base.moveOffLeader(10_000);
                default -> scene.runMillis(5_000);
            }
        }
        assertThat(scene.values(SAMPLED, SPREAD)).containsOnly(0L);

        long timestamp = ((CommitResult.Committed) world.await(attempt.commit(List.of()))).timestamp();

        List<Row> rows = new ArrayList<>();
        for (Optional<KeyRange> rest = Optional.of(KeyRange.ALL); rest.isPresent(); ) {
            var page = world.await(scene.witness.sampled.scanPage(rest.get(), 5_000));
            rows.addAll(page.rows());
            rest = page.rest();
        }
        assertThat(rows).hasSize(18_000).allMatch(row -> row.commitTimestamp() == timestamp);
    }

    @Test
    void aLargeCommitIsNotStagedAgainForAShortStall() {
        CommitAttempt attempt = app.client.beginCommit();
        world.await(
                attempt.stage(puts(app.plain, 1, LongStream.range(0, 120_000).toArray())));
        CompletableFuture<CommitResult> commit = attempt.commit(puts(app.sampled, 1, 1));
        scene.holdUntil(1, packet -> app.sent(packet, StepCase.DECIDE));

        scene.runMillis(85);
        scene.network.release();

        assertThat(world.await(commit)).isInstanceOf(CommitResult.Committed.class);
    }

    @Test
    void staleRoutesCostNoAttempt() {
        scene.base.split(10);
        scene.base.merge(60);

        world.await(app.commit(SAMPLED, 2, 1, 15));
        world.await(app.commit(SAMPLED, 3, 30, 60));

        assertThat(scene.values(SAMPLED, 1, 15, 30, 60)).containsExactly(2L, 2L, 3L, 3L);
    }

    @Test
    void thereIsNoRoomWhileManyBytesAreUnanswered() {
        CommitAttempt attempt = app.client.beginCommit();
        scene.network.hold(packet -> packet.message() instanceof WriteRequest);
        var _ = attempt.stage(puts(app.plain, 1, LongStream.range(0, 250_000).toArray()));

        CompletableFuture<Void> room = attempt.room();
        scene.runMillis(100);
        assertThat(room).isNotDone();

        world.await(attempt.abort());
        scene.assertFails(room, SqlState.QUERY_CANCELED);
    }

    @Test
    void anAbortUnlocksTheKeysWithoutWaitingForALapse() {
        CommitAttempt attempt = app.client.beginCommit();
        world.await(attempt.stage(puts(app.plain, 1, SPREAD)));

        world.await(attempt.abort());

        CompletableFuture<Long> rival = scene.witness.commit(PLAIN, 2, SPREAD);
        scene.runMillis(500);
        assertThat(rival).isCompleted();
        scene.assertFails(attempt.commit(List.of()), SqlState.QUERY_CANCELED);
    }

    @ParameterizedTest
    @ValueSource(longs = {2, 60})
    void anAbortAfterTheDecisionHasLeftChangesNothing(long otherKey) {
        CommitAttempt attempt = app.client.beginCommit();
        CompletableFuture<CommitResult> commit = attempt.commit(puts(app.plain, 1, 1, otherKey));
        scene.holdUntil(
                1,
                packet -> app.sent(packet, StepCase.DECIDE)
                        || (packet.message() instanceof WriteResponse answer
                                && answer.getStaged().hasOutcome()));

        CompletableFuture<Void> aborted = attempt.abort();
        scene.runMillis(20);
        assertThat(aborted).isNotDone();
        scene.network.release();

        assertThat(world.await(commit)).isInstanceOf(CommitResult.Committed.class);
        assertThat(scene.values(PLAIN, 1, otherKey)).containsOnly(1L);
    }

    @Test
    void theYoungerOfTwoRivalsStartsAgainAndKeepsItsAge() {
        Program rival = scene.start("rival");
        CommitAttempt older = app.client.beginCommit();
        CommitAttempt younger = rival.client.beginCommit();
        CommitAttempt youngest = scene.witness.client.beginCommit();
        world.await(older.stage(puts(app.plain, 1, 1)));
        scene.runMillis(100);
        world.await(younger.stage(puts(rival.plain, 2, 30)));
        scene.runMillis(100);
        world.await(youngest.stage(puts(scene.witness.plain, 3, 60)));

        CompletableFuture<CommitResult> olderResult = older.commit(puts(app.plain, 1, 30));
        assertThatThrownBy(() -> world.await(younger.commit(puts(rival.plain, 2, 1))))
                .isInstanceOf(RestartCommitException.class);
        assertThat(world.await(olderResult)).isInstanceOf(CommitResult.Committed.class);
        // A part that has yet to be told would still count as an older rival's. A read of its key waits for that.
        assertThat(scene.values(PLAIN, 1, 30)).containsOnly(1L);

        CompletableFuture<CommitResult> again = younger.next().commit(puts(rival.plain, 2, SPREAD));
        scene.runMillis(2_000);
        assertThat(again).as("it waits for the youngest").isNotDone();
        world.await(youngest.abort());
        assertThat(world.await(again)).isInstanceOf(CommitResult.Committed.class);
        assertThat(scene.values(PLAIN, SPREAD)).containsOnly(2L);
    }

    @Test
    void aCommitThatWaitsForALockTooLongFails() {
        Program hasty = scene.start("hasty", Duration.ofSeconds(2));
        world.await(app.client.beginCommit().stage(puts(app.plain, 1, 30)));

        scene.assertFails(hasty.commit(PLAIN, 2, SPREAD), SqlState.OVERLOADED);

        scene.assertUnlocked(PLAIN, 1, 60);
    }

    /** Each commits again as soon as it has its answer, which favours whoever has just had the lock. */
    @Test
    void rivalsForTheSameKeysTakeTurns() {
        List<Program> rivals =
                IntStream.range(0, 12).mapToObj(i -> scene.start("rival" + i)).toList();
        List<Program> winners = new ArrayList<>();

        world.await(Futures.all(
                rivals.stream().map(rival -> commitUntil(rival, winners, 120)).toList()));

        assertThat(rivals.stream().map(rival -> Collections.frequency(winners, rival)))
                .allMatch(wins -> wins >= 9);
        assertThat(scene.values(PLAIN, SPREAD).stream().distinct()).hasSize(1);
    }

    private CompletableFuture<Long> commitUntil(Program rival, List<Program> winners, int total) {
        return rival.commit(PLAIN, world.random().nextLong(), SPREAD).thenCompose(timestamp -> {
            winners.add(rival);
            return winners.size() >= total
                    ? CompletableFuture.completedFuture(timestamp)
                    : commitUntil(rival, winners, total);
        });
    }

    @Test
    void aCommitKeepsItsPlaceAmongItsClientsWrites() {
        scene.network.hold(packet -> packet.message() instanceof WriteRequest request && !request.hasStage());
        CompletableFuture<WriteResult> before = app.plain.put(List.of(1L, 1L));
        CompletableFuture<Long> commit = app.commit(PLAIN, 2, SPREAD);
        scene.runMillis(200);
        scene.base.stopHolding();
        CompletableFuture<WriteResult> after = app.plain.put(List.of(30L, 3L));
        scene.runMillis(200);
        scene.network.release();

        assertThat(List.of(
                        world.await(before).commitTimestamp(),
                        world.await(commit),
                        world.await(after).commitTimestamp()))
                .isSorted();
        assertThat(scene.values(PLAIN, SPREAD)).containsExactly(2L, 3L, 2L);
    }

    @Test
    void aCommitWhoseDecisionsAreAllSlowGetsThroughAtItsThirdAttempt() {
        Set<CommitId> attempts = new HashSet<>();
        scene.network.hold(packet -> {
            if (app.sent(packet, StepCase.DECIDE)) {
                attempts.add(((CommitRequest) packet.message()).getStep().getCommit());
                world.schedule(Duration.ofMillis(800).toNanos(), () -> scene.network.release(packet::equals));
            }
            return app.sent(packet, StepCase.DECIDE);
        });

        world.await(app.commit(SAMPLED, 1, SPREAD));

        assertThat(attempts).hasSize(3);
    }

    /** The other parts give up before the home is held, and a renewal finds them gone. So the coordinator never comes to decide. */
    @Test
    void aCommitWhoseHoldsAreSlowGetsALongerLeadToo() {
        List<Long> leads = new ArrayList<>();
        scene.network.hold(packet -> {
            boolean isSlow = app.sent(packet, StepCase.HOLD)
                    && packet.message() instanceof CommitRequest request
                    && request.getKey()
                            .equals(request.getStep()
                                    .getHold()
                                    .getHome()
                                    .getKeys()
                                    .getStart());
            if (isSlow) {
                leads.add(((CommitRequest) packet.message()).getStep().getHold().getLeadMicros());
                world.schedule(Duration.ofMillis(800).toNanos(), () -> scene.network.release(packet::equals));
            }
            return isSlow;
        });

        world.await(commitInSteps(app.client.beginCommit()));

        assertThat(leads).hasSize(4).isSorted();
    }

    private CompletableFuture<CommitResult> commitInSteps(CommitAttempt attempt) {
        return attempt.stage(puts(app.sampled, 1, SPREAD))
                .thenCompose(_ -> attempt.commit(List.of()))
                .exceptionallyCompose(failure -> MinitableException.from(failure) instanceof RestartCommitException
                        ? commitInSteps(attempt.next())
                        : CompletableFuture.failedFuture(failure));
    }

    @Test
    void tabletsWithSlowLogsLengthenTheLeadOfAFirstAttempt() {
        scene.cluster.nodes(NodeRole.TABLET).forEach(node -> node.slowSyncs(Duration.ofSeconds(1)));
        CommitAttempt attempt = app.client.beginCommit();
        world.await(attempt.stage(puts(app.sampled, 1, SPREAD)));
        world.await(attempt.stage(puts(app.sampled, 1, 2, 31, 61)));
        List<Long> leads = new ArrayList<>();
        scene.network.observe(packet -> {
            if (packet.message() instanceof CommitResponse answer
                    && answer.getState().getHeldAt() != 0) {
                leads.add(answer.getState().getHeldAt() - answer.getState().getTime());
            }
        });

        world.await(attempt.commit(List.of()).handle((_, _) -> true));

        assertThat(leads).anyMatch(micros -> micros > 400_000);
    }

    @Test
    void theLeadIsShortAgainAfterOneQuickDecision() {
        scene.network.setConditions(new VirtualNetwork.Conditions(Duration.ofMillis(100), 0, 0, 0, Duration.ZERO));
        for (int i = 0; i < 10; i++) {
            world.await(app.commit(SAMPLED, i, SPREAD));
        }
        scene.cluster.heal();
        scene.runMillis(3_000);
        world.await(app.commit(SAMPLED, 1, SPREAD));
        long startNanos = world.nowNanos();

        world.await(app.commit(SAMPLED, 2, SPREAD));

        assertThat(Duration.ofNanos(world.nowNanos() - startNanos)).isLessThan(Duration.ofMillis(250));
    }

    @Test
    void theLeadGrowsUntilASlowNetworkCommitsAtTheFirstTry() {
        scene.network.setConditions(new VirtualNetwork.Conditions(Duration.ofMillis(30), 0, 0, 0, Duration.ZERO));
        for (int i = 0; i < 20; i++) {
            world.await(app.commit(SAMPLED, i, SPREAD));
        }
        List<Object> decisions = new ArrayList<>();
        scene.network.observe(packet -> {
            if (app.sent(packet, StepCase.DECIDE)) {
                decisions.add(packet.message());
            }
        });

        for (int i = 0; i < 20; i++) {
            world.await(app.commit(SAMPLED, i, SPREAD));
        }

        assertThat(decisions).hasSizeBetween(20, 22);
    }
}
