package io.minitable.sql.estimate;

import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.type.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Scales the first aggregation over sampled rows, and lets later ones only add up its totals.
 *
 * <pre>
 * Aggregation[k; count(*), avg(x)](sample)  →  Project[k, n × 100, a](Aggregation[k; n = count(*), a = avg(x)](sample))
 * </pre>
 */
final class ScaleAggregates {
    static final String SAMPLE_ROWS = "minitable_sample_rows";
    static final Set<String> TOTALS = Set.of("count", "sum", "regr_count", "regr_sxx", "regr_syy", "regr_sxy");
    private static final Set<String> EXTREMES = Set.of("min", "max", "bool_and", "bool_or", "every");
    static final Set<String> LISTS = Set.of("string_agg", "array_agg", "json_agg", "jsonb_agg");

    private final Scaling scaling;
    private final ScalarReader reader;
    private final Lineage input;
    private final Aggregates aggregates;
    private final Map<Variable, Meaning> meanings = new HashMap<>();

    ScaleAggregates(Scaling scaling, ScalarReader reader) {
        this.scaling = scaling;
        this.reader = reader;
        this.input = reader.input();
        this.aggregates = new Aggregates(scaling.variables());
    }

    Lineage apply(Aggregation aggregation) {
        List<Binding> keys = reader.readAll(aggregation.keys(), meanings);
        boolean isPlain = aggregation.groupingSets().isEmpty();
        boolean isByKey = hasGroupsOfOneKey(keys, aggregation.groupingSets());
        if (isByKey && (keys.isEmpty() || !isPlain)) {
            throw (isPlain ? Refusal.INDIRECT_LOOKUP : Refusal.SUBTOTALS_OF_KEYS).error();
        }
        boolean isExact = isByKey || input.shape() == Shape.COMPLETE;
        boolean mergesRows = !isPlain
                || !input.key().isUniqueOn(keys.stream().map(Binding::value).toList());
        if (!aggregation.aggregates().isEmpty() && (mergesRows || !isExact)) {
            checkKeys(keys, isExact);
        }
        List<Binding> results = new ArrayList<>();
        for (Binding binding : aggregation.aggregates()) {
            ScalarReader.Read read = reader.read(binding.value());
            Aggregate aggregate = (Aggregate) read.scalar();
            ScalarReader.Read result = aggregate.name().equals("grouping")
                    ? new ScalarReader.Read(aggregates.add(binding.value()), Meaning.EXACT)
                    : isExact ? ofComplete(aggregate, read.meaning(), mergesRows) : ofSample(aggregate, read.meaning());
            meanings.put(
                    binding.variable(), result.meaning().perGroup(read.meaning().isPerGroup() && !keys.isEmpty()));
            results.add(new Binding(binding.variable(), result.scalar()));
        }
        Variable support = isExact || results.isEmpty() ? null : addSupport(results);
        Relation relation = aggregates.over(input.relation(), keys, aggregation.groupingSets(), results);
        if (isExact) {
            RowKey key = isByKey ? new RowKey(input.key().projected(keys).parts(), true, true) : keyOf(aggregation);
            return new Lineage(relation, input.shape(), key, meanings, input.readsSample(), null);
        }
        return new Lineage(relation, shapeOf(aggregation), keyOf(aggregation), meanings, true, support);
    }

    private boolean hasGroupsOfOneKey(List<Binding> keys, List<List<Variable>> groupingSets) {
        RowKey key = input.key().projected(keys);
        return input.shape() == Shape.ROWS
                && (groupingSets.isEmpty()
                        ? key.followsFrom(Binding.variables(keys))
                        : groupingSets.stream().anyMatch(key::followsFrom));
    }

    private Shape shapeOf(Aggregation aggregation) {
        if (aggregation.keys().isEmpty()) {
            return Shape.COMPLETE;
        }
        return aggregation.aggregates().isEmpty() ? Shape.SELECTION : Shape.GROUPS;
    }

    private static RowKey keyOf(Aggregation aggregation) {
        return aggregation.groupingSets().isEmpty()
                ? RowKey.of(Binding.variables(aggregation.keys()), false)
                : RowKey.UNKNOWN;
    }

    private void checkKeys(List<Binding> keys, boolean isExact) {
        for (Binding key : keys) {
            Meaning meaning = meanings.getOrDefault(key.variable(), Meaning.EXACT);
            if (isExact && !meaning.isPerGroup()) {
                continue;
            }
            Meaning.Kind kind = meaning.kind();
            if (kind == Meaning.Kind.POSITIONAL) {
                throw Refusal.AGGREGATE_OF_SELECTION.error();
            }
            // Ranks may be keys, as in a chart of the top five and the rest.
            if (kind.isEstimate() && kind != Meaning.Kind.RANK && !input.shape().isRows()) {
                throw Refusal.AGGREGATE_OF_GROUPS.error();
            }
        }
    }

    private @Nullable Variable addSupport(List<Binding> results) {
        Variable below = input.support();
        if (!input.shape().isRows() && below == null) {
            return null;
        }
        Aggregate rows = below == null || input.shape().isRows()
                ? Aggregates.countRows(null)
                : Aggregates.call("sum", null, SqlType.BIGINT, below);
        results.add(scaling.variables().bind("support", aggregates.add(rows)));
        return results.getLast().variable();
    }

    /** Nothing is missing, so nothing is scaled, and an exact value is its own bound. */
    private ScalarReader.Read ofComplete(Aggregate aggregate, Meaning operands, boolean mergesRows) {
        if (aggregate.name().equals(SAMPLE_ROWS)) {
            return new ScalarReader.Read(aggregates.add(Aggregates.countRows(aggregate.filter())), Meaning.EXACT);
        }
        if (!operands.kind().isEstimate()) {
            return new ScalarReader.Read(aggregates.add(aggregate.withSide(Side.ESTIMATE)), Meaning.EXACT);
        }
        if (isSumOfTotals(aggregate, reader)) {
            return ofEstimates(
                    aggregate, reader.read(aggregate.arguments().getFirst()).meaning());
        }
        if (operands.isPerGroup() && mergesRows) {
            throw Refusal.AGGREGATE_OF_ESTIMATES.error();
        }
        return ofEstimates(aggregate, Meaning.STATISTIC);
    }

    private ScalarReader.Read ofEstimates(Aggregate aggregate, Meaning meaning) {
        return aggregate.side() == Side.ESTIMATE
                ? new ScalarReader.Read(aggregates.add(aggregate), meaning)
                : new ScalarReader.Read(new Constant(null, aggregate.type()), Meaning.STATISTIC);
    }

    private ScalarReader.Read ofSample(Aggregate aggregate, Meaning operands) {
        if (input.shape().isRows()) {
            checkRows(aggregate, operands, reader);
            return ofRows(aggregate);
        }
        if (!input.shape().isGroups() || !isSumOfTotals(aggregate, reader)) {
            throw (input.shape().isGroups() ? Refusal.AGGREGATE_OF_GROUPS : Refusal.AGGREGATE_OF_SELECTION).error();
        }
        scaling.noteSumOfTotals();
        return ofEstimates(
                aggregate, reader.read(aggregate.arguments().getFirst()).meaning());
    }

    static boolean isSumOfTotals(Aggregate aggregate, ScalarReader reader) {
        Scalar filter = aggregate.filter();
        return aggregate.name().equals("sum")
                && !aggregate.distinct()
                && reader.read(aggregate.arguments().getFirst()).meaning().kind() == Meaning.Kind.TOTAL
                && (filter == null || !reader.read(filter).meaning().kind().isEstimate());
    }

    static void checkRows(Aggregate aggregate, Meaning operands, ScalarReader reader) {
        if (operands.kind() == Meaning.Kind.POSITIONAL) {
            throw Refusal.AGGREGATE_OF_SELECTION.error();
        }
        if (operands.isPerGroup()) {
            throw Refusal.AGGREGATE_OF_ESTIMATES.error();
        }
        if (reader.input().shape() == Shape.PADDED_ROWS
                && !new Padding(reader).isSkippedBy(aggregate)
                && !EXTREMES.contains(aggregate.name())) {
            throw Refusal.AGGREGATE_OF_PADDING.error();
        }
    }

    private ScalarReader.Read ofRows(Aggregate aggregate) {
        String name = aggregate.name();
        if (name.equals(SAMPLE_ROWS)) {
            return new ScalarReader.Read(aggregates.add(Aggregates.countRows(aggregate.filter())), Meaning.STATISTIC);
        }
        if (name.equals("bit_xor")) {
            throw Refusal.CHECKSUM.error();
        }
        if (aggregate.distinct() && !name.equals("count") && !EXTREMES.contains(name) && !LISTS.contains(name)) {
            throw Refusal.AGGREGATE_OF_DISTINCT.error();
        }
        // Distinct keys are sampled like rows, however often a join repeats them.
        boolean countsKeys =
                aggregate.distinct() && name.equals("count") && input.key().followsFrom(aggregate.arguments());
        var bounds = new BoundAggregates(scaling, input.relation(), aggregates);
        if (aggregate.side() != Side.ESTIMATE) {
            Scalar bound = countsKeys
                    ? bounds.count(aggregate)
                    : bounds.of(aggregate, input.key().isUnique());
            return new ScalarReader.Read(bound, Meaning.STATISTIC);
        }
        if (aggregate.distinct() && name.equals("count") && !countsKeys) {
            scaling.note(Caveat.DISTINCT);
            return new ScalarReader.Read(
                    bounds.distinct(aggregate), new Meaning(Meaning.Kind.STATISTIC, scaling.oneRow()));
        }
        if (TOTALS.contains(name)) {
            return new ScalarReader.Read(
                    scaling.scale(name, aggregates.add(aggregate)),
                    new Meaning(Meaning.Kind.TOTAL, isCount(aggregate) ? scaling.oneRow() : null));
        }
        scaling.noteUnscaled(name);
        boolean isExtreme = name.equals("min") || name.equals("max");
        return new ScalarReader.Read(aggregates.add(aggregate), isExtreme ? Meaning.EXTREME : Meaning.STATISTIC);
    }

    static boolean isCount(Aggregate total) {
        return total.name().equals("count")
                || Thresholds.isIndicator(total.arguments().getFirst());
    }
}
