package io.minitable.core;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A table's rule that rows are deleted once {@code column < now() - ttl} holds. NULL never expires.
 *
 * <p>A date or a time without a zone may have been written in any zone, so it expires only once that holds in all of them.
 *
 * @param column the position of a date or timestamp column
 * @param months the part of the ttl whose length depends on the calendar
 * @param time the rest of the ttl
 * @param every how often each tablet looks for such rows
 */
public record Expiry(int column, int months, Duration time, Duration every) {
    public static final Duration DEFAULT_EVERY = Duration.ofHours(1);

    private static final ZoneOffset WESTERNMOST = ZoneOffset.ofHours(-12);
    private static final int MAX_YEARS = 1_000;
    private static final Duration LONGEST = ChronoUnit.YEARS.getDuration().multipliedBy(MAX_YEARS);

    public Expiry {
        if (months < 0 || months > 12 * MAX_YEARS || time.isNegative() || time.compareTo(LONGEST) > 0) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("ttl must be between 0 and " + MAX_YEARS + " years");
        }
        if (every.toSeconds() < 1 || every.compareTo(LONGEST) > 0) {
            throw SqlState.INVALID_PARAMETER_VALUE.error(
                    "ttl_every must be between 1 second and " + MAX_YEARS + " years");
        }
    }

    /** Whether a rule can go by this column. */
    public static boolean suits(Column column) {
        return !column.dropped()
                && switch (column.type().kind()) {
                    case DATE, TIMESTAMP, TIMESTAMPTZ -> true;
                    default -> false;
                };
    }

    /** Tells which values of the column have expired at this time. */
    public Predicate<@Nullable Object> expiredAt(Instant now) {
        Instant cutoff =
                now.atOffset(ZoneOffset.UTC).minusMonths(months).minus(time).toInstant();
        return value -> value != null && latestInstantOf(value).isBefore(cutoff);
    }

    private static Instant latestInstantOf(Object value) {
        return switch (value) {
            case LocalDate date -> date.atStartOfDay().toInstant(WESTERNMOST);
            case LocalDateTime local -> local.toInstant(WESTERNMOST);
            default -> (Instant) value;
        };
    }
}
