package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.control.agent.CopyCheck;
import io.minitable.simulation.World;
import io.minitable.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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
    @KnownBug(value = "a replica on a full disk counts as sound", failsWith = WRITTEN)
    void besideAFullDisk() {
        cluster.node("t3").disks().log().setFreeBytes(6 << 20);
        cluster.node("t3").disks().rows().setFreeBytes(6 << 20);

        assertWritesOutlastStopping("t1");
    }

    @Test
    @KnownBug(value = "an answer reserves nothing", failsWith = WRITTEN)
    void twoThatAskTogether() {
        assertWritesOutlastStopping("t1", "t2");
    }

    @Test
    @KnownBug(value = "the count of replicas ignores cut links", failsWith = WRITTEN)
    void theOnlyRelayBetweenTheOthers() {
        List.of("t2", "g1", "g2", "operator").forEach(other -> world.network().cut("t1", other));

        assertWritesOutlastStopping("t3");
    }

    private void assertWritesOutlastStopping(String... names) {
        world.runFor(Duration.ofSeconds(20));
        world.await(table.put(List.of(1L, 1L)));
        Map<SimulatedNode, CompletableFuture<Optional<String>>> objections = Maps.toMap(
                Stream.of(names).map(cluster::node).toList(),
                node -> new CopyCheck(node.process(), node.agent()).objectionToStopping());
        objections.values().forEach(world::await);

        objections.keySet().stream()
                .filter(node -> objections.get(node).join().isEmpty())
                .forEach(SimulatedNode::stop);
        world.runFor(Duration.ofSeconds(10));

        boolean written = world.await(table.put(List.of(1L, 2L)).handle((_, failure) -> failure == null));
        assertThat(written).as(WRITTEN).isTrue();
    }
}
