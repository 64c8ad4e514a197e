package io.minitable.lab.sim;

import com.google.protobuf.ByteString;
import io.minitable.client.Table;
import io.minitable.client.TabletCall;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.Rate;
import io.minitable.core.Sample;
import io.minitable.core.Sampling;
import io.minitable.core.SqlState;
import io.minitable.lab.sim.history.History;
import io.minitable.lab.sim.history.SampleRead;
import io.minitable.lab.sim.history.Version;
import io.minitable.protocol.Empty;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.PinLease;
import io.minitable.protocol.PinRef;
import io.minitable.protocol.PinRequest;
import io.minitable.protocol.PinResponse;
import io.minitable.protocol.PinStep;
import io.minitable.protocol.ScanRequest;
import io.minitable.protocol.ScanResponse;
import io.minitable.protocol.TabletRoute;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.methods.TabletMethods;
import io.minitable.simulation.VirtualProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * One read of whole tables at one timestamp, as an exact query or a backup makes it. It pins each tablet, fixes all the pins at the highest
 * of their times, and scans each on any replica. It gives up at a lost pin or a merge. Whatever a replica does answer has to be exact.
 */
final class Snapshot {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private static final Duration SCAN_PAUSE = Duration.ofMillis(30);
    private static final int SCAN_TRIES = 4;

    private final VirtualProcess process;
    private final History history;
    private final RandomGenerator random;
    private final long pinId;
    private final long invokedNanos;
    private final Set<String> holders = new TreeSet<>();
    private final Rate rate;
    private final Map<Key, ByteString> values = new TreeMap<>();
    private long timestamp;

    Snapshot(VirtualProcess process, History history, RandomGenerator random) {
        this(process, history, random, Rate.WHOLE);
    }

    /** One that scans only the rows of a sample, as the copy for a table's history does. */
    Snapshot(VirtualProcess process, History history, RandomGenerator random, Rate rate) {
        this.rate = rate;
        this.process = process;
        this.history = history;
        this.random = random;
        this.pinId = random.nextLong() | 1;
        this.invokedNanos = history.nowNanos();
    }

    /** Gives the timestamp, or fails unless every tablet was scanned. */
    CompletableFuture<Long> read(List<Table> tables) {
        PinStep.Builder hold = PinStep.newBuilder().setHold(Empty.getDefaultInstance());
        return stepAll(tables, hold)
                .thenCompose(held -> {
                    timestamp = held.stream()
                            .mapToLong(PinResponse::getAt)
                            .reduce(tables.getFirst().latestStart(), Math::max);
                    return stepAll(tables, PinStep.newBuilder().setFixAt(timestamp));
                })
                .thenCompose(fixed -> Futures.all(fixed.stream()
                        .map(pin -> scan(pin.getTablet(), SCAN_TRIES))
                        .toList()))
                .thenApply(scanned -> {
                    if (scanned.contains(false)) {
                        throw SqlState.SERIALIZATION_FAILURE.error("a replica lacks the pin");
                    }
                    tables.forEach(table -> history.sums().noteUse(timestamp, table.id()));
                    return timestamp;
                })
                .whenComplete((_, _) -> release());
    }

    /** Of the rows that it has read. */
    Map<Key, ByteString> values() {
        return values;
    }

    private CompletableFuture<List<PinResponse>> stepAll(List<Table> tables, PinStep.Builder step) {
        List<PinResponse> answers = new ArrayList<>();
        return Futures.all(tables.stream()
                        .map(table ->
                                stepFrom(table, Key.EMPTY, step.setPinId(pinId).build(), answers))
                        .toList())
                .thenApply(_ -> answers);
    }

    private CompletableFuture<Boolean> stepFrom(Table table, Key key, PinStep step, List<PinResponse> answers) {
        return table.call(new TabletCall<>(
                        key,
                        TabletMethods.PIN,
                        tablet -> {
                            tablet.getReplicasList().forEach(replica -> holders.add(replica.getAddress()));
                            return PinRequest.newBuilder()
                                    .setTableId(table.id())
                                    .setTabletId(tablet.getTabletId())
                                    .setKey(key.toByteString())
                                    .setStep(step)
                                    .build();
                        },
                        response -> Optional.of(response.getRedirect()).filter(_ -> response.hasRedirect()),
                        TIMEOUT))
                .thenCompose(answer -> {
                    KeyRange keys = Messages.range(answer.getTablet().getKeys());
                    if (!answer.hasTablet() || !keys.start().equals(key)) {
                        throw SqlState.SERIALIZATION_FAILURE.error("the pin is lost");
                    }
                    answers.add(answer);
                    return keys.hasEnd()
                            ? stepFrom(table, keys.end(), step, answers)
                            : CompletableFuture.completedFuture(true);
                });
    }

    /** A follower may not have the pin yet. */
    private CompletableFuture<Boolean> scan(TabletRoute tablet, int tries) {
        NodeRef replica = Faults.any(tablet.getReplicasList(), random);
        ScanRequest request = ScanRequest.newBuilder()
                .setTableId(tablet.getTableId())
                .setTabletId(tablet.getTabletId())
                .setKeys(tablet.getKeys())
                .setMaxRows(2 * Workload.KEYS)
                .setHashes(Messages.of(rate.hashes()))
                .setPin(PinRef.newBuilder()
                        .setPinId(pinId)
                        .setTabletId(tablet.getTabletId())
                        .setTimestamp(timestamp))
                .build();
        return process.rpc()
                .call(replica.getAddress(), TabletMethods.SCAN, request, TIMEOUT)
                .handle((page, failure) -> {
                    Workload.requireExpected(failure);
                    return page != null && !page.hasRedirect() && record(replica, tablet, page);
                })
                .thenCompose(scanned -> scanned || tries == 1
                        ? CompletableFuture.completedFuture(scanned)
                        : process.after(SCAN_PAUSE).thenCompose(_ -> scan(tablet, tries - 1)));
    }

    private boolean record(NodeRef replica, TabletRoute tablet, ScanResponse page) {
        KeyRange pinned = Messages.range(tablet.getKeys());
        KeyRange keys = page.hasResumeKey() ? new KeyRange(pinned.start(), Key.from(page.getResumeKey())) : pinned;
        Map<Key, List<Version>> rows = new TreeMap<>();
        page.getRowsList().forEach(row -> {
            Key key = Key.from(row.getKey());
            values.put(key, row.getValue());
            rows.computeIfAbsent(key, _ -> new ArrayList<>())
                    .add(Workload.version(key, row.getValue(), row.getCommitTimestamp()));
        });

        history.addSnapshot(new SampleRead(
                "a pin of " + replica.getName(),
                tablet.getTableId(),
                keys,
                new Sample(Sampling.ROWS, rate),
                timestamp,
                history.nowNanos(),
                rows,
                false));
        Workload.keys()
                .filter(key -> keys.contains(key) && rate.hashes().contains(key.hash()))
                .forEach(key -> history.key(tablet.getTableId(), key)
                        .read(
                                history.since(invokedNanos),
                                rows.getOrDefault(key, List.of(Version.ABSENT)).getFirst()));
        return true;
    }

    private void release() {
        PinLease lease = PinLease.newBuilder().setPinId(pinId).setReleased(true).build();
        holders.forEach(address -> process.rpc().call(address, TabletMethods.PIN_LEASE, lease, TIMEOUT));
    }
}
