package io.minitable.sql.compute;

import io.minitable.core.Micros;
import io.minitable.sql.function.Arguments;
import io.minitable.sql.function.JavaBody;
import io.minitable.sql.function.TimeFields;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.types.value.Interval;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** {@code extract} and {@code date_trunc}. A field that a type lacks has no body, so that printing the call says so. */
public final class FieldBodies {
    private static final long MINUTE = 60 * Micros.PER_SECOND;
    private static final long HOUR = 60 * MINUTE;
    private static final long DAY = Interval.DAY_MICROS;

    /** In the seconds of an interval, a year has 365.25 days where twelve months have 360. */
    private static final BigInteger YEAR_EXCESS_MICROS = BigInteger.valueOf(DAY * 21 / 4);

    private FieldBodies() {}

    static void register(JavaBody.Registrar registrar) {
        registrar.specialize("extract(text, date)", call -> {
            ToLongFunction<LocalDate> field = fieldOf(call).equals("epoch")
                    ? date -> date.toEpochDay() * (DAY / Micros.PER_SECOND)
                    : ofDate(fieldOf(call));
            return field == null ? null : row -> field.applyAsLong(LocalDate.ofEpochDay(row.whole(1)));
        });
        registrar.specialize(
                "extract(text, time)",
                call -> fieldOf(call).equals("epoch") ? FieldBodies::seconds : ofClock(call, row -> row.whole(1)));
        registrar.specialize("extract(text, timestamp)", FieldBodies::ofTimestamp);
        registrar.specialize("extract(text, interval)", FieldBodies::ofInterval);
        registrar.specialize("date_trunc(text, timestamp)", FieldBodies::truncated);
        registrar.specialize("date_trunc(text, interval)", FieldBodies::truncatedInterval);
    }

    private static String fieldOf(Call call) {
        return TimeFields.field(call.arguments().getFirst());
    }

    private static BigDecimal seconds(Arguments row) {
        return BigDecimal.valueOf(row.whole(1), 6);
    }

    private static LocalDate dayOf(Arguments row) {
        return LocalDate.ofEpochDay(Math.floorDiv(row.whole(1), DAY));
    }

    private static @Nullable JavaBody ofTimestamp(Call call) {
        ToLongFunction<LocalDate> field = ofDate(fieldOf(call));
        if (field != null) {
            return row -> field.applyAsLong(dayOf(row));
        }
        return fieldOf(call).equals("epoch")
                ? FieldBodies::seconds
                : ofClock(call, row -> Math.floorMod(row.whole(1), DAY));
    }

    /** A field of the calendar, or null for any other. */
    public static @Nullable ToLongFunction<LocalDate> ofDate(String field) {
        return switch (field) {
            case "dow" -> date -> date.getDayOfWeek().getValue() % 7;
            case "isodow" -> date -> date.getDayOfWeek().getValue();
            case "day" -> LocalDate::getDayOfMonth;
            case "doy" -> LocalDate::getDayOfYear;
            case "week" -> date -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
            case "month" -> LocalDate::getMonthValue;
            case "quarter" -> date -> (date.getMonthValue() + 2) / 3;
            case "year" -> date -> counted(date.getYear(), 1);
            case "isoyear" -> date -> counted(date.get(IsoFields.WEEK_BASED_YEAR), 1);
            case "decade" -> date -> Math.floorDiv(date.getYear(), 10);
            case "century" -> date -> counted(date.getYear(), 100);
            case "millennium" -> date -> counted(date.getYear(), 1000);
            default -> null;
        };
    }

    /** Which span of so many years a year lies in. The one before the first is -1. */
    private static long counted(int year, int years) {
        int spans = Math.ceilDiv(year, years);
        return spans > 0 ? spans : spans - 1;
    }

    private static @Nullable JavaBody ofClock(Call call, ToLongFunction<Arguments> micros) {
        int scale = call.type().scale();
        return switch (fieldOf(call)) {
            case "hour" -> row -> micros.applyAsLong(row) / HOUR;
            case "minute" -> row -> micros.applyAsLong(row) % HOUR / MINUTE;
            case "second", "millisecond", "microsecond" ->
                row -> BigDecimal.valueOf(micros.applyAsLong(row) % MINUTE, scale);
            default -> null;
        };
    }

    private static @Nullable JavaBody ofInterval(Call call) {
        return switch (fieldOf(call)) {
            case "epoch" ->
                row -> {
                    Interval span = row.interval(1);
                    return new BigDecimal(
                            YEAR_EXCESS_MICROS
                                    .multiply(BigInteger.valueOf(span.months() / 12))
                                    .add(span.lengthMicros()),
                            6);
                };
            case "day" -> row -> row.interval(1).days();
            case "week" -> row -> row.interval(1).days() / 7;
            case "month" -> row -> row.interval(1).months() % 12;
            case "year" -> row -> row.interval(1).months() / 12;
            case "decade" -> row -> row.interval(1).months() / 120;
            case "century" -> row -> row.interval(1).months() / 1200;
            default -> ofClock(call, row -> row.interval(1).micros());
        };
    }

    /** The microseconds in a unit of up to a day, or 0 for any other. */
    public static long lengthOf(String unit) {
        return switch (unit) {
            case "microsecond" -> 1;
            case "millisecond" -> 1_000;
            case "second" -> Micros.PER_SECOND;
            case "minute" -> MINUTE;
            case "hour" -> HOUR;
            case "day" -> DAY;
            default -> 0;
        };
    }

    /** The first day of a unit that is longer than a day, or null for any other. */
    public static @Nullable UnaryOperator<LocalDate> startOf(String unit) {
        return switch (unit) {
            case "week" -> date -> date.with(ChronoField.DAY_OF_WEEK, 1);
            case "month" -> date -> date.withDayOfMonth(1);
            case "quarter" -> date -> date.with(IsoFields.DAY_OF_QUARTER, 1);
            case "year" -> date -> date.withDayOfYear(1);
            case "decade" -> date -> LocalDate.of(Math.floorDiv(date.getYear(), 10) * 10, 1, 1);
            case "century" -> date -> LocalDate.of(Math.floorDiv(date.getYear() - 1, 100) * 100 + 1, 1, 1);
            case "millennium" -> date -> LocalDate.of(Math.floorDiv(date.getYear() - 1, 1000) * 1000 + 1, 1, 1);
            default -> null;
        };
    }

    private static @Nullable JavaBody truncated(Call call) {
        long length = lengthOf(fieldOf(call));
        if (length > 0) {
            return row -> row.whole(1) - Math.floorMod(row.whole(1), length);
        }
        UnaryOperator<LocalDate> start = startOf(fieldOf(call));
        return start == null ? null : row -> start.apply(dayOf(row)).atStartOfDay();
    }

    private static @Nullable JavaBody truncatedInterval(Call call) {
        long length = lengthOf(fieldOf(call));
        int months = Map.of("month", 1, "quarter", 3, "year", 12, "decade", 120).getOrDefault(fieldOf(call), 0);
        return length == 0 && months == 0
                ? null
                : row -> {
                    Interval span = row.interval(1);
                    return months > 0
                            ? new Interval(span.months() / months * months, 0, 0)
                            : new Interval(
                                    span.months(), span.days(), length == DAY ? 0 : span.micros() / length * length);
                };
    }
}
