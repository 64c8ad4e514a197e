package io.minitable.vector.scan;

import static java.util.Objects.requireNonNull;

import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.BytesColumn;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** As {@link Extremes}, for strings. */
final class StringExtremes implements Accumulator {
    private static final int ARRAY_BYTES = 24;

    private final int direction;
    private byte[] @Nullable [] best = new byte[0][];
    private long[] holders = {};
    private long stringBytes;

    StringExtremes(boolean least) {
        this.direction = least ? -1 : 1;
    }

    @Override
    public void grow(int groupCount) {
        best = Arrays.copyOf(best, groupCount);
        holders = Arrays.copyOf(holders, groupCount);
    }

    @Override
    public void add(Updates rows, Arguments arguments) {
        int[] groups = rows.groups();
        for (int i = 0; i < rows.count(); i++) {
            BytesColumn.Reader cell =
                    requireNonNull(arguments.strings()).at(arguments.x()[i]);
            byte[] known = best[groups[i]];
            int order = known == null ? 1 : direction * Strings.compare(cell, known);
            if (order > 0) {
                replace(groups[i], Strings.copy(cell));
            }
            holders[groups[i]] += order >= 0 ? 1 : 0;
        }
    }

    private void replace(int group, byte @Nullable [] string) {
        stringBytes += sizeOf(string) - sizeOf(best[group]);
        best[group] = string;
        holders[group] = 0;
    }

    private static int sizeOf(byte @Nullable [] string) {
        return string == null ? 0 : ARRAY_BYTES + string.length;
    }

    @Override
    public void remove(Updates rows, Arguments arguments) {
        int[] groups = rows.groups();
        for (int i = 0; i < rows.count(); i++) {
            BytesColumn.Reader cell =
                    requireNonNull(arguments.strings()).at(arguments.x()[i]);
            holders[groups[i]] -= Strings.compare(cell, requireNonNull(best[groups[i]])) == 0 ? 1 : 0;
        }
    }

    @Override
    public boolean settle(int group, long remainingRows) {
        if (remainingRows == 0) {
            replace(group, null);
        }
        return remainingRows == 0 || holders[group] > 0;
    }

    @Override
    public void merge(Accumulator other, int[] into) {
        var more = (StringExtremes) other;
        for (int group = 0; group < into.length; group++) {
            byte[] string = more.best[group];
            byte[] known = best[into[group]];
            int order = string == null ? -1 : known == null ? 1 : direction * Arrays.compareUnsigned(string, known);
            if (order > 0) {
                replace(into[group], string);
            }
            holders[into[group]] += order >= 0 ? more.holders[group] : 0;
        }
    }

    @Override
    public BlockColumn column(int[] groups, long[] nulls) {
        return ResultColumns.strings(groups, nulls, group -> requireNonNull(best[group]));
    }

    /** The strings are copied into pages, and those into the column. */
    @Override
    public long columnBytes(int[] groups, long[] nulls) {
        long bytes = 0;
        for (int i = 0; i < groups.length; i++) {
            bytes += Bitmaps.get(nulls, i) ? 0 : sizeOf(best[groups[i]]);
        }
        return 2 * bytes;
    }

    @Override
    public long sizeBytes() {
        return 2L * Long.BYTES * best.length + stringBytes;
    }
}
