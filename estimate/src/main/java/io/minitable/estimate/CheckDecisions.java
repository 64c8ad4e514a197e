package io.minitable.estimate;

import com.google.common.collect.Sets;
import io.minitable.estimate.ValueKind.Bound;
import io.minitable.estimate.ValueKind.Estimate;
import io.minitable.estimate.ValueKind.Exact;
import io.minitable.estimate.ValueKind.Unknown;
import io.minitable.sql.function.Role;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.SubqueryKind;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.types.SqlType;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The rule for tests of values that depend on the sample: an outcome may shape the answer only if it is the same at both {@link
 * Ends} of the test. Otherwise the query fails as {@link Unsettled}, wherever in an expression the test stands.
 *
 * <pre>
 * max &lt; 500   →   CASE WHEN max &lt; 500 and (the column's limit) &lt; 500 agree THEN max &lt; 500 ELSE error(…) END
 * </pre>
 *
 * <p>Where many rows are picked or counted by one test, as by {@code ts > max(ts) - interval '7 days'}, a few always lie between the
 * ends. There a <em>census</em> counts them, and the test stands if they are fewer than the sampling error of those that are certain.
 */
record CheckDecisions(ScalarReader reader) {
    /** The share of the certain rows that may be in doubt beside them, however small their sampling error is. */
    private static final double DOUBTFUL_SHARE = 0.05;

    /** The rewritten form of an expression, with a check of each decision that it makes itself. */
    Scalar checked(Scalar written, Scalar rewritten, Claims claims) {
        if (claims == Claims.NONE || scaling().rate().isWhole()) {
            return rewritten;
        }
        Scalar checked = rewritten;
        for (Scalar test : testsIn(written)) {
            checked = isCounted(test)
                    ? Logic.onlyIf(census(test, reader.input().relation(), claims), checked)
                    : scaling()
                            .provided(
                                    isSettled(test, test.equals(written) ? claims : Claims.BOTH),
                                    checked,
                                    Refusal.UNSETTLED_TEST);
        }
        return checked;
    }

    /** The same for a part of a {@code WHERE}, {@code HAVING} or {@code ON}. What a census judges is left to {@link #censusOf}. */
    Scalar checkedCondition(Scalar written, Scalar rewritten) {
        if (isCounted(written)) {
            return rewritten;
        }
        // A check of only what passes stands beside the condition, which the planner can then still read.
        Claims claims = claimsOfCondition(written);
        return claims == Claims.IF_TRUE
                ? Logic.all(rewritten, checked(written, Constant.TRUE, claims))
                : checked(written, rewritten, claims);
    }

    /** Where no row or group can be missing by chance, one that a condition leaves out is a claim too. */
    Claims claimsOfCondition(Scalar condition) {
        boolean mayLack = !scaling().isUniform(condition)
                && (reader.input().shape() != Shape.COMPLETE
                        || reader.read(condition).meaning().isPerGroup());
        return mayLack && !equatesEstimates(condition) ? Claims.IF_TRUE : Claims.BOTH;
    }

    /** Noise makes equal estimates unequal, so it is no chance that such a test leaves a group out. */
    private boolean equatesEstimates(Scalar test) {
        if (Logic.isCall(test, "and") || Logic.isCall(test, "or")) {
            return test.children().stream().anyMatch(this::equatesEstimates);
        }
        return (Logic.isCall(test, "=") || Logic.isCall(test, "in"))
                && reader.derive(test).uses(Estimate.class::isInstance);
    }

    /** A further condition for the rows that these pick together, if they need one. It is true, or it fails the query. */
    List<Scalar> censusOf(List<Scalar> conditions, Supplier<Relation> rows) {
        if (scaling().rate().isWhole()
                || conditions.stream()
                        .noneMatch(test ->
                                isCounted(test) && doubtOf(test, Claims.BOTH).isPresent())) {
            return List.of();
        }
        Scalar together = Scalars.and(conditions.stream()
                .filter(test ->
                        Trees.isMovable(test) || !reader.derive(test).used().isEmpty())
                .toList());
        return List.of(census(together, rows.get(), Claims.IF_TRUE));
    }

    /** The same for rows that are grouped by these, as in a histogram between two extremes. */
    List<Scalar> censusOfKeys(List<Scalar> keys, Relation rows) {
        List<Scalar> doubtful = keys.stream()
                .filter(key -> !scaling().rate().isWhole()
                        && isRowsBar(key)
                        && reader.derive(key).uses(kind -> kind instanceof Bound bound && !bound.isQuantile()))
                .toList();
        return censusOf(mustBeKnown(doubtful), () -> rows);
    }

    /** A test is a decision, and so are the functions that hide one. Only arithmetic and formatting are none. */
    private List<Scalar> testsIn(Scalar expression) {
        if (expression instanceof Aggregate
                || expression instanceof Window
                || reader.derive(expression).used().isEmpty()) {
            return List.of();
        } else if (expression.type().equals(SqlType.BOOLEAN)) {
            return List.of(expression);
        }
        if (!(expression instanceof Call call)) {
            return List.of();
        }
        Scalar first = call.arguments().getFirst();
        Scalar last = call.arguments().getLast();
        return switch (call.name()) {
            case "case" -> List.of();
            case "sign" -> List.of(Logic.compare(first, ">", 0), Logic.compare(first, "<", 0));
            case "coalesce" ->
                Claims.isWord(last)
                        ? List.of(Logic.all(call.arguments().stream()
                                .limit(call.arguments().size() - 1L)
                                .map(Logic::isNull)))
                        : List.of();
            case "nullif" ->
                Growth.isNothing(last) || (last instanceof Constant(String _, var _) && !Claims.isWord(last))
                        ? List.of()
                        : List.of(Logic.test(">", first, last), Logic.test("<", first, last));
            case "least" ->
                call.arguments().stream().anyMatch(CheckDecisions::isOne)
                        ? call.arguments().stream()
                                .filter(part -> reader.read(part).meaning().oneRow() != null)
                                .map(count -> Logic.compare(count, ">", 0))
                                .toList()
                        : List.of();
            case "[]", "substr", "substring", "split_part", "left", "right" ->
                mustBeKnown(call.arguments().subList(1, call.arguments().size()));
            // The parts of a confidence bound decide nothing.
            case String _ when Scalars.isOfRewrite(call) -> List.of();
            default -> call.function().role() == Role.UNLISTED ? mustBeKnown(call.arguments()) : List.of();
        };
    }

    private static boolean isOne(Scalar value) {
        return Thresholds.number(value).equals(OptionalDouble.of(1));
    }

    /** A value is certain to be at least itself only where its ends meet. */
    private List<Scalar> mustBeKnown(List<Scalar> operands) {
        List<Scalar> doubtful = operands.stream()
                .filter(operand -> !(reader.derive(operand).kind() instanceof Exact))
                .toList();
        if (doubtful.stream().anyMatch(operand -> reader.derive(operand).kind() instanceof Unknown)) {
            throw Refusal.UNSETTLED_TEST.error();
        }
        return doubtful.stream()
                .map(operand -> Logic.test(">=", operand, operand))
                .toList();
    }

    boolean isCounted(Scalar test) {
        return !scaling().isUniform(test) && (reader.isCounting() || isRowsBar(test));
    }

    /** Whether sampled rows are told apart by their own exact values. */
    private boolean isRowsBar(Scalar written) {
        Derivation test = reader.derive(written);
        return reader.input().shape().isRows()
                && Trees.variables(test.formula()).stream()
                        .anyMatch(column ->
                                !test.inputs().containsKey(column) && !scaling().isUniform(column));
    }

    /** That the test has an outcome which is claimed and not certain. It is empty if that cannot happen. */
    private Optional<Scalar> doubtOf(Scalar written, Claims claims) {
        Derivation test = reader.derive(written);
        Scalar formula = test.formula();
        boolean isVolatile = Scalars.isVolatile(formula);
        Function<Side, Scalar> end = side -> new Ends(test, isVolatile || isRowsBar(written)).ofTest(formula, side);
        Scalar low = claims.includes(true) ? end.apply(Side.LOW) : formula;
        Scalar high = claims.includes(false) ? end.apply(Side.HIGH) : formula;
        if (low.equals(formula) && high.equals(formula)) {
            return Optional.empty();
        } else if (isVolatile) {
            throw Refusal.UNSETTLED_TEST.error();
        }
        Scalar doubt = Logic.choose(
                formula,
                low.equals(formula) ? Logic.FALSE : Logic.not(Logic.holds(low)),
                high.equals(formula) ? Logic.FALSE : Logic.holds(high));
        return Optional.of(inCheck(doubt, written));
    }

    private Scalar inCheck(Scalar formula, Scalar written) {
        Set<Variable> visible = Sets.union(
                Trees.variables(written), Set.copyOf(reader.input().relation().columns()));
        return scaling().borrowed().except(visible, Domains.orNull(formula));
    }

    private Scalar isSettled(Scalar test, Claims claims) {
        return doubtOf(test, claims).map(Logic::not).orElse(Constant.TRUE);
    }

    /** A subquery that is true, or fails the query. The measure is the rows of the outcome that is claimed, or of the rarer one. */
    private Scalar census(Scalar test, Relation rows, Claims claims) {
        Optional<Scalar> doubt = doubtOf(test, Claims.BOTH);
        if (doubt.isEmpty()) {
            return Constant.TRUE;
        }
        if (reader.input().shape().isRows()) {
            scaling().note(Caveat.AT_EXTREME);
        }
        var counts = new Aggregates(scaling().variables());
        Scalar passes = Logic.holds(inCheck(reader.derive(test).formula(), test));
        Function<Scalar, Scalar> certain =
                outcome -> counts.add(Aggregates.countRows(Logic.all(outcome, Logic.not(doubt.get()))));
        Scalar measure = claims.includes(true) && claims.includes(false)
                ? Reals.call("least", certain.apply(passes), certain.apply(Logic.not(passes)))
                : certain.apply(claims.includes(true) ? passes : Logic.not(passes));
        Scalar doubtful = counts.add(Aggregates.countRows(doubt.get()));
        Scalar areFew = Scalars.call(
                "or",
                Reals.compare(Reals.squared(doubtful), "<", measure),
                Reals.compare(doubtful, "<=", Reals.times(measure, Numbers.real(DOUBTFUL_SHARE))));
        Binding verdict =
                scaling().variables().bind("settled", scaling().provided(areFew, Constant.TRUE, Refusal.AT_EXTREME));
        return new Subquery(
                SubqueryKind.SCALAR,
                List.of(),
                "",
                Variant.WHOLE.apply(counts.over(rows, List.of(), List.of(), List.of(verdict))),
                SqlType.BOOLEAN);
    }

    private Scaling scaling() {
        return reader.nested().scaling();
    }
}
