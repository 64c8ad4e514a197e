package io.minitable.estimate;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds the conditions of checks. Constants are folded, so a check that can never fail leaves nothing in the plan. */
final class Logic {
    static final Scalar FALSE = new Constant(false, SqlType.BOOLEAN);

    private Logic() {}

    static boolean isCall(Scalar expression, String name) {
        return expression instanceof Call call && call.name().equals(name);
    }

    /** Whether it only combines the outcomes of other tests. */
    static boolean isConnective(Scalar expression) {
        return expression instanceof Call call
                && call.type().equals(SqlType.BOOLEAN)
                && Set.of("and", "or", "not", "is true", "is false", "coalesce").contains(call.name());
    }

    /** The values among the parts of a {@code CASE}. */
    static <T> List<T> resultsOf(List<T> parts) {
        return IntStream.range(0, parts.size())
                .filter(i -> i % 2 == 1 || i == parts.size() - 1)
                .mapToObj(parts::get)
                .toList();
    }

    static Scalar all(Scalar... conditions) {
        return all(Stream.of(conditions));
    }

    static Scalar all(Stream<Scalar> conditions) {
        return joined("and", conditions, Constant.TRUE, FALSE);
    }

    static Scalar any(Scalar... conditions) {
        return any(Stream.of(conditions));
    }

    static Scalar any(Stream<Scalar> conditions) {
        return joined("or", conditions, FALSE, Constant.TRUE);
    }

    private static Scalar joined(String operator, Stream<Scalar> conditions, Scalar neutral, Scalar decisive) {
        List<Scalar> terms =
                conditions.filter(term -> !term.equals(neutral)).distinct().toList();
        if (terms.isEmpty() || terms.contains(decisive)) {
            return terms.isEmpty() ? neutral : decisive;
        }
        return terms.size() == 1 ? terms.getFirst() : test(operator, terms.toArray(Scalar[]::new));
    }

    static Scalar not(Scalar condition) {
        return condition instanceof Constant(Boolean value, var _) ? truth(!value) : test("not", condition);
    }

    /** True or false, where the condition may be NULL too. */
    static Scalar holds(Scalar condition) {
        return condition instanceof Constant ? truth(condition.equals(Constant.TRUE)) : test("is true", condition);
    }

    static Scalar truth(boolean value) {
        return value ? Constant.TRUE : FALSE;
    }

    static Scalar isNull(Scalar value) {
        return value instanceof Constant ? truth(Scalars.isNull(value)) : test("is null", value);
    }

    /** A test of operands that have one type already. */
    static Scalar test(String operator, Scalar... operands) {
        return new Call(operator, List.of(operands), SqlType.BOOLEAN);
    }

    /** A comparison of a number, or of an interval's seconds, with a constant. */
    static Scalar compare(Scalar amount, String operator, double bar) {
        Scalar number =
                amount.type().is(PgType.INTERVAL) ? Scalars.call("extract", Constant.text("epoch"), amount) : amount;
        return Scalars.isNull(number)
                ? nothing(SqlType.BOOLEAN)
                : test(operator, Numbers.asDouble(number), Numbers.real(bar));
    }

    static Scalar nothing(SqlType type) {
        return new Constant(null, type);
    }

    static Scalar choose(Scalar condition, Scalar value, Scalar otherwise) {
        if (condition instanceof Constant || value.equals(otherwise)) {
            return condition.equals(Constant.TRUE) ? value : otherwise;
        }
        return new Call("case", List.of(condition, value, otherwise), value.type());
    }

    /** The value where the condition holds, and NULL elsewhere. */
    static Scalar onlyIf(Scalar condition, Scalar value) {
        return choose(condition, value, nothing(value.type()));
    }

    static Scalar orElse(Scalar value, Scalar otherwise) {
        if (value instanceof Constant || Scalars.isNull(otherwise)) {
            return Scalars.isNull(value) ? otherwise : value;
        }
        return new Call("coalesce", List.of(value, otherwise), value.type());
    }
}
