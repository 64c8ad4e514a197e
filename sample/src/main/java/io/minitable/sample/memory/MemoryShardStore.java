package io.minitable.sample.memory;

import static java.util.Objects.requireNonNull;

import io.minitable.core.HashBand;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.core.TableSchema;
import io.minitable.protocol.RowChange;
import io.minitable.protocol.StoredRow;
import io.minitable.sample.replica.ShardStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** An open shard: the disk's bases, and the changes that die with this object. */
final class MemoryShardStore implements ShardStore {
    private final SortedMap<Long, MemoryBase> bases;
    private final BooleanSupplier damaged;
    private final Map<Long, List<RowChange>> changes = new HashMap<>();

    MemoryShardStore(SortedMap<Long, MemoryBase> bases, BooleanSupplier damaged) {
        this.bases = bases;
        this.damaged = damaged;
    }

    @Override
    public SortedMap<Long, KeyRangeMap<Long>> floors() {
        SortedMap<Long, KeyRangeMap<Long>> floors = new TreeMap<>();
        bases.forEach((bandId, base) -> floors.put(bandId, base.floors()));
        return floors;
    }

    /** Rows stay encoded here, so columns do not matter. */
    @Override
    public void setSchema(TableSchema schema) {}

    @Override
    public void addBand(long bandId, HashBand hashes) {
        bases.putIfAbsent(bandId, new MemoryBase());
    }

    @Override
    public void dropBand(long bandId) {
        bases.remove(bandId);
        changes.remove(bandId);
    }

    @Override
    public void append(long bandId, List<RowChange> appended) {
        changes(bandId).addAll(appended);
    }

    @Override
    public boolean backlogged() {
        return false;
    }

    @Override
    public void replace(long bandId, List<Snapshot> snapshots) {
        snapshots.forEach(snapshot -> base(bandId).replace(snapshot.keys(), snapshot.at(), snapshot.rows()));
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
        read.forEach(rows);
    }

    @Override
    public long rowCount() {
        return bases.values().stream().mapToLong(MemoryBase::size).sum();
    }

    @Override
    public boolean damaged() {
        return damaged.getAsBoolean();
    }

    @Override
    public void close() {}

    private MemoryBase base(long bandId) {
        return requireNonNull(bases.get(bandId), "no such band");
    }

    private List<RowChange> changes(long bandId) {
        return changes.computeIfAbsent(bandId, _ -> new ArrayList<>());
    }
}
