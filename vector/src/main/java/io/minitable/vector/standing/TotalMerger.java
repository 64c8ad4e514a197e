package io.minitable.vector.standing;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import io.minitable.core.SqlState;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.fragment.ValueCounts;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import io.minitable.vector.block.Dictionary;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.Encoding;
import io.minitable.vector.page.Halves;
import io.minitable.vector.scan.TwoSum;
import java.math.BigInteger;
import java.util.Arrays;

/** Merges one aggregate over the shards, for a batch of rows. Shards come in their order, so a sum of floats is always the same. */
final class TotalMerger {
    /** A sum with a high half below this has at most 38 digits. */
    private static final long MAX_HIGH =
            BigInteger.TEN.pow(SqlType.MAX_DIGITS).shiftRight(Long.SIZE).longValueExact();

    private final PartialAggregate.Function function;
    private final Encoding encoding;
    private final long[] values;

    /** The high half of a number, or the bits of the rounding error of a sum of floats. */
    private final long[] rests;

    private final boolean[] present;

    TotalMerger(PartialAggregate aggregate, int rowCount) {
        this.function = aggregate.function();
        this.encoding = Encoding.of(aggregate.type());
        this.values = Heap.longs(rowCount);
        this.rests = Heap.longs(rowCount);
        this.present = Heap.booleans(rowCount);
    }

    /** If not, a row must have only one shard's part. Co-moments need other aggregates, and some types are not ordered as their bytes are. */
    static boolean canMerge(PartialAggregate aggregate) {
        SqlType type = aggregate.type();
        return aggregate.function() != PartialAggregate.Function.CO_MOMENT
                && (Encoding.of(type) != Encoding.CODE || ValueCounts.hasWideCodes(type) || type.is(PgType.INTERVAL));
    }

    /** Adds one shard's parts. For each row of the batch, {@code groups} has its place in the column, or -1. */
    void add(Column parts, int[] groups) {
        long[] partValues = parts.values();
        long[] partHighs = parts.highs();
        for (int i = 0; i < groups.length; i++) {
            int group = groups[i];
            if (group < 0 || parts.isNull(group)) {
                continue;
            }
            long value = partValues[group];
            long high = partHighs == null ? 0 : partHighs[group];
            if (present[i] && isAdditive()) {
                add(i, value, high);
            } else if (!present[i]
                    || (compare(value, high, i, parts) < 0) == (function == PartialAggregate.Function.MIN)) {
                present[i] = true;
                values[i] = value;
                rests[i] = high;
            }
        }
    }

    private boolean isAdditive() {
        return function == PartialAggregate.Function.COUNT || function == PartialAggregate.Function.SUM;
    }

    private void add(int i, long value, long high) {
        if (encoding == Encoding.FLOAT) {
            double sum = Double.longBitsToDouble(values[i]);
            double addend = Double.longBitsToDouble(value);
            values[i] = Double.doubleToRawLongBits(sum + addend);
            rests[i] = Double.doubleToRawLongBits(Double.longBitsToDouble(rests[i]) + TwoSum.errorOf(sum, addend));
            return;
        }
        rests[i] = checkedHigh(LongMath.saturatedAdd(rests[i] + Halves.carryOf(values[i], value), high));
        values[i] += value;
    }

    /** Fails if a sum with this high half has too many digits. */
    static long checkedHigh(long high) {
        if (high >= MAX_HIGH || high <= -MAX_HIGH) {
            throw SqlState.NUMERIC_OUT_OF_RANGE.error("a sum has more than " + SqlType.MAX_DIGITS + " digits");
        }
        return high;
    }

    private int compare(long value, long high, int i, Column parts) {
        return switch (encoding) {
            case INTEGER -> high == rests[i] ? Long.compare(value, values[i]) : Long.compare(high, rests[i]);
            case FLOAT -> Double.compare(Double.longBitsToDouble(value), Double.longBitsToDouble(values[i]));
            case CODE -> {
                Dictionary strings = requireNonNull(parts.dictionary());
                yield value == values[i]
                        ? 0
                        : Arrays.compareUnsigned(strings.get((int) value), strings.get((int) values[i]));
            }
        };
    }

    /** Sets the batch's rows in a column. */
    void writeTo(GrowingColumn merged, int[] rows) {
        for (int i = 0; i < rows.length; i++) {
            if (!present[i] && function != PartialAggregate.Function.COUNT) {
                merged.setNull(rows[i]);
            } else if (encoding == Encoding.FLOAT && rests[i] != 0) {
                double total = TwoSum.total(Double.longBitsToDouble(values[i]), Double.longBitsToDouble(rests[i]));
                merged.set(rows[i], Double.doubleToRawLongBits(total), 0);
            } else {
                merged.set(rows[i], values[i], rests[i]);
            }
        }
    }
}
