package io.minitable.vector.page;

import static java.util.Objects.requireNonNull;

import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.ByteValues;
import io.minitable.vector.block.BytesColumn;
import io.minitable.vector.block.CodedColumn;
import io.minitable.vector.block.Dictionary;
import io.minitable.vector.block.FloatColumn;
import io.minitable.vector.block.IntegerColumn;
import io.minitable.vector.block.PlainColumn;
import io.minitable.vector.heap.Heap;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A value for each row, as one {@code long} in the {@link Encoding} of its type. The arrays may be longer than the rows need, and
 * what lies past the last row means nothing. Neither does the number of a row that is NULL.
 *
 * @param nulls a bitmap, or null if no row is NULL
 * @param highs only for a fixed numeric of which some value outgrows a {@code long}. A row's number is then its signed value, plus
 *     its high half times 2 to the 64th, so a high half is 0 exactly if the number fits
 * @param dictionary only for {@link Encoding#CODE}. It may have entries that no row uses
 */
@SuppressWarnings("ArrayRecordComponent")
public record Column(
        SqlType type,
        int rowCount,
        long[] values,
        long @Nullable [] nulls,
        long @Nullable [] highs,
        @Nullable Dictionary dictionary) {

    /** Numbers of the encoding {@link Encoding#INTEGER} or {@link Encoding#FLOAT}. */
    public static Column ofNumbers(SqlType type, int rowCount, long[] values, long @Nullable [] nulls) {
        return new Column(type, rowCount, values, nulls, null, null);
    }

    /** Of {@code bigint}s, of which none is NULL. */
    public static Column ofIntegers(int rowCount, IntToLongFunction number) {
        long[] numbers = Heap.longs(rowCount);
        Arrays.setAll(numbers, number);
        return ofNumbers(SqlType.BIGINT, rowCount, numbers, null);
    }

    /** The values of a column in a block's form. A coded one keeps its dictionary, which must not be freed. */
    public static Column of(SqlType type, BlockColumn stored) {
        int rowCount = stored.rowCount();
        long[] nulls = stored.nulls().any() ? Bitmaps.none(rowCount) : null;
        if (nulls != null) {
            Arrays.setAll(nulls, stored.nulls()::word);
        }
        return switch (stored) {
            case IntegerColumn numbers -> ofNumbers(type, rowCount, numbersOf(numbers), nulls);
            case FloatColumn numbers -> {
                long[] bits = Heap.longs(rowCount);
                Arrays.setAll(bits, row -> Double.doubleToRawLongBits(numbers.get(row)));
                yield ofNumbers(type, rowCount, bits, nulls);
            }
            case CodedColumn coded
            when !type.isFixedNumeric() ->
                new Column(type, rowCount, numbersOf(coded.codes()), nulls, null, coded.dictionary());
            case BytesColumn cells -> ofCells(type, cells);
        };
    }

    private static long[] numbersOf(IntegerColumn column) {
        long[] numbers = Heap.longs(column.rowCount());
        Arrays.setAll(numbers, column::get);
        return numbers;
    }

    private static Column ofCells(SqlType type, BytesColumn cells) {
        var column = new ColumnAppender(type, cells.rowCount());
        BytesColumn.Reader cell = cells.reader();
        for (int row = 0; row < cells.rowCount(); row++) {
            if (cells.nulls().get(row)) {
                column.addNull();
            } else {
                cell.seek(row);
                column.addCell(cell.bytes(), cell.offset(), cell.length());
            }
        }
        return column.finish();
    }

    public boolean isNull(int row) {
        return nulls != null && Bitmaps.get(nulls, row);
    }

    /** The value as an object that {@code EngineValues.toSql} takes. Every integer is a {@link Long}. */
    public @Nullable Object get(int row) {
        if (isNull(row)) {
            return null;
        } else if (dictionary != null) {
            return Boxing.valueOf(dictionary.get((int) values[row]), type);
        }
        return highs == null || highs[row] == 0
                ? Boxing.valueOf(values[row], type)
                : new BigDecimal(wide(row), type.scale());
    }

    private BigInteger wide(int row) {
        return Halves.joined(values[row], requireNonNull(highs)[row]);
    }

    /** The values of the first {@code count} of some rows, in that order. A negative row gives NULL. */
    public Column take(int[] rows, int count) {
        long[] taken = Heap.longs(count);
        int signs = 0;
        for (int i = 0; i < count; i++) {
            signs |= rows[i];
            taken[i] = rows[i] < 0 ? 0 : values[rows[i]];
        }
        long[] takenNulls = signs < 0 || nulls != null ? Bitmaps.none(count) : null;
        for (int i = 0; takenNulls != null && i < count; i++) {
            takenNulls[i >>> 6] |= (rows[i] < 0 || isNull(rows[i]) ? 1L : 0L) << i;
        }
        long[] takenHighs =
                highs == null ? null : ofNumbers(type, rowCount, highs, null).take(rows, count).values;
        return new Column(type, count, taken, takenNulls, takenHighs, dictionary);
    }

    /**
     * The same values as a type that is {@linkplain Encoding#areAlike alike}. If they are coded, it is by the given dictionary, to which
     * their cells are added unless it is their own.
     */
    public Column as(SqlType alike, @Nullable Dictionary codes) {
        if (codes == null || codes.equals(dictionary)) {
            return alike.equals(type) ? this : new Column(alike, rowCount, values, nulls, highs, dictionary);
        }
        Dictionary own = requireNonNull(dictionary);
        long[] recoded = Heap.longs(rowCount);
        long[] translation = own.size() <= rowCount ? codes.addAll(own) : null;
        for (int row = 0; row < rowCount; row++) {
            if (translation != null && !isNull(row)) {
                recoded[row] = translation[(int) values[row]];
            } else if (!isNull(row)) {
                byte[] cell = own.get((int) values[row]);
                recoded[row] = codes.add(cell, 0, cell.length);
            }
        }
        return new Column(alike, rowCount, recoded, nulls, null, codes);
    }

    /** A copy in the form that a block would store, which is what expressions read. */
    public BlockColumn toBlockColumn() {
        long[] absent = nulls == null ? null : Heap.copyOf(nulls, Bitmaps.words(rowCount));
        if (absent != null) {
            Bitmaps.keepBetween(absent, 0, rowCount);
        }
        if (highs != null) {
            var cells = new ByteValues(rowCount);
            for (int row = 0; row < rowCount; row++) {
                if (!isNull(row)) {
                    cells.set(row, wide(row).toByteArray());
                }
            }
            return PlainColumn.of(cells, false);
        } else if (Encoding.of(type) == Encoding.FLOAT) {
            double[] numbers = Heap.doubles(rowCount);
            Arrays.setAll(numbers, row -> Double.longBitsToDouble(values[row]));
            return FloatColumn.of(numbers, absent, rowCount, type.is(PgType.FLOAT4) ? Float.BYTES : Double.BYTES);
        }
        IntegerColumn numbers = IntegerColumn.of(values, absent, rowCount);
        return dictionary == null ? numbers : new CodedColumn(numbers, dictionary);
    }

    /** The memory of its arrays, without the dictionary. */
    public long sizeBytes() {
        return Long.BYTES
                * ((long) values.length + (nulls == null ? 0 : nulls.length) + (highs == null ? 0 : highs.length));
    }
}
