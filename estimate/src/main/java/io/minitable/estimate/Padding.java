package io.minitable.estimate;

import io.minitable.estimate.Meaning.Kind;
import io.minitable.estimate.ScalarReader.Read;
import io.minitable.sql.function.Builtins;
import io.minitable.sql.function.FunctionKind;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Works out what an expression comes to in the rows that an outer join added for want of a sampled partner. The source
 * may have partners for them, so nothing may be counted in them or concluded from them.
 */
record Padding(ScalarReader reader) {
    /** The kind of a call of which some operand comes from the sampled side, and none is an estimate. */
    Kind kindOf(Call call, List<Read> operands) {
        Read first = operands.getFirst();
        boolean hasNull = operands.stream().anyMatch(Padding::isNull);
        boolean hasNothing = operands.stream().anyMatch(Padding::isNothing);
        return switch (call.name()) {
            case "=", "<>", "<", "<=", ">", ">=" -> kind(hasNull, false);
            case "in", "nullif" -> kind(isNull(first), false);
            case "*" -> kind(hasNull, hasNothing);
            case "and" -> kind(operands.stream().allMatch(Padding::isNull), hasNothing);
            case "not" -> kind(isNull(first), isTrue(first));
            case "is true" -> kind(false, isNothing(first));
            case "is false" -> kind(false, isNull(first));
            case "or", "coalesce", "greatest", "least" -> oneOf(operands);
            case "case" -> oneOf(reachableResults(operands));
            default -> kind(hasNull && call.function().isStrict(), false);
        };
    }

    /** Whether the added rows leave the aggregate's value as it is. */
    boolean isSkippedBy(Aggregate aggregate) {
        Scalar filter = aggregate.filter();
        List<Scalar> values = Builtins.kindOf(aggregate.name()).equals(Optional.of(FunctionKind.ORDERED_SET))
                ? aggregate.order().stream().map(SortKey::value).toList()
                : aggregate.arguments();
        return (filter != null && isNothing(reader.read(filter)))
                || values.stream()
                        .map(reader::read)
                        .anyMatch(aggregate.name().equals("sum") ? Padding::isNothing : Padding::isNull);
    }

    private List<Read> reachableResults(List<Read> parts) {
        List<Read> results = new ArrayList<>();
        for (int branch = 0; branch + 1 < parts.size(); branch += 2) {
            if (!isNothing(parts.get(branch))) {
                results.add(parts.get(branch + 1));
            }
            if (isTrue(parts.get(branch))) {
                return results;
            }
        }
        results.add(parts.getLast());
        return results;
    }

    private static Kind oneOf(List<Read> values) {
        return kind(values.stream().allMatch(Padding::isNull), values.stream().allMatch(Padding::isNothing));
    }

    private static Kind kind(boolean isNull, boolean isNothing) {
        return isNull ? Kind.SAMPLED_SIDE : isNothing ? Kind.PADDED_WITH_ZERO : Kind.PADDING;
    }

    private boolean isTrue(Read condition) {
        return condition.scalar() instanceof Call call
                && call.name().equals("is null")
                && call.arguments().getFirst() instanceof Scalar.Variable column
                && isNull(reader.read(column));
    }

    private static boolean isNull(Read value) {
        return value.meaning().kind() == Kind.SAMPLED_SIDE || Scalars.isNull(value.scalar());
    }

    /** Whether it is NULL, zero or false in the added rows. */
    static boolean isNothing(Read value) {
        return isNull(value)
                || value.meaning().kind() == Kind.PADDED_WITH_ZERO
                || (value.scalar() instanceof Constant constant
                        && (Boolean.FALSE.equals(constant.value())
                                || (constant.value() instanceof Number number && number.doubleValue() == 0)));
    }
}
