package io.minitable.estimate;

import io.minitable.estimate.statistics.GroupTail;
import io.minitable.estimate.statistics.Histogram;
import io.minitable.estimate.statistics.Moments;
import io.minitable.estimate.statistics.TableTail;
import io.minitable.sql.function.FinalFunction;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.DoubleFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns {@code minitable_low}, {@code minitable_high} and {@code count(DISTINCT)} over sampled rows into a formula on
 * plain aggregates.
 *
 * <pre>
 * minitable_low(count(*))  →  minitable_count_low(fraction, count(*))
 * </pre>
 */
record BoundAggregates(Scaling scaling, Relation rows, Aggregates aggregates, boolean isGrouped) {
    /** The columns for the components of {@link Moments}, in their order. */
    private record Sampled(List<Scalar> moments) {
        Scalar count() {
            return moments.get(0);
        }

        Scalar sum() {
            return moments.get(2);
        }

        Scalar magnitudes() {
            return moments.get(5);
        }

        Scalar min() {
            return moments.get(7);
        }

        Scalar max() {
            return moments.get(8);
        }
    }

    /** The bound that the aggregate's side names. Most need rows that were sampled independently of each other. */
    Scalar of(Aggregate aggregate, boolean areRowsIndependent) {
        Scalar bound = ofFinite(aggregate, areRowsIndependent);
        boolean addsUp = RowAggregates.addsUpAmounts(aggregate) || Aggregates.SPREADS.contains(aggregate.name());
        if (!addsUp || !areRowsIndependent) {
            return bound;
        }
        return mayOverlookNonFinite(aggregate) ? withoutTail(aggregate) : unlessTailLacksNonFinite(bound, aggregate);
    }

    /** A tail that has only some of those values cannot tell which groups have none. Then only the argument itself, or a condition on its columns, rules them out. */
    private Scalar unlessTailLacksNonFinite(Scalar bound, Aggregate aggregate) {
        Inquiry inquiry = scaling.inquiry();
        if (nonFiniteInputsOf(aggregate).stream()
                .noneMatch(column -> inquiry.tail(column)
                        .filter(ColumnTail.Summary::lacksInfinite)
                        .isPresent())) {
            return bound;
        }
        return Survey.of(rows, aggregate, growthOf(aggregate).columns())
                .flatMap(survey -> survey.hasNonFinite(inquiry.findings(), scaling.variables()))
                .map(isOpen -> Numbers.choice(isOpen, new Constant(null, bound.type()), bound))
                .orElseGet(() -> withoutTail(aggregate));
    }

    /**
     * One infinity or NaN in an input can make a whole sum so, whatever function lies between. It is not overlooked if the tail that has it
     * is run through the query, and so opens the bounds of its own group alone.
     */
    private boolean mayOverlookNonFinite(Aggregate aggregate) {
        Growth growth = growthOf(aggregate);
        Growth.Reach reach = aggregate.side() == Side.LOW ? growth.below() : growth.above();
        return !(reach == Growth.Reach.KNOWN ? growth.columns() : Set.of()).containsAll(nonFiniteInputsOf(aggregate));
    }

    /** Those whose tails have such a value, or are not at hand. */
    private List<StoredColumn> nonFiniteInputsOf(Aggregate aggregate) {
        return new GrowthReader(rows, scaling.inquiry())
                .floatInputsOf(aggregate.arguments().getFirst()).stream()
                        .filter(column -> (column.table().isHistory()
                                        ? scaling.inquiry().limits(column).map(ColumnLimits::hasInfinite)
                                        : scaling.inquiry().tail(column).map(ColumnTail.Summary::hasInfinite))
                                .orElse(true))
                        .toList();
    }

    private Scalar ofFinite(Aggregate aggregate, boolean areRowsIndependent) {
        Scalar open = MissingIntervals.bound(aggregate.type());
        Scalar none = new Constant(null, aggregate.type());
        boolean isLow = aggregate.side() == Side.LOW;
        return switch (aggregate.name()) {
            case "min", "bool_and", "every" -> isLow ? none : aggregates.add(aggregate.withSide(Side.ESTIMATE));
            case "max", "bool_or" -> isLow ? aggregates.add(aggregate.withSide(Side.ESTIMATE)) : none;
            case String _ when !areRowsIndependent -> open;
            case "count" -> aggregate.distinct() ? distinct(aggregate) : count(aggregate);
            case "sum" ->
                Numbers.isNumber(aggregate.type())
                        ? moments(aggregate, scaling.inquiry().isGauged() ? Formula.LIMITED_SUM : Formula.SUM)
                        : open;
            case "avg" ->
                Numbers.isNumber(aggregate.type())
                        ? unlessOutdone(
                                moments(aggregate, Formula.AVERAGE),
                                aggregate,
                                aggregate.arguments().getFirst())
                        : open;
            case String name
            when Aggregates.SPREADS.contains(name) ->
                unlessOutdone(
                        spread(aggregate), aggregate, aggregate.arguments().getFirst());
            default ->
                Aggregates.quantileOf(aggregate).isPresent()
                        ? unlessOutdone(
                                quantile(aggregate),
                                aggregate,
                                aggregate.order().getFirst().value())
                        : open;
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
        Growth growth = growthOf(aggregate);
        Optional<Histogram> table = surveyOf(aggregate, growth);
        Growth.Reach reach = isLow ? growth.below() : growth.above();
        if (hasOnlyLimits(aggregate, growth, reach)) {
            return withinLimit(aggregate, formula);
        }
        boolean isOfWholeSites = isOfWholeSites(reach);
        boolean lacksRows = isOfWholeSites && !haveRowSamples();
        // The first rewriting knows of no sample of rows, and must still ask for these tails.
        Growth ofRow = isOfWholeSites
                ? GrowthReader.ofLoneRows(rows, scaling.inquiry())
                        .read(aggregate.arguments().getFirst())
                : growth;
        Optional<Histogram> surveyOfRows = isOfWholeSites ? surveyOf(aggregate, ofRow) : table;
        if (lacksRows && !isLow) {
            scaling.note(Caveat.NO_ROW_SAMPLE);
            return new Constant(null, aggregate.type());
        } else if (!isOfWholeSites
                && (reach == Growth.Reach.UNKNOWN || (table.isEmpty() && reach != Growth.Reach.NONE))) {
            return withoutTail(aggregate);
        }
        Sampled values = sampled(aggregate);
        Scalar extreme = isLow ? values.min() : values.max();
        boolean hasTail = isOfWholeSites ? !lacksRows : !growth.columns().isEmpty() && reach != Growth.Reach.NONE;
        boolean isSum = formula != Formula.AVERAGE;
        List<TailSums> own = new ArrayList<>();
        Optional<Scalar> hiddenInRows = Optional.empty();
        List<Relation.Scan> joined = isOfWholeSites ? JoinedSites.scansIn(rows) : List.of();
        if (hasTail && joined.isEmpty()) {
            own.add(groupTail(aggregate, extreme, isSum, isOfWholeSites, null));
        } else if (hasTail) {
            joined.forEach(scan -> own.add(groupTail(aggregate, extreme, isSum, true, scan)));
        }
        if (hasTail && isOfWholeSites) {

            Growth.Reach ofOneRow =
                    ofRow.columns().isEmpty() ? Growth.Reach.NONE : isLow ? ofRow.below() : ofRow.above();
            if (!hasTails(ofRow) || ofOneRow == Growth.Reach.UNKNOWN) {
                return withoutTail(aggregate);
            } else if (ofOneRow == Growth.Reach.KNOWN) {
                own.add(groupTail(aggregate, extreme, isSum, false, null));
                hiddenInRows = surveyOfRows.map(survey -> hidden(survey, aggregate.side(), extreme));
            }
        }
        List<Scalar> inputs = new ArrayList<>(values.moments);
        inputs.addAll(TailSums.componentsOf(own));
        Histogram histogram = table.orElse(Histogram.EMPTY);
        TableTail tail = isLow ? histogram.lowerTail() : histogram.upperTail();
        tail.numbers().mapToObj(Numbers::real).forEach(inputs::add);
        Scalar bound = formula.call(aggregate.side(), scaling.fraction(), inputs);
        if (hiddenInRows.isPresent()) {
            Scalar divisor = isSum ? scaling.fraction() : values.count();
            bound = Formula.WIDENED.call(
                    aggregate.side(),
                    scaling.fraction(),
                    List.of(bound, Reals.over(values.sum(), divisor), Reals.over(hiddenInRows.get(), divisor)));
        }
        if (scaling.inquiry().isGauged()) {
            bound = forAllGroups(bound, aggregate, values, own, reach == Growth.Reach.NONE ? 0 : growth.size());
        }
        bound = Numbers.stored(bound, aggregate.type());
        // Whatever the unseen sites hold only adds to amounts that are never negative.
        return lacksRows ? Numbers.onlyIf(Reals.compare(extreme, ">=", 0), bound) : bound;
    }

    /** Whether tails and surveys cannot bound this side even once they are at hand. No survey has another table's columns, such as a discount. */
    private boolean hasOnlyLimits(Aggregate aggregate, Growth growth, Growth.Reach reach) {
        boolean isUnknown = reach == Growth.Reach.UNKNOWN;
        if (scaling.isBySite(rows)) {
            return isUnknown && !scaling.hasSitesOfAnySize(rows);
        }
        boolean lacksSurvey = reach != Growth.Reach.NONE
                && !growth.columns().isEmpty()
                && Survey.of(rows, aggregate, growth.columns()).isEmpty();
        return scaling.inquiry().isGauged()
                && (lacksSurvey
                        || (isUnknown
                                && GrowthReader.isUntracked(
                                        aggregate.arguments().getFirst(), rows, scaling.inquiry())));
    }

    /** No tail shows the argument's outliers. So the few rows that a sample may lack are taken to lie at the {@link Limits} of the source. */
    private Scalar withinLimit(Aggregate aggregate, Formula formula) {
        Scalar limit = scaling.kinds().limits().of(aggregate.arguments().getFirst(), aggregate.side());
        if (Scalars.isNull(limit)) {
            // Limits come with the tails, and halves must not stand in for those meanwhile.
            Scalar open = withoutTail(aggregate);
            return scaling.inquiry().lacksTails() ? open : MissingIntervals.bound(aggregate.type());
        }
        boolean isSum = formula != Formula.AVERAGE;
        Sampled values = sampled(aggregate);
        List<Scalar> inputs = new ArrayList<>(values.moments);
        inputs.addAll(TailSums.NONE);
        Histogram.EMPTY.upperTail().numbers().mapToObj(Numbers::real).forEach(inputs::add);
        Scalar sign = signOf(aggregate.side());
        Scalar ofOneRow =
                Reals.times(sign, isSum ? limit : Reals.minus(limit, Reals.over(values.sum(), values.count())));
        Scalar lacking = Reals.over(
                Reals.times(Numbers.real(GroupTail.MOST_LACKING), ofOneRow),
                isSum ? scaling.fraction() : values.count());
        return FinalFunction.STORED_OR_NULL.call(
                aggregate.type(),
                Formula.EXTENDED.call(
                        aggregate.side(),
                        scaling.fraction(),
                        List.of(formula.call(aggregate.side(), scaling.fraction(), inputs), lacking)));
    }

    /** The bound that the automatic rate judges by. A sum of no sampled value has one too, and it allows for the {@link UnlistedGroups}. Without a tail, no value exceeds the size. */
    private Scalar forAllGroups(Scalar bound, Aggregate aggregate, Sampled values, List<TailSums> tails, double size) {
        boolean isSum = aggregate.name().equals("sum");
        boolean decides = scaling.inquiry().decidesBy(aggregate);
        Scalar sign = signOf(aggregate.side());
        Scalar fraction = scaling.fraction();
        Scalar mostUnsampled = Reals.over(Numbers.real(GroupTail.MOST_LACKING), fraction);
        Scalar estimate = Reals.over(Numbers.orZero(values.sum()), isSum ? fraction : values.count());
        Scalar magnitudes = Reals.over(Numbers.orZero(values.magnitudes()), fraction);
        if (tails.isEmpty()) {
            Scalar reachOfFew = Reals.plus(magnitudes, Reals.times(mostUnsampled, Numbers.real(size)));
            return isSum ? Reals.call("coalesce", bound, Reals.plus(estimate, Reals.times(sign, reachOfFew))) : bound;
        }
        Scalar ofBlank = TailSums.greatest(tails, tail -> tail.totalOfAtMost(mostUnsampled));
        Scalar isBlank = Scalars.call("is null", values.max());
        Scalar own = isSum ? Numbers.choice(isBlank, Reals.plus(estimate, Reals.times(sign, ofBlank)), bound) : bound;
        if (!isGrouped || !(isSum || decides)) {
            return own;
        }
        Scalar unlisted = TailSums.greatest(tails, tail -> {
            Scalar lack = decides ? UnlistedGroups.lackOfSum(tail.certainExcess(), magnitudes) : Reals.ZERO;
            return UnlistedGroups.greatest(
                    isSum
                            ? Numbers.choice(isBlank, tail.totalOfAtMost(mostUnsampled), lack)
                            : UnlistedGroups.lackOfMean(lack, values.count(), fraction));
        });
        return Formula.WIDENED.call(aggregate.side(), fraction, List.of(own, estimate, unlisted));
    }

    /** A gauged bound of a figure that does not grow with its group. It is open if the tail shows an absent group whose values dwarf all others'. */
    private Scalar unlessOutdone(Scalar bound, Aggregate figure, Scalar value) {
        if (!isGrouped || !scaling.inquiry().isGauged()) {
            return bound;
        }
        Aggregate mean =
                Aggregates.call("avg", figure.filter(), SqlType.DOUBLE, value).withSide(figure.side());
        Growth growth = growthOf(mean);
        if (growth.columns().isEmpty()
                || !hasTails(growth)
                || (figure.side() == Side.LOW ? growth.below() : growth.above()) != Growth.Reach.KNOWN) {
            return bound;
        }
        Function<String, Scalar> sampled = extreme ->
                aggregates.add(Aggregates.call(extreme, figure.filter(), SqlType.DOUBLE, Numbers.asDouble(value)));
        Scalar least = sampled.apply("min");
        Scalar most = sampled.apply("max");
        Scalar isOutdone = UnlistedGroups.areOutdone(
                Scalars.call("is null", most),
                groupTail(mean, figure.side() == Side.LOW ? least : most, false, false, null)
                        .largest(),
                Reals.call("greatest", most, Reals.minus(Reals.ZERO, least)));
        return Numbers.choice(isOutdone, new Constant(null, bound.type()), bound);
    }

    /** The inputs are the components of a {@link io.minitable.estimate.statistics.Spread}. */
    private Scalar spread(Aggregate aggregate) {
        Growth growth = growthOf(aggregate);
        Optional<Histogram> table = surveyOf(aggregate, growth);
        if (table.isEmpty() || growth.absolute().above() == Growth.Reach.UNKNOWN) {
            return withoutTail(aggregate);
        }
        boolean hasTail = !growth.columns().isEmpty();
        Sampled values = sampled(aggregate);
        List<Scalar> inputs = new ArrayList<>(values.moments);
        Scalar fourth = PlanFunction.POWER.call(
                SqlType.DOUBLE, Numbers.asDouble(aggregate.arguments().getFirst()), Numbers.real(4));
        inputs.add(aggregates.add(Aggregates.call("sum", aggregate.filter(), SqlType.DOUBLE, fourth)));
        inputs.add(Numbers.real(hasTail ? table.get().certainFrom() : 0));
        for (Side side : List.of(Side.LOW, Side.HIGH)) {
            Scalar extreme = side == Side.LOW ? values.min() : values.max();
            inputs.addAll(
                    hasTail
                            ? groupTail(aggregate.withSide(side), extreme, false, false, null)
                                    .components()
                            : TailSums.NONE);
        }
        Scalar variance = Formula.VARIANCE.call(aggregate.side(), scaling.fraction(), inputs);
        return Numbers.stored(
                aggregate.name().startsWith("stddev") ? Reals.call("sqrt", variance) : variance, aggregate.type());
    }

    /** What rows may add beyond the extreme, though neither the sample nor their column's tail shows them. */
    private Scalar hidden(Histogram survey, Side side, Scalar extreme) {
        List<Scalar> inputs = new ArrayList<>(List.of(Reals.times(signOf(side), extreme)));
        (side == Side.LOW ? survey.lowerTail() : survey.upperTail())
                .numbers()
                .mapToObj(Numbers::real)
                .forEach(inputs::add);
        return Formula.HIDDEN.call(Side.HIGH, scaling.fraction(), inputs);
    }

    private boolean isOfWholeSites(Growth.Reach reach) {
        return reach == Growth.Reach.UNKNOWN
                && scaling.isBySite(rows)
                && Trees.contains(rows, Relation.Aggregation.class::isInstance);
    }

    private boolean haveRowSamples() {
        return scaling.inquiry()
                .haveRowSamples(
                        scaling.rowScans(rows).filter(Relation.Scan::isBySite).toList());
    }

    private boolean hasTails(Growth growth) {
        return scaling.inquiry().findings().tails().keySet().containsAll(growth.columns());
    }

    private Growth growthOf(Aggregate aggregate) {
        Growth growth = new GrowthReader(rows, scaling.inquiry())
                .read(aggregate.arguments().getFirst());
        return nonFiniteInputsOf(aggregate).isEmpty() ? growth : growth.ofEitherSign();
    }

    private Optional<Histogram> surveyOf(Aggregate aggregate, Growth growth) {
        return growth.columns().isEmpty()
                ? Optional.of(Histogram.EMPTY)
                : Survey.of(rows, aggregate, growth.columns()).flatMap(scaling.inquiry()::histogram);
    }

    private Scalar withoutTail(Aggregate bound) {
        scaling.note(scaling.inquiry().lacksTails() ? Caveat.NO_TAIL : Caveat.UNKNOWN_TAIL);
        return new Constant(null, bound.type());
    }

    private static Scalar signOf(Side side) {
        return Numbers.real(side == Side.LOW ? -1 : 1);
    }

    private Sampled sampled(Aggregate aggregate) {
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
        return new Sampled(moments);
    }

    /** On the low side it is that of the negated values. */
    private TailSums groupTail(
            Aggregate aggregate,
            Scalar extreme,
            boolean reachesZero,
            boolean isOfWholeSites,
            Relation.@Nullable Scan shownBy) {
        scaling.note(isOfWholeSites ? Caveat.SITE_TOTALS : Caveat.OUTLIERS);
        Aggregate values =
                FollowTails.values(aggregate.arguments().getFirst(), aggregate.filter(), isOfWholeSites, shownBy);
        Scalar sign = signOf(aggregate.side());
        return new TailSums(
                aggregates.add(values),
                aggregates.add(FollowTails.weightsOf(values)),
                sign,
                Reals.times(sign, extreme),
                reachesZero,
                isOfWholeSites);
    }

    private Scalar apply(Formula formula, Aggregate aggregate, List<Scalar> inputs) {
        return Numbers.stored(formula.call(aggregate.side(), scaling.fraction(), inputs), aggregate.type());
    }
}
