package io.minitable.estimate;

import io.minitable.estimate.Meaning.Kind;
import io.minitable.estimate.ScalarReader.Read;
import io.minitable.sql.function.Monotonicity;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Unnest;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.Coercions;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Estimates the aggregates of one aggregation over sampled rows. */
final class RowAggregates {
    static final Set<String> EXTREMES = Set.of("min", "max", "bool_and", "bool_or", "every");

    private static final Set<String> KEEP_SHORT =
            Set.of("unnest", "string_to_array", "||", "generate_series", "greatest", "set size");

    private final Scaling scaling;
    private final Lineage input;
    private final Aggregation aggregation;
    private final List<Binding> keys;
    private final Aggregates aggregates;
    private final RowPath path;
    private final Map<List<Scalar>, Scalar> firstCopies = new HashMap<>();
    private Relation rows;
    private @Nullable Variable site;

    RowAggregates(Scaling scaling, Lineage input, Aggregation aggregation, List<Binding> keys, Aggregates aggregates) {
        this.scaling = scaling;
        this.input = input;
        this.aggregation = aggregation;
        this.keys = keys;
        this.aggregates = aggregates;
        this.path = RowPath.of(input.relation(), scaling);
        this.rows = input.relation();
    }

    /** The input, with the columns that the estimates have added. */
    Relation rows() {
        return rows;
    }

    /**
     * A group's sampled rows, but 1 if they are copies of one key. That takes a hash of each key, so it is found out only where
     * each key may well have its own group: where the groups are made of the key, or of nothing but the copied row.
     */
    Scalar sampledKeys(Scalar count) {
        if (repeatSites()) {
            return draws(null);
        }
        List<Scalar> values = keys.stream().map(Binding::value).toList();
        Set<Variable> grouped =
                Trees.variables(values.stream().map(path::inline).toList());
        boolean isOfCopiedRow = Trees.contains(rows, operator -> operator instanceof Join || operator instanceof Unnest)
                && Trees.scans(rows).stream()
                        .anyMatch(scan -> scaling.inquiry().isSampled(scan)
                                && scan.columns().containsAll(grouped));
        Optional<RepeatedRows.Marked> marked =
                !input.key().isUnique() && (isOfCopiedRow || input.key().mayFollowFrom(values))
                        ? new RepeatedRows(scaling).identified(rows)
                        : Optional.empty();
        if (marked.isEmpty()) {
            return count;
        }
        rows = marked.get().rows();
        return LoneGroups.keysAmong(
                count,
                aggregates.add(Scalars.aggregate("min", marked.get().column())),
                aggregates.add(Scalars.aggregate("max", marked.get().column())));
    }

    /** Whether each of a group's rows was drawn by itself. */
    private boolean areIndependent() {
        return input.key().isUniqueWithin(sharedInGroups());
    }

    private List<Scalar> sharedInGroups() {
        return aggregation.groupingSets().isEmpty()
                ? keys.stream().map(Binding::value).toList()
                : List.of();
    }

    Exposure exposureOf(Aggregate aggregate) {
        return Exposure.of(aggregate, input, sharedInGroups(), scaling);
    }

    /** Whether the copies that {@code unnest} makes of a row may well fall into different groups, as those for its tags do. */
    private boolean areGroupedByElement() {
        Set<Variable> grouped = Trees.variables(
                keys.stream().map(key -> path.inline(key.value())).toList());
        List<Unnest> unnests = Trees.operators(input.relation()).stream()
                .filter(Unnest.class::isInstance)
                .map(Unnest.class::cast)
                .toList();
        return aggregation.groupingSets().isEmpty()
                && !scaling.isBySite(input.relation())
                && Trees.scans(input.relation()).size() == 1
                && unnests.size() == 1
                && grouped.stream()
                        .anyMatch(column -> Definitions.in(input.relation())
                                .reaches(
                                        column,
                                        Binding.variables(unnests.getFirst().arrays())::contains))
                && new RepeatedRows(scaling).identified(rows).isPresent();
    }

    /** The bound for independent rows, which is open in a group that has two copies of a sampled one. */
    private Scalar unlessRepeated(Aggregate bound) {
        if (!areCopiesFew()) {
            scaling.note(Caveat.REPEATED_ELEMENTS);
            return MissingIntervals.bound(bound.type());
        }
        Scalar copies = Reals.minus(aggregates.add(Aggregates.countRows(null)), draws(null));
        return Numbers.stored(
                Formula.OPENED.call(bound.side(), scaling.fraction(), List.of(bounds().of(bound, true), copies)),
                bound.type());
    }

    /** Whether no row of the source has many copies in one group. A sample cannot show that of an array whose length is up to the data. */
    private boolean areCopiesFew() {
        List<Scalar> grouped = keys.stream().map(Binding::value).toList();
        return DistinctCopies.of(input.relation(), grouped, scaling)
                        .filter(copies -> copies.marks().isEmpty())
                        .isPresent()
                || Trees.operators(input.relation()).stream()
                        .filter(Unnest.class::isInstance)
                        .flatMap(unnest -> unnest.scalars().stream())
                        .allMatch(array -> isShort(path.inline(array)));
    }

    /** Whether the query's own text limits the length of an array or a text, or the positions of such an array. */
    private static boolean isShort(Scalar value) {
        return switch (value) {
            case Scalar _ when Trees.variables(value).isEmpty() -> true;
            case Scalar.Cast(Scalar operand, SqlType type) ->
                (operand.type().isInteger() && Coercions.isString(type.kind())) || isShort(operand);
            case Scalar.Call call ->
                call.name().equals("array")
                        || (KEEP_SHORT.contains(call.name())
                                && call.arguments().stream().allMatch(RowAggregates::isShort));
            default -> false;
        };
    }

    /** Whether a group may have several rows of one site, which are one draw. */
    boolean repeatSites() {
        return !areIndependent() && scaling.isBySite(input.relation());
    }

    /** The number of sampled keys or sites that have a row which passes the filter. */
    private Scalar draws(@Nullable Scalar filter) {
        if (site == null) {
            RepeatedRows.Marked marked = new RepeatedRows(scaling).withKey(rows);
            rows = marked.rows();
            site = marked.column();
        }
        return aggregates.add(
                new Aggregate("count", List.of(site), true, filter, List.of(), Side.ESTIMATE, SqlType.BIGINT));
    }

    /** Refuses an aggregate, as it was written, that these rows cannot be scaled for. */
    static void check(Aggregate aggregate, ScalarReader reader) {
        if (reader.read(aggregate).meaning().kind() == Kind.POSITIONAL) {
            throw Refusal.AGGREGATE_OF_SELECTION.error();
        }
        if (reader.input().shape() == Shape.PADDED_ROWS
                && !new Padding(reader).isSkippedBy(aggregate)
                && !EXTREMES.contains(aggregate.name())) {
            throw Refusal.AGGREGATE_OF_PADDING.error();
        }
    }

    Read estimate(Aggregate written) {
        Read read = valueOf(written);
        if (written.side() == Side.ESTIMATE) {
            return read;
        }
        Read estimate = valueOf(written.withSide(Side.ESTIMATE));
        return new Read(
                Variant.bound(read.scalar(), estimate.scalar()),
                read.meaning().with(estimate.meaning().monotonicity()));
    }

    private Read valueOf(Aggregate written) {
        String name = written.name();
        if (name.equals(ScaleAggregates.SAMPLE_ROWS)) {
            return new Read(
                    repeatSites() ? draws(written.filter()) : aggregates.add(Aggregates.countRows(written.filter())),
                    Meaning.STATISTIC.with(Monotonicity.INCREASING));
        }
        // All of a table is its own bound.
        Aggregate aggregate = scaling.rate().isWhole() ? written.withSide(Side.ESTIMATE) : written;
        if (aggregate.distinct() && name.equals("count")) {
            return distinctCount(aggregate);
        }
        if (aggregate.distinct() && !EXTREMES.contains(name) && !ScaleAggregates.LISTS.contains(name)) {
            throw Refusal.AGGREGATE_OF_DISTINCT.error();
        }
        if (aggregate.side() != Side.ESTIMATE) {
            return new Read(
                    areIndependent()
                                    || !areGroupedByElement()
                                    || EXTREMES.contains(name)
                                    || !Numbers.isNumber(aggregate.type())
                            ? bounds().of(aggregate, areIndependent())
                            : unlessRepeated(aggregate),
                    Meaning.STATISTIC);
        }
        Variable value = aggregates.add(aggregate);
        if (exposureOf(aggregate) == Exposure.LARGE_SITES) {
            scaling.note(Caveat.SITE_TOTALS);
        }
        if (ScaleAggregates.TOTALS.contains(name)) {
            return new Read(
                    checkedAcrossSites(aggregate, scaling.scale(name, value)),
                    new Meaning(Kind.TOTAL, isCount(aggregate) ? scaling.oneRow() : null));
        }
        scaling.noteUnscaled(name);
        Read read = switch (name) {
            case "min" -> new Read(extreme(aggregate, value, 0), Meaning.of(Kind.MINIMUM));
            case "max" -> new Read(extreme(aggregate, value, 1), Meaning.of(Kind.MAXIMUM));
            case "avg" -> new Read(checkedAcrossSites(aggregate, value), Meaning.STATISTIC);
            case "bool_or" -> new Read(value, Meaning.STATISTIC.with(Monotonicity.INCREASING));
            case "bool_and", "every" -> new Read(value, Meaning.STATISTIC.with(Monotonicity.DECREASING));
            default ->
                new Read(value, ScaleAggregates.LISTS.contains(name) ? Meaning.of(Kind.LIST) : Meaning.STATISTIC);
        };
        boolean isConstant = EXTREMES.contains(name)
                && (followsFromGroup(aggregate) || (read.meaning().kind().isExtreme() && isLabel(aggregate)));
        return isConstant ? new Read(read.scalar(), read.meaning().with(Monotonicity.CONSTANT)) : read;
    }

    /** The estimate of a total or a mean. It is checked as an {@link Extrapolation} if it is a distinct count of sites, or if a site counts in it by its size. */
    private Scalar checkedAcrossSites(Aggregate aggregate, Scalar estimate) {
        if (!isBare() || !scaling.hasSitesOfAnySize(input.relation())) {
            return estimate;
        }
        Function<Side, Scalar> bound = side -> bounds().of(aggregate.withSide(side), true);
        if (SiteBySite.isCountOfSites(aggregate) && areIndependent()) {
            return checkedCountOfSites(estimate, bound);
        } else if (!Extrapolation.weighsSitesBySize(aggregate, input, sharedInGroups(), scaling)) {
            return estimate;
        }
        Scalar isBounded = areIndependent() && Numbers.isNumber(aggregate.type()) && Trees.isMovable(aggregate)
                ? Logic.any(countsEachSiteOnce(aggregate), Extrapolation.isWithinTwofold(bound, estimate))
                : Logic.FALSE;
        return Extrapolation.checked(estimate, Logic.any(Logic.isNull(estimate), isBounded), isOfWholeTable());
    }

    private Scalar checkedCountOfSites(Scalar estimate, Function<Side, Scalar> bound) {
        scaling.note(Caveat.SITE_COUNTS);
        return Extrapolation.checkedCountOfSites(estimate, bound, isOfWholeTable());
    }

    /**
     * Beyond a window, a set operation or a second grouping, a large site may have no more rows than a small one, which its bounds cannot
     * tell. If no sampled site adds more than one there, the total is taken for a count of sites.
     */
    private Scalar countsEachSiteOnce(Aggregate total) {
        long steps = Trees.operators(input.relation()).stream()
                .filter(operator -> operator instanceof Aggregation
                        || operator instanceof Relation.Windowing
                        || operator instanceof Relation.SetOperation)
                .count();
        Figures figures = scaling.inquiry().figures();
        if (steps <= 1
                || total.arguments().stream().anyMatch(amount -> figures.mayGrow(amount) && !figures.isTotal(amount))) {
            return Logic.FALSE;
        }
        Scalar size = Reals.call("abs", total.arguments().getFirst());
        return Reals.compare(aggregates.add(Aggregates.call("max", total.filter(), SqlType.DOUBLE, size)), "<=", 1);
    }

    /** Whether its figures are estimates that no bounds come with. */
    private boolean isBare() {
        return !scaling.rate().isWhole() && ScaleAggregates.hasNoBounds(aggregation);
    }

    /** Whether all the rows of a group would give an expression the same value, each with its own in place of an extreme. */
    boolean isFixedWith(Scalar expression, Variable result, Aggregate extreme) {
        Scalar ofRow =
                Trees.substitute(expression, Map.of(result, extreme.arguments().getFirst()));
        return followsFromGroup(Aggregates.call(extreme.name(), extreme.filter(), ofRow.type(), ofRow));
    }

    /** The rows behind an aggregate whose operands are rewritten, and whose estimate is this column. */
    AggregateKinds.Input inputOf(Aggregate aggregate, Variable estimate) {
        boolean isFixed = followsFromGroup(aggregate);
        Variable count = aggregates.add(Aggregates.countRows(null));
        return new AggregateKinds.Input(
                false, isFixed, new SampledRows(aggregate, estimate, count, path, isFixed, true, scaling));
    }

    /** Whether all the rows of a group give the aggregate the same value, so that no missing row can change an extreme or a mean. */
    private boolean followsFromGroup(Aggregate aggregate) {
        return !keys.isEmpty()
                && aggregation.groupingSets().isEmpty()
                && aggregate.children().stream().allMatch(part -> path.followsFrom(part, keys));
    }

    /** Whether a minimum or a maximum names its group: a text, or a value of what the groups are made of, such as an hour's time. */
    private boolean isLabel(Aggregate extreme) {
        Set<Variable> grouped = Trees.variables(
                keys.stream().map(key -> path.inline(key.value())).toList());
        return Coercions.isString(extreme.type().kind())
                || grouped.containsAll(
                        Trees.variables(path.inline(extreme.arguments().getFirst())));
    }

    /** The maximum of a 0 or 1 is {@code bool_or} by another name. */
    private Scalar extreme(Aggregate aggregate, Variable value, int provable) {
        Scalar flag = aggregate.arguments().getFirst();
        if (!isOfWholeTable()
                || flag instanceof Constant
                || !Numbers.isNumber(flag.type())
                || !Thresholds.isIndicator(flag)) {
            return value;
        }
        Scalar isProved = Reals.compare(value, "=", provable);
        return scaling.provided(isProved, value, Refusal.NO_WITNESS);
    }

    private boolean isOfWholeTable() {
        return keys.isEmpty() && Trees.outerVariables(rows).isEmpty();
    }

    private BoundAggregates bounds() {
        return new BoundAggregates(scaling, input.relation(), aggregates, !keys.isEmpty());
    }

    private Read distinctCount(Aggregate count) {
        boolean isEstimate = count.side() == Side.ESTIMATE;
        Scalar counted = count.arguments().getFirst();
        // Distinct keys are sampled like rows, however often a join repeats them.
        boolean neverRepeats = input.shape() == Shape.ROWS
                && input.key().isUnique()
                && input.key().isNamedBy(counted);
        if (neverRepeats || input.key().followsFrom(count.arguments())) {
            var ofKeys = new Aggregate(
                    count.name(),
                    count.arguments(),
                    !neverRepeats,
                    count.filter(),
                    count.order(),
                    count.side(),
                    count.type());
            Function<Side, Scalar> bound = side -> repeatSites() && !input.key().isNamedBy(counted)
                    ? MissingIntervals.bound(count.type())
                    : bounds().count(ofKeys.withSide(side));
            Scalar seen = aggregates.add(ofKeys.withSide(Side.ESTIMATE));
            if (!isEstimate) {
                return new Read(capped(bound.apply(count.side()), counted, seen), Meaning.STATISTIC);
            }
            Scalar total = capped(scaling.scale("count", seen), counted, seen);
            return new Read(
                    isBare() && scaling.hasSitesOfAnySize(input.relation())
                            ? checkedCountOfSites(total, side -> capped(bound.apply(side), counted, seen))
                            : total,
                    new Meaning(Kind.TOTAL, scaling.oneRow()));
        }
        if (isEstimate) {
            scaling.note(Caveat.DISTINCT);
        }
        Aggregate once = input.key().isUnique() ? count : withoutCopies(count);
        Scalar seen = aggregates.add(once.withSide(Side.ESTIMATE));
        Function<Side, Scalar> value = side -> capped(bounds().distinct(once.withSide(side)), counted, seen);
        var meaning = new Meaning(Kind.STATISTIC, isEstimate ? scaling.oneRow() : null);
        Optional<Long> fewValues = count.side() == Side.HIGH ? Optional.empty() : fewValuesOf(count);
        if (fewValues.isPresent()) {
            // A thin group cannot have shown more values than it has rows, and comes near to more by chance.
            return new Read(
                    Extrapolation.atMost(value.apply(count.side()), seen, fewValues.get()),
                    fewValues.get() < ThinGroups.ROWS ? meaning : meaning.with(Monotonicity.NONE));
        }
        Scalar estimate = value.apply(count.side());
        if (!isBare()) {
            return new Read(estimate, meaning);
        }
        // If no value was seen only once, nothing is extrapolated. Only those that are too rare to be sampled are
        // missing.
        Scalar isBounded = Logic.any(
                Reals.compare(aggregates.add(SampleAggregates.valuesSeen(once, 1)), "=", 0),
                Reals.compare(seen, "=", 0),
                Extrapolation.isWithinTwofold(value, estimate));
        return new Read(Extrapolation.checked(estimate, isBounded, isOfWholeTable()), meaning);
    }

    /** A count of all the rows is not extrapolated, and so has nothing to cap. */
    private Scalar capped(Scalar estimate, Scalar counted, Scalar seen) {
        return scaling.rate().isWhole()
                ? estimate
                : new DistinctCap(path, keys, scaling.variables()).apply(estimate, counted, seen);
    }

    private Optional<Long> fewValuesOf(Aggregate count) {
        return Survey.of(input.relation(), count, Set.of())
                .filter(survey -> !survey.value().type().kind().isArray()
                        && !scaling.rate().isWhole()
                        && scaling.inquiry().isSampled(survey.scan()))
                .flatMap(scaling.inquiry()::fewValues);
    }

    /** Counts each sampled row once in each group. Subtotals would need that done again for each of their sets. */
    private Aggregate withoutCopies(Aggregate count) {
        if (!aggregation.groupingSets().isEmpty()) {
            throw Refusal.SUBTOTALS_OF_COPIES.error();
        }
        List<Scalar> sameness = new ArrayList<>(count.children());
        keys.forEach(key -> sameness.add(key.value()));
        Scalar isFirst = firstCopies.computeIfAbsent(sameness, _ -> {
            Optional<DistinctCopies> apart = DistinctCopies.of(rows, sameness, scaling);
            if (apart.isPresent()) {
                rows = apart.get().rows();
                return Scalars.and(apart.get().conditions());
            }
            RepeatedRows.Marked numbered = new RepeatedRows(scaling).numbered(rows, sameness);
            rows = numbered.rows();
            return Reals.compare(numbered.column(), "=", 1);
        });
        if (isFirst.equals(Scalar.Constant.TRUE)) {
            return count;
        }
        Scalar filter = count.filter() == null ? isFirst : Scalars.and(List.of(count.filter(), isFirst));
        return new Aggregate(count.name(), count.arguments(), true, filter, count.order(), count.side(), count.type());
    }

    /** Whether it is a sum or an average in which one row may count for far more than another. */
    static boolean addsUpAmounts(Aggregate aggregate) {
        return Set.of("sum", "avg").contains(aggregate.name()) && !isCount(aggregate);
    }

    static boolean isCount(Aggregate total) {
        return total.name().equals("count")
                || Thresholds.isIndicator(total.arguments().getFirst());
    }
}
