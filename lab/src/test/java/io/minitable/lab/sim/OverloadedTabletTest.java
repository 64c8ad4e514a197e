package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Settings;
import io.minitable.core.TableSchema;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A tablet that is offered more than its links carry lags under any leader, so an election would only cost writes. */
class OverloadedTabletTest {
    private static final TableSchema SCHEMA =
            TableSchema.of(List.of(Column.of("id", ColumnType.BIGINT), Column.of("body", ColumnType.TEXT)), "id");

    private final World world = new World(1);
    private final SimulatedCluster cluster = new SimulatedCluster(world, Map.of(), 3, 2);

    @Test
    void itsClientsSendLittleThatItRefuses() {
        cluster.awaitHealthy();
        world.await(cluster.control().createTable("large", SCHEMA, List.of(), List.of()));
        Catalog.Table large = cluster.catalog().requireTable("large");
        List<Table> writers = IntStream.range(0, 24)
                .mapToObj(number -> MinitableClient.on(
                                world.start("writer-" + number, Settings.defaults()),
                                SimulatedCluster.CONTROLLERS,
                                ClientOptions.DEFAULTS)
                        .table(large))
                .toList();
        world.network().setBytesPerSecond(2_000_000);
        String body = "x".repeat(16_000);
        var sent = new AtomicLong();
        var acknowledged = new AtomicLong();
        world.network().observe(packet -> {
            if (packet.message() instanceof WriteRequest request) {
                sent.addAndGet(request.getMutationsCount());
            }
        });

        for (long key = 0; key < 12_000; key++) {
            if (key == 8_000) {
                sent.set(0);
                acknowledged.set(0);
            }
            writers.get((int) (key % writers.size()))
                    .put(List.of(key % 48, body))
                    .thenRun(acknowledged::incrementAndGet);
            world.runFor(Duration.ofMillis(3));
        }

        assertThat(acknowledged.get())
                .as("of the 1,500 that the links carry in 12 s")
                .isGreaterThan(1_350);
        assertThat(sent.get()).isLessThan(acknowledged.get() * 3 / 2);
    }

    @Test
    void itsLeaderIsNotTakenForLate() {
        cluster.awaitHealthy();
        world.await(cluster.control().createTable("large", SCHEMA, List.of(), List.of()));
        Table table = MinitableClient.on(
                        cluster.operator().process(), SimulatedCluster.CONTROLLERS, ClientOptions.DEFAULTS)
                .table(cluster.catalog().requireTable("large"));
        world.network().setBytesPerSecond(4_000_000);
        world.runFor(Duration.ofSeconds(2));
        String body = "x".repeat(100_000);

        world.await(CompletableFuture.allOf(LongStream.range(0, 100)
                .mapToObj(key -> table.put(List.of(key, body)))
                .toArray(CompletableFuture<?>[]::new)));

        assertThat(cluster.counts()).containsEntry("minitable.replication.events peer_late tablet", 0.0);
    }
}
