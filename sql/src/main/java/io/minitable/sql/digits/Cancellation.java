package io.minitable.sql.digits;

import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import java.util.List;
import java.util.Optional;

/**
 * A floating numeric that {@link CheckCancelling} has checked.
 *
 * @param test a call of {@link PlanFunction#HAS_CANCELLED}
 * @param otherwise its exact value as a double, or a failure
 * @param isCut whether a value that has lost fewer digits is cut to the rest
 */
record Cancellation(Scalar test, Scalar otherwise, boolean isCut) {
    static Optional<Cancellation> at(Scalar value) {
        return Numbers.isTestOfCancelling(value)
                ? Optional.of(new Cancellation(
                        value.children().getFirst(),
                        value.children().get(1),
                        PlanFunction.RIGHT_DIGITS.is(value.children().getLast())))
                : Optional.empty();
    }

    /** The value as it was written. */
    Scalar value() {
        return test.children().getFirst();
    }

    /** Its {@linkplain TermSizes size}, which is its own where it has been worked out. */
    Scalar sizeLeft() {
        Scalar size = test.children().get(1);
        Scalar left = isCut ? PlanFunction.SIZE_ONCE_CUT.call(size.type(), value(), size) : size;
        return new Call("case", List.of(test, Scalars.call("abs", Numbers.asDouble(otherwise)), left), size.type());
    }
}
