package io.minitable.vector.block;

import io.minitable.vector.heap.Heap;
import java.util.Arrays;
import java.util.List;

/** A few rows of each of many blocks, end to end. It copies one column of them at a time, while all those blocks are readable. */
final class GatheredRows {
    private final List<Part> parts;
    private final int rowCount;

    /** The rows rise. */
    @SuppressWarnings("ArrayRecordComponent")
    record Part(Block block, int[] rows) {}

    /** The parts are of one shard, and have up to {@link Block#MAX_ROWS} rows together. */
    GatheredRows(List<Part> parts) {
        this.parts = parts;
        this.rowCount = parts.stream().mapToInt(part -> part.rows.length).sum();
    }

    int rowCount() {
        return rowCount;
    }

    /** Strings keep their codes if they all have one dictionary. */
    BlockColumn column(int columnId) {
        List<BlockColumn> sources =
                parts.stream().map(part -> part.block.column(columnId)).toList();
        BlockColumn first = sources.getFirst();
        if (first instanceof FloatColumn floats) {
            return floats(sources, floats.width());
        } else if (sources.stream().allMatch(IntegerColumn.class::isInstance)) {
            return integers(sources);
        } else if (first instanceof CodedColumn coded
                && sources.stream()
                        .allMatch(source -> source instanceof CodedColumn other
                                && other.dictionary().equals(coded.dictionary()))) {
            return new CodedColumn(integers(sources), coded.dictionary());
        }
        return strings(sources);
    }

    private IntegerColumn integers(List<BlockColumn> sources) {
        return IntegerColumn.of(numbers(sources), nulls(sources), rowCount);
    }

    private FloatColumn floats(List<BlockColumn> sources, int width) {
        long[] bits = numbers(sources);
        double[] values = Heap.doubles(rowCount);
        Arrays.setAll(
                values,
                row -> width == Float.BYTES
                        ? Float.intBitsToFloat((int) bits[row])
                        : Double.longBitsToDouble(bits[row]));
        return FloatColumn.of(values, nulls(sources), rowCount, width);
    }

    /** The rows' integers, codes, or bits of floats. */
    private long[] numbers(List<BlockColumn> sources) {
        long[] all = Heap.longs(rowCount);
        long[] some = {};
        for (int part = 0, done = 0; part < parts.size(); part++) {
            int[] rows = parts.get(part).rows;
            some = Heap.ensureCapacity(some, rows.length, rows.length);
            switch (sources.get(part)) {
                case FloatColumn floats -> floats.gather(rows, 0, rows.length, some);
                case CodedColumn coded -> coded.codes().gather(rows, 0, rows.length, some);
                case BlockColumn integers -> ((IntegerColumn) integers).gather(rows, 0, rows.length, some);
            }
            System.arraycopy(some, 0, all, done, rows.length);
            done += rows.length;
        }
        return all;
    }

    private long[] nulls(List<BlockColumn> sources) {
        long[] all = Bitmaps.none(rowCount);
        for (int part = 0, done = 0; part < parts.size(); part++) {
            int[] rows = parts.get(part).rows;
            Nulls nulls = sources.get(part).nulls();
            for (int i = 0; nulls.any() && i < rows.length; i++) {
                all[(done + i) >>> 6] |= (nulls.get(rows[i]) ? 1L : 0L) << (done + i);
            }
            done += rows.length;
        }
        return all;
    }

    private PlainColumn strings(List<BlockColumn> sources) {
        var all = new ColumnBuilder.Strings(new ByteValues(rowCount));
        for (int part = 0, done = 0; part < parts.size(); part++) {
            int[] places = Heap.ints(parts.get(part).rows.length);
            for (int i = 0; i < places.length; i++) {
                places[i] = done++;
            }
            all.copy(sources.get(part), parts.get(part).rows, places);
        }
        return PlainColumn.of(all.values(), false);
    }
}
