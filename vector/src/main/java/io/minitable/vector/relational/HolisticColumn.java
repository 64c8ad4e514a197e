package io.minitable.vector.relational;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Joiner;
import com.google.common.math.StatsAccumulator;
import io.minitable.sql.compute.PackedDoubles;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.vector.block.Dictionary;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.ColumnAppender;
import io.minitable.vector.page.Encoding;
import io.minitable.vector.scan.KeyTable;
import io.minitable.vector.scan.Unsupported;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An aggregate that needs a group's values side by side, and mostly in some order: a percentile, say, or {@code string_agg}. */
final class HolisticColumn extends AggregateColumn {
    /** The name of the aggregate that a scalar subquery is of its rows. */
    static final String ONLY_VALUE = "only value";

    /** Longer results are left to DuckDB, whose worker holds them to their limits. */
    private static final int MAX_RESULT_BYTES = 1 << 20;

    private final Reducer reducer;

    /** Makes a result of the values from one place of a column up to another. There is at least one. */
    private interface Reducer {
        @Nullable
        Object reduce(Column values, int from, int to);
    }

    private HolisticColumn(Operands operands, SqlType type, Reducer reducer) {
        super(operands, type);
        this.reducer = reducer;
    }

    /** Whether the rows whose value is NULL count. The caller leaves them out of the others. */
    static boolean takesNulls(Aggregate call) {
        return List.of("array_agg", PackedDoubles.AGGREGATE, ONLY_VALUE).contains(call.name());
    }

    /** The operands are in the aggregate's own order, and then in that of its input. */
    static ColumnNode of(Aggregate call, Operands given) {
        String name = call.name();
        Object parameter = switch (name) {
            case "percentile_cont", "percentile_disc" ->
                constant(call.arguments().getFirst());
            case "string_agg" -> constant(call.arguments().getLast());
            default -> "";
        };
        Operands operands = name.equals("min") || name.equals("max")
                ? given.orderedBy(List.of(OrderKey.of(given.argument(), name.equals("max"), false)))
                : given;
        return given.rows()
                .flow
                .shared(
                        HolisticColumn.class,
                        List.of(name, parameter, operands, call.type()),
                        () -> new HolisticColumn(operands, call.type(), reducerOf(name, parameter, call.type())));
    }

    private static Object constant(Scalar argument) {
        if (argument instanceof Constant(Object value, var _) && value != null) {
            return value;
        }
        throw new Unsupported("aggregate");
    }

    private static Reducer reducerOf(String name, Object parameter, SqlType type) {
        boolean isFloat = Encoding.of(type) == Encoding.FLOAT;
        double fraction = parameter instanceof Double number ? number : Double.NaN;
        boolean isFraction = fraction >= 0 && fraction <= 1;
        Reducer reducer = switch (name) {
            case "min", "max", "any_value" -> (values, from, _) -> values.get(from);
            case ONLY_VALUE -> HolisticColumn::onlyValue;
            case "mode" -> Encoding.of(type) == Encoding.FLOAT || !KeyTable.canHold(type) ? null : HolisticColumn::mode;
            case "percentile_disc" ->
                isFraction
                        ? (values, from, to) ->
                                values.get(from + Math.max(0, (int) Math.ceil(fraction * (to - from)) - 1))
                        : null;
            case "percentile_cont" ->
                isFraction && isFloat ? (values, from, to) -> interpolated(values, from, to, fraction) : null;
            case "array_agg" -> (values, from, to) -> listed(values, from, to, 0);
            case PackedDoubles.AGGREGATE -> HolisticColumn::packed;
            case "string_agg" ->
                (values, from, to) ->
                        Joiner.on((String) parameter).join(listed(values, from, to, ((String) parameter).length()));
            case "variance", "var_samp", "var_pop", "stddev", "stddev_samp", "stddev_pop" ->
                isFloat ? spread(name.endsWith("pop") ? 0 : 1, name.startsWith("stddev")) : null;
            default -> null;
        };
        if (reducer == null) {
            throw new Unsupported("aggregate");
        }
        return reducer;
    }

    @Override
    Column compute(int[] groups) {
        GroupNumbers.Members members = members(groups);
        Sorter sorter = members.sorter(Long.MAX_VALUE);
        OrderKey.refine(sorter, members.rows(), operands.order());
        Column values = operands.argument().at(sorter.arranged(members.rows()));
        int[] places = sorter.arranged(members.places());
        var results = new ColumnAppender(type, groups.length);
        for (int place = 0, from = 0, to = 0; place < groups.length; place++, from = to) {
            while (to < places.length && places[to] == place) {
                to++;
            }
            results.add(from == to ? null : reducer.reduce(values, from, to));
            flow.requireRoom(results.sizeBytes());
        }
        return results.finish();
    }

    private static @Nullable Object onlyValue(Column values, int from, int to) {
        if (to - from > 1) {
            throw new Unsupported("error");
        }
        return values.get(from);
    }

    private static @Nullable Object mode(Column sorted, int from, int to) {
        int best = from;
        int bestCount = 0;
        for (int start = from, end = from; start < to; start = end) {
            Object value = sorted.get(start);
            while (end < to && Objects.deepEquals(value, sorted.get(end))) {
                end++;
            }
            if (end - start > bestCount) {
                best = start;
                bestCount = end - start;
            }
        }
        return sorted.get(best);
    }

    private static double interpolated(Column sorted, int from, int to, double fraction) {
        double place = fraction * (to - from - 1);
        double below = finite(sorted, from + (int) Math.floor(place));
        return below + (place - Math.floor(place)) * (finite(sorted, from + (int) Math.ceil(place)) - below);
    }

    private static PackedDoubles packed(Column values, int from, int to) {
        double[] numbers = Heap.doubles(to - from);
        for (int row = from; row < to; row++) {
            numbers[row - from] = Double.longBitsToDouble(values.values()[row]);
        }
        return new PackedDoubles(numbers);
    }

    private static List<@Nullable Object> listed(Column values, int from, int to, int separatorBytes) {
        Dictionary dictionary = values.dictionary();
        List<@Nullable Object> list = new ArrayList<>();
        long bytes = 0;
        for (int row = from; row < to; row++) {
            bytes += separatorBytes
                    + Long.BYTES
                    + (dictionary == null || values.isNull(row) ? 0 : dictionary.length((int) values.values()[row]));
            if (bytes > MAX_RESULT_BYTES) {
                throw new Unsupported("size");
            }
            list.add(values.get(row));
        }
        return list;
    }

    /** The squares about the mean are divided by their number less {@code lost}. */
    private static Reducer spread(int lost, boolean isRoot) {
        return (values, from, to) -> {
            var statistics = new StatsAccumulator();
            for (int row = from; row < to; row++) {
                statistics.add(finite(values, row));
            }
            if (to - from == lost) {
                return null;
            }
            double variance = lost == 0 ? statistics.populationVariance() : statistics.sampleVariance();
            return isRoot ? Math.sqrt(variance) : variance;
        };
    }

    /** A number whose square is finite too. What infinities and overflows come to is left to DuckDB. */
    private static double finite(Column values, int row) {
        double number = ((Number) requireNonNull(values.get(row))).doubleValue();
        if (!(Math.abs(number) < 1e140)) {
            throw new Unsupported("aggregate");
        }
        return number;
    }
}
