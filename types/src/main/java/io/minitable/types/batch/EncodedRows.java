package io.minitable.types.batch;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.minitable.protocol.RowBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of some batches without lists, numbered from 0, which are compared, sorted and copied as the bytes that they are. Cells end
 * themselves, so no row's bytes begin another's, and in sorted order the rows that share their first cells are neighbours. For one
 * thread.
 */
public final class EncodedRows {
    private final List<String> types;
    private final CellType[] cells;
    private final byte[] bytes;
    private final CellCursor cursor;

    /** Where each row starts, and where the last one ends. */
    private final int[] starts;

    /** Part of an order whose rows agree in their first {@code depth} bytes. */
    private record Tie(int from, int to, int depth) {}

    /** There is at least one batch, and all have the same types. */
    public EncodedRows(List<RowBatch> batches) {
        ByteString all = ByteString.copyFrom(Lists.transform(batches, RowBatch::getCells));
        this.types = batches.getFirst().getTypesList();
        this.cells = CellType.of(types);
        this.bytes = all.toByteArray();
        this.cursor = new CellCursor(bytes);
        this.starts = new int[batches.stream().mapToInt(RowBatch::getRowCount).sum() + 1];
        for (int row = 1; row < starts.length; row++) {
            cursor.skipCells(cells, cells.length);
            starts[row] = cursor.position();
        }
    }

    public List<String> types() {
        return types;
    }

    public int count() {
        return starts.length - 1;
    }

    /** Compares a row with one of other rows, in the order of {@link #sorted}. */
    public int compare(int row, EncodedRows others, int other) {
        return Arrays.compareUnsigned(
                bytes, starts[row], starts[row + 1], others.bytes, others.starts[other], others.starts[other + 1]);
    }

    /** Whether two rows have the same first so many cells. */
    public boolean agree(int row, int other, int columns) {
        int end = endOf(row, columns);
        int otherEnd = Math.min(starts[other] + end - starts[row], starts[other + 1]);
        return Arrays.equals(bytes, starts[row], end, bytes, starts[other], otherEnd);
    }

    private int endOf(int row, int columns) {
        if (columns == cells.length) {
            return starts[row + 1];
        }
        cursor.seek(starts[row]);
        cursor.skipCells(cells, columns);
        return cursor.position();
    }

    /** Begins a row of the writer with the first so many cells of one of these. */
    public void copy(int row, int columns, RowBatchWriter out) {
        out.addCells(columns, bytes, starts[row], endOf(row, columns) - starts[row]);
    }

    /** A cursor at the start of a cell, which lasts until the next call of any method. */
    public CellCursor cell(int row, int column) {
        cursor.seek(endOf(row, column));
        return cursor;
    }

    /** Whether the rows all differ in their first so many cells. */
    public boolean areUniqueIn(int columns) {
        int[] order = sorted();
        return IntStream.range(1, order.length).noneMatch(i -> agree(order[i - 1], order[i], columns));
    }

    /** The Java values of a row. */
    public @Nullable Object[] values(int row) {
        cursor.seek(starts[row]);
        @Nullable Object[] values = new Object[cells.length];
        for (int i = 0; i < cells.length; i++) {
            values[i] = cursor.hasValue() ? cursor.readObject(cells[i]) : null;
        }
        return values;
    }

    /** The rows' numbers in the order of their bytes. Equal rows keep their order. */
    public int[] sorted() {
        if (IntStream.range(1, count()).allMatch(row -> compare(row - 1, this, row) <= 0)) {
            return IntStream.range(0, count()).toArray();
        }
        // An entry has the next four bytes of a row above its number, so that the sort is one of plain longs.
        long[] entries = new long[count()];
        for (int row = 0; row < entries.length; row++) {
            entries[row] = row;
        }
        Deque<Tie> ties = new ArrayDeque<>(List.of(new Tie(0, entries.length, 0)));
        while (!ties.isEmpty()) {
            divide(ties.pop(), entries, ties);
        }
        int[] order = new int[entries.length];
        for (int i = 0; i < order.length; i++) {
            order[i] = (int) entries[i];
        }
        return order;
    }

    /** The rows in that order, as at least one batch. Each ends with the row that fills it. */
    public List<RowBatch> sortedBatches(int batchBytes) {
        int[] order = sorted();
        List<RowBatch> batches = new ArrayList<>();
        for (int first = 0, end = 0; end < order.length || batches.isEmpty(); first = end) {
            int size = 0;
            for (; end < order.length && size < batchBytes; end++) {
                size += starts[order[end] + 1] - starts[order[end]];
            }
            batches.add(RowBatch.newBuilder()
                    .addAllTypes(types)
                    .setRowCount(end - first)
                    .setCells(UnsafeByteOperations.unsafeWrap(copyOf(order, first, end, size)))
                    .build());
        }
        return batches;
    }

    private byte[] copyOf(int[] rows, int from, int to, int size) {
        byte[] copy = new byte[size];
        for (int i = from, at = 0; i < to; i++) {
            int length = starts[rows[i] + 1] - starts[rows[i]];
            System.arraycopy(bytes, starts[rows[i]], copy, at, length);
            at += length;
        }
        return copy;
    }

    private void divide(Tie tie, long[] entries, Deque<Tie> ties) {
        for (int i = tie.from; i < tie.to; i++) {
            int row = (int) entries[i];
            entries[i] = (long) (fourBytes(row, tie.depth) ^ Integer.MIN_VALUE) << Integer.SIZE | row;
        }
        Arrays.sort(entries, tie.from, tie.to);
        int depth = tie.depth + Integer.BYTES;
        for (int first = tie.from, end = first + 1; first < tie.to; end++) {
            if (end == tie.to || (entries[end] ^ entries[first]) >>> Integer.SIZE != 0) {
                int row = (int) entries[first];
                if (end - first > 1 && starts[row] + depth < starts[row + 1]) {
                    ties.push(new Tie(first, end, depth));
                }
                first = end;
            }
        }
    }

    /** Zeros stand for what lies beyond the row. */
    private int fourBytes(int row, int depth) {
        int word = 0;
        for (int i = 0, at = starts[row] + depth; i < Integer.BYTES; i++, at++) {
            word = word << Byte.SIZE | (at < starts[row + 1] ? Byte.toUnsignedInt(bytes[at]) : 0);
        }
        return word;
    }
}
