package io.minitable.gateway.statement;

import io.minitable.core.SqlState;
import io.minitable.sql.function.Folding;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import io.minitable.sql.value.ValueOrder;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.DoubleBinaryOperator;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The operators of two operands that the {@link Interpreter} knows, with PostgreSQL's answers and errors. */
final class Operators {
    private static final Set<PgType> TEXTS = Set.of(PgType.TEXT, PgType.VARCHAR);
    private static final Set<PgType> FLOATS = Set.of(PgType.FLOAT4, PgType.FLOAT8);
    private static final Set<PgType> ORDERED = Set.of(PgType.DATE, PgType.TIMESTAMP, PgType.TIMESTAMPTZ, PgType.BOOL);
    private static final Map<String, IntPredicate> COMPARISONS = Map.of(
            "=", order -> order == 0,
            "<>", order -> order != 0,
            "<", order -> order < 0,
            "<=", order -> order <= 0,
            ">", order -> order > 0,
            ">=", order -> order >= 0);
    private static final Map<String, BinaryOperator<BigDecimal>> EXACT =
            Map.of("+", BigDecimal::add, "-", BigDecimal::subtract, "*", BigDecimal::multiply);
    private static final Map<String, DoubleBinaryOperator> FLOATING =
            Map.of("+", Double::sum, "-", (left, right) -> left - right, "*", (left, right) -> left * right);

    private Operators() {}

    static boolean isText(SqlType type) {
        return TEXTS.contains(type.kind());
    }

    static boolean isNumber(SqlType type) {
        return isExact(type) || FLOATS.contains(type.kind());
    }

    private static boolean isExact(SqlType type) {
        return type.isInteger() || type.isFixedNumeric();
    }

    /** The operator for operands that are not null, or null if it is not known here. */
    static @Nullable BinaryOperator<Object> find(Scalar.Call call) {
        String name = call.name();
        if (call.arguments().size() != 2) {
            return null;
        }
        if (!areComparable(
                call.arguments().getFirst().type(), call.arguments().getLast().type())) {
            return null;
        }
        Comparator<Object> order = ValueOrder::compare;
        IntPredicate comparison = COMPARISONS.get(name);
        if (comparison != null) {
            return (left, right) -> comparison.test(order.compare(left, right));
        }
        return switch (name) {
            case "greatest" -> BinaryOperator.maxBy(order);
            case "least" -> BinaryOperator.minBy(order);
            case "||" -> isText(call.arguments().getFirst().type()) ? (left, right) -> (String) left + right : null;
            default -> isNumber(call.arguments().getFirst().type()) ? arithmetic(name, call.type()) : null;
        };
    }

    private static @Nullable BinaryOperator<Object> arithmetic(String name, SqlType type) {
        BinaryOperator<BigDecimal> exact = EXACT.get(name);
        DoubleBinaryOperator floating = FLOATING.get(name);
        if (exact == null || floating == null || !isNumber(type)) {
            return null;
        }
        if (isExact(type)) {
            return (left, right) ->
                    fitted(exact.apply(ValueOrder.exact((Number) left), ValueOrder.exact((Number) right)), type);
        }
        return (left, right) -> {
            double one = ((Number) left).doubleValue();
            double other = ((Number) right).doubleValue();
            double result = floating.applyAsDouble(one, other);
            boolean overflow = Double.isInfinite(result) && Double.isFinite(one) && Double.isFinite(other);
            if (overflow || (name.equals("*") && result == 0 && one != 0 && other != 0)) {
                throw SqlState.NUMERIC_OUT_OF_RANGE.error(
                        "value out of range: " + (overflow ? "overflow" : "underflow"));
            }
            return Folding.number(result, type);
        };
    }

    /** The number in the type. An exact one gains no trailing zeros: in PostgreSQL each numeric has its own scale. */
    static Object fitted(Number number, SqlType type) {
        Object fitted = Folding.number(number, type);
        return fitted instanceof BigDecimal decimal
                        && !(number instanceof Double || number instanceof Float)
                        && ValueOrder.exact(number).scale() < decimal.scale()
                ? ValueOrder.exact(number)
                : fitted;
    }

    private static boolean areComparable(SqlType left, SqlType right) {
        return (isExact(left) && isExact(right))
                || (FLOATS.contains(left.kind()) && FLOATS.contains(right.kind()))
                || (isText(left) && isText(right))
                || (left.equals(right) && ORDERED.contains(left.kind()));
    }
}
