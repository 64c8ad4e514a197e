package io.minitable.sample.replica;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.minitable.core.HashBand;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.core.MinitableException;
import io.minitable.core.RowValue;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.BandChanges;
import io.minitable.protocol.BandDescriptor;
import io.minitable.protocol.RowChange;
import io.minitable.protocol.Segment;
import io.minitable.protocol.SnapshotChunk;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.PackedRows;
import io.minitable.rpc.Worker;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.history.Lineages;
import io.minitable.rpc.history.Track;
import io.minitable.sample.replica.ShardStore.Snapshot;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica from the opening of its store to the closing. It keeps the coverage and the store in step. The methods that
 * return a future write to disk, and the caller runs them one at a time.
 */
final class OpenReplica {
    private static final Logger LOG = LoggerFactory.getLogger(OpenReplica.class);

    private final long tableId;
    private final KeyRange keys;
    private final ShardStore store;
    private final ShardHistory history;
    private final Worker worker;
    private final SampleMeters meters;
    private final SortedMap<Long, Band> bands = new TreeMap<>();
    private final List<Pin> pins = new ArrayList<>();

    /** The keys that have had a floor in any band, or been about to. */
    private final KeyRangeMap<Boolean> filled = new KeyRangeMap<>();

    private TableSchema schema;
    private long alteredVersion;
    private boolean abandoned;
    private long eraId;
    private int generation;

    record Band(long id, HashBand hashes, Coverage coverage) {
        boolean isComplete() {
            return coverage.window().missing().isEmpty();
        }
    }

    /** A store that has just been opened, and the frontiers of its bands. */
    record Opened(ShardStore store, Collection<KeyRangeMap<Long>> frontiers) {
        boolean isEmpty() {
            return frontiers.stream().allMatch(band -> band.size() == 0);
        }
    }

    private record Saved(Map<Long, KeyRangeMap<Long>> floors, Map<Long, KeyRangeMap<Long>> frontiers) {
        Coverage coverage(long bandId, KeyRange keys) {
            KeyRangeMap<Long> none = new KeyRangeMap<>();
            return new Coverage(keys, floors.getOrDefault(bandId, none), frontiers.getOrDefault(bandId, none));
        }
    }

    OpenReplica(
            ShardReplica.Assignment assignment,
            Opened opened,
            ShardHistory history,
            Worker worker,
            SampleMeters meters) {
        this.tableId = assignment.table().id();
        this.keys = assignment.keys();
        this.schema = assignment.table().schema();
        this.store = opened.store;
        this.history = history;
        this.worker = worker;
        this.meters = meters;
        opened.frontiers.forEach(band -> band.parts().forEach(part -> filled.put(part.range(), true)));
        history.opened(assignment.table().descriptor());
    }

    long tableId() {
        return tableId;
    }

    ShardHistory history() {
        return history;
    }

    /** Whether the store may have rows of any of these keys. */
    boolean mayHold(KeyRange range) {
        return !filled.overlapping(range).isEmpty();
    }

    KeyRange keys() {
        return keys;
    }

    TableSchema schema() {
        return schema;
    }

    ShardStore store() {
        return store;
    }

    Collection<Band> bands() {
        return bands.values();
    }

    /** Whether it has all the band's keys up to a time. */
    boolean reaches(long bandId, long time) {
        Band band = bands.get(bandId);
        return band != null && band.isComplete() && band.coverage().window().frontier() >= time;
    }

    /** Whether the store already has exactly the table's columns and bands. */
    boolean matches(Catalog.Table table) {
        return schema.columns().size() == table.schema().columns().size()
                && alteredVersion == table.descriptor().getAlteredVersion()
                && bands.size() == table.descriptor().getBandsCount()
                && table.descriptor().getBandsList().stream().allMatch(band -> bands.containsKey(band.getId()));
    }

    /** Gives the store the table's columns and bands, and drops any other bands. */
    CompletableFuture<Void> follow(Catalog.Table table) {
        if (abandoned) {
            return Futures.done();
        }
        List<BandDescriptor> wanted = table.descriptor().getBandsList();
        List<Long> wantedIds = wanted.stream().map(BandDescriptor::getId).toList();
        List.copyOf(bands.keySet()).stream()
                .filter(id -> !wantedIds.contains(id))
                .forEach(this::forget);
        return worker.call(() -> {
                    store.setSchema(table.schema());
                    SortedMap<Long, KeyRangeMap<Long>> floors = store.floors();
                    List.copyOf(floors.keySet()).stream()
                            .filter(id -> !wantedIds.contains(id))
                            .forEach(store::dropBand);
                    wanted.forEach(band -> store.addBand(band.getId(), Messages.band(band.getHashes())));
                    return new Saved(floors, store.savedFrontiers());
                })
                .thenAccept(saved -> {
                    schema = table.schema();
                    alteredVersion = table.descriptor().getAlteredVersion();
                    for (BandDescriptor band : abandoned ? List.<BandDescriptor>of() : wanted) {
                        bands.computeIfAbsent(
                                band.getId(),
                                id -> new Band(id, Messages.band(band.getHashes()), saved.coverage(id, keys)));
                    }
                });
    }

    /** Durably throws a band's rows away. The next {@link #follow} adds it again, empty. */
    CompletableFuture<Void> discard(long bandId) {
        forget(bandId);
        return worker.run(() -> store.dropBand(bandId)).thenCompose(_ -> checkpoint());
    }

    private void forget(long bandId) {
        pins.forEach(pin -> pin.spoilIfReading(bandId, keys));
        bands.remove(bandId);
        generation++;
    }

    /** Takes no more messages or reads, and spoils the reads that are running. */
    void abandon() {
        abandoned = true;
        List.copyOf(bands.keySet()).forEach(this::forget);
    }

    boolean isAbandoned() {
        return abandoned;
    }

    /** Abandons the replica, and gives the disk work that saves all it had applied. */
    Supplier<CompletableFuture<Void>> abandonWithChanges() {
        Map<Long, KeyRangeMap<Long>> frontiers = frontiers();
        abandon();
        return () -> checkpoint(frontiers);
    }

    /** Whether the changes can be judged now. A row with more cells than there are columns would lose them. */
    boolean canTake(BandChanges band) {
        if (!bands.containsKey(band.getBandId()) || (band.getChangesCount() > 0 && store.backlogged())) {
            return false;
        }
        for (RowChange change : band.getChangesList()) {
            if (!fits(change.getAfter())) {
                return false;
            }
        }
        return true;
    }

    boolean canTake(SnapshotChunk chunk) {
        return bands.containsKey(chunk.getBandId())
                && !store.backlogged()
                && chunk.getMostCells() <= schema.valueColumns().size();
    }

    private boolean fits(ByteString row) {
        return RowValue.cellCount(row) <= schema.valueColumns().size();
    }

    /** Applies one band of a segment, which it {@link #canTake}, and gives the gaps. */
    List<Coverage.Gap> apply(Segment segment, BandChanges band) {
        if (segment.getEra().getId() != eraId) {
            eraId = segment.getEra().getId();
            generation++;
        }
        Coverage.Outcome outcome = coverage(band.getBandId())
                .acceptSegment(
                        Messages.range(segment.getKeys()),
                        segment.getFrom(),
                        segment.getTo(),
                        segment.getEra(),
                        band.getChangesList());
        if (!outcome.fresh().isEmpty()) {
            store.append(band.getBandId(), outcome.fresh());
        }
        meters.changes().increment(outcome.fresh().size());
        meters.repeatedChanges()
                .increment(band.getChangesCount() - outcome.fresh().size());
        meters.gaps().increment(outcome.gaps().size());
        return outcome.gaps();
    }

    /** Has the witness and the segment's bands follow a track, which goes on from a segment that was just applied. */
    void follow(Segment segment, Track track) {
        KeyRange range = Messages.range(segment.getKeys());
        history.witness().follow(range, Lineages.tip(segment.getLineage()), track);
        segment.getBandsList().forEach(band -> coverage(band.getBandId()).follow(range, track));
    }

    /** Changes when no track may go on: a band has gone, or the keys have to show their era again. */
    int generation() {
        return generation;
    }

    /** Installs the parts that are news of chunks of one band, which share no key and which it {@link #canTake}. */
    CompletableFuture<Void> install(long bandId, List<SnapshotChunk> chunks) {
        Coverage coverage = coverage(bandId);
        boolean wasComplete = coverage.window().missing().isEmpty();
        List<Wanted> wanted = new ArrayList<>();
        for (SnapshotChunk chunk : chunks) {
            for (KeyRange range : coverage.wantedFromSnapshot(Messages.range(chunk.getKeys()), chunk.getAt())) {
                pins.forEach(pin -> pin.spoilIfReading(bandId, range));
                coverage.withdraw(range);
                filled.put(range, true);
                wanted.add(new Wanted(chunk, range));
            }
        }
        if (wanted.isEmpty()) {
            return Futures.done();
        }
        return worker.run(() -> replace(bandId, wanted)).thenCompose(_ -> {
            wanted.forEach(part -> coverage.install(part.keys, part.chunk.getAt()));
            return !wasComplete && coverage.window().missing().isEmpty() ? checkpoint() : Futures.done();
        });
    }

    private record Wanted(SnapshotChunk chunk, KeyRange keys) {
        Snapshot snapshot() {
            var rows = new PackedRows(chunk);
            return new Snapshot(
                    keys, chunk.getAt(), keys.equals(Messages.range(chunk.getKeys())) ? rows : rows.within(keys));
        }
    }

    private void replace(long bandId, List<Wanted> wanted) {
        List<Snapshot> snapshots = wanted.stream().map(Wanted::snapshot).toList();
        store.replace(bandId, snapshots);
        snapshots.forEach(
                snapshot -> meters.snapshotRows().increment(snapshot.rows().size()));
    }

    /**
     * Folds what is older than the retention, counted back from the watermark or from the band's lowest frontier,
     * whichever is lower, and older than every running read.
     */
    CompletableFuture<Void> fold(long bandId, long watermark, long retentionMicros) {
        Band band = bands.get(bandId);
        if (band == null) {
            return Futures.done();
        }
        pins.removeIf(Pin::isClosed);
        long oldestPin = pins.stream().mapToLong(Pin::watermark).min().orElse(Long.MAX_VALUE);
        long cut = Math.min(Math.min(watermark, band.coverage.window().frontier()) - retentionMicros, oldestPin);
        return band.coverage.raiseFloors(cut)
                ? worker.run(() -> meters.folds().record(() -> store.fold(bandId, cut)))
                : Futures.done();
    }

    /** Makes the rows, the floors and the frontiers durable. A full disk only puts that off. */
    CompletableFuture<Void> checkpoint() {
        return abandoned ? worker.run(history.saver()) : checkpoint(frontiers());
    }

    private Map<Long, KeyRangeMap<Long>> frontiers() {
        Map<Long, KeyRangeMap<Long>> frontiers = new TreeMap<>();
        bands.forEach((id, band) -> frontiers.put(id, band.coverage.frontiers()));
        return frontiers;
    }

    private CompletableFuture<Void> checkpoint(Map<Long, KeyRangeMap<Long>> frontiers) {
        return checkpoint(frontiers, _ -> Optional.empty()).thenRun(() -> {});
    }

    /** Makes a checkpoint, and gives its files for some keys if it can. */
    CompletableFuture<Optional<StoreExport>> export(KeyRange range) {
        return checkpoint(frontiers(), saved -> {
            try {
                return Optional.of(saved.export(range));
            } catch (MinitableException failure) {
                LOG.warn("A sample shard cannot be exported: {}", failure.getMessage());
                return Optional.empty();
            }
        });
    }

    private <T> CompletableFuture<Optional<T>> checkpoint(
            Map<Long, KeyRangeMap<Long>> frontiers, Function<ShardStore.Checkpoint, Optional<T>> whenSaved) {
        Worker.Task saveHistory = history.saver();
        ShardStore.Checkpoint checkpoint = store.checkpoint(frontiers);
        return worker.call(() -> {
            try (checkpoint) {
                saveHistory.run();
                meters.checkpoints().record(checkpoint::save);
                return whenSaved.apply(checkpoint);
            } catch (MinitableException failure) {
                if (!failure.is(SqlState.DISK_FULL)) {
                    throw failure;
                }
                meters.failedCheckpoints().increment();
                LOG.warn("A sample shard cannot be saved, and goes on in memory: {}", failure.getMessage());
                return Optional.empty();
            }
        });
    }

    /** The bands that share a hash with these, lowest first, if together they hold them all. */
    Optional<List<Band>> bandsCovering(HashBand hashes) {
        List<Band> found = bands.values().stream()
                .filter(band -> band.hashes.overlaps(hashes))
                .sorted(Comparator.comparing(band -> band.hashes.first(), Long::compareUnsigned))
                .toList();
        long next = hashes.first();
        for (Band band : found) {
            if (!band.hashes.contains(next)) {
                break;
            }
            if (band.hashes.contains(hashes.last())) {
                return Optional.of(found);
            }
            next = band.hashes.last() + 1;
        }
        return Optional.empty();
    }

    /** Starts a read of bands whose windows all contain the watermark. */
    PinnedRead pin(List<Band> read, KeyRange range, long watermark) {
        pins.removeIf(Pin::isClosed);
        Pin pin = new Pin(store, read.stream().map(Band::id).toList(), range, watermark);
        pins.add(pin);
        return pin;
    }

    private Coverage coverage(long bandId) {
        return requireNonNull(bands.get(bandId)).coverage;
    }
}
