package io.minitable.vector.relational;

import static java.util.Objects.requireNonNull;

import io.minitable.sql.fragment.ValueCounts;
import io.minitable.types.batch.EngineInterval;
import io.minitable.types.value.PgType;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.Encoding;
import io.minitable.vector.scan.Unsupported;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One key of an order.
 *
 * @param collation for a column that is ordered by its bytes
 * @param isApproximate whether it is the double of a numeric, whose last bits are in doubt. The next key then decides between near ones
 */
record OrderKey(
        ColumnNode column,
        @Nullable Collation collation,
        boolean descending,
        boolean nullsFirst,
        boolean isApproximate) {
    /** In steps from one double to the next, which makes about one part in a trillion. */
    private static final long NEAR = 1 << 13;

    private static final int DAYS_IN_A_MONTH = 30;

    static OrderKey of(ColumnNode column, boolean descending, boolean nullsFirst) {
        if (column.type.kind().isArray()) {
            throw new Unsupported("type");
        }
        boolean isBytes = Encoding.of(column.type) == Encoding.CODE && !column.type.is(PgType.INTERVAL);
        return new OrderKey(column, isBytes ? Collation.of(column) : null, descending, nullsFirst, false);
    }

    OrderKey approximate() {
        return new OrderKey(column, collation, descending, nullsFirst, true);
    }

    /** The key {@linkplain ColumnNode#through in another relation}. */
    OrderKey through(Node mapper, RowMap sources) {
        OrderKey key = of(column.through(mapper, sources), descending, nullsFirst);
        return isApproximate ? key.approximate() : key;
    }

    /** The inputs of a node that sorts by these keys. */
    static List<Node> nodesOf(List<OrderKey> keys) {
        return keys.stream()
                .<Node>map(key -> key.collation == null ? key.column : key.collation)
                .toList();
    }

    /** Breaks the ties of a sorter, whose items are the places of these rows. */
    static void refine(Sorter sorter, int[] rows, List<OrderKey> keys) {
        for (int i = 0; i < keys.size() && sorter.hasTies(); i++) {
            keys.get(i).refine(sorter, rows);
        }
    }

    private void refine(Sorter sorter, int[] rows) {
        int[] tied = sorter.tied();
        Column values = column.at(Sorter.pick(rows, tied));
        long[] ranks = Heap.longs(rows.length);
        if (values.nulls() != null) {
            for (int i = 0; i < tied.length; i++) {
                ranks[tied[i]] = values.isNull(i) == nullsFirst ? 0 : 1;
            }
            sorter.refine(ranks, 0);
        }
        for (IntToLongFunction part : partsOf(values)) {
            for (int i = 0; i < tied.length; i++) {
                ranks[tied[i]] = values.isNull(i) ? 0 : part.applyAsLong(i) ^ (descending ? -1 : 0);
            }
            sorter.refine(ranks, isApproximate ? NEAR : 0);
        }
    }

    /** Numbers whose order, one after the other, is the rising order of the values that are not NULL. */
    private List<IntToLongFunction> partsOf(Column values) {
        long[] numbers = values.values();
        long[] highs = values.highs();
        if (collation != null) {
            return List.of(collation.ranksOf(values));
        } else if (column.type.is(PgType.INTERVAL)) {
            return List.of(
                    row -> daysOf(values, row),
                    row -> Math.floorMod(intervalAt(values, row).micros(), microsADay()));
        } else if (Encoding.of(column.type) == Encoding.FLOAT) {
            return List.of(row -> ValueCounts.code(Double.longBitsToDouble(numbers[row])));
        }
        return highs == null ? List.of(row -> numbers[row]) : List.of(row -> highs[row], row -> numbers[row]);
    }

    private static long daysOf(Column intervals, int row) {
        EngineInterval interval = intervalAt(intervals, row);
        return (long) DAYS_IN_A_MONTH * interval.months()
                + interval.days()
                + Math.floorDiv(interval.micros(), microsADay());
    }

    private static EngineInterval intervalAt(Column intervals, int row) {
        return (EngineInterval) requireNonNull(intervals.get(row));
    }

    private static long microsADay() {
        return TimeUnit.DAYS.toMicros(1);
    }
}
