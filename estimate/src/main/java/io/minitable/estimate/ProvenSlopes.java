package io.minitable.estimate;

import io.minitable.sql.function.Monotonicity;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.Interval;
import io.minitable.types.value.PgType;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The part of the functions' {@linkplain Builtin#monotonicity monotonicity} that holds for every value, as limits on an answer
 * need. The rest is true of ordinary values only: a month after January 30 at noon is later than one after January 31 at dawn.
 * {@code FunctionModelTest} tries each claim on the engine.
 */
public final class ProvenSlopes {
    private static final Set<String> FUNCTIONS =
            Set.of("+", "-", "*", "/", "floor", "ceil", "round", "trunc", "date_trunc", "date_bin", "extract");

    private ProvenSlopes() {}

    /** How an expression moves, in SQL's order, with its operand at this position. */
    public static Monotonicity of(Scalar expression, int position) {
        List<Scalar> operands = expression.children();
        SqlType from = operands.get(position).type();
        if (!(expression instanceof Cast || (expression instanceof Call call && FUNCTIONS.contains(call.name())))
                || !isOnALine(from)
                || !isOnALine(expression.type())
                || !IntStream.range(0, operands.size()).allMatch(i -> i == position || isOrdinary(operands.get(i)))) {
            return Monotonicity.NONE;
        }
        Monotonicity slope = Derivation.monotonicityIn(expression, position);
        // NaN is the greatest float, and so is its negative.
        return slope == Monotonicity.DECREASING && isFloat(from) ? Monotonicity.NONE : slope;
    }

    private static boolean isOnALine(SqlType type) {
        return Numbers.isNumber(type)
                || Stream.of(PgType.DATE, PgType.TIMESTAMP, PgType.TIMESTAMPTZ).anyMatch(type::is);
    }

    private static boolean isFloat(SqlType type) {
        return Numbers.isNumber(type) && !Numbers.isExact(type);
    }

    /** Months differ in length, and infinity times zero, or less infinity, is NaN. */
    private static boolean isOrdinary(Scalar operand) {
        if (operand.type().is(PgType.INTERVAL)) {
            return operand instanceof Constant(Interval span, var _) && span.months() == 0;
        }
        return !isFloat(operand.type())
                || (operand instanceof Constant(Number number, var _)
                        && Double.isFinite(number.doubleValue())
                        && number.doubleValue() != 0);
    }
}
