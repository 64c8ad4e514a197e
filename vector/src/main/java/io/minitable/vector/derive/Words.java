package io.minitable.vector.derive;

import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.Bytes;
import io.minitable.vector.block.BytesColumn;
import io.minitable.vector.block.CodedColumn;
import io.minitable.vector.block.FloatColumn;
import io.minitable.vector.block.IntegerColumn;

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

    /** Gives a value to the first {@code count} words whose flag is 1, without a branch that would be guessed wrongly. */
    static void replace(long[] words, byte[] flags, int count, long replacement) {
        for (int i = 0; i < count; i++) {
            words[i] ^= (words[i] ^ replacement) & -flags[i];
        }
    }

    /** The reverse of {@link #read}. Each loop is a method, so that it is compiled by itself. */
    static void write(byte[] values, int width, long base, int[] rows, int from, int count, long[] words) {
        switch (width) {
            case 0 -> {}
            case 1 -> writeBytes(values, base, rows, from, count, words);
            case 2 -> writeChars(values, base, rows, from, count, words);
            case 4 -> writeInts(values, base, rows, from, count, words);
            default -> writeLongs(values, rows, from, count, words);
        }
    }

    static void copyBytes(byte[] source, int start, int[] from, byte[] values, int[] to, int count) {
        for (int i = 0; i < count; i++) {
            values[to[i]] = source[start + from[i]];
        }
    }

    static void copyChars(byte[] source, int start, int[] from, byte[] values, int[] to, int count) {
        for (int i = 0; i < count; i++) {
            Bytes.putChar(values, to[i] * Character.BYTES, Bytes.charAt(source, start + from[i] * Character.BYTES));
        }
    }

    private static void writeBytes(byte[] values, long base, int[] rows, int from, int count, long[] words) {
        for (int i = 0; i < count; i++) {
            values[rows[from + i]] = (byte) (words[i] - base);
        }
    }

    private static void writeChars(byte[] values, long base, int[] rows, int from, int count, long[] words) {
        for (int i = 0; i < count; i++) {
            Bytes.putChar(values, rows[from + i] * Character.BYTES, (char) (words[i] - base));
        }
    }

    private static void writeInts(byte[] values, long base, int[] rows, int from, int count, long[] words) {
        for (int i = 0; i < count; i++) {
            Bytes.putInt(values, rows[from + i] * Integer.BYTES, (int) (words[i] - base));
        }
    }

    private static void writeLongs(byte[] values, int[] rows, int from, int count, long[] words) {
        for (int i = 0; i < count; i++) {
            Bytes.putLong(values, rows[from + i] * Long.BYTES, words[i]);
        }
    }
}
