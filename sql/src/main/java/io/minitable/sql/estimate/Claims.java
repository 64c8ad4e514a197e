package io.minitable.sql.estimate;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The outcomes of a test that reach the analyst as statements about the source. */
enum Claims {
    /** The test only guards a division or fills a gap, or is judged in another way. */
    NONE,
    /** It picks rows or groups. Those that it leaves out may be missing from any sample. */
    IF_TRUE,
    IF_FALSE,
    /** It picks among rows of which none can be missing by chance, so it says something of those that it leaves out too. */
    PICKED_OR_NOT,
    /** It is shown, or something that is made of it. */
    BOTH;

    private static Claims of(boolean ifTrue, boolean ifFalse) {
        return ifTrue ? (ifFalse ? BOTH : IF_TRUE) : (ifFalse ? IF_FALSE : NONE);
    }

    /** A bare column claims no more than it did where it was made, and nor does a truth with a default. */
    static Claims ofShown(Scalar value) {
        boolean isDefaulted = value instanceof Call call
                && call.name().equals("coalesce")
                && call.type().equals(SqlType.BOOLEAN)
                && call.arguments().stream()
                        .allMatch(part -> part instanceof Scalar.Variable || part instanceof Scalar.Constant);
        return value instanceof Scalar.Variable || isDefaulted ? NONE : BOTH;
    }

    boolean includes(boolean outcome) {
        return hasBoth() || this == (outcome ? IF_TRUE : IF_FALSE);
    }

    boolean hasBoth() {
        return this == BOTH || this == PICKED_OR_NOT;
    }

    /** What follows {@code IS} in a test of whether an outcome is one of these. */
    String asTruth() {
        return hasBoth() ? "NOT NULL" : String.valueOf(includes(true));
    }

    /** Those of an operand, given that these are the expression's. */
    Claims ofOperand(Scalar expression, int position, ScalarReader reader) {
        if (this == NONE || expression instanceof Scalar.Raw) {
            return NONE;
        } else if (expression instanceof Aggregate aggregate) {
            Scalar operand = aggregate.children().get(position);
            return operand.equals(aggregate.filter()) ? IF_TRUE : ofShown(operand);
        } else if (expression instanceof Scalar.Window) {
            return ofShown(expression.children().get(position));
        }
        return switch (expression instanceof Call call ? call.name() : "") {
            case "and", "or", "is true" -> this;
            case "not", "is false" -> of(includes(false), includes(true));
            case "case" -> ofBranch(expression.children(), position, reader);
            default -> BOTH;
        };
    }

    private Claims ofBranch(List<Scalar> parts, int position, ScalarReader reader) {
        if (position % 2 == 1 || position == parts.size() - 1) {
            return parts.get(position).type().equals(SqlType.BOOLEAN) ? this : BOTH;
        }
        List<Scalar> estimates = ZeroTests.resultsOf(parts).stream()
                .filter(result -> reader.read(result).meaning().kind().isEstimate())
                .toList();
        boolean divides = estimates.stream()
                .anyMatch(result -> Scalars.contains(
                        result,
                        part -> part instanceof Call call
                                && call.name().equals("/")
                                && reader.read(call.arguments().getLast())
                                        .meaning()
                                        .kind()
                                        .isEstimate()));
        Predicate<Scalar> hasReach = part -> reader.read(part).meaning().reach() != Lean.NONE;
        if (isClamp(parts, hasReach) || shiftsTime(parts, position, reader)) {
            return NONE;
        }
        // A number that a test of an extreme puts in another estimate's place says that no row lies beyond the bar.
        boolean isVerdict = !divides
                && parts.get(position) instanceof Call test
                && Conditions.mirrored(test.name()).isPresent()
                && test.arguments().stream().anyMatch(hasReach)
                && estimates.stream().noneMatch(hasReach);
        Predicate<Scalar> fillsGap = result -> !estimates.isEmpty()
                && (Scalars.isNull(result)
                        || (result instanceof Scalar.Constant(String _, var _) && !isWord(result))
                        || (isAmount(result.type()) && !isVerdict && (divides || !estimates.contains(result))));
        return of(!fillsGap.test(parts.get(position + 1)), !fillsGap.test(parts.getLast()));
    }

    /** Whether the parts of a {@code CASE} spell out the {@code least} or {@code greatest} of an extreme and another value. */
    private static boolean isClamp(List<Scalar> parts, Predicate<Scalar> hasReach) {
        return parts.size() == 3
                && parts.getFirst() instanceof Call test
                && Set.of("<", "<=", ">", ">=").contains(test.name())
                && test.arguments().stream().anyMatch(hasReach)
                && uncast(test.arguments()).equals(uncast(ZeroTests.resultsOf(parts)));
    }

    /** Whether a test of a field of a first or last time only chooses among times that are made of it, such as the working day before it. */
    private static boolean shiftsTime(List<Scalar> parts, int position, ScalarReader reader) {
        Scalar test = parts.get(position);
        var tested = Trees.variables(test);
        return Trees.isMovable(test)
                && tested.size() == 1
                && !Scalars.contains(
                        test,
                        part -> part.type().equals(SqlType.BOOLEAN)
                                && part.children().stream().anyMatch(Reach::isTime))
                && ZeroTests.resultsOf(parts).stream()
                        .allMatch(result -> Reach.isTime(result)
                                && Trees.variables(result).equals(tested)
                                && reader.read(result).meaning().isOfTimes());
    }

    private static Set<Scalar> uncast(List<Scalar> values) {
        return values.stream()
                .map(value -> value instanceof Scalar.Cast cast ? cast.value() : value)
                .collect(Collectors.toSet());
    }

    private static boolean isAmount(SqlType type) {
        return Numbers.isNumber(type) || type.is(PgType.INTERVAL);
    }

    /** Whether it is a text that says something. One such as {@code '-'}, {@code '0%'} or {@code 'n/a'} only fills a gap. */
    static boolean isWord(Scalar value) {
        return value instanceof Scalar.Constant(String text, var _)
                && !text.matches("(?i)n/?a|[\\p{Pd}?.\\s]*|0([.,]0*)?\\s*%?");
    }
}
