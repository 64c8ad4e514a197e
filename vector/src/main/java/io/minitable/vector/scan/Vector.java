package io.minitable.vector.scan;

import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.Nulls;
import java.util.Arrays;

/** A value of some {@link Domain} for each row of a batch. */
final class Vector {
    final long[] values = new long[Selection.BATCH_ROWS];

    /** A mask, with no bit past the last row. A NULL's value means nothing, but lies within the bounds. */
    final long[] nulls = Selection.newMask();

    /** If false, the mask is empty. */
    boolean hasNulls;

    int count;

    /** Bounds on the values, which may be loose. */
    long min;

    long max;

    /** Starts anew, with no NULLs and no bounds. */
    Vector reset(int rowCount) {
        count = rowCount;
        if (hasNulls) {
            Arrays.fill(nulls, 0);
            hasNulls = false;
        }
        return unbounded();
    }

    Vector unbounded() {
        return bounded(Long.MIN_VALUE, Long.MAX_VALUE);
    }

    Vector bounded(long low, long high) {
        min = low;
        max = high;
        return this;
    }

    Vector fill(long value) {
        Arrays.fill(values, 0, count, value);
        return bounded(value, value);
    }

    /** Makes the bounds exact. */
    void tighten() {
        if (min != max && count > 0) {
            long[] numbers = values;
            long low = Long.MAX_VALUE;
            long high = Long.MIN_VALUE;
            for (int i = 0, end = count; i < end; i++) {
                low = Math.min(low, numbers[i]);
                high = Math.max(high, numbers[i]);
            }
            bounded(low, high);
        }
    }

    boolean isNull(int position) {
        return Bitmaps.get(nulls, position);
    }

    void setNull(int position) {
        Bitmaps.set(nulls, position);
        hasNulls = true;
    }

    /** Takes the NULLs of a column at the rows of a batch. */
    void loadNulls(Selection batch, Nulls absent) {
        if (absent.any()) {
            batch.maskOf(absent, nulls);
            for (long word : nulls) {
                hasNulls |= word != 0;
            }
        }
    }

    /** Is NULL also wherever another is. */
    void addNulls(Vector other) {
        if (other.hasNulls) {
            for (int i = 0; i < nulls.length; i++) {
                nulls[i] |= other.nulls[i];
            }
            hasNulls = true;
        }
    }

    /** Gives the NULLs a value, without regard to the bounds. */
    void replaceNulls(long value) {
        for (int i = 0; hasNulls && i < Selection.MASK_WORDS; i++) {
            for (long word = nulls[i]; word != 0; word &= word - 1) {
                values[i * Long.SIZE + Long.numberOfTrailingZeros(word)] = value;
            }
        }
    }

    /** Sets the rows of a mask to the values of a vector that has just as many. */
    void scatter(long[] mask, Vector part) {
        for (int i = 0, next = 0; i < Selection.MASK_WORDS; i++) {
            nulls[i] = (nulls[i] & ~mask[i])
                    | (part.hasNulls ? Long.expand(Selection.bitsAt(part.nulls, next), mask[i]) : 0);
            hasNulls |= nulls[i] != 0;
            for (long word = mask[i]; word != 0; word &= word - 1) {
                values[i * Long.SIZE + Long.numberOfTrailingZeros(word)] = part.values[next++];
            }
        }
        bounded(Math.min(min, part.min), Math.max(max, part.max));
    }

    /** Turns the bits of doubles into numbers of the same order. */
    Vector toOrder() {
        for (int i = 0; i < count; i++) {
            values[i] = Domain.order(values[i]);
        }
        return unbounded();
    }
}
