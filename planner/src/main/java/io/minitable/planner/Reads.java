package io.minitable.planner;

import static java.util.Objects.requireNonNull;

import io.minitable.core.KeyRange;
import io.minitable.core.Rate;
import io.minitable.estimate.Probe;
import io.minitable.estimate.Variant;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Fragment.Top;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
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
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
import io.minitable.sql.tree.Table;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes the reads of one plan. Each method returns the relation that stands for the read in the final query. */
final class Reads {
    /** A key scan takes a request for each range, where a partial query takes one for each tablet. */
    private static final int MAX_KEY_SCAN_RANGES = 32;

    private final Variables variables;
    private final Function<Scan, Origin> origins;
    private final Map<String, Read> reads = new LinkedHashMap<>();

    Reads(Variables variables, Function<Scan, Origin> origins) {
        this.variables = variables;
        this.origins = origins;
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

    /** The read from which a relation takes some variant's hash parts, if those are its only {@link #selectors}. */
    Optional<Relation> withAllParts(Relation selected) {
        if (!(selected instanceof Project(Relation input, var _))) {
            return Optional.empty();
        }
        Relation leaf = input instanceof Filter filter ? filter.input() : input;
        return partialOf(leaf)
                .filter(read -> leaf.columns().size() == selected.columns().size() + 1
                        && read.fragment().outputs().getLast().equals(hashPart(Probe.PARTS)))
                .map(_ -> leaf);
    }

    private KeySelection keysOf(Pipeline pipeline) {
        return origins.apply(pipeline.scan()) instanceof Origin.Source(KeySelection wanted)
                ? pipeline.keys().within(wanted)
                : pipeline.keys();
    }

    /** Whether nothing is gained by computing beside the rows, because there are few. */
    boolean hasFewRows(Pipeline pipeline) {
        KeySelection keys = keysOf(pipeline);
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
                && pipeline.keys().residual().isEmpty()
                && (keysOf(pipeline).ranges().size() <= MAX_KEY_SCAN_RANGES || hasFewRows(pipeline));
    }

    Relation virtual(Scan scan, Table.Virtual table, @Nullable Scalar condition, Set<Variable> needed) {
        List<Integer> positions = positions(scan, needed);
        return add(
                new Read.Virtual(
                        nextName(),
                        table,
                        positions,
                        condition == null ? null : new Read.Virtual.Filter(scan.columns(), condition)),
                positions.stream().map(scan.columns()::get).toList());
    }

    /** Fetches whole rows and runs the pipeline at the gateway. The limit is only for a {@link #isKeyScan key scan}. */
    Relation rows(Pipeline pipeline, List<Variable> outputs, long limit) {
        boolean isSmall = origins.apply(pipeline.scan()) instanceof Origin.SmallTable;
        KeySelection keys =
                isSmall ? new KeySelection(List.of(KeyRange.ALL), false, 0, pipeline.conditions()) : keysOf(pipeline);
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

    /** Runs the pipeline beside the rows, where each server keeps only its first rows of each partition. */
    Relation firstRows(
            Pipeline pipeline,
            List<Variable> outputs,
            List<Scalar> partition,
            List<SortKey> order,
            long count,
            Read.Enough enough) {
        List<Scalar> values = new ArrayList<>(outputs.isEmpty() ? List.of(Constant.TRUE) : outputs);
        Stream.concat(partition.stream(), order.stream().map(SortKey::value))
                .filter(key -> !values.contains(key))
                .forEach(values::add);
        List<Variable> columns = new ArrayList<>(outputs);
        values.stream().skip(outputs.size()).forEach(value -> columns.add(variables.create("key", value.type())));
        Function<Scalar, Variable> result = key -> Columns.result(values.indexOf(key), key.type());
        List<Variable> within = new ArrayList<>(partition.stream().map(result).toList());
        List<Scalar> selectors = selectors(pipeline);
        IntStream.range(0, selectors.size())
                .forEach(i -> within.add(
                        Columns.result(values.size() + i, selectors.get(i).type())));
        Top top = count == Long.MAX_VALUE ? null : new Top(within, SortKey.mapAll(order, result::apply), count);
        Relation rows = partial(pipeline, values, false, List.of(), columns, top, enough);
        return outputs.isEmpty() || rows.columns().equals(outputs)
                ? rows
                : new Project(rows, Binding.passThrough(outputs));
    }

    /** Whether the aggregates of these groups can be {@link Summaries}, which may take several rounds. */
    boolean canSummarize(Pipeline pipeline, List<Binding> keys) {
        return origins.apply(pipeline.scan()) instanceof Origin.Sample sample
                && sample.hasRoom()
                && pipeline.isRepeatable(keys)
                && keys.stream()
                        .allMatch(key -> GroupKeys.canIdentify(key.value().type()));
    }

    Summaries summaries(Pipeline pipeline) {
        return new Summaries(variables, partsOf(pipeline) > 1);
    }

    /** Runs the pipeline and a partial aggregation beside the rows. The result has the keys, then the aggregates. */
    Relation aggregation(Pipeline pipeline, List<Binding> keys, List<Binding> aggregates) {
        return aggregation(pipeline, keys, aggregates, summaries(pipeline));
    }

    /** Likewise, and last come the summaries. */
    Relation aggregation(Pipeline pipeline, List<Binding> keys, List<Binding> aggregates, Summaries summaries) {
        List<Binding> partials = keys.isEmpty() && aggregates.isEmpty()
                ? List.of(variables.bind("rows", Aggregates.countRows(null)))
                : aggregates;
        List<PartialAggregate> functions = new ArrayList<>();
        partials.forEach(binding -> functions.add(SplitAggregates.partialAggregate((Aggregate) binding.value())));
        functions.addAll(summaries.states());
        List<Variable> columns = new ArrayList<>(Binding.variables(keys));
        columns.addAll(Binding.variables(partials));
        columns.addAll(summaries.columns());
        String name = nextName();
        Relation parts = partial(
                pipeline, keys.stream().map(Binding::value).toList(), true, functions, columns, null, Read.Enough.ALL);
        Optional.ofNullable(summaries.gathering())
                .ifPresent(gathering -> replace(((Read.Partial) requireNonNull(reads.get(name))).with(gathering)));
        return parts;
    }

    private int partsOf(Pipeline pipeline) {
        return origins.apply(pipeline.scan()) instanceof Origin.Sample sample ? sample.parts() : 1;
    }

    /** By these, each variant of the query picks its rows: the pipeline's exclusions, and last the hash part. */
    private List<Scalar> selectors(Pipeline pipeline) {
        int parts = partsOf(pipeline);
        return parts == 1 ? pipeline.exclusions() : Trees.append(pipeline.exclusions(), hashPart(parts));
    }

    static Scalar hashPart(int parts) {
        return Scalars.call("&", Columns.HASH, new Constant(parts - 1L, SqlType.BIGINT));
    }

    /** A read with {@link #selectors} has them as its last outputs, and is hidden behind the filter that tests them. */
    private Relation partial(
            Pipeline pipeline,
            List<Scalar> outputs,
            boolean aggregated,
            List<PartialAggregate> aggregates,
            List<Variable> columns,
            @Nullable Top top,
            Read.Enough enough) {
        Rate rate = origins.apply(pipeline.scan()) instanceof Origin.Sample sample ? sample.rate() : null;
        KeySelection keys = keysOf(pipeline);
        boolean readsOnlyRanges = rate == null;
        List<Scalar> selectors = selectors(pipeline);
        Fragment fragment = (readsOnlyRanges ? pipeline.withinKeys() : pipeline)
                .fragment(Stream.concat(outputs.stream(), selectors.stream()).toList(), aggregated, aggregates)
                .withTop(top);
        var read = new Read.Partial(
                nextName(),
                pipeline.table(),
                rate,
                readsOnlyRanges ? keys.ranges() : List.of(keys.span()),
                fragment,
                enough,
                null);
        if (selectors.isEmpty()) {
            return add(read, columns);
        }
        List<Variable> all = new ArrayList<>(columns);
        List<Scalar> tests = new ArrayList<>();
        for (Scalar selector : selectors) {
            Variable column = variables.create("selector", selector.type());
            all.add(outputs.size() + tests.size(), column);
            tests.add(tests.size() < pipeline.exclusions().size() ? Variant.admits(column) : Variant.includes(column));
        }
        return new Project(new Filter(add(read, all), Scalars.and(tests)), Binding.passThrough(columns));
    }

    /** Changes how a read is made. Its columns stay. */
    void replace(Read.Partial read) {
        reads.put(read.name(), read);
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
