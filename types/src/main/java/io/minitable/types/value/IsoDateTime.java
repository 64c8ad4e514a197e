package io.minitable.types.value;

import io.minitable.types.value.DateTimeParser.Fields;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * Reads the layout that programs write, as in {@code 2026-03-01 10:15:17.25+01}, without the regular expressions that
 * took a quarter of a COPY's time. It leaves anything else, and every error, to {@link DateTimeParser}.
 */
final class IsoDateTime {
    private static final String DATE = "dddd-dd-dd";
    private static final String TIME = "dd:dd:dd";
    private static final int TIME_START = DATE.length() + 1;
    private static final int TIME_END = TIME_START + TIME.length();

    private IsoDateTime() {}

    static @Nullable Fields read(String text) {
        try {
            return hasShape(text, 0, DATE) && !text.startsWith("0000") ? fromDate(text) : null;
        } catch (DateTimeException unusual) {
            return null;
        }
    }

    private static @Nullable Fields fromDate(String text) {
        LocalDate date = LocalDate.of(100 * pair(text, 0) + pair(text, 2), pair(text, 5), pair(text, 8));
        if (text.length() == DATE.length()) {
            return new Fields(date, 0, null);
        }
        if (!hasShape(text, TIME_START, TIME) || " T".indexOf(text.charAt(DATE.length())) < 0) {
            return null;
        }
        LocalTime time = LocalTime.of(pair(text, TIME_START), pair(text, TIME_START + 3), pair(text, TIME_START + 6));
        long micros = time.toSecondOfDay() * 1_000_000L;
        int end = TIME_END;
        if (hasShape(text, end, ".d")) {
            end++;
            for (long worth = 100_000; worth > 0 && hasShape(text, end, "d"); worth /= 10) {
                micros += worth * (text.charAt(end++) - '0');
            }
        }
        if (end == text.length()) {
            return new Fields(date, micros, null);
        }
        ZoneOffset offset = offset(text, end);
        return offset == null ? null : new Fields(date, micros, offset);
    }

    private static @Nullable ZoneOffset offset(String text, int start) {
        String rest = text.substring(start);
        boolean plain = rest.equals("Z")
                || (rest.length() == 3 && hasShape(rest, 1, "dd"))
                || (rest.length() == 6 && hasShape(rest, 1, "dd:dd"));
        return plain ? ZoneOffset.of(rest) : null;
    }

    /** In a shape, d stands for a digit. */
    private static boolean hasShape(String text, int start, String shape) {
        if (text.length() < start + shape.length()) {
            return false;
        }
        for (int i = 0; i < shape.length(); i++) {
            char found = text.charAt(start + i);
            if (shape.charAt(i) == 'd' ? found < '0' || found > '9' : found != shape.charAt(i)) {
                return false;
            }
        }
        return true;
    }

    private static int pair(String text, int start) {
        return 10 * (text.charAt(start) - '0') + text.charAt(start + 1) - '0';
    }
}
