package io.minitable.vector.scan;

import com.google.common.math.LongMath;
import io.minitable.sql.function.Arguments;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Halves;
import org.jspecify.annotations.Nullable;

/** Exact sums of whole numbers. A sum is a signed {@code long} plus a carry times 2 to the 64th. */
final class IntegerSums implements Accumulator {
    /** A sum whose carry reaches this may have more than 38 digits. */
    private static final long MAX_CARRY = 1L << 62;

    private final boolean inHalves;
    private long[] sums = {};
    private long[] carries = {};

    /** No sum is further from 0 than this. It is the greatest {@code long} if that is not known. */
    private long reach;

    IntegerSums(boolean inHalves) {
        this.inHalves = inHalves;
    }

    @Override
    public void grow(int groupCount) {
        sums = Heap.copyOf(sums, groupCount);
        carries = Heap.copyOf(carries, groupCount);
    }

    /** The sums by group, to which the caller will add a vector; or null if one of them could overflow. */
    long @Nullable [] withRoomFor(Vector vector) {
        if (vector.isWide || reach == Long.MAX_VALUE) {
            return null;
        }
        if (vector.min < Integer.MIN_VALUE || vector.max > 1L << Integer.SIZE) {
            vector.tighten();
        }
        long farthest = Math.max(LongMath.saturatedSubtract(0, vector.min), vector.max);
        reach = LongMath.saturatedAdd(reach, LongMath.saturatedMultiply(farthest, vector.count));
        return reach == Long.MAX_VALUE ? null : sums;
    }

    @Override
    public void add(Updates rows, Arguments arguments) {
        long[] values = arguments.x();
        int count = rows.count();
        long sum = 0;
        long magnitudes = 0;
        for (int i = 0; i < count; i++) {
            sum += values[i];
            magnitudes |= values[i] ^ values[i] >> 63;
        }
        long most = LongMath.saturatedMultiply(LongMath.saturatedAdd(magnitudes, 1), count);
        if (rows.only() != Updates.SEVERAL && most < Long.MAX_VALUE) {
            add(rows.only(), sum);
        } else if (LongMath.saturatedAdd(reach, most) < Long.MAX_VALUE) {
            reach += most;
            addUnchecked(rows.groups(), values, count, sums);
        } else {
            addChecked(rows.groups(), values, count);
        }
        addHighHalves(rows, arguments.y(), 1);
    }

    private static void addUnchecked(int[] groups, long[] values, int count, long[] totals) {
        for (int i = 0; i < count; i++) {
            totals[groups[i]] += values[i];
        }
    }

    private void addChecked(int[] groups, long[] values, int count) {
        long magnitudes = 0;
        for (int i = 0; i < count; i++) {
            magnitudes |= addUnnoted(groups[i], values[i]);
        }
        note(magnitudes);
    }

    @SuppressWarnings("ReferenceEquality") // It skips the one array that stands for no high halves.
    private void addHighHalves(Updates rows, long[] highs, long sign) {
        for (int i = 0; inHalves && highs != Vector.ZEROS && i < rows.count(); i++) {
            if (highs[i] != 0) {
                carry(rows.groups()[i], sign * highs[i]);
            }
        }
    }

    private void carry(int group, long more) {
        carries[group] = LongMath.saturatedAdd(carries[group], more);
        if (carries[group] <= -MAX_CARRY || carries[group] >= MAX_CARRY) {
            throw Limits.WIDE.overflow();
        }
    }

    private void add(int group, long value) {
        note(addUnnoted(group, value));
    }

    private void note(long magnitude) {
        reach = Math.max(reach, LongMath.saturatedAdd(magnitude, 1));
    }

    /** Gives the new sum's distance from 0, or one less. */
    private long addUnnoted(int group, long value) {
        long before = sums[group];
        long after = before + value;
        sums[group] = after;
        if (((before ^ after) & (value ^ after)) < 0) {
            carries[group] += Long.signum(value);
        }
        return after ^ (after >> 63);
    }

    @Override
    public void remove(Updates rows, Arguments arguments) {
        int[] groups = rows.groups();
        for (int i = 0; i < rows.count(); i++) {
            // The least long has no opposite.
            add(groups[i], ~arguments.x()[i]);
            add(groups[i], 1);
        }
        addHighHalves(rows, arguments.y(), -1);
    }

    @Override
    public void shift(int group, long rows, long x, long y) {
        add(group, rows * x);
        carry(group, Halves.highOfProduct(rows, x));
    }

    @Override
    public void merge(Accumulator other, int[] into) {
        var more = (IntegerSums) other;
        for (int group = 0; group < into.length; group++) {
            add(into[group], more.sums[group]);
            if (more.carries[group] != 0) {
                carry(into[group], more.carries[group]);
            }
        }
    }

    @Override
    public BlockColumn column(int[] groups, long[] nulls) {
        return ResultColumns.wideIntegers(groups, nulls, sums, carries);
    }

    @Override
    public long sizeBytes() {
        return 2L * Long.BYTES * sums.length;
    }
}
