package io.minitable.lab.sim;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.minitable.client.Table;
import io.minitable.client.Write;
import io.minitable.control.ControlClient;
import io.minitable.control.state.HistoryColumns;
import io.minitable.core.CellSet;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.Micros;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.RowValue;
import io.minitable.lab.sim.history.History;
import io.minitable.protocol.ChangeHistory;
import io.minitable.protocol.CreateTable;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.ShardDescriptor;
import io.minitable.protocol.TableHistory;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.KeptTimes;
import io.minitable.rpc.cluster.WatermarkReader;
import io.minitable.rpc.cluster.WatermarkReading;
import io.minitable.sample.replica.PinnedRead;
import io.minitable.sample.replica.ReadGate;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Keeps and reads a table's history, with the steps of a real gateway, but every gateway at once and a row at a time. So copies overtake
 * each other, and those that were abandoned go on writing.
 *
 * <p>It checks that the rows which count at a watermark are exactly those of the times that are listed there, on any replica. The
 * {@link Snapshot} checks that each time is the sample at its timestamp.
 */
final class KeptSample {
    private static final String NAME = "kept";
    private static final Rate RATE = Rate.parse("30%");
    private static final long EVERY_MICROS = Micros.PER_SECOND;
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final SimulatedCluster cluster;
    private final World world;
    private final History history;
    private final RandomGenerator random;
    private final String source;
    private final Map<String, Gateway> gateways = new HashMap<>();

    /** The rows of every copy that was ever begun, under the history's keys. */
    private final Map<Long, Map<Key, ByteString>> copies = new HashMap<>();

    private long latestRead;
    private boolean isFinished;

    /** For one life of a gateway. */
    private static final class Gateway {
        final Connection connection;
        final ControlClient controllers;
        final WatermarkReader watermarks;
        CompletableFuture<?> turn = Futures.done();

        Gateway(Connection connection) {
            this.connection = connection;
            this.controllers = new ControlClient(connection.process, connection.agent);
            this.watermarks = new WatermarkReader(connection.process, connection.agent);
        }
    }

    KeptSample(SimulatedCluster cluster, History history, String source) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.history = history;
        this.random = world.random();
        this.source = source;
        var _ = world.await(cluster.control()
                .createTable(CreateTable.newBuilder()
                        .setName(NAME)
                        .setSchema(HistoryColumns.of(
                                cluster.catalog().requireTable(source).descriptor()))
                        .setHistory(TableHistory.newBuilder()
                                .setSource(source)
                                .setRate(RATE.toString())
                                .setEveryMicros(EVERY_MICROS)
                                .setKeepMicros(2 * EVERY_MICROS))
                        .build()));
        act();
    }

    /** Demands that the healed cluster keeps and shows a new time. */
    void finish() {
        long before = KeptTimes.of(cluster.catalog().requireTable(NAME)).latest();
        cluster.await("a new time of the history", () -> latestRead > before);
        isFinished = true;
    }

    private void act() {
        if (isFinished) {
            return;
        }
        world.schedule(Duration.ofMillis(random.nextInt(300)).toNanos(), this::act);
        SimulatedNode node = Faults.any(cluster.nodes(NodeRole.GATEWAY), random);
        if (!node.isRunning()) {
            return;
        }
        Gateway gateway = gateways.compute(
                node.name(),
                (_, known) -> known != null && known.connection.agent.equals(node.agent())
                        ? known
                        : new Gateway(new Connection(node, history, random)));
        node.agent().catalog().table(NAME).ifPresent(table -> {
            TableHistory record = table.descriptor().getHistory();
            boolean leavesCopy = record.hasCopy() && random.nextInt(4) > 0;
            if (gateway.turn.isDone()
                    && record.getDueAt() <= node.agent().clock().lowerBoundMicros()
                    && !leavesCopy) {
                gateway.turn = keepTime(gateway, table).thenCompose(_ -> deleteDeadRows(gateway));
                gateway.connection.track(
                        gateway.turn,
                        (_, failure) -> history.count(failure == null ? "history turns" : "history turns failed"));
            }
            var _ = gateway.watermarks.read(List.of(table.id()), TIMEOUT).thenAccept(this::read);
        });
    }

    private CompletableFuture<?> keepTime(Gateway gateway, Catalog.Table table) {
        Connection connection = gateway.connection;
        Catalog.Table pinned = connection.agent.catalog().requireTable(source);
        CellSet unsampled = pinned.schema().unsampledCells();
        var snapshot = new Snapshot(connection.process, history, random, RATE);
        ChangeHistory.Builder change = ChangeHistory.newBuilder().setTableId(table.id());
        return snapshot.read(List.of(connection.client.table(pinned))).thenCompose(asOf -> {
            Map<Key, ByteString> rows = new TreeMap<>();
            snapshot.values()
                    .forEach((key, value) -> rows.put(KeptTimes.prefixOf(asOf).followedBy(key), value));
            copies.put(asOf, rows);
            return gateway.controllers
                    .changeHistory(change.setBegin(ChangeHistory.Begin.newBuilder()
                            .setVersion(table.descriptor().getHistory().getVersion())
                            .setSourceId(pinned.id())
                            .setAsOf(asOf)))
                    .thenCompose(_ -> write(
                            connection,
                            connection.client.table(table),
                            Maps.transformValues(rows, row -> RowValue.padded(row, 0, unsampled::contains))
                                    .entrySet()
                                    .iterator(),
                            0))
                    .thenCompose(writtenAt ->
                            gateway.controllers.changeHistory(change.setFinish(ChangeHistory.Finish.newBuilder()
                                    .setAsOf(asOf)
                                    .setRows(rows.size())
                                    .setWrittenAt(writtenAt)
                                    .setUnsampledCells(unsampled.bits()))));
        });
    }

    /** Gives the highest commit timestamp. */
    private CompletableFuture<Long> write(
            Connection connection, Table table, Iterator<Map.Entry<Key, ByteString>> rows, long writtenAt) {
        if (!rows.hasNext()) {
            return CompletableFuture.completedFuture(writtenAt);
        }
        Map.Entry<Key, ByteString> row = rows.next();
        return connection
                .process
                .after(Duration.ofMillis(random.nextInt(40)))
                .thenCompose(_ -> table.write(new Write(Mutation.Kind.PUT, row.getKey(), row.getValue(), 0)))
                .thenCompose(result -> write(connection, table, rows, Math.max(writtenAt, result.commitTimestamp())));
    }

    private CompletableFuture<?> deleteDeadRows(Gateway gateway) {
        Catalog.Table table = gateway.connection.agent.catalog().requireTable(NAME);
        KeptTimes kept = KeptTimes.of(table);
        Table rows = gateway.connection.client.table(table);
        return gateway.watermarks
                .readAtLeast(List.of(table.id()), kept.changedAt(), TIMEOUT)
                .thenCompose(reading -> Futures.all(kept.deadKeys().stream()
                        .filter(_ -> reading.hasReached(table.id(), kept.changedAt()))
                        .map(keys -> rows.scanPage(keys, Workload.KEYS)
                                .thenCompose(page -> Futures.all(page.rows().stream()
                                        .map(row -> rows.erase(row.key()))
                                        .toList())))
                        .toList()));
    }

    /** At the watermark or a little before, from every replica that agrees to answer. */
    private void read(WatermarkReading reading) {
        Catalog.Table table = reading.catalog().requireTable(NAME);
        if (!reading.isReady(table.id(), table.samples().getLast())) {
            return;
        }
        long at = reading.watermark(table.id()) - (random.nextBoolean() ? 0 : random.nextLong(EVERY_MICROS));
        KeptTimes.Span span = KeptTimes.of(table).at(at);
        boolean hasValues = table.cellsNotInSamples().isEmpty();
        for (ShardDescriptor shard : table.descriptor().getShardsList()) {
            var read = new ReadGate.Read(
                    table.id(),
                    Messages.range(shard.getKeys()),
                    table.samples().getLast(),
                    at,
                    table.schema().columns().size(),
                    Messages.unsampledCells(shard));
            for (NodeRef replica : shard.getReplicasList()) {
                SimulatedNode node = cluster.node(replica.getName());
                ReadGate gate = node.sampleServer().gate();
                node.process().execute(() -> {
                    var _ = gate.pin(read, TIMEOUT)
                            .thenAccept(pin -> node.process()
                                    .execute(() -> check(node, pin, read, span, hasValues && !shard.getBuilding())));
                });
            }
        }
    }

    private void check(SimulatedNode node, PinnedRead pin, ReadGate.Read read, KeptTimes.Span span, boolean hasValues) {
        Map<Key, ByteString> found = new TreeMap<>();
        try (pin) {
            pin.verify();
            for (long bandId : pin.bandIds()) {
                pin.store()
                        .scan(
                                bandId,
                                read.keys(),
                                read.watermark(),
                                row -> found.put(Key.from(row.getKey()), row.getValue()));
            }
        } catch (MinitableException _) {
            return;
        }
        if (found.keySet().removeIf(key -> !counts(key, span))) {
            history.count("history reads beside rows that do not count");
        }

        // Shards fill in generated columns, so only the workload's value is compared.
        Map<Key, Long> expected = new TreeMap<>();
        span.times()
                .forEach(time -> copies.getOrDefault(time.getAsOf(), Map.of())
                        .forEach((key, value) -> expected.put(key, valueIn(value))));
        expected.keySet().removeIf(key -> !read.keys().contains(key));
        Map<Key, Long> values = Maps.transformValues(found, KeptSample::valueIn);
        if (hasValues ? !values.equals(expected) : !values.keySet().equals(expected.keySet())) {
            throw new AssertionError("at %d the history on %s had %s instead of %s"
                    .formatted(read.watermark(), node.name(), values, expected));
        }
        history.count(span.gaps().isEmpty() ? "history reads" : "history reads with gaps");
        latestRead = Math.max(latestRead, span.last());
    }

    private static long valueIn(ByteString row) {
        return Workload.versionOrLeftOut(Key.of(0L), row, 1).value();
    }

    private static boolean counts(Key key, KeptTimes.Span span) {
        return isBetween(key, span.first() - 1, span.last() + 1)
                && span.gaps().stream().noneMatch(gap -> isBetween(key, gap.after(), gap.before()));
    }

    private static boolean isBetween(Key key, long after, long before) {
        return KeyRange.between(KeptTimes.prefixOf(after + 1), KeptTimes.prefixOf(before)).stream()
                .anyMatch(keys -> keys.contains(key));
    }
}
