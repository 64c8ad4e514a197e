package io.minitable.vector.block;

import io.minitable.core.Key;
import io.minitable.core.RowValue;
import io.minitable.core.Sampling;
import io.minitable.core.TableSchema;
import io.minitable.protocol.StoredRow;
import io.minitable.sql.generated.GeneratedColumns;
import io.minitable.sql.sampling.SamplingHash;
import io.minitable.vector.heap.Heap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Turns rows as the source sends them into blocks. */
public final class RowEncoder {
    private record Row(Key key, StoredRow stored) {}

    private RowEncoder() {}

    /** Puts rows in order of key. */
    public static List<StoredRow> sorted(List<StoredRow> rows) {
        return rows.stream()
                .map(row -> new Row(Key.from(row.getKey()), row))
                .sorted(Comparator.comparing(Row::key))
                .map(Row::stored)
                .toList();
    }

    /**
     * Gives blocks that together hold the rows, which are in order of key. It keeps no row while it reads the next, so a
     * list that parses them on demand leaves the collector nothing to copy.
     */
    public static void encode(ShardColumns shard, Sampling by, List<StoredRow> rows, Consumer<BlockWriter> blocks) {
        TableSchema schema = shard.schema();
        int overheadBytes = BlockWriter.overheadBytes(schema.columns());
        ToLongFunction<Supplier<Key>> generatedBytes = GeneratedCells.stringBytes(schema, 0);
        long[] weights = rows.stream()
                .mapToLong(row -> Math.ceilDiv(
                        overheadBytes
                                + row.getKey().size()
                                + row.getValue().size()
                                + generatedBytes.applyAsLong(() -> Key.from(row.getKey())),
                        BlockWriter.WEIGHT_BYTES))
                .toArray();
        int from = 0;
        for (int to : BlockWriter.ends(weights)) {
            List<StoredRow> some = rows.subList(from, to);
            long[] theirWeights = Arrays.copyOfRange(weights, from, to);
            BlockMaking.inTurn(theirWeights, () -> blocks.accept(block(shard, schema, by, some, theirWeights)));
            from = to;
        }
    }

    private static BlockWriter block(
            ShardColumns shard, TableSchema schema, Sampling by, List<StoredRow> rows, long[] weights) {
        List<ColumnBuilder> columns = schema.columns().stream()
                .map(column -> ColumnBuilder.of(Form.of(column.type()), rows.size()))
                .toList();
        ColumnBuilder[] keyColumns =
                schema.keyColumns().stream().map(columns::get).toArray(ColumnBuilder[]::new);
        GeneratedColumns generated = GeneratedColumns.of(schema);
        // Null for a generated column, whose cell is not read.
        @Nullable
        ColumnBuilder[] valueColumns =
                schema.valueColumns().stream().map(columns::get).toArray(ColumnBuilder[]::new);
        schema.generatedColumns()
                .forEach(position -> valueColumns[schema.valueColumns().indexOf(position)] = null);
        byte[][] defaults = schema.valueColumns().stream()
                .map(position -> ShardColumns.defaultCell(schema.columns().get(position)))
                .toArray(byte[][]::new);
        long[] hashes = Heap.longs(rows.size());
        long[] commits = Heap.longs(rows.size());
        SamplingHash siteHash = SamplingHash.by(by);
        long[] siteHashes = by.isRows() ? null : Heap.longs(rows.size());
        Key previous = Key.EMPTY;
        for (int row = 0; row < rows.size(); row++) {
            StoredRow stored = rows.get(row);
            Key key = Key.from(stored.getKey());
            if (key.compareTo(previous) < 0) {
                throw new IllegalArgumentException("the key " + key + " comes after " + previous);
            }
            previous = key;
            hashes[row] = key.hash();
            if (siteHashes != null) {
                siteHashes[row] = siteHash.of(key);
            }
            commits[row] = stored.getCommitTimestamp();
            setKey(keyColumns, row, key.values(schema.keyTypes()));
            setValue(valueColumns, defaults, row, stored.getValue().toByteArray());
            for (int position : schema.generatedColumns()) {
                columns.get(position).set(row, generated.valueAt(position, key));
            }
        }
        var block = new BlockWriter(shard, schema, row -> Key.from(rows.get(row).getKey()), hashes, commits, weights);
        if (siteHashes != null) {
            block.setSiteHashes(siteHashes);
        }
        columns.forEach(block::add);
        return block.finish();
    }

    private static void setKey(ColumnBuilder[] columns, int row, List<Object> values) {
        for (int i = 0; i < columns.length; i++) {
            columns[i].set(row, values.get(i));
        }
    }

    private static void setValue(@Nullable ColumnBuilder[] columns, byte[][] defaults, int row, byte[] value) {
        var cell = new RowValue.Cursor(value);
        for (int i = 0; i < columns.length; i++) {
            cell.next();
            ColumnBuilder column = columns[i];
            if (column == null) {
                continue;
            }
            if (cell.isAbsent()) {
                if (defaults[i] != null) {
                    column.set(row, defaults[i], 0, defaults[i].length);
                }
            } else if (!cell.isNull()) {
                column.set(row, value, cell.offset(), cell.length());
            }
        }
    }
}
