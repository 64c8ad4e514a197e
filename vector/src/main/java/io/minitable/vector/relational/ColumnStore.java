package io.minitable.vector.relational;

import io.minitable.sql.type.SqlType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.Dictionary;
import io.minitable.vector.page.Column;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Values that are set and read by row. Codes are stored as they come. */
final class ColumnStore {
    private long[] values = {};
    private long @Nullable [] nulls;
    private long @Nullable [] highs;

    /** Gives each of the rows, all of which are below {@code rowLimit}, the value at its place in the column. */
    void set(int[] rows, int rowLimit, Column column) {
        if (rowLimit > values.length) {
            values = Arrays.copyOf(values, values.length == 0 ? rowLimit : rowLimit + rowLimit / 8);
            nulls = nulls == null ? null : Arrays.copyOf(nulls, Bitmaps.words(values.length));
            highs = highs == null ? null : Arrays.copyOf(highs, values.length);
        }
        long[] newHighs = column.highs();
        nulls = nulls == null && column.nulls() != null ? Bitmaps.none(values.length) : nulls;
        highs = highs == null && newHighs != null ? new long[values.length] : highs;
        for (int i = 0; i < rows.length; i++) {
            values[rows[i]] = column.values()[i];
        }
        for (int i = 0; nulls != null && i < rows.length; i++) {
            int row = rows[i];
            nulls[row >>> 6] = (nulls[row >>> 6] & ~(1L << row)) | (column.isNull(i) ? 1L : 0L) << row;
        }
        for (int i = 0; highs != null && i < rows.length; i++) {
            highs[rows[i]] = newHighs == null ? 0 : newHighs[i];
        }
    }

    /** The values of rows that were set. */
    Column take(int[] rows, SqlType type, @Nullable Dictionary dictionary) {
        return new Column(type, values.length, values, nulls, highs, dictionary).take(rows, rows.length);
    }

    long sizeBytes() {
        return (highs == null ? 1L : 2L) * Long.BYTES * values.length + values.length / Byte.SIZE;
    }
}
