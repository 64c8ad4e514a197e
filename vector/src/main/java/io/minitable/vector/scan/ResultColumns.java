package io.minitable.vector.scan;

import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.ByteValues;
import io.minitable.vector.block.FloatColumn;
import io.minitable.vector.block.IntegerColumn;
import io.minitable.vector.block.PlainColumn;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;

/** Makes the results of some groups into the columns of a source. A group in the bitmap {@code nulls} is not asked for. */
final class ResultColumns {
    private ResultColumns() {}

    static IntegerColumn integers(int from, int count, long[] nulls, IntToLongFunction number) {
        long[] numbers = new long[count];
        for (int i = 0; i < count; i++) {
            numbers[i] = Bitmaps.get(nulls, i) ? 0 : number.applyAsLong(from + i);
        }
        return IntegerColumn.of(numbers, nulls, count);
    }

    /** Of numbers in {@linkplain WideHalf halves}. */
    static BlockColumn wideIntegers(int from, int count, long[] nulls, long[] lows, long[] highs) {
        long any = 0;
        for (int i = 0; i < count; i++) {
            any |= Bitmaps.get(nulls, i) ? 0 : highs[from + i];
        }
        return any == 0
                ? IntegerColumn.of(Arrays.copyOfRange(lows, from, from + count), nulls, count)
                : strings(from, count, nulls, group -> WideHalf.cell(lows[group], highs[group]));
    }

    static FloatColumn floats(int from, int count, long[] nulls, IntToLongFunction bits) {
        double[] numbers = new double[count];
        for (int i = 0; i < count; i++) {
            numbers[i] = Bitmaps.get(nulls, i) ? 0 : Double.longBitsToDouble(bits.applyAsLong(from + i));
        }
        return FloatColumn.of(numbers, nulls, count, Double.BYTES);
    }

    static PlainColumn strings(int from, int count, long[] nulls, IntFunction<byte[]> string) {
        var strings = new ByteValues(count);
        for (int i = 0; i < count; i++) {
            if (!Bitmaps.get(nulls, i)) {
                strings.set(i, string.apply(from + i));
            }
        }
        return PlainColumn.of(strings, false);
    }
}
