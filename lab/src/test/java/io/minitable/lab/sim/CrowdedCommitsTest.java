package io.minitable.lab.sim;

import static io.minitable.lab.sim.CommitScene.PLAIN;
import static io.minitable.lab.sim.CommitScene.SAMPLED;
import static io.minitable.lab.sim.CommitScene.SPREAD;
import static io.minitable.lab.sim.CommitScene.put;
import static io.minitable.lab.sim.CommitScene.puts;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.client.CommitAttempt;
import io.minitable.client.CommitResult;
import io.minitable.client.Table;
import io.minitable.client.TableWrite;
import io.minitable.core.SqlState;
import io.minitable.lab.sim.CommitScene.Program;
import io.minitable.protocol.CommitStep.StepCase;
import io.minitable.protocol.NodeRole;
import io.minitable.rpc.Futures;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits that are large or many get through an overloaded cluster, without throwing away what they have staged. */
class CrowdedCommitsTest {
    private final CommitScene scene = new CommitScene();
    private final World world = scene.world;
    private final Program app = scene.start("app");

    @Test
    void partsThatAreInNobodysWayOutlastRenewalsThatAreStuckInAQueue() {
        CommitAttempt attempt = app.client.beginCommit();
        world.await(attempt.stage(puts(app.sampled, 1, SPREAD)));
        scene.network.hold(packet -> app.sent(packet, StepCase.RENEW));
        scene.runMillis(15_000);
        scene.network.release();

        assertThat(world.await(attempt.commit(List.of()))).isInstanceOf(CommitResult.Committed.class);
    }

    /** The servers' syncs are slow, and nobody waits for an answer before giving the next commit. */
    @ParameterizedTest
    @ValueSource(ints = {1, 30})
    void aBurstWaitsInItsClientsAndNotInHeldParts(int clients) {
        List<Program> programs = IntStream.range(0, clients)
                .mapToObj(i -> scene.start("burst" + i))
                .toList();
        for (long key : SPREAD) {
            scene.base.split(1_000_000 * key);
        }
        scene.cluster.nodes(NodeRole.TABLET).forEach(node -> node.slowSyncs(Duration.ofMillis(60)));
        CompletableFuture<List<Long>> commits = Futures.all(IntStream.range(0, 3_000)
                .mapToObj(i ->
                        programs.get(i % clients).commit(SAMPLED, 1, 1_000_000 + i, 30_000_000 + i, 60_000_000 + i))
                .toList());

        long worstAgeMillis = 0;
        while (!commits.isDone()) {
            scene.runMillis(50);
            worstAgeMillis = Math.max(worstAgeMillis, scene.base.ageMillis());
        }
        scene.runMillis(5_000);

        assertThat(world.await(commits)).hasSize(3_000);
        assertThat(worstAgeMillis).isLessThan(1_000);
        assertThat(parts()).isZero();
    }

    private long parts() {
        return scene.cluster.nodes(NodeRole.TABLET).stream()
                .mapToLong(node -> (long) node.process()
                        .meters()
                        .get("minitable.tablet.commit.parts")
                        .gauge()
                        .value())
                .sum();
    }

    @Test
    void aClientHoldsOnlySoManyCommitsAtOnceHoweverManyAreStaged() {
        List<CommitAttempt> attempts = new ArrayList<>();
        for (long key = 100; key < 300; key++) {
            attempts.add(app.client.beginCommit());
            world.await(attempts.getLast().stage(puts(app.plain, 1, key)));
        }
        world.await(app.commit(PLAIN, 1, SPREAD));
        scene.network.hold(packet -> app.sent(packet, StepCase.HOLD));

        List<CompletableFuture<CommitResult>> commits =
                attempts.stream().map(attempt -> attempt.commit(List.of())).toList();
        scene.runMillis(100);
        assertThat(scene.network.heldCount()).isEqualTo(64);

        scene.network.release();
        assertThat(world.await(Futures.all(commits))).allMatch(CommitResult.Committed.class::isInstance);
    }

    @Test
    void commitsThatAreStuckOnLocksLeaveRoomForOthers() {
        long[] locked = LongStream.range(100, 200).toArray();
        world.await(scene.witness.client.beginCommit().stage(puts(scene.witness.plain, 1, locked)));
        List<CompletableFuture<Long>> free = new ArrayList<>();
        for (long key : locked) {
            var _ = app.commit(PLAIN, 2, key);
            free.add(app.commit(PLAIN, 2, key + 1_000));
        }

        scene.runMillis(5_000);

        assertThat(free).allMatch(commit -> commit.state() == Future.State.SUCCESS);
    }

    @Test
    void oneRenewalForEachServerKeepsAllItsPartsFromRivals() {
        world.await(scene.base.workload.beginTable("wide", 40, 1));
        Table wide = world.await(app.client.tableAsync("wide"));
        Table rivals = world.await(scene.witness.client.tableAsync("wide"));
        long[] keys = LongStream.range(0, 64).toArray();
        CommitAttempt attempt = app.client.beginCommit();
        world.await(attempt.stage(puts(wide, 1, keys)));
        LongStream.of(keys).forEach(key -> rivals.write(put(rivals, key, 2)));
        var renewals = new AtomicInteger();
        scene.network.observe(packet -> renewals.addAndGet(app.sent(packet, StepCase.RENEW) ? 1 : 0));

        scene.runMillis(10_000);

        assertThat(renewals).as("twice a second for four servers").hasValueBetween(20, 84);
        assertThat(world.await(attempt.commit(List.of()))).isInstanceOf(CommitResult.Committed.class);
    }

    @Test
    void aLongCommitOnSlowRoundTripsIsHeldFarEnoughAheadTheFirstTime() {
        scene.network.delayFrom(app.name, 1, Duration.ofMillis(300));
        CommitAttempt attempt = app.client.beginCommit();
        world.await(attempt.stage(puts(app.sampled, 1, SPREAD)));
        scene.runMillis(2_000);

        assertThat(world.await(attempt.commit(List.of()))).isInstanceOf(CommitResult.Committed.class);
    }

    @Test
    void anAttemptWaitsForTheLastOnesRowsToBeDiscardedHoweverLongThatTakes() {
        Program hasty = scene.start("hasty", Duration.ofSeconds(1));
        List<TableWrite> rows =
                puts(hasty.plain, 1, LongStream.range(100, 30_100).toArray());
        CommitAttempt first = hasty.client.beginCommit();
        world.await(first.stage(rows));
        scene.network.hold(packet -> hasty.sent(packet, StepCase.RENEW));
        scene.cluster
                .nodes(NodeRole.TABLET)
                .forEach(node -> scene.network.delayFrom(node.name(), 1, Duration.ofMillis(80)));
        world.await(scene.witness.plain.write(put(scene.witness.plain, 100, 2)));
        scene.network.release();
        scene.assertFails(first.stage(puts(hasty.plain, 1, 99)), SqlState.SERIALIZATION_FAILURE);

        assertThat(world.await(first.next().stage(List.of(rows.getLast())))
                        .getFirst()
                        .isStaged())
                .isTrue();
    }
}
