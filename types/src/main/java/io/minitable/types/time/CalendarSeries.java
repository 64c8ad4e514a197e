package io.minitable.types.time;

import io.minitable.core.Micros;
import io.minitable.core.SqlState;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.Period;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Instants that lie an interval apart, whose months and days follow a zone's clock. Each step starts from the last, as in PostgreSQL, so a
 * series that lands in a skipped hour stays an hour later.
 */
public record CalendarSeries(ZoneId zone, int months, int days, long micros) {
    private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);

    /** The microseconds since 1970 of each instant. */
    public List<Long> between(long start, long stop, long maxSteps) {
        int direction = (int) Math.signum((months * 30.0 + days) * MICROS_PER_DAY + micros);
        List<Long> list = new ArrayList<>();
        for (long moment = start, steps = 0; Long.compare(moment, stop) != direction; steps++) {
            if (steps > maxSteps) {
                throw SqlState.LIMIT_EXCEEDED.error("generate_series would make more than " + maxSteps + " rows");
            }
            list.add(moment);
            long next = Micros.of(moved(moved(Micros.toInstant(moment), Period.ofMonths(months)), Period.ofDays(days)))
                    + micros;
            if (Long.compare(next, moment) != direction) {
                throw SqlState.INVALID_PARAMETER_VALUE.error("a step of generate_series does not move towards its end");
            }
            moment = next;
        }
        return list;
    }

    private Instant moved(Instant instant, Period period) {
        return period.isZero()
                ? instant
                : Regions.toInstant(LocalDateTime.ofInstant(instant, zone).plus(period), zone);
    }
}
