package io.minitable.sql.estimate;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import io.minitable.sql.estimate.ScalarReader.Read;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.type.SqlType;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows that an estimate was aggregated from. If one estimate has all the rows of another, the two are equal only because the
 * sample has no row that tells them apart, as with {@code count(*) FILTER (WHERE ok)} and {@code count(*)}, or {@code min} and
 * {@code max}. Others can tie by chance.
 *
 * @param value the aggregate, or an expression of several
 * @param conditions what its rows have passed, and the value that it takes from them. Columns go by their names alone, so that
 *     two subqueries of one table can be compared.
 * @param factor what the value has since been multiplied by
 * @param offset what was then added to it
 * @param isFixed whether the keys of a group give all its rows the same value to aggregate, sampled or not
 */
record Basis(Scalar value, Set<Scalar> conditions, double factor, double offset, boolean isFixed) {
    /** Sums of the same floats can differ in their last digits. */
    static final double LAST_DIGITS = 1e-12;

    /** A distinct count of values that never repeat only comes near to the count of their rows. */
    private static final double EXTRAPOLATED = 0.25;

    Basis(Scalar value, Set<Scalar> conditions) {
        this(value, conditions, 1, 0, false);
    }

    Basis fixed(boolean replacement) {
        return new Basis(value, conditions, factor, offset, replacement);
    }

    static Basis of(Aggregate aggregate, RowPath path) {
        Stream<Scalar> own = aggregate.children().stream()
                .map(path::inline)
                .flatMap(Basis::partsOf)
                .filter(part -> !(part instanceof Constant))
                .filter(part -> !(aggregate.name().equals("count")
                        && part instanceof Variable
                        && !part.type().equals(SqlType.BOOLEAN)));
        return new Basis(
                byNames(path.inline(aggregate)),
                Stream.concat(path.conditions().stream(), own)
                        .map(Basis::byNames)
                        .collect(toSet()));
    }

    private static Stream<Scalar> partsOf(Scalar value) {
        if (value instanceof Cast cast) {
            return partsOf(cast.value());
        }
        return Survey.picked(value)
                .map(picked -> Stream.concat(partsOf(value.children().getFirst()), partsOf(picked)))
                .orElseGet(() -> Scalars.conjuncts(value).stream());
    }

    private static Scalar byNames(Scalar value) {
        return Trees.replace(
                value, part -> part instanceof Variable column ? new Variable(0, column.name(), column.type()) : part);
    }

    /** Of a call, as far as it follows from its operands'. */
    static @Nullable Basis follow(Call call, List<Read> operands) {
        Basis first = operands.getFirst().meaning().basis();
        Basis last = operands.getLast().meaning().basis();
        OptionalDouble left = Thresholds.number(operands.getFirst().scalar());
        OptionalDouble right = Thresholds.number(operands.getLast().scalar());
        DoubleBinaryOperator arithmetic = Thresholds.arithmetic(call.name());
        boolean isDivision = call.name().equals("/");
        if (Set.of("coalesce", "nullif").contains(call.name())) {
            return first;
        } else if (arithmetic == null || (isDivision && call.type().isInteger())) {
            return null;
        } else if (first != null && right.isPresent()) {
            return first.mapped(value -> arithmetic.applyAsDouble(value, right.getAsDouble()));
        } else if (last != null && left.isPresent() && !isDivision) {
            return last.mapped(value -> arithmetic.applyAsDouble(left.getAsDouble(), value));
        }
        return first == null || last == null || !Set.of("+", "-").contains(call.name())
                ? null
                : new Basis(call, Sets.union(Sets.intersection(first.conditions, last.conditions), Set.of(call)));
    }

    private @Nullable Basis mapped(DoubleUnaryOperator linear) {
        double shift = linear.applyAsDouble(offset);
        double slope = linear.applyAsDouble(offset + factor) - shift;
        return slope == 0 || !Double.isFinite(slope) ? null : new Basis(value, conditions, slope, shift, isFixed);
    }

    /** Whether they are different aggregates, of which one has all the other's rows. */
    boolean isNestedWith(Basis other) {
        return isOtherThan(other) && (isWithin(other) || other.isWithin(this));
    }

    private boolean isWithin(Basis other) {
        return other.conditions.stream().allMatch(wider -> conditions.stream().anyMatch(own -> implies(own, wider)));
    }

    /** As far as numbers show it: {@code status = 200} and {@code status < 400} both imply {@code status < 600}. */
    private static boolean implies(Scalar condition, Scalar wider) {
        return condition.equals(wider)
                || (Conditions.comparison(condition).orElse(null)
                                instanceof Conditions.Comparison(Scalar operand, String operator, Number bar)
                        && Conditions.comparison(wider).orElse(null)
                                instanceof Conditions.Comparison(Scalar same, String test, Number limit)
                        && operand.equals(same)
                        && !operator.equals("<>")
                        && (operator.equals("=") || (!test.equals("<>") && operator.charAt(0) == test.charAt(0)))
                        && Thresholds.holds(bar.doubleValue(), test, limit.doubleValue()));
    }

    /** Whether it is a number of rows. */
    boolean isCount() {
        return value instanceof Aggregate total
                && Set.of("count", "sum").contains(total.name())
                && !total.distinct()
                && RowAggregates.isCount(total);
    }

    boolean isOtherThan(Basis other) {
        return !value.equals(other.value) || !conditions.equals(other.conditions);
    }

    /** Whether they are aggregates of amounts in the same rows, such as what was ordered and what was paid. */
    boolean hasRowsOf(Basis other) {
        return rows().isPresent() && rows().equals(other.rows());
    }

    private Optional<Set<Scalar>> rows() {
        if (!(value instanceof Aggregate aggregate)
                || aggregate.arguments().isEmpty()
                || RowAggregates.isCount(aggregate)) {
            return Optional.empty();
        }
        Scalar amount = partsOf(aggregate.arguments().getFirst()).toList().getLast();
        return Optional.of(Sets.difference(conditions, Set.of(amount)));
    }

    /** If one of the two has all the other's rows, the share by which they may differ while no sampled row tells them apart. */
    static OptionalDouble tieBetween(Read left, Read right) {
        Basis one = left.meaning().basis();
        Basis other = right.meaning().basis();
        if (one == null
                || other == null
                || !one.isNestedWith(other)
                || one.factor != other.factor
                || one.offset != other.offset) {
            return OptionalDouble.empty();
        }
        boolean isMixed = (isExtrapolated(left) && right.meaning().kind() == Meaning.Kind.TOTAL)
                || (isExtrapolated(right) && left.meaning().kind() == Meaning.Kind.TOTAL);
        return OptionalDouble.of(isMixed ? EXTRAPOLATED : LAST_DIGITS);
    }

    private static boolean isExtrapolated(Read count) {
        return count.meaning().kind() == Meaning.Kind.STATISTIC
                && count.meaning().oneRow() != null;
    }
}
