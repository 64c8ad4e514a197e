package io.minitable.vector.scan;

import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.Nulls;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Halves;
import io.minitable.vector.simd.LongLoops;
import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A value of some {@link Domain} for each row of a batch. */
final class Vector {
    /** The high halves of a batch that has none. Nothing writes to it. */
    static final long[] ZEROS = new long[Selection.BATCH_ROWS];

    private static final long[] NO_NUMBERS = {};
    private static final Object[] NO_OBJECTS = {};

    /** It has room for whole words of rows. A final step often has ten rows and hundreds of vectors, so it starts small. */
    long[] values = NO_NUMBERS;

    /** If {@link #isWide}, a row's number is its signed value plus its high half times 2 to the 64th. */
    long[] highs = NO_NUMBERS;

    /** If {@link #isBoxed}, these are the values, as {@link io.minitable.sql.function.Arguments#value} gives them. */
    @Nullable
    Object[] objects = NO_OBJECTS;

    /** Only an expression from {@link Compiler#value} sets these two. */
    boolean isWide;

    boolean isBoxed;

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
        isWide = false;
        isBoxed = false;
        if (values.length < rowCount) {
            values = Heap.longs(Selection.roomFor(rowCount));
        }
        if (hasNulls) {
            Arrays.fill(nulls, 0);
            hasNulls = false;
        }
        return unbounded();
    }

    /** Gives it high halves, if it has none. */
    Vector widen() {
        if (!isWide) {
            highs = highs.length < count ? Heap.longs(values.length) : highs;
            Arrays.fill(highs, 0, count, 0);
            isWide = true;
        }
        return unbounded();
    }

    /** Gives it room for objects. */
    Vector box() {
        objects = objects.length < count ? new Object[values.length] : objects;
        isBoxed = true;
        return this;
    }

    /** Becomes a copy of another, or of only the rows of a mask. */
    Vector copy(Vector other, long[] mask, int rowCount) {
        reset(rowCount).takeFormOf(other);
        if (rowCount == other.count && !isWide && !isBoxed) {
            System.arraycopy(other.values, 0, values, 0, count);
            addNulls(other);
        } else {
            for (int i = 0, next = 0; next < count; i++) {
                for (long word = mask[i]; word != 0; word &= word - 1) {
                    set(next++, other, i * Long.SIZE + Long.numberOfTrailingZeros(word));
                }
            }
        }
        return bounded(other.min, other.max);
    }

    private void takeFormOf(Vector other) {
        if (other.isWide) {
            widen();
        } else if (other.isBoxed) {
            box();
        }
    }

    /** Gives a row that is not NULL the value of a row of this or of another, whose form this has. */
    void set(int position, Vector other, int otherPosition) {
        values[position] = other.values[otherPosition];
        if (other.isNull(otherPosition)) {
            setNull(position);
        } else if (isWide) {
            highs[position] = other.isWide ? other.highs[otherPosition] : 0;
        } else if (isBoxed) {
            objects[position] = other.objects[otherPosition];
        }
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

    /** Whether all the values lie between two. It makes the bounds exact if it has to. */
    boolean liesWithin(long low, long high) {
        if (min < low || max > high) {
            tighten();
        }
        return min >= low && max <= high;
    }

    long high(int position) {
        return isWide ? highs[position] : 0;
    }

    BigDecimal decimal(int position, int scale) {
        return high(position) == 0
                ? BigDecimal.valueOf(values[position], scale)
                : new BigDecimal(Halves.joined(values[position], highs[position]), scale);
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
            LongLoops.fill(values, i * Long.SIZE, nulls[i], value);
        }
    }

    /** Gives the NULLs the value of another row, or 0 if there is none, so that they widen no bounds. */
    void replaceNullsByAValue() {
        int word = 0;
        while (nulls[word] == -1) {
            word++;
        }
        int present = word * Long.SIZE + Long.numberOfTrailingZeros(~nulls[word]);
        replaceNulls(present < count ? values[present] : 0);
    }

    /** Sets the rows of a mask to the values of a vector that has just as many. */
    void scatter(long[] mask, Vector part) {
        if (isWide || part.isWide || part.isBoxed) {
            scatterEach(mask, part);
            return;
        }
        for (int i = 0, next = 0; next < part.count; i++) {
            nulls[i] = (nulls[i] & ~mask[i])
                    | (part.hasNulls ? Long.expand(Selection.bitsAt(part.nulls, next), mask[i]) : 0);
            hasNulls |= nulls[i] != 0;
            if (part.min == part.max) {
                LongLoops.fill(values, i * Long.SIZE, mask[i], part.min);
                next += Long.bitCount(mask[i]);
                continue;
            }
            for (long word = mask[i]; word != 0; word &= word - 1) {
                values[i * Long.SIZE + Long.numberOfTrailingZeros(word)] = part.values[next++];
            }
        }
        bounded(Math.min(min, part.min), Math.max(max, part.max));
    }

    private void scatterEach(long[] mask, Vector part) {
        unbounded().takeFormOf(part);
        for (int i = 0, next = 0; next < part.count; i++) {
            nulls[i] &= ~mask[i];
            for (long word = mask[i]; word != 0; word &= word - 1) {
                set(i * Long.SIZE + Long.numberOfTrailingZeros(word), part, next++);
            }
        }
    }

    /** Turns the bits of doubles into numbers of the same order. */
    Vector toOrder() {
        for (int i = 0; i < count; i++) {
            values[i] = Domain.order(values[i]);
        }
        return unbounded();
    }
}
