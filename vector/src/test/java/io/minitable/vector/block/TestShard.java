package io.minitable.vector.block;

import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.Sampling;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.StoredRow;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Blocks and views made from rows of Java values, with no store. Each write has the next timestamp, from 1. */
public final class TestShard {
    private final ShardColumns columns;
    private final List<BandBlocks.Entry> entries = new ArrayList<>();
    private long now;

    /** The columns with these ids are plain, as is a key of one column. Other strings are coded. */
    public TestShard(TableSchema schema, Integer... plainColumns) {
        columns = new ShardColumns(schema, Memory.HEAP, SqlState.UNAVAILABLE::error);
        columns.dictionaries().restore(new Dictionaries.State(List.of(), Set.of(plainColumns)));
    }

    public ShardColumns columns() {
        return columns;
    }

    public long now() {
        return now;
    }

    /** Upserts rows of different keys. They become one block, or as few as hold them. */
    public TestShard put(List<? extends List<?>> rows) {
        TableSchema schema = columns.schema();
        delete(rows.stream().map(schema::keyOf).toList());
        List<StoredRow> stored = rows.stream()
                .map(row -> StoredRow.newBuilder()
                        .setKey(schema.keyOf(row).toByteString())
                        .setValue(schema.encode(row))
                        .setCommitTimestamp(now)
                        .build())
                .toList();
        RowEncoder.encode(columns, Sampling.ROWS, RowEncoder.sorted(stored), written -> {
            Block block = written.toBlock(Arena.ofAuto());
            entries.add(new BandBlocks.Entry(block, Visibility.of(Bitmaps.all(block.rowCount()))));
        });
        return this;
    }

    public TestShard delete(List<Key> keys) {
        now++;
        entries.replaceAll(entry -> {
            long[] alive = entry.visibility().notDeadAt(now);
            List<Integer> found = new ArrayList<>();
            for (Key key : keys) {
                entry.block().findVersion(key, entry.block().firstCommit(), found::add);
            }
            Visibility visibility = entry.visibility();
            for (int row : found) {
                visibility = Bitmaps.get(alive, row) ? visibility.withDeath(row, now) : visibility;
            }
            return new BandBlocks.Entry(entry.block(), visibility);
        });
        return this;
    }

    /** Makes later blocks use new dictionaries, while the earlier ones keep theirs. */
    public TestShard renewDictionaries() {
        columns.dictionaries()
                .state()
                .entries()
                .forEach(entry -> columns.dictionaries().retire(entry.number()));
        return this;
    }

    public ShardView view() {
        return view(new ShardView.Scope(KeyRange.ALL, HashBand.ALL.last(), now));
    }

    public ShardView view(ShardView.Scope scope) {
        var band = new BandBlocks(System.identityHashCode(this), now, HashBand.ALL, 0, List.copyOf(entries));
        return new ShardView(columns.schema(), scope, List.of(band), () -> {});
    }

    /** The Java values of the rows, in the order of the table's columns. */
    public static List<List<Object>> rows(TableSchema schema, List<Slice> slices) {
        List<List<Object>> rows = new ArrayList<>();
        for (Slice slice : slices) {
            List<Values> columns = new ArrayList<>();
            schema.columns().forEach(_ -> columns.add(slice.block().values(columns.size())));
            for (int row : Bitmaps.rows(slice.rows())) {
                rows.add(columns.stream().map(column -> column.get(row)).toList());
            }
        }
        return rows;
    }
}
