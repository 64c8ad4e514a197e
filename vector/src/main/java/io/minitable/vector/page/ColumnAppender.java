package io.minitable.vector.page;

import static java.util.Objects.requireNonNull;

import io.minitable.types.SqlType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.Dictionary;
import io.minitable.vector.block.Memory;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.scan.Unsupported;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** Makes a {@link Column}, row after row. For one thread. */
public final class ColumnAppender {
    private final SqlType type;
    private final Encoding encoding;
    private final @Nullable Dictionary dictionary;
    private long[] values;
    private long @Nullable [] nulls;
    private long @Nullable [] highs;
    private int rowCount;

    public ColumnAppender(SqlType type, int expectedRows) {
        this.type = type;
        this.encoding = Encoding.of(type);
        this.dictionary = encoding == Encoding.CODE ? new Dictionary(Memory.HEAP) : null;
        this.values = Heap.longs(expectedRows);
    }

    SqlType type() {
        return type;
    }

    Encoding encoding() {
        return encoding;
    }

    /** Adds a value in the form of SQL or of DuckDB. One that is not of the type is {@link Unsupported}. */
    public void add(@Nullable Object value) {
        if (value == null) {
            addNull();
        } else if (encoding == Encoding.CODE) {
            byte[] cell = Boxing.cellOf(value);
            addCell(cell, 0, cell.length);
        } else if (encoding == Encoding.FLOAT && value instanceof Number number) {
            addNumber(Double.doubleToRawLongBits(number.doubleValue()));
        } else if (type.isNumeric()) {
            addWide(decimalOf(value)
                    .setScale(type.scale(), RoundingMode.HALF_UP)
                    .unscaledValue());
        } else {
            addNumber(Boxing.integerOf(value));
        }
    }

    private static BigDecimal decimalOf(Object value) {
        return switch (value) {
            case BigDecimal decimal -> decimal;
            case BigInteger huge -> new BigDecimal(huge);
            default -> BigDecimal.valueOf(Boxing.integerOf(value));
        };
    }

    public void addNull() {
        addNumber(0);
        nulls = nulls == null ? Bitmaps.none(values.length) : nulls;
        Bitmaps.set(nulls, rowCount - 1);
    }

    /** Adds a row's {@code long} as it is. */
    public void addNumber(long number) {
        if (rowCount == values.length) {
            values = Heap.copyOf(values, Math.max(8, 2 * rowCount));
            nulls = nulls == null ? null : Heap.copyOf(nulls, Bitmaps.words(values.length));
            highs = highs == null ? null : Heap.copyOf(highs, values.length);
        }
        values[rowCount++] = number;
    }

    /** Adds a coded value or a fixed numeric, as the cell that a block would store. */
    public void addCell(byte[] source, int offset, int length) {
        if (encoding == Encoding.CODE) {
            addNumber(requireNonNull(dictionary).add(source, offset, length));
        } else {
            addWide(new BigInteger(source, offset, length));
        }
    }

    private void addWide(BigInteger unscaled) {
        long low = unscaled.longValue();
        addNumber(low);
        if (unscaled.bitLength() >= Long.SIZE) {
            highs = highs == null ? Heap.longs(values.length) : highs;
            highs[rowCount - 1] = Halves.highOf(unscaled);
        }
    }

    public long sizeBytes() {
        return (long) Long.BYTES * values.length + (dictionary == null ? 0 : dictionary.sizeBytes());
    }

    /** The rows so far. More may be added afterwards, which does not change what this one shows. */
    public Column finish() {
        return new Column(type, rowCount, values, nulls, highs, dictionary);
    }
}
