package io.minitable.estimate;

import com.google.common.math.LongMath;
import io.minitable.estimate.Meaning.Kind;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.sql.tree.SortKey;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Decides what the first rows or groups of a sample stand for. Rows cannot be skipped, since most are not there. */
record CheckLimits(Scaling scaling) {
    Lineage apply(Limit limit, Lineage input) {
        Shape shape = input.shape();
        if (limit.count() == Long.MAX_VALUE && limit.offset() == 0) {
            return limited(limit, input);
        }
        if (shape == Shape.COMPLETE) {
            return ofExactRows(limit, input);
        }
        if (shape.isGroups()) {
            return ofGroups(limit, input);
        }
        if (shape == Shape.PADDED_ROWS && limit.count() > 0) {
            throw Refusal.AGGREGATE_OF_PADDING.error();
        }
        if (limit.offset() > 0 || reversesLimit(input.relation())) {
            throw Refusal.POSITION.error();
        }
        if (input.relation() instanceof Sort) {
            scaling.note(Caveat.TOP_ROWS);
        }
        return limited(limit, input).with(Shape.SELECTION);
    }

    private Lineage limited(Limit limit, Lineage input) {
        Relation rows = new TopLists(input, scaling).limited(LongMath.saturatedAdd(limit.offset(), limit.count()));
        return input.with(new Limit(rows, limit.count(), limit.offset()));
    }

    /** The last of the first so many rows is the row at that position. */
    private static boolean reversesLimit(Relation rows) {
        if (!(rows instanceof Sort outer)) {
            return false;
        }
        Scalar key = outer.keys().getFirst().value();
        Relation below = outer.input();
        for (; below instanceof Project project; below = project.input()) {
            key = Trees.substitute(key, Trees.definitions(project.bindings()));
        }
        return below instanceof Limit(Sort inner, long _, long _)
                && inner.keys().getFirst().value().equals(key)
                && inner.keys().getFirst().descending()
                        != outer.keys().getFirst().descending();
    }

    private Lineage ofGroups(Limit limit, Lineage input) {
        if (!(input.relation() instanceof Sort sort && ranksFromTheTop(sort, input))) {
            Probe.Test test = limit.offset() > 0 ? Probe.Test.FILLED : Probe.Test.FILLED_IF_TESTED;
            Lineage first = limited(limit, ThinGroups.picked(input, test));
            return contestIn(input)
                    .map(contest -> first.with(ThinGroups.winners(
                            first.relation(), first.support(), limit.count(), contest.before, scaling)))
                    .orElse(first);
        }
        Variable support = input.support();
        Lineage ranked =
                support != null && limit.offset() > 0 ? input.with(withFilledPage(limit, sort, support)) : input;
        // All but the first few are "the rest", whose thin groups belong in its sum.
        if (limit.count() == Long.MAX_VALUE) {
            Relation rest = limited(limit, ranked).relation();
            return ranked.with(new Filter(rest, Variant.unlessThin(Constant.TRUE, Constant.TRUE, Constant.TRUE)));
        }
        return limited(limit, ThinGroups.doubted(ranked)).with(Shape.LEADING_GROUPS);
    }

    /** Rows that each have the estimates of a group of their own are a top list of those groups. */
    private Lineage ofExactRows(Limit limit, Lineage input) {
        if (scaling.rate().isWhole()
                || contestIn(input).filter(contest -> contest.key.isPerGroup()).isEmpty()) {
            return limited(limit, input);
        }
        Relation first = limited(limit, input.with(ThinGroups.doubtedForEachRow(input.relation(), scaling)))
                .relation();
        return input.with(new Filter(first, Variant.suspect(Constant.TRUE)));
    }

    /**
     * A sort key that thin groups win by chance.
     *
     * @param before the keys before it, among whose ties it decides
     */
    private record Contest(Meaning key, List<Scalar> before) {}

    private static Optional<Contest> contestIn(Lineage groups) {
        List<Scalar> before = new ArrayList<>();
        for (SortKey key : groups.relation() instanceof Sort sort ? sort.keys() : List.<SortKey>of()) {
            Meaning meaning = key.value() instanceof Variable column ? groups.meaningOf(column) : Meaning.EXACT;
            if (groups.key().isUniqueOn(before)) {
                break;
            } else if (meaning.favoursThinGroups(key.descending())) {
                return Optional.of(new Contest(meaning, before));
            } else if (meaning.kind().isEstimate() && !isTruth(key)) {
                break;
            }
            before.add(key.value());
        }
        return Optional.empty();
    }

    private static boolean isTruth(SortKey key) {
        return key.value().type().equals(SqlType.BOOLEAN);
    }

    private static boolean ranksFromTheTop(Sort sort, Lineage input) {
        SortKey first = sort.keys().getFirst();
        return first.value() instanceof Variable column
                && (input.meaningOf(column).ranksFromTheTop(first.descending())
                        || (input.meaningOf(column).kind() == Kind.RANK && !first.descending() && !isTruth(first)));
    }

    /** The groups that are skipped must not be thin, or nobody knows how many the source has before the next. */
    private Relation withFilledPage(Limit limit, Sort sort, Variable support) {
        Binding place = placeIn(sort, scaling.variables());
        Scalar isSkipped = Numbers.indicator(Reals.compare(place.variable(), "<=", limit.offset() + 1.0));
        Relation groups =
                ThinGroups.filled(Probe.Test.FILLED, new Windowing(sort.input(), List.of(place)), support, isSkipped);
        return new Sort(new Project(groups, Binding.passThrough(sort.columns())), sort.keys());
    }

    private static Binding placeIn(Sort sort, Variables variables) {
        return variables.bind(
                "place", new Window(Aggregates.call("row_number", null, SqlType.BIGINT), List.of(), sort.keys(), null));
    }
}
