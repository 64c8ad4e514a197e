package io.minitable.types.time;

import io.minitable.core.Micros;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.Locale;

/** Moves between instants and the local times of the {@link Regions}. These run for every row of a scan, so they take no text. */
public enum ZoneFunction {
    TO_LOCAL,
    TO_INSTANT;

    /** What stands for a zone within one query. */
    public static int numberOf(String name) {
        return Collections.binarySearch(Regions.ALL, Regions.nameOf(Regions.named(name)));
    }

    /** The inverse of {@link #numberOf}. */
    public static ZoneId zoneOf(int number) {
        return Regions.named(Regions.ALL.get(number));
    }

    /** The SQL of a call, given that of a timestamp and of a zone's number. */
    public String sql(String timestamp, String zoneNumber) {
        return "make_timestamp(" + sqlName() + "(epoch_us(" + timestamp + "), CAST(" + zoneNumber + " AS BIGINT)))";
    }

    public String sqlName() {
        return "java_" + name().toLowerCase(Locale.ROOT);
    }

    /** Both the time and the result are microseconds since 1970. */
    public long apply(long micros, ZoneId zone) {
        Instant time = Micros.toInstant(micros);
        return this == TO_LOCAL
                ? Math.addExact(micros, zone.getRules().getOffset(time).getTotalSeconds() * Micros.PER_SECOND)
                : Micros.of(Regions.toInstant(LocalDateTime.ofInstant(time, ZoneOffset.UTC), zone));
    }
}
