package io.minitable.estimate;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Casts doubt on groups with few sampled rows. They stand for groups of many sizes, and for others that the sample lacks,
 * so only the sum of all their totals means anything.
 */
final class ThinGroups {
    /** A group with fewer sampled rows is thin. */
    static final long ROWS = 10;

    /** One rare group among ten winners spoils no list. */
    private static final double MOST_THIN_WINNERS = 0.25;

    static final double NEARLY_ALL = 0.9;

    private static final Scalar FALSE = new Constant(false, SqlType.BOOLEAN);

    private ThinGroups() {}

    static Scalar isThin(Scalar support) {
        return Reals.compare(support, "<", ROWS);
    }

    /** The groups, without the thin ones in a variant that doubts them. */
    static Lineage doubted(Lineage groups) {
        Variable support = groups.support();
        return support == null ? groups : groups.with(doubted(groups.relation(), support));
    }

    static Relation doubted(Relation groups, Variable support) {
        return groups instanceof Sort sort
                ? new Sort(doubted(sort.input(), support), sort.keys())
                : new Filter(groups, Variant.unlessThin(Constant.TRUE, isThin(support), FALSE));
    }

    /**
     * For groups that are picked from or matched. Thin ones may all fail a test that their source would pass, and then leaving
     * them out changes nothing. So there must be few, unless only leading groups are left.
     */
    static Lineage picked(Lineage groups, Probe.Test test) {
        Variable support = groups.support();
        if (support == null || groups.shape() != Shape.GROUPS) {
            return groups;
        }
        Relation present = present(
                groups.relation(), test == Probe.Test.FILLED ? Probe.Test.NOT_EMPTY : Probe.Test.NOT_EMPTY_IF_TESTED);
        return doubted(groups.with(filled(test, present, support, support)));
    }

    /** With no sampled row at all, any number of groups may be missing. Groups that were picked from were asked before. */
    static Relation present(Relation groups, Probe.Test test) {
        if (groups instanceof Sort sort) {
            return new Sort(present(sort.input(), test), sort.keys());
        }
        return Probe.hasDoubts(groups) ? groups : Probe.counting(test, groups);
    }

    /** Asks that little of the weight is in rows of thin groups. */
    static Relation filled(Probe.Test test, Relation rows, Scalar support, Scalar weight) {
        if (rows instanceof Sort sort) {
            return new Sort(filled(test, sort.input(), support, weight), sort.keys());
        }
        return Probe.of(test, rows, List.of(), allAndThin(support, weight), List.of())
                .attached();
    }

    private static List<Scalar> allAndThin(Scalar support, Scalar weight) {
        return List.of(weight, Numbers.onlyIf(isThin(support), weight));
    }

    /** A group with one sampled row may stand for as many groups as a row stands for rows, so there must be very few. */
    static Relation withFewStrays(Relation groups, Scalar support, Scaling scaling) {
        return Probe.of(
                        Probe.Test.FILLED_IF_TESTED,
                        groups,
                        List.of(),
                        allAndStrays(support, scaling.fraction()),
                        List.of())
                .attached();
    }

    private static List<Scalar> allAndStrays(Scalar support, Scalar fraction) {
        Scalar isStray = Reals.compare(support, "=", 1);
        Scalar weight = Numbers.choice(isStray, Reals.over(Reals.ONE, fraction), Reals.ONE);
        return List.of(weight, Numbers.onlyIf(isStray, weight));
    }

    /**
     * What {@link #areFew} implies of the rows, if its totals weigh the groups by their support alone. Thin groups are a larger share of
     * the groups than they have of the rows. Strays weigh one over the fraction a row, and other groups at most a half.
     */
    static Optional<ThinLimit> limitOf(List<Scalar> totals, Variable support, double fraction) {
        if (totals.equals(allAndThin(support, support)) || totals.equals(allAndThin(support, Scalars.integer(1)))) {
            return Optional.of(new ThinLimit(ROWS, Stability.TOLERANCE));
        }
        return Optional.of(new ThinLimit(2, Stability.TOLERANCE / (1 - Stability.TOLERANCE) * fraction / 2))
                .filter(_ -> totals.equals(allAndStrays(support, Variant.share(Numbers.real(fraction)))));
    }

    /** Asks that the groups have more than a few sites between them. Each one's first does not count, since one site may be in them all. */
    static Relation withEnoughSites(Relation groups, Scalar support) {
        return Probe.of(Probe.Test.ENOUGH_SITES, groups, List.of(), List.of(Reals.minus(support, Reals.ONE)), List.of())
                .attached();
    }

    /** Asks that so many of the groups are not thin. */
    static Relation fillingPlaces(Relation groups, Scalar support, long places) {
        return inPlaces(Probe.Test.PLACES_FILLED, groups, support, places, List.of());
    }

    /** Judges what {@link #fillingPlaces} asks. */
    static boolean fillPlaces(Summary summary) {
        return summary.total(0) - summary.total(1) >= Math.max(1, summary.total(2));
    }

    /**
     * Asks that few of the groups that have won so many places are thin. On the whole table they have won fairly.
     *
     * @param before the sort keys that come before the one that they won by
     */
    static Relation winners(
            Relation groups, @Nullable Variable support, long places, List<Scalar> before, Scaling scaling) {
        return support == null || places == Long.MAX_VALUE || scaling.rate().isWhole()
                ? groups
                : inPlaces(Probe.Test.WINNERS_FILLED, groups, support, places, before);
    }

    /** Judges what {@link #winners} asks. With fewer groups than places, none has lost. If earlier keys differ, those decided. */
    static boolean win(Summary summary) {
        return summary.buckets().size() == 1
                && summary.total(0) >= summary.total(2)
                && summary.total(1) > MOST_THIN_WINNERS * summary.total(0);
    }

    /** Asks that the groups which pass a condition are not mostly thin ones that pass by chance. */
    static Relation passing(Relation groups, Scalar support, Scalar condition) {
        List<Scalar> counts = Stream.of(
                        Constant.TRUE, isThin(support), condition, Scalars.call("and", isThin(support), condition))
                .map(Numbers::indicator)
                .toList();
        return Probe.of(Probe.Test.PASSING_FILLED, groups, List.of(), counts, List.of())
                .attached();
    }

    /** Judges what {@link #passing} asks. It is no chance if all the thin groups pass, or about as many of them as of the others. */
    static boolean passByChance(Summary summary) {
        double thin = summary.total(1);
        double others = summary.total(0) - thin;
        double passed = summary.total(2);
        double thinPassed = summary.total(3);

        boolean isChance = others == 0
                ? thinPassed < NEARLY_ALL * thin
                : thinPassed / thin > 2 * (passed - thinPassed) / others && thinPassed < thin;
        return isChance && thinPassed > MOST_THIN_WINNERS * passed;
    }

    /** Its summary has the number of groups, of thin ones, and of places. */
    private static Relation inPlaces(Probe.Test test, Relation groups, Scalar support, long places, List<Scalar> keys) {
        List<Scalar> counts = List.of(Scalars.integer(1), Numbers.indicator(isThin(support)));
        return Probe.of(test, groups, keys, counts, List.of(Numbers.real((double) places)))
                .attached();
    }

    /** Judges what {@link #filled} asks. */
    static boolean areFew(Summary summary) {
        return summary.total(1) <= Stability.TOLERANCE * summary.total(0);
    }

    /** Doubts the aggregations that a correlated subquery or a lateral join runs for each of its outer rows. */
    static Relation doubtedForEachRow(Relation rows, Scaling scaling) {
        return Trees.rewrite(
                rows,
                operator -> operator instanceof Aggregation
                                && !Trees.outerVariables(operator).isEmpty()
                        ? operator.columns().stream()
                                .filter(scaling::isSupport)
                                .findAny()
                                .map(support -> doubted(operator, support))
                                .orElse(operator)
                        : operator);
    }

    /** The same for the subqueries of an expression. */
    static Scalar doubtedForEachRow(Scalar value, Scaling scaling) {
        return Trees.replace(
                value,
                part -> part instanceof Subquery subquery
                        ? subquery.withRelation(doubtedForEachRow(subquery.relation(), scaling))
                        : part);
    }
}
