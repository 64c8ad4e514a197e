package io.minitable.vector.derive;

import com.google.common.math.LongMath;
import io.minitable.types.SqlType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.CodedColumn;
import io.minitable.vector.block.IntegerColumn;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.scan.Grain;
import java.util.Optional;

/**
 * One input of a look-up table. A <i>cell</i> is a code, or an integer divided by the grain and rounded down. Slot 0
 * stands for NULL, and the others for the cells from {@code first} to {@code last}.
 */
record Axis(Scale scale, long first, long last) {
    /** No sum or product of cells overflows below this. */
    private static final long MAX_MAGNITUDE = 1L << 60;

    /** What cells mean: codes in the dictionary with this id, or integers if that is 0. */
    record Scale(long dictionary, long grain) {}

    /** The cells that a column may have, if it has any. */
    static Optional<Axis> of(BlockColumn column, Grain grain) {
        if (column instanceof CodedColumn coded) {
            return Optional.of(new Axis(
                    new Scale(coded.dictionary().id(), 1), 0, coded.dictionary().size() - 1));
        }
        if (column instanceof IntegerColumn numbers
                && numbers.min() > -MAX_MAGNITUDE
                && numbers.max() < MAX_MAGNITUDE) {
            long step = grain.from(numbers.min());
            long first = Math.floorDiv(numbers.min(), step);
            boolean isAllNull = numbers.nulls().count() == numbers.rowCount();
            return Optional.of(
                    new Axis(new Scale(0, step), first, isAllNull ? first - 1 : Math.floorDiv(numbers.max(), step)));
        }
        return Optional.empty();
    }

    long slots() {
        return last - first + 2;
    }

    boolean covers(Axis other) {
        return other.slots() == 1 || (first <= other.first && other.last <= last);
    }

    Axis union(Axis other) {
        return covers(other)
                ? this
                : slots() == 1 ? other : new Axis(scale, Math.min(first, other.first), Math.max(last, other.last));
    }

    /** With room to grow. It does not pass zero, where many functions start to fail. */
    Axis widened(int extraCells) {
        if (scale.dictionary != 0) {
            return new Axis(scale, 0, last + last / 4 + extraCells);
        }
        long extra = Math.min(slots() / 2 + extraCells, MAX_MAGNITUDE / scale.grain);
        return new Axis(scale, first >= 0 ? Math.max(first - extra, Math.min(first, 1)) : first - extra, last + extra);
    }

    /** Adds each row's slot, times the stride, to its entry of the index. */
    void addSlots(BlockColumn column, Selection selection, int stride, int[] index) {
        long[] words = Heap.longs(Math.min(selection.count, Words.BATCH));
        long beforeFirst = (first - 1) * scale.grain;
        byte[] isNull = Heap.bytes(words.length);
        int lastSlot = (int) slots() - 1;
        for (int from = 0; from < selection.count; from += words.length) {
            int count = Math.min(words.length, selection.count - from);
            Words.read(column, selection.rows, from, count, words);
            if (column.nulls().any()) {
                column.nulls().flags(selection.rows, from, count, isNull);
                Words.replace(words, isNull, count, beforeFirst);
            }
            long origin = beforeFirst;
            if (scale.grain > 1) {
                // The reciprocal is rounded down, so a quotient is at most one short.
                long reciprocal = Long.divideUnsigned(-1, scale.grain);
                for (int i = 0; i < count; i++) {
                    long value = words[i] - beforeFirst;
                    long quotient = Math.unsignedMultiplyHigh(value, reciprocal);
                    words[i] = quotient + ((scale.grain - 1 - (value - quotient * scale.grain)) >>> 63);
                }
                origin = 0;
            }
            for (int i = 0; i < count; i++) {
                index[from + i] += stride * Math.max(0, Math.min((int) (words[i] - origin), lastSlot));
            }
        }
    }

    /** A column like the given one, with a value of each slot's cell. */
    BlockColumn valuesAt(int[] slots, BlockColumn like, SqlType type) {
        long[] words = Heap.longs(slots.length);
        long[] nulls = Bitmaps.none(slots.length);
        long limit = greatest(type);
        long least = type.isInteger() ? -limit - 1 : -limit;
        for (int i = 0; i < slots.length; i++) {
            if (slots[i] == 0) {
                Bitmaps.set(nulls, i);
            }
            long word = (first + slots[i] - 1) * scale.grain;
            words[i] = like instanceof CodedColumn ? word : Math.clamp(word, least, limit);
        }
        IntegerColumn column = IntegerColumn.of(words, nulls, slots.length);
        return like instanceof CodedColumn coded ? new CodedColumn(column, coded.dictionary()) : column;
    }

    /** A cell may begin below what its type holds, and room to grow may lie outside it. */
    private static long greatest(SqlType type) {
        return switch (type.kind()) {
            case BOOL -> 1;
            case INT2 -> Short.MAX_VALUE;
            case INT4, DATE -> Integer.MAX_VALUE;
            case NUMERIC -> LongMath.saturatedPow(10, type.precision()) - 1;
            default -> Long.MAX_VALUE;
        };
    }
}
