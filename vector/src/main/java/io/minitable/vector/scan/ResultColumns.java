package io.minitable.vector.scan;

import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.ByteValues;
import io.minitable.vector.block.FloatColumn;
import io.minitable.vector.block.IntegerColumn;
import io.minitable.vector.block.PlainColumn;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Halves;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;

/** Makes the results of some groups into the columns of a source. A group whose place is in the bitmap {@code nulls} is not asked for. */
final class ResultColumns {
    private ResultColumns() {}

    static IntegerColumn integers(int[] groups, long[] nulls, IntToLongFunction number) {
        long[] numbers = Heap.longs(groups.length);
        for (int i = 0; i < groups.length; i++) {
            numbers[i] = Bitmaps.get(nulls, i) ? 0 : number.applyAsLong(groups[i]);
        }
        return IntegerColumn.of(numbers, nulls, groups.length);
    }

    /** Of numbers in {@linkplain Halves halves}. */
    static BlockColumn wideIntegers(int[] groups, long[] nulls, long[] lows, long[] highs) {
        long any = 0;
        for (int i = 0; i < groups.length; i++) {
            any |= Bitmaps.get(nulls, i) ? 0 : highs[groups[i]];
        }
        return any == 0
                ? integers(groups, nulls, group -> lows[group])
                : strings(
                        groups,
                        nulls,
                        group -> Halves.joined(lows[group], highs[group]).toByteArray());
    }

    static FloatColumn floats(int[] groups, long[] nulls, IntToLongFunction bits) {
        double[] numbers = Heap.doubles(groups.length);
        for (int i = 0; i < groups.length; i++) {
            numbers[i] = Bitmaps.get(nulls, i) ? 0 : Double.longBitsToDouble(bits.applyAsLong(groups[i]));
        }
        return FloatColumn.of(numbers, nulls, groups.length, Double.BYTES);
    }

    static PlainColumn strings(int[] groups, long[] nulls, IntFunction<byte[]> string) {
        var strings = new ByteValues(groups.length);
        for (int i = 0; i < groups.length; i++) {
            if (!Bitmaps.get(nulls, i)) {
                strings.set(i, string.apply(groups[i]));
            }
        }
        return PlainColumn.of(strings, false);
    }
}
