package io.minitable.gateway.admin;

import io.minitable.core.Expiry;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.types.value.Interval;
import io.minitable.types.value.PgType;
import io.minitable.types.value.TextValues;
import java.time.Duration;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** The table options that make up an {@link Expiry}. */
final class ExpiryOptions {
    private static final String COLUMN = "ttl_column";
    private static final String TTL = "ttl";
    private static final String EVERY = "ttl_every";
    static final List<String> NAMES = List.of(COLUMN, TTL, EVERY);

    private static final int DAYS_A_MONTH = 30;
    private static final Pattern BARE_NUMBER = Pattern.compile("[\\s+0.]*[1-9][\\s\\d.]*");

    private ExpiryOptions() {}

    /** The table's options by name, as {@code WITH} would take them. */
    static Map<String, String> of(TableSchema schema) {
        Map<String, String> options = new LinkedHashMap<>();
        schema.expiry().ifPresent(expiry -> {
            options.put(COLUMN, schema.columns().get(expiry.column()).name());
            options.put(TTL, text(expiry.months(), expiry.time()));
            options.put(EVERY, text(0, expiry.every()));
        });
        return options;
    }

    /** Options that are not given keep their values. */
    static TableSchema set(TableSchema schema, Map<String, String> given) {
        Map<String, String> options = of(schema);
        options.putAll(given);
        return with(schema, options);
    }

    /** Without its column or its ttl, nothing is left of the rule. */
    static TableSchema reset(TableSchema schema, List<String> names) {
        Map<String, String> options = of(schema);
        names.forEach(options::remove);
        return with(schema, options.containsKey(COLUMN) && options.containsKey(TTL) ? options : Map.of());
    }

    private static TableSchema with(TableSchema schema, Map<String, String> options) {
        if (options.isEmpty()) {
            return schema.withExpiry(null);
        }
        String column = options.get(COLUMN);
        String ttl = options.get(TTL);
        if (column == null || ttl == null) {
            throw SqlState.INVALID_PARAMETER_VALUE.error(
                    "expiry needs both ttl_column and ttl",
                    "For example: (ttl_column = 'fetched_at', ttl = '90 days').");
        }
        Interval age = interval(TTL, ttl);
        Duration every = Optional.ofNullable(options.get(EVERY))
                .map(text -> interval(EVERY, text))
                .map(given -> withoutMonths(given).plusDays((long) DAYS_A_MONTH * given.months()))
                .orElse(Expiry.DEFAULT_EVERY);
        return schema.withExpiry(new Expiry(schema.positionOf(column), age.months(), withoutMonths(age), every));
    }

    /** As an interval, 90 is 90 seconds. Someone who meant days would lose the table. */
    private static Interval interval(String name, String text) {
        if (BARE_NUMBER.matcher(text).matches()) {
            throw SqlState.INVALID_PARAMETER_VALUE.error(
                    name + " needs a unit", "For example: '" + text.strip() + " days'.");
        }
        return (Interval) TextValues.parse(PgType.INTERVAL, text, ZoneOffset.UTC);
    }

    private static Duration withoutMonths(Interval interval) {
        return Duration.of(interval.micros(), ChronoUnit.MICROS).plusDays(interval.days());
    }

    private static String text(int months, Duration time) {
        long micros = TimeUnit.MICROSECONDS.convert(time.minusDays(time.toDays()));
        return TextValues.format(PgType.INTERVAL, new Interval(months, (int) time.toDays(), micros), ZoneOffset.UTC);
    }
}
