package io.minitable.vector.standing;

import io.minitable.types.SqlType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.Dictionary;
import io.minitable.vector.block.Memory;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.Encoding;
import org.jspecify.annotations.Nullable;

/** A {@link Column} whose rows can be set in any order, again and again. A row that was never set is 0. */
final class GrowingColumn {
    private final SqlType type;
    private final @Nullable Dictionary dictionary;
    private long[] values = {};
    private long @Nullable [] nulls;
    private long @Nullable [] highs;

    GrowingColumn(SqlType type) {
        this(type, Encoding.of(type) == Encoding.CODE ? new Dictionary(Memory.HEAP) : null);
    }

    private GrowingColumn(SqlType type, @Nullable Dictionary dictionary) {
        this.type = type;
        this.dictionary = dictionary;
    }

    /** An empty column whose codes mean the same. */
    GrowingColumn sibling() {
        return new GrowingColumn(type, dictionary);
    }

    /** The length to give an array that is too short for so many elements. */
    static int grown(int length, int needed) {
        return Math.max(needed + needed / 32, length + length / 4);
    }

    void makeRoom(int rowCount) {
        if (rowCount > values.length) {
            reallocate(grown(values.length, rowCount));
        }
    }

    /** Leaves its arrays to those who have a {@link #view}. */
    void detach() {
        reallocate(values.length);
    }

    private void reallocate(int length) {
        values = Heap.copyOf(values, length);
        nulls = nulls == null ? null : Heap.copyOf(nulls, Bitmaps.words(length));
        highs = highs == null ? null : Heap.copyOf(highs, length);
    }

    /** It is 0 for NULL. */
    long value(int row) {
        return values[row];
    }

    /** For a column of counts. */
    void add(int row, long more) {
        values[row] += more;
    }

    long high(int row) {
        return highs == null ? 0 : highs[row];
    }

    void set(int row, long value, long high) {
        values[row] = value;
        if (nulls != null) {
            Bitmaps.clear(nulls, row);
        }
        if (high != 0 || highs != null) {
            highs = highs == null ? Heap.longs(values.length) : highs;
            highs[row] = high;
        }
    }

    void setNull(int row) {
        set(row, 0, 0);
        nulls = nulls == null ? Bitmaps.none(values.length) : nulls;
        Bitmaps.set(nulls, row);
    }

    /** Copies a value from a column with the same dictionary. */
    void set(int row, Column source, int sourceRow) {
        long[] sourceHighs = source.highs();
        if (source.isNull(sourceRow)) {
            setNull(row);
        } else {
            set(row, source.values()[sourceRow], sourceHighs == null ? 0 : sourceHighs[sourceRow]);
        }
    }

    /** Likewise for all its rows, to a row here and the following ones. */
    void setAll(int first, Column source) {
        if (nulls == null && highs == null && source.nulls() == null && source.highs() == null) {
            System.arraycopy(source.values(), 0, values, first, source.rowCount());
            return;
        }
        for (int row = 0; row < source.rowCount(); row++) {
            set(first + row, source, row);
        }
    }

    /** Its first rows, with no copy. Setting one of them changes the view too, unless it was {@link #detach detached} first. */
    Column view(int rowCount) {
        return new Column(type, rowCount, values, nulls, highs, dictionary);
    }

    /** Without the dictionary. */
    long sizeBytes() {
        return view(0).sizeBytes();
    }

    int dictionarySize() {
        return dictionary == null ? 0 : dictionary.size();
    }

    long dictionaryBytes() {
        return dictionary == null ? 0 : dictionary.sizeBytes();
    }
}
