package io.minitable.estimate;

import io.minitable.sql.function.Builtin;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sampled rows behind one estimate of one aggregation. What is asked about them is answered by a condition on its columns.
 *
 * @param aggregate with its operands rewritten
 * @param count the number of each group's rows, which all the estimates of the aggregation share
 * @param isFixed whether a group's keys give all its rows the same value to aggregate, sampled or not
 * @param isInReach whether those columns can still be {@link Borrowed}
 */
record SampledRows(
        Aggregate aggregate,
        Variable estimate,
        Variable count,
        RowPath path,
        boolean isFixed,
        boolean isInReach,
        Scaling scaling) {
    /** Fewer rows tie with anything, and the answer has a notice about them. */
    private static final int MANY = 30;

    SampledRows outOfReach() {
        return new SampledRows(aggregate, estimate, count, path, isFixed, false, scaling);
    }

    /** That they do not all add the same to the estimate, or that the source's rows do not either. */
    Scalar vary() {
        if (isFixed || !isInReach) {
            return Logic.truth(isFixed);
        }
        double weight = scaling.oneRow().onSample();
        return switch (AggregateKinds.measureOf(aggregate)) {
            case ALL_ROWS, SPREAD -> Constant.TRUE;
            case SOME_ROWS -> isBelow(Reals.minus(count, Numbers.real(0.5)), weight);
            case DISTINCT_VALUES -> isBelow(count, weight * (1 - OneMoreRow.EXTRAPOLATION));
            case SHARE -> Logic.compare(estimate, "<", 1);
            case SUM, OTHER ->
                aggregate.arguments().size() > 1 || Scalars.isVolatile(aggregate)
                        ? Logic.FALSE
                        : Logic.any(areFew(), Logic.test("<", ofValues("min", null), ofValues("max", null)));
        };
    }

    private Scalar isBelow(Scalar rows, double weight) {
        return Reals.compare(estimate, "<", Reals.times(rows, Numbers.real(weight)));
    }

    Scalar areFew() {
        return isInReach ? Logic.compare(count, "<", MANY) : Logic.FALSE;
    }

    /** That at least so many have a value. */
    Scalar areAtLeast(double rows) {
        return Logic.compare(ofValues("count", SqlType.BIGINT), ">=", rows);
    }

    /** That no row of the source has a negative value. */
    Scalar areNotNegative() {
        return Logic.compare(scaling.kinds().limits().of(AggregateKinds.valueOf(aggregate), Side.LOW), ">=", 0);
    }

    private Variable ofValues(String function, @Nullable SqlType type) {
        Scalar value = AggregateKinds.valueOf(aggregate);
        return scaling.borrowed()
                .aggregate(
                        Aggregates.call(
                                function, aggregate.filter(), Objects.requireNonNullElse(type, value.type()), value),
                        count);
    }

    /** A total of {@code CASE WHEN p THEN x ELSE 0 END}, or of {@code p::int}, takes only the rows that pass {@code p}. Columns go by their names, so that two subqueries of one table can be compared. */
    private List<Scalar> conditions() {
        Stream<Scalar> own = aggregate.children().stream()
                .map(path::inline)
                .map(part -> part instanceof Cast cast ? cast.value() : part)
                .map(part -> Survey.picked(part).isPresent() ? part.children().getFirst() : part)
                .flatMap(part -> Scalars.conjuncts(part).stream());
        return Stream.concat(path.conditions().stream(), own)
                .map(condition -> Trees.replace(
                        condition,
                        part -> part instanceof Variable column ? new Variable(0, column.name(), column.type()) : part))
                .toList();
    }

    /** Whether the two were picked from opposite sides of something, as this week's and last week's are, or wins and losses. */
    boolean areApartFrom(SampledRows other) {
        List<Scalar> theirs = other.conditions();
        return conditions().stream()
                .anyMatch(own -> theirs.stream().anyMatch(their -> exclude(own, their) || exclude(their, own)));
    }

    private static boolean exclude(Scalar one, Scalar other) {
        if (one instanceof Call(Builtin operator, List<Scalar> operands, var _)
                && other instanceof Call(Builtin otherOperator, List<Scalar> others, var _)
                && operands.size() == 2
                && operands.getFirst().equals(others.getFirst())) {
            boolean hasSameBar = operands.equals(others);
            return switch (operator.name()) {
                case "=" -> otherOperator.isNamed(hasSameBar ? "<>" : "=");
                case "<", "<=" -> otherOperator.name().startsWith(">") && hasSameBar;
                default -> false;
            };
        }
        return one.equals(Logic.test("not", other));
    }
}
