package io.minitable.vector.scan;

import com.google.common.math.LongMath;
import io.minitable.core.Micros;
import io.minitable.sql.function.Builtin;
import io.minitable.sql.function.Quotient;
import io.minitable.sql.function.TimeFields;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.types.time.Regions;
import io.minitable.types.value.Interval;
import io.minitable.types.value.PgType;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import java.util.Locale;

/**
 * A number such that an expression is constant while one of its variables, an integer or a time, stays between two
 * consecutive multiples of it. For {@code to_char(t, 'YYYY-MM')} it is a day, and it is 1 if nothing better is known.
 *
 * <p>It is found from the top down. Each part learns that only its value divided by some grain and rounded down matters,
 * and works out the same for its operands.
 *
 * <p>A time zone's offsets, and the times at which they change, are whole seconds. From some year on, which is 1973 for
 * most zones, they are whole quarter hours.
 *
 * @param modern for values from {@code modernFrom} on
 */
public record Grain(long ancient, long modern, long modernFrom) {
    /** Before this, many zones had odd offsets, and none is taken to keep to quarter hours. */
    private static final Instant EARLIEST_REGULAR = Instant.parse("1973-01-01T00:00:00Z");

    private static final int QUARTER_HOUR_SECONDS = 15 * 60;
    private static final long SECOND = Micros.PER_SECOND;
    private static final long MINUTE = 60 * SECOND;
    private static final long HOUR = 60 * MINUTE;
    private static final long DAY = 24 * HOUR;

    /** No sum of grains or shifts overflows below this. */
    private static final long MAX_STEP = 1L << 55;

    public static Grain of(Scalar expression, Variable variable) {
        var modern = new Search(variable, QUARTER_HOUR_SECONDS * SECOND);
        long modernGrain = modern.of(expression, 1);
        return new Grain(
                Math.max(1, new Search(variable, SECOND).of(expression, 1)),
                Math.max(1, modernGrain),
                LongMath.saturatedAdd(modern.regularFrom, modern.drift));
    }

    /** The grain for a column whose least value is this. */
    public long from(long least) {
        return least >= modernFrom ? modern : ancient;
    }

    private static final class Search {
        private final Variable variable;
        private final long zoneGrain;

        /** How far before the variable a time may lie when it is taken to or from a zone. */
        private long drift;

        private long regularFrom = Long.MIN_VALUE;

        Search(Variable variable, long zoneGrain) {
            this.variable = variable;
            this.zoneGrain = zoneGrain;
        }

        /** The variable's grain, if {@code needed} is the part's. It is 0 if the part does not use the variable. */
        long of(Scalar part, long needed) {
            return switch (part) {
                case Variable other -> other.equals(variable) ? needed : 0;
                case Cast cast when isTime(cast.value().type()) && isTime(cast.type()) -> of(cast.value(), needed);
                case Cast cast when isTime(cast.value().type()) && cast.type().is(PgType.DATE) -> of(cast.value(), DAY);
                case Call call -> ofCall(call, needed);
                default -> ofAll(part.children());
            };
        }

        private long ofAll(List<Scalar> parts) {
            return parts.stream().mapToLong(part -> of(part, 1)).reduce(0, LongMath::gcd);
        }

        private long ofCall(Call call, long needed) {
            List<Scalar> arguments = call.arguments();
            if (arguments.isEmpty()) {
                return 0;
            }
            Scalar first = arguments.getFirst();
            Scalar last = arguments.getLast();
            return switch (call.name()) {
                case "date_trunc", "extract" ->
                    isTime(last.type())
                            ? of(last, unitOf(call.name(), TimeFields.field(first), needed))
                            : ofAll(arguments);
                case "date_bin" ->
                    first instanceof Constant(Interval stride, var _)
                                    && isShort(stride)
                                    && last instanceof Constant(Object origin, var _)
                                    && origin != null
                            ? of(arguments.get(1), Math.max(1, gcd(elapsed(stride), microsOf(origin))))
                            : ofAll(arguments);
                case "to local", "to instant" ->
                    last instanceof Constant(String zone, var _) ? ofZoned(first, zone, needed) : ofAll(arguments);
                case "+", "-" ->
                    isTime(first.type()) && last instanceof Constant(Interval shift, var _) && isShort(shift)
                            ? ofShifted(first, shift, needed)
                            : call.name().equals("-") && isExcessOverLocalUnit(first, last)
                                    ? of(last.children().getLast(), 1)
                                    : ofAll(arguments);
                case "zoned to_char" ->
                    arguments.get(1) instanceof Constant(String layout, var _) && unitOfLayout(layout) > 1
                            ? of(first, unitOfLayout(layout))
                            : ofAll(arguments);
                case "floor" ->
                    Quotient.isCutExactly(first, 0)
                            ? ofQuotient(
                                    first.children().getFirst(),
                                    first.children().getLast())
                            : ofAll(arguments);
                default -> ofAll(arguments);
            };
        }

        private long ofZoned(Scalar time, String zone, long needed) {
            regularFrom = Math.max(regularFrom, regularFrom(Regions.named(zone)));
            drift = LongMath.saturatedAdd(drift, 2 * DAY);
            return of(time, gcd(needed, zoneGrain));
        }

        /** Months move a time by whole days. */
        private long ofShifted(Scalar time, Interval shift, long needed) {
            drift = LongMath.saturatedAdd(drift, Math.abs(elapsed(shift)) + 31 * DAY * Math.abs(shift.months()));
            return of(time, gcd(gcd(needed, elapsed(shift)), shift.months() == 0 ? 0 : DAY));
        }

        /** For the floor of a quotient of fixed numerics. */
        private long ofQuotient(Scalar dividend, Scalar divisor) {
            if (divisor instanceof Constant(BigDecimal value, var _) && value.signum() > 0) {
                BigDecimal step = value.movePointRight(dividend.type().scale()).stripTrailingZeros();
                if (step.scale() <= 0 && step.compareTo(BigDecimal.valueOf(MAX_STEP)) < 0) {
                    return of(dividend, step.longValueExact());
                }
            }
            return ofAll(List.of(dividend, divisor));
        }
    }

    /** The time from which a zone keeps to quarter hours. */
    static long regularFrom(ZoneId zone) {
        Instant from = EARLIEST_REGULAR;
        for (ZoneOffsetTransition change : zone.getRules().getTransitions()) {
            long seconds = gcd(
                    change.toEpochSecond(),
                    gcd(
                            change.getOffsetBefore().getTotalSeconds(),
                            change.getOffsetAfter().getTotalSeconds()));
            if (seconds % QUARTER_HOUR_SECONDS != 0 && change.getInstant().isAfter(from)) {
                from = change.getInstant();
            }
        }
        return Micros.of(from);
    }

    /** Whether it is {@code local - date_trunc(unit, local)}, which a zone's {@code date_trunc} takes from the instant. */
    private static boolean isExcessOverLocalUnit(Scalar instant, Scalar excess) {
        return excess instanceof Call(Builtin minus, List<Scalar> operands, var _)
                && minus.isNamed("-")
                && operands.getFirst() instanceof Call local
                && local.name().equals("to local")
                && unlabelled(local.arguments().getFirst()).equals(unlabelled(instant))
                && local.arguments().getLast() instanceof Constant
                && operands.getLast() instanceof Call truncated
                && truncated.name().equals("date_trunc")
                && truncated.arguments().getLast().equals(local);
    }

    /** A cast between the two types of timestamp changes no number. */
    private static Scalar unlabelled(Scalar time) {
        return time instanceof Cast cast
                        && isTime(cast.type())
                        && isTime(cast.value().type())
                ? unlabelled(cast.value())
                : time;
    }

    private static long unitOf(String function, String field, long needed) {
        return switch (field) {
            case "epoch" -> needed;
            case "second" -> function.equals("extract") ? 1 : SECOND;
            case "minute" -> MINUTE;
            case "hour" -> HOUR;
            case "day", "dow", "isodow", "doy", "week", "month", "quarter", "year", "isoyear", "decade", "century" ->
                DAY;
            default -> 1;
        };
    }

    /** It errs on the fine side, since it takes a field's letters anywhere for that field. */
    static long unitOfLayout(String layout) {
        String fields = layout.toUpperCase(Locale.ROOT);
        if (fields.matches("(?s).*(MS|US|FF|TZ|OF).*")) {
            return 1;
        }
        return fields.contains("SS")
                ? SECOND
                : fields.contains("MI") ? MINUTE : fields.matches("(?s).*(HH|[AP]\\.?M).*") ? HOUR : DAY;
    }

    private static boolean isTime(SqlType type) {
        return type.is(PgType.TIMESTAMP) || type.is(PgType.TIMESTAMPTZ);
    }

    private static boolean isShort(Interval span) {
        return Math.abs((double) span.micros())
                        + DAY * (Math.abs((double) span.days()) + 31 * Math.abs((double) span.months()))
                < MAX_STEP;
    }

    /** Without its months. */
    private static long elapsed(Interval span) {
        return span.days() * DAY + span.micros();
    }

    private static long microsOf(Object time) {
        return Micros.of(time instanceof LocalDateTime local ? local.toInstant(ZoneOffset.UTC) : (Instant) time);
    }

    private static long gcd(long left, long right) {
        return LongMath.gcd(Math.abs(left), Math.abs(right));
    }
}
