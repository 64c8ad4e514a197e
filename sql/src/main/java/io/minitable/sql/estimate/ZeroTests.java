package io.minitable.sql.estimate;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import java.util.List;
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
                        .anyMatch(operand -> reader.read(operand).meaning().kind() == Meaning.Kind.TOTAL)) {
            throw Refusal.EQUALITY.error();
        }
        return comparesWithZero(call, outcome);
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
