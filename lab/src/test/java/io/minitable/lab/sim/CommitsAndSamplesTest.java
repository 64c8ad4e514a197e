package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.client.ClientOptions;
import io.minitable.client.CommitAttempt;
import io.minitable.client.CommitResult;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.client.TableWrite;
import io.minitable.client.Write;
import io.minitable.core.CellSet;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.Rate;
import io.minitable.core.Sample;
import io.minitable.protocol.AheadChunk;
import io.minitable.protocol.Delivery;
import io.minitable.protocol.NodeRole;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.WatermarkReader;
import io.minitable.rpc.cluster.WatermarkReading;
import io.minitable.sample.replica.PinnedRead;
import io.minitable.sample.replica.ReadGate;
import io.minitable.simulation.World;
import io.minitable.tablet.api.LocalTablet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Each commit gives all the rows of a table one value, so a sample with two values, or with too few rows, shows half a commit. */
class CommitsAndSamplesTest {
    private static final String TABLE = "loads";
    private static final int ROWS = 16_000;
    private static final Duration STEP = Duration.ofMillis(10);

    private final World world = new World(1);
    private SimulatedCluster cluster;
    private MinitableClient client;
    private Catalog.Table table;
    private Table rows;
    private WatermarkReader watermarks;
    private long value;

    /** Three tablets, of which the middle one has few rows. */
    private void start(Map<String, String> overrides, String rate) {
        Map<String, String> settings = new HashMap<>(overrides);
        settings.put("controller.balance", "off");
        cluster = new SimulatedCluster(world, settings, 4, 2);
        cluster.awaitHealthy();
        SimulatedNode gateway = cluster.operator();
        client = MinitableClient.on(gateway.process(), SimulatedCluster.CONTROLLERS, ClientOptions.DEFAULTS);
        watermarks = new WatermarkReader(gateway.process(), gateway.agent());
        world.await(cluster.control()
                .createTable(TABLE, Workload.SCHEMA, List.of(Key.of(ROWS / 2L), Key.of(ROWS / 2L + 10)), List.of()));
        table = cluster.catalog().requireTable(TABLE);
        rows = world.await(client.tableAsync(TABLE));
        world.await(commit());
        world.await(cluster.control().createSample(TABLE, Rate.parse(rate)));
        cluster.await("the sample", () -> isReady(rate));
        // Idle feeds come to rest.
        world.runFor(Duration.ofSeconds(3));
    }

    @Test
    void theWatermarkPassesALargeCommitBeforeItsRowsAreInPlace() {
        start(Map.of(), "100%");
        long timestamp = world.await(commit());
        readUntil("100%", () -> watermark() >= timestamp);

        assertThat(leaderOf(0).settled()).isLessThan(timestamp);
        finish("100%", timestamp);
        assertThat(count("forward.messages catch_up")).isZero();
        assertThat(count("sample.skipped.changes")).isZero();
    }

    @Test
    void aCommitThatCouldNotGoAheadGoesInChunksOfKeysAndNeedsNoSnapshot() {
        start(Map.of("tablet.forward_message_bytes", "16kb"), "100%");
        long snapshotRows = count("sample.snapshot.rows");
        world.network().hold(packet -> packet.message() instanceof AheadChunk);
        List<Integer> sizes = new ArrayList<>();
        world.network()
                .tap(packet -> sizes.add(packet.message() instanceof Delivery live ? live.getSerializedSize() : 0));

        finish("100%", world.await(commit()));
        assertThat(world.network().heldCount()).isPositive();
        assertThat(Collections.max(sizes)).isBetween(4 << 10, 40 << 10);
        assertThat(count("sample.snapshot.rows")).isEqualTo(snapshotRows);
    }

    @Test
    void replicasThatWereAwayCatchUpOnALargeCommitInChunksOfKeys() {
        start(Map.of("tablet.forward_message_bytes", "16kb"), "100%");
        long snapshotRows = count("sample.snapshot.rows");
        cluster.nodes(NodeRole.SAMPLE).forEach(node -> world.network().isolate(node.name()));
        long timestamp = world.await(commit());
        world.runFor(Duration.ofSeconds(5));
        world.network().heal();

        finish("100%", timestamp);
        assertThat(count("forward.messages catch_up")).isGreaterThan(20);
        assertThat(count("sample.snapshot.rows")).isEqualTo(snapshotRows);
    }

    @Test
    void aRateThatIsAddedAtAnyPointOfACommitShowsAllOfItOrNone() {
        start(Map.of(), "0.001%");
        for (int delayMillis = 0; delayMillis < 60; delayMillis += 3) {
            CompletableFuture<Long> commit = commit();
            world.runFor(Duration.ofMillis(delayMillis));
            world.await(cluster.control().createSample(TABLE, Rate.parse("50%")));
            readUntil("50%", () -> commit.isDone() && isReady("50%"));
            finish("50%", commit.join());
            world.await(cluster.control().dropSample(TABLE, Rate.parse("50%")));
            runUntil(() -> leaderOf(0).completeFrom(Rate.parse("50%").hashes()).isEmpty());
        }
    }

    private CompletableFuture<Long> commit() {
        value++;

        List<TableWrite> writes = LongStream.range(0, ROWS)
                .mapToObj(key -> new TableWrite(
                        rows, Write.put(Key.of(key), rows.schema().valueOf(List.of(key, value)))))
                .toList();
        CommitAttempt attempt = client.beginCommit();
        return attempt.stage(writes)
                .thenCompose(_ -> attempt.commit(List.of()))
                .thenApply(result -> ((CommitResult.Committed) result).timestamp());
    }

    private void runUntil(BooleanSupplier condition) {
        assertThat(world.runUntil(condition, Duration.ofMinutes(1))).isTrue();
    }

    private LocalTablet leaderOf(long key) {
        return cluster.nodes(NodeRole.TABLET).stream()
                .map(node -> node.tabletServer().tablets().find(table.id(), Key.of(key)))
                .filter(tablet -> tablet != null && tablet.leading())
                .findFirst()
                .orElseThrow();
    }

    private WatermarkReading reading() {
        return world.await(watermarks.read(List.of(table.id()), Duration.ofSeconds(10)));
    }

    private long watermark() {
        return reading().watermark(table.id());
    }

    private boolean isReady(String rate) {
        return reading().isReady(table.id(), Sample.ofRows(Rate.parse(rate)));
    }

    /** Reads the sample at each watermark on the way. */
    private void readUntil(String rate, BooleanSupplier condition) {
        for (int step = 0; !condition.getAsBoolean(); step++) {
            assertThat(step).as("steps of the wait").isLessThan(3_000);
            if (isReady(rate)) {
                read(rate, watermark());
            }
            world.runFor(STEP);
        }
    }

    /** The value that the rows have, for each replica that can answer at once. */
    private List<Long> read(String rate, long at) {
        Sample sample = Sample.ofRows(Rate.parse(rate));
        long sampled = LongStream.range(0, ROWS)
                .filter(key -> sample.hashes().contains(Key.of(key).hash()))
                .count();
        List<Long> answers = new ArrayList<>();
        for (SimulatedNode node : cluster.nodes(NodeRole.SAMPLE)) {
            var read = new ReadGate.Read(table.id(), KeyRange.ALL, sample, at, 2, CellSet.NONE);
            world.await(node.process()
                    .submit(() -> node.sampleServer().gate().pin(read, Duration.ZERO))
                    .handle((pin, _) -> {
                        if (pin != null) {
                            List<Long> values = valuesOf(pin, at);
                            assertThat(values.size()).isEqualTo(sampled);
                            assertThat(Set.copyOf(values)).hasSize(1);
                            answers.add(values.getFirst());
                        }
                        return true;
                    }));
        }
        return answers;
    }

    private static List<Long> valuesOf(PinnedRead pin, long at) {
        try (pin) {
            List<Long> values = new ArrayList<>();
            for (long bandId : pin.bandIds()) {
                pin.store()
                        .scan(
                                bandId,
                                KeyRange.ALL,
                                at,
                                row -> values.add((Long) Workload.SCHEMA.valueAt(
                                        1,
                                        Key.from(row.getKey()),
                                        row.getValue().toByteArray())));
            }
            return values;
        }
    }

    /** Both replicas come to show the commit, and agree with the source. */
    private void finish(String rate, long timestamp) {
        readUntil(
                rate, () -> watermark() >= timestamp && read(rate, watermark()).size() == 2);
        assertThat(read(rate, watermark())).containsExactly(value, value);
        world.runFor(Duration.ofSeconds(1));
        assertThat(world.await(cluster.samples().audit(TABLE)))
                .isNotEmpty()
                .allMatch(audited -> audited.mismatches() == 0);
    }

    private long count(String name) {
        return Math.round(cluster.counts().getOrDefault("minitable." + name, 0.0));
    }
}
