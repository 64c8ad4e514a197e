package io.minitable.sample.derive;

import io.minitable.sample.block.BlockColumn;
import io.minitable.sample.block.Bytes;
import io.minitable.sample.block.BytesColumn;
import io.minitable.sample.block.CodedColumn;
import io.minitable.sample.block.FloatColumn;
import io.minitable.sample.block.IntegerColumn;
import io.minitable.sample.block.Nulls;

/** Moves words between arrays and the chosen rows of a column's memory. */
final class Words {
    /** So many at a time stay in the first cache. */
    static final int BATCH = 1024;

    private Words() {}

    /** Puts the words of {@code count} of the rows, from position {@code from}, at the start of {@code out}. */
    static void read(BlockColumn column, int[] rows, int from, int count, long[] out) {
        switch (column) {
            case IntegerColumn numbers when Selection.isAll(rows) -> numbers.read(from, count, out);
            case IntegerColumn numbers -> numbers.gather(rows, from, count, out);
            case FloatColumn floats -> floats.gather(rows, from, count, out);
            case CodedColumn coded -> read(coded.codes(), rows, from, count, out);
            case BytesColumn _ -> throw new IllegalArgumentException("plain values have no words");
        }
    }

    /** 1 if the row is NULL and 0 if not, for loops that would guess a branch wrongly. */
    static long nullBit(Nulls nulls, int row) {
        return nulls.word(row >>> 6) >>> row & 1;
    }

    /** The reverse of {@link #read}. */
    static void write(Bytes values, int width, long base, int[] rows, int from, int count, long[] words) {
        switch (width) {
            case 0 -> {}
            case 1 -> writeBytes(values, base, rows, from, count, words);
            case 2 -> writeChars(values, base, rows, from, count, words);
            case 4 -> writeInts(values, base, rows, from, count, words);
            default -> writeLongs(values, rows, from, count, words);
        }
    }

    // Each loop is a method, since the compiler does not inline the accessors in a branch that it has seldom seen.

    private static void writeBytes(Bytes values, long base, int[] rows, int from, int count, long[] words) {
        for (int i = 0; i < count; i++) {
            values.setByte(rows[from + i], (byte) (words[i] - base));
        }
    }

    private static void writeChars(Bytes values, long base, int[] rows, int from, int count, long[] words) {
        for (int i = 0; i < count; i++) {
            values.setChar(rows[from + i] * Character.BYTES, (char) (words[i] - base));
        }
    }

    private static void writeInts(Bytes values, long base, int[] rows, int from, int count, long[] words) {
        for (int i = 0; i < count; i++) {
            values.setInt(rows[from + i] * Integer.BYTES, (int) (words[i] - base));
        }
    }

    private static void writeLongs(Bytes values, int[] rows, int from, int count, long[] words) {
        for (int i = 0; i < count; i++) {
            values.setLong(rows[from + i] * Long.BYTES, words[i]);
        }
    }
}
