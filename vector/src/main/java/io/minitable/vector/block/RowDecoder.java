package io.minitable.vector.block;

import io.minitable.core.Key;
import io.minitable.core.RowValue;
import io.minitable.core.TableSchema;
import io.minitable.protocol.StoredRow;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Turns a block's rows back into the form in which the source has them, with a cell for every column. */
public final class RowDecoder {
    private RowDecoder() {}

    public static void decode(TableSchema schema, Slice slice, Consumer<StoredRow> rows) {
        Block block = slice.block();
        IntFunction<Key> keys = block.keys();
        IntegerColumn commits = block.commits();
        List<Values> columns = schema.valueColumns().stream().map(block::values).toList();
        // Not Bitmaps.rows: that needs the vector module, which 'minitable salvage' runs without.
        for (int row : BitSet.valueOf(slice.rows()).stream().toArray()) {
            var cells = new RowValue.Builder(384);
            columns.forEach(column -> cells.add(column.get(row)));
            rows.accept(StoredRow.newBuilder()
                    .setKey(keys.apply(row).toByteString())
                    .setValue(cells.build())
                    .setCommitTimestamp(commits.get(row))
                    .build());
        }
    }
}
