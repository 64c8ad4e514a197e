package io.minitable.sample.block;

import io.minitable.core.Cells;
import io.minitable.core.Key;
import io.minitable.core.RowValue;
import io.minitable.core.TableSchema;
import io.minitable.protocol.StoredRow;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** Turns rows as the source sends them into blocks. */
public final class RowEncoder {
    private record Row(Key key, StoredRow stored) {}

    private RowEncoder() {}

    /** Gives blocks that together hold the rows, in order of key. */
    public static void encode(ShardColumns shard, List<StoredRow> unsorted, Consumer<BlockWriter> blocks) {
        TableSchema schema = shard.schema();
        List<Row> rows = unsorted.stream()
                .map(row -> new Row(Key.from(row.getKey()), row))
                .sorted(Comparator.comparing(Row::key))
                .toList();
        int overheadBytes = BlockWriter.overheadBytes(schema.columns());
        long[] weights = rows.stream()
                .mapToLong(row -> Math.ceilDiv(
                        overheadBytes
                                + row.key.bytes().length
                                + row.stored.getValue().size(),
                        BlockWriter.WEIGHT_BYTES))
                .toArray();
        int from = 0;
        for (int to : BlockWriter.ends(weights)) {
            blocks.accept(block(shard, schema, rows.subList(from, to), Arrays.copyOfRange(weights, from, to)));
            from = to;
        }
    }

    private static BlockWriter block(ShardColumns shard, TableSchema schema, List<Row> rows, long[] weights) {
        List<ColumnBuilder> columns = schema.columns().stream()
                .map(column -> ColumnBuilder.of(Form.of(column.type()), rows.size()))
                .toList();
        ColumnBuilder[] keyColumns =
                schema.keyColumns().stream().map(columns::get).toArray(ColumnBuilder[]::new);
        ColumnBuilder[] valueColumns =
                schema.valueColumns().stream().map(columns::get).toArray(ColumnBuilder[]::new);
        byte[][] defaults = schema.valueColumns().stream()
                .map(position -> ShardColumns.defaultCell(schema.columns().get(position)))
                .toArray(byte[][]::new);
        long[] hashes = new long[rows.size()];
        long[] commits = new long[rows.size()];
        for (int row = 0; row < rows.size(); row++) {
            Row next = rows.get(row);
            hashes[row] = next.key.hash();
            commits[row] = next.stored.getCommitTimestamp();
            setKey(keyColumns, row, next.key.values(schema.keyTypes()));
            setValue(valueColumns, defaults, row, next.stored.getValue().toByteArray());
        }
        var block = new BlockWriter(shard, schema, rows.stream().map(Row::key).toList(), hashes, commits, weights);
        columns.forEach(block::add);
        return block.finish();
    }

    private static void setKey(ColumnBuilder[] columns, int row, List<Object> values) {
        for (int i = 0; i < columns.length; i++) {
            byte[] cell = Cells.encode(values.get(i));
            columns[i].set(row, cell, 0, cell.length);
        }
    }

    private static void setValue(ColumnBuilder[] columns, byte[][] defaults, int row, byte[] value) {
        var cell = new RowValue.Cursor(value);
        for (int i = 0; i < columns.length; i++) {
            cell.next();
            if (cell.isAbsent()) {
                if (defaults[i] != null) {
                    columns[i].set(row, defaults[i], 0, defaults[i].length);
                }
            } else if (!cell.isNull()) {
                columns[i].set(row, value, cell.offset(), cell.length());
            }
        }
    }
}
