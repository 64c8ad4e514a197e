package io.minitable.engine.function;

import io.minitable.core.Micros;
import io.minitable.core.SqlState;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.Period;
import java.time.ZoneId;
import java.util.StringJoiner;

/**
 * Instants that lie some months and days apart on a zone's clock. Each step starts from the last, as in PostgreSQL, so a
 * series that lands in a skipped hour stays an hour later.
 */
record CalendarSeries(ZoneId zone, int months, int days) {
    /** The microseconds since 1970 of each instant, in the text of a list. */
    String between(long start, long stop) {
        int direction = Long.signum(months * 30L + days);
        StringJoiner list = new StringJoiner(",", "[", "]");
        for (long moment = start; Long.compare(moment, stop) != direction; ) {
            list.add(Long.toString(moment));
            long next = Micros.of(moved(moved(Micros.toInstant(moment), Period.ofMonths(months)), Period.ofDays(days)));
            if (Long.compare(next, moment) != direction) {
                throw SqlState.INVALID_PARAMETER_VALUE.error("a step of generate_series does not move towards its end");
            }
            moment = next;
        }
        return list.toString();
    }

    private Instant moved(Instant instant, Period period) {
        return period.isZero()
                ? instant
                : LocalDateTime.ofInstant(instant, zone)
                        .plus(period)
                        .atZone(zone)
                        .withLaterOffsetAtOverlap()
                        .toInstant();
    }
}
