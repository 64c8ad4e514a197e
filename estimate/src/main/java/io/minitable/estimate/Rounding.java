package io.minitable.estimate;

import io.minitable.estimate.ScalarReader.Read;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.types.SqlType;
import java.util.List;
import java.util.OptionalDouble;

/**
 * Follows what a total loses when it is rounded. A thin group's total is rounded otherwise than the source's, and stands for groups
 * that the sample lacks, each with a loss of its own. So a sum of rounded totals is fair only if those losses are small beside it.
 */
final class Rounding {
    private Rounding() {}

    /** The most that this linear expression of totals has lost. It is infinite if that is not known. */
    static double lossOf(Scalar total, List<Read> operands) {
        double inherited = operands.stream()
                .mapToDouble(operand -> operand.meaning().rounding())
                .sum();
        if (!(total instanceof Call call)) {
            return inherited
                    + (total instanceof Cast cast && BoundArithmetic.rounds(cast)
                            ? halfStep(cast.type().scale())
                            : 0);
        }
        OptionalDouble factor = call.arguments().stream()
                .flatMapToDouble(part -> Thresholds.number(part).stream())
                .map(Math::abs)
                .findAny();
        return switch (call.name()) {
            case "*" -> inherited == 0 ? 0 : inherited * factor.orElse(Double.POSITIVE_INFINITY);
            case "/" ->
                (inherited == 0 ? 0 : inherited / factor.orElse(0))
                        + (call.type().isInteger() ? 1 : 0);
            case "round" -> inherited + ofRound(call.arguments());
            default -> inherited;
        };
    }

    private static double ofRound(List<Scalar> arguments) {
        Scalar value = arguments.getFirst();
        SqlType type = (value instanceof Cast cast && cast.value().type().isInteger() ? cast.value() : value).type();
        double digits = arguments.size() == 1
                ? 0
                : Thresholds.number(arguments.getLast()).orElse(Double.NEGATIVE_INFINITY);
        return Numbers.isExact(type) && type.scale() <= digits ? 0 : halfStep(digits);
    }

    private static double halfStep(double digits) {
        return Math.pow(10, -digits) / 2;
    }

    /** A group's total, from which a variant that doubts thin groups takes all that rounding may have changed. */
    static Scalar doubted(Scalar total, double loss, Scalar support, Scaling scaling) {
        Scalar lost = Reals.over(
                Numbers.real(Math.min(loss, 1e200)),
                Numbers.choice(Reals.compare(support, "=", 1), scaling.fraction(), Reals.ONE));
        Scalar least = Reals.times(
                Reals.call("sign", total),
                Reals.call("greatest", Reals.ZERO, Reals.minus(Reals.call("abs", total), lost)));
        return Variant.unlessThin(total, ThinGroups.isThin(support), Numbers.stored(least, total.type()));
    }
}
