package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.Settings;
import io.minitable.core.TableSchema;
import io.minitable.protocol.NodeRole;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Analysts read one table, while another on the same three servers has more writes than those can replicate. */
class OverloadedServerTest {
    private static final TableSchema SCHEMA =
            TableSchema.of(List.of(Column.of("id", ColumnType.BIGINT), Column.of("body", ColumnType.TEXT)), "id");
    private static final int KEYS = 120;

    private final SampleScene scene = new SampleScene(new World(1), 3, 6, Map.of(), "100%");
    private final World world = scene.world;
    private List<Table> writers;
    private long acknowledged;

    private record Outcome(long worstAgeMillis, long writesASecond) {}

    @BeforeEach
    void createTheOtherTable() {
        List<Key> splits = LongStream.range(1, 12)
                .mapToObj(part -> Key.of(part * KEYS / 12))
                .toList();
        world.await(scene.cluster.control().createTable("large", SCHEMA, splits, List.of()));
        Catalog.Table large = scene.cluster.catalog().requireTable("large");
        writers = IntStream.range(0, 7)
                .mapToObj(number -> MinitableClient.on(
                                world.start("writer-" + number, Settings.defaults()),
                                SimulatedCluster.CONTROLLERS,
                                ClientOptions.DEFAULTS)
                        .table(large))
                .toList();
        scene.runSeconds(2);
    }

    @AfterEach
    void healAndCheck() {
        scene.network.setBytesPerSecond(Long.MAX_VALUE);
        scene.cluster.heal();
        world.await(scene.cluster.control().dropTable("large"));
        scene.finish();
    }

    /** Each leader's links carry 500 rows a second. */
    @Test
    void itsWritersWaitAndTheAnalystsDoNot() {
        scene.network.setBytesPerSecond(4_000_000);

        Outcome outcome = offer(2_000, 8_000);

        assertThat(outcome.worstAgeMillis()).isLessThan(500);
        assertThat(outcome.writesASecond())
                .as("three quarters of what the links carry")
                .isGreaterThan(1_125);
    }

    @Test
    void slowDisksAreNotTakenForOverload() {
        scene.cluster.nodes(NodeRole.TABLET).forEach(server -> server.slowSyncs(Duration.ofMillis(200)));

        assertThat(offer(3_000, 1).writesASecond()).isGreaterThan(2_700);
    }

    @Test
    void distanceIsNotTakenForOverload() {
        scene.cluster
                .nodes(NodeRole.TABLET)
                .forEach(server -> scene.network.delayFrom(server.name(), 1, Duration.ofMillis(40)));
        scene.runSeconds(20);

        assertThat(offer(3_000, 1).writesASecond()).isGreaterThan(2_700);
    }

    /** Measures the last three seconds of five. */
    private Outcome offer(int writesASecond, int bytes) {
        String body = "x".repeat(bytes);
        for (long write = 0; write < 5L * writesASecond; write++) {
            Table writer = writers.get((int) (write % writers.size()));
            long key = world.random().nextLong(KEYS);
            world.schedule(
                    write * 1_000_000_000 / writesASecond,
                    () -> writer.put(List.of(key, body)).thenRun(() -> acknowledged++));
        }
        scene.runSeconds(2);
        long before = acknowledged;
        long beganNanos = world.nowNanos();
        long worstAgeMillis = 0;
        while (world.nowNanos() - beganNanos < Duration.ofSeconds(3).toNanos()) {
            worstAgeMillis = Math.max(worstAgeMillis, scene.ageMillis());
        }
        return new Outcome(worstAgeMillis, (acknowledged - before) * 1_000_000_000 / (world.nowNanos() - beganNanos));
    }
}
