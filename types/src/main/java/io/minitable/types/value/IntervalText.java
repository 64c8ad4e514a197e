package io.minitable.types.value;

import io.minitable.core.Spaces;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Intervals as text: PostgreSQL's own style both ways, and ISO 8601 durations as input. */
final class IntervalText {
    static final long MICROS_PER_DAY = 86_400_000_000L;

    private static final int MAX_LENGTH = 256;
    private static final String NUMBER = "[+-]?(?:[0-9]+\\.?[0-9]*|\\.[0-9]+)";
    private static final Pattern PART =
            Pattern.compile("\\G[ ,]*(?:(?<sign>[+-]?)(?:(?<clock>[0-9]+:[0-5]?[0-9](?::[0-5]?[0-9])?(?:\\.[0-9]*)?)"
                    + "|(?<years>[0-9]+)-(?<months>1[01]|0?[0-9])(?![-.\\w]))"
                    + "|(?<amount>"
                    + NUMBER
                    + ") *(?<unit>[a-z]*))");
    private static final Pattern ISO = Pattern.compile(
            "p(?=.)(?:(#)y)?(?:(#)m)?(?:(#)w)?(?:(#)d)?(?:t(?:(#)h)?(?:(#)m)?(?:(#)s)?)?".replace("#", NUMBER));
    private static final List<String> ISO_UNITS = List.of("y", "mon", "w", "d", "h", "m", "s");

    private final String text;
    private int months;
    private int days;
    private long micros;

    private IntervalText(String text) {
        this.text = text;
    }

    static Interval parse(String text) {
        if (text.length() > MAX_LENGTH) {
            throw BadInput.dateSyntax("interval", text);
        }
        try {
            return new IntervalText(text)
                    .read(Spaces.trim(text)
                            .toLowerCase(Locale.ROOT)
                            .replace("- ", "-")
                            .replace("+ ", "+"));
        } catch (ArithmeticException overflow) {
            throw BadInput.dateRange(text);
        }
    }

    private Interval read(String lower) {
        Matcher iso = ISO.matcher(lower);
        if (iso.matches()) {
            for (int i = 0; i < ISO_UNITS.size(); i++) {
                if (iso.group(i + 1) != null) {
                    add(new BigDecimal(iso.group(i + 1)), ISO_UNITS.get(i));
                }
            }
            return new Interval(months, days, micros);
        }
        boolean ago = lower.endsWith(" ago");
        readParts(lower.substring(lower.startsWith("@") ? 1 : 0, lower.length() - (ago ? 4 : 0))
                .trim());
        return ago
                ? new Interval(Math.negateExact(months), Math.negateExact(days), Math.negateExact(micros))
                : new Interval(months, days, micros);
    }

    private void readParts(String parts) {
        Matcher part = PART.matcher(parts);
        int end = 0;
        while (part.find()) {
            end = part.end();
            if (part.group("clock") != null) {
                addClock(part.group("sign"), part.group("clock"));
            } else if (part.group("amount") == null) {
                List.of("years", "months")
                        .forEach(unit -> add(new BigDecimal(part.group("sign") + part.group(unit)), unit));
            } else if (!part.group("unit").isEmpty()) {
                add(new BigDecimal(part.group("amount")), part.group("unit"));
            } else if (end == parts.length() || parts.indexOf(':', end) >= 0) {
                add(new BigDecimal(part.group("amount")), end == parts.length() ? "s" : "d");
            } else {
                throw BadInput.dateSyntax("interval", text);
            }
        }
        if (end == 0 || end < parts.length()) {
            throw BadInput.dateSyntax("interval", text);
        }
    }

    /** Only seconds can have a fraction, so {@code 01:30.5} has no hours. */
    private void addClock(String sign, String clock) {
        String[] fields = clock.split(":", -1);
        int skipped = fields.length == 2 && clock.contains(".") ? 1 : 0;
        if (skipped == 1 && new BigDecimal(fields[0]).compareTo(BigDecimal.valueOf(60)) >= 0) {
            throw BadInput.dateRange(text);
        }
        for (int i = 0; i < fields.length; i++) {
            add(new BigDecimal(sign + fields[i]), List.of("h", "m", "s").get(skipped + i));
        }
    }

    private void add(BigDecimal amount, String unit) {
        switch (unit) {
            case "millennium", "millennia", "mil", "mils" -> addYears(times(amount, 1000));
            case "century", "centuries", "cent", "c" -> addYears(times(amount, 100));
            case "decade", "decades", "dec", "decs" -> addYears(times(amount, 10));
            case "year", "years", "yr", "yrs", "y" -> addYears(amount);
            case "month", "months", "mon", "mons" -> addMonths(amount);
            case "week", "weeks", "w" -> addDays(times(amount, 7));
            case "day", "days", "d" -> addDays(amount);
            case "hour", "hours", "hr", "hrs", "h" -> addMicros(times(amount, 3_600_000_000L));
            case "minute", "minutes", "min", "mins", "m" -> addMicros(times(amount, 60_000_000));
            case "second", "seconds", "sec", "secs", "s" -> addMicros(times(amount, 1_000_000));
            case "millisecond", "milliseconds", "msec", "msecs", "ms" -> addMicros(times(amount, 1000));
            case "microsecond", "microseconds", "usec", "usecs", "us" -> addMicros(amount);
            default -> throw BadInput.dateSyntax("interval", text);
        }
    }

    private void addYears(BigDecimal amount) {
        addMonths(times(amount, 12).setScale(0, RoundingMode.HALF_EVEN));
    }

    private void addMonths(BigDecimal amount) {
        months = Math.addExact(months, amount.toBigInteger().intValueExact());
        addDays(times(amount.remainder(BigDecimal.ONE), 30));
    }

    private void addDays(BigDecimal amount) {
        days = Math.addExact(days, amount.toBigInteger().intValueExact());
        addMicros(times(amount.remainder(BigDecimal.ONE), MICROS_PER_DAY));
    }

    private void addMicros(BigDecimal amount) {
        micros =
                Math.addExact(micros, amount.setScale(0, RoundingMode.HALF_EVEN).longValueExact());
    }

    private static BigDecimal times(BigDecimal amount, long factor) {
        return amount.multiply(BigDecimal.valueOf(factor));
    }

    static String format(Interval interval) {
        int[] amounts = {interval.months() / 12, interval.months() % 12, interval.days()};
        String[] units = {" year", " mon", " day"};
        StringJoiner out = new StringJoiner(" ");
        String plus = "";
        for (int i = 0; i < amounts.length; i++) {
            if (amounts[i] != 0) {
                out.add((amounts[i] > 0 ? plus : "") + amounts[i] + units[i] + (amounts[i] == 1 ? "" : "s"));
                plus = amounts[i] < 0 ? "+" : "";
            }
        }
        long micros = interval.micros();
        if (micros != 0 || out.length() == 0) {
            StringBuilder sign = new StringBuilder(micros < 0 ? "-" : plus);
            out.add(DateTimeText.clock(sign, micros < 0 ? -micros : micros));
        }
        return out.toString();
    }
}
