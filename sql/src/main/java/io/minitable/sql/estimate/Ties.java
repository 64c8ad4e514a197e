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
                        .flatMap(other -> tie(estimates.get(i), other).stream())
                        .map(isTied -> turned(test, estimates.get(i), isTied)));
    }

    /**
     * That the two are equal, where chance hardly explains it. It does for the counts of different rows in one of many groups.
     */
    private Optional<Scalar> tie(Read left, Read right) {
        Basis one = requireNonNull(left.meaning().basis());
        Basis other = requireNonNull(right.meaning().basis());
        boolean isOfWholeTable = reader.input().shape() == Shape.COMPLETE
                && Stream.of(left, right).map(Read::meaning).noneMatch(Meaning::isPerGroup);
        boolean isNested = one.isNestedWith(other);
        if (!isNested && !(one.isOtherThan(other) && (isOfWholeTable || one.hasRowsOf(other)))) {
            return Optional.empty();
        }
        return Optional.of(Witnesses.truth(
                "abs({0} - {1}) <= {2} * abs({1})" + (isNested ? "" : " AND {1} <> 0"),
                aggregateIn(left, one),
                aggregateIn(right, other),
                Numbers.real(Basis.LAST_DIGITS)));
    }

    private static Scalar aggregateIn(Read estimate, Basis basis) {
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
