package io.minitable.estimate;

import io.minitable.estimate.ValueKind.Estimate;
import io.minitable.estimate.ValueKind.Exact;
import io.minitable.sql.function.Monotonicity;
import io.minitable.sql.function.Role;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.types.Coercions;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * An expression, written out down to the values whose kinds are known. For {@code worst - 499}, where a subquery has named {@code
 * max(status)} so, the formula is {@code max - 499} and its one input is a bound.
 *
 * @param inputs the parts of the formula that are not simply exact. Some may be columns that a projection has dropped since.
 */
record Derivation(Scalar formula, Map<Scalar, ValueKind> inputs) {
    static Derivation of(Scalar value, ValueKind kind) {
        return new Derivation(value, kind.equals(ValueKind.EXACT) ? Map.of() : Map.of(value, kind));
    }

    Derivation with(Scalar part) {
        return new Derivation(part, inputs);
    }

    /** The inputs that the formula uses, from left to right. */
    List<Scalar> used() {
        return inputs.containsKey(formula)
                ? List.of(formula)
                : formula.children().stream()
                        .flatMap(part -> with(part).used().stream())
                        .distinct()
                        .toList();
    }

    boolean uses(Predicate<ValueKind> kind) {
        return used().stream().map(inputs::get).anyMatch(kind);
    }

    /**
     * The most doubtful kind among the inputs, of which only the class is meaningful. A test inside the formula has been settled
     * where it stands, and is exact. An estimate stays one only through arithmetic and monotonic functions.
     */
    ValueKind kind() {
        ValueKind input = inputs.get(formula);
        if (input != null || inputs.isEmpty()) {
            return Objects.requireNonNullElse(input, ValueKind.EXACT);
        } else if (formula.type().equals(SqlType.BOOLEAN) && !Logic.isCall(formula, "coalesce")) {
            return ValueKind.EXACT;
        }
        List<ValueKind> operands =
                formula.children().stream().map(operand -> with(operand).kind()).toList();
        boolean isLost = IntStream.range(0, operands.size())
                .anyMatch(i -> operands.get(i) instanceof Estimate && !keepsEstimate(i));
        return isLost ? ValueKind.UNKNOWN : ValueKind.mostDoubtful(operands.stream());
    }

    /** Whether the function itself makes nonsense of an operand's sampling error, as {@code %} does. */
    boolean losesEstimate() {
        List<Scalar> operands = formula.children();
        return IntStream.range(0, operands.size())
                .anyMatch(i -> with(operands.get(i)).uses(Estimate.class::isInstance)
                        && !(with(operands.get(i)).kind() instanceof Exact)
                        && !keepsEstimate(i));
    }

    private boolean keepsEstimate(int position) {
        return Logic.isCall(formula, "case")
                || (formula instanceof Call call && call.function().role() == Role.ARITHMETIC)
                || monotonicityIn(formula, position) != Monotonicity.NONE;
    }

    /** How an expression moves with its operand at this position. */
    static Monotonicity monotonicityIn(Scalar expression, int position) {
        SqlType to = expression.type();
        // A time of day starts again at midnight.
        return switch (expression) {
            case Call call when !to.is(PgType.TIME) -> call.function().monotonicity(call.arguments(), position);
            case Cast(Scalar value, var _) when keepsOrder(value.type(), to) -> Monotonicity.INCREASING;
            default -> Monotonicity.NONE;
        };
    }

    private static boolean keepsOrder(SqlType from, SqlType to) {
        Set<PgType> moments = Set.of(PgType.DATE, PgType.TIMESTAMP, PgType.TIMESTAMPTZ);
        return ((Numbers.isNumber(from) || from.equals(SqlType.BOOLEAN)) && Numbers.isNumber(to))
                || (moments.contains(from.kind()) && moments.contains(to.kind()))
                || (Coercions.isString(from.kind()) && to.is(PgType.TEXT));
    }
}
