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
 * test is sound, since a sampled row exists.  So is one that only guards a division. These plain forms are refused whatever the
 * sample has, and {@link Witnesses} judge all others by its rows.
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

    /** A number among estimates fills a gap, as {@code coalesce} would. A text, a truth or a code makes a claim. */
    private boolean labelsAbsence(List<Scalar> parts) {
        return (!Numbers.isNumber(parts.getLast().type())
                        || resultsOf(parts).stream().allMatch(Constant.class::isInstance))
                && IntStream.range(0, parts.size() / 2).anyMatch(branch -> claimsAbsence(parts.get(2 * branch), true));
    }

    /** The values among the parts of a {@code CASE}. */
    static <T> List<T> resultsOf(List<T> parts) {
        return IntStream.range(0, parts.size())
                .filter(i -> i % 2 == 1 || i == parts.size() - 1)
                .mapToObj(parts::get)
                .toList();
    }

    private boolean equality(Call call, boolean outcome) {
        if (outcome == call.name().equals("=")
                && equatesTotals(call.arguments().stream().map(reader::read).toList())) {
            throw Refusal.EQUALITY.error();
        }
        return comparesWithZero(call, outcome);
    }

    /** {@code count(*) FILTER (WHERE ok) = count(*)} says that no other row exists. */
    static boolean equatesTotals(List<ScalarReader.Read> operands) {
        return operands.stream().anyMatch(operand -> operand.meaning().kind() == Meaning.Kind.TOTAL)
                && operands.stream()
                        .noneMatch(operand -> operand.scalar() instanceof Constant || isStatisticOfGroups(operand));
    }

    /** Such as the largest of their totals, which picks a group by its rank. */
    private static boolean isStatisticOfGroups(ScalarReader.Read value) {
        Meaning meaning = value.meaning();
        return !(value.scalar() instanceof Call)
                && meaning.kind() == Meaning.Kind.STATISTIC
                && meaning.oneRow() == null;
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
