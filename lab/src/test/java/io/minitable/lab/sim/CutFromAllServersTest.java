package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.protocol.NodeRole;
import io.minitable.simulation.World;
import io.minitable.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A gateway is cut from 18 tablet servers. Two sample servers and another gateway could relay. */
class CutFromAllServersTest {
    /** Relays are drawn at random, so one seed may be lucky. */
    @Test
    @KnownBug(value = "each search for a relay asks only a few nodes", failsWith = "writes did not resume within")
    void itsWritesResumeWithinFiveSeconds() {
        LongStream.rangeClosed(1, 10).forEach(CutFromAllServersTest::writeAcrossACut);
    }

    private static void writeAcrossACut(long seed) {
        World world = new World(seed);
        world.network().allowRelays();
        SimulatedCluster cluster = new SimulatedCluster(world, Map.of(), 18, 2);
        cluster.awaitHealthy();
        Workload workload = new Workload(cluster);
        workload.createTable("docs", 1, 1);
        Table table = MinitableClient.on(
                        cluster.node("g1").process(), SimulatedCluster.CONTROLLERS, ClientOptions.DEFAULTS)
                .table(cluster.catalog().requireTable("docs"));
        world.await(table.put(List.of(1L, 1L)));
        world.runFor(Duration.ofSeconds(3));

        cluster.nodes(NodeRole.TABLET).forEach(server -> world.network().cut("g1", server.name()));

        CompletableFuture<?> write = table.put(List.of(1L, 2L));
        workload.requireSoon("writes", Duration.ofSeconds(5), write::isDone);
        assertThat(write).isCompleted();
    }
}
