package io.minitable.estimate;

import io.minitable.sql.compute.LogicBodies;
import io.minitable.sql.function.Builtin;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.ValueOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.DoubleBinaryOperator;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Follows a count through arithmetic with constants, and refuses a comparison that one row passes on the sample and
 * fails on the source, or the other way round. {@code HAVING count(*) > 1} would otherwise report every sampled row as a
 * duplicate.
 */
final class Thresholds {
    private static final Set<String> COMPARISONS = Set.of("=", "<>", "<", "<=", ">", ">=");

    /** A bar. It refuses the query if one source row and one sampled row, which follow, compare differently with it by the operator. */
    private static final Builtin CHECKED_BAR = Builtin.ofFinalStep(
            "refuse query at a low bar",
            true,
            call -> call.fill("CASE WHEN ({1} %1$s {0}) <> ({2} %1$s {0}) THEN %2$s ELSE {0} END"
                    .formatted(call.text(3), Refusal.THRESHOLD.raisedInSql())),
            _ -> row -> {
                IntPredicate passes = LogicBodies.test(row.text(3));
                if (passes.test(ValueOrder.compareReals(row.real(1), row.real(0)))
                        != passes.test(ValueOrder.compareReals(row.real(2), row.real(0)))) {
                    throw Refusal.THRESHOLD.error();
                }
                return row.value(0);
            });

    private Thresholds() {}

    /** What the call comes to for a group of one row, if that is known. */
    static Meaning.@Nullable OneRow follow(Call call, List<ScalarReader.Read> operands) {
        Meaning.OneRow first = operands.getFirst().meaning().oneRow();
        Meaning.OneRow last = operands.getLast().meaning().oneRow();
        if (Set.of("coalesce", "round", "abs", "nullif").contains(call.name())) {
            return first;
        }
        if (call.name().equals("in") && first != null) {
            operands.forEach(candidate -> number(candidate.scalar()).ifPresent(value -> check(first, "=", value)));
        }
        Conditions.comparison(call).ifPresent(comparison -> {
            Meaning.OneRow count = first == null ? last : first;
            if (count != null && comparison.constant() instanceof Number limit) {
                check(count, comparison.operator(), limit.doubleValue());
            }
        });
        DoubleBinaryOperator arithmetic = arithmetic(call.name());
        if (arithmetic == null) {
            return null;
        }
        OptionalDouble left = number(operands.getFirst().scalar());
        OptionalDouble right = number(operands.getLast().scalar());
        if (first != null && right.isPresent()) {
            return first.map(count -> arithmetic.applyAsDouble(count, right.getAsDouble()));
        }
        return last != null && left.isPresent()
                ? last.map(count -> arithmetic.applyAsDouble(left.getAsDouble(), count))
                : null;
    }

    /** Has a comparison of a count with an exact value that is not a constant checked when the query runs. */
    static Scalar guarded(Scalar scalar, List<ScalarReader.Read> operands) {
        if (!(scalar instanceof Call call && COMPARISONS.contains(call.name()))) {
            return scalar;
        }
        int countSide = operands.getFirst().meaning().oneRow() == null ? 1 : 0;
        Meaning.OneRow count = operands.get(countSide).meaning().oneRow();
        ScalarReader.Read limit = operands.get(1 - countSide);
        if (count == null
                || count.onSource() == count.onSample()
                || limit.scalar() instanceof Constant
                || limit.meaning().kind().isEstimate()) {
            return scalar;
        }
        String operator =
                countSide == 0 ? call.name() : Conditions.mirrored(call.name()).orElse(call.name());
        List<Scalar> arguments = new ArrayList<>(call.arguments());
        arguments.set(
                1 - countSide,
                new Call(
                        CHECKED_BAR,
                        List.of(
                                limit.scalar(),
                                Numbers.real(count.onSource()),
                                Numbers.real(count.onSample()),
                                Constant.text(operator)),
                        limit.scalar().type()));
        return new Call(call.name(), arguments, call.type());
    }

    /** Whether a sum of this is a count by another name, as with {@code CASE WHEN … THEN 1 ELSE 0 END}. */
    static boolean isIndicator(Scalar value) {
        return switch (value) {
            case Cast cast -> cast.value().type().equals(SqlType.BOOLEAN) || isIndicator(cast.value());
            case Call call
            when call.name().equals("case") ->
                IntStream.range(0, call.arguments().size())
                        .filter(i -> i % 2 == 1 || i == call.arguments().size() - 1)
                        .allMatch(i -> isIndicator(call.arguments().get(i)));
            case Constant constant ->
                constant.value() == null || number(constant).stream().anyMatch(number -> number == 0 || number == 1);
            default -> false;
        };
    }

    /** A scaled count skips most numbers, so it cannot be found equal to one. Tests for zero are judged elsewhere. */
    private static void check(Meaning.OneRow count, String operator, double limit) {
        if (splitsOneRow(count, operator, limit)) {
            throw Refusal.THRESHOLD.error();
        }
        if (operator.equals("=") && limit != count.whenAbsent()) {
            throw Refusal.EQUALITY.error();
        }
    }

    static boolean splitsOneRow(Meaning.OneRow count, String operator, double limit) {
        return holds(count.onSource(), operator, limit) != holds(count.onSample(), operator, limit);
    }

    static boolean holds(double value, String operator, double limit) {
        return switch (operator) {
            case "=" -> value == limit;
            case "<>" -> value != limit;
            case "<" -> value < limit;
            case "<=" -> value <= limit;
            case ">" -> value > limit;
            default -> value >= limit;
        };
    }

    static @Nullable DoubleBinaryOperator arithmetic(String operator) {
        return switch (operator) {
            case "+" -> Double::sum;
            case "-" -> (left, right) -> left - right;
            case "*" -> (left, right) -> left * right;
            case "/" -> (left, right) -> left / right;
            default -> null;
        };
    }

    static OptionalDouble number(Scalar scalar) {
        return scalar instanceof Constant constant && constant.value() instanceof Number number
                ? OptionalDouble.of(number.doubleValue())
                : OptionalDouble.empty();
    }
}
