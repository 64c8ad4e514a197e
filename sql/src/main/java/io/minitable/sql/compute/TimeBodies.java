package io.minitable.sql.compute;

import com.google.common.math.LongMath;
import io.minitable.core.Micros;
import io.minitable.core.SqlState;
import io.minitable.sql.function.Arguments;
import io.minitable.sql.function.JavaBody;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.time.Regions;
import io.minitable.types.time.ZoneFunction;
import io.minitable.types.value.Interval;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** Arithmetic on dates, times and timestamps, their zones, and the functions that make them. */
final class TimeBodies {
    private static final long DAY = Interval.DAY_MICROS;

    /** PostgreSQL counts from the year 2000, which shows in how it rounds. */
    private static final long POSTGRES_EPOCH_SECONDS = 946_684_800;

    private TimeBodies() {}

    static void register(JavaBody.Registrar registrar) {
        registrar.implement("+(date, int4)", row -> row.whole(0) + row.whole(1));
        registrar.implement("-(date, T) T=int4|date", row -> row.whole(0) - row.whole(1));
        registrar.implement("+(date, time)", row -> Math.addExact(Math.multiplyExact(row.whole(0), DAY), row.whole(1)));
        registrar.implement("+(timestamp, interval)", row -> moved(row.whole(0), row.interval(1)));
        registrar.implement(
                "-(timestamp, interval)", row -> moved(row.whole(0), IntervalBodies.negated(row.interval(1))));
        registrar.implement(
                "+(time, interval)",
                row -> Math.floorMod(row.whole(0) + row.interval(1).micros() % DAY, DAY));
        registrar.implement(
                "-(time, interval)",
                row -> Math.floorMod(row.whole(0) - row.interval(1).micros() % DAY, DAY));
        registrar.implement("-(time, time)", row -> new Interval(0, 0, row.whole(0) - row.whole(1)));
        registrar.implement(
                "-(T, T) T=timestamp|timestamptz",
                row -> IntervalBodies.inDays(0, Math.subtractExact(row.whole(0), row.whole(1))));
        registrar.implement("isfinite(T) T=date|timestamp|timestamptz|interval", _ -> true);
        registrar.specialize("date_bin(interval, T, T) T=timestamp|timestamptz", TimeBodies::binned);
        registrar.implement("to_timestamp(float8)", row -> {
            double micros = Math.rint((row.real(0) - POSTGRES_EPOCH_SECONDS) * Micros.PER_SECOND);
            JavaBody.Declined.unless(Math.abs(micros) < 0x1p62);
            return (long) micros + POSTGRES_EPOCH_SECONDS * Micros.PER_SECOND;
        });
        registrar.implement("make_date(int4, int4, int4)", TimeBodies::date);
        registrar.implement("make_time(int4, int4, float8)", row -> clock(row, 0));
        registrar.implement(
                "make_timestamp(int4, int4, int4, int4, int4, float8)",
                row -> Math.addExact(clock(row, 3), Math.multiplyExact(date(row).toEpochDay(), DAY)));
        registrar.specialize("round seconds(T, int4) T=timestamp|timestamptz", TimeBodies::rounded);
        registrar.specialize("to local(timestamptz, text)", call -> inZone(call, ZoneFunction.TO_LOCAL));
        registrar.specialize("to instant(timestamp, text)", call -> inZone(call, ZoneFunction.TO_INSTANT));
        registrar.implement("offset text(int8)", row -> offsetText(row.whole(0)));
        registrar.implement("with offset(text, text)", row -> {
            String time = row.text(0);
            return time.endsWith(" BC") ? time.replace(" BC", row.text(1) + " BC") : time + row.text(1);
        });
    }

    /** Months are added first, and stop at the end of a shorter month. */
    static long moved(long micros, Interval span) {
        long day = Math.floorDiv(micros, DAY);
        long days = span.months() == 0
                ? 0
                : LocalDate.ofEpochDay(day).plusMonths(span.months()).toEpochDay() - day;
        return Math.addExact(Math.addExact(micros, Math.multiplyExact(days + span.days(), DAY)), span.micros());
    }

    private static @Nullable JavaBody binned(Call call) {
        if (!(call.arguments().getFirst() instanceof Constant(Interval stride, var _))
                || stride.months() != 0
                || stride.lengthMicros().signum() <= 0
                || stride.lengthMicros().bitLength() > 60) {
            return null;
        }
        long width = stride.lengthMicros().longValue();
        return row ->
                Math.subtractExact(row.whole(1), Math.floorMod(Math.subtractExact(row.whole(1), row.whole(2)), width));
    }

    private static @Nullable JavaBody rounded(Call call) {
        if (!(call.arguments().getLast() instanceof Constant(Integer digits, var _)) || digits < 0) {
            return null;
        }
        long unit = LongMath.pow(10, Math.max(6 - digits, 0));
        long epoch = POSTGRES_EPOCH_SECONDS * Micros.PER_SECOND;
        return row -> LongMath.divide(row.whole(0) - epoch, unit, RoundingMode.HALF_UP) * unit + epoch;
    }

    /** The microseconds of an hour, a minute and a second, which are the arguments from some position on. */
    private static long clock(Arguments row, int first) {
        long hour = row.whole(first);
        long minute = row.whole(first + 1);
        double micros = Math.rint(row.real(first + 2) * Micros.PER_SECOND);
        JavaBody.Declined.unless(hour >= 0 && hour < 24 && minute >= 0 && minute < 60 && micros >= 0 && micros < 60e6);
        return (hour * 60 + minute) * 60 * Micros.PER_SECOND + (long) micros;
    }

    /** There is no year 0. */
    private static LocalDate date(Arguments row) {
        int year = (int) row.whole(0);
        if (year == 0) {
            throw SqlState.DATETIME_OVERFLOW.error("date field value out of range");
        }
        return LocalDate.of(year < 0 ? year + 1 : year, (int) row.whole(1), (int) row.whole(2));
    }

    private static @Nullable JavaBody inZone(Call call, ZoneFunction conversion) {
        ZoneId zone = call.arguments().getLast() instanceof Constant(String name, var _)
                ? Regions.find(name).orElse(null)
                : null;
        return zone == null ? null : row -> conversion.apply(row.whole(0), zone);
    }

    /** Such as +01, or -03:30. */
    private static String offsetText(long seconds) {
        String written = seconds == 0
                ? "+00:00"
                : ZoneOffset.ofTotalSeconds((int) seconds).getId();
        return seconds % 3600 == 0 ? written.substring(0, 3) : written;
    }
}
