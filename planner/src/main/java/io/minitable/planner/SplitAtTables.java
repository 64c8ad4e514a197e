package io.minitable.planner;

import static java.util.Objects.requireNonNull;

import io.minitable.estimate.Probe;
import io.minitable.estimate.TailScan;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Step;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Conditions;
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
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.SubqueryKind;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.sql.tree.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Replaces each table, and as much above it as can run beside the rows, by a read of just the columns that are used.
 *
 * <pre>
 * Aggregation[k; avg(x)](Filter(Scan))  →  Project[k, s / n](Aggregation[k; s = sum(s'), n = sum(n')](read[k; sum(x), count(x)]))
 * Limit(Sort(Filter(Scan)))             →  Limit(Sort(read[each server's first rows]))
 * </pre>
 *
 * @param keepsReadOrder whether the rows of a read come out of the query in their order, so that key order needs no sort
 * @param isSet whether it makes no difference how often a row occurs, as under {@code IN}, {@code EXISTS} or {@code UNION}
 */
record SplitAtTables(Reads reads, boolean keepsReadOrder, boolean isSet) {
    static Relation apply(Relation query, Reads reads) {
        boolean mayReorder = Trees.containsScalar(query, Scalar.Subquery.class::isInstance)
                || Trees.contains(
                        query,
                        operator -> operator instanceof Windowing
                                || operator.inputs().size() > 1);
        return new SplitAtTables(reads, !mayReorder, false).apply(query);
    }

    private Relation apply(Relation query) {
        return split(query, Set.copyOf(query.columns()));
    }

    private static boolean isFilterOfTail(Scan scan, Scalar condition) {
        return scan.table() instanceof Table.Virtual table
                && table.rows() instanceof TailScan.Source
                && Trees.isMovable(condition)
                && scan.columns().containsAll(Trees.variables(condition));
    }

    private Relation split(Relation relation, Set<Variable> needed) {
        Optional<Pipeline> whole = Pipeline.of(relation);
        if (whole.isPresent()) {
            List<Variable> outputs = used(relation, needed);
            return isSet && repeatsRows(whole.get(), outputs)
                    ? reads.aggregation(whole.get(), Binding.passThrough(outputs), List.of())
                    : listing(whole.get(), outputs, Long.MAX_VALUE);
        } else if (isSet && !treatsRowsAlone(relation)) {
            return asSet(false).split(relation, needed);
        }
        Optional<Relation> pushed = switch (relation) {
            case Scan scan -> Optional.of(reads.virtual(scan, (Table.Virtual) scan.table(), null, needed));
            case Filter(Scan scan, Scalar condition)
            when isFilterOfTail(scan, condition) ->
                Optional.of(reads.virtual(scan, (Table.Virtual) scan.table(), condition, needed));
            case Aggregation aggregation ->
                Pipeline.withSteps(aggregation.input()).flatMap(input -> aggregation(aggregation, input, needed));
            case Limit limit ->
                firstRows(limit.input(), needed, saturatedSum(limit.count(), limit.offset()))
                        .or(() -> Optional.of(firstGroups(limit, needed)))
                        .map(first -> new Limit(first, limit.count(), limit.offset()));
            case Sort sort -> firstRows(sort, needed, Long.MAX_VALUE);
            case Filter filter -> firstOfEach(filter, needed);
            default -> Optional.empty();
        };
        Relation split = pushed.orElseGet(() -> splitInputs(narrowed(relation, needed), needed));
        if (split instanceof Filter filter) {
            new CutGroups(reads).having(filter);
            new CutGroups(reads).ranked(filter);
        }
        return split;
    }

    private SplitAtTables asSet(boolean ignoresRepeats) {
        return new SplitAtTables(reads, keepsReadOrder, ignoresRepeats);
    }

    /** A probe counts the rows that pass it. */
    private static boolean treatsRowsAlone(Relation operator) {
        return (operator instanceof Filter || operator instanceof Project)
                && !Trees.hasScalar(operator, part -> Probe.isMarker(part) || Scalars.isVolatile(part));
    }

    /** Whether a sample's shards can send each distinct row once, and may gain by it. */
    private boolean repeatsRows(Pipeline pipeline, List<Variable> outputs) {
        return !outputs.isEmpty()
                && !reads.hasFewRows(pipeline)
                && reads.canSummarize(pipeline, Binding.passThrough(outputs))
                && outputs.stream().noneMatch(pipeline::isUnique);
    }

    private Relation withSubqueriesSplit(Relation operator) {
        return operator.map(
                input -> input,
                scalar -> Trees.replace(
                        scalar,
                        part -> part instanceof Subquery subquery
                                ? subquery.withRelation(asSet(subquery.kind() == SubqueryKind.EXISTS
                                                || subquery.kind() == SubqueryKind.ANY)
                                        .apply(subquery.relation()))
                                : part));
    }

    private Relation splitInputs(Relation relation, Set<Variable> needed) {
        Set<Variable> below = Trees.variables(relation.scalars());
        below.addAll(needed);
        for (Relation input : relation.inputs()) {
            if (relation instanceof SetOperation || relation instanceof Recursion) {
                below.addAll(input.columns());
            } else if (relation instanceof Join) {
                below.addAll(Trees.outerVariables(input));
            }
        }
        if (relation instanceof Relation.With with) {
            below.addAll(with.definition().columns());
        }
        SplitAtTables inner = relation instanceof SetOperation operation ? asSet(!operation.all()) : this;
        return withSubqueriesSplit(relation).map(input -> inner.split(input, below), scalar -> scalar);
    }

    /** Drops unused projections, and separates the conditions that can run beside the rows from the others. */
    private Relation narrowed(Relation relation, Set<Variable> needed) {
        if (relation instanceof Project project) {
            Set<Variable> below = Set.copyOf(project.input().columns());
            // A use of an outer row, even an idle one, is what has random() drawn again for each of them.
            List<Binding> kept = project.bindings().stream()
                    .filter(binding -> needed.contains(binding.variable())
                            || (!below.containsAll(Trees.variables(binding.value()))
                                    && Trees.containsScalar(project, Scalars::isVolatile)))
                    .toList();
            return new Project(
                    project.input(), kept.isEmpty() ? List.of(reads.variables().bind("row", Constant.TRUE)) : kept);
        }
        if (relation instanceof Filter filter && Pipeline.of(filter.input()).isPresent()) {
            Pipeline input = Pipeline.of(filter.input()).orElseThrow();
            List<Scalar> conditions = Scalars.conjuncts(filter.condition());
            return Conditions.filter(
                    Conditions.filter(
                            filter.input(),
                            conditions.stream().filter(input::canCompute).toList()),
                    conditions.stream()
                            .filter(condition -> !input.canCompute(condition))
                            .toList());
        }
        return relation;
    }

    private Relation listing(Pipeline pipeline, List<Variable> outputs, long limit) {
        if (reads.isKeyScan(pipeline) && (limit != Long.MAX_VALUE || isPlain(pipeline, outputs))) {
            return reads.rows(pipeline, outputs, limit);
        }
        if (reads.hasFewRows(pipeline)) {
            return reads.rows(pipeline, outputs, Long.MAX_VALUE);
        }
        return reads.firstRows(
                pipeline, outputs, List.of(), List.of(), limit, new Read.Enough(limit, Read.Enough.Which.ANY));
    }

    private static boolean isPlain(Pipeline pipeline, List<Variable> outputs) {
        return !outputs.isEmpty() && outputs.stream().allMatch(output -> pipeline.inline(output) instanceof Variable);
    }

    /** A relation that starts with the same rows as this one, if servers can leave out the rest. */
    private Optional<Relation> firstRows(Relation relation, Set<Variable> needed, long count) {
        if (!(relation instanceof Sort sort)) {
            return Pipeline.of(relation).map(pipeline -> listing(pipeline, used(relation, needed), count));
        }
        Pipeline pipeline = Pipeline.withSteps(sort.input())
                .filter(input ->
                        input.steps().isEmpty() || input.steps().stream().anyMatch(Step.Join.class::isInstance))
                .filter(input -> input.canInline(sort.scalars()))
                .orElse(null);
        Set<Variable> withKeys = Trees.variables(sort.scalars());
        withKeys.addAll(needed);
        if (pipeline != null && reads.isKeyScan(pipeline) && pipeline.isKeyOrder(sort.keys(), false)) {
            return Optional.of(
                    keepsReadOrder
                            ? reads.rows(pipeline, used(sort, needed), count)
                            : new Sort(reads.rows(pipeline, used(sort, withKeys), count), sort.keys()));
        }
        if (pipeline == null || count == Long.MAX_VALUE || reads.hasFewRows(pipeline)) {
            return Optional.empty();
        }
        List<Binding> columns = used(sort, withKeys).stream()
                .map(column -> new Binding(column, hasAge(pipeline.inline(column)) ? pipeline.inline(column) : column))
                .toList();
        List<Variable> sent = columns.stream()
                .flatMap(column -> Trees.variables(column.value()).stream())
                .distinct()
                .toList();
        Relation rows = reads.firstRows(pipeline, sent, List.of(), sort.keys(), count, enough(pipeline, sort, count));
        return Optional.of(
                new Sort(sent.equals(Binding.variables(columns)) ? rows : new Project(rows, columns), sort.keys()));
    }

    /** Such a value changes in every row at each refresh, so a shard could not keep its top rows with it. */
    private static boolean hasAge(Scalar value) {
        return Scalars.contains(value, part -> Age.of(part).isPresent());
    }

    /** Has servers send only their first rows of each group, if a filter on the rows' numbers or ranks keeps no others. */
    private Optional<Relation> firstOfEach(Filter filter, Set<Variable> needed) {
        if (filter.input() instanceof Project project
                && project.input() instanceof Windowing
                && project.scalars().stream().allMatch(Variable.class::isInstance)
                && Trees.isMovable(filter.condition())) {
            Scalar condition = Trees.substitute(filter.condition(), Trees.definitions(project.bindings()));
            return Optional.of(split(new Project(new Filter(project.input(), condition), project.bindings()), needed));
        }
        if (!(filter.input() instanceof Windowing windowing)
                || windowing.windows().size() != 1
                || !(windowing.windows().getFirst() instanceof Binding(Variable place, Window window))
                || !LimitBeforeWindows.RANKS.contains(window.function().name())) {
            return Optional.empty();
        }
        long count = CutGroups.lastPlace(filter, place);
        Set<Variable> below = Trees.variables(List.of(filter.condition(), window));
        below.addAll(needed);
        return Pipeline.of(windowing.input())
                .filter(input ->
                        count != Long.MAX_VALUE && input.canInline(window.children()) && !reads.hasFewRows(input))
                .map(input -> reads.firstRows(
                        input,
                        used(windowing.input(), below),
                        window.partition(),
                        window.order(),
                        count,
                        Read.Enough.ALL))
                .map(rows -> withTies(rows, window))
                .map(rows ->
                        withSubqueriesSplit(new Filter(new Windowing(rows, windowing.windows()), filter.condition())));
    }

    /** A rank also keeps the rows that tie with the last one, so its read leaves the top to rounds, where there can be any. */
    private Relation withTies(Relation rows, Window window) {
        String function = window.function().name();
        if (function.equals("row_number")) {
            return rows;
        }
        Read.Partial cut = Trees.operators(rows).stream()
                .flatMap(operator -> reads.partialOf(operator).stream())
                .findFirst()
                .orElseThrow();
        Fragment.Top top = requireNonNull(cut.fragment().top());
        Read.Partial all = cut.with(cut.fragment().withTop(null));
        boolean hasRounds = cut.rate() != null
                && top.count() <= Integer.MAX_VALUE
                && cut.fragment().scalars().stream().allMatch(Trees::isMovable)
                && window.children().stream().map(Scalar::type).allMatch(GroupKeys::canTellApart);
        reads.replace(hasRounds ? all.with(new Gathering.Ranks(top, function.equals("dense_rank"))) : all);
        return rows;
    }

    private static Read.Enough enough(Pipeline pipeline, Sort sort, long count) {
        if (pipeline.isKeyOrder(sort.keys(), false)) {
            return new Read.Enough(count, Read.Enough.Which.LOWEST_KEYS);
        }
        return pipeline.isKeyOrder(sort.keys(), true)
                ? new Read.Enough(count, Read.Enough.Which.HIGHEST_KEYS)
                : Read.Enough.ALL;
    }

    private Relation firstGroups(Limit limit, Set<Variable> needed) {
        Relation input = split(limit.input(), needed);
        new CutGroups(reads).first(input, saturatedSum(limit.count(), limit.offset()));
        return input;
    }

    private Optional<Relation> aggregation(Aggregation aggregation, Pipeline input, Set<Variable> needed) {
        List<Binding> aggregates = aggregation.aggregates().stream()
                .filter(binding -> needed.contains(binding.variable()))
                .toList();
        List<Scalar> operands =
                new ArrayList<>(aggregation.keys().stream().map(Binding::value).toList());
        aggregates.stream()
                .map(Binding::value)
                .filter(value -> !SplitAggregates.isGrouping(value))
                .forEach(operands::add);
        if (reads.hasFewRows(input) || !input.canInline(operands)) {
            return Optional.empty();
        }
        var split = new SplitAggregates(reads.variables(), aggregation.keys());
        Summaries summaries = reads.summaries(input);
        boolean isOneSet = aggregation.groupingSets().isEmpty();
        List<Binding> results = new ArrayList<>();
        for (Binding binding : aggregates) {
            var aggregate = (Aggregate) binding.value();
            if (SplitAggregates.isPlain(aggregate) || (isOneSet && CoMoments.covers(aggregate))) {
                results.add(new Binding(binding.variable(), split.merged(aggregate)));
            } else if (isOneSet && Summaries.covers(aggregate) && reads.canSummarize(input, aggregation.keys())) {
                results.add(new Binding(binding.variable(), summaries.merged(aggregate, split.merges())));
            } else {
                return Optional.empty();
            }
        }
        Relation parts = reads.aggregation(input, split.partialKeys(), split.partials(), summaries);
        return Optional.of(split.over(parts, aggregation.groupingSets(), results));
    }

    private static List<Variable> used(Relation relation, Set<Variable> needed) {
        return relation.columns().stream().filter(needed::contains).toList();
    }

    private static long saturatedSum(long count, long offset) {
        return count > Long.MAX_VALUE - offset ? Long.MAX_VALUE : count + offset;
    }
}
