package io.minitable.types.batch;

import java.io.Serializable;
import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An INTERVAL. {@link #toString} is text that DuckDB casts to the same value. */
public record EngineInterval(int months, int days, long micros) implements Serializable {
    private static final Pattern PART =
            Pattern.compile("(-?\\d+) (year|month|day|microsecond)|(-?)(\\d+):(\\d+):([\\d.]+)");

    /** Reads the text that DuckDB prints, such as {@code 1 year -2 days 03:04:05.6}. */
    static EngineInterval parse(String text) {
        long months = 0;
        long days = 0;
        long micros = 0;
        for (Matcher part = PART.matcher(text); part.find(); ) {
            if (part.group(1) == null) {
                long minutes = Long.parseLong(part.group(4)) * 60 + Long.parseLong(part.group(5));
                long time = minutes * 60_000_000
                        + new BigDecimal(part.group(6)).movePointRight(6).longValue();
                micros = part.group(3).isEmpty() ? time : -time;
                continue;
            }
            long count = Long.parseLong(part.group(1));
            switch (part.group(2)) {
                case "year" -> months += count * 12;
                case "month" -> months += count;
                case "day" -> days += count;
                default -> micros += count;
            }
        }
        return new EngineInterval((int) months, (int) days, micros);
    }

    @Override
    public String toString() {
        return months + " months " + days + " days " + micros + " microseconds";
    }
}
