package io.minitable.estimate;

import io.minitable.estimate.ValueKind.Exact;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.CommonUse;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Recursion;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Relation.Unnest;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
import io.minitable.sql.tree.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Walks a query from its tables up, giving each operator to the rewrite or the rule for its kind.
 *
 * @param outerRows the rows that a subquery is evaluated for
 * @param isAggregated whether the rows go on to an aggregate, so that those which a filter leaves out are missed in a figure
 */
record Estimator(Scaling scaling, Predicate<Scan> isSampled, List<Lineage> outerRows, boolean isAggregated) {
    Estimator(Scaling scaling, Predicate<Scan> isSampled) {
        this(scaling, isSampled, List.of(), false);
    }

    Lineage visit(Relation relation) {
        scaling.nullsInLists().note(relation);
        Lineage rows = rewrite(relation);
        scaling.kinds().limits().note(relation);
        scaling.kinds().distrustTheRest(rows);
        if (CommonUse.at(relation).isPresent()) {
            scaling.kinds().detach(relation.columns());
        }
        return scaling.remember(rows);
    }

    private Lineage rewrite(Relation relation) {
        return switch (relation) {
            case Scan scan -> scan(scan);
            case Filter filter -> filter(filter, inputOf(filter));
            case Project project -> project(project, inputOf(project));
            case Aggregation aggregation -> {
                var below = new Estimator(
                        scaling,
                        isSampled,
                        outerRows,
                        isAggregated || !aggregation.aggregates().isEmpty());
                yield new ScaleAggregates(scaling, reader(below.inputOf(aggregation))).apply(aggregation);
            }
            case Windowing margins
            when UnlistedGroups.areOfRivals(margins) -> UnlistedGroups.withRivals(margins, visit(margins.input()));
            case Windowing windowing -> new ScaleWindows(scaling, reader(inputOf(windowing))).apply(windowing);
            case Join join -> new CheckJoins(this).join(join);
            case SetOperation operation -> new CheckJoins(this).setOperation(operation);
            case Limit limit
            when limit.input() instanceof Project project && isSorted(project) ->
                rewrite(new Project(new Limit(project.input(), limit.count(), limit.offset()), project.bindings()));
            case Limit(Sort sort, long count, long offset)
            when sort.keys().getFirst().value() instanceof Scalar.Constant -> {
                List<SortKey> rest = sort.keys().subList(1, sort.keys().size());
                yield rewrite(new Limit(rest.isEmpty() ? sort.input() : new Sort(sort.input(), rest), count, offset));
            }
            case Limit limit -> limit(limit, visit(limit.input()));
            case Sort sort -> sameRows(sort, inputOf(sort));
            case Unnest unnest -> unnest(unnest, visit(unnest.input()));
            case Recursion recursion -> recursion(recursion);
            case Relation.With _ -> throw new IllegalStateException("common tables are shared once they are estimated");
            case Values values -> values(values);
            case Relation.Raw raw -> Lineage.complete(raw, RowKey.UNKNOWN);
        };
    }

    /** Whether the rows come in the order of a subquery. A limit above it cuts them just as its own would. */
    private static boolean isSorted(Relation rows) {
        return rows instanceof Project project ? isSorted(project.input()) : rows instanceof Sort;
    }

    private Lineage limit(Limit limit, Lineage input) {
        if (limit.count() == 1 && limit.input() instanceof Sort sort) {
            scaling.kinds().declareFirstRow(sort, input);
        }
        return scaling.absentGroups().limited(limit, reader(input));
    }

    private Lineage inputOf(Relation operator) {
        Lineage input = visit(operator.inputs().getFirst());
        return input.shape().isRows()
                ? new CheckSubqueries(reader(input)).withOwnGroupsFilled(operator.scalars())
                : input;
    }

    /** The groups of sampled rows that agree in all their columns. */
    Lineage distinct(Lineage rows) {
        var groups = new Aggregation(rows.relation(), Binding.passThrough(rows.ownColumns()), List.of(), List.of());
        return new ScaleAggregates(scaling, reader(rows)).apply(groups);
    }

    /** The estimator for what is evaluated once for each of these rows. */
    Estimator within(Lineage outer) {
        return new Estimator(scaling, isSampled, Trees.append(outerRows, outer), isAggregated);
    }

    /**
     * An estimate stays one inside a subquery or a lateral join that refers to it. One that all sampled rows share is taken for a
     * constant there, since they cannot be joined to anything else that is sampled.
     */
    Optional<Meaning> outerMeaningOf(Variable variable) {
        return outerRows.reversed().stream()
                .filter(outer ->
                        outer.meaningOf(variable).isPerGroup() || !outer.shape().isRows())
                .map(outer -> outer.meaningOf(variable))
                .filter(meaning -> meaning.kind().isEstimate())
                .findFirst();
    }

    ScalarReader reader(Lineage input) {
        return new ScalarReader(within(input), input, new IdentityHashMap<>(), false);
    }

    private Lineage scan(Scan scan) {
        if (!(scan.table() instanceof Table.Stored stored)) {
            return Lineage.complete(scan, RowKey.UNKNOWN);
        }
        boolean sampled = isSampled.test(scan);
        RowKey key = sampled
                ? RowKey.ofSample(scan, stored)
                : RowKey.of(
                        stored.schema().keyColumns().stream()
                                .map(scan.columns()::get)
                                .toList(),
                        false);
        return new Lineage(scan, sampled ? Shape.ROWS : Shape.COMPLETE, key, Map.of(), sampled, null);
    }

    private Lineage values(Values values) {
        RowKey key = values.rows().size() > 1 ? RowKey.UNKNOWN : RowKey.of(List.of(), false);
        ScalarReader reader = reader(Lineage.complete(values, key));
        Map<Variable, Meaning> meanings = new HashMap<>();
        List<List<Scalar>> rows = new ArrayList<>();
        for (List<Scalar> row : values.rows()) {
            List<Scalar> cells = new ArrayList<>();
            for (Scalar cell : row) {
                ScalarReader.Read read = reader.read(cell, Claims.BOTH);
                meanings.merge(values.columns().get(cells.size()), read.meaning(), Meaning::or);
                cells.add(read.scalar());
            }
            rows.add(cells);
        }
        for (int i = 0; i < values.columns().size(); i++) {
            int position = i;
            scaling.kinds()
                    .unite(
                            values.columns().get(i),
                            values.rows().stream()
                                    .map(row -> reader.derive(row.get(position)))
                                    .toList());
        }
        boolean hasEstimates =
                meanings.values().stream().anyMatch(meaning -> meaning.kind().isEstimate());
        return new Lineage(new Values(values.columns(), rows), Shape.COMPLETE, key, meanings, hasEstimates, null);
    }

    private Lineage filter(Filter filter, Lineage input) {
        List<Scalar> conditions = Scalars.conjuncts(filter.condition());
        boolean isLookup =
                input.shape() == Shape.ROWS && Lookups.areAllSampled(filter.input(), conditions, scaling.rate());
        if (isLookup) {
            scaling.noteLookup((Scan) filter.input());
        }
        List<Lineage> withSameKey = outerRows.stream()
                .filter(outer -> input.shape() == Shape.ROWS && input.key().isEquatedWith(outer.key(), conditions))
                .toList();
        withSameKey.forEach(outer -> scaling.noteTogether(input, outer));
        boolean isOneKey = isLookup || !withSameKey.isEmpty();
        // All the rows of a sampled key are in the sample.
        Lineage rows =
                isOneKey ? Lineage.complete(input.relation(), input.key()).withMeanings(input.meanings()) : input;
        return new CheckFilters(scaling, reader(rows).picking(conditions)).apply(conditions);
    }

    private Lineage project(Project project, Lineage input) {
        Map<Variable, Meaning> meanings = new HashMap<>();
        List<Binding> bindings = reader(input).readAll(project.bindings(), meanings);
        Variable support = input.support();
        if (support != null) {
            bindings = Trees.append(bindings, new Binding(support, support));
        }
        return new Lineage(
                new Project(input.relation(), bindings),
                input.shape(),
                input.key().projected(bindings),
                meanings,
                input.readsSample()
                        || meanings.values().stream()
                                .anyMatch(meaning -> meaning.kind().isEstimate()),
                support);
    }

    /** An array of sampled values has an unknown share of the source's. */
    private Lineage unnest(Unnest unnest, Lineage input) {
        ScalarReader reader = reader(input);
        Map<Variable, Meaning> meanings = new HashMap<>();
        Binding first = unnest.arrays().getFirst();
        boolean areDistinct = unnest.arrays().size() == 1 && Logic.isCall(first.value(), "jsonb_object_keys");
        Lineage unnested = input.with(new Unnest(input.relation(), reader.readAll(unnest.arrays(), meanings)))
                .with(
                        areDistinct
                                ? input.key().repeatedBy(RowKey.of(List.of(first.variable()), false))
                                : input.key().repeated());
        // The steps of a series, and the values of sampled rows, are what they are whichever others are missing.
        for (Binding array : unnest.arrays()) {
            Derivation elements = reader.derive(array.value());
            boolean isSeries = array.value() instanceof Call call && call.name().endsWith("generate_series");
            boolean isExact = isSeries
                    || elements.kind() instanceof Exact
                    || reader.read(array.value()).meaning().kind() == Meaning.Kind.LIST;
            scaling.kinds().declare(array.variable(), isExact ? ValueKind.EXACT : ValueKind.UNKNOWN);
        }
        boolean isOfEstimates =
                meanings.values().stream().anyMatch(meaning -> meaning.kind().isEstimate());
        return isOfEstimates
                ? new Lineage(
                                unnested.relation(),
                                Shape.SELECTION,
                                unnested.key(),
                                input.meanings(),
                                true,
                                input.support())
                        .withoutSupport()
                : unnested.withSupportLast();
    }

    private Lineage sameRows(Relation operator, Lineage input) {
        ScalarReader reader = reader(input);
        return input.with(operator.map(
                _ -> input.relation(), scalar -> reader.read(scalar).scalar()));
    }

    private Lineage recursion(Recursion recursion) {
        if (Trees.scans(recursion).stream().anyMatch(isSampled)) {
            throw Refusal.RECURSION.error();
        }
        return Lineage.complete(recursion.map(input -> visit(input).relation(), scalar -> scalar), RowKey.UNKNOWN);
    }
}
