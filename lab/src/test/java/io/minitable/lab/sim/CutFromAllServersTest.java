package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.core.Settings;
import io.minitable.protocol.NodeRole;
import io.minitable.simulation.VirtualProcess;
import io.minitable.simulation.World;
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
    void itsWritesResumeWithinFiveSeconds() {
        LongStream.rangeClosed(1, 10).forEach(seed -> writeAcrossACut(seed, "g1"));
    }

    @Test
    void soDoThoseOfAJavaClientThatIsNoNode() {
        LongStream.rangeClosed(1, 3).forEach(seed -> writeAcrossACut(seed, "app"));
    }

    private static void writeAcrossACut(long seed, String writer) {
        World world = new World(seed);
        world.network().allowRelays();
        SimulatedCluster cluster = new SimulatedCluster(world, Map.of(), 18, 2);
        cluster.awaitHealthy();
        Workload workload = new Workload(cluster);
        workload.createTable("docs", 1, 1);
        VirtualProcess process = writer.equals("app")
                ? world.start(writer, Settings.defaults())
                : cluster.node(writer).process();
        Table table = MinitableClient.on(process, SimulatedCluster.CONTROLLERS, ClientOptions.DEFAULTS)
                .table(cluster.catalog().requireTable("docs"));
        world.await(table.put(List.of(1L, 1L)));
        world.runFor(Duration.ofSeconds(3));

        cluster.nodes(NodeRole.TABLET).forEach(server -> world.network().cut(writer, server.name()));

        CompletableFuture<?> write = table.put(List.of(1L, 2L));
        workload.requireSoon("writes", Duration.ofSeconds(5), write::isDone);
        assertThat(write).isCompleted();
    }
}
