package io.minitable.lab.sim;

import io.minitable.control.agent.NodeAgent;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.Sample;
import io.minitable.core.Sampling;
import io.minitable.lab.sim.history.History;
import io.minitable.lab.sim.history.SampleRead;
import io.minitable.lab.sim.history.Version;
import io.minitable.lab.sim.history.WatermarkRead;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.ShardDescriptor;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.WatermarkOffers;
import io.minitable.rpc.cluster.WatermarkReader;
import io.minitable.rpc.cluster.WatermarkReading;
import io.minitable.sample.replica.PinnedRead;
import io.minitable.sample.replica.ReadGate;
import io.minitable.simulation.VirtualProcess;
import io.minitable.sql.sampling.BandFilter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * One gateway's use of the samples. It reads the watermark from the keeper, or has an offer confirmed, and asks replicas directly: at that
 * watermark, at an earlier one, or at a recent write's timestamp. Whatever a replica agrees to answer has to be exact.
 */
final class Analyst {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Duration PATIENCE = Duration.ofMillis(200);

    private final SimulatedCluster cluster;
    private final SimulatedNode gateway;
    private final History history;
    private final RandomGenerator random;
    private final Map<NodeAgent, WatermarkReader> reader = new HashMap<>();
    private final Map<NodeAgent, WatermarkOffers> offers = new HashMap<>();

    Analyst(SimulatedCluster cluster, SimulatedNode gateway, History history) {
        this.cluster = cluster;
        this.gateway = gateway;
        this.history = history;
        this.random = cluster.world().random();
    }

    /** Reads one of the table's ready samples from every replica. */
    void act(long tableId) {
        Optional<WatermarkOffers.Offer> offered =
                offers().latest(List.of(tableId)).filter(_ -> random.nextInt(3) > 0);
        if (offered.isPresent()) {
            actAt(tableId, offered.get());
            return;
        }
        var _ = readWatermark(tableId)
                .thenAccept(reading -> reading.catalog().table(tableId).ifPresent(table -> {
                    List<Sample> samples = readySamples(table, reading);
                    if (!samples.isEmpty()) {
                        long at = switch (random.nextInt(4)) {
                            case 0 -> history.recentWatermark(tableId, random).orElseThrow();
                            case 1 -> history.recentTimestamp(random).orElse(reading.watermark(tableId));
                            default -> reading.watermark(tableId);
                        };
                        var _ = read(table, samples.get(random.nextInt(samples.size())), at);
                    }
                }));
    }

    /** Replicas must be exact at an offer, whether or not it is confirmed. */
    private void actAt(long tableId, WatermarkOffers.Offer offer) {
        offer.reading().catalog().table(tableId).ifPresent(table -> {
            List<Sample> samples = readySamples(table, offer.reading());
            if (!samples.isEmpty()) {
                var _ = read(table, samples.get(random.nextInt(samples.size())), offer.watermark());
                var _ = confirm(tableId, offer);
            }
        });
    }

    /** Records the offer as a read of the watermark that begins now, if the keeper confirms it. */
    CompletableFuture<Boolean> confirm(long tableId, WatermarkOffers.Offer offer) {
        long invokedNanos = history.nowNanos();
        return offer.confirmation().thenApply(confirmed -> {
            history.count(confirmed.isPresent() ? "offers.confirmed" : "offers.refused");
            confirmed.ifPresent(reading -> record(tableId, invokedNanos, offer.watermark(), reading));
            return confirmed.isPresent();
        });
    }

    /** Only one analyst of a gateway may ask. */
    WatermarkOffers offers() {
        offers.keySet().retainAll(List.of(gateway.agent()));
        return offers.computeIfAbsent(
                gateway.agent(), agent -> new WatermarkOffers(gateway.process(), agent, reader()));
    }

    /** Reads the 100% samples of these tables at one watermark, as a query that joins them would. */
    void actOnAll(List<Catalog.Table> tables) {
        List<Long> ids = tables.stream().map(Catalog.Table::id).toList();
        var whole = new Sample(Sampling.ROWS, Rate.WHOLE);
        var _ = reader().read(ids, TIMEOUT).thenAccept(reading -> {
            List<Catalog.Table> ready = ids.stream()
                    .flatMap(id -> reading.catalog().table(id).stream())
                    .filter(table -> readySamples(table, reading).contains(whole))
                    .toList();
            ready.stream()
                    .mapToLong(table -> reading.watermark(table.id()))
                    .min()
                    .ifPresent(at -> {
                        for (Catalog.Table table : ready) {
                            history.sums().noteUse(at, table.id());
                            var _ = read(table, whole, at);
                        }
                    });
        });
    }

    private WatermarkReader reader() {
        reader.keySet().retainAll(List.of(gateway.agent()));
        return reader.computeIfAbsent(gateway.agent(), agent -> new WatermarkReader(gateway.process(), agent));
    }

    static List<Sample> readySamples(Catalog.Table table, WatermarkReading reading) {
        return table.samples().stream()
                .filter(sample -> reading.isReady(table.id(), sample))
                .toList();
    }

    /** Asks the keeper, and records the answer if some sample is ready. */
    CompletableFuture<WatermarkReading> readWatermark(long tableId) {
        long invokedNanos = history.nowNanos();
        return reader().read(List.of(tableId), TIMEOUT).thenApply(reading -> {
            if (reading.catalog()
                    .table(tableId)
                    .filter(table -> !readySamples(table, reading).isEmpty())
                    .isPresent()) {
                record(tableId, invokedNanos, reading.watermark(tableId), reading);
            }
            return reading;
        });
    }

    private void record(long tableId, long invokedNanos, long watermark, WatermarkReading reading) {
        history.add(new WatermarkRead(
                tableId,
                history.since(invokedNanos),
                watermark,
                reading.maxAgeMicros(watermark),
                reading.catalog().state().getForcedAt()));
    }

    /** Reads every replica of every shard, and says whether all that serve reads answered. */
    CompletableFuture<Boolean> read(Catalog.Table table, Sample sample, long at) {
        List<CompletableFuture<Boolean>> answers = new ArrayList<>();
        for (ShardDescriptor shard : table.descriptor().getShardsList()) {
            ReadGate.Read read = new ReadGate.Read(
                    table.id(),
                    Messages.range(shard.getKeys()),
                    sample,
                    at,
                    table.schema().columns().size(),
                    Messages.unsampledCells(shard));
            for (NodeRef replica : shard.getReplicasList()) {
                answers.add(read(cluster.node(replica.getName()), read)
                        .thenApply(answered -> answered || shard.getBuilding()));
            }
        }
        return Futures.all(answers).thenApply(all -> !all.isEmpty() && !all.contains(false));
    }

    private CompletableFuture<Boolean> read(SimulatedNode node, ReadGate.Read read) {
        CompletableFuture<Boolean> answered = new CompletableFuture<>();
        VirtualProcess process = node.process();
        ReadGate gate = node.sampleServer().gate();
        process.execute(() -> {
            var _ = gate.pin(read, PATIENCE)
                    .whenComplete((pin, failure) -> process.schedule(
                            Duration.ofMillis(random.nextInt(10) == 0 ? random.nextInt(1500) : 0), () -> {
                                Workload.requireExpected(failure);
                                answered.complete(pin != null && scan(node.name(), pin, read));
                            }));
        });
        return answered;
    }

    private boolean scan(String node, PinnedRead pin, ReadGate.Read read) {
        try (pin) {
            if (!isIntact(pin)) {
                return false;
            }
            Map<Key, List<Version>> rows = new TreeMap<>();
            boolean lacksValues = !read.unsampledCells().isEmpty();
            var sampled = new BandFilter(read.sample().hashes());
            for (long bandId : pin.bandIds()) {
                pin.store().scan(bandId, read.keys(), read.watermark(), row -> {
                    Key key = Key.from(row.getKey());
                    if (sampled.holds(key)) {
                        rows.computeIfAbsent(key, _ -> new ArrayList<>())
                                .add(
                                        lacksValues
                                                ? Workload.versionOrLeftOut(
                                                        key, row.getValue(), row.getCommitTimestamp())
                                                : Workload.version(key, row.getValue(), row.getCommitTimestamp()));
                    }
                });
            }
            history.add(new SampleRead(
                    node,
                    read.tableId(),
                    read.keys(),
                    read.sample(),
                    read.watermark(),
                    history.nowNanos(),
                    rows,
                    lacksValues));
            return true;
        }
    }

    private static boolean isIntact(PinnedRead pin) {
        try {
            pin.verify();
            return true;
        } catch (MinitableException _) {
            return false;
        }
    }
}
