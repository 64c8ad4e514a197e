package io.minitable.types.value;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;

/** Writes dates and times in PostgreSQL's ISO style. */
final class DateTimeText {
    private DateTimeText() {}

    static String date(LocalDate date) {
        return withEra(day(date), date);
    }

    static String time(LocalTime time) {
        return clock(new StringBuilder(), time.toNanoOfDay() / 1000).toString();
    }

    static String timestamp(LocalDateTime local) {
        return withEra(dayAndClock(local), local.toLocalDate());
    }

    static String instant(Instant instant, ZoneId zone) {
        ZonedDateTime zoned = instant.atZone(zone);
        int offsetSeconds = zoned.getOffset().getTotalSeconds();
        int seconds = Math.abs(offsetSeconds);
        StringBuilder out = dayAndClock(zoned.toLocalDateTime());
        pad(out.append(offsetSeconds < 0 ? '-' : '+'), seconds / 3600, 2);
        if (seconds % 3600 != 0) {
            pad(out.append(':'), seconds / 60 % 60, 2);
        }
        if (seconds % 60 != 0) {
            pad(out.append(':'), seconds % 60, 2);
        }
        return withEra(out, zoned.toLocalDate());
    }

    /** Appends {@code HH:MM:SS}, and the fraction without trailing zeros. Micros are unsigned. */
    static StringBuilder clock(StringBuilder out, long micros) {
        long seconds = Long.divideUnsigned(micros, 1_000_000);
        pad(out, seconds / 3600, 2);
        pad(out.append(':'), seconds / 60 % 60, 2);
        pad(out.append(':'), seconds % 60, 2);
        long fraction = Long.remainderUnsigned(micros, 1_000_000);
        if (fraction != 0) {
            int width = 6;
            for (; fraction % 10 == 0; fraction /= 10) {
                width--;
            }
            pad(out.append('.'), fraction, width);
        }
        return out;
    }

    private static StringBuilder dayAndClock(LocalDateTime local) {
        return clock(day(local.toLocalDate()).append(' '), local.toLocalTime().toNanoOfDay() / 1000);
    }

    private static StringBuilder day(LocalDate date) {
        StringBuilder out = new StringBuilder(32);
        pad(out, date.getYear() > 0 ? date.getYear() : 1 - date.getYear(), 4);
        pad(out.append('-'), date.getMonthValue(), 2);
        pad(out.append('-'), date.getDayOfMonth(), 2);
        return out;
    }

    private static String withEra(StringBuilder out, LocalDate date) {
        return (date.getYear() > 0 ? out : out.append(" BC")).toString();
    }

    private static void pad(StringBuilder out, long number, int width) {
        for (long bound = 10, digits = 1; digits < width; bound *= 10, digits++) {
            if (number < bound) {
                out.append('0');
            }
        }
        out.append(number);
    }
}
