package io.minitable.estimate;

import io.minitable.estimate.GroupOrigins.Origin;
import io.minitable.estimate.Meaning.Kind;
import io.minitable.estimate.ScalarReader.Read;
import io.minitable.estimate.statistics.GroupTail;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.sql.tree.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Refuses a gauged query whose answer a group with no sampled row could change. No sample shows that there is none. All that is known of
 * such a group is that its totals are small, since {@link UnlistedGroups} allows for the exceptions. Its key and its other figures may be anything.
 *
 * <p>So a listing may lack its row, but it must not be able to win a contest or to be another's {@linkplain Neighbours neighbour}. A
 * <em>floor</em> on the groups' size shuts it out of all that follows. Joined groups may be absent from each of their {@link GroupOrigins}.
 */
record AbsentGroups(Scaling scaling, GroupOrigins origins) {
    /** A comparison of each group's own estimate with a bar. */
    private record Hurdle(Scalar figure, boolean isMinimum, Scalar bar) {}

    /** Whether an absent group bears on a decision by these values. */
    boolean mayBeAmong(Lineage groups, List<Scalar> values) {
        return scaling.isJudged() && !origins.lacking(groups, values).isEmpty();
    }

    /** For those of a filter. */
    void checkConditions(List<Scalar> conditions, ScalarReader reader) {
        check(conditions, true, reader);
    }

    /** The reader has the joined rows. */
    void checkJoin(Join join, Lineage left, Lineage right, ScalarReader reader) {
        if (scaling.isJudged()) {
            List<Origin> padded = origins.paddedBy(join, left, right);
            origins.noteJoin(reader.input(), left, right);
            check(Scalars.conjuncts(join.condition()), join.kind() == JoinKind.INNER, reader);
            GroupOrigins.noteBlanks(padded);
        }
    }

    /** A floor counts only if the rows that fail it are dropped. */
    private void check(List<Scalar> conditions, boolean dropsRows, ScalarReader reader) {
        if (!mayBeAmong(reader.input(), conditions)) {
            return;
        }
        origins.notePick(reader.input(), conditions);
        for (Origin origin : origins.lacking(reader.input(), conditions)) {
            if (dropsRows && conditions.stream().anyMatch(condition -> isFloor(condition, origin, reader))) {
                origin.noteFloor();
            } else if (conditions.stream().anyMatch(condition -> isContest(condition, origin, reader))) {
                throw Refusal.ABSENT_GROUP.error();
            }
        }
    }

    private boolean isFloor(Scalar condition, Origin origin, ScalarReader reader) {
        return hurdleIn(condition, reader)
                .filter(hurdle -> {
                    Meaning meaning = reader.read(hurdle.figure).meaning();

                    return hurdle.isMinimum
                            && isSize(hurdle.figure, origin, reader)
                            && isOutOfReach(hurdle.bar, meaning);
                })
                .isPresent();
    }

    /** Whether no absent group's size passes the bar. One row may make a sum as large as any constant. */
    private static boolean isOutOfReach(Scalar bar, Meaning size) {
        double least = Thresholds.number(Conditions.unwidened(bar)).orElse(0);
        Meaning.OneRow count = size.oneRow();
        return count == null
                ? size.kind() != Kind.TOTAL && least > 0
                : least >= GroupTail.MOST_LACKING * count.onSample();
    }

    /** Whether a rare group may pass it where common ones fail. Places were checked with their windows. */
    private boolean isContest(Scalar condition, Origin origin, ScalarReader reader) {
        if (Logic.isCall(condition, "and") || Logic.isCall(condition, "or")) {
            return condition.children().stream().anyMatch(part -> isContest(part, origin, reader));
        } else if ((Logic.isCall(condition, "not")
                        && Logic.isCall(condition.children().getFirst(), "is null"))
                || (Logic.isCall(condition, "<>") && BoundArithmetic.testsForNothing(condition))) {
            return false;
        }
        return Trees.variables(condition).stream()
                        .anyMatch(column -> isFigure(column, reader) && origins.reads(column, origin))
                && hurdleIn(condition, reader)
                        .filter(hurdle -> isSize(hurdle.figure, origin, reader)
                                && (hurdle.isMinimum
                                        || Thresholds.number(Conditions.unwidened(hurdle.bar))
                                                        .orElse(0)
                                                < 0))
                        .isEmpty();
    }

    private Optional<Hurdle> hurdleIn(Scalar condition, ScalarReader reader) {
        if (!(condition instanceof Call test && Cuts.ORDERINGS.contains(test.name()))) {
            return Optional.empty();
        }
        Scalar left = test.arguments().getFirst();
        Scalar right = test.arguments().getLast();
        boolean isLeftLarger = test.name().startsWith(">");
        return Stream.of(new Hurdle(left, isLeftLarger, right), new Hurdle(right, !isLeftLarger, left))
                .filter(hurdle -> !isOwnEstimate(hurdle.bar, reader) && isOwnEstimate(hurdle.figure, reader))
                .findFirst();
    }

    private boolean isOwnEstimate(Scalar value, ScalarReader reader) {
        Read read = reader.read(value);
        return read.meaning().kind().isEstimate() && !scaling.isUniform(read.scalar());
    }

    private boolean isFigure(Scalar value, ScalarReader reader) {
        Kind kind = reader.read(value).meaning().kind();
        return (kind == Kind.TOTAL || kind == Kind.STATISTIC) && isOwnEstimate(value, reader);
    }

    /** Whether it is near zero where the sample lacks a group of this origin, and rises with the group. */
    private boolean isSize(Scalar figure, Origin origin, ScalarReader reader) {
        return scaling.inquiry().figures().isTotal(figure)
                && origins.isOwn(figure, origin)
                && !reader.read(figure).meaning().favoursThinGroups(true);
    }

    /** Whether it is near zero in every row that an absent group has cost or left blank. */
    private boolean isSmallIfAbsent(Scalar figure, ScalarReader reader) {
        return scaling.inquiry().figures().isTotal(figure)
                && origins.lacking(reader.input(), List.of(figure)).stream()
                        .allMatch(origin -> origins.isOwn(figure, origin));
    }

    private boolean isSize(Scalar figure, ScalarReader reader) {
        return isSmallIfAbsent(figure, reader) && !reader.read(figure).meaning().favoursThinGroups(true);
    }

    /** The key that decides an order, unless no figure has a part in it. */
    private Optional<SortKey> figureIn(List<Scalar> partition, List<SortKey> order, ScalarReader reader) {
        List<Scalar> before = new ArrayList<>(partition);
        for (SortKey key : order) {
            if (reader.input().key().isUniqueOn(before)) {
                break;
            } else if (isFigure(key.value(), reader)) {
                return Optional.of(key);
            }
            before.add(key.value());
        }
        return Optional.empty();
    }

    /** Whether an absent group may come first whatever its size. */
    private static boolean isLedByKey(List<Scalar> partition, List<SortKey> order, ScalarReader reader) {
        return !reader.input().key().isUniqueOn(partition)
                && order.stream()
                        .map(SortKey::value)
                        .filter(key -> !partition.contains(key))
                        .limit(1)
                        .anyMatch(key -> isExact(key, reader));
    }

    private static boolean isExact(Scalar value, ScalarReader reader) {
        return !reader.read(value).meaning().kind().isEstimate();
    }

    /** Whether a group comes before every absent one in this order. */
    private Scalar leads(SortKey key, ScalarReader reader) {
        return isSmallIfAbsent(key.value(), reader)
                        && Numbers.isNumber(key.value().type())
                ? Logic.not(Logic.test(
                        "is true", Reals.compare(reader.read(key.value()).scalar(), key.descending() ? "<" : ">", 0)))
                : Logic.truth(false);
    }

    private boolean isByCount(SortKey key, ScalarReader reader) {
        return key.descending()
                && isSize(key.value(), reader)
                && reader.read(key.value()).meaning().oneRow() != null;
    }

    /** The test that a group's place in this order is safe from the absent ones. It is empty if all places are. */
    private Optional<Scalar> leadIn(List<Scalar> partition, List<SortKey> order, ScalarReader reader) {
        return isLedByKey(partition, order, reader)
                ? Optional.of(Logic.FALSE)
                : figureIn(partition, order, reader)
                        .filter(key -> !isByCount(key, reader))
                        .map(key -> leads(key, reader));
    }

    /** The groups that a limit keeps of the reader's. If it has room for them all, they are a listing. */
    Lineage limited(Limit limit, ScalarReader reader) {
        Lineage input = reader.input();
        var limits = new CheckLimits(scaling);
        if (!(limit.input() instanceof Sort sort)
                || !mayBeAmong(input, sort.scalars())
                || limit.count() == 0
                || (limit.count() >= TopLists.MOST_PLACES && limit.offset() == 0)) {
            return limits.apply(limit, input);
        }
        origins.notePick(input, sort.scalars());
        Optional<Scalar> lead = leadIn(List.of(), sort.keys(), reader);
        if (lead.isEmpty()) {
            return limits.apply(limit, input);
        }
        Scalar leads = lead.get();
        long fewest = limit.offset() > 0 ? 0 : limit.count();
        if (leads.equals(Logic.truth(false))
                && input.relation() instanceof Sort all
                && namedAmong(all) < Double.POSITIVE_INFINITY) {
            return limits.apply(limit, input.with(new Sort(tested(all.input(), leads, fewest), all.keys())));
        }
        Lineage kept = limits.apply(limit, input);
        return kept.with(tested(kept.relation(), leads, fewest));
    }

    /** How many groups the source can have, by the query's lists of their keys. If there are so many here, none is absent. */
    private double namedAmong(Relation groups) {
        return switch (groups) {
            case Relation.Project _, Relation.Filter _, Sort _, Windowing _ ->
                namedAmong(groups.inputs().getFirst());
            case Relation.Aggregation plain
            when plain.groupingSets().isEmpty() && !plain.keys().isEmpty() -> {
                RowPath path = RowPath.of(plain.input(), scaling);
                yield plain.keys().stream()
                        .mapToDouble(key -> listedValues(path.inline(key.value()), path.conditions()))
                        .reduce(1, (some, more) -> some * more);
            }
            default -> Double.POSITIVE_INFINITY;
        };
    }

    private static double listedValues(Scalar key, List<Scalar> conditions) {
        return conditions.stream()
                .filter(condition ->
                        (Logic.isCall(condition, "in") || Logic.isCall(condition, "=")) && Trees.isMovable(condition))
                .map(Scalar::children)
                .filter(list -> Conditions.unwidened(list.getFirst()).equals(Conditions.unwidened(key))
                        && list.stream().skip(1).allMatch(Scalar.Constant.class::isInstance))
                .mapToDouble(list -> list.size() - 1)
                .min()
                .orElse(Double.POSITIVE_INFINITY);
    }

    /** The input of a window. */
    Relation under(Window window, Relation groups, ScalarReader reader) {
        String name = window.function().name();
        boolean isPlace = Figures.PLACES.contains(name);
        List<Scalar> arguments = window.function().arguments();
        boolean listsKeys = (RowAggregates.EXTREMES.contains(name) || ScaleAggregates.LISTS.contains(name))
                && !Neighbours.areUsedBy(window)
                && arguments.stream().allMatch(argument -> isExact(argument, reader));
        List<Scalar> decisive = new ArrayList<>(window.partition());
        window.order().forEach(key -> decisive.add(key.value()));
        decisive.addAll(listsKeys ? arguments : List.of());
        if (!mayBeAmong(reader.input(), decisive) || reader.input().key().isUniqueOn(window.partition())) {
            return groups;
        } else if (listsKeys) {
            return tested(groups, Logic.FALSE, 0);
        } else if (!isPlace && !Neighbours.areUsedBy(window)) {
            return groups;
        }
        if (isPlace && !ScaleWindows.RANKS.contains(name)) {
            // A share of all the groups counts the absent ones too.
            throw Refusal.ABSENT_GROUP.error();
        }
        if (isPlace || figureIn(window.partition(), window.order(), reader).isPresent()) {
            return leadIn(window.partition(), window.order(), reader)
                    .map(leads -> tested(groups, leads, 0))
                    .orElse(groups);
        }
        var windows = new Aggregates(scaling.variables());
        Scalar hasNoGap = Neighbours.haveNoGap(window, groups, windows::add).orElseThrow(Refusal.ABSENT_GROUP::error);
        return Carried.dropped(tested(new Windowing(groups, windows.bindings()), hasNoGap, 0), groups);
    }

    /** For the largest or the smallest of the groups' figures. */
    void checkExtreme(Scalar figure, boolean isLargest, ScalarReader reader) {
        if (mayBeAmong(reader.input(), List.of(figure))
                && isFigure(figure, reader)
                && !(isLargest && isSize(figure, reader))
                && !new Noise(reader.input().relation(), scaling).isModelled(figure)) {
            throw Refusal.ABSENT_GROUP.error();
        }
    }

    /** Asks that all the groups are safe, if there are at least so many and some may be absent. No probe can run for each row of an outer query. */
    private Relation tested(Relation groups, Scalar isSafe, long fewest) {
        if (!Trees.outerVariables(groups).isEmpty()) {
            throw Refusal.ABSENT_GROUP.error();
        }
        return Probe.of(
                        Probe.Test.NO_ABSENT_RIVAL,
                        groups,
                        List.of(),
                        List.of(Scalars.integer(1), Numbers.indicator(isSafe)),
                        List.of(
                                Numbers.real((double) fewest),
                                Numbers.real(Math.min(namedAmong(groups), Long.MAX_VALUE))))
                .attached();
    }

    /** Judges what {@link #tested} asks. */
    static boolean matter(Summary summary) {
        return summary.total(1) < summary.total(0)
                && summary.total(0) >= summary.total(2)
                && summary.total(0) < summary.total(3);
    }
}
