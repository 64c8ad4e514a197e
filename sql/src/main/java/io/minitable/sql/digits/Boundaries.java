package io.minitable.sql.digits;

import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.type.SqlType;
import java.util.List;
import java.util.function.UnaryOperator;

/** Guards for what is decided by doubles. A query that fails one runs again with more recipes, and is an error if there are none. */
final class Boundaries {
    /** Times the {@linkplain TermSizes size} of a value's terms, this is above its error. */
    private static final double OF_TERMS = 1e-14;

    private Boundaries() {}

    static Scalar errorOf(Scalar value) {
        return PlanFunction.PRODUCT.call(
                SqlType.DOUBLE, Numbers.real(OF_TERMS), PlanFunction.TERMS_SIZE.call(SqlType.DOUBLE, value));
    }

    /** How near another number must be for the value's double not to tell which is larger. */
    static Scalar marginOf(Scalar value) {
        return PlanFunction.SUM.call(
                SqlType.DOUBLE,
                errorOf(value),
                PlanFunction.PRODUCT.call(SqlType.DOUBLE, Numbers.real(ErrorBounds.RELATIVE), sizeOf(value)));
    }

    static Scalar sizeOf(Scalar value) {
        return Scalars.call("abs", Numbers.asDouble(value));
    }

    /** The decision, or a failure where the gap to a boundary is within the margin. */
    static Scalar unlessNear(Scalar gap, Scalar margin, Scalar decision) {
        return new Call(
                "case",
                List.of(Scalars.call("<", gap, margin), refusedFromZero(gap, decision), decision),
                decision.type());
    }

    /** The value, or a failure where the column has one within its margin. The engine finds those by hashing their neighbourhoods. */
    static Scalar unlessNearAny(Scalar value, Relation rows, Scalar column) {
        Scalar margin = marginOf(value);
        Scalar own = Numbers.asDouble(value);
        Scalar first = neighbourhood(PlanFunction.SUM.call(SqlType.DOUBLE, own, Scalars.call("-", margin)));
        Scalar last = neighbourhood(PlanFunction.SUM.call(SqlType.DOUBLE, own, margin));
        Scalar other = Numbers.asDouble(column);
        Scalar isNear = Scalars.call("<", PlanFunction.DISTANCE.call(SqlType.DOUBLE, own, other), margin);
        UnaryOperator<Scalar> hasNear = place -> new Scalar.Subquery(
                Scalar.SubqueryKind.EXISTS,
                List.of(),
                "",
                new Relation.Project(
                        new Relation.Filter(
                                rows, Scalars.call("and", Scalars.call("=", neighbourhood(other), place), isNear)),
                        List.of()),
                SqlType.BOOLEAN);
        Scalar isWide = Scalars.call(">", PlanFunction.DISTANCE.call(SqlType.DOUBLE, first, last), Numbers.real(1));
        Scalar mayBeNear = Scalars.call("or", Scalars.call("or", hasNear.apply(first), hasNear.apply(last)), isWide);
        return refusedFromZero(Scalars.call("case", mayBeNear, Scalars.integer(0), Scalars.integer(-1)), value);
    }

    private static Scalar neighbourhood(Scalar number) {
        return PlanFunction.NEIGHBOURHOOD.call(SqlType.DOUBLE, number);
    }

    /** The decision, or a failure where the number is not negative. */
    static Scalar refusedFromZero(Scalar number, Scalar decision) {
        return new Call(
                "case",
                List.of(
                        PlanFunction.TOO_CLOSE.call(SqlType.BOOLEAN, number),
                        new Constant(null, decision.type()),
                        decision),
                decision.type());
    }
}
