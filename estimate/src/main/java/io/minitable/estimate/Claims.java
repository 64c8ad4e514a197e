package io.minitable.estimate;

import static java.util.stream.Collectors.toSet;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.types.SqlType;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** The outcomes of a test that reach the analyst as statements about the source. */
enum Claims {
    /** The expression is only being looked at, or the test only guards a division or fills a gap. */
    NONE,
    /** It picks groups. Those that it leaves out may be missing from any sample. */
    IF_TRUE,
    IF_FALSE,
    /** It is shown, something is made of it, or it picks among rows of which none can be missing by chance. */
    BOTH,
    /** The same, for the terms of a sum, where a zero is as good as a row that is left out. */
    ADDED_UP;

    /** A bare column claims no more than it did where it was made, and nor does a truth with a default. */
    static Claims ofShown(Scalar value) {
        boolean isDefaulted = Logic.isCall(value, "coalesce")
                && value.type().equals(SqlType.BOOLEAN)
                && value.children().stream().allMatch(part -> part instanceof Variable || part instanceof Constant);
        return value instanceof Variable || isDefaulted ? NONE : BOTH;
    }

    boolean includes(boolean outcome) {
        return this == BOTH || this == ADDED_UP || this == (outcome ? IF_TRUE : IF_FALSE);
    }

    /** Those of an operand, given that these are the expression's. */
    Claims ofOperand(Scalar expression, int position, ScalarReader reader) {
        if (this == NONE) {
            return NONE;
        }
        List<Scalar> parts = expression.children();
        return switch (expression) {
            case Aggregate aggregate
            when parts.get(position).equals(aggregate.filter()) ->
                new CheckDecisions(reader).claimsOfCondition(parts.get(position));
            case Aggregate _, Window _ ->
                Logic.isCall(parts.get(position), "case")
                                && Aggregates.functionOf(expression).name().equals("sum")
                        ? ADDED_UP
                        : ofShown(parts.get(position));
            case Call _
            when this == ADDED_UP
                    && position == 0
                    && parts.size() == 3
                    && Growth.isNothing(parts.get(1)) != Growth.isNothing(parts.getLast())
                    && new CheckDecisions(reader).isCounted(parts.getFirst()) ->
                Growth.isNothing(parts.getLast()) ? IF_TRUE : IF_FALSE;
            case Call call
            when call.name().equals("case") && position % 2 == 0 && position < parts.size() - 1 ->
                ofCondition(parts, position, reader);
            default -> BOTH;
        };
    }

    /**
     * A {@code CASE} decides nothing where it spells out {@code least} or {@code greatest}, or puts a filler in the place of an
     * estimate that is missing or cannot be divided by.
     */
    private static Claims ofCondition(List<Scalar> parts, int position, ScalarReader reader) {
        Scalar test = parts.get(position);
        Derivation tested = reader.derive(test);
        List<Scalar> results = Logic.resultsOf(parts);
        List<Scalar> figures = results.stream()
                .filter(result -> !tested.used().isEmpty()
                        && reader.read(result).meaning().kind().isEstimate())
                .toList();
        if (figures.isEmpty()) {
            return BOTH;
        } else if (test instanceof Call call
                && Set.of("<", "<=", ">", ">=").contains(call.name())
                && uncast(call.arguments()).equals(uncast(results))) {
            return NONE;
        }
        boolean guardsDivision = figures.stream()
                .map(reader::derive)
                .anyMatch(figure -> Scalars.contains(
                        figure.formula(),
                        part -> Logic.isCall(part, "/")
                                && !Collections.disjoint(
                                        figure.with(part.children().getLast()).used(), tested.used())));
        // Only the outcome that finds nothing may have a filler, unless any test keeps a division from failing.
        Optional<Boolean> ofNothing = outcomeOfNothing(test)
                .filter(_ ->
                        guardsDivision || !tested.uses(ValueKind::isBoundOrUnknown) || Logic.isCall(test, "is null"));
        Predicate<Boolean> isFilled = outcome -> {
            Scalar result = outcome ? parts.get(position + 1) : parts.getLast();
            return !figures.contains(result)
                    && !isWord(result)
                    && !result.type().equals(SqlType.BOOLEAN);
        };
        if (ofNothing.filter(isFilled).isPresent()) {
            boolean isOtherFigure = ofNothing.get()
                    ? position + 3 < parts.size() || figures.contains(parts.getLast())
                    : figures.contains(parts.get(position + 1));
            return isOtherFigure ? NONE : BOTH;
        }
        return !guardsDivision ? BOTH : isFilled.test(true) ? IF_FALSE : isFilled.test(false) ? IF_TRUE : BOTH;
    }

    /** The outcome of a test for zero or NULL where it finds that. It is empty for any other test. */
    private static Optional<Boolean> outcomeOfNothing(Scalar test) {
        List<Scalar> operands = test.children();
        return switch (test instanceof Call call ? call.name() : "") {
            case "is null" -> Optional.of(true);
            case "=", "<=", "<>", ">" ->
                Optional.of(Logic.isCall(test, "=") || Logic.isCall(test, "<="))
                        .filter(_ -> Growth.isNothing(operands.getLast()));
            case "not" -> outcomeOfNothing(operands.getFirst()).map(outcome -> !outcome);
            case "and", "or" ->
                outcomeOfNothing(operands.getFirst())
                        .filter(outcome -> operands.stream()
                                .allMatch(other -> outcomeOfNothing(other).equals(Optional.of(outcome))));
            default -> Optional.empty();
        };
    }

    private static Set<Scalar> uncast(List<Scalar> values) {
        return values.stream()
                .map(value -> value instanceof Cast cast ? cast.value() : value)
                .collect(toSet());
    }

    /** Whether it is a text that says something. One such as {@code '-'}, {@code '0%'} or {@code 'n/a'} only fills a gap. */
    static boolean isWord(Scalar value) {
        return value instanceof Constant(String text, var _)
                && !text.matches("(?i)n/?a|[\\p{Pd}?.\\s]*|0([.,]0*)?\\s*%?");
    }
}
