package io.minitable.lab.sim;

import static io.minitable.lab.sim.CommitScene.PLAIN;
import static io.minitable.lab.sim.CommitScene.SAMPLED;
import static io.minitable.lab.sim.CommitScene.SPREAD;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.client.TableWrite;
import io.minitable.protocol.CommitRequest;
import io.minitable.protocol.CommitStep.StepCase;
import io.minitable.simulation.VirtualNetwork.Packet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Another session's DROP or TRUNCATE of one of a commit's tables leaves all of the commit in the other table, or none. */
class ErasuresInCommitsTest {
    private final CommitScene scene = new CommitScene();
    private final CommitScene.Program program = scene.start("program");

    /** The sampled table has the home. One tablet of the table that stays is cut off from the commit, and the program dies. */
    @ParameterizedTest
    @CsvSource({"docs, true", "docs, false", "plain, true"})
    void aPartThatHasYetToBeToldIsNotLeftOut(String erased, boolean drops) {
        String kept = erased.equals(SAMPLED) ? PLAIN : SAMPLED;
        long tabletId = scene.cluster.tablets().stream()
                .filter(tablet -> tablet.getTableName().equals(kept))
                .toList()
                .getLast()
                .getRoute()
                .getTabletId();
        Predicate<Packet> tells = packet -> packet.message() instanceof CommitRequest request
                && request.getStep().hasTell()
                && request.getTabletId() == tabletId;
        Predicate<Packet> questions = packet -> packet.message() instanceof CommitRequest request
                && request.getStep().hasDecide()
                && !program.sent(packet, StepCase.DECIDE);
        var _ = commit();
        scene.holdUntil(1, tells.or(questions));
        scene.runMillis(20);
        program.process.crash();

        CompletableFuture<String> erasure = erase(erased, drops);
        scene.runMillis(5_000);
        scene.network.loseHeld();
        scene.base.stopHolding();

        scene.world.await(erasure);
        assertThat(scene.values(kept, SPREAD)).containsOnly(1L);
    }

    @ParameterizedTest
    @CsvSource({"docs, true", "plain, true", "plain, false"})
    void aDecisionThatComesAfterTheErasureCommitsNothing(String erased, boolean drops) {
        CompletableFuture<Long> commit = commit();
        scene.holdUntil(1, packet -> program.sent(packet, StepCase.DECIDE));

        scene.world.await(erase(erased, drops));
        scene.network.release();

        scene.base.runUntil(commit::isDone);
        String kept = erased.equals(SAMPLED) ? PLAIN : SAMPLED;
        assertThat(commit).isCompletedExceptionally();
        assertThat(scene.values(kept, SPREAD)).containsOnly(0L);
        scene.assertUnlocked(kept, SPREAD);
    }

    private CompletableFuture<Long> commit() {
        List<TableWrite> writes = new ArrayList<>(CommitScene.puts(program.sampled, 1, SPREAD));
        writes.addAll(CommitScene.puts(program.plain, 1, SPREAD));
        return program.client.commit(writes);
    }

    private CompletableFuture<String> erase(String table, boolean drops) {
        return drops
                ? scene.cluster.control().dropTable(table)
                : scene.cluster.control().truncateTable(table);
    }
}
