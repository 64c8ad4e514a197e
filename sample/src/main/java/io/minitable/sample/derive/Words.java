package io.minitable.sample.derive;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.minitable.sample.block.BlockColumn;
import io.minitable.sample.block.CodedColumn;
import io.minitable.sample.block.FloatColumn;
import io.minitable.sample.block.IntegerColumn;
import io.minitable.sample.block.PlainColumn;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Moves words between arrays and the chosen rows of a column's memory. */
final class Words {
    /** So many at a time stay in the first cache. */
    static final int BATCH = 1024;

    static final ValueLayout.OfChar CHAR = ValueLayout.JAVA_CHAR_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private Words() {}

    /** Puts the words of {@code count} of the rows, from position {@code from}, at the start of {@code out}. */
    static void read(BlockColumn column, int[] rows, int from, int count, long[] out) {
        switch (column) {
            case IntegerColumn numbers ->
                read(numbers.values(), numbers.width(), numbers.base(), rows, from, count, out);
            case FloatColumn floats -> read(floats.values(), floats.width(), 0, rows, from, count, out);
            case CodedColumn coded -> read(coded.codes(), rows, from, count, out);
            case PlainColumn _ -> throw new IllegalArgumentException("plain values have no words");
        }
    }

    private static void read(MemorySegment values, int width, long base, int[] rows, int from, int count, long[] out) {
        switch (width) {
            case 0 -> Arrays.fill(out, 0, count, base);
            case 1 -> {
                for (int i = 0; i < count; i++) {
                    out[i] = base + Byte.toUnsignedLong(values.get(JAVA_BYTE, rows[from + i]));
                }
            }
            case 2 -> {
                for (int i = 0; i < count; i++) {
                    out[i] = base + values.getAtIndex(CHAR, rows[from + i]);
                }
            }
            case 4 -> {
                for (int i = 0; i < count; i++) {
                    out[i] = base + Integer.toUnsignedLong(values.getAtIndex(INT, rows[from + i]));
                }
            }
            default -> {
                for (int i = 0; i < count; i++) {
                    out[i] = values.getAtIndex(LONG, rows[from + i]);
                }
            }
        }
    }

    /** The reverse of {@link #read}. */
    static void write(MemorySegment values, int width, long base, int[] rows, int from, int count, long[] words) {
        switch (width) {
            case 1 -> {
                for (int i = 0; i < count; i++) {
                    values.set(JAVA_BYTE, rows[from + i], (byte) (words[i] - base));
                }
            }
            case 2 -> {
                for (int i = 0; i < count; i++) {
                    values.setAtIndex(CHAR, rows[from + i], (char) (words[i] - base));
                }
            }
            case 4 -> {
                for (int i = 0; i < count; i++) {
                    values.setAtIndex(INT, rows[from + i], (int) (words[i] - base));
                }
            }
            case 8 -> {
                for (int i = 0; i < count; i++) {
                    values.setAtIndex(LONG, rows[from + i], words[i]);
                }
            }
            default -> {}
        }
    }
}
