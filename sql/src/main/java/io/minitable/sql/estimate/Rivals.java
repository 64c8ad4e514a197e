package io.minitable.sql.estimate;

import io.minitable.sql.estimate.ScalarReader.Read;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Doubts the largest or the smallest of groups' totals or shares. Noise spreads the totals, so among near equals the luckiest wins, and by more
 * than any does on the source. The spread of the rivals, less their noise, tells by how much. In the same way it is luck that
 * lifts some of them over a bar.
 */
final class Rivals {
    /** How many of the winner's standard errors behind it a group is still a rival. */
    private static final double REACH = 5;

    private static final double MOST_LUCK = 0.1;

    /** So many groups within a standard error of a bar are too many, if they are this share of those above it. */
    private static final int CROWD = 4;

    private static final double MOST_CLOSE = 0.75;

    private Rivals() {}

    /** So many groups have one total, which is negated if the smallest wins. */
    private record Tie(double groups, double total, double variance, double partition, double places) {}

    /** The groups, with a test for an aggregate of the first ones: that the winners of so many places in each partition owe little to luck. */
    static Relation tested(
            Relation groups,
            Read size,
            boolean isLargestFirst,
            double places,
            List<Scalar> partition,
            Scalar support,
            Scaling scaling) {
        if (groups instanceof Relation.Sort sort) {
            return new Relation.Sort(
                    tested(sort.input(), size, isLargestFirst, places, partition, support, scaling), sort.keys());
        }
        Scalar total = size.scalar();
        Scalar signed = AddedAggregates.real(isLargestFirst ? "{0}" : "-{0}", total);
        Scalar variance = varianceOf(size, support, scaling);
        return Probe.of(
                        Probe.Test.WINNER_STANDS_OUT_IF_TESTED,
                        groups,
                        Trees.append(partition, total),
                        List.of(Scalars.integer(1)),
                        List.of(signed, variance, Probe.bucketOf(partition), Numbers.real(places)))
                .attached();
    }

    /** Whether an estimate's own value tells its noise, as a total's and a share's do. */
    static boolean hasKnownNoise(Meaning estimate) {
        return estimate.kind() == Meaning.Kind.TOTAL || wholeOf(estimate).isPresent();
    }

    /** What a share comes to if all the rows count for it: 1, or 100 for a percentage. */
    private static OptionalDouble wholeOf(Meaning share) {
        Absence absence =
                share.kind() == Meaning.Kind.STATISTIC && share.lean() == Lean.CHANCE ? share.whenAbsent() : null;
        return absence == null || absence.edges().stream().noneMatch(edge -> edge.without() == 0)
                ? OptionalDouble.empty()
                : absence.edges().stream()
                        .mapToDouble(Absence.Edge::without)
                        .filter(edge -> edge > 0)
                        .max();
    }

    /** A sum varies at least as much as if its rows were all alike. */
    private static Scalar varianceOf(Read size, Scalar support, Scaling scaling) {
        OptionalDouble whole = wholeOf(size.meaning());
        if (whole.isPresent()) {
            return AddedAggregates.real(
                    "{0} * ({1} - {0}) / {2} * (1 - {3})",
                    size.scalar(), Numbers.real(whole.getAsDouble()), support, scaling.fraction());
        }
        Scalar total = size.scalar();
        Meaning.OneRow oneRow = size.meaning().oneRow();
        Scalar ofRow =
                oneRow == null ? AddedAggregates.real("{0} / {1}", total, support) : Numbers.real(oneRow.onSample());
        return AddedAggregates.real("abs({0} * {1}) * (1 - {2})", total, ofRow, scaling.fraction());
    }

    /** The groups, with a test for an aggregate of those that a bar picks: that they do not crowd within their noise of it. */
    static Relation testedAtBar(Relation groups, Read total, Scalar bar, Scalar support, Scaling scaling) {
        Scalar gap = AddedAggregates.real("{0} - {1}", total.scalar(), bar);
        Scalar variance = varianceOf(total, support, scaling);
        List<Scalar> counts = Stream.of("{0} * {0} < {1}", "{0} >= 0")
                .<Scalar>map(test ->
                        new Scalar.Raw("CAST(" + test + " AS INTEGER)", List.of(gap, variance), SqlType.INTEGER))
                .toList();
        return Probe.of(Probe.Test.CLEAR_OF_BAR_IF_TESTED, groups, List.of(), counts, List.of())
                .attached();
    }

    /** Judges what {@link #testedAtBar} asks. */
    static boolean crowdAtBar(Summary summary) {
        double close = summary.total(0);
        return close >= CROWD && close > MOST_CLOSE * summary.total(1) && summary.total(1) > 0;
    }

    /** Judges what {@link #tested} asks. */
    static boolean areClose(Summary summary) {
        Map<Double, List<Tie>> partitions = summary.byBucket().values().stream()
                .map(row -> new Tie(row.get(0), row.get(1), row.get(2), row.get(3), row.get(4)))
                .filter(tie -> tie.variance > 0)
                .collect(Collectors.groupingBy(Tie::partition));
        double luck = 0;
        double fair = 0;
        for (List<Tie> ties : partitions.values()) {
            List<Tie> winners = winnersOf(ties);
            double own = luckOf(winners, ties);
            luck += own;
            fair += Math.abs(sum(winners, Tie::total) - own);
        }
        return luck > MOST_LUCK * fair;
    }

    /** The groups that take the places, from the first on. */
    private static List<Tie> winnersOf(List<Tie> all) {
        List<Tie> winners = new ArrayList<>();
        double free = Math.max(1, all.getFirst().places);
        for (Tie tie : all.stream()
                .sorted(Comparator.comparingDouble(Tie::total).reversed())
                .toList()) {
            if (free > 0) {
                winners.add(new Tie(Math.min(free, tie.groups), tie.total, tie.variance, tie.partition, tie.places));
            }
            free -= tie.groups;
        }
        return winners;
    }

    /** Luck picks only among the rivals for the last place. If all of them win, their noise cancels. */
    private static double luckOf(List<Tie> winners, List<Tie> all) {
        Tie last = winners.getLast();
        Predicate<Tie> isRival =
                tie -> Math.abs(last.total - tie.total) <= REACH * Math.sqrt(Math.max(last.variance, tie.variance));
        List<Tie> rivals = all.stream().filter(isRival).toList();
        double groups = sum(rivals, _ -> 1);
        double mean = sum(rivals, Tie::total) / groups;
        double squares = sum(rivals, tie -> Math.pow(tie.total - mean, 2));
        // Noise spreads a few groups more or less by chance, so half a standard error of that is allowed for.
        double noise = sum(rivals, Tie::variance) / groups * (groups - 1 + Math.sqrt((groups - 1) / 2));
        double lead = sum(winners.stream().filter(isRival).toList(), tie -> tie.total - mean);
        return squares == 0 ? 0 : lead * (1 - Math.sqrt(Math.max(0, 1 - noise / squares)));
    }

    private static double sum(List<Tie> ties, ToDoubleFunction<Tie> value) {
        return ties.stream()
                .mapToDouble(tie -> tie.groups * value.applyAsDouble(tie))
                .sum();
    }
}
