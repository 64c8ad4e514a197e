package io.minitable.vector.scan;

import io.minitable.sql.function.Comparisons;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Says that a number is in a set, and so is not NULL. For floats the set has their {@link Domain#order order}. */
record Restriction(Scalar operand, ValueSet values) {
    /** What it means that a comparison or {@code IN} with constants has this value; null for any other scalar. */
    static @Nullable Restriction of(Scalar scalar, boolean truth) {
        if (!(scalar instanceof Call call) || !(call.name().equals("in") || Comparisons.isComparison(call.name()))) {
            return null;
        }
        List<Scalar> operands = constantsLast(call);
        if (operands == null || !areComparable(operands)) {
            return null;
        }
        Scalar operand = operands.getFirst();
        List<Long> numbers = new ArrayList<>();
        for (Scalar candidate : operands.subList(1, operands.size())) {
            if (!Scalars.isNull(candidate)) {
                Long number =
                        Domain.numberOf((Constant) candidate, operand.type().scale());
                if (number == null) {
                    return null;
                }
                numbers.add(Domain.of(operand) == Domain.FLOAT ? Domain.order(number) : number);
            }
        }
        ValueSet values = call.name().equals("in") || numbers.isEmpty()
                ? ValueSet.of(numbers.stream().mapToLong(Long::longValue))
                : ValueSet.comparing(
                        operand.equals(call.arguments().getFirst()) ? call.name() : mirrored(call.name()),
                        numbers.getFirst());
        boolean hasNull = numbers.size() < operands.size() - 1;
        while (operand instanceof Cast cast && NumberCompiler.changesNothing(cast)) {
            operand = cast.value();
        }
        return new Restriction(operand, truth ? values : hasNull ? ValueSet.NONE : values.complement());
    }

    /** The operands, if all but the first are constants or a comparison's two can be swapped to be so. */
    static @Nullable List<Scalar> constantsLast(Call call) {
        List<Scalar> operands = call.arguments();
        if (operands.stream().skip(1).allMatch(Constant.class::isInstance)) {
            return operands;
        }
        return !call.name().equals("in") && operands.getFirst() instanceof Constant ? operands.reversed() : null;
    }

    private static String mirrored(String operator) {
        return switch (operator) {
            case "<" -> ">";
            case "<=" -> ">=";
            case ">" -> "<";
            case ">=" -> "<=";
            default -> operator;
        };
    }

    /** Floating numerics are not: they are compared with a tolerance. */
    static boolean areComparable(List<Scalar> operands) {
        SqlType first = operands.getFirst().type();
        return Domain.of(first).isNumber()
                && operands.stream()
                        .map(Scalar::type)
                        .allMatch(type -> !type.isFloatingNumeric()
                                && Domain.of(type) == Domain.of(first)
                                && type.is(PgType.DATE) == first.is(PgType.DATE));
    }
}
