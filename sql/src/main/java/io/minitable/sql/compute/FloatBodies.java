package io.minitable.sql.compute;

import static java.util.Objects.requireNonNull;

import io.minitable.core.SqlState;
import io.minitable.sql.function.JavaBody;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.types.numeric.Arithmetic;
import io.minitable.types.value.PgType;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Arithmetic and the elementary functions on floats, which fail where IEEE 754 would give an infinity or lose a result to zero. */
public final class FloatBodies {
    private static final double RADIANS_PER_DEGREE = Math.PI / 180;

    private FloatBodies() {}

    static void register(JavaBody.Registrar registrar) {
        for (String operands : List.of("(T, T) T=float4|float8", "(float4, float8)", "(float8, float4)")) {
            registrar.specialize("+,-,*,/" + operands, FloatBodies::operator);
        }
        registrar.specialize("-,abs(T) T=float4|float8", FloatBodies::ofOne);
        registrar.specialize(
                "ceil,floor,trunc,round,sign,cbrt,degrees,radians,sin,cos,tan,asin,acos,atan,tanh(float8)",
                FloatBodies::ofOne);
        registrar.specialize("sqrt,ln,log,exp(T) T=float8|numeric", FloatBodies::ofOne);
        registrar.implement("pi()", _ -> Math.PI);
        registrar.implement("atan2(float8, float8)", row -> Math.atan2(row.real(0), row.real(1)));
        registrar.implement("power(T, T) T=float8|numeric", row -> power(row.real(0), row.real(1)));
        registrar.implement(
                "log(numeric, numeric)",
                row -> divide(Math.log(positive(row.real(1))), Math.log(positive(row.real(0)))));
        registrar.specialize("width_bucket(T, T, T, int4) T=float8|numeric", FloatBodies::bucket);
    }

    static JavaBody operator(Call call) {
        char operator = call.name().charAt(0);
        boolean isReal = call.type().is(PgType.FLOAT4);
        return row -> {
            double exact = apply(operator, row.real(0), row.real(1));
            return checked(operator, row.real(0), row.real(1), isReal ? (float) exact : exact);
        };
    }

    /** One of the four operators, as IEEE 754 has it. */
    public static double apply(char operator, double x, double y) {
        return operator == '/' ? x / y : operator == '*' ? x * y : operator == '+' ? x + y : x - y;
    }

    /** The result of one of the four operators, unless PostgreSQL fails for it. It does not if that is finite and not zero. */
    public static double checked(char operator, double x, double y, double result) {
        if (operator == '/') {
            divide(x, y);
        }
        boolean isProduct = operator == '*' || operator == '/';
        return inRange(result, Double.isFinite(x) && Double.isFinite(y), isProduct && x != 0 && y != 0);
    }

    /** It fails only for a divisor of zero. */
    public static double divide(double dividend, double divisor) {
        if (divisor == 0 && !Double.isNaN(dividend)) {
            throw Arithmetic.divisionByZero();
        }
        return dividend / divisor;
    }

    /** A sum, which has overflowed if it is not finite. */
    public static double finite(double total) {
        return inRange(Double.isNaN(total) ? Double.POSITIVE_INFINITY : total, true, false);
    }

    static double inRange(double result, boolean isOfFinite, boolean isOfNonZero) {
        if (isOfFinite && (Double.isInfinite(result) || (result == 0 && isOfNonZero))) {
            throw SqlState.NUMERIC_OUT_OF_RANGE.error(
                    "value out of range: " + (result == 0 ? "underflow" : "overflow"));
        }
        return result;
    }

    private static JavaBody ofOne(Call call) {
        DoubleUnaryOperator function = requireNonNull(named(call.name()));
        return row -> function.applyAsDouble(row.real(0));
    }

    /** The function of one float that has this name, or null. */
    public static @Nullable DoubleUnaryOperator named(String name) {
        return switch (name) {
            case "-" -> x -> -x;
            case "abs" -> Math::abs;
            case "ceil" -> Math::ceil;
            case "floor" -> Math::floor;
            case "round" -> Math::rint;
            case "trunc" -> x -> x < 0 ? Math.ceil(x) : Math.floor(x);
            case "sign" -> x -> x > 0 ? 1 : x < 0 ? -1 : 0;
            case "sqrt" -> FloatBodies::root;
            case "cbrt" -> Math::cbrt;
            case "ln" -> x -> Math.log(positive(x));
            case "log" -> x -> Math.log10(positive(x));
            case "exp" -> x -> inRange(Math.exp(x), Double.isFinite(x), true);
            case "degrees" -> x -> inRange(x / RADIANS_PER_DEGREE, Double.isFinite(x), x != 0);
            case "radians" -> x -> inRange(x * RADIANS_PER_DEGREE, Double.isFinite(x), x != 0);
            case "sin" -> x -> Math.sin(upTo(Double.MAX_VALUE, x));
            case "cos" -> x -> Math.cos(upTo(Double.MAX_VALUE, x));
            case "tan" -> x -> Math.tan(upTo(Double.MAX_VALUE, x));
            case "asin" -> x -> Math.asin(upTo(1, x));
            case "acos" -> x -> Math.acos(upTo(1, x));
            case "atan" -> Math::atan;
            case "tanh" -> Math::tanh;
            default -> null;
        };
    }

    private static double root(double value) {
        if (value < 0) {
            throw Arithmetic.negativeRoot();
        }
        return Math.sqrt(value);
    }

    private static double positive(double value) {
        if (value <= 0) {
            throw new SqlState("2201E")
                    .error("cannot take logarithm of " + (value == 0 ? "zero" : "a negative number"));
        }
        return value;
    }

    private static double upTo(double size, double value) {
        if (Math.abs(value) > size) {
            throw SqlState.NUMERIC_OUT_OF_RANGE.error("input is out of range");
        }
        return value;
    }

    private static double power(double base, double exponent) {
        JavaBody.Declined.unless(Double.isFinite(exponent));
        if (base < 0 && exponent != Math.floor(exponent)) {
            throw new SqlState("2201F")
                    .error("a negative number raised to a non-integer power yields a complex result");
        } else if (base == 0 && exponent < 0) {
            throw new SqlState("2201F").error("zero raised to a negative power is undefined");
        }
        return inRange(Math.pow(base, exponent), Double.isFinite(base), base != 0);
    }

    /** Halves go away from zero, as in DuckDB's {@code round} and its casts to decimals. */
    public static double halfAway(double value) {
        return Math.abs(value - Math.rint(value)) == 0.5 ? value + Math.copySign(0.5, value) : Math.rint(value);
    }

    private static JavaBody bucket(Call call) {
        boolean isNumeric = call.arguments().getFirst().type().is(PgType.NUMERIC);
        return row -> {
            double count = row.real(3);
            double past = row.real(0) - row.real(1);
            double width = row.real(2) - row.real(1);
            Arithmetic.requireBuckets(count > 0, row.real(1) != row.real(2));
            JavaBody.Declined.unless(Double.isFinite(width));
            double below = Math.floor(
                    isNumeric ? NumericBodies.settled(count * past / width).doubleValue() : count * (past / width));
            return below < count ? Math.max(-1, (long) below) + 1 : (long) count + 1;
        };
    }
}
