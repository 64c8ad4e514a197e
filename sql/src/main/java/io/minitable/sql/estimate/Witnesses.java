package io.minitable.sql.estimate;

import static java.util.Objects.requireNonNull;

import io.minitable.sql.estimate.Absence.Edge;
import io.minitable.sql.estimate.Meaning.Kind;
import io.minitable.sql.estimate.ScalarReader.Read;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has a test fail the query when it is computed, if it makes a claim for want of a sampled row. That holds wherever it stands in
 * an expression.
 *
 * <pre>
 * (errors / n = 0)::int  →  (CASE WHEN errors / n is not 0 THEN errors / n = 0 ELSE error(…) END)::int
 * </pre>
 */
record Witnesses(ScalarReader reader, Claims claims) {
    /** The rewritten form of the test, which has these operands, with its check if it needs one. */
    Scalar require(Scalar test, List<Read> operands, Scalar rewritten) {
        if (claims == Claims.NONE) {
            return rewritten;
        }
        return unless(
                Stream.of(
                                lacks(test, operands),
                                turnedByOneRow(test, operands),
                                new Ties(reader, claims).turning(test, operands))
                        .flatMap(lacks -> lacks),
                rewritten);
    }

    /** A column, with a check if it is a truth that one more row would turn, as a group's {@code bool_or} is. */
    Scalar require(Read column) {
        Lean reach = column.meaning().reach();
        return reach != Lean.NONE && column.scalar().type().equals(SqlType.BOOLEAN)
                ? unless(unproved(column.scalar(), reach == Lean.RISING), column.scalar())
                : column.scalar();
    }

    private Scalar unless(Stream<Scalar> lacks, Scalar rewritten) {
        return lacks.map(isLacking -> truth("({0}) IS NOT TRUE", isLacking))
                .reduce((one, other) -> Scalars.and(List.of(one, other)))
                .map(isProved -> reader.nested().scaling().provided(isProved, rewritten))
                .orElse(rewritten);
    }

    /** Conditions under which it is a missing row that decides. */
    private Stream<Scalar> lacks(Scalar test, List<Read> operands) {
        Read first = operands.getFirst();
        if (!(test instanceof Call call)) {
            return test instanceof Cast cast && cast.type().equals(SqlType.BOOLEAN)
                    ? atEdge(first, "<>", 0)
                    : Stream.empty();
        }
        return switch (call.name()) {
            case "is null" -> claims.includes(true) && mayBeNullForWant(first) ? Stream.of(call) : Stream.empty();
            case "coalesce" ->
                mayBeNullForWant(first) && Claims.isWord(operands.getLast().scalar())
                        ? Stream.of(Scalars.call(
                                "is null",
                                new Call(call.name(), call.arguments().subList(0, operands.size() - 1), call.type())))
                        : Stream.empty();
            case "sign" -> atEdge(first, "<>", 0);
            case "least" ->
                operands.stream().anyMatch(operand -> numberIn(operand).anyMatch(most -> most == 1))
                        ? operands.stream()
                                .filter(operand -> operand.meaning().oneRow() != null)
                                .flatMap(count -> atEdge(count, "<>", 0))
                        : Stream.empty();
            case "in" ->
                operands.stream()
                        .skip(1)
                        .filter(candidate -> candidate.scalar() instanceof Constant)
                        .flatMap(candidate -> compared(first, "=", candidate));
            case "is distinct from" -> compared(first, "<>", operands.getLast());
            case String name when Conditions.mirrored(name).isPresent() -> compared(first, name, operands.getLast());
            default -> matchesExtreme(call, operands) ? Stream.of(claimed(call)) : Stream.empty();
        };
    }

    /** Whether an extreme is matched with a pattern or a list, which the next value beyond it may or may not match. */
    private static boolean matchesExtreme(Call test, List<Read> operands) {
        return test.type().equals(SqlType.BOOLEAN)
                && operands.size() > 1
                && isExtreme(operands.getFirst())
                && operands.stream()
                        .skip(1)
                        .allMatch(other -> Trees.variables(other.scalar()).isEmpty());
    }

    private static boolean isExtreme(Read value) {
        return value.meaning().reach() != Lean.NONE && !value.scalar().type().equals(SqlType.BOOLEAN);
    }

    private Scalar claimed(Scalar test) {
        return truth("({0}) IS " + claims.asTruth(), test);
    }

    /** A group that an outer join did not find may only be unsampled. */
    private boolean mayBeNullForWant(Read value) {
        return value.meaning().whenAbsent() != null
                || (value.meaning().kind() == Kind.SAMPLED_SIDE
                        && reader.input().shape().isGroups());
    }

    private Stream<Scalar> compared(Read left, String operator, Read right) {
        if (isBarFor(right, left, operator)) {
            return shortOfBar(left, operator, right);
        } else if (isBarFor(left, right, operator)
                || (left.scalar() instanceof Constant && !(right.scalar() instanceof Constant))) {
            return compared(right, Conditions.mirrored(operator).orElseThrow(), left);
        }
        boolean holdsAtTie = Thresholds.holds(0, operator, 0);
        if (!(right.scalar() instanceof Constant)) {
            return Stream.of(
                            claims.includes(holdsAtTie) ? tied(left, operator, right) : Stream.<Scalar>empty(),
                            shortOfLimit(left, operator, right),
                            shortOfLimit(right, Conditions.mirrored(operator).orElseThrow(), left),
                            shortOfEstimate(left, operator, right),
                            shortOfEstimate(right, Conditions.mirrored(operator).orElseThrow(), left))
                    .flatMap(lacks -> lacks);
        }
        Basis basis = left.meaning().basis();
        // Any other value in one more row would move an average off the bar.
        boolean isMeanAtBar = basis != null
                && basis.value() instanceof Aggregate mean
                && mean.name().equals("avg")
                && !basis.isFixed()
                && !Thresholds.isIndicator(mean.arguments().getFirst())
                && claims.includes(holdsAtTie);
        Optional<Scalar> isTied = Optional.empty();
        if (basis != null && isMeanAtBar) {
            isTied = (claims.hasBoth() && reader.input().shape() == Shape.COMPLETE) || isEquality(operator)
                    ? Optional.of(equal(left, right, 0))
                    : new Ties(reader, claims)
                            .isBeyondChance(left, Ties.aggregateIn(left, basis))
                            .filter(_ -> Numbers.isNumber(left.scalar().type()))
                            .map(isRare -> Scalars.and(List.of(equal(left, right, Basis.LAST_DIGITS), isRare)));
        }
        return Stream.concat(numberIn(right).flatMap(bar -> atEdge(left, operator, bar)), isTied.stream());
    }

    /** Whether a maximum or the like is asked about a bar. Where rows are compared with it, it is their bar instead. */
    private boolean isBarFor(Read bar, Read extreme, String operator) {
        Scaling scaling = reader.nested().scaling();
        return isExtreme(extreme)
                && !bar.meaning().kind().isEstimate()
                && (Trees.variables(bar.scalar()).isEmpty()
                        || (reader.input().shape().isGroups()
                                && !isEquality(operator)
                                && !scaling.isUniform(extreme.scalar())));
    }

    /**
     * A small table's column is a bar too. But an extreme that is the same for all its rows may be the end of a calendar, of a
     * series or of a stretch back from it. So such a time is not judged, and nor are the rows that a condition leaves out.
     */
    private Stream<Scalar> shortOfLimit(Read extreme, String operator, Read limit) {
        if (reader.input().shape() != Shape.COMPLETE
                || !isExtreme(extreme)
                || limit.meaning().kind().isEstimate()
                || isEquality(operator)) {
            return Stream.empty();
        } else if (extreme.meaning().isPerGroup()) {
            return shortOfBar(extreme, operator, limit);
        }
        SqlType type = extreme.scalar().type();
        Basis basis = extreme.meaning().basis();
        boolean isAmount = type.is(PgType.INTERVAL) || (Numbers.isNumber(type) && basis != null && basis.offset() == 0);
        return isAmount
                ? new Witnesses(reader, claims == Claims.PICKED_OR_NOT ? Claims.IF_TRUE : claims)
                        .shortOfBar(extreme, operator, limit)
                : Stream.empty();
    }

    /** An estimate is a bar too, unless the extreme is the same for all the rows or groups, and so is theirs. */
    private Stream<Scalar> shortOfEstimate(Read extreme, String operator, Read bar) {
        Scaling scaling = reader.nested().scaling();
        boolean isTheirs = scaling.isUniform(extreme.scalar())
                && !scaling.isUniform(bar.scalar())
                && !reader.input().key().isUniqueOn(List.of());
        return isExtreme(extreme)
                        && bar.meaning().kind().isEstimate()
                        && !isEquality(operator)
                        && !isTheirs
                        && !Reach.isSpanBesideCount(extreme, bar)
                ? shortOfBar(extreme, operator, bar)
                : Stream.empty();
    }

    /** Such a test asks whether some row lies beyond the bar, and only a sampled one can tell. */
    private Stream<Scalar> shortOfBar(Read extreme, String operator, Read bar) {
        boolean rises = extreme.meaning().reach() == Lean.RISING;
        String beyond = rises ? ">" : "<";
        Function<String, Scalar> test =
                asked -> new Call(asked, List.of(extreme.scalar(), bar.scalar()), SqlType.BOOLEAN);
        if (extreme.meaning().reach() == Lean.CHANCE) {
            return Stream.of(claimed(test.apply(operator)));
        } else if (!isEquality(operator)) {
            return unproved(test.apply(operator), operator.startsWith(beyond));
        }
        boolean isAtEnd = isAtEnd(extreme, bar, rises ? 1 : -1);
        boolean ifEqual = operator.equals("=");
        return Stream.concat(
                Stream.of(test.apply("=")).filter(_ -> !isAtEnd && claims.includes(ifEqual)),
                Stream.of(truth("{0} IS NOT TRUE", test.apply(beyond + "="))).filter(_ -> claims.includes(!ifEqual)));
    }

    /** Whether no row can take the extreme past the bar. Unless the query lists its values, a maximum of 1 or a minimum of 0 is a flag's. */
    private static boolean isAtEnd(Read extreme, Read bar, int direction) {
        Basis basis = extreme.meaning().basis();
        if (basis != null
                && basis.factor() == 1
                && basis.offset() == 0
                && basis.value() instanceof Aggregate aggregate
                && aggregate.arguments().getFirst() instanceof Call choice
                && choice.name().equals("case")
                && ZeroTests.resultsOf(choice.arguments()).stream().allMatch(Constant.class::isInstance)) {
            return bar.scalar() instanceof Constant end
                    && ZeroTests.resultsOf(choice.arguments()).stream()
                            .allMatch(result -> isWithin(((Constant) result).value(), end.value(), direction));
        }
        return numberIn(bar).anyMatch(end -> end == (direction > 0 ? 1 : 0));
    }

    private static boolean isWithin(@Nullable Object value, @Nullable Object end, int direction) {
        return switch (value) {
            case null -> true;
            case Number number
            when end instanceof Number bar -> direction * (number.doubleValue() - bar.doubleValue()) <= 0;
            case String text
            when end instanceof String bar ->
                direction
                                * Arrays.compare(
                                        text.codePoints().toArray(),
                                        bar.codePoints().toArray())
                        <= 0;
            default -> false;
        };
    }

    /** That a test is claimed to have another outcome than the one that a sampled row can prove. */
    private Stream<Scalar> unproved(Scalar test, boolean provable) {
        return claims.includes(!provable)
                ? Stream.of(truth(claims.includes(false) ? "({0}) IS NOT " + provable : "{0}", test))
                : Stream.empty();
    }

    private static boolean isEquality(String operator) {
        return operator.equals("=") || operator.equals("<>");
    }

    /** That two estimates are equal, if that says that some kind of row is missing. */
    private static Stream<Scalar> tied(Read left, String operator, Read right) {
        OptionalDouble tolerance = Basis.tieBetween(left, right);
        return tolerance.isPresent() || (isEquality(operator) && ZeroTests.equatesTotals(List.of(left, right)))
                ? Stream.of(equal(left, right, tolerance.orElse(0)))
                : Stream.empty();
    }

    private static Scalar equal(Read left, Read right, double tolerance) {
        return Numbers.isNumber(left.scalar().type())
                ? truth(
                        "abs(CAST({0} AS DOUBLE) - CAST({1} AS DOUBLE)) <= {2} * abs(CAST({1} AS DOUBLE))",
                        left.scalar(), right.scalar(), Numbers.real(tolerance))
                : truth("{0} = {1}", left.scalar(), right.scalar());
    }

    /**
     * Where no edge is known of a test's own operands, as for the text or the logarithm of a total, it is computed again with one
     * row in that total.
     */
    private Stream<Scalar> turnedByOneRow(Scalar test, List<Read> operands) {
        if (!test.type().equals(SqlType.BOOLEAN)
                || !Trees.isMovable(test)
                || operands.stream()
                        .anyMatch(operand -> operand.scalar().type().equals(SqlType.BOOLEAN) || hasEdges(operand))) {
            return Stream.empty();
        }
        List<Read> estimates = Trees.variables(test).stream()
                .map(reader::read)
                .filter(column -> column.meaning().kind().isEstimate())
                .toList();
        if (estimates.size() != 1 || !hasEdges(estimates.getFirst())) {
            return Stream.empty();
        }
        Scalar total = estimates.getFirst().scalar();

        return requireNonNull(estimates.getFirst().meaning().whenAbsent()).edges().stream()
                .map(edge -> {
                    double step = edge.with() - edge.without();
                    double next = Numbers.isExact(total.type()) ? edge.without() + Math.signum(step) : edge.with();
                    Scalar withRow = Numbers.stored(Numbers.real(next), total.type());
                    return truth(
                            "CASE WHEN CAST(coalesce({0}, 0) AS DOUBLE) = {1} THEN ({2}) IS " + claims.asTruth()
                                    + " AND ({2}) <> ({3}) END",
                            total,
                            Numbers.real(edge.without()),
                            test,
                            Domains.orNull(Trees.replace(test, part -> part.equals(total) ? withRow : part)));
                });
    }

    private static boolean hasEdges(Read value) {
        Absence absence = value.meaning().whenAbsent();
        return absence != null
                && !absence.edges().isEmpty()
                && Numbers.isNumber(value.scalar().type());
    }

    /** That the value is at an edge, for each edge at which one more row would change the comparison. */
    private Stream<Scalar> atEdge(Read value, String operator, double bar) {
        Absence absence = value.meaning().whenAbsent();
        if (absence == null || !Numbers.isNumber(value.scalar().type())) {
            return Stream.empty();
        }
        return absence.edges().stream()
                .filter(edge -> decides(edge, operator, bar))
                .map(edge -> truth(
                        "coalesce(abs(CAST({0} AS DOUBLE) - {1}) <= {2}, " + claims.includes(false) + ")",
                        value.scalar(),
                        Numbers.real(edge.without()),
                        Numbers.real(edge.tolerance())));
    }

    private boolean decides(Edge edge, String operator, double bar) {
        double without = Math.abs(edge.without() - bar) <= edge.tolerance() ? bar : edge.without();
        boolean outcome = Thresholds.holds(without, operator, bar);
        return claims.includes(outcome) && outcome != Thresholds.holds(edge.with(), operator, bar);
    }

    private static Stream<Double> numberIn(Read operand) {
        return operand.scalar() instanceof Constant(Number number, var _)
                ? Stream.of(number.doubleValue())
                : Stream.empty();
    }

    static Scalar truth(String template, Scalar... operands) {
        return new Scalar.Raw(template, List.of(operands), SqlType.BOOLEAN);
    }
}
