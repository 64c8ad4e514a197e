package io.minitable.sql.estimate;

import io.minitable.sql.estimate.Absence.Edge;
import io.minitable.sql.estimate.Meaning.Kind;
import io.minitable.sql.estimate.ScalarReader.Read;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.type.SqlType;
import java.util.List;
import java.util.stream.Stream;

/**
 * Has a test fail the query when it is computed, if it makes a claim for want of a sampled row. That holds wherever it stands in
 * an expression.
 *
 * <pre>
 * (errors / n = 0)::int  →  (CASE WHEN errors / n is not 0 THEN errors / n = 0 ELSE error(…) END)::int
 * </pre>
 */
record Witnesses(Scaling scaling, Lineage input, Claims claims) {
    /** The rewritten form of the test, which has these operands, with its check if it needs one. */
    Scalar require(Scalar test, List<Read> operands, Scalar rewritten) {
        if (claims == Claims.NONE) {
            return rewritten;
        }
        return lacks(test, operands)
                .map(isLacking -> truth("({0}) IS NOT TRUE", isLacking))
                .reduce((one, other) -> Scalars.and(List.of(one, other)))
                .map(isProved -> scaling.provided(isProved, rewritten))
                .orElse(rewritten);
    }

    /** Conditions under which it is a missing row that decides. */
    private Stream<Scalar> lacks(Scalar test, List<Read> operands) {
        Read first = operands.getFirst();
        if (!(test instanceof Call call)) {
            return test instanceof Cast cast && cast.type().equals(SqlType.BOOLEAN)
                    ? atEdge(first, "<>", 0)
                    : Stream.empty();
        }
        return switch (call.name()) {
            case "is null" -> claims.includes(true) && mayBeNullForWant(first) ? Stream.of(call) : Stream.empty();
            case "sign" -> atEdge(first, "<>", 0);
            case "least" ->
                operands.stream().anyMatch(operand -> numberIn(operand).anyMatch(most -> most == 1))
                        ? operands.stream()
                                .filter(operand -> operand.meaning().oneRow() != null)
                                .flatMap(count -> atEdge(count, "<>", 0))
                        : Stream.empty();
            case "in" -> operands.stream().flatMap(Witnesses::numberIn).flatMap(value -> atEdge(first, "=", value));
            case "is distinct from" -> compared(first, "<>", operands.getLast());
            case String name when Conditions.mirrored(name).isPresent() -> compared(first, name, operands.getLast());
            default -> Stream.empty();
        };
    }

    /** A group that an outer join did not find may only be unsampled. */
    private boolean mayBeNullForWant(Read value) {
        return value.meaning().whenAbsent() != null
                || (value.meaning().kind() == Kind.SAMPLED_SIDE && input.shape().isGroups());
    }

    private Stream<Scalar> compared(Read left, String operator, Read right) {
        if (left.scalar() instanceof Constant && !(right.scalar() instanceof Constant)) {
            return compared(right, Conditions.mirrored(operator).orElseThrow(), left);
        }
        boolean isEquality = operator.equals("=") || operator.equals("<>");
        if (!(right.scalar() instanceof Constant)) {
            return isEquality && claims.includes(operator.equals("=")) && ZeroTests.equatesTotals(List.of(left, right))
                    ? Stream.of(truth("{0} = {1}", left.scalar(), right.scalar()))
                    : Stream.empty();
        }
        Kind kind = left.meaning().kind();
        if (kind.isExtreme() && !isEquality && claims == Claims.BOTH && input.shape() == Shape.COMPLETE) {
            // A test of the whole table's maximum or minimum asks whether some row lies beyond the bar.
            Scalar test = new Call(operator, List.of(left.scalar(), right.scalar()), SqlType.BOOLEAN);
            return Stream.of(truth("{0} IS NOT " + operator.startsWith(kind == Kind.MAXIMUM ? ">" : "<"), test));
        }
        return numberIn(right).flatMap(bar -> atEdge(left, operator, bar));
    }

    /** That the value is at an edge, for each edge at which one more row would change the comparison. */
    private Stream<Scalar> atEdge(Read value, String operator, double bar) {
        Absence absence = value.meaning().whenAbsent();
        if (absence == null || !Numbers.isNumber(value.scalar().type())) {
            return Stream.empty();
        }
        return absence.edges().stream()
                .filter(edge -> decides(edge, operator, bar))
                .map(edge -> truth(
                        "coalesce(abs(CAST({0} AS DOUBLE) - {1}) <= {2}, " + claims.includes(false) + ")",
                        value.scalar(),
                        Numbers.real(edge.without()),
                        Numbers.real(edge.tolerance())));
    }

    private boolean decides(Edge edge, String operator, double bar) {
        double without = Math.abs(edge.without() - bar) <= edge.tolerance() ? bar : edge.without();
        boolean outcome = Thresholds.holds(without, operator, bar);
        return claims.includes(outcome) && outcome != Thresholds.holds(edge.with(), operator, bar);
    }

    private static Stream<Double> numberIn(Read operand) {
        return operand.scalar() instanceof Constant(Number number, var _)
                ? Stream.of(number.doubleValue())
                : Stream.empty();
    }

    private static Scalar truth(String template, Scalar... operands) {
        return new Scalar.Raw(template, List.of(operands), SqlType.BOOLEAN);
    }
}
