package io.minitable.vector.scan;

import io.minitable.sql.function.Arguments;
import io.minitable.vector.block.BlockColumn;
import java.util.Arrays;

/** As {@link Extremes}, for numbers that come in {@linkplain io.minitable.vector.page.Halves halves}. */
final class WideExtremes implements Accumulator {
    private final int direction;
    private long[] lows = {};
    private long[] highs = {};
    private long[] holders = {};

    WideExtremes(boolean least) {
        this.direction = least ? -1 : 1;
    }

    @Override
    public void grow(int groupCount) {
        lows = Arrays.copyOf(lows, groupCount);
        highs = Arrays.copyOf(highs, groupCount);
        holders = Arrays.copyOf(holders, groupCount);
    }

    @Override
    public void add(Updates rows, Arguments arguments) {
        int[] groups = rows.groups();
        for (int i = 0; i < rows.count(); i++) {
            offer(groups[i], arguments.x()[i], arguments.y()[i], 1);
        }
    }

    private void offer(int group, long low, long high, long rows) {
        int order = high == highs[group] ? Long.compare(low, lows[group]) : Long.compare(high, highs[group]);
        if (holders[group] == 0 || direction * order > 0) {
            lows[group] = low;
            highs[group] = high;
            holders[group] = rows;
        } else if (order == 0) {
            holders[group] += rows;
        }
    }

    @Override
    public void remove(Updates rows, Arguments arguments) {
        int[] groups = rows.groups();
        for (int i = 0; i < rows.count(); i++) {
            if (arguments.x()[i] == lows[groups[i]] && arguments.y()[i] == highs[groups[i]]) {
                holders[groups[i]]--;
            }
        }
    }

    @Override
    public boolean settle(int group, long remainingRows) {
        if (remainingRows == 0) {
            holders[group] = 0;
        }
        return remainingRows == 0 || holders[group] > 0;
    }

    @Override
    public void merge(Accumulator other, int[] into) {
        var more = (WideExtremes) other;
        for (int group = 0; group < into.length; group++) {
            if (more.holders[group] > 0) {
                offer(into[group], more.lows[group], more.highs[group], more.holders[group]);
            }
        }
    }

    @Override
    public BlockColumn column(int[] groups, long[] nulls) {
        return ResultColumns.wideIntegers(groups, nulls, lows, highs);
    }

    @Override
    public long sizeBytes() {
        return 3L * Long.BYTES * holders.length;
    }
}
