package io.minitable.sql.estimate;

import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.statistics.GroupTail;
import io.minitable.sql.statistics.Histogram;
import io.minitable.sql.statistics.Moments;
import io.minitable.sql.statistics.TableTail;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.DoubleFunction;

/**
 * Turns {@code minitable_low}, {@code minitable_high} and {@code count(DISTINCT)} over sampled rows into a formula on
 * plain aggregates.
 *
 * <pre>
 * minitable_low(count(*))  →  minitable_count_low(fraction, count(*))
 * </pre>
 */
record BoundAggregates(Scaling scaling, Relation rows, Aggregates aggregates) {
    /** The bound that the aggregate's side names. Most need rows that were sampled independently of each other. */
    Scalar of(Aggregate aggregate, boolean areRowsIndependent) {
        Scalar open = new Constant(null, aggregate.type());
        boolean isLow = aggregate.side() == Side.LOW;
        return switch (aggregate.name()) {
            case "min", "bool_and", "every" -> isLow ? open : aggregates.add(aggregate.withSide(Side.ESTIMATE));
            case "max", "bool_or" -> isLow ? aggregates.add(aggregate.withSide(Side.ESTIMATE)) : open;
            case String _ when !areRowsIndependent -> open;
            case "count" -> aggregate.distinct() ? distinct(aggregate) : count(aggregate);
            case "sum" ->
                Numbers.isNumber(aggregate.type())
                        ? moments(aggregate, scaling.inquiry().wantsAnyLimit() ? Formula.LIMITED_SUM : Formula.SUM)
                        : open;
            case "avg" -> Numbers.isNumber(aggregate.type()) ? moments(aggregate, Formula.AVERAGE) : open;
            default -> Aggregates.quantileOf(aggregate).isPresent() ? quantile(aggregate) : open;
        };
    }

    Scalar count(Aggregate count) {
        return apply(Formula.COUNT, count, List.of(aggregates.add(count.withSide(Side.ESTIMATE))));
    }

    Scalar distinct(Aggregate count) {
        scaling.note("count(DISTINCT) is extrapolated from the values seen once, twice and three times");
        List<Scalar> frequencies = new ArrayList<>(List.of(aggregates.add(count.withSide(Side.ESTIMATE))));
        for (long times = 1; times <= 3; times++) {
            frequencies.add(aggregates.add(SampleAggregates.valuesSeen(count, times)));
        }
        return apply(Formula.DISTINCT, count, frequencies);
    }

    private Scalar quantile(Aggregate percentile) {
        return aggregates.add(SampleAggregates.quantileBound(percentile, scaling.fraction()));
    }

    /** The inputs are the components of {@link Moments}, in their order, and then the group's tail and the table's on that side. */
    private Scalar moments(Aggregate aggregate, Formula formula) {
        boolean isLow = aggregate.side() == Side.LOW;
        Growth growth = new GrowthReader(rows, scaling.inquiry())
                .read(aggregate.arguments().getFirst());
        Optional<Histogram> table = growth.columns().isEmpty()
                ? Optional.of(Histogram.EMPTY)
                : Survey.of(rows, aggregate, growth.columns()).flatMap(scaling.inquiry()::histogram);
        Growth.Reach reach = isLow ? growth.below() : growth.above();
        boolean isOfWholeSites = reach == Growth.Reach.UNKNOWN
                && scaling.isBySite(rows)
                && Trees.contains(rows, Relation.Aggregation.class::isInstance);
        boolean lacksRows = isOfWholeSites
                && !scaling.inquiry()
                        .haveRowSamples(scaling.rowScans(rows)
                                .filter(Relation.Scan::isBySite)
                                .toList());
        if (lacksRows && !isLow) {
            scaling.note(Caveat.NO_ROW_SAMPLE);
            return new Constant(null, aggregate.type());
        } else if (!isOfWholeSites
                && (reach == Growth.Reach.UNKNOWN || (table.isEmpty() && reach != Growth.Reach.NONE))) {
            scaling.note(scaling.inquiry().lacksTails() ? Caveat.NO_TAIL : Caveat.UNKNOWN_TAIL);
            return new Constant(null, aggregate.type());
        }
        Scalar value = Numbers.asDouble(aggregate.arguments().getFirst());
        List<Scalar> moments = new ArrayList<>();
        moments.add(aggregates.add(Aggregates.call("count", aggregate.filter(), SqlType.BIGINT, value)));
        DoubleFunction<Scalar> power =
                exponent -> PlanFunction.POWER.call(SqlType.DOUBLE, value, Numbers.real(exponent));
        DoubleFunction<Scalar> size =
                exponent -> PlanFunction.SIZE_POWER.call(SqlType.DOUBLE, value, Numbers.real(exponent));
        for (Scalar term : List.of(
                size.apply(0), power.apply(1), power.apply(2), power.apply(3), size.apply(1), size.apply(0.5))) {
            moments.add(aggregates.add(Aggregates.call("sum", aggregate.filter(), SqlType.DOUBLE, term)));
        }
        for (String extreme : List.of("min", "max")) {
            moments.add(aggregates.add(Aggregates.call(extreme, aggregate.filter(), SqlType.DOUBLE, value)));
        }
        Scalar extreme = moments.get(moments.size() - (isLow ? 2 : 1));
        moments.addAll(
                (isOfWholeSites ? lacksRows : growth.columns().isEmpty() || reach == Growth.Reach.NONE)
                        ? GroupTail.NONE.numbers().mapToObj(Numbers::real).toList()
                        : groupTail(aggregate, extreme, formula != Formula.AVERAGE, isOfWholeSites));
        Histogram histogram = table.orElse(Histogram.EMPTY);
        TableTail tail = isLow ? histogram.lowerTail() : histogram.upperTail();
        tail.numbers().mapToObj(Numbers::real).forEach(moments::add);
        Scalar bound = apply(formula, aggregate, moments);
        // Whatever the unseen sites hold only adds to amounts that are never negative.
        return lacksRows ? Numbers.onlyIf(Reals.compare(extreme, ">=", 0), bound) : bound;
    }

    /** The components of a {@link GroupTail}. On the low side they are those of the negated values. */
    private List<Scalar> groupTail(Aggregate aggregate, Scalar extreme, boolean reachesZero, boolean isOfWholeSites) {
        scaling.note(isOfWholeSites ? Caveat.SITE_TOTALS : Caveat.OUTLIERS);
        Scalar value = aggregate.arguments().getFirst();
        Scalar sign = Numbers.real(aggregate.side() == Side.LOW ? -1 : 1);
        return TailSums.of(
                aggregates.add(FollowTails.values(value, aggregate.filter(), isOfWholeSites)),
                aggregates.add(FollowTails.weights(value, aggregate.filter(), isOfWholeSites)),
                sign,
                Reals.times(sign, extreme),
                reachesZero,
                isOfWholeSites);
    }

    private Scalar apply(Formula formula, Aggregate aggregate, List<Scalar> inputs) {
        return Numbers.stored(formula.call(aggregate.side(), scaling.fraction(), inputs), aggregate.type());
    }
}
