package io.minitable.sql.estimate;

import io.minitable.sql.estimate.Probe.Test;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.sql.tree.Variables;
import io.minitable.sql.type.SqlType;
import java.util.List;
import java.util.Optional;

/**
 * Doubts groups that are made of the sampled key in a way that may or may not tell keys apart, as {@code lower(url)} is. If each
 * holds one key, the sample has all its rows, and scaling them would be wrong. A sample cannot tell that from small groups of
 * several keys, so it refuses both.
 */
final class LoneKeys {
    private static final double MOST_LONE = 0.9;

    private LoneKeys() {}

    /** The groups or rows, with a test that not nearly all of them stand on one sampled key. */
    static Relation tested(Relation groups, Scalar isLone) {
        return tested(groups, isLone, isLone);
    }

    private static Relation tested(Relation groups, Scalar isLone, Scalar isInDoubt) {
        return Probe.of(Test.SEVERAL_KEYS, groups, List.of(), List.of(Scalars.integer(1), isLone, isInDoubt), List.of())
                .attached();
    }

    /** Whether a group of one key has a size of at most one row. Its sum, or the count of its copies, may be anything. */
    static boolean isCountOfKeys(Meaning size, Variable support, Scaling scaling) {
        return size.kind() == Meaning.Kind.TOTAL
                && size.oneRow() != null
                && scaling.groupingOf(support)
                        .filter(Grouping::hasRowForEachKey)
                        .isPresent();
    }

    /**
     * The groups, whose test is passed too if a cut by such a count keeps only well-filled ones. A group of one key, sampled or
     * not, would not have been kept on the source either.
     */
    static Relation excusedUnless(Relation groups, Scalar isKept, Variable support) {
        Optional<Scalar> isLone = testBelow(groups).map(probe -> probe.totals().get(1));
        return isLone.filter(_ -> Trees.isMovable(isKept))
                .flatMap(lone -> Carried.upTo(untested(groups), Trees.variables(lone)))
                .map(wider -> {
                    Scalar isInDoubt = new Scalar.Raw(
                            "CAST(({0}) AND ({1} = 1 OR {2}) AS INTEGER)",
                            List.of(isKept, isLone.orElseThrow(), ThinGroups.isThin(support)), SqlType.INTEGER);
                    return Carried.dropped(tested(wider, isLone.orElseThrow(), isInDoubt), groups);
                })
                .orElse(groups);
    }

    /** The same for the first places of an order by such a count. */
    static Sort excusedBeyond(Sort sort, double places, Variable support, Variables variables) {
        if (testBelow(sort.input()).isEmpty()) {
            return sort;
        }
        Binding place = CheckLimits.placeIn(sort, variables);
        Scalar isKept = new Scalar.Raw("{0} <= {1}", List.of(place.variable(), Numbers.real(places)), SqlType.BOOLEAN);
        return new Sort(
                Carried.dropped(excusedUnless(new Windowing(sort.input(), List.of(place)), isKept, support), sort),
                sort.keys());
    }

    /** The test of these very groups, if nothing has picked among them since, or shown one beside another. */
    private static Optional<Probe> testBelow(Relation groups) {
        return switch (groups) {
            case Project project -> testBelow(project.input());
            case Windowing windowing
            when windowing.windows().stream()
                    .allMatch(each -> ScaleWindows.RANKS.contains(
                            ((Window) each.value()).function().name())) -> testBelow(windowing.input());
            default -> Probe.at(groups).filter(probe -> probe.test() == Test.SEVERAL_KEYS);
        };
    }

    /** Judges what {@link #tested} asks. */
    static boolean mislead(Summary summary) {
        return areMost(summary.total(1), summary.total(0)) && summary.total(2) > 0;
    }

    /** Of a number of sampled keys. */
    static Scalar isLone(Scalar keys) {
        return new Scalar.Raw("CAST({0} <= 1 AS INTEGER)", List.of(keys), SqlType.INTEGER);
    }

    /** 1 if the least and the greatest of some keys' hashes are of one key, and otherwise 2. */
    static Scalar between(Scalar least, Scalar greatest) {
        return new Scalar.Raw("CASE WHEN {0} = {1} THEN 1 ELSE 2 END", List.of(least, greatest), SqlType.INTEGER);
    }

    /** The totals of such groups may still be added up. */
    static Relation untested(Relation groups) {
        return Probe.at(groups)
                .filter(probe -> probe.test() == Test.SEVERAL_KEYS)
                .map(Probe::rows)
                .orElseGet(() -> groups.map(LoneKeys::untested, scalar -> scalar));
    }

    static boolean areMost(double lone, double all) {
        return lone > MOST_LONE * all;
    }
}
