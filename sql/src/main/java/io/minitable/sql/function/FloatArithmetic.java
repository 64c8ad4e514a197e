package io.minitable.sql.function;

import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.value.PgType;
import java.util.List;

/** Arithmetic on floats, which fails where DuckDB would give infinity for a huge result or zero for a tiny one. */
final class FloatArithmetic {
    static final String OVERFLOW = Template.error("22003", "value out of range: overflow");
    static final String UNDERFLOW = Template.error("22003", "value out of range: underflow");

    /** Counts of binary places. Each is a little inside the range of its type. */
    private static final int DOUBLE_REACH = 1000;

    private static final int REAL_REACH = 120;
    private static final int FIXED_REACH = 128;
    private static final int PRECISION = 53;
    private static final int UNKNOWN_REACH = 10_000;

    private FloatArithmetic() {}

    /** One of the four operators. Operands that come from integers, decimals and constants need no check. */
    static String sql(Invocation call) {
        String result = call.name().equals("/") ? "\"/\"({0}, {1})" : "({0} " + call.name() + " {1})";
        boolean additive = call.name().equals("+") || call.name().equals("-");
        int limit = call.type().is(PgType.FLOAT4) ? REAL_REACH : DOUBLE_REACH;
        // A term far below the last digit of the largest float cannot push it over.
        boolean safe = additive
                ? call.arguments().stream().anyMatch(term -> reach(term) < limit - PRECISION)
                : reach(call.arguments()) < limit;
        if (safe) {
            return call.fill(result);
        }
        return call.fill("CASE WHEN isinf(" + result + ") AND isfinite({0}) AND isfinite({1}) THEN " + OVERFLOW
                + (additive
                        ? ""
                        : " WHEN " + result + " = 0 AND {0} <> 0 AND {1} <> 0 AND isfinite({1}) THEN " + UNDERFLOW)
                + " ELSE " + result + " END");
    }

    /** A template for a function of one argument that is zero or infinite only where the argument is. */
    static String checked(String result) {
        return "CASE WHEN isinf(" + result + ") AND isfinite({0}) THEN " + OVERFLOW + " WHEN " + result
                + " = 0 AND {0} <> 0 THEN " + UNDERFLOW + " ELSE " + result + " END";
    }

    private static int reach(List<Scalar> operands) {
        return Math.min(operands.stream().mapToInt(FloatArithmetic::reach).sum(), UNKNOWN_REACH);
    }

    /** A bound on how many binary places from 1 the value lies, unless it is zero. */
    private static int reach(Scalar value) {
        if (value instanceof Constant(Number number, var _)) {
            return number.doubleValue() == 0 ? 0 : Math.abs(Math.getExponent(number.doubleValue())) + 1;
        } else if (value.type().isInteger() || value.type().isFixedNumeric()) {
            return FIXED_REACH;
        }
        return switch (value) {
            case Scalar.Cast cast -> reach(cast.value());
            case Scalar.Call call when call.name().matches("[-+*/]") -> reach(call.arguments()) + PRECISION;
            default -> value.type().is(PgType.FLOAT4) ? FIXED_REACH + PRECISION : UNKNOWN_REACH;
        };
    }
}
