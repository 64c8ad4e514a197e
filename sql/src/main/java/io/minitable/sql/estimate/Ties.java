package io.minitable.sql.estimate;

import static java.util.Objects.requireNonNull;

import io.minitable.sql.estimate.ScalarReader.Read;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.type.SqlType;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds tests that rest on a tie of two estimates, whatever they compute from them. The test is run again with a little more and a
 * little less in one of the two. If that turns it, so would one unsampled row.
 */
record Ties(ScalarReader reader, Claims claims) {
    /** Bounds the size of the checks of one test, which has one for each pair. */
    private static final int MOST_ESTIMATES = 8;

    /** Fewer rows tie with anything, and have a notice of their own. */
    static final int FEWEST_ROWS = 30;

    /** A total that varies by this much hardly ever comes to one given number. */
    private static final int WIDE = 1_000;

    /** Conditions under which a tie decides the test. */
    Stream<Scalar> turning(Scalar test, List<Read> operands) {
        if (!test.type().equals(SqlType.BOOLEAN)
                || Scalars.isVolatile(test)
                || operands.stream().anyMatch(operand -> operand.scalar().type().equals(SqlType.BOOLEAN))
                || Basis.tieBetween(operands.getFirst(), operands.getLast()).isPresent()) {
            return Stream.empty();
        }
        List<Read> estimates = (Trees.isMovable(test)
                        ? Trees.variables(test).stream().map(reader::read)
                        : operands.stream())
                .filter(estimate -> estimate.meaning().basis() != null
                        && Numbers.isNumber(estimate.scalar().type()))
                .limit(MOST_ESTIMATES)
                .toList();
        return IntStream.range(0, estimates.size())
                .boxed()
                .flatMap(i -> estimates.stream()
                        .limit(i)
                        .flatMap(other -> Stream.of(
                                tie(estimates.get(i), other).map(isTied -> turned(test, estimates.get(i), isTied)),
                                turnedAtMean(test, estimates.get(i), other),
                                turnedAtMean(test, other, estimates.get(i))))
                        .flatMap(Optional::stream));
    }

    /** A sum beside the count of its rows is their average, which the test may hold against any bar. */
    private Optional<Scalar> turnedAtMean(Scalar test, Read sum, Read count) {
        Basis amounts = requireNonNull(sum.meaning().basis());
        Basis rows = requireNonNull(count.meaning().basis());
        if (sum.meaning().kind() != Meaning.Kind.TOTAL
                || amounts.isCount()
                || (amounts.isFixed() && rows.isFixed())
                || !rows.isCount()
                || !amounts.isNestedWith(rows)) {
            return Optional.empty();
        }
        Optional<Scalar> isInDoubt = isOfWholeTable(sum, count)
                ? Optional.of(Scalar.Constant.TRUE)
                : isBeyondChance(
                        sum,
                        AddedAggregates.real(
                                "{0} / nullif({1}, 0)", aggregateIn(sum, amounts), aggregateIn(count, rows)));
        return isInDoubt.map(condition -> turned(test, sum, condition));
    }

    /**
     * That a group's rows are all alike, or would hardly have just this average by chance. For that their total is taken to vary by
     * the average times the root of their number, so ratings of 1 to 5 do tie by chance.
     */
    Optional<Scalar> isBeyondChance(Read amount, Scalar mean) {
        return support()
                .map(rows -> Witnesses.truth(
                        "{0} >= " + FEWEST_ROWS + " AND (abs({1}) * sqrt(CAST({0} AS DOUBLE)) >= " + WIDE + " OR {2})",
                        rows,
                        mean,
                        AlikeRows.behind(amount.scalar())));
    }

    private Optional<Scalar> support() {
        return Optional.<Scalar>ofNullable(reader.input().support())
                .filter(_ -> reader.input().shape().isGroups());
    }

    private boolean isOfWholeTable(Read left, Read right) {
        return reader.input().shape() == Shape.COMPLETE
                && Stream.of(left, right).map(Read::meaning).noneMatch(Meaning::isPerGroup);
    }

    /**
     * That the two are equal, where chance hardly explains it. It does for the counts of different rows in one of many groups, but
     * not for counts that each have all the rows of a well-filled one.
     */
    private Optional<Scalar> tie(Read left, Read right) {
        Basis one = requireNonNull(left.meaning().basis());
        Basis other = requireNonNull(right.meaning().basis());
        boolean isNested = one.isNestedWith(other);
        Scalar areEqual = Witnesses.truth(
                "abs({0} - {1}) <= {2} * abs({1})" + (isNested ? "" : " AND {1} <> 0"),
                aggregateIn(left, one),
                aggregateIn(right, other),
                Numbers.real(Basis.LAST_DIGITS));
        if (isNested || (one.isOtherThan(other) && (isOfWholeTable(left, right) || one.hasRowsOf(other)))) {
            return Optional.of(areEqual);
        }
        return support()
                .filter(_ -> one.isOtherThan(other) && one.isCount() && other.isCount())
                .map(rows -> Witnesses.truth(
                        "({0}) AND {1} >= " + FEWEST_ROWS + " AND abs({2} / {3} - {1}) < 0.5",
                        areEqual,
                        rows,
                        aggregateIn(left, one),
                        Numbers.real(reader.nested().scaling().oneRow().onSample())));
    }

    static Scalar aggregateIn(Read estimate, Basis basis) {
        return AddedAggregates.real(
                "({0} - {1}) / {2}", estimate.scalar(), Numbers.real(basis.offset()), Numbers.real(basis.factor()));
    }

    private Scalar turned(Scalar test, Read estimate, Scalar isTied) {
        return Witnesses.truth(
                "CASE WHEN {0} THEN ({1}) IS " + claims.asTruth() + " AND (({1}) <> ({2}) OR ({1}) <> ({3})) END",
                isTied,
                test,
                moved(test, estimate, "+"),
                moved(test, estimate, "-"));
    }

    /** The test, with one row more or less in a count, or next to nothing in any other estimate. */
    private static Scalar moved(Scalar test, Read estimate, String sign) {
        Scalar value = estimate.scalar();
        SqlType type = value.type();
        Meaning.OneRow count = estimate.meaning().oneRow();
        double least = count != null
                ? Math.abs(count.onSource() - count.whenAbsent())
                : Numbers.isExact(type) ? Math.pow(10, -type.scale()) : 0;
        Scalar next = Numbers.stored(
                AddedAggregates.real("{0} " + sign + " greatest({1}, abs({0}) * 1e-9)", value, Numbers.real(least)),
                type);
        return Domains.orNull(Trees.replace(test, part -> part.equals(value) ? next : part));
    }
}
