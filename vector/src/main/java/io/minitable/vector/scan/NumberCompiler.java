package io.minitable.vector.scan;

import com.google.common.math.LongMath;
import io.minitable.sql.compute.FloatBodies;
import io.minitable.sql.compute.NumericBodies;
import io.minitable.sql.compute.PlanBodies;
import io.minitable.sql.function.FinalFunction;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Quotient;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import io.minitable.vector.scan.IntegerArithmetic.Operator;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Finds the kernels for arithmetic and casts on numbers. Each method gives null where there is none. */
final class NumberCompiler {
    private static final Map<String, Operator> OPERATORS = Map.of(
            "+", Operator.ADD,
            "-", Operator.SUBTRACT,
            "*", Operator.MULTIPLY,
            "/", Operator.DIVIDE,
            "%", Operator.REMAINDER,
            "&", Operator.AND,
            "least", Operator.LEAST,
            "greatest", Operator.GREATEST);

    private final Compiler compiler;

    NumberCompiler(Compiler compiler) {
        this.compiler = compiler;
    }

    private static boolean isExact(SqlType type) {
        return type.isInteger() || type.isFixedNumeric();
    }

    /** Whether a cast leaves every value's number as it is. */
    static boolean changesNothing(Cast cast) {
        SqlType from = cast.value().type();
        SqlType to = cast.type();
        if (isExact(from) && isExact(to)) {
            Limits inner = Limits.of(from);
            Limits outer = Limits.of(to);
            return from.scale() == to.scale()
                    && outer.min() <= inner.min()
                    && outer.max() >= inner.max()
                    && (!Limits.isWide(from) || from.precision() <= to.precision());
        }
        return (Domain.of(from) == Domain.FLOAT && to.is(PgType.FLOAT8))
                ? !from.isFloatingNumeric()
                : TimeCompiler.isTimestamp(from) && TimeCompiler.isTimestamp(to);
    }

    @Nullable
    Expression convert(Scalar value, SqlType to) {
        SqlType from = value.type();
        if (changesNothing(new Cast(value, to))
                || (from.isFloatingNumeric() && to.is(PgType.FLOAT8))
                || (from.is(PgType.BOOL) && to.is(PgType.INT4))) {
            return compiler.number(value);
        }
        if (isExact(from) && isExact(to)) {
            return rescaled(value, to.scale(), RoundingMode.HALF_UP, Limits.of(to));
        }
        if (isExact(from) && from.scale() <= Limits.LONG_DIGITS && (to.is(PgType.FLOAT8) || to.isFloatingNumeric())) {
            return toDouble(compiler.number(value), from.scale());
        }
        if (Domain.of(from) == Domain.FLOAT && !from.isFloatingNumeric() && to.isFloatingNumeric()) {
            return new SignificantDigits(compiler.number(value), from.is(PgType.FLOAT4));
        }
        return Domain.of(from) == Domain.FLOAT && !from.isFloatingNumeric() && to.isInteger()
                ? new FloatArithmetic.ToInteger(compiler.number(value), Limits.of(to))
                : null;
    }

    private static Expression toDouble(Expression number, int scale) {
        Long value = Expression.constantOf(number);
        return value != null
                ? new Expression.Fixed(
                        Double.doubleToLongBits(BigDecimal.valueOf(value, scale).doubleValue()))
                : new FloatArithmetic.FromInteger(number, scale);
    }

    private @Nullable Expression rescaled(Scalar value, int scale, RoundingMode rounding, Limits limits) {
        int shift = scale - value.type().scale();
        if (Math.abs(shift) > Limits.LONG_DIGITS) {
            return null;
        }
        Long fixed =
                value instanceof Constant constant ? Expression.constantOf(Compiler.constant(constant, scale)) : null;
        if (fixed != null && limits.surelyHold(fixed, fixed)) {
            return new Expression.Fixed(fixed);
        }
        long unit = LongMath.pow(10, Math.abs(shift));
        Expression number = compiler.number(value);
        return shift < 0
                ? new Linear(new Division(number, unit, rounding), 1, 0, limits)
                : new Linear(number, unit, 0, limits);
    }

    /** A numeric at a scale that is no smaller than its own. */
    private @Nullable Expression widened(Scalar value, int scale) {
        if (value.type().scale() == scale) {
            return compiler.number(value);
        }
        compiler.noteNarrowing();
        return rescaled(value, scale, RoundingMode.UNNECESSARY, Limits.WIDE);
    }

    /** A call whose arguments are all numbers. */
    @Nullable
    Expression call(Call call) {
        if (call.arguments().isEmpty()) {
            return null;
        }
        if (FinalFunction.STORED.is(call)) {
            Scalar value = call.arguments().getFirst();
            return Domain.of(value) == Domain.FLOAT && call.type().isFloatingNumeric()
                    ? compiler.number(value)
                    : convert(value, call.type());
        }
        if (Domain.of(call) == Domain.FLOAT) {
            return floats(call);
        }
        if (PlanFunction.VALUE_BUCKET.is(call)) {
            Expression value = compiler.convert(call.arguments().getFirst(), SqlType.DOUBLE);
            return value != null && call.arguments().getLast() instanceof Constant(Number bits, var _)
                    ? new FloatArithmetic.Bucket(value, bits.intValue())
                    : null;
        }
        if (call.name().equals("width_bucket")) {
            return widthBucket(call.arguments());
        }
        RoundingMode rounding = NumericBodies.roundingOf(call.name());
        if (rounding != null) {
            return rounded(call, rounding);
        }
        Limits limits = Limits.of(call.type());
        if (call.arguments().size() == 1 && isExact(call.type())) {
            Scalar value = call.arguments().getFirst();
            return switch (call.name()) {
                case "-" -> new Linear(compiler.number(value), -1, 0, limits);
                case "abs" ->
                    new IntegerArithmetic(
                            Operator.GREATEST,
                            compiler.number(value),
                            new Linear(compiler.number(value), -1, 0, limits),
                            limits);
                default -> null;
            };
        }
        Operator operator = PlanFunction.EXACT_PRODUCT.is(call) ? Operator.MULTIPLY : OPERATORS.get(call.name());
        boolean mixesUnits = call.arguments().getLast().type().is(PgType.TIME)
                && !call.type().is(PgType.TIME);
        if (operator == null
                || mixesUnits
                || !call.arguments().stream().allMatch(each -> Domain.of(each) == Domain.INTEGER)) {
            return null;
        }
        Expression result = null;
        for (Scalar argument : call.arguments()) {
            Expression operand = operator == Operator.MULTIPLY
                    ? compiler.number(argument)
                    : widened(argument, call.type().scale());
            if (operand == null) {
                return null;
            }
            result = result == null ? operand : arithmetic(operator, result, operand, limits);
        }
        return result;
    }

    static Expression arithmetic(Operator operator, Expression left, Expression right, Limits limits) {
        Long constant = Expression.constantOf(right);
        if (constant != null) {
            if (operator == Operator.ADD || (operator == Operator.SUBTRACT && constant != Long.MIN_VALUE)) {
                return new Linear(left, 1, operator == Operator.ADD ? constant : -constant, limits);
            } else if (operator == Operator.MULTIPLY) {
                return new Linear(left, constant, 0, limits);
            } else if (operator == Operator.DIVIDE && constant > 0) {
                return new Division(left, constant, RoundingMode.DOWN);
            }
        } else if (left instanceof Expression.Fixed
                && !(right instanceof Expression.Fixed)
                && (operator == Operator.ADD || operator == Operator.MULTIPLY)) {
            return arithmetic(operator, /* left= */ right, /* right= */ left, limits);
        }
        return new IntegerArithmetic(operator, left, right, limits);
    }

    /** Of a double, between finite constants. */
    private @Nullable Expression widthBucket(List<Scalar> arguments) {
        return arguments.get(1) instanceof Constant(Double low, var _)
                        && arguments.get(2) instanceof Constant(Double high, var _)
                        && arguments.get(3) instanceof Constant(Integer count, var _)
                        && Double.isFinite(high - low)
                        && high - low != 0
                        && count > 0
                        && count < Integer.MAX_VALUE
                ? new FloatArithmetic.WidthBucket(compiler.number(arguments.getFirst()), low, high, count)
                : null;
    }

    /** The result's scale is the number of digits asked for, unless that is negative. */
    private @Nullable Expression rounded(Call call, RoundingMode rounding) {
        int scale = call.type().scale();
        Scalar value = call.arguments().getFirst();
        if (call.arguments().size() > 1 && !call.arguments().getLast().equals(Scalars.integer(scale))) {
            return null;
        }
        if (value.type().isFixedNumeric()) {
            return rescaled(value, scale, rounding, Limits.of(call.type()));
        }
        if (!Quotient.isCutExactly(value, scale)
                || !(value.children().getLast() instanceof Constant by)
                || by.value() == null) {
            return null;
        }
        Scalar dividend = value.children().getFirst();
        int common = Math.max(dividend.type().scale(), by.type().scale());
        Long divisor = Domain.numberOf(by, common);
        Expression units = compiler.isNumber(dividend) ? widened(dividend, common + scale) : null;
        if (units == null || divisor == null || divisor <= 0) {
            return null;
        }
        BigDecimal written =
                BigDecimal.valueOf(divisor, common).setScale(by.type().scale(), RoundingMode.DOWN);
        return new Division(
                units,
                divisor,
                rounding,
                huge -> Quotient.cut(
                                BigDecimal.valueOf(huge, common + scale)
                                        .setScale(dividend.type().scale(), RoundingMode.DOWN),
                                written,
                                scale,
                                rounding)
                        .unscaledValue()
                        .longValue());
    }

    private @Nullable Expression floatExtreme(Call call) {
        Expression result = null;
        for (Scalar argument : call.arguments()) {
            Expression operand = argument.type().equals(call.type()) ? compiler.number(argument) : null;
            if (operand == null) {
                return null;
            }
            result = result == null
                    ? operand
                    : new FloatArithmetic.Extreme(result, operand, call.name().equals("least"));
        }
        return result;
    }

    private @Nullable Expression floats(Call call) {
        if (call.name().equals("least") || call.name().equals("greatest")) {
            return floatExtreme(call);
        }
        Scalar first = call.arguments().getFirst();
        Scalar last = call.arguments().getLast();
        if (call.arguments().size() == 1) {
            DoubleUnaryOperator function = FloatBodies.named(call.name());
            Expression operand = function == null ? null : compiler.convert(first, SqlType.DOUBLE);
            return function == null || operand == null
                    ? null
                    : new FloatArithmetic.Unary(call.name(), function, operand);
        }
        DoubleBinaryOperator unchecked = PlanBodies.ofDoubles(PlanFunction.calledBy(call));
        if (unchecked != null || FinalFunction.RATIO.is(call)) {
            Expression left = compiler.convert(first, SqlType.DOUBLE);
            boolean ofSize = PlanFunction.SIZE_POWER.is(call);
            if (left != null
                    && (ofSize || PlanFunction.POWER.is(call))
                    && last instanceof Constant(Double exponent, var _)
                    && FloatArithmetic.Power.takes(exponent, ofSize)) {
                return new FloatArithmetic.Power(left, exponent, ofSize);
            }
            Expression right = compiler.convert(last, SqlType.DOUBLE);
            return left == null || right == null
                    ? null
                    : unchecked == null
                            ? new FloatArithmetic.Ratio(left, right)
                            : new FloatArithmetic.Binary(unchecked, left, right);
        }
        if (!Set.of("+", "-", "*", "/").contains(call.name())) {
            return null;
        }
        int scale = Math.max(first.type().scale(), last.type().scale());
        boolean whole = Quotient.isOfWholeNumbers(call);
        Expression left = whole ? wholeDouble(first, scale) : compiler.convert(first, SqlType.DOUBLE);
        Expression right = whole ? wholeDouble(last, scale) : compiler.convert(last, SqlType.DOUBLE);
        return left == null || right == null
                ? null
                : new FloatArithmetic(
                        call.name().charAt(0), left, right, call.type().is(PgType.FLOAT4));
    }

    private @Nullable Expression wholeDouble(Scalar value, int scale) {
        Expression whole = widened(value, scale);
        return whole == null ? null : toDouble(whole, 0);
    }
}
