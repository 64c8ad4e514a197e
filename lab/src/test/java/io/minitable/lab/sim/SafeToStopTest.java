package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.control.agent.CopyCheck;
import io.minitable.protocol.NodeRole;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A tablet goes on taking writes once the nodes that were told that they can stop have done so. */
class SafeToStopTest {
    private static final String WRITTEN = "a write after the stop";

    private final World world = new World(1);
    private final SimulatedCluster cluster;
    private final Table table;

    SafeToStopTest() {
        world.network().allowRelays();
        cluster = new SimulatedCluster(world, Map.of(), 3, 0);
        cluster.awaitHealthy();
        world.await(cluster.control().createTable("docs", Workload.SCHEMA, List.of(), List.of()));
        table = MinitableClient.on(cluster.operator().process(), SimulatedCluster.CONTROLLERS, ClientOptions.DEFAULTS)
                .table(cluster.catalog().requireTable("docs"));
    }

    @Test
    void oneOfThreeSoundServersStops() {
        assertWritesOutlastStopping("t1");

        assertThat(cluster.node("t1").isRunning()).isFalse();
    }

    @Test
    void besideAFullDisk() {
        cluster.node("t3").disks().log().setFreeBytes(6 << 20);
        cluster.node("t3").disks().rows().setFreeBytes(6 << 20);

        assertWritesOutlastStopping("t1");
    }

    @Test
    void twoThatAskTogether() {
        assertWritesOutlastStopping("t1", "t2");
    }

    @Test
    void theOnlyRelayBetweenTheOthers() {
        List.of("t2", "g1", "g2", "operator").forEach(other -> world.network().cut("t1", other));

        assertWritesOutlastStopping("t3");
    }

    @Test
    void aYesOutlastsItsLeaderAndThenLapses() {
        assertThat(objection("t1")).isEmpty();
        cluster.nodes(NodeRole.CONTROLLER).forEach(SimulatedNode::stop);
        cluster.nodes(NodeRole.CONTROLLER).forEach(SimulatedNode::revive);

        assertThat(objection("t2"))
                .contains("t1 has just been told that it may stop, and 1 tablet cannot do without it");
        world.runFor(Duration.ofSeconds(30));
        assertThat(objection("t2")).isEmpty();
    }

    @Test
    void aYesEndsWithTheRestartThatItWasFor() {
        assertThat(objection("t1")).isEmpty();
        cluster.node("t1").stop();
        cluster.node("t1").revive();
        world.runFor(Duration.ofSeconds(4));

        assertThat(objection("t2")).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"TABLET", "CONTROLLER"})
    void exactlyOneOfThreeThatAskTogetherMayStop(NodeRole role) {
        List<CompletableFuture<Optional<String>>> objections =
                cluster.nodes(role).stream().map(SafeToStopTest::ask).toList();

        assertThat(objections)
                .filteredOn(objection -> world.await(objection).isEmpty())
                .hasSize(1);
    }

    @Test
    void aPeerThatIsShuttingDownIsNotCountedOn() {
        cluster.node("t3").agent().fitness().noteStopping();

        assertThat(objection("t1")).contains("t3 is stopping, and 1 tablet cannot do without it");
    }

    private static CompletableFuture<Optional<String>> ask(SimulatedNode node) {
        return new CopyCheck(node.process(), node.agent()).objectionToStopping();
    }

    private Optional<String> objection(String name) {
        return world.await(ask(cluster.node(name)));
    }

    private void assertWritesOutlastStopping(String... names) {
        world.runFor(Duration.ofSeconds(20));
        world.await(table.put(List.of(1L, 1L)));
        Map<SimulatedNode, CompletableFuture<Optional<String>>> objections =
                Maps.toMap(Stream.of(names).map(cluster::node).toList(), SafeToStopTest::ask);
        objections.values().forEach(world::await);

        objections.keySet().stream()
                .filter(node -> objections.get(node).join().isEmpty())
                .forEach(SimulatedNode::stop);
        world.runFor(Duration.ofSeconds(10));

        boolean written = world.await(table.put(List.of(1L, 2L)).handle((_, failure) -> failure == null));
        assertThat(written).as(WRITTEN).isTrue();
    }
}
