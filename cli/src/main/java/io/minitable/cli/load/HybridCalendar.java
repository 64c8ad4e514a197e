package io.minitable.cli.load;

import static java.time.ZoneOffset.UTC;
import static java.util.Objects.requireNonNull;

import io.minitable.duckdb.EngineSession;
import io.minitable.types.value.PgType;
import io.minitable.types.value.TextValues;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.temporal.ChronoField;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.HashMap;
import java.util.Map;
import java.util.TimeZone;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Which values of a Parquet file its footer marks as counted in Java's old calendar, as Spark and Hive may write them. That
 * is Julian before October 1582 and has no local mean times before 1900, so 0001-01-01 would be read as two days earlier.
 *
 * @param hasDates and instants that are not {@code INT96}
 * @param zone the writer's, if the footer names it
 */
record HybridCalendar(
        boolean hasDates, boolean hasInt96, @Nullable String zone) {
    private static final String SPARK = "org.apache.spark.";
    private static final String EARLY = "(0\\d|1[0-8])\\d\\d-\\d\\d-\\d\\d|\\d{4,}-\\d\\d-\\d\\d[^\"]*BC";
    private static final Pattern EARLY_VALUE = Pattern.compile(EARLY);
    private static final Pattern EARLY_IN_JSON = Pattern.compile("\"(" + EARLY + ")");

    /** The file is given as an SQL literal. */
    static HybridCalendar of(EngineSession session, String file) {
        Map<String, String> footer = new HashMap<>();
        session.queryAll("SELECT CAST(key AS VARCHAR), coalesce(CAST(value[:100] AS VARCHAR), '')"
                        + " FROM parquet_kv_metadata(" + file + ")")
                .forEach(entry -> footer.put((String) requireNonNull(entry[0]), (String) requireNonNull(entry[1])));
        // Early versions of Spark left only their schema. Version 3.0 changed the calendar, and 3.1 that of INT96.
        String version = footer.getOrDefault(
                SPARK + "version", footer.containsKey(SPARK + "sql.parquet.row.metadata") ? "2.0" : "");
        boolean isOld = version.matches("[12]\\..*") || "false".equals(footer.get("writer.date.proleptic"));
        return new HybridCalendar(
                isOld || footer.containsKey(SPARK + "legacyDateTime"),
                isOld || version.startsWith("3.0.") || footer.containsKey(SPARK + "legacyINT96"),
                footer.get(SPARK + "timeZone"));
    }

    /** The value as its writer meant it, given the text that it has in the Gregorian calendar. */
    String corrected(ParquetColumn column, String text, Supplier<String> place) {
        boolean isHybrid = column.isInt96() ? hasInt96 : hasDates;
        if (column.isNested()) {
            if ((isHybrid || hasDates)
                    && column.holdsTimes()
                    && EARLY_IN_JSON.matcher(text).find()) {
                throw unreadable(column, place, "it is inside a nested value");
            }
            return text;
        }
        if (!isHybrid || !column.holdsTimes() || !EARLY_VALUE.matcher(text).lookingAt()) {
            return text;
        }
        if (column.type().equals("DATE")) {
            var day = (LocalDate) TextValues.parse(PgType.DATE, text, UTC);
            return TextValues.format(
                    PgType.DATE,
                    fieldsOf(day.atStartOfDay().toInstant(UTC), UTC).toLocalDate(),
                    UTC);
        }
        boolean isInstant = column.kind() == Value.Kind.INSTANT;
        if (!isInstant && !column.isInt96()) {
            // Times without a zone came after the change of calendar.
            return text;
        }
        if (zone == null) {
            throw unreadable(column, place, "the file does not name its writer's time zone");
        }
        ZoneId writers = ZoneId.of(zone, ZoneId.SHORT_IDS);
        Instant meant = fieldsOf((Instant) TextValues.parse(PgType.TIMESTAMPTZ, text, UTC), writers)
                .atZone(writers)
                .toInstant();
        return isInstant
                ? TextValues.format(PgType.TIMESTAMPTZ, meant, UTC)
                : TextValues.format(PgType.TIMESTAMP, LocalDateTime.ofInstant(meant, UTC), UTC);
    }

    /** A leap day that only the Julian calendar has becomes the first of March, as it does in Spark. */
    private static LocalDateTime fieldsOf(Instant stored, ZoneId zone) {
        var old = new GregorianCalendar(TimeZone.getTimeZone(zone));
        old.setTimeInMillis(stored.toEpochMilli());
        int year = old.get(Calendar.YEAR);
        return LocalDate.of(old.get(Calendar.ERA) == GregorianCalendar.BC ? 1 - year : year, 1, 1)
                .plusMonths(old.get(Calendar.MONTH))
                .plusDays(old.get(Calendar.DAY_OF_MONTH) - 1L)
                .atTime(
                        old.get(Calendar.HOUR_OF_DAY),
                        old.get(Calendar.MINUTE),
                        old.get(Calendar.SECOND),
                        stored.get(ChronoField.NANO_OF_SECOND));
    }

    private static RuntimeException unreadable(ParquetColumn column, Supplier<String> place, String why) {
        return RowSource.badFile(
                place.get() + ", column " + column.name(),
                "a time before 1900 is in the old calendar of Spark and Hive, and " + why,
                "Write the file again with Spark's datetimeRebaseModeInWrite and int96RebaseModeInWrite set to CORRECTED.");
    }
}
