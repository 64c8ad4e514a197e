package io.minitable.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.control.VirtualCluster.Node;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.OperationRequest;
import io.minitable.simulation.VirtualNetwork;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A command that was given up never takes effect behind what comes next. */
class LateCommandsTest {
    private final VirtualCluster cluster = new VirtualCluster(1, 4);
    private final ControlClient client = cluster.client;
    private final VirtualNetwork network = cluster.world.network();

    @BeforeEach
    void createTable() {
        cluster.createTable("docs", 1);
    }

    @Test
    void oneThatFoundTheControllersPausedIsNotCarriedOutWhenTheyResume() {
        long id = cluster.table("docs").getId();
        cluster.controllers().forEach(node -> node.process.pause());

        cluster.assertRefused(client.truncateTable("docs"), SqlState.OUTCOME_UNKNOWN);
        cluster.controllers().forEach(node -> node.process.resume());
        cluster.runSeconds(10);

        assertThat(cluster.table("docs").getId()).isEqualTo(id);
    }

    @Test
    void aCancelledOneDoesNotFollowItsRepetition() {
        giveUp(client::truncateTable, "docs").cancel(false);
        cluster.await(client.truncateTable("docs"));
        long id = cluster.table("docs").getId();

        network.release();
        cluster.runSeconds(20);

        assertThat(cluster.table("docs").getId()).isEqualTo(id);
    }

    @Test
    void aCancelledDrainDoesNotFollowAnUndrain() {
        giveUp(client::drainNode, "t1").cancel(false);
        cluster.await(client.undrainNode("t1"));

        network.release();
        cluster.runSeconds(20);

        assertThat(cluster.listing("t1").getState()).isEqualTo("up");
    }

    @Test
    void thatOfADeadGatewayDoesNotFollowItsRepetitionThroughAnother() {
        Node other = cluster.start("other", NodeRole.GATEWAY);
        cluster.runSeconds(3);
        var _ = giveUp(new ControlClient(other.process, other.agent)::truncateTable, "docs");
        other.process.pause();
        cluster.await(client.truncateTable("docs"));
        long id = cluster.table("docs").getId();

        network.release();
        cluster.runSeconds(20);

        assertThat(cluster.table("docs").getId()).isEqualTo(id);
    }

    @Test
    void ofTwoDrainsAtOnceOneIsRefusedIfTooFewServersWouldRemain() {
        cluster.createTable("wide", 8);
        cluster.runSeconds(3);

        List<CompletableFuture<String>> drains = List.of(client.drainNode("t1"), client.drainNode("t2"));
        cluster.runUntil(() -> drains.stream().allMatch(CompletableFuture::isDone));

        assertThat(drains)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .hasSize(1);
    }

    @Test
    void aStreamOfOtherCommandsDoesNotKeepOneFromGettingThrough() {
        Node other = cluster.start("other", NodeRole.GATEWAY);
        cluster.runSeconds(3);
        ControlClient slow = new ControlClient(other.process, other.agent);
        Predicate<VirtualNetwork.Packet> slowCalls =
                packet -> packet.from().equals("other") && packet.message() instanceof OperationRequest;
        network.hold(slowCalls);

        CompletableFuture<String> truncation = slow.truncateTable("docs");
        while (!truncation.isDone()) {
            cluster.await(client.createSample("docs", Rate.WHOLE));
            network.release(slowCalls);
            cluster.world.runFor(Duration.ofMillis(50));
        }

        assertThat(truncation).isCompleted();
    }

    /** Starts a command, and has the network hold the one call that asks for it. */
    private CompletableFuture<String> giveUp(Function<String, CompletableFuture<String>> command, String argument) {
        String leader = cluster.leader().name();
        network.hold(packet -> network.heldCount() == 0
                && packet.to().equals(leader)
                && packet.message() instanceof OperationRequest request
                && request.getOperationCase() != OperationRequest.OperationCase.OPERATION_NOT_SET);
        CompletableFuture<String> result = command.apply(argument);
        cluster.world.runFor(Duration.ofMillis(200));
        assertThat(network.heldCount()).isOne();
        return result;
    }
}
