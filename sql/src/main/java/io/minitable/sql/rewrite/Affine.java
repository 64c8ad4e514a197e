package io.minitable.sql.rewrite;

import io.minitable.sql.function.TimeFields;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.time.Regions;
import io.minitable.types.value.Interval;
import io.minitable.types.value.PgType;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An expression as {@code slope * base + offset}, give or take {@code slack}. Timestamps and intervals count in
 * microseconds, dates in days, and numbers as themselves. For {@code extract(epoch FROM '1970-01-02' - ts) / 60} the base is
 * {@code ts}, the slope -1/60,000,000 and the offset 1440.
 *
 * @param base the largest part that is not such a function of a smaller one; null for a constant. The expression is NULL
 *     just where this is
 * @param slope not 0 if there is a base
 */
public record Affine(@Nullable Scalar base, BigDecimal slope, BigDecimal offset, BigDecimal slack) {
    public static final BigDecimal DAY_MICROS = BigDecimal.valueOf(86_400_000_000L);

    /** Far more than the share of its terms by which a few operations on doubles can be off. */
    private static final BigDecimal ROUNDING = new BigDecimal("1e-12");

    /** No zone has ever been further from UTC than 16 hours. */
    private static final BigDecimal MAX_ZONE_MICROS = BigDecimal.valueOf(57_600_000_000L);

    private static final BigDecimal MINUS_ONE = BigDecimal.ONE.negate();

    /** The longest that each unit of time can be. */
    private static final Map<String, Duration> UNITS = Map.of(
            "second", Duration.ofSeconds(1),
            "minute", Duration.ofMinutes(1),
            "hour", Duration.ofHours(1),
            "day", Duration.ofDays(1),
            "week", Duration.ofDays(7),
            "month", Duration.ofDays(31),
            "quarter", Duration.ofDays(92),
            "year", Duration.ofDays(366));

    /** The numbers from one to another, with both. */
    public record Span(BigDecimal low, BigDecimal high) {
        /** Beyond every finite value of every type. */
        public static final BigDecimal ENDLESS = new BigDecimal("1e400");

        public static Span of(BigDecimal one, BigDecimal other) {
            return new Span(one.min(other), one.max(other));
        }

        public Span with(Span other) {
            return new Span(low.min(other.low), high.max(other.high));
        }

        public Span widened(BigDecimal margin) {
            return new Span(low.subtract(margin, MathContext.DECIMAL128), high.add(margin, MathContext.DECIMAL128));
        }
    }

    /** The expression never falls as the base rises, or else never rises. Its slack is only the rounding of floats. */
    public static Affine of(Scalar scalar) {
        return of(scalar, false);
    }

    /** Sees also through what moves a time by a bounded amount: zones, truncation and casts to dates. */
    public static Affine roughly(Scalar scalar) {
        return of(scalar, true);
    }

    private static Affine of(Scalar scalar, boolean roughly) {
        BigDecimal constant = valueOf(scalar);
        if (constant != null) {
            return constant(constant);
        }
        List<BigDecimal> weights = weights(scalar);
        List<Scalar> operands = scalar.children();
        Affine sum = weights.isEmpty() ? (roughly ? bounded(scalar) : null) : constant(BigDecimal.ZERO);
        boolean rounds = Numbers.isNumber(scalar.type()) && !Numbers.isExact(scalar.type());
        for (int i = 0; sum != null && i < weights.size(); i++) {
            if (weights.get(i).signum() != 0) {
                Affine term = of(operands.get(i), roughly).times(weights.get(i));
                sum = sum.plus(rounds ? term.within(term.offset.abs().multiply(ROUNDING)) : term);
            }
        }
        return sum == null ? new Affine(scalar, BigDecimal.ONE, BigDecimal.ZERO, BigDecimal.ZERO) : sum;
    }

    private static @Nullable Affine bounded(Scalar scalar) {
        if (scalar instanceof Cast cast && cast.type().is(PgType.DATE) && isTimestamp(cast.value())) {
            return roughly(cast.value()).times(inverse(DAY_MICROS)).within(BigDecimal.ONE);
        }
        if (!(scalar instanceof Call call) || !isTimestamp(call)) {
            return null;
        }
        return switch (call.name()) {
            case "to local", "to instant" ->
                call.arguments().getLast() instanceof Constant(String zone, var _)
                                && Regions.find(zone).isPresent()
                        ? roughly(call.arguments().getFirst()).within(MAX_ZONE_MICROS)
                        : null;
            case "date_trunc" -> {
                BigDecimal unit = microsOf(TimeFields.field(call.arguments().getFirst()));
                yield unit == null ? null : roughly(call.arguments().get(1)).within(unit);
            }
            default -> null;
        };
    }

    /** The greatest length of a unit such as {@code hour}, or null if it is not one. */
    public static @Nullable BigDecimal microsOf(String unit) {
        Duration length = UNITS.get(unit);
        return length == null ? null : BigDecimal.valueOf(TimeUnit.MICROSECONDS.convert(length));
    }

    /** The first operand of a comparison less the second, or null if both vary. */
    public static @Nullable Affine difference(Scalar left, Scalar right) {
        return compared(left).plus(compared(right).times(MINUS_ONE));
    }

    /** Intervals compare as if every month had 30 days. */
    private static Affine compared(Scalar operand) {
        return operand instanceof Constant(Interval span, var _) ? constant(microsOf(span)) : of(operand);
    }

    private static BigDecimal microsOf(Interval span) {
        return DAY_MICROS
                .multiply(BigDecimal.valueOf(30L * span.months() + span.days()))
                .add(BigDecimal.valueOf(span.micros()));
    }

    /**
     * If the value is a weighted sum of the operands, the weight of each; otherwise none. For {@code x / 4.0} they are 0.25
     * and 0.
     */
    public static List<BigDecimal> weights(Scalar scalar) {
        if (scalar instanceof Cast cast) {
            if (isTimestamp(cast)) {
                return isTimestamp(cast.value())
                        ? List.of(BigDecimal.ONE)
                        : cast.value().type().is(PgType.DATE) ? List.of(DAY_MICROS) : List.of();
            }
            SqlType from = cast.value().type();
            boolean rounds = Numbers.isExact(cast.type())
                    && !(Numbers.isExact(from) && from.scale() <= cast.type().scale());
            return Numbers.isNumber(from)
                            && Numbers.isNumber(cast.type())
                            && isQuantity(cast)
                            && isQuantity(cast.value())
                            && !rounds
                    ? List.of(BigDecimal.ONE)
                    : List.of();
        }
        if (!(scalar instanceof Call call)
                || call.arguments().isEmpty()
                || !isQuantity(call.arguments().getLast())) {
            return List.of();
        }
        Scalar first = call.arguments().getFirst();
        Scalar last = call.arguments().getLast();
        if (call.name().equals("extract") && TimeFields.field(first).equals("epoch")) {
            return List.of(
                    BigDecimal.ZERO, (last.type().is(PgType.DATE) ? DAY_MICROS : BigDecimal.ONE).movePointLeft(6));
        }
        if (!isQuantity(call) || !isQuantity(first)) {
            return List.of();
        }
        BigDecimal left = Objects.requireNonNullElse(valueOf(first), BigDecimal.ZERO);
        BigDecimal right = Objects.requireNonNullElse(valueOf(last), BigDecimal.ZERO);
        return switch (call.name()) {
            case "+" -> Collections.nCopies(call.arguments().size(), BigDecimal.ONE);
            case "-" -> call.arguments().size() == 1 ? List.of(MINUS_ONE) : List.of(BigDecimal.ONE, MINUS_ONE);
            case "*" ->
                right.signum() != 0
                        ? List.of(right, BigDecimal.ZERO)
                        : left.signum() != 0 ? List.of(BigDecimal.ZERO, left) : List.of();
            case "/" ->
                right.signum() == 0 || Numbers.isExact(call.type())
                        ? List.of()
                        : List.of(inverse(right), BigDecimal.ZERO);
            default -> List.of();
        };
    }

    /** Whether its values add up as numbers do. A {@code real} rounds too coarsely, and months differ in length. */
    private static boolean isQuantity(Scalar scalar) {
        if (!scalar.type().is(PgType.INTERVAL)) {
            return isTimestamp(scalar)
                    || scalar.type().is(PgType.DATE)
                    || (Numbers.isNumber(scalar.type()) && !scalar.type().is(PgType.FLOAT4));
        }
        return valueOf(scalar) != null
                || (scalar instanceof Call call
                        && (call.name().equals("+") || call.name().equals("-"))
                        && call.arguments().stream().allMatch(Affine::isQuantity));
    }

    public static boolean isTimestamp(Scalar scalar) {
        return scalar.type().is(PgType.TIMESTAMP) || scalar.type().is(PgType.TIMESTAMPTZ);
    }

    /** Null unless it is a finite constant. */
    public static @Nullable BigDecimal valueOf(Scalar scalar) {
        return switch (scalar instanceof Constant constant ? constant.value() : null) {
            case BigDecimal number -> number;
            case Double number -> Double.isFinite(number) ? new BigDecimal(number) : null;
            case Float number -> Float.isFinite(number) ? new BigDecimal(number) : null;
            case Number number -> BigDecimal.valueOf(number.longValue());
            case LocalDate date -> BigDecimal.valueOf(date.toEpochDay());
            case LocalDateTime time -> microsOf(time.toInstant(ZoneOffset.UTC));
            case Instant time -> microsOf(time);
            case Interval span when span.months() == 0 -> microsOf(span);
            case null, default -> null;
        };
    }

    private static BigDecimal microsOf(Instant time) {
        return BigDecimal.valueOf(time.getEpochSecond(), -6).add(BigDecimal.valueOf(time.getNano() / 1000));
    }

    private static BigDecimal inverse(BigDecimal number) {
        return BigDecimal.ONE.divide(number, MathContext.DECIMAL128);
    }

    private static Affine constant(BigDecimal value) {
        return new Affine(null, BigDecimal.ZERO, value, BigDecimal.ZERO);
    }

    private Affine times(BigDecimal factor) {
        return new Affine(
                base,
                slope.multiply(factor, MathContext.DECIMAL128),
                offset.multiply(factor, MathContext.DECIMAL128),
                slack.multiply(factor.abs(), MathContext.DECIMAL128));
    }

    private Affine within(BigDecimal margin) {
        return new Affine(base, slope, offset, slack.add(margin));
    }

    private @Nullable Affine plus(Affine other) {
        return base != null && other.base != null
                ? null
                : new Affine(
                        base == null ? other.base : base,
                        slope.add(other.slope),
                        offset.add(other.offset),
                        slack.add(other.slack));
    }

    /** The values that the base can have where the expression has one of these. */
    public Span baseWhere(Span values) {
        Span loose = values.widened(slack);
        Span ends = Span.of(baseAt(loose.low), baseAt(loose.high));
        return new Span(
                ends.low.subtract(ends.low.abs().multiply(ROUNDING)),
                ends.high.add(ends.high.abs().multiply(ROUNDING)));
    }

    private BigDecimal baseAt(BigDecimal value) {
        return value.subtract(offset, MathContext.DECIMAL128).divide(slope, MathContext.DECIMAL128);
    }
}
