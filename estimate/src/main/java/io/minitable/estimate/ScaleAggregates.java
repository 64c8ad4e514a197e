package io.minitable.estimate;

import io.minitable.estimate.Meaning.Kind;
import io.minitable.estimate.ScalarReader.Read;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Scales the first aggregation over sampled rows. A later one may add up all its totals. If it does anything else with them,
 * or if estimates have picked its rows, it gets a {@link Probe}.
 *
 * <pre>
 * Aggregation[k; count(*), avg(x)](sample)  →  Project[k, n × 100, a](Aggregation[k; n = count(*), a = avg(x)](sample))
 * </pre>
 */
final class ScaleAggregates {
    static final String SAMPLE_ROWS = "minitable_sample_rows";
    static final Set<String> TOTALS = Set.of("count", "sum", "regr_count", "regr_sxx", "regr_syy", "regr_sxy");
    static final Set<String> LISTS = Set.of("string_agg", "array_agg", "json_agg", "jsonb_agg");

    private final Scaling scaling;
    private final ScalarReader reader;
    private final GroupAggregates ofGroups;
    private final Lineage input;
    private final Aggregates aggregates;

    private final Map<Variable, Meaning> meanings = new HashMap<>();

    /** The results that a probe would compare, and whether each is a total. */
    private final Map<Variable, Boolean> compared = new LinkedHashMap<>();

    private boolean dependsOnGrouping;
    private boolean picksGroups;
    private boolean hasEstimatedKey;
    private boolean weighsGroupsAlike;

    ScaleAggregates(Scaling scaling, ScalarReader reader) {
        this.scaling = scaling;
        this.reader = reader;
        this.ofGroups = new GroupAggregates(reader);
        this.input = reader.input();
        this.aggregates = new Aggregates(scaling.variables());
    }

    Lineage apply(Aggregation aggregation) {
        List<Scalar> census = aggregation.aggregates().isEmpty()
                ? List.of()
                : new CheckDecisions(reader)
                        .censusOfKeys(
                                aggregation.keys().stream().map(Binding::value).toList(), input.relation());
        List<Binding> keys = reader.readAll(aggregation.keys(), meanings);
        // The total or the rank of a joined group only labels it.
        hasEstimatedKey = meanings.values().stream().anyMatch(key -> key.kind() == Kind.STATISTIC);
        boolean isPlain = aggregation.groupingSets().isEmpty();
        boolean isByKey = hasGroupsOfOneKey(keys, aggregation.groupingSets());
        if (isByKey && (keys.isEmpty() || !isPlain)) {
            throw (isPlain ? Refusal.INDIRECT_LOOKUP : Refusal.SUBTOTALS_OF_KEYS).error();
        }
        boolean isExact = isByKey || input.shape() == Shape.COMPLETE;
        boolean isDistinct = aggregation.aggregates().isEmpty();
        boolean mergesRows = !isDistinct
                && (!isPlain
                        || !input.key()
                                .isUniqueOn(keys.stream().map(Binding::value).toList()));
        if (mergesRows) {
            keys.forEach(key -> checkKey(meanings.getOrDefault(key.variable(), Meaning.EXACT), isExact));
        }
        var ofRows = new RowAggregates(scaling, input, aggregation, keys, aggregates);
        List<Binding> results = new ArrayList<>();
        for (Binding binding : aggregation.aggregates()) {
            Read result = boundOfCheckedExtreme(binding, isExact, mergesRows, ofRows)
                    .orElseGet(() -> estimate(binding, isExact, mergesRows, ofRows));
            meanings.put(
                    binding.variable(),
                    result.meaning().perGroup(result.meaning().isPerGroup() && !keys.isEmpty()));
            results.add(new Binding(binding.variable(), result.scalar()));
        }

        boolean isCountable = !isExact && input.shape() != Shape.SELECTION;
        boolean hasBareTotals = !scaling.rate().isWhole() && !keys.isEmpty() && hasBareTotals(aggregation);
        Variable support = isCountable
                ? addSupport(
                        results, hasBareTotals || ofRows.repeatSites() ? ofRows::sampledKeys : UnaryOperator.identity())
                : null;
        if (support != null) {
            scaling.noteGrouping(support, groupingBy(keys, hasBareTotals));
        }
        reader.kinds().detach(Binding.variables(keys));
        Relation rows = withRivalsTested(doubted(Conditions.filter(ofRows.rows(), census)), aggregation);
        Relation relation = !isPlain
                        && support != null
                        && scaling.groupingOf(support)
                                .filter(Grouping::mayBeLone)
                                .isPresent()
                ? withLevelsTested(rows, keys, aggregation, results, support)
                : aggregates.over(rows, keys, aggregation.groupingSets(), results);
        if (dependsOnGrouping && input.shape() == Shape.GROUPS) {
            scaling.note(Caveat.RARE_GROUPS);
        }
        if (!isDistinct && !isByKey && (mergesRows || !isExact)) {
            relation = probed(relation, keys, support);
        }

        if (isExact) {
            RowKey key = isByKey ? keyOfSampled(keys) : keyOf(aggregation);
            return new Lineage(relation, input.shape(), key, meanings, input.readsSample(), null);
        }
        if (isDistinct && !keys.isEmpty()) {
            scaling.note(Caveat.RARE_GROUPS);
        }
        if (support != null && needsEnoughSites(aggregation)) {
            relation = ThinGroups.withEnoughSites(relation, support);
        }
        return new Lineage(relation, shapeOf(keys), keyOf(aggregation), meanings, true, support);
    }

    /** A site may have several groups, as by host and day. */
    private RowKey keyOfSampled(List<Binding> keys) {
        RowKey grouped = input.key().grouped(keys);
        return scaling.isBySite(input.relation()) ? grouped : new RowKey(grouped.parts(), List.of(), true);
    }

    private boolean needsEnoughSites(Aggregation aggregation) {
        return !scaling.rate().isWhole() && scaling.hasSitesOfAnySize(input.relation()) && hasNoBounds(aggregation);
    }

    private Relation withLevelsTested(
            Relation rows, List<Binding> keys, Aggregation aggregation, List<Binding> results, Variable support) {
        Scalar[] grouped = Binding.variables(keys).toArray(Scalar[]::new);
        Binding level = scaling.variables()
                .bind("level", aggregates.add(Aggregates.call("grouping", null, SqlType.INTEGER, grouped)));
        Relation levels = aggregates.over(rows, keys, aggregation.groupingSets(), Trees.append(results, level));
        return new Project(
                LoneGroups.tested(levels, support, List.of(level.variable())),
                Binding.passThrough(levels.columns().subList(0, levels.columns().size() - 1)));
    }

    private boolean hasGroupsOfOneKey(List<Binding> keys, List<List<Variable>> groupingSets) {
        RowKey key = input.key().projected(keys);
        return input.shape() == Shape.ROWS
                && (groupingSets.isEmpty()
                        ? key.followsFrom(Binding.variables(keys))
                        : groupingSets.stream().anyMatch(key::followsFrom));
    }

    private Grouping groupingBy(List<Binding> keys, boolean hasBareTotals) {
        boolean isOfRows = input.shape().isRows();
        boolean isOfKey = isOfRows
                ? input.key().mayFollowFrom(keys.stream().map(Binding::value).toList())
                : scaling.groupingOf(input).filter(Grouping::isOfKey).isPresent();
        return new Grouping(
                Binding.variables(keys),
                hasBareTotals,
                isOfKey,
                !isOfRows || !input.key().isUnique(),
                isOfKey && isOfRows ? List.of() : LoneGroups.spansAmong(keys, input.relation()),
                KeySurvey.of(input.relation(), keys).stream()
                        .filter(key -> scaling.inquiry().isSampled(key.values().scan()))
                        .toList());
    }

    private boolean hasBareTotals(Aggregation aggregation) {
        return meanings.values().stream().anyMatch(meaning -> meaning.kind() == Kind.TOTAL) && hasNoBounds(aggregation);
    }

    static boolean hasNoBounds(Aggregation aggregation) {
        return aggregation.aggregates().stream()
                .allMatch(column -> ((Aggregate) column.value()).side() == Side.ESTIMATE);
    }

    private Shape shapeOf(List<Binding> keys) {
        if (keys.isEmpty()) {
            return Shape.COMPLETE;
        }
        boolean isPositional = meanings.values().stream().anyMatch(meaning -> meaning.kind() == Kind.POSITIONAL);
        return input.shape() == Shape.SELECTION || isPositional ? Shape.SELECTION : Shape.GROUPS;
    }

    private static RowKey keyOf(Aggregation aggregation) {
        return aggregation.groupingSets().isEmpty()
                ? RowKey.of(Binding.variables(aggregation.keys()), false)
                : RowKey.UNKNOWN;
    }

    private void checkKey(Meaning key, boolean isExact) {
        if (key.kind() == Kind.POSITIONAL && (key.isPerGroup() || !isExact)) {
            throw Refusal.AGGREGATE_OF_SELECTION.error();
        }
        // Ranks may be keys, as in a chart of the top five and the rest.
        if (key.isPerGroup() || (input.shape().isGroups() && key.kind().isEstimate() && key.kind() != Kind.RANK)) {
            dependsOnGrouping = true;
            picksGroups = true;
        }
    }

    /**
     * In a judged query an extreme of sampled rows is {@linkplain PartialAnswers exact or refused}, and so is its own bound. Power BI has one in
     * each distinct count, as in {@code count(DISTINCT x) + max(CASE WHEN x IS NULL THEN 1 ELSE 0 END)}.
     */
    private Optional<Read> boundOfCheckedExtreme(
            Binding binding, boolean isExact, boolean mergesRows, RowAggregates ofRows) {
        Aggregate bound = (Aggregate) binding.value();
        if (!scaling.isJudged()
                || isExact
                || !input.shape().isRows()
                || bound.side() == Side.ESTIMATE
                || !RowAggregates.EXTREMES.contains(bound.name())
                || restsOnEstimates(reader.counting().read(bound, Claims.BOTH).meaning())) {
            return Optional.empty();
        }
        Read extreme =
                estimate(new Binding(binding.variable(), bound.withSide(Side.ESTIMATE)), false, mergesRows, ofRows);
        ValueKind kind = reader.kinds().of(binding.variable()).kind();
        reader.kinds().declare(binding.variable(), ValueKind.EXACT);
        return Optional.of(new Read(extreme.scalar(), Meaning.STATISTIC))
                .filter(_ -> kind instanceof ValueKind.Bound || kind instanceof ValueKind.Exact);
    }

    private Read estimate(Binding binding, boolean isExact, boolean mergesRows, RowAggregates ofRows) {
        Aggregate written = (Aggregate) binding.value();
        if (written.name().equals("grouping")) {
            scaling.allowedBounds().declare(binding.variable(), Exposure.OPERANDS);
            return new Read(aggregates.add(written), Meaning.EXACT);
        }
        // A number that is made of many rows or groups allows for a few that are in doubt.
        boolean isCounting = !input.key().isUniqueOn(List.of()) && Numbers.isNumber(written.type());
        Read read = (isCounting ? reader.counting() : reader).read(written, Claims.BOTH);
        Meaning operands = read.meaning();
        Aggregate aggregate = (Aggregate) read.scalar();
        if (!isExact && written.name().equals("bit_xor")) {
            throw Refusal.CHECKSUM.error();
        }
        if ((!isExact && input.shape() == Shape.SELECTION)
                || (operands.kind() == Kind.POSITIONAL && (mergesRows || !isExact))) {
            throw Refusal.AGGREGATE_OF_SELECTION.error();
        }
        boolean isOfRows = !isExact && input.shape().isRows();
        boolean isOfGroups = (!isExact && !isOfRows) || (operands.isPerGroup() && mergesRows);
        if (isOfGroups && (isOfRows || ofGroups.dependsOnGrouping(written))) {
            dependsOnGrouping = true;
            picksGroups |= ofGroups.picks(written);
            weighsGroupsAlike |= ofGroups.weighsGroupsAlike(written);
            aggregate = (Aggregate) ThinGroups.doubtedForEachRow(aggregate, scaling);
            aggregate = isOfRows ? aggregate : ofGroups.withAbsenceDoubted(aggregate);
        }
        if (isComparable(written, operands, isOfRows)) {
            compared.put(binding.variable(), TOTALS.contains(written.name()));
        }
        scaling.allowedBounds()
                .declare(binding.variable(), isOfRows ? ofRows.exposureOf(aggregate) : ofGroups.exposureOf(written));
        Read result;
        if (isOfRows) {
            RowAggregates.check(written, reader);

            result = written.side() != Side.ESTIMATE && restsOnEstimates(operands)
                    ? openSide(written)
                    : ofRows.estimate(aggregate);
        } else {
            result = isExact && !operands.kind().isEstimate()
                    ? ofExact(aggregate)
                    : ofEstimates(ofGroups.withRoundingDoubted(aggregate, written), written);
        }
        var rows = isOfRows
                ? ofRows.inputOf(aggregate, binding.variable())
                : new AggregateKinds.Input(isExact, false, null);
        reader.kinds()
                .declare(binding.variable(), new AggregateKinds(reader).ofAggregate(written, binding.variable(), rows));
        if (isOfRows && RowAggregates.EXTREMES.contains(written.name())) {
            reader.kinds()
                    .noteFixed(
                            binding.variable(),
                            expression -> ofRows.isFixedWith(expression, binding.variable(), written));
        }
        boolean mayLackValues = isOfRows
                || (mergesRows
                        && !operands.kind().isEstimate()
                        && scaling.absentGroups().mayBeAmong(input, written.children()));
        if (mayLackValues && LISTS.contains(written.name())) {
            scaling.note(Caveat.LIST);
        }
        return new Read(
                mayLackValues && RowAggregates.EXTREMES.contains(written.name())
                        ? PartialAnswers.checkedExtreme(binding.variable(), result.scalar(), scaling)
                        : result.scalar(),
                result.meaning().perGroup(isExact && operands.isPerGroup()));
    }

    /** Whether an estimate decides which rows count, or for how much. No bound allows for that estimate's own error. */
    private boolean restsOnEstimates(Meaning operands) {
        return !scaling.rate().isWhole()
                && (operands.kind().isEstimate() || hasEstimatedKey || scaling.isPickedByEstimate(input.relation()));
    }

    private static Read openSide(Aggregate bound) {
        return new Read(MissingIntervals.bound(bound.type()), Meaning.STATISTIC);
    }

    /** An extreme or a distinct count of rows moves with the rate anyway, and a mean of them by chance alone. */
    private boolean isComparable(Aggregate aggregate, Meaning operands, boolean isOfRows) {
        return aggregate.side() == Side.ESTIMATE
                && !aggregate.name().equals(SAMPLE_ROWS)
                && !ofGroups.carriesLabel(aggregate)
                && (!isOfRows
                        || operands.kind().isEstimate()
                        || (TOTALS.contains(aggregate.name()) && !aggregate.distinct()));
    }

    /** Nothing is missing, so nothing is scaled, and an exact value is its own bound. */
    private Read ofExact(Aggregate aggregate) {
        return new Read(
                aggregates.add(
                        aggregate.name().equals(SAMPLE_ROWS)
                                ? Aggregates.countRows(aggregate.filter())
                                : aggregate.withSide(Side.ESTIMATE)),
                Meaning.EXACT);
    }

    private Read ofEstimates(Aggregate aggregate, Aggregate written) {
        Variable support = input.support();
        if (aggregate.name().equals(SAMPLE_ROWS)) {
            return support == null
                    ? ofExact(aggregate)
                    : new Read(Numbers.stored(sumOf(support, aggregate.filter()), SqlType.BIGINT), Meaning.STATISTIC);
        }
        if (aggregate.side() != Side.ESTIMATE && !scaling.rate().isWhole()) {
            return openSide(aggregate);
        }
        Meaning meaning = Meaning.STATISTIC;
        if (ofGroups.isSumOfTotals(written)) {
            scaling.noteSumOfTotals();
            meaning = reader.read(written.arguments().getFirst()).meaning();
        } else if (ofGroups.carriesLabel(written)) {
            Kind kind = reader.read(written).meaning().kind();
            meaning = kind.isPlace() ? Meaning.of(Kind.ORDINAL) : Meaning.STATISTIC;
            if (!kind.isEstimate()) {
                scaling.noteUnscaled(written.name());
            }
        }
        return new Read(aggregates.add(aggregate.withSide(Side.ESTIMATE)), meaning);
    }

    private Variable sumOf(Variable support, @Nullable Scalar filter) {
        return aggregates.add(Aggregates.call("sum", filter, SqlType.BIGINT, support));
    }

    private @Nullable Variable addSupport(List<Binding> results, UnaryOperator<Scalar> withoutCopies) {
        Variable below = input.support();
        if (!input.shape().isRows() && below == null) {
            return null;
        }
        Variable rows = below == null || input.shape().isRows()
                ? aggregates.add(Aggregates.countRows(null))
                : sumOf(below, null);
        scaling.noteSupport(rows);
        results.add(scaling.variables().bind("support", input.shape().isRows() ? withoutCopies.apply(rows) : rows));
        return results.getLast().variable();
    }

    private Relation doubted(Relation rows) {
        if (!dependsOnGrouping) {
            return rows;
        }
        Lineage groups = input.with(rows);
        if (input.shape() == Shape.GROUPS && !picksGroups) {
            groups = groups.with(ThinGroups.present(rows, Probe.Test.NOT_EMPTY));
        }
        Variable support = input.support();
        if (input.shape() == Shape.GROUPS && weighsGroupsAlike && support != null) {
            groups = groups.with(ThinGroups.withFewStrays(groups.relation(), support, scaling));
        }
        if (input.shape().isGroups()) {
            groups = picksGroups && input.shape() == Shape.GROUPS
                    ? ThinGroups.picked(groups, Probe.Test.FILLED_IF_TESTED)
                    : ThinGroups.doubted(groups);
        }
        return input.meanings().values().stream().anyMatch(Meaning::isPerGroup)
                ? ThinGroups.doubtedForEachRow(groups.relation(), scaling)
                : groups.relation();
    }

    private Relation withRivalsTested(Relation groups, Aggregation aggregation) {
        List<Scalar> keys = aggregation.keys().stream().map(Binding::value).toList();
        Relation tested = groups;
        for (Binding result : aggregation.aggregates()) {
            tested = ofGroups.withRivalsTested(tested, (Aggregate) result.value(), keys);
        }
        return Cuts.withBarsTested(tested, aggregation.scalars(), reader);
    }

    /** Leading groups that are only broken down further are still a listing of them, which needs no probe. */
    private Relation probed(Relation results, List<Binding> keys, @Nullable Variable support) {
        Relation groups = results.inputs().getFirst();
        if (!Probe.hasUntested(groups, Variant::isDoubt, _ -> false)) {
            return results;
        }
        RowPath path = RowPath.of(input.relation(), scaling);
        if (!dependsOnGrouping && !Probe.hasUntested(groups, Variant::isDoubt, part -> path.isListedBy(part, keys))) {
            return results;
        }
        if (!Trees.outerVariables(results).isEmpty()) {
            return new Filter(results, Variant.suspect(Constant.TRUE));
        }
        List<Variable> buckets = Binding.variables(keys);
        Relation probed = GroupAggregates.probed(Probe.Test.STABLE_AGGREGATES, results, buckets, compared);
        return probed.equals(results) && support != null
                ? Probe.of(
                                Probe.Test.STABLE_AGGREGATES,
                                results,
                                buckets,
                                List.of(Variant.weighted(support)),
                                List.of())
                        .attached()
                : probed;
    }
}
