package io.minitable.types.value;

import io.minitable.core.Micros;
import io.minitable.core.SqlState;
import io.minitable.types.time.Regions;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.regex.Pattern;

/** Reads, for the engine, the texts of times that are not in ISO 8601. */
public final class ComputedTimes {
    private ComputedTimes() {}

    /** The server that has the row does not know when the transaction began. */
    private static final Pattern RELATIVE = Pattern.compile("(?i)\\s*(now|today|tomorrow|yesterday)\\s*");

    /**
     * The microseconds since 1970 or since midnight, or an interval in words that the engine reads.
     *
     * @param type its name in the catalog
     * @param zone the id of the zone of an instant whose text names none
     */
    public static String read(String type, String text, String zone) {
        if (RELATIVE.matcher(text).matches()) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    "a computed text cannot be read as the time \"" + text.trim() + "\"");
        }
        return switch (TextValues.parse(PgType.ofCatalogName(type).orElseThrow(), text, Regions.restored(zone))) {
            case Interval span -> span.months() + " months " + span.days() + " days " + span.micros() + " microseconds";
            case Object moment -> Long.toString(micros(moment));
        };
    }

    private static long micros(Object moment) {
        return switch (moment) {
            case LocalDate date -> micros(date.atStartOfDay());
            case LocalDateTime local -> Micros.of(local.toInstant(ZoneOffset.UTC));
            case LocalTime time -> time.getLong(ChronoField.MICRO_OF_DAY);
            default -> Micros.of((Instant) moment);
        };
    }
}
