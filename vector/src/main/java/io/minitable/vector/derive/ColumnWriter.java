package io.minitable.vector.derive;

import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.Bytes;
import io.minitable.vector.block.CodedColumn;
import io.minitable.vector.block.Dictionary;
import io.minitable.vector.block.Form;
import io.minitable.vector.block.IntegerColumn;
import io.minitable.vector.block.WrappedColumns;
import io.minitable.vector.simd.Ranges;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Makes a column of words that lie between known bounds. It touches only the rows that it is given. */
final class ColumnWriter {
    /** A product with this has the lowest bits of eight bytes side by side at its top. */
    private static final long FLAGS_TO_BITS = 0x0102_0408_1020_4080L;

    /** In a table for {@link #translate}, the byte that has no result. */
    static final int NO_BYTE = 0xFF;

    private final Form form;
    private final int rowCount;
    private final long min;
    private final long max;
    private final int width;
    private final byte[] memory;
    private final long[] nulls;

    /** The bounds mean nothing for floats. If {@code min} is above {@code max}, every row is NULL. */
    ColumnWriter(Form form, int rowCount, long min, long max, IntFunction<byte[]> allocator) {
        boolean isBounded = form != Form.REAL && form != Form.DOUBLE && min <= max;
        this.form = form;
        this.rowCount = rowCount;
        this.min = isBounded ? min : 0;
        this.max = isBounded ? max : 0;
        this.width =
                form == Form.REAL ? Float.BYTES : form == Form.DOUBLE ? Double.BYTES : widthOf(this.max - this.min);
        this.memory = allocator.apply(WrappedColumns.sizeBytes(rowCount, width));
        this.nulls = Bitmaps.none(rowCount);
    }

    private static int widthOf(long unsignedSpan) {
        int bytes = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(unsignedSpan), Byte.SIZE);
        return bytes <= 2 ? bytes : bytes <= 4 ? 4 : 8;
    }

    /** Makes a row NULL, and returns the word to write for it. */
    long nullAt(int row) {
        Bitmaps.set(nulls, row);
        return min;
    }

    /** Makes the rows of a bitmap NULL, whatever is or is not written for them. */
    void addNulls(long[] rows) {
        for (int word = 0; word < nulls.length; word++) {
            nulls[word] |= rows[word];
        }
    }

    /** Makes the rows from position {@code from} NULL where their flag is 1, and mends their words. The position is a multiple of
     * {@link Words#BATCH}, and there are that many flags. */
    void setNulls(int[] rows, int from, int count, byte[] flags, long[] words) {
        long any = 0;
        for (int i = 0; i < count; i += Long.BYTES) {
            long eight = Bytes.longAt(flags, i) & (-1L >>> (Byte.SIZE * Math.max(0, i + Long.BYTES - count)));
            any |= eight;
            if (Selection.isAll(rows)) {
                nulls[(from + i) >>> 6] |= ((eight * FLAGS_TO_BITS) >>> 56) << (from + i);
            } else {
                for (; eight != 0; eight &= eight - 1) {
                    Bitmaps.set(nulls, rows[from + i + Long.numberOfTrailingZeros(eight) / Byte.SIZE]);
                }
            }
        }
        if (any != 0) {
            Words.replace(words, flags, count, min);
        }
    }

    /** Writes the first {@code count} words at the rows from position {@code from}. */
    void write(int[] rows, int from, int count, long[] words) {
        Words.write(memory, width, min, rows, from, count, words);
    }

    /** Copies some rows of a column to so many rows here, without widening them. False unless they are on the heap, narrow, and stored alike. */
    boolean copy(IntegerColumn source, int[] from, int[] to, int count) {
        byte[] stored = source.values().array();
        if (stored == null
                || source.width() != width
                || source.base() != min
                || width == 0
                || width > Character.BYTES) {
            return false;
        } else if (width == 1) {
            Words.copyBytes(stored, source.values().start(), from, memory, to, count);
        } else {
            Words.copyChars(stored, source.values().start(), from, memory, to, count);
        }
        return true;
    }

    /** Writes what a table of 256 has for each row's byte. False unless its words have one byte, and the table has all the wanted. */
    boolean translate(Bytes stored, byte[] table, long[] wanted) {
        if (width != 1) {
            return false;
        }
        stored.get(0, memory, 0, rowCount);
        translate(memory, rowCount, table);
        long lacking = 0;
        for (int word = 0; word < wanted.length; word++) {
            lacking |= wanted[word] & Ranges.ofStored(memory, word * Long.SIZE, 1, NO_BYTE, 0);
        }
        return lacking == 0;
    }

    private static void translate(byte[] values, int count, byte[] table) {
        for (int i = 0; i < count; i++) {
            values[i] = table[values[i] & (table.length - 1)];
        }
    }

    /** Strings need the dictionary of their codes. */
    BlockColumn finish(@Nullable Dictionary dictionary) {
        if (form == Form.REAL || form == Form.DOUBLE) {
            return WrappedColumns.floats(Bytes.of(memory), rowCount, width, nulls);
        }
        IntegerColumn words = WrappedColumns.integers(Bytes.of(memory), rowCount, width, min, max, nulls);
        return form == Form.INTEGER ? words : new CodedColumn(words, Objects.requireNonNull(dictionary));
    }
}
