package io.minitable.sql.compute;

import io.minitable.core.Micros;
import io.minitable.sql.function.Folding;
import io.minitable.sql.function.JavaBody;
import io.minitable.types.SqlType;
import io.minitable.types.value.Interval;
import java.time.LocalDate;
import java.util.function.DoubleUnaryOperator;

/** Arithmetic on intervals. */
final class IntervalBodies {
    private static final long DAY = Interval.DAY_MICROS;
    private static final long MONTH = Interval.MONTH_DAYS * DAY;
    private static final int DAY_SECONDS = 86_400;

    private IntervalBodies() {}

    static void register(JavaBody.Registrar registrar) {
        registrar.implement("+(interval, interval)", row -> sum(row.interval(0), row.interval(1)));
        registrar.implement("-(interval, interval)", row -> sum(row.interval(0), negated(row.interval(1))));
        registrar.implement("-(interval)", row -> negated(row.interval(0)));
        registrar.implement("*(interval, float8)", row -> scaled(row.interval(0), part -> part * row.real(1)));
        registrar.implement(
                "/(interval, float8)", row -> scaled(row.interval(0), part -> FloatBodies.divide(part, row.real(1))));
        registrar.implement("months part(interval)", row -> row.interval(0).months());
        registrar.implement("days part(interval)", row -> row.interval(0).days());
        registrar.implement("micros part(interval)", row -> row.interval(0).micros());
        registrar.specialize(
                "interval of(int8, int8, numeric)",
                call -> call.arguments().getLast().type().isFloatingNumeric()
                        ? null
                        : row -> new Interval(small(row.real(0)), small(row.real(1)), (Long)
                                Folding.number(row.decimal(2), SqlType.BIGINT)));
        registrar.implement("justify_hours(interval)", row -> {
            Interval span = row.interval(0);
            return inDays(span.months(), micros(new Interval(0, span.days(), span.micros())));
        });
        registrar.implement("justify_days(interval)", row -> {
            Interval span = row.interval(0);
            long days = (long) span.months() * Interval.MONTH_DAYS + span.days();
            return new Interval(
                    Math.toIntExact(days / Interval.MONTH_DAYS), (int) (days % Interval.MONTH_DAYS), span.micros());
        });
        registrar.implement("justify_interval(interval)", row -> {
            long micros = micros(row.interval(0));
            return inDays((int) (micros / MONTH), micros % MONTH);
        });
        registrar.implement("make_interval(int4, int4, int4, int4, int4, int4, float8)", row -> {
            long minutes = row.whole(4) * 60 + row.whole(5);
            return new Interval(
                    small(row.real(0) * 12 + row.real(1)),
                    small(row.real(2) * 7 + row.real(3)),
                    Math.addExact(minutes * 60 * Micros.PER_SECOND, whole(row.real(6) * Micros.PER_SECOND)));
        });
        registrar.implement("age(timestamp, timestamp)", row -> {
            boolean isPast = row.whole(0) >= row.whole(1);
            return isPast ? age(row.whole(0), row.whole(1)) : negated(age(row.whole(1), row.whole(0)));
        });
    }

    /** So many microseconds, with their whole days apart. */
    static Interval inDays(int months, long micros) {
        return new Interval(months, (int) (micros / DAY), micros % DAY);
    }

    static Interval negated(Interval span) {
        return new Interval(
                Math.negateExact(span.months()), Math.negateExact(span.days()), Math.negateExact(span.micros()));
    }

    private static Interval sum(Interval one, Interval other) {
        return new Interval(
                Math.addExact(one.months(), other.months()),
                Math.addExact(one.days(), other.days()),
                Math.addExact(one.micros(), other.micros()));
    }

    private static long micros(Interval span) {
        return span.lengthMicros().longValueExact();
    }

    /** A fraction of a month becomes days, and one of a day becomes time. Each is rounded to six places, to lose a double's error. */
    private static Interval scaled(Interval span, DoubleUnaryOperator scale) {
        double months = scale.applyAsDouble(span.months());
        double days = scale.applyAsDouble(span.days());
        double spareDays = toSixPlaces((months - small(months)) * Interval.MONTH_DAYS);
        double spareSeconds = toSixPlaces((days - small(days) + spareDays - (int) spareDays) * DAY_SECONDS);
        int carried = (int) (spareSeconds / DAY_SECONDS);
        return new Interval(
                (int) months,
                Math.addExact((int) days, (int) spareDays + carried),
                whole(scale.applyAsDouble((double) span.micros())
                        + (spareSeconds - carried * DAY_SECONDS) * Micros.PER_SECOND));
    }

    private static double toSixPlaces(double value) {
        return Math.rint(value * 1e6) / 1e6;
    }

    private static int small(double count) {
        JavaBody.Declined.unless(Math.abs(count) < Integer.MAX_VALUE);
        return (int) count;
    }

    private static long whole(double micros) {
        JavaBody.Declined.unless(Math.abs(micros) < 0x1p62);
        return (long) Math.rint(micros);
    }

    /** Field by field, borrowing the days of the earlier time's month. */
    private static Interval age(long later, long earlier) {
        LocalDate end = LocalDate.ofEpochDay(Math.floorDiv(later, DAY));
        LocalDate start = LocalDate.ofEpochDay(Math.floorDiv(earlier, DAY));
        long micros = Math.floorMod(later, DAY) - Math.floorMod(earlier, DAY);
        int days = end.getDayOfMonth() - start.getDayOfMonth() - (micros < 0 ? 1 : 0);
        int months = 12 * (end.getYear() - start.getYear()) + end.getMonthValue() - start.getMonthValue();
        return new Interval(
                days < 0 ? months - 1 : months,
                days < 0 ? days + start.lengthOfMonth() : days,
                Math.floorMod(micros, DAY));
    }
}
