package io.minitable.vector.relational;

import static java.util.Objects.requireNonNull;

import io.minitable.vector.block.Dictionary;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Column;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Ranks the cells of a coded column by their bytes. The order of a whole dictionary is kept, and new entries are merged into it. */
final class Collation extends Node {
    /** A dictionary is sorted whole for at least one row in so many of its entries. */
    private static final int DENSITY = 8;

    /** So many bytes are compared at a time. The eighth tells how many there are. */
    private static final int CHUNK_BYTES = 7;

    private final ColumnNode column;
    private long dictionaryId;
    private int[] sortedCodes = {};
    private int[] rankByCode = {};

    private Collation(ColumnNode column) {
        super(column.flow, List.of(column));
        this.column = column;
    }

    static Collation of(ColumnNode column) {
        return column.flow.shared(Collation.class, List.of(column), () -> new Collation(column));
    }

    @Override
    Changes update() {
        return changesOf(column);
    }

    /** A number for each of some values of its column, in their order. That of a NULL means nothing. */
    IntToLongFunction ranksOf(Column values) {
        Dictionary dictionary = requireNonNull(values.dictionary());
        if (dictionary.id() != dictionaryId) {
            dictionaryId = dictionary.id();
            sortedCodes = new int[0];
        }
        long[] codes = values.values();
        int entries = dictionary.size();
        if ((long) DENSITY * values.rowCount() >= entries) {
            extend(dictionary, entries);
            int[] ranks = rankByCode;
            return row -> ranks[(int) codes[row]];
        }
        int[] used = RowSets.list(RowSets.of(IntStream.range(0, values.rowCount())
                .filter(row -> !values.isNull(row))
                .map(row -> (int) codes[row])
                .toArray()));
        int[] ranks = sorted(dictionary, used).ranks();
        return row -> ranks[Arrays.binarySearch(used, (int) codes[row])];
    }

    private void extend(Dictionary dictionary, int entries) {
        if (entries == sortedCodes.length) {
            return;
        }
        int[] added = IntStream.range(sortedCodes.length, entries).toArray();
        int[] merged = Heap.ints(entries);
        int taken = 0;
        int count = 0;
        for (int code : sorted(dictionary, added).arranged(added)) {
            int end = placeOf(dictionary, code, taken);
            System.arraycopy(sortedCodes, taken, merged, count, end - taken);
            count += end - taken;
            taken = end;
            merged[count++] = code;
        }
        System.arraycopy(sortedCodes, taken, merged, count, sortedCodes.length - taken);
        sortedCodes = merged;
        rankByCode = Sorter.inverse(merged);
    }

    /** How many of the sorted entries come before a new one, given that at least so many do. */
    private int placeOf(Dictionary dictionary, int code, int atLeast) {
        int low = atLeast;
        int high = sortedCodes.length;
        byte[] cell = low < high ? dictionary.get(code) : new byte[0];
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (Arrays.compareUnsigned(dictionary.get(sortedCodes[middle]), cell) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** The codes differ, so their cells do. */
    private static Sorter sorted(Dictionary dictionary, int[] codes) {
        Heap.claim(Arrays.stream(codes).mapToLong(dictionary::length).sum());
        byte[][] cells = new byte[codes.length][];
        Arrays.setAll(cells, item -> dictionary.get(codes[item]));
        var sorter = new Sorter(codes.length, codes.length);
        long[] chunks = Heap.longs(codes.length);
        for (int offset = 0; sorter.hasTies(); offset += CHUNK_BYTES) {
            for (int item : sorter.tied()) {
                chunks[item] = chunk(cells[item], offset);
            }
            sorter.refine(chunks, 0);
        }
        return sorter;
    }

    private static long chunk(byte[] cell, int offset) {
        int length = Math.clamp(cell.length - (long) offset, 0, CHUNK_BYTES);
        long chunk = length;
        for (int i = 0; i < length; i++) {
            chunk |= (cell[offset + i] & 0xFFL) << (Byte.SIZE * (CHUNK_BYTES - i));
        }
        return chunk ^ Long.MIN_VALUE;
    }

    @Override
    long sizeBytes() {
        return 2L * Integer.BYTES * rankByCode.length;
    }
}
