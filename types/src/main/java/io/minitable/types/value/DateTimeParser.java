package io.minitable.types.value;

import io.minitable.core.Spaces;
import io.minitable.core.SqlState;
import io.minitable.types.time.Regions;
import java.time.Clock;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads dates and times: ISO 8601, month/day/year, and dates with the month's English name. */
final class DateTimeParser {
    private static final int MAX_LENGTH = 128;
    private static final LocalDate FIRST_DAY = LocalDate.of(-4713, 11, 24);

    /** The last year whose microseconds since 1970 fit in a long. */
    private static final int LAST_YEAR = 294_246;

    private static final String YEAR = "(?<year>[0-9]{4,6})";
    private static final String DAY = "(?<day>[0-9]{1,2})";
    private static final String MONTH = "(?<month>[0-9]{1,2})";
    private static final String MONTH_NAME = "(?<month>[a-z]{3,9})";
    private static final String WEEKDAY = "(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? +)?";
    private static final String TIME =
            "(?<hour>[0-9]{1,2}):(?<minute>[0-9]{1,2})(?::(?<second>[0-9]{1,2})(?<fraction>\\.[0-9]+)?)?"
                    + "(?: *(?<half>am|pm)\\b)?";
    private static final String ZONE = "(?: *(?:(?<sign>[+-])(?<zoneHours>[0-9]{1,2}?)(?::?(?<zoneMinutes>[0-9]{2}))?"
            + "(?::(?<zoneSeconds>[0-9]{2}))?|(?!bc\\b|ad\\b)(?<zone>[a-z][a-z0-9_/+:-]*)))?";
    private static final String REST = "(?<earlyEra> +bc)?(?:(?:t|,? +)" + TIME + ")?" + ZONE + "(?: +(?<era>bc|ad))?";
    private static final List<Pattern> LAYOUTS = Stream.of(
                    YEAR + "[-/.]" + MONTH + "[-/.]" + DAY,
                    "(?<year>[0-9]{4})(?<month>[0-9]{2})(?<day>[0-9]{2})",
                    MONTH + "[-/.]" + DAY + "[-/.]" + YEAR,
                    WEEKDAY + MONTH_NAME + "[ -]+" + DAY + "[, -]+" + YEAR,
                    WEEKDAY + DAY + "[ -]+" + MONTH_NAME + "[, -]+" + YEAR,
                    YEAR + "-" + MONTH_NAME + "-" + DAY)
            .map(date -> Pattern.compile(date + REST))
            .toList();
    private static final Pattern TIME_ONLY = Pattern.compile(TIME + ZONE);

    /** What the text said: a day, a time that may run to the day's very end, and perhaps a zone. */
    record Fields(LocalDate date, long microOfDay, @Nullable ZoneId zone) {
        LocalDateTime local() {
            return date.atStartOfDay().plus(microOfDay, ChronoUnit.MICROS);
        }
    }

    private DateTimeParser() {}

    static LocalDate date(String text, Clock session) {
        return fields("date", text, session).date();
    }

    static LocalDateTime timestamp(String text, Clock session) {
        return fields("timestamp", text, session).local();
    }

    static Instant instant(String text, Clock session) {
        Fields fields = fields("timestamp with time zone", text, session);
        return Regions.toInstant(fields.local(), Objects.requireNonNullElse(fields.zone(), session.getZone()));
    }

    static LocalTime time(String text) {
        Matcher matcher = TIME_ONLY.matcher(normalize("time", text));
        if (!matcher.matches()) {
            throw BadInput.dateSyntax("time", text);
        }
        try {
            long micros = microOfDay(matcher);
            if (micros == IntervalText.MICROS_PER_DAY) {
                throw SqlState.FEATURE_NOT_SUPPORTED.error(
                        "24:00 as a time of day is not supported", "Use '23:59:59.999999', or an interval.");
            }
            return LocalTime.ofNanoOfDay(micros * 1000);
        } catch (DateTimeException outOfRange) {
            throw BadInput.dateRange(text);
        }
    }

    static LocalDate requireInRange(LocalDate date) {
        if (date.isBefore(FIRST_DAY) || date.getYear() > LAST_YEAR) {
            throw BadInput.dateRange(date.toString());
        }
        return date;
    }

    private static String normalize(String typeName, String text) {
        if (text.length() > MAX_LENGTH) {
            throw BadInput.dateSyntax(typeName, text);
        }
        return Spaces.trim(text).toLowerCase(Locale.ROOT);
    }

    private static Fields fields(String typeName, String text, Clock session) {
        Fields usual = IsoDateTime.read(text);
        return usual == null ? inAnyLayout(typeName, text, session) : usual;
    }

    private static Fields inAnyLayout(String typeName, String text, Clock session) {
        String lower = normalize(typeName, text);
        for (Pattern layout : LAYOUTS) {
            Matcher matcher = layout.matcher(lower);
            if (matcher.matches()) {
                try {
                    int month = month(matcher.group("month"), typeName, text);
                    return new Fields(day(matcher, month), microOfDay(matcher), zone(matcher, session));
                } catch (DateTimeException outOfRange) {
                    throw BadInput.dateRange(text);
                }
            }
        }
        ZonedDateTime now = ZonedDateTime.now(session);
        LocalDate today = now.toLocalDate();
        return switch (lower) {
            case "epoch" -> new Fields(LocalDate.EPOCH, 0, ZoneOffset.UTC);
            case "now" -> new Fields(today, now.toLocalTime().toNanoOfDay() / 1000, now.getOffset());
            case "today" -> new Fields(today, 0, null);
            case "yesterday" -> new Fields(today.minusDays(1), 0, null);
            case "tomorrow" -> new Fields(today.plusDays(1), 0, null);
            case "infinity", "+infinity", "-infinity" -> throw BadInput.notFinite(typeName);
            default -> throw BadInput.dateSyntax(typeName, text);
        };
    }

    private static int month(String word, String typeName, String text) {
        if (Character.isDigit(word.charAt(0))) {
            return Integer.parseInt(word);
        }
        for (Month month : Month.values()) {
            if (month.name().startsWith(word.toUpperCase(Locale.ROOT))) {
                return month.getValue();
            }
        }
        throw BadInput.dateSyntax(typeName, text);
    }

    private static LocalDate day(Matcher matcher, int month) {
        int year = number(matcher, "year");
        if (year == 0) {
            throw new DateTimeException("there is no year 0");
        }
        boolean beforeChrist = matcher.group("earlyEra") != null || "bc".equals(matcher.group("era"));
        return requireInRange(LocalDate.of(beforeChrist ? 1 - year : year, month, number(matcher, "day")));
    }

    private static long microOfDay(Matcher matcher) {
        int hour = number(matcher, "hour");
        int minute = number(matcher, "minute");
        int second = number(matcher, "second");
        String half = matcher.group("half");
        if (minute > 59 || second > 60 || (half != null && hour > 12)) {
            throw new DateTimeException("no such time");
        }
        if (half != null) {
            hour = hour % 12 + (half.equals("pm") ? 12 : 0);
        }
        String fraction = matcher.group("fraction");
        long micros = (hour * 3600L + minute * 60L + second) * 1_000_000
                + (fraction == null ? 0 : (long) Math.rint(Double.parseDouble(fraction) * 1e6));
        if (micros > IntervalText.MICROS_PER_DAY) {
            throw new DateTimeException("past the end of the day");
        }
        return micros;
    }

    private static @Nullable ZoneId zone(Matcher matcher, Clock session) {
        String sign = matcher.group("sign");
        if (sign != null) {
            int direction = sign.equals("-") ? -1 : 1;
            return ZoneOffset.ofHoursMinutesSeconds(
                    direction * number(matcher, "zoneHours"),
                    direction * number(matcher, "zoneMinutes"),
                    direction * number(matcher, "zoneSeconds"));
        }
        String name = matcher.group("zone");
        return name == null ? null : TimeZones.parseInValue(name, session.getZone());
    }

    private static int number(Matcher matcher, String group) {
        String digits = matcher.group(group);
        return digits == null ? 0 : Integer.parseInt(digits);
    }
}
