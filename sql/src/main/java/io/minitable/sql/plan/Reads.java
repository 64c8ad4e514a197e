package io.minitable.sql.plan;

import io.minitable.core.KeyRange;
import io.minitable.core.Rate;
import io.minitable.engine.query.PartialSql;
import io.minitable.protocol.Leaders;
import io.minitable.protocol.PartialAggregate;
import io.minitable.protocol.PartialQuery;
import io.minitable.sql.emit.DuckDbSql;
import io.minitable.sql.estimate.Variant;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.KeySelection;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Table;
import io.minitable.sql.tree.Variables;
import io.minitable.sql.type.SqlType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Makes the reads of one plan. Each method returns the relation that stands for the read in the final query. */
final class Reads {
    /** The name under which a partial query's {@code finish} finds its input. */
    static final String PARTIAL = "\"partial\"";

    /** With more key ranges than this, tablets scan across the gaps instead. */
    private static final int MAX_TABLET_RANGES = 256;

    private static final Set<PartialAggregate.Function> ADDITIVE =
            Set.of(PartialAggregate.Function.COUNT, PartialAggregate.Function.SUM);

    private final Variables variables;
    private final Function<Scan, Origin> origins;
    private final Plan.Sharding sharding;
    private final Map<String, Read> reads = new LinkedHashMap<>();

    Reads(Variables variables, Function<Scan, Origin> origins, Plan.Sharding sharding) {
        this.variables = variables;
        this.origins = origins;
        this.sharding = sharding;
    }

    Variables variables() {
        return variables;
    }

    List<Read> all() {
        return List.copyOf(reads.values());
    }

    /** The partial read that the relation stands for, if it does. */
    Optional<Read.Partial> partialOf(Relation relation) {
        return relation instanceof Relation.Raw raw && reads.get(raw.sql()) instanceof Read.Partial partial
                ? Optional.of(partial)
                : Optional.empty();
    }

    /** Whether nothing is gained by computing beside the rows, because there are few. */
    boolean hasFewRows(Pipeline pipeline) {
        KeySelection keys = pipeline.keys();
        return keys.ranges().isEmpty()
                || switch (origins.apply(pipeline.scan())) {
                    case Origin.SmallTable _ -> true;
                    case Origin.Source _ -> keys.isPoints();
                    case Origin.Sample _ -> false;
                };
    }

    /** Whether the pipeline's rows are just ranges of the source, which the client scans in key order. */
    boolean isKeyScan(Pipeline pipeline) {
        return origins.apply(pipeline.scan()) instanceof Origin.Source
                && pipeline.keys().residual().isEmpty();
    }

    Relation virtual(Scan scan, Table.Virtual table, Set<Variable> needed) {
        List<Integer> positions = positions(scan, needed);
        return add(
                new Read.Virtual(nextName(), table, positions),
                positions.stream().map(scan.columns()::get).toList());
    }

    /** Fetches whole rows and runs the pipeline at the gateway. The limit is only for a {@link #isKeyScan key scan}. */
    Relation rows(Pipeline pipeline, List<Variable> outputs, long limit) {
        boolean isSmall = origins.apply(pipeline.scan()) instanceof Origin.SmallTable;
        KeySelection keys =
                isSmall ? new KeySelection(List.of(KeyRange.ALL), false, 0, pipeline.conditions()) : pipeline.keys();
        List<Binding> bindings = outputs.stream()
                .map(output -> new Binding(output, pipeline.inline(output)))
                .toList();
        Set<Variable> needed = Trees.variables(keys.residual());
        needed.addAll(Trees.variables(bindings.stream().map(Binding::value).toList()));
        List<Integer> positions = positions(pipeline.scan(), needed);
        Relation fetched = add(
                new Read.Rows(nextName(), pipeline.table(), keys.ranges(), keys.isPoints(), positions, limit, isSmall),
                positions.stream().map(pipeline.scan().columns()::get).toList());
        Relation filtered = Conditions.filter(fetched, keys.residual());
        return bindings.isEmpty() ? filtered : new Project(filtered, bindings);
    }

    /** Runs the pipeline beside the rows. */
    Relation listing(Pipeline pipeline, List<Variable> outputs, Read.Enough enough) {
        var query = PartialQuery.newBuilder();
        outputs.forEach(output -> query.addOutputs(pipeline.sql(pipeline.inline(output))));
        return partial(pipeline, query, outputs, enough);
    }

    /** Runs the pipeline and a partial aggregation beside the rows. The result has the keys, then the aggregates. */
    Relation aggregation(Pipeline pipeline, List<Binding> keys, List<Binding> aggregates) {
        var query = PartialQuery.newBuilder().setAggregated(true);
        keys.forEach(key -> query.addOutputs(pipeline.sql(pipeline.inline(key.value()))));
        for (Binding binding : aggregates) {
            Aggregate aggregate = (Aggregate) pipeline.inline(binding.value());
            var partial = query.addAggregatesBuilder()
                    .setFunction(
                            PartialAggregate.Function.valueOf(aggregate.name().toUpperCase(Locale.ROOT)));
            aggregate.arguments().forEach(argument -> partial.setArgument(pipeline.sql(argument)));
            Optional.ofNullable(aggregate.filter()).ifPresent(filter -> partial.setFilter(pipeline.sql(filter)));
        }
        List<Variable> columns = Stream.concat(keys.stream(), aggregates.stream())
                .map(Binding::variable)
                .toList();
        return partial(pipeline, query, columns, Read.Enough.ALL);
    }

    /** A read in hash parts is hidden behind the filter that picks some, so nothing more is pushed into it. */
    private Relation partial(
            Pipeline pipeline, PartialQuery.Builder query, List<Variable> columns, Read.Enough enough) {
        if (!(origins.apply(pipeline.scan()) instanceof Origin.Sample sample) || sample.parts() == 1) {
            return whole(pipeline, query, columns, enough);
        }
        Variable part = variables.create("part", SqlType.BIGINT);
        List<Variable> withPart = new ArrayList<>(columns);
        withPart.add(query.getOutputsCount(), part);
        query.addOutputs(PartialSql.hashPart(sample.parts()));
        Relation kept = new Filter(whole(pipeline, query, withPart, Read.Enough.ALL), Variant.includes(part));
        return columns.isEmpty() ? kept : new Project(kept, Binding.passThrough(columns));
    }

    private Relation.Raw whole(
            Pipeline pipeline, PartialQuery.Builder query, List<Variable> columns, Read.Enough enough) {
        Rate rate = origins.apply(pipeline.scan()) instanceof Origin.Sample sample ? sample.rate() : null;
        boolean readsOnlyRanges = rate == null && pipeline.keys().ranges().size() <= MAX_TABLET_RANGES;
        SplitTimeWindow split = SplitTimeWindow.of(readsOnlyRanges ? pipeline.withinKeys() : pipeline);
        split.window().ifPresent(query::setWindow);
        Scalar filter = Scalars.and(split.others());
        if (!split.others().isEmpty()) {
            query.setFilter(pipeline.sql(filter)).setVolatileExpressions(!Trees.isMovable(filter));
        }
        // A shard's keys are part of the query's shape, so they must not move with the window.
        KeySelection keys = rate == null || !query.getAggregated()
                ? pipeline.keys()
                : KeySelection.of(pipeline.table().schema(), pipeline.scan().columns(), split.others());
        List<KeyRange> ranges = readsOnlyRanges ? keys.ranges() : List.of(keys.span());
        boolean isOneShard = rate != null && sharding.isOneShard(pipeline.table(), keys.span());
        return add(
                new Read.Partial(nextName(), pipeline.table(), rate, ranges, query.build(), enough, isOneShard, null),
                columns.isEmpty() ? List.of(variables.create("row", SqlType.BOOLEAN)) : columns);
    }

    /** Has the servers apply further operators to the result of a partial read, before they send it. */
    Relation finish(Relation result, UnaryOperator<Relation> operators) {
        Read.Partial read = partialOf(result).orElse(null);
        if (read == null) {
            return operators.apply(result);
        }
        String earlier = read.query().getFinish();
        Relation finished =
                operators.apply(new Relation.Raw(earlier.isEmpty() ? PARTIAL : "(" + earlier + ")", result.columns()));
        return add(
                read.with(read.query().toBuilder()
                        .setFinish(DuckDbSql.query(finished))
                        .build()),
                finished.columns());
    }

    /** Tells a lone shard that only the groups with the largest of a total are used, if that is a count or a sum. */
    void expectLeaders(Relation result, Variable total, int count) {
        partialOf(result).filter(Read.Partial::isOneShard).ifPresent(read -> {
            PartialQuery query = read.query();
            int column = result.columns().indexOf(total);
            if (column >= query.getOutputsCount()
                    && query.getFinish().isEmpty()
                    && ADDITIVE.contains(query.getAggregates(column - query.getOutputsCount())
                            .getFunction())) {
                var leaders = Leaders.newBuilder().setColumn(column).setCount(count);
                reads.put(
                        read.name(),
                        read.with(query.toBuilder().setFinishNeeds(leaders).build()));
            }
        });
    }

    /** Has a read of a sample narrowed before it runs. The source cannot be read twice at one time. */
    void narrow(Relation result, Narrowing narrowing) {
        partialOf(result)
                .filter(read -> read.rate() != null && read.narrowing() == null)
                .ifPresent(read -> reads.put(read.name(), read.with(narrowing)));
    }

    /** A relation cannot have no columns, so the first is read if none is needed. */
    private static List<Integer> positions(Scan scan, Set<Variable> needed) {
        List<Integer> positions = IntStream.range(0, scan.columns().size())
                .filter(position -> needed.contains(scan.columns().get(position)))
                .boxed()
                .toList();
        return positions.isEmpty() ? List.of(0) : positions;
    }

    private String nextName() {
        return "read_" + (reads.size() + 1);
    }

    private Relation.Raw add(Read read, List<Variable> columns) {
        reads.put(read.name(), read);
        return new Relation.Raw(read.name(), columns);
    }
}
