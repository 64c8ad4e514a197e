package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.Rate;
import io.minitable.core.TableSchema;
import io.minitable.protocol.FrozenState;
import io.minitable.protocol.NodeRole;
import io.minitable.rpc.Futures;
import io.minitable.rpc.cluster.WatermarkReader;
import io.minitable.rpc.methods.ForwardMethods;
import io.minitable.rpc.methods.TabletAdminMethods;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transfers that take longer than a call usually may. */
class SlowLinksTest {
    private static final String WIDE = "wide";
    private static final int BYTES = 3_000_000;
    private static final TableSchema SCHEMA =
            TableSchema.of(List.of(Column.of("id", ColumnType.BIGINT), Column.of("pad", ColumnType.TEXT)), "id");

    private final SampleScene scene = new SampleScene(1, Map.of(), "100%");

    /** The larger rows cannot be sent in smaller messages. */
    @ParameterizedTest
    @ValueSource(ints = {10_000, 1_000_000})
    void aCatchUpIsNotSentOverAndOver(int rowBytes) {
        Table table = create(List.of());
        scene.world.await(scene.cluster.control().createSample(WIDE, Rate.WHOLE));
        scene.workload.awaitFresh(WIDE);
        List<SimulatedNode> samples = scene.cluster.nodes(NodeRole.SAMPLE);
        samples.forEach(SimulatedNode::pause);
        scene.runSeconds(2);
        long written = fill(table, 0, rowBytes);
        scene.runSeconds(5);
        AtomicLong sent = new AtomicLong();
        scene.network.observe(packet -> {
            if (packet.method().equals(ForwardMethods.CATCH_UP) && packet.to().equals("s1")) {
                sent.addAndGet(packet.message().getSerializedSize());
            }
        });

        scene.network.setBytesPerSecond(200_000);
        samples.forEach(node -> node.process().resume());
        WatermarkReader reader = new WatermarkReader(
                scene.cluster.operator().process(), scene.cluster.operator().agent());
        scene.cluster.await(
                "the watermark",
                () -> scene.world
                                .await(reader.read(List.of(table.id()), Duration.ofSeconds(5)))
                                .watermark(table.id())
                        >= written);

        assertThat(sent.get()).isBetween(1L * BYTES, 2L * BYTES);
    }

    @Test
    void aMergeEndsThoughItsRowsTakeLongToFetch() {
        Table table = create(List.of(Key.of(0L)));
        fill(table, 0, 10_000);
        scene.network.setBytesPerSecond(200_000);
        assertThat(leaders(table)).hasSize(2);

        CompletableFuture<String> merged = scene.cluster.control().mergeTablet(table.id(), Key.of(0L));

        scene.cluster.await("the merge", merged::isDone);
        assertThat(merged).isCompleted();
    }

    @Test
    void largeMergesOnTheSameServersTakeTurnsAndASmallOneWaitsForNone() {
        Table table = create(
                LongStream.range(1, 8).mapToObj(part -> Key.of(1_000 * part)).toList());
        List<Long> large = List.of(1_000L, 3_000L, 5_000L);
        large.forEach(start -> fill(table, start, 10_000));
        scene.runSeconds(10);
        scene.network.hold(packet -> packet.method().equals(TabletAdminMethods.FETCH_FROZEN)
                && packet.message() instanceof FrozenState state
                && state.getSerializedSize() > BYTES);

        var merged = Futures.all(large.stream()
                .map(start -> scene.cluster.control().mergeTablet(table.id(), Key.of(start)))
                .toList());
        scene.runSeconds(5);
        scene.world.await(scene.cluster.control().mergeTablet(table.id(), Key.of(7_000L)));

        assertThat(scene.cluster.tablets())
                .filteredOn(tablet -> tablet.getState().equals("merging"))
                .hasSize(1);
        scene.stopHolding();
        scene.network.release();
        scene.world.await(merged);
    }

    private Set<Long> leaders(Table table) {
        Set<Long> ids = new HashSet<>();
        scene.cluster.tablets().stream()
                .filter(tablet -> tablet.getRoute().getTableId() == table.id())
                .forEach(tablet -> ids.add(tablet.getRoute().getLeaderId()));
        return ids;
    }

    private Table create(List<Key> splitKeys) {
        scene.world.await(scene.cluster.control().createTable(WIDE, SCHEMA, splitKeys, List.of()));
        return MinitableClient.on(
                        scene.cluster.operator().process(), SimulatedCluster.CONTROLLERS, ClientOptions.DEFAULTS)
                .table(scene.cluster.catalog().requireTable(WIDE));
    }

    /** Gives the last commit timestamp. */
    private long fill(Table table, long start, int rowBytes) {
        long timestamp = 0;
        for (long key = start; key < start + BYTES / rowBytes; key++) {
            timestamp = scene.world
                    .await(table.put(List.of(key, "x".repeat(rowBytes))))
                    .commitTimestamp();
        }
        return timestamp;
    }
}
