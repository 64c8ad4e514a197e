package io.minitable.lab.sim;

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
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Large commits that share no key get through an overloaded cluster, without throwing away what they have staged. */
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
