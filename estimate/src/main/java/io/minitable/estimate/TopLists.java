package io.minitable.estimate;

import static java.util.Objects.requireNonNull;

import io.minitable.estimate.Meaning.Kind;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Tests the groups that a {@code LIMIT} or a rank keeps, for their {@link Luck} and for {@link LoneGroups}. Both need only the
 * winners and the next few, so shards can still leave the other groups out.
 *
 * <pre>
 * Limit[3](Sort[a](groups))  →  Limit[3](Sort[a](Probe[a, variance of a](Limit[27](Sort[a](groups)))))
 * </pre>
 *
 * A figure whose {@link Noise} no sums tell is instead measured between halves of the sample, in all the groups.
 */
record TopLists(Lineage groups, Scaling scaling) {
    /** A limit that keeps so many groups is a tool's guard against large results, and makes no top list. */
    static final long MOST_PLACES = 1_000;

    private static final long MOST_RUNNERS_UP = 30;

    private static final long RUNNERS_UP_PER_PLACE = 6;

    /** The share of the winners' figures that luck may make where they are listed, each with its own group. */
    private static final double MOST_LUCK = 0.2;

    /** The same where they are aggregated, which hides them. */
    private static final double MOST_HIDDEN_LUCK = 0.09;

    /** An order within each partition, of which so many places are kept. */
    private record Ranking(SortKey by, List<Scalar> partition, long places) {}

    /** The input for a limit that keeps so many of the groups. */
    Relation limited(long places) {
        Relation rows = groups.relation();
        if (!isTopList(places) || groups.key().isUniqueOn(List.of())) {
            return rows;
        }

        List<SortKey> order = rows instanceof Sort sort ? sort.keys() : List.of();
        if (!order.isEmpty()
                && new Noise(rows, scaling).isModelled(order.getFirst().value())) {
            return rows;
        }
        Optional<Relation> tested = rankingBy(order, places)
                .flatMap(ranking -> tested(
                        rows.inputs().getFirst(),
                        all -> new Limit(new Sort(all, order), leadersFor(places), 0),
                        ranking));
        // A histogram of sites ends in lone groups however well filled its first are, so it is judged by those that it
        // shows.
        if (tested.isEmpty()
                && places < MOST_RUNNERS_UP
                && scaling.hasBareTotals(groups)
                && Trees.scans(rows).stream().noneMatch(Relation.Scan::hasSitesOfAnySize)) {
            tested = Optional.of(
                    LoneGroups.tested(new Limit(rows, leadersFor(places), 0), requireNonNull(groups.support())));
        }
        return tested.map(kept -> order.isEmpty() ? kept : new Sort(kept, order))
                .orElse(rows);
    }

    /** The input for the largest or the smallest of a figure in each partition. */
    Relation underExtreme(Relation rows, ScalarReader.Read figure, boolean isLargest, List<Scalar> partition) {
        if (rows instanceof Sort sort) {
            return new Sort(underExtreme(sort.input(), figure, isLargest, partition), sort.keys());
        }
        return isTopList(1)
                        && groups.shape().isGroups()
                        && isFigure(figure.meaning().kind())
                ? tested(rows, all -> all, new Ranking(new SortKey(figure.scalar(), isLargest, false), partition, 1))
                        .orElse(rows)
                : rows;
    }

    /** The operator, which a test of stability shows to be aggregated, with less tolerance if it is such a probe. */
    static Relation hidden(Relation operator) {
        return Probe.at(operator)
                .filter(Probe::judgesPlaces)
                .map(probe -> {
                    List<Scalar> columns = new ArrayList<>(probe.statistics());
                    columns.set(columns.size() - 1, Numbers.real(MOST_HIDDEN_LUCK));
                    return new Probe(probe.test(), probe.rows(), probe.bucket(), probe.totals(), columns).attached();
                })
                .orElse(operator);
    }

    /** The winners, and enough runners-up to show how crowded the cut is. */
    private static long leadersFor(long places) {
        return places + Math.min(MOST_RUNNERS_UP, RUNNERS_UP_PER_PLACE * (places + 1));
    }

    private boolean isTopList(long places) {
        return places > 0
                && places < MOST_PLACES
                && !scaling.rate().isWhole()
                && (groups.shape().isGroups() || groups.shape() == Shape.COMPLETE);
    }

    /** The first estimate in the order decides among the groups that agree in the keys before it. */
    private Optional<Ranking> rankingBy(List<SortKey> order, long places) {
        List<Scalar> before = new ArrayList<>();
        for (SortKey key : order) {
            Kind kind = kindOf(key.value());
            if (groups.key().isUniqueOn(before)) {
                break;
            } else if (kind.isEstimate() && !key.value().type().equals(SqlType.BOOLEAN)) {
                return byRank(key.value(), places)
                        .filter(_ -> !key.descending())
                        .or(() -> Optional.of(new Ranking(key, before, places)).filter(_ -> isFigure(kind)));
            }
            before.add(key.value());
        }
        return Optional.empty();
    }

    /** The input for a filter with this condition, which may keep the first places of a rank. */
    Relation ranked(Relation rows, Scalar condition) {
        return Conditions.comparison(condition)
                .filter(test -> kindOf(Conditions.unwidened(test.operand())).isEstimate())
                .flatMap(test -> CheckFilters.placesKeptBy(test)
                        .map(places -> test.operator().equals("=") ? ((Number) test.constant()).longValue() : places)
                        .filter(this::isTopList)
                        .flatMap(places -> byRank(test.operand(), places))
                        .flatMap(ranking -> tested(
                                rows,
                                all -> new Filter(
                                        all,
                                        Scalars.call(
                                                "<=",
                                                Conditions.unwidened(test.operand()),
                                                new Constant(leadersFor(ranking.places), SqlType.BIGINT))),
                                ranking)))
                .orElse(rows);
    }

    private static boolean isFigure(Kind kind) {
        return kind == Kind.TOTAL || kind == Kind.STATISTIC;
    }

    private Kind kindOf(Scalar value) {
        return value instanceof Variable column ? groups.meaningOf(column).kind() : Kind.EXACT;
    }

    private Optional<Ranking> byRank(Scalar rank, long places) {
        return new Noise(groups.relation(), scaling)
                .rankBehind(rank)
                .flatMap(window -> window.order().stream()
                        .filter(key -> !window.partition().contains(key.value()))
                        .findFirst()
                        .filter(key -> Trees.variables(key.value()).stream()
                                .anyMatch(column ->
                                        isFigure(scaling.meaningOf(column).kind())))
                        .map(key -> new Ranking(key, window.partition(), places)));
    }

    /** Either the leaders among the groups or all of them, with the test. It has the same columns. */
    private Optional<Relation> tested(Relation rows, UnaryOperator<Relation> leaders, Ranking ranking) {
        Relation all = ranking.by.value() instanceof Variable size
                ? LoneGroups.testedForCut(rows, groups, scaling.meaningOf(size), scaling)
                : rows;
        Scalar figure = ranking.by.value().type().is(PgType.INTERVAL)
                ? Scalars.call("extract", Constant.text("epoch"), ranking.by.value())
                : ranking.by.value();
        var noise = new Noise(leaders.apply(all), scaling);
        if (!Numbers.isNumber(figure.type())
                || noise.isModelled(figure)
                || !Stream.concat(Stream.of(figure), ranking.partition.stream()).allMatch(Trees::isMovable)) {
            return Optional.empty();
        }
        return noise.of(figure)
                .map(sums -> probed(Probe.Test.EARNED_PLACES, sums, ranking, List.of(sums.value(), rowsOfGroup())))
                .orElseGet(() -> inHalves(all, figure, ranking))
                .map(wider -> Carried.dropped(wider, all));
    }

    /** Thin groups have no noise to measure, and would crowd the buckets. */
    private Optional<Relation> inHalves(Relation all, Scalar figure, Ranking ranking) {
        Labelled labelled = Labelled.of(all, groups, scaling);
        Scalar unlessThin = groups.support() == null
                ? figure
                : Numbers.onlyIf(Scalars.call("not", ThinGroups.isThin(Variant.weighted(groups.support()))), figure);
        Scalar unsampled = Reals.minus(Reals.ONE, scaling.fraction());
        return Carried.each(labelled.rows(), Trees.variables(figure))
                .flatMap(rows -> probed(
                        Probe.Test.EARNED_PLACES_IN_HALVES,
                        new Noise.Measured(rows, Domains.orNull(unlessThin), unsampled),
                        ranking,
                        labelled.labels()));
    }

    private Scalar rowsOfGroup() {
        return groups.support() == null ? new Constant(null, SqlType.BIGINT) : groups.support();
    }

    private Optional<Relation> probed(
            Probe.Test test, Noise.Measured figure, Ranking ranking, List<? extends Scalar> labels) {
        Scalar value = ranking.by.descending() ? Reals.of(figure.value()) : Reals.call("-", figure.value());
        Scalar partition = Buckets.of(ranking.partition);
        Scalar bucket = Buckets.within(partition, labels, value);
        List<Scalar> columns = List.of(
                value,
                figure.variance(),
                partition,
                Numbers.real((double) ranking.places),
                rowsOfGroup(),
                Numbers.real(scaling.hasBareTotals(groups) ? 1 : 0),
                Numbers.real(MOST_LUCK));
        return Carried.each(figure.rows(), Trees.variables(ranking.partition))
                .map(rows -> new Probe(test, rows, bucket, List.of(Scalars.integer(1)), columns).attached());
    }

    /** Judges what is asked of a top list, given the halves if its noise is to be measured between them. */
    static Optional<Refusal> judge(Summary whole, List<Summary> halves) {
        Map<Double, List<Tie>> partitions = new HashMap<>();
        for (long bucket : whole.buckets()) {
            Tie tie = Tie.in(whole, halves, bucket, whole.value(bucket, 5));
            // The halves of a summary that was cut may end before it.
            if (bucket != Buckets.NONE
                    && !(Double.isNaN(tie.variance()) && whole.buckets().size() > Buckets.COUNT)) {
                partitions
                        .computeIfAbsent(whole.value(bucket, 3), _ -> new ArrayList<>())
                        .add(tie);
            }
        }
        if (partitions.isEmpty()) {
            return Optional.empty();
        }
        long any = Collections.max(whole.buckets());
        double places = whole.value(any, 4);
        boolean hasBareTotals = whole.value(any, 6) > 0;
        Luck luck = Luck.NONE;
        LoneGroups winners = LoneGroups.NONE;
        LoneGroups all = LoneGroups.NONE;
        for (List<Tie> ties : partitions.values()) {
            luck = luck.plus(Luck.of(ties, places));
            winners = winners.plus(loneAmong(Luck.first(ties, places)));
            all = all.plus(loneAmong(ties));
        }
        // Leaders may be too few to show that pairs are rare. But if none has a third row, the winners are only lucky.
        boolean areAllLone = all.largest() > 0 && all.largest() <= 2 && all.groups() >= leadersFor((long) places);
        if (hasBareTotals && (areAllLone || winners.misleadAmong(all))) {
            return Optional.of(Refusal.LONE_ROWS);
        }
        return luck.exceeds(whole.value(any, 7)) ? Optional.of(Refusal.CLOSE_RIVALS) : Optional.empty();
    }

    private static LoneGroups loneAmong(List<Tie> ties) {
        return ties.stream()
                .map(tie -> LoneGroups.of(tie.groups(), tie.rows()))
                .reduce(LoneGroups.NONE, LoneGroups::plus);
    }
}
