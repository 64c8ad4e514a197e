package io.minitable.sql.compute;

import com.google.common.base.Joiner;
import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import io.minitable.core.Micros;
import io.minitable.core.SqlState;
import io.minitable.sql.function.Arguments;
import io.minitable.sql.function.CompareKeys;
import io.minitable.sql.function.JavaBody;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.numeric.Recipes;
import io.minitable.types.time.CalendarSeries;
import io.minitable.types.time.Regions;
import io.minitable.types.value.Interval;
import io.minitable.types.value.PgType;
import io.minitable.types.value.ValueOrder;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Arrays, and the functions that return sets, whose result is the list of their rows. */
final class ArrayBodies {
    /** A longer series is left to DuckDB, whose SQL has the limits on its length. */
    private static final int MAX_SERIES_ROWS = 20_000;

    private ArrayBodies() {}

    static void register(JavaBody.Registrar registrar) {
        registrar.specialize(
                "array(element...)",
                call -> call.arguments().getFirst().type().kind().isArray()
                        ? null
                        : row -> {
                            List<@Nullable Object> elements = new ArrayList<>();
                            for (int i = 0; i < row.count(); i++) {
                                elements.add(row.orNull(i) instanceof Recipes.Worked ? row.text(i) : row.orNull(i));
                            }
                            return elements;
                        });
        registrar.implement("cardinality(array)", row -> row.list(0).size());
        registrar.implement(
                "array_length(array, int4)",
                row -> row.whole(1) == 1 && !row.list(0).isEmpty() ? row.list(0).size() : null);
        registrar.specialize("[](array, int4)", call -> {
            int lower = call.arguments().getFirst().type().kind().isVector() ? 0 : 1;
            return row -> row.whole(1) < lower ? null : Iterables.get(row.list(0), (int) row.whole(1) - lower, null);
        });
        registrar.specialize(
                "array_to_string(array, text)",
                call -> call.arguments().getFirst().type().is(PgType.TEXT_ARRAY)
                                && call.arguments().getLast() instanceof Constant
                        ? ArrayBodies::joined
                        : null);
        searching(registrar, "equals any(element, array)", ArrayBodies::equalsAny);
        searching(registrar, "array_position(array, element)", row -> {
            int place = row.isNull(0) ? -1 : placeOf(row.orNull(1), row.list(0));
            return place < 0 ? null : place + 1;
        });
        searching(registrar, "width_bucket(element, array)", row -> {
            if (placeOf(null, row.list(1)) >= 0) {
                throw new SqlState("22004").error("thresholds array must not contain NULLs");
            }
            Object value = row.value(0);
            return row.list(1).stream()
                    .filter(bound -> ValueOrder.compare(bound, value) <= 0)
                    .count();
        });
        registrar.implement("unnest(array)", row -> row.orNull(0));
        registrar.implement(
                "generate_series(T, T, T) T=int4|int8",
                row -> row.isNull(2)
                        ? null
                        : series(row, Long.signum(row.whole(2)), last -> LongMath.saturatedAdd(last, row.whole(2))));
        registrar.implement("generate_series(timestamp, timestamp, interval)", ArrayBodies::timeSeries);
        registrar.implement(
                "calendar generate_series(timestamptz, timestamptz, interval, text)", ArrayBodies::calendarSeries);
        registrar.specialize(
                "generate_series(numeric, numeric, numeric)",
                call -> call.type().isFloating() ? null : ArrayBodies::numericSeries);
    }

    /** For the arrays that start at 1, and whose elements are compared as they are. */
    private static void searching(JavaBody.Registrar registrar, String signature, JavaBody body) {
        registrar.specialize(
                signature,
                call -> call.arguments().stream()
                                .map(Scalar::type)
                                .anyMatch(type -> CompareKeys.areNeeded(type)
                                        || type.kind().isVector())
                        ? null
                        : body);
    }

    private static int placeOf(@Nullable Object value, List<?> elements) {
        for (int i = 0; i < elements.size(); i++) {
            Object element = elements.get(i);
            if (value == null ? element == null : element != null && ValueOrder.compare(element, value) == 0) {
                return i;
            }
        }
        return -1;
    }

    private static @Nullable Boolean equalsAny(Arguments row) {
        if (row.isNull(1)) {
            return null;
        } else if (!row.isNull(0) && placeOf(row.value(0), row.list(1)) >= 0) {
            return true;
        }
        boolean isKnown = row.list(1).isEmpty() || (!row.isNull(0) && placeOf(null, row.list(1)) < 0);
        return isKnown ? false : null;
    }

    private static String joined(Arguments row) {
        TextBodies.requireShort((long) row.list(0).size() * row.text(1).length());
        return Joiner.on(row.text(1)).skipNulls().join(row.list(0));
    }

    private static @Nullable List<LocalDateTime> timeSeries(Arguments row) {
        if (row.isNull(2)) {
            return null;
        }
        Interval step = row.interval(2);
        boolean rises = step.months() > 0 || step.days() > 0 || step.micros() > 0;
        boolean falls = step.months() < 0 || step.days() < 0 || step.micros() < 0;
        List<Long> micros = series(row, Boolean.compare(rises, falls), last -> TimeBodies.moved(last, step));
        return micros == null ? null : timestamps(micros);
    }

    private static List<LocalDateTime> timestamps(List<Long> micros) {
        return micros.stream()
                .map(time -> LocalDateTime.ofInstant(Micros.toInstant(time), ZoneOffset.UTC))
                .toList();
    }

    private static @Nullable List<LocalDateTime> calendarSeries(Arguments row) {
        if (row.isNull(0) || row.isNull(1) || row.isNull(2)) {
            return null;
        }
        Interval step = row.interval(2);
        JavaBody.Declined.unless(Math.abs(((double) row.whole(1) - row.whole(0))
                        / step.lengthMicros().doubleValue())
                < MAX_SERIES_ROWS / 2.0);
        return timestamps(new CalendarSeries(Regions.named(row.text(3)), step.months(), step.days(), step.micros())
                .between(row.whole(0), row.whole(1), MAX_SERIES_ROWS));
    }

    private static @Nullable List<BigDecimal> numericSeries(Arguments row) {
        if (row.isNull(0) || row.isNull(1) || row.isNull(2)) {
            return null;
        }
        BigDecimal step = row.decimal(2);
        JavaBody.Declined.unless(step.signum() != 0);
        double steps = row.decimal(1)
                .subtract(row.decimal(0))
                .divide(step, 0, RoundingMode.FLOOR)
                .doubleValue();
        JavaBody.Declined.unless(Math.abs(steps) < MAX_SERIES_ROWS);
        return Stream.iterate(row.decimal(0), step::add)
                .limit((long) Math.max(steps + 1, 0))
                .toList();
    }

    private static @Nullable List<Long> series(Arguments row, int direction, LongUnaryOperator next) {
        JavaBody.Declined.unless(direction != 0);
        if (row.isNull(0) || row.isNull(1)) {
            return null;
        }
        List<Long> series = new ArrayList<>();
        for (long value = row.whole(0);
                direction > 0 ? value <= row.whole(1) : value >= row.whole(1);
                value = next.applyAsLong(value)) {
            JavaBody.Declined.unless(series.size() < MAX_SERIES_ROWS);
            series.add(value);
        }
        return series;
    }
}
