package io.minitable.estimate;

import static java.util.Objects.requireNonNull;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.value.PgType;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells whether groups with one or two sampled keys may be scaled. By Good and Turing's rule, those that were seen r times have
 * {@code (r + 1) × seen(r + 1) / seen(r)} sampled keys on average. Where groups are of many sizes that is about r, and scaling is
 * ordinary error. Where hardly any was seen once more, as in a unique column, each is far smaller than its keys stand for.
 *
 * @param groups how many of a query's own groups were looked at
 * @param once how many of them have one sampled key
 * @param keys the sampled keys of them all
 * @param largest those of the largest
 */
public record LoneGroups(double groups, double once, double twice, double thrice, double keys, double largest) {
    /** How many times too large the totals may be. */
    private static final double MOST_EXCESS = 4;

    /** Fewer lone groups lack a pair by chance. They are believed only beside a larger group. */
    private static final int MANY = 8;

    /** Below this share of what is shown, they are the long tail of a list of large groups. The largest may be NULL's, and does not count. */
    private static final double LONG_TAIL = 0.2;

    /** Fewer pairs lack a triple by chance. */
    private static final int MANY_PAIRS = 20;

    static final LoneGroups NONE = new LoneGroups(0, 0, 0, 0, 0, 0);

    /** So many groups that each have so many sampled keys. */
    static LoneGroups of(double groups, double keys) {
        return new LoneGroups(
                groups, keys == 1 ? groups : 0, keys == 2 ? groups : 0, keys == 3 ? groups : 0, groups * keys, keys);
    }

    /** The groups that have these numbers of sampled keys. */
    public static LoneGroups of(Collection<Long> keys) {
        return keys.stream().map(each -> of(1, (double) each)).reduce(NONE, LoneGroups::plus);
    }

    private static boolean isTime(Scalar value) {
        return value.type().is(PgType.TIMESTAMP) || value.type().is(PgType.TIMESTAMPTZ);
    }

    /** The keys of groups of these rows that are computed from a time. */
    static List<Variable> spansAmong(List<Binding> keys, Relation rows) {
        Definitions below = Definitions.in(rows);
        return keys.stream()
                .filter(key -> below.reaches(
                        key.value(), part -> part.children().stream().anyMatch(LoneGroups::isTime)))
                .map(Binding::variable)
                .toList();
    }

    /**
     * The positions of the columns by which the rows of an answer are told apart for that test, or empty if each is judged by itself.
     * However sparse a series is, it shows its gaps, and any stretch of it adds up fairly. So all its rows count as one group.
     */
    static Optional<List<Integer>> seriesLabels(Lineage answer, int columns, Scaling scaling) {
        return scaling.groupingOf(answer)
                .filter(groups -> !groups.spans().isEmpty())
                .map(groups -> {
                    Definitions below = Definitions.in(answer.relation());
                    List<Variable> shown = answer.relation().columns();
                    return IntStream.range(0, columns)
                            .filter(i -> below.reaches(shown.get(i), groups.keys()::contains)
                                    && !below.reaches(shown.get(i), groups.spans()::contains))
                            .boxed()
                            .toList();
                });
    }

    LoneGroups plus(LoneGroups other) {
        return new LoneGroups(
                groups + other.groups,
                once + other.once,
                twice + other.twice,
                thrice + other.thrice,
                keys + other.keys,
                Math.max(largest, other.largest));
    }

    /** Whether an answer that shows these groups, picked from those, is mostly of totals that are far too large. */
    public boolean misleadAmong(LoneGroups all) {
        boolean areSinglesFalse =
                2 * all.twice * MOST_EXCESS <= all.once && all.once >= Math.clamp(all.groups, 1, MANY);
        boolean arePairsFalse = 3 * all.thrice * MOST_EXCESS <= 2 * all.twice && all.twice >= MANY_PAIRS;
        return areMostlyLone() && (areSinglesFalse || (arePairsFalse && once == 0));
    }

    private boolean areMostlyLone() {
        return groups > 0 && 2 * (once + twice) >= groups && once + 2 * twice >= LONG_TAIL * (keys - largest);
    }

    /** Whether an answer that shows these groups rests on lone ones that are too few to judge, and needs a {@link KeySurvey}. */
    public boolean areTooFewToJudge() {
        return areMostlyLone() && once > 0 && once < MANY;
    }

    /**
     * The groups, for a cut by this total. If each may hold one key, a cut by a count keeps none of the unsampled ones on the source
     * either. But one key's sum, or the count of its copies, may be anything, so then all the groups are tested.
     */
    static Relation testedForCut(Relation rows, Lineage groups, Meaning size, Scaling scaling) {
        boolean mayOneKeyLead = scaling.groupingOf(groups)
                .filter(made -> made.hasBareTotals() && made.isOfKey() && (made.hasCopies() || size.oneRow() == null))
                .isPresent();
        return mayOneKeyLead && size.kind() == Meaning.Kind.TOTAL
                ? tested(rows, requireNonNull(groups.support()))
                : rows;
    }

    /** The groups, or the rows of a window, with that test. It is for those that the answer does not list. */
    static Relation tested(Relation groups, Scalar keys) {
        return tested(groups, keys, List.of());
    }

    /** The same for each level by itself, since a subtotal is no evidence for the groups beside it. */
    static Relation tested(Relation groups, Scalar keys, List<Variable> level) {
        if (groups instanceof Sort sort) {
            return new Sort(tested(sort.input(), keys, level), sort.keys());
        }
        List<Scalar> counts = Stream.of(
                        Constant.TRUE,
                        Reals.compare(keys, "=", 1),
                        Reals.compare(keys, "=", 2),
                        Reals.compare(keys, "=", 3))
                .map(Numbers::indicator)
                .toList();
        return Probe.of(Probe.Test.SEVERAL_KEYS, groups, level, counts, List.of())
                .attached();
    }

    /** A branch of a union, with that test, since the answer does not tell its rows from the other's. */
    static Relation testedApart(Lineage branch, Scaling scaling) {
        return scaling.groupingOf(branch).filter(Grouping::mayBeLone).isPresent() && !areProbed(branch)
                ? tested(branch.relation(), requireNonNull(branch.support()))
                : branch.relation();
    }

    /** Whether a probe judges these groups, among more of them than an answer shows. */
    static boolean areProbed(Lineage groups) {
        return Probe.allIn(groups.relation()).stream()
                .filter(probe -> probe.test() == Probe.Test.SEVERAL_KEYS || probe.test() == Probe.Test.EARNED_PLACES)
                .anyMatch(probe -> probe.rows().columns().contains(groups.support()));
    }

    /** Judges what {@link #tested} asks. */
    static boolean mislead(Summary summary) {
        return summary.byBucket().values().stream()
                .map(counts -> new LoneGroups(counts.get(0), counts.get(1), counts.get(2), counts.get(3), 0, 0))
                .anyMatch(all -> all.misleadAmong(all));
    }

    /** The rows of a group, but 1 if they are all copies of one key, as the least and the greatest of their keys' hashes show. */
    static Scalar keysAmong(Scalar rows, Scalar least, Scalar greatest) {
        return Numbers.choice(Scalars.call("=", least, greatest), Numbers.whole(1), rows);
    }
}
