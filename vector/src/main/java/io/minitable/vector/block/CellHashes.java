package io.minitable.vector.block;

import io.minitable.core.Cells;
import io.minitable.core.ColumnType;
import io.minitable.vector.heap.Heap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Hashes one column's cells, each together with the key of its row. A hash depends on nothing else: not on the block, its dictionary or
 * the way it stores the column. So all the replicas of a shard compute the same.
 */
final class CellHashes {
    private static final int BATCH_ROWS = 1024;
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
    private static final long NULL_CELL = 0x6A09E667F3BCC909L;

    private final Block block;
    private final RowDigests.Column column;
    private final boolean isNumeric;
    private final long[] cells;
    private final long[] keys;
    private final CRC32C checksum = new CRC32C();

    /** By code, the cells that have been hashed, and 0 for the others. Empty if the rows are too few for codes to repeat. */
    private final long[] entries;

    private BytesColumn.@Nullable Reader cell;

    private CellHashes(Block block, RowDigests.Column column, int rowCount) {
        this.block = block;
        this.column = column;
        this.isNumeric = block.type(column.id()).kind() == ColumnType.Kind.NUMERIC;
        this.cells = Heap.longs(Math.min(rowCount, BATCH_ROWS));
        this.keys = Heap.longs(cells.length);
        this.entries = Heap.longs(
                block.column(column.id()) instanceof CodedColumn coded
                                && coded.codes().max() < 2L * rowCount
                        ? (int) coded.codes().max() + 1
                        : 0);
    }

    /** Of some rows, in any order. A row beyond the column's last hash has 0. */
    static long[] of(Block block, RowDigests.Column column, int[] rows) {
        long[] hashes = Heap.longs(rows.length);
        var hasher = new CellHashes(block, column, rows.length);
        for (int from = 0; from < rows.length; from += BATCH_ROWS) {
            hasher.hash(rows, from, Math.min(BATCH_ROWS, rows.length - from), hashes);
        }
        return hashes;
    }

    private void hash(int[] rows, int from, int count, long[] out) {
        BlockColumn stored = block.column(column.id());
        switch (stored) {
            case IntegerColumn numbers -> numbers.gather(rows, from, count, cells);
            case FloatColumn floats -> floats.gather(rows, from, count, cells);
            case CodedColumn coded when entries.length > 0 -> readCoded(coded, rows, from, count);
            case BytesColumn strings -> readStrings(strings, rows, from, count);
        }
        if (stored.nulls().any()) {
            markNulls(stored.nulls().bitmap(), rows, from, count);
        }
        block.keyHashes().gather(rows, from, count, keys);
        mix(count, out, from);
        if (column.lastHash() != RowDigests.Column.ALL_HASHES) {
            block.hashes().gather(rows, from, count, keys);
            for (int i = 0; i < count; i++) {
                out[from + i] = Long.compareUnsigned(keys[i], column.lastHash()) <= 0 ? out[from + i] : 0;
            }
        }
    }

    private void readCoded(CodedColumn coded, int[] rows, int from, int count) {
        coded.codes().gather(rows, from, count, cells);
        for (int i = 0; i < count; i++) {
            int code = (int) cells[i];
            if (entries[code] == 0 && !coded.nulls().get(rows[from + i])) {
                entries[code] = numberOf(coded, rows[from + i]);
            }
            cells[i] = entries[code];
        }
    }

    private void readStrings(BytesColumn strings, int[] rows, int from, int count) {
        for (int i = 0; i < count; i++) {
            cells[i] = strings.nulls().get(rows[from + i]) ? 0 : numberOf(strings, rows[from + i]);
        }
    }

    /** A numeric that fits stands for itself, since it is a cell in one block and an integer in another. */
    private long numberOf(BytesColumn strings, int row) {
        cell = cell == null ? strings.reader() : cell;
        cell.seek(row);
        if (isNumeric && cell.length() <= Long.BYTES) {
            return Cells.readLong(cell.bytes(), cell.offset(), cell.length());
        }
        checksum.reset();
        checksum.update(cell.bytes(), cell.offset(), cell.length());
        return checksum.getValue() << Integer.SIZE | (cell.length() + 1);
    }

    private void markNulls(long[] nulls, int[] rows, int from, int count) {
        for (int i = 0; i < count; i++) {
            cells[i] = Bitmaps.get(nulls, rows[from + i]) ? NULL_CELL : cells[i];
        }
    }

    private void mix(int count, long[] out, int at) {
        long salt = column.id() * NULL_CELL;
        for (int i = 0; i < count; i++) {
            long mixed = (cells[i] ^ cells[i] >>> 32 ^ salt) * GOLDEN_RATIO + keys[i];
            mixed = (mixed ^ mixed >>> 29) * GOLDEN_RATIO;
            out[at + i] = mixed ^ mixed >>> 32;
        }
    }
}
