package io.minitable.vector.relational;

import io.minitable.types.SqlType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.Dictionary;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Column;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Values that are set and read by row. Codes are stored as they come. While all fit, as counts and codes do, each takes four bytes. */
final class ColumnStore {
    private int[] lowerWords = {};

    /** What each value exceeds its signed lower word by, in units of 2 to the 32nd. */
    private int @Nullable [] upperWords;

    private long @Nullable [] highs;
    private final BitSet nulls = new BitSet();

    /** Gives each of the rows, all of which are below {@code rowLimit}, the value at its place in the column. */
    void set(int[] rows, int rowLimit, Column column) {
        if (rowLimit > lowerWords.length) {
            lowerWords = Heap.copyOf(lowerWords, lowerWords.length == 0 ? rowLimit : rowLimit + rowLimit / 8);
            upperWords = upperWords == null ? null : Heap.copyOf(upperWords, lowerWords.length);
            highs = highs == null ? null : Heap.copyOf(highs, lowerWords.length);
        }
        long[] values = column.values();
        long excess = 0;
        for (int i = 0; i < rows.length; i++) {
            lowerWords[rows[i]] = (int) values[i];
            excess |= values[i] - (int) values[i];
        }
        upperWords = upperWords == null && excess != 0 ? Heap.ints(lowerWords.length) : upperWords;
        for (int i = 0; upperWords != null && i < rows.length; i++) {
            upperWords[rows[i]] = (int) ((values[i] - (int) values[i]) >> Integer.SIZE);
        }
        long[] newHighs = column.highs();
        highs = highs == null && newHighs != null ? Heap.longs(lowerWords.length) : highs;
        for (int i = 0; highs != null && i < rows.length; i++) {
            highs[rows[i]] = newHighs == null ? 0 : newHighs[i];
        }
        for (int i = 0; (column.nulls() != null || !nulls.isEmpty()) && i < rows.length; i++) {
            nulls.set(rows[i], column.isNull(i));
        }
    }

    /** The values of rows that were set. */
    Column take(int[] rows, SqlType type, @Nullable Dictionary dictionary) {
        long[] values = Heap.longs(rows.length);
        long[] takenNulls = nulls.isEmpty() ? null : Bitmaps.none(rows.length);
        long[] takenHighs = null;
        for (int i = 0; i < rows.length; i++) {
            int row = rows[i];
            values[i] = lowerWords[row] + (upperWords == null ? 0 : (long) upperWords[row] << Integer.SIZE);
            if (takenNulls != null && nulls.get(row)) {
                Bitmaps.set(takenNulls, i);
            } else if (highs != null && highs[row] != 0) {
                takenHighs = takenHighs == null ? Heap.longs(rows.length) : takenHighs;
                takenHighs[i] = highs[row];
            }
        }
        return new Column(type, rows.length, values, takenNulls, takenHighs, dictionary);
    }

    long sizeBytes() {
        long words = 1L + (upperWords == null ? 0 : 1) + (highs == null ? 0 : 2);
        return words * Integer.BYTES * lowerWords.length + RowSets.sizeBytes(nulls);
    }
}
