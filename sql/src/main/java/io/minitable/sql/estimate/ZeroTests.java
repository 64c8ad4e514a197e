package io.minitable.sql.estimate;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds conditions that hold because an estimated count is zero, which are anti-joins by another name. The opposite
 * test is sound, since a sampled row exists.  So is one that only guards a division.
 */
record ZeroTests(ScalarReader reader) {
    /** Whether finding no sampled row is what gives the condition this outcome. */
    boolean claimsAbsence(Scalar condition, boolean outcome) {
        if (!(condition instanceof Call call)) {
            return false;
        }
        List<Scalar> operands = call.arguments();
        return switch (call.name()) {
            case "not" -> claimsAbsence(operands.getFirst(), !outcome);
            case "and", "or" -> operands.stream().anyMatch(operand -> claimsAbsence(operand, outcome));
            case "case" ->
                !Scalars.contains(
                                call,
                                part -> part instanceof Call inner
                                        && inner.name().equals("/"))
                        && labelsAbsence(operands);
            case "is null" -> outcome && countIn(operands.getFirst()) != null;
            case "=", "<>" -> equality(call, outcome);
            case "in" ->
                operands.stream()
                        .anyMatch(candidate -> candidate instanceof Constant constant
                                && constant.value() instanceof Number limit
                                && singlesOutZero(operands.getFirst(), "=", limit, outcome));
            default -> comparesWithZero(call, outcome);
        };
    }

    /**
     * A column that shows whether some row exists, as a truth or as a choice between constants, must have found the row.
     *
     * @param rewritten the same column with its operands rewritten
     */
    Scalar witnessed(Scalar column, Scalar rewritten) {
        if (column instanceof Cast cast && rewritten instanceof Cast other) {
            return new Cast(witnessed(cast.value(), other.value()), other.type());
        }
        if (column instanceof Call call && call.name().equals("case") && rewritten instanceof Call other) {
            List<Scalar> parts = new ArrayList<>(other.arguments());
            if (parts.size() == 3 && parts.subList(1, 3).stream().allMatch(Constant.class::isInstance)) {
                if (claimsAbsence(call.arguments().getFirst(), true)) {
                    throw Refusal.ZERO_COUNT.error();
                }
                parts.set(0, witnessed(call.arguments().getFirst(), parts.getFirst()));
            }
            return new Call(other.name(), parts, other.type());
        }
        Scaling scaling = reader.nested().scaling();
        if (column instanceof Call call && comparesWithZero(call, false)) {
            return scaling.witnessed(rewritten, true);
        }
        // A test of the whole table's maximum or minimum asks whether some row lies beyond the bar.
        return Conditions.comparison(column)
                .filter(test -> reader.input().shape() == Shape.COMPLETE
                        && !Set.of("=", "<>").contains(test.operator()))
                .flatMap(test -> Optional.of(
                                reader.read(test.operand()).meaning().kind())
                        .filter(Meaning.Kind::isExtreme)
                        .map(kind -> scaling.witnessed(
                                rewritten, test.operator().startsWith(kind == Meaning.Kind.MAXIMUM ? ">" : "<"))))
                .orElse(rewritten);
    }

    /** A branch whose result is a number or NULL fills a gap, as {@code coalesce} would. A text or a truth makes a claim. */
    private boolean labelsAbsence(List<Scalar> parts) {
        return !Numbers.isNumber(parts.getLast().type())
                && IntStream.range(0, parts.size() / 2).anyMatch(branch -> claimsAbsence(parts.get(2 * branch), true));
    }

    /** {@code count(*) FILTER (WHERE ok) = count(*)} says that no other row exists. */
    private boolean equality(Call call, boolean outcome) {
        if (outcome == call.name().equals("=")
                && call.arguments().stream().noneMatch(Constant.class::isInstance)
                && call.arguments().stream()
                        .anyMatch(operand -> reader.read(operand).meaning().kind() == Meaning.Kind.TOTAL)
                && call.arguments().stream().noneMatch(this::isStatisticOfGroups)) {
            throw Refusal.EQUALITY.error();
        }
        return comparesWithZero(call, outcome);
    }

    /** Such as the largest of their totals, which picks a group by its rank. */
    private boolean isStatisticOfGroups(Scalar value) {
        Meaning meaning = reader.read(value).meaning();
        return !(value instanceof Call) && meaning.kind() == Meaning.Kind.STATISTIC && meaning.oneRow() == null;
    }

    private boolean comparesWithZero(Call call, boolean outcome) {
        return Conditions.comparison(call)
                .filter(comparison -> comparison.constant() instanceof Number limit
                        && singlesOutZero(comparison.operand(), comparison.operator(), limit, outcome))
                .isPresent();
    }

    /** A sum is zero or NULL without sampled rows too, so for that purpose it is a count whose rows weigh next to nothing. */
    private Meaning.@Nullable OneRow countIn(Scalar value) {
        Meaning meaning = reader.read(value).meaning();
        return meaning.oneRow() == null && meaning.kind() == Meaning.Kind.TOTAL
                ? new Meaning.OneRow(Double.MIN_VALUE, Double.MIN_VALUE, 0)
                : meaning.oneRow();
    }

    private boolean singlesOutZero(Scalar value, String operator, Number limit, boolean outcome) {
        Meaning.OneRow count = countIn(value);
        return count != null && Thresholds.singlesOutZero(count, operator, limit.doubleValue(), outcome);
    }
}
