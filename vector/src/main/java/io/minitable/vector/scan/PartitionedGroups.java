package io.minitable.vector.scan;

import com.google.common.collect.Iterators;
import io.minitable.protocol.RowBatch;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.fragment.Step;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.vector.block.ShardView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The groups of a fragment that has too many to hold at once. Its keys and arguments are written to a file, in partitions by the
 * keys' hash. Each partition is then grouped by itself, in a 256th of the memory, by the same code as any other fragment.
 */
final class PartitionedGroups implements AutoCloseable {
    private final Scan scan;
    private final WideCodes wideCodes;
    private final SpillFile file;
    private final List<Scalar> values;
    private final List<Variable> columns;
    private final GroupLayout layout;

    /** Reads all the rows. */
    PartitionedGroups(Scan scan, Fragment fragment, ShardView view, WideCodes wideCodes) {
        int keyCount = fragment.outputs().size();
        this.scan = scan;
        this.wideCodes = wideCodes;
        this.values = new ArrayList<>(fragment.outputs());
        List<PartialAggregate> aggregates = fragment.aggregates().stream()
                .map(aggregate -> overFile(aggregate, values))
                .toList();
        this.columns = IntStream.range(0, values.size())
                .mapToObj(i -> Columns.added(i, values.get(i).type()))
                .toList();
        this.layout = new GroupLayout(new Fragment(
                List.of(), List.of(), List.copyOf(columns.subList(0, keyCount)), true, aggregates, List.of(), null));
        this.file = new SpillFile(scan.folder(), SpilledRows.PARTITIONS);
        try {
            scan.run(
                            fragment,
                            view.slices(),
                            (compiler, _) -> new SpilledRows(compiler, values, keyCount, file),
                            (_, other) -> other.flush())
                    .flush();
        } catch (RuntimeException | Error failure) {
            file.close();
            throw failure;
        }
    }

    /** The conditions of {@code HAVING} that use only keys, as those that name some groups do, become conditions on the rows. */
    static Fragment withKeysTestedFirst(Fragment fragment) {
        Map<Variable, Scalar> keys = new HashMap<>();
        fragment.outputs().forEach(key -> keys.put(Columns.result(keys.size(), key.type()), key));
        List<Step> steps = new ArrayList<>(fragment.steps());
        List<Scalar> having = new ArrayList<>();
        for (Scalar condition : fragment.having()) {
            if (keys.keySet().containsAll(Trees.variables(condition))) {
                steps.add(new Step.Filter(Trees.substitute(condition, keys)));
            } else {
                having.add(condition);
            }
        }
        return fragment.withSteps(fragment.filter(), steps).withHaving(having);
    }

    /** Adds what an aggregate needs to the values that are written. Its arguments are NULL where its filter does not hold. */
    private static PartialAggregate overFile(PartialAggregate aggregate, List<Scalar> values) {
        List<Scalar> arguments = new ArrayList<>();
        for (Scalar value : unfiltered(aggregate)) {
            if (!values.contains(value)) {
                values.add(value);
            }
            arguments.add(Columns.added(values.indexOf(value), value.type()));
        }
        return new PartialAggregate(aggregate.function(), arguments, null);
    }

    /** Arguments with which an aggregate needs no filter. A count needs only to know where its own is NULL. */
    static List<Scalar> unfiltered(PartialAggregate aggregate) {
        List<Scalar> conditions =
                new ArrayList<>(Stream.ofNullable(aggregate.filter()).toList());
        List<Scalar> arguments = aggregate.arguments();
        if (aggregate.function() == PartialAggregate.Function.COUNT) {
            arguments.forEach(argument -> conditions.add(Scalars.call("not", ConditionCompiler.isNull(argument))));
            arguments = conditions.isEmpty() ? List.of() : List.of(Scalars.integer(1));
        }
        return conditions.isEmpty()
                ? arguments
                : arguments.stream()
                        .<Scalar>map(value -> new Call(
                                "case",
                                List.of(Scalars.and(conditions), value, new Constant(null, value.type())),
                                value.type()))
                        .toList();
    }

    /** Groups the partitions from one up to another, side by side. The reader gets a scan whose memory goes with those groups. */
    void read(int from, int to, BiConsumer<Groups, Scan> reader) {
        scan.forEachApart(IntStream.range(from, to).boxed().toList(), (partition, own) -> {
            var compiler = new Compiler();
            var groups = new Groups(layout, StringPool.forResultsOf(layout.fragment()), wideCodes);
            Scan.Worker<Aggregator> worker =
                    own.worker(compiler, List.of(), List.of(), new Aggregator(compiler, groups, layout, 0));
            file.read(partition, chunk -> worker.run(SpilledRows.read(chunk, columns)));
            reader.accept(groups, own);
        });
    }

    /** The groups that meet some conditions. A few partitions at a time are grouped, as their rows are asked for. */
    Iterator<RowBatch> stream(List<Scalar> having) {
        int atOnce = having.isEmpty() ? 4 : 16;
        var cut = new Contenders.Cut(having, null);
        return Iterators.concat(Iterators.transform(
                IntStream.range(0, SpilledRows.PARTITIONS / atOnce).iterator(), wave -> {
                    Queue<RowBatch> pieces = new ConcurrentLinkedQueue<>();
                    read(wave * atOnce, (wave + 1) * atOnce, (groups, own) -> {
                        for (Frame frame : own.choose(cut, groups.frames(own.memory()))) {
                            new Pieces(frame, layout.fragment().results()).forEachRemaining(piece -> {
                                scan.charge(piece.getCells().size());
                                pieces.add(piece);
                            });
                        }
                    });
                    return Iterators.transform(Iterators.consumingIterator(pieces.iterator()), piece -> {
                        scan.charge(-piece.getCells().size());
                        return piece;
                    });
                }));
    }

    @Override
    public void close() {
        file.close();
    }
}
