package io.minitable.vector.block;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.minitable.core.Key;
import io.minitable.core.TableSchema;
import io.minitable.sql.generated.GeneratedColumns;
import java.util.function.IntFunction;

/** Computes the generated columns of blocks from their keys. */
final class GeneratedCells {
    private static final long MAX_CACHED_BYTES = 64 << 20;

    private record Place(long blockId, int columnId) {}

    /** Serves the blocks that are older than a column, for the moments until they are rewritten with it. */
    private static final Cache<Place, byte[]> LACKING = Caffeine.newBuilder()
            .maximumWeight(MAX_CACHED_BYTES)
            .<Place, byte[]>weigher((_, column) -> column.length)
            .softValues()
            .executor(Runnable::run)
            .build();

    private GeneratedCells() {}

    /** The bytes of a column that the block does not store. Strings are plain. */
    static byte[] of(Block block, TableSchema schema, int columnId) {
        return LACKING.get(new Place(block.id(), columnId), _ -> {
            GeneratedColumns generated = GeneratedColumns.of(schema);
            IntFunction<Key> keys = block.keys();
            ColumnBuilder column = ColumnBuilder.of(Form.of(block.type(columnId)), block.rowCount());
            for (int row = 0; row < block.rowCount(); row++) {
                column.set(row, generated.valueAt(columnId, keys.apply(row)));
            }
            return switch (column) {
                case ColumnBuilder.Integers integers -> integers.encode();
                case ColumnBuilder.Floats floats -> floats.encode();
                case ColumnBuilder.Strings(ByteValues values) -> PlainColumn.encode(values, false);
            };
        });
    }
}
