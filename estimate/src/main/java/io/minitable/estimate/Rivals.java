package io.minitable.estimate;

import io.minitable.estimate.Meaning.Kind;
import io.minitable.estimate.Probe.Test;
import io.minitable.estimate.ScalarReader.Read;
import io.minitable.sql.function.Monotonicity;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Doubts a bar on groups' estimates. Noise spreads them, so among near equals it is luck that lifts some over it. The spread of the
 * groups near the bar, less their noise, tells how many.
 *
 * <p>Listed groups take their {@link Noise} from sums where those tell it. Under a test of stability, which reads halves of the sample anyway,
 * a total's own value tells its noise, and that of any other figure is measured between the halves.
 */
record Rivals(Lineage input, Scaling scaling) {
    /** How many of its standard errors from the bar a group is still a rival. */
    private static final double REACH = 5;

    /** Fewer groups that pass a bar by luck spoil no listing. */
    private static final int CROWD = 4;

    /** A group within so many standard errors of a bar may lie on its other side in the source. */
    private static final double CLEAR_LEAD = 2;

    /**
     * The groups, with a test for an aggregate of those that a bar picks: that the bounds of their number are within twofold. Those above
     * the bar are tested in any case, since a {@code CASE} may use them too.
     */
    Relation testedAtBar(Relation groups, Read size, Scalar bar, boolean isFloor) {
        Relation tested = probed(groups, size, Reals.minus(size.scalar(), bar), false, List.of());
        return isFloor ? tested : probed(tested, size, Reals.minus(bar, size.scalar()), false, List.of());
    }

    /** The groups, with a test for a listing of those whose average, difference or the like passes a bar: that most would pass without their noise. */
    Relation testedPassing(Relation groups, Read size, Scalar bar, boolean isFloor, List<Scalar> given) {
        Scalar lead = isFloor ? Reals.minus(size.scalar(), bar) : Reals.minus(bar, size.scalar());
        boolean isSize = size.meaning().kind() == Kind.TOTAL && !new Noise(groups, scaling).isCompound(size.scalar());
        return isSize ? groups : probed(groups, size, Domains.orNull(lead), true, given);
    }

    /** Only the groups that meet the given conditions count. */
    private Relation probed(Relation groups, Read size, Scalar value, boolean isListed, List<Scalar> given) {
        Variable support = input.support();
        Meaning meaning = size.meaning();
        if (support == null
                || !input.shape().isGroups()
                || scaling.rate().isWhole()
                || !Numbers.isNumber(size.scalar().type())) {
            return groups;
        } else if (groups instanceof Sort sort) {
            return new Sort(probed(sort.input(), size, value, isListed, given), sort.keys());
        }

        List<Scalar> count = List.of(
                given.isEmpty()
                        ? Scalars.integer(1)
                        : Numbers.indicator(Scalars.call("is true", Domains.orNull(Scalars.and(given)))));
        // Thin groups are left to the other tests.
        UnaryOperator<Scalar> unlessThin =
                variance -> Numbers.onlyIf(Scalars.call("not", ThinGroups.isThin(support)), Reals.of(variance));
        var noise = new Noise(groups, scaling);
        Optional<Noise.Measured> bySums = isListed && !noise.isModelled(value) ? noise.of(value) : Optional.empty();
        if (bySums.isPresent()) {
            List<Scalar> columns = List.of(value, unlessThin.apply(bySums.get().variance()));
            Probe probe = Probe.of(Test.PASSERS_STAND_OUT, bySums.get().rows(), List.of(value), count, columns);
            return Carried.dropped(probe.attached(), groups);
        } else if (meaning.kind() == Kind.TOTAL) {
            return Probe.of(
                            Test.TOTALS_STAND_OUT_IF_TESTED,
                            groups,
                            List.of(value),
                            count,
                            List.of(value, varianceOf(size, support)))
                    .attached();
        } else if (meaning.kind() != Kind.STATISTIC
                || meaning.monotonicity() != Monotonicity.NONE
                || meaning.oneRow() != null) {
            return groups;
        }
        Labelled labelled = Labelled.of(groups, input, scaling);
        Scalar unsampled = unlessThin.apply(Reals.minus(Reals.ONE, scaling.fraction()));
        Test test = isListed ? Test.PASSERS_STAND_OUT_IN_HALVES : Test.STATISTICS_STAND_OUT_IF_TESTED;
        return Carried.dropped(
                Probe.of(test, labelled.rows(), labelled.labels(), count, List.of(value, unsampled))
                        .attached(),
                groups);
    }

    /** A sum varies at least as much as if its rows were all alike. */
    private Scalar varianceOf(Read size, Scalar support) {
        Scalar total = size.scalar();
        Meaning.OneRow oneRow = size.meaning().oneRow();
        Scalar ofRow = oneRow == null ? Reals.over(total, support) : Numbers.real(oneRow.onSample());
        return Reals.times(Reals.call("abs", Reals.times(total, ofRow)), Reals.minus(Reals.ONE, scaling.fraction()));
    }

    /** Judges what is asked, given the halves if the noise is to be measured between them. */
    static boolean areClose(Summary whole, List<Summary> halves, boolean areListed) {
        List<Tie> ties = whole.buckets().stream()
                .map(bucket -> Tie.in(whole, halves, bucket, 0))
                .toList();
        return ties.stream().anyMatch(tie -> Double.isNaN(tie.variance()) && Double.isFinite(tie.value()))
                || (areListed ? passByLuck(ties) : mayBeOffTwofold(ties));
    }

    /** Whether most of those that pass fall short, once the groups near the bar are drawn together by what their noise explains. */
    private static boolean passByLuck(List<Tie> all) {
        List<Tie> rivals = all.stream()
                .filter(tie -> Math.abs(tie.value()) < REACH * Math.sqrt(tie.variance()))
                .toList();
        double mean = meanOf(rivals);
        double real = realShareOfSpread(rivals);
        double lucky = Tie.sum(rivals, tie -> tie.value() >= 0 && mean + real * (tie.value() - mean) < 0 ? 1 : 0);
        return lucky >= CROWD && 2 * lucky > Tie.sum(all, tie -> tie.value() >= 0 ? 1 : 0);
    }

    private static boolean mayBeOffTwofold(List<Tie> ties) {
        double fewest = Tie.sum(ties, tie -> tie.value() >= CLEAR_LEAD * tie.error() ? 1 : 0);
        double passing = Tie.sum(ties, tie -> tie.value() >= 0 ? 1 : 0);
        double most = Tie.sum(ties, tie -> tie.value() >= -CLEAR_LEAD * tie.error() ? 1 : 0);
        return passing > 0 && (2 * fewest < passing || most > 2 * passing);
    }

    /** The share of the groups' distances from their mean that noise does not explain. */
    private static double realShareOfSpread(List<Tie> rivals) {
        double groups = Tie.sum(rivals, _ -> 1);
        double mean = meanOf(rivals);
        double squares = Tie.sum(rivals, tie -> Math.pow(tie.value() - mean, 2));
        // Noise spreads a few groups more or less by chance, so half a standard error of that is allowed for.
        double noise = Tie.sum(rivals, Tie::variance) / groups * (groups - 1 + Math.sqrt((groups - 1) / 2));
        return squares == 0 ? 1 : Math.sqrt(Math.max(0, 1 - noise / squares));
    }

    private static double meanOf(List<Tie> ties) {
        return Tie.sum(ties, Tie::value) / Tie.sum(ties, _ -> 1);
    }
}
