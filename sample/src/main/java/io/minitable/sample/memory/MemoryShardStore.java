package io.minitable.sample.memory;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.core.TableSchema;
import io.minitable.protocol.RowChange;
import io.minitable.protocol.StoredRow;
import io.minitable.sample.replica.ShardStore;
import io.minitable.sample.replica.StoreExport;
import io.minitable.sql.generated.GeneratedColumns;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** An open shard: a copy of the disk's bands, which dies with this object unless a checkpoint puts it back. */
final class MemoryShardStore implements ShardStore {
    /** Each row counts as this many, so that a simulation's few bring on checkpoints between the folds. */
    private static final int UNSAVED_ROWS_A_ROW = 200;

    private final SortedMap<Long, MemoryBand> disk;
    private final SortedMap<Long, MemoryBand> bands;
    private final BooleanSupplier damaged;
    private long unsavedRows;

    /** Adds the generated columns to a row, as a column store does. */
    private BiFunction<Key, ByteString, ByteString> generated = (_, value) -> value;

    MemoryShardStore(SortedMap<Long, MemoryBand> disk, BooleanSupplier damaged) {
        this.disk = disk;
        this.bands = MemoryBand.copies(disk);
        this.damaged = damaged;
    }

    void lose(Key key) {
        bands.values().forEach(band -> band.base().lose(key));
    }

    @Override
    public SortedMap<Long, KeyRangeMap<Long>> floors() {
        return new TreeMap<>(Maps.transformValues(bands, band -> band.base().floors()));
    }

    @Override
    public SortedMap<Long, KeyRangeMap<Long>> savedFrontiers() {
        return new TreeMap<>(Maps.transformValues(bands, MemoryBand::savedFrontiers));
    }

    @Override
    public Checkpoint checkpoint(Map<Long, KeyRangeMap<Long>> frontiers) {
        SortedMap<Long, MemoryBand> saved = new TreeMap<>();
        frontiers.forEach((bandId, reached) -> {
            if (bands.containsKey(bandId)) {
                saved.put(bandId, band(bandId).copy(reached));
            }
        });
        unsavedRows = 0;
        return new Checkpoint() {
            @Override
            public void save() {
                disk.clear();
                disk.putAll(saved);
            }

            @Override
            public StoreExport export(KeyRange keys) {
                return new MemoryExport(saved, keys);
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public long unsavedRows() {
        return unsavedRows * UNSAVED_ROWS_A_ROW;
    }

    /** Rows stay encoded here, so columns do not matter. */
    @Override
    public void setSchema(TableSchema schema) {
        generated = GeneratedColumns.of(schema)::fill;
    }

    @Override
    public void addBand(long bandId, HashBand hashes) {
        bands.putIfAbsent(bandId, new MemoryBand(new MemoryBase(), new ArrayList<>(), new KeyRangeMap<>()));
    }

    @Override
    public void dropBand(long bandId) {
        bands.remove(bandId);
    }

    @Override
    public void append(long bandId, List<RowChange> appended) {
        changes(bandId).addAll(appended);
        unsavedRows += appended.size();
    }

    @Override
    public boolean backlogged() {
        return false;
    }

    @Override
    public void replace(long bandId, List<Snapshot> snapshots) {
        snapshots.forEach(snapshot -> base(bandId).replace(snapshot.keys(), snapshot.at(), snapshot.rows()));
        snapshots.forEach(snapshot -> unsavedRows += snapshot.rows().size());
    }

    @Override
    public void fold(long bandId, long cut) {
        base(bandId).advance(changes(bandId), cut);
        changes(bandId).removeIf(change -> change.getTimestamp() <= cut);
    }

    @Override
    public void scan(long bandId, KeyRange keys, long at, Consumer<StoredRow> rows) {
        MemoryBase read = base(bandId).copy(keys);
        read.advance(changes(bandId), at);
        read.forEach(row -> rows.accept(row.toBuilder()
                .setValue(generated.apply(Key.from(row.getKey()), row.getValue()))
                .build()));
    }

    @Override
    public long rowCount(List<Long> bandIds) {
        return bandIds.stream()
                .filter(bandId -> bands.containsKey(bandId))
                .mapToLong(bandId -> base(bandId).size())
                .sum();
    }

    @Override
    public boolean damaged() {
        return damaged.getAsBoolean();
    }

    @Override
    public void close() {}

    private MemoryBand band(long bandId) {
        return requireNonNull(bands.get(bandId), "no such band");
    }

    private MemoryBase base(long bandId) {
        return band(bandId).base();
    }

    private List<RowChange> changes(long bandId) {
        return band(bandId).changes();
    }
}
