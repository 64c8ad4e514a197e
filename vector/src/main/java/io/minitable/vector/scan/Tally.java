package io.minitable.vector.scan;

import io.minitable.types.SqlType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.Encoding;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A count, sum, minimum or maximum of the numbers in {@link Column}s, for each of some groups. NULLs are passed over. */
public final class Tally {
    /** What is tallied. */
    public enum Kind {
        COUNT,
        SUM,
        MIN,
        MAX
    }

    private final SqlType type;
    private final boolean isWide;
    private final Counts counts = new Counts();
    private final @Nullable Accumulator state;
    private final Updates batch = new Updates();
    private int groupCount;

    /** A count takes values of any type. */
    public Tally(Kind kind, SqlType argument) {
        boolean isFloat = Encoding.of(argument) == Encoding.FLOAT;
        this.isWide = Limits.isWide(argument);
        this.type = kind == Kind.SUM && !isFloat ? SqlType.numeric(SqlType.MAX_DIGITS, argument.scale()) : argument;
        this.state = switch (kind) {
            case COUNT -> null;
            case SUM -> isFloat ? new FloatSums() : new IntegerSums(isWide);
            case MIN, MAX -> isWide ? new WideExtremes(kind == Kind.MIN) : new Extremes(kind == Kind.MIN, isFloat);
        };
    }

    /** Makes room for at least so many groups. */
    public void grow(int groups) {
        if (groups > groupCount) {
            groupCount = groups;
            counts.grow(groups);
            if (state != null) {
                state.grow(groups);
            }
        }
    }

    /** Adds each value to the group at its place. */
    public void add(int[] groups, Column values) {
        update(groups, values, false);
    }

    /** Takes out values that were added. If it gives false, the results are no longer known: an extreme has lost its last row, say. */
    public boolean remove(int[] groups, Column values) {
        update(groups, values, true);
        return state == null || Arrays.stream(groups).allMatch(group -> state.settle(group, counts.get(group)));
    }

    private void update(int[] groups, Column column, boolean isRemoval) {
        long[] lows = Heap.longs(Math.min(groups.length, Selection.BATCH_ROWS));
        long[] highs = isWide ? Heap.longs(lows.length) : lows;
        long[] allLows = column.values();
        long[] allHighs = isWide ? column.highs() : null;
        var arguments = new Accumulator.Arguments(lows, highs, null);
        for (int next = 0; next < groups.length; ) {
            int[] into = batch.several(lows.length);
            int count = 0;
            for (int end = Math.min(next + lows.length, groups.length); next < end; next++) {
                into[count] = groups[next];
                lows[count] = allLows[next];
                if (allHighs != null) {
                    highs[count] = allHighs[next];
                }
                count += column.isNull(next) ? 0 : 1;
            }
            batch.several(count);
            counts.add(batch, isRemoval ? -1 : 1);
            if (state != null && isRemoval) {
                state.remove(batch, arguments);
            } else if (state != null) {
                state.add(batch, arguments);
            }
        }
    }

    /** How many values a group has. */
    public long count(int group) {
        return counts.get(group);
    }

    /** The results of some groups. A sum of exact numbers is a numeric of 38 digits. */
    public Column results(int[] groups) {
        long[] empty = Bitmaps.none(groups.length);
        if (state == null) {
            return Column.ofNumbers(
                    SqlType.BIGINT,
                    groups.length,
                    Arrays.stream(groups).mapToLong(counts::get).toArray(),
                    null);
        }
        for (int i = 0; i < groups.length; i++) {
            empty[i >>> 6] |= (counts.get(groups[i]) == 0 ? 1L : 0L) << i;
        }
        return Column.of(type, state.column(groups, empty));
    }

    public long sizeBytes() {
        return counts.sizeBytes() + (state == null ? 0 : state.sizeBytes());
    }
}
