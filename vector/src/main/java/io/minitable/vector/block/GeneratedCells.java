package io.minitable.vector.block;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.minitable.core.Cells;
import io.minitable.core.Key;
import io.minitable.core.TableSchema;
import io.minitable.sql.generated.GeneratedColumns;
import io.minitable.vector.heap.Claimant;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Computes a generated column that a block does not store, from its keys. */
record GeneratedCells(Block block, TableSchema schema, int columnId) implements PlainColumn.Stored {
    private static final long MAX_CACHED_BYTES = 64 << 20;

    /** Of one block's generated strings. Its size does not bound them, so longer ones are computed each time that they are read. */
    private static final int MAX_HELD_BYTES = 8 << 20;

    private record Place(long blockId, int columnId) {}

    /** Serves the blocks that are older than a column, for the moments until they are rewritten with it. */
    private static final Cache<Place, byte[]> LACKING = Caffeine.newBuilder()
            .maximumWeight(MAX_CACHED_BYTES)
            .<Place, byte[]>weigher((_, column) -> column.length)
            .softValues()
            .executor(Runnable::run)
            .build();

    /** What the generated strings from one column on add to the row of a key, which is asked for only if there are any. */
    static ToLongFunction<Supplier<Key>> stringBytes(TableSchema schema, int firstColumnId) {
        GeneratedColumns generated = GeneratedColumns.of(schema);
        List<Integer> strings = schema.generatedColumns().stream()
                .filter(id ->
                        id >= firstColumnId && Form.of(schema.columns().get(id).type()) == Form.BYTES)
                .toList();
        return key -> {
            long bytes = 0;
            for (int id : strings) {
                byte[] cell = cellOf(generated.valueAt(id, key.get()));
                bytes += cell == null ? 0 : cell.length;
            }
            return bytes;
        };
    }

    private static byte @Nullable [] cellOf(@Nullable Object value) {
        return value == null ? null : Cells.encode(value);
    }

    /** Strings are plain. */
    BlockColumn column() {
        ColumnLayout layout = ColumnLayout.of(
                LACKING.get(new Place(block.id(), columnId), _ -> Claimant.withoutWaiting(this::encode)));
        return switch (Form.of(block.type(columnId))) {
            case INTEGER -> new IntegerColumn(layout);
            case REAL, DOUBLE -> new FloatColumn(layout);
            case BYTES -> layout.values().size() == 0 ? new PlainColumn(layout, this) : new PlainColumn(layout);
        };
    }

    /** Of strings that are too long to hold, it has only the NULLs. */
    private byte[] encode() {
        var cells = new CellReader();
        ColumnBuilder column = ColumnBuilder.of(Form.of(block.type(columnId)), block.rowCount());
        long[] nulls = Bitmaps.none(block.rowCount());
        long roomBytes = column instanceof ColumnBuilder.Strings
                ? MAX_HELD_BYTES / schema.generatedColumns().size()
                : Long.MAX_VALUE;
        for (int row = 0; row < block.rowCount(); row++) {
            byte[] cell = cells.compute(row);
            if (cell == null) {
                Bitmaps.set(nulls, row);
                continue;
            }
            roomBytes -= cell.length;
            if (roomBytes >= 0) {
                column.set(row, cell, 0, cell.length);
            }
        }
        return switch (column) {
            case ColumnBuilder.Integers integers -> integers.encode();
            case ColumnBuilder.Floats floats -> floats.encode();
            case ColumnBuilder.Strings(ByteValues values) ->
                roomBytes >= 0
                        ? PlainColumn.encode(values, false)
                        : ColumnLayout.arrayOf(ColumnLayout.begin(block.rowCount(), nulls, 0, 0, 0, 0));
        };
    }

    @Override
    public BytesColumn.Reader reader() {
        return new CellReader();
    }

    private final class CellReader implements BytesColumn.Reader {
        private final GeneratedColumns generated = GeneratedColumns.of(schema);
        private final IntFunction<Key> keys = block.keys();
        private byte[] cell = {};

        byte @Nullable [] compute(int row) {
            return cellOf(generated.valueAt(columnId, keys.apply(row)));
        }

        /** A NULL row is empty, as in a stored column. */
        @Override
        public void seek(int row) {
            byte[] computed = compute(row);
            cell = computed == null ? new byte[0] : computed;
        }

        @Override
        public byte[] bytes() {
            return cell;
        }

        @Override
        public int offset() {
            return 0;
        }

        @Override
        public int length() {
            return cell.length;
        }
    }
}
