package io.minitable.sql.function.jsonpath;

import io.minitable.core.MinitableException;
import io.minitable.core.Numerics;
import io.minitable.core.SqlState;
import io.minitable.core.json.Json;
import io.minitable.core.json.Json.Kind;
import io.minitable.sql.compute.LogicBodies;
import io.minitable.types.numeric.Arithmetic;
import io.minitable.types.value.PgType;
import io.minitable.types.value.TextValues;
import io.minitable.types.value.ValueOrder;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a path computes of single values: comparisons, arithmetic and methods. */
final class Items {
    /** The digits that a double keeps when it becomes a numeric. */
    private static final MathContext DOUBLE_DIGITS = new MathContext(15);

    private Items() {}

    /** A number, a truth or null. */
    static Json of(@Nullable Object value) {
        return new Json(
                value instanceof BigDecimal number ? Numerics.bounded(number).toPlainString() : String.valueOf(value));
    }

    /** Null if they cannot be compared. A JSON null only differs from values of other kinds. */
    static @Nullable Boolean compare(String operator, Json one, Json other) {
        if (one.kind() != other.kind()) {
            return (one.kind() == Kind.NULL || other.kind() == Kind.NULL) ? operator.equals("<>") : null;
        } else if (!one.isScalar()) {
            return null;
        }
        return LogicBodies.test(operator)
                .test(
                        switch (one.kind()) {
                            case NUMBER -> one.number().compareTo(other.number());
                            case STRING -> ValueOrder.compare(one.string(), other.string());
                            default -> one.text().compareTo(other.text());
                        });
    }

    static int index(List<Json> values) {
        BigInteger index =
                onlyNumber(values, "22033", "jsonpath array subscript").toBigInteger();
        if (index.bitLength() >= Integer.SIZE) {
            throw new SqlState("22033").error("jsonpath array subscript is out of integer range");
        }
        return index.intValue();
    }

    private static BigDecimal onlyNumber(List<Json> values, String code, String what) {
        if (values.size() != 1 || values.getFirst().kind() != Kind.NUMBER) {
            throw new SqlState(code).error(what + " is not a single numeric value");
        }
        return values.getFirst().number();
    }

    static Json signed(String sign, Json value) {
        BigDecimal number = onlyNumber(List.of(value), "2203B", "operand of unary jsonpath operator " + sign);
        return of(sign.equals("-") ? number.negate() : number);
    }

    static Json combined(String operator, List<Json> lefts, List<Json> rights) {
        BigDecimal left = onlyNumber(lefts, "22038", "left operand of jsonpath operator " + operator);
        BigDecimal right = onlyNumber(rights, "22038", "right operand of jsonpath operator " + operator);
        return of(
                switch (operator) {
                    case "+" -> left.add(right);
                    case "-" -> left.subtract(right);
                    case "*" -> left.multiply(right);
                    case "/" -> Arithmetic.divide(left, right);
                    default -> Arithmetic.remainder(left, right);
                });
    }

    static Json apply(String method, Json value, boolean isStrict) {
        return switch (method) {
            case "type" -> new Json(Json.quoted(value.kind().sqlName()));
            case "size" -> {
                if (isStrict && value.kind() != Kind.ARRAY) {
                    throw new SqlState("22039").error("jsonpath item method .size() can only be applied to an array");
                }
                yield of(value.kind() == Kind.ARRAY ? value.elements().size() : 1);
            }
            case "string" -> {
                if (!value.isScalar() || value.kind() == Kind.NULL) {
                    throw unfit(method);
                }
                yield value.kind() == Kind.STRING ? value : new Json(Json.quoted(value.text()));
            }
            case "number" -> of(numberIn(value, method));
            case "double" ->
                value.kind() == Kind.NUMBER
                        ? value
                        : of(numberIn(value, method).round(DOUBLE_DIGITS).stripTrailingZeros());
            default -> {
                BigDecimal number =
                        onlyNumber(List.of(value), "22036", "argument of jsonpath item method ." + method + "()");
                yield of(
                        method.equals("abs")
                                ? number.abs()
                                : number.setScale(
                                        0, method.equals("floor") ? RoundingMode.FLOOR : RoundingMode.CEILING));
            }
        };
    }

    private static BigDecimal numberIn(Json value, String method) {
        try {
            return (BigDecimal) TextValues.parse(
                    PgType.NUMERIC, value.kind() == Kind.STRING ? value.string() : value.text(), ZoneOffset.UTC);
        } catch (MinitableException _) {
            throw unfit(method);
        }
    }

    private static MinitableException unfit(String method) {
        return new SqlState("22036").error("jsonpath item method ." + method + "() cannot be applied to this value");
    }
}
