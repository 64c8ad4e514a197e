package io.minitable.query.evaluate;

import io.minitable.engine.function.Recipes;
import io.minitable.sql.compute.BoxedArguments;
import io.minitable.sql.estimate.Refusal;
import io.minitable.sql.function.JavaBody;
import io.minitable.sql.function.Quotient;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.DoubleUnaryOperator;

/** Compiles arithmetic, rounding, concatenation and the formulas of estimates. The caller fits a result to its type. */
final class Functions {
    private static final int CHARACTERS_IN_A_CELL = 32;
    private static final int MAX_CHARACTERS = 10_000;

    private Functions() {}

    static Computation compile(Call call, ScalarCompiler scalars) {
        List<Scalar> arguments = call.arguments();
        SqlType type = call.type();
        if (call.name().equals("||") && (type.is(PgType.TEXT) || type.is(PgType.UNKNOWN))) {
            return scalars.strict(arguments, (one, other) -> concatenate(one, other, scalars.query()));
        }
        LeftToEngine.unless(!arguments.isEmpty()
                && (type.is(PgType.UNKNOWN) || (Numbers.isNumber(type) && !type.is(PgType.FLOAT4))));
        Scalar first = arguments.getFirst();
        return switch (call.name()) {
            case "+" -> scalars.strict(arguments, Arithmetic::add);
            case "-" ->
                arguments.size() == 1
                        ? scalars.strict(first, Arithmetic::negate)
                        : scalars.strict(arguments, (one, other) -> Arithmetic.add(one, Arithmetic.negate(other)));
            case "*" -> scalars.strict(arguments, Arithmetic::multiply);
            case "/" -> scalars.strict(arguments, (one, other) -> quotient(one, other, type));
            case "%" ->
                scalars.strict(arguments, (one, other) -> Arithmetic.exact(one).remainder(Arithmetic.exact(other)));
            case "abs" -> scalars.strict(first, Arithmetic::abs);
            case "sqrt" -> scalars.strict(first, value -> Arithmetic.finite(Math.sqrt(Arithmetic.real(value))));
            case "floor" -> cut(call, scalars, RoundingMode.FLOOR, Math::floor);
            case "ceil" -> cut(call, scalars, RoundingMode.CEILING, Math::ceil);
            case "round" ->
                cut(call, scalars, RoundingMode.HALF_UP, type.is(PgType.FLOAT8) ? Math::rint : Functions::halfAway);
            case "trunc" ->
                cut(call, scalars, RoundingMode.DOWN, real -> real < 0 ? Math.ceil(real) : Math.floor(real));
            case "pow" ->
                scalars.strict(
                        arguments,
                        (base, power) -> Arithmetic.finite(Math.pow(Arithmetic.real(base), Arithmetic.real(power))));
            case "&" -> scalars.strict(arguments, (one, other) -> Arithmetic.whole(one) & Arithmetic.whole(other));
            case ">>" -> scalars.strict(arguments, Functions::shift);
            case "isfinite" -> scalars.strict(first, value -> Double.isFinite(Arithmetic.real(value)));
            case Templates.QUOTIENT -> scalars.strict(arguments, Arithmetic::divide);

            case "sign" -> scalars.strict(first, value -> Math.signum(Arithmetic.real(value)));
            default -> throw new LeftToEngine();
        };
    }

    private static String concatenate(Object one, Object other, Evaluator query) {
        if (one instanceof String head
                && other instanceof String tail
                && head.length() + tail.length() <= MAX_CHARACTERS) {
            int cells = tail.length() / CHARACTERS_IN_A_CELL + head.length() / CHARACTERS_IN_A_CELL;
            if (cells > 0) {
                query.budget().charge(cells, 1);
            }
            return head.concat(tail);
        }
        throw new LeftToEngine();
    }

    static Computation recipe(Computation[] parts, Evaluator query) {
        return row -> {
            Object recipe = parts[0].valueIn(row);
            for (int i = 1; recipe != null && i < parts.length; i++) {
                Object part = parts[i].valueIn(row);
                recipe = part == null ? null : concatenate(recipe + String.valueOf(Recipes.SEPARATOR), part, query);
            }
            return recipe;
        };
    }

    private static Object quotient(Object one, Object other, SqlType type) {
        if (type.isInteger()) {
            return Math.divideExact(Arithmetic.whole(one), Arithmetic.whole(other));
        }
        LeftToEngine.unless(Arithmetic.isDouble(type) || Arithmetic.isReal(one, other));
        return Arithmetic.divide(one, other);
    }

    private static double halfAway(double value) {
        return Math.abs(value - Math.rint(value)) == 0.5 ? value + Math.copySign(0.5, value) : Math.rint(value);
    }

    private static Object shift(Object value, Object count) {
        long bits = Arithmetic.whole(count);
        LeftToEngine.unless(bits >= 0 && bits < Integer.SIZE);
        return Arithmetic.whole(value) >> bits;
    }

    /** A quotient of fixed numerics is cut exactly, and any other floating numeric by its first 15 digits. */
    private static Computation cut(Call call, ScalarCompiler scalars, RoundingMode mode, DoubleUnaryOperator ofDouble) {
        Scalar value = call.arguments().getFirst();
        if (!call.type().is(PgType.NUMERIC)) {
            LeftToEngine.unless(call.arguments().size() == 1);
            return scalars.strict(
                    value,
                    number -> number instanceof Double real
                            ? (Object) ofDouble.applyAsDouble(real)
                            : Arithmetic.exact(number).setScale(0, mode));
        }
        int digits = digitsOf(call);
        if (Quotient.isCutExactly(value, digits)) {
            return scalars.strict(
                    value.children(),
                    (one, other) -> Quotient.cut(Arithmetic.exact(one), Arithmetic.exact(other), digits, mode));
        } else if (value.type().isFixedNumeric()) {
            return scalars.strict(value, number -> Arithmetic.exact(number).setScale(digits, mode));
        }
        LeftToEngine.unless(digits == 0 || mode == RoundingMode.HALF_UP);
        return scalars.strict(value, number -> Conversions.settled(number).setScale(digits, mode));
    }

    private static int digitsOf(Call call) {
        if (call.arguments().size() == 1) {
            return 0;
        } else if (call.arguments().getLast() instanceof Scalar.Constant(Integer digits, var _)
                && digits >= 0
                && call.type().isFixedNumeric()) {
            return digits;
        }
        throw new LeftToEngine();
    }

    static Computation ofBody(Call call, Computation[] arguments) {
        JavaBody body = Optional.ofNullable(call.function().inJava(call)).orElseThrow(LeftToEngine::new);
        return row -> {
            var values = Arrays.asList(Computation.valuesIn(arguments, row));
            LeftToEngine.unless(!Refusal.mayBeRaisedBy(call));
            return call.function().isStrict() && values.contains(null)
                    ? null
                    : body.apply(new BoxedArguments(values, call.arguments()));
        };
    }
}
