package io.minitable.vector.scan;

import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.ByteValues;
import io.minitable.vector.block.Bytes;
import io.minitable.vector.block.BytesColumn;
import io.minitable.vector.block.PlainColumn;
import io.minitable.vector.block.WrappedColumns;
import io.minitable.vector.heap.Heap;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Writes some values of rows to the partitions of a file, by the hash of the first ones, for one thread. In a chunk, a value is a 0
 * for NULL; or a 1 and eight bytes; or a 1, four bytes of length and a string.
 */
final class SpilledRows implements Sink {
    static final int PARTITIONS = 256;

    private static final int CHUNK_BYTES = 12 << 10;

    private final SpillFile file;
    private final HashedRows values;
    private final Selection batch = new Selection();
    private final byte[][] chunks = new byte[PARTITIONS][0];
    private final int[] used = new int[PARTITIONS];

    SpilledRows(Compiler compiler, List<Scalar> values, int keyCount, SpillFile file) {
        this.file = file;
        this.values = new HashedRows(compiler, values, keyCount);
    }

    @Override
    public boolean accept(Selection rows) {
        for (int from = 0; from < rows.size; from += batch.size) {
            batch.copy(rows, from, rows.batchEnd(from));
            values.load(batch);
            for (int i = 0, count = batch.count(); i < count; i++) {
                write(i, (int) (values.hashes[i] >>> Long.numberOfLeadingZeros(PARTITIONS - 1)));
            }
        }
        return false;
    }

    private void write(int row, int partition) {
        int at = used[partition];
        for (int column = 0; column < values.vectors.length; column++) {
            Vector vector = values.vectors[column];
            if (vector.hasNulls && vector.isNull(row)) {
                room(partition, at + 1)[at++] = 0;
            } else if (values.expressions[column] instanceof Strings strings) {
                BytesColumn.Reader cell = strings.at(vector.values[row]);
                byte[] chunk = room(partition, at + 1 + Integer.BYTES + cell.length());
                chunk[at++] = 1;
                Bytes.putInt(chunk, at, cell.length());
                System.arraycopy(cell.bytes(), cell.offset(), chunk, at + Integer.BYTES, cell.length());
                at += Integer.BYTES + cell.length();
            } else {
                byte[] chunk = room(partition, at + 1 + Long.BYTES);
                chunk[at++] = 1;
                Bytes.putLong(chunk, at, vector.values[row]);
                at += Long.BYTES;
            }
        }
        used[partition] = at;
        if (at >= CHUNK_BYTES - CHUNK_BYTES / 16) {
            flush(partition);
        }
    }

    private byte[] room(int partition, int bytes) {
        if (chunks[partition].length < bytes) {
            chunks[partition] = Heap.copyOf(chunks[partition], Math.max(CHUNK_BYTES, 2 * bytes));
        }
        return chunks[partition];
    }

    private void flush(int partition) {
        if (used[partition] > 0) {
            file.add(partition, chunks[partition], used[partition]);
            used[partition] = 0;
            chunks[partition] = chunks[partition].length > CHUNK_BYTES ? new byte[0] : chunks[partition];
        }
    }

    void flush() {
        IntStream.range(0, PARTITIONS).forEach(this::flush);
    }

    @Override
    public long sizeBytes() {
        return (long) PARTITIONS * CHUNK_BYTES;
    }

    /** The rows of a chunk, with a variable for each value. */
    static Frame read(byte[] chunk, List<Variable> columns) {
        boolean[] isString = Heap.booleans(columns.size());
        for (int column = 0; column < isString.length; column++) {
            isString[column] = !Domain.of(columns.get(column)).isNumber();
        }
        int[] found = Heap.ints(chunk.length / Long.BYTES);
        int valueCount = 0;
        for (int at = 0; at < chunk.length; ) {
            found = Heap.ensureCapacity(found, valueCount + isString.length, valueCount);
            for (boolean string : isString) {
                found[valueCount++] = at;
                at += 1 + (chunk[at] == 0 ? 0 : string ? Integer.BYTES + Bytes.intAt(chunk, at + 1) : Long.BYTES);
            }
        }
        int[] starts = found;
        int rowCount = valueCount / isString.length;
        Source source = Source.of(rowCount, variable -> {
            int position = columns.indexOf(variable);
            return column(chunk, Domain.of(variable), rowCount, row -> starts[row * isString.length + position]);
        });
        return new Frame(source, null, Bitmaps.all(rowCount));
    }

    private static BlockColumn column(byte[] chunk, Domain domain, int rowCount, IntUnaryOperator starts) {
        if (!domain.isNumber()) {
            var strings = new ByteValues(rowCount);
            for (int row = 0; row < rowCount; row++) {
                int at = starts.applyAsInt(row);
                if (chunk[at] != 0) {
                    strings.set(row, chunk, at + 1 + Integer.BYTES, Bytes.intAt(chunk, at + 1));
                }
            }
            return PlainColumn.of(strings, false);
        }
        byte[] numbers = Heap.bytes(WrappedColumns.sizeBytes(rowCount, Long.BYTES));
        long[] nulls = Bitmaps.none(rowCount);
        for (int row = 0; row < rowCount; row++) {
            int at = starts.applyAsInt(row);
            if (chunk[at] == 0) {
                Bitmaps.set(nulls, row);
            } else {
                Bytes.putLong(numbers, row * Long.BYTES, Bytes.longAt(chunk, at + 1));
            }
        }
        return domain == Domain.FLOAT
                ? WrappedColumns.floats(Bytes.of(numbers), rowCount, Long.BYTES, nulls)
                : WrappedColumns.integers(
                        Bytes.of(numbers), rowCount, Long.BYTES, Long.MIN_VALUE, Long.MAX_VALUE, nulls);
    }
}
