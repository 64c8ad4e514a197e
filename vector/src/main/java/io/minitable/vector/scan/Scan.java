package io.minitable.vector.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.RowBatch;
import io.minitable.scheduling.Requester;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.fragment.Step;
import io.minitable.sql.fragment.ValueCounts;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.RowDigests;
import io.minitable.vector.block.ShardView;
import io.minitable.vector.block.Slice;
import io.minitable.vector.parallel.Workers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The parallel passes of one query over blocks, within its share of memory. */
final class Scan {
    private static final Duration GRACE = Duration.ofSeconds(1);

    private static final long NANOS_FOR_A_GROUP = 30;

    private final ScanPool pool;
    private final TimeIndexes indexes;
    private final RowDigests digests;
    private final Room room;
    private final LongAdder spentNanos = new LongAdder();
    private final LongAdder rowsTaken = new LongAdder();
    private final Requester requester;
    private final Deriver deriver;
    private final MemoryBudget.Account memory;
    private volatile Runnable checkpoint;
    private long maxValues;

    /** Of the query's one view. */
    private final Map<Digested, Long> digestsTaken = new HashMap<>();

    private record Digested(Set<Integer> columns, long at) {}

    /** {@code checkpoint} is called between units of work, on any thread, and throws to stop the query. */
    Scan(
            ScanPool pool,
            TimeIndexes indexes,
            RowDigests digests,
            Room room,
            Requester requester,
            Deriver deriver,
            MemoryBudget.Account memory,
            Runnable checkpoint) {
        this.pool = pool;
        this.indexes = indexes;
        this.digests = digests;
        this.room = room;
        this.requester = requester;
        this.deriver = deriver;
        this.memory = memory;
        this.checkpoint = checkpoint;
    }

    /** From now on, it gives up on groups as the {@code max_values} of a subscription says. */
    void wantAtMost(long values) {
        maxValues = values;
    }

    /** The time that its threads have spent on blocks. */
    long spentNanos() {
        return spentNanos.sum();
    }

    long rowsTaken() {
        return rowsTaken.sum();
    }

    /** How much memory the groups of one query may take, and the folder where its rows go if they need more. */
    record Room(long groupBytes, Path folder) {}

    Path folder() {
        return room.folder;
    }

    MemoryBudget.Account memory() {
        return memory;
    }

    /** Does some units of work in parallel, each with a scan whose memory is given back when it ends. */
    <U> void forEachApart(List<U> units, BiConsumer<U, Scan> work) {
        Consumer<U> worker = unit -> {
            long startNanos = System.nanoTime();
            memory.apart(own ->
                    work.accept(unit, new Scan(pool, indexes, digests, room, requester, deriver, own, checkpoint)));
            spentNanos.add(System.nanoTime() - startNanos);
        };
        pool.run(requester, units, worker, () -> worker);
    }

    /** The threads for work on so many groups or pairs. A unit of it can be most of the work, so helpers come before the first has ended. */
    Workers workersFor(long rowCount) {
        return new Workers() {
            @Override
            public <U, W extends Consumer<U>> List<W> run(List<U> units, Supplier<W> maker) {
                return spread(units, maker, rowCount * NANOS_FOR_A_GROUP);
            }
        };
    }

    private <U, W extends Consumer<U>> List<W> spread(List<U> units, Supplier<W> maker, long expectedNanos) {
        Queue<W> made = new ConcurrentLinkedQueue<>();
        Supplier<Consumer<U>> watched = () -> {
            W worker = maker.get();
            made.add(worker);
            return unit -> {
                long startNanos = System.nanoTime();
                checkpoint.run();
                worker.accept(unit);
                spentNanos.add(System.nanoTime() - startNanos);
            };
        };
        pool.run(requester, units, watched.get(), watched, expectedNanos);
        return List.copyOf(made);
    }

    /** Frames of the same groups that want only those which a cut chooses. */
    List<Frame> choose(Contenders.Cut cut, List<Frame> groups) {
        Fragment.Top top = cut.top();
        return choose(cut.having(), top == null ? null : new TopRows.Shared(top, result -> result), groups);
    }

    List<Frame> choose(List<Scalar> having, TopRows.@Nullable Shared top, List<Frame> groups) {
        var compiler = new Compiler();
        var all = new Listing.Collector();
        TopRows first = top == null
                ? null
                : new TopRows(
                        compiler,
                        top,
                        groups.stream()
                                .mapToLong(frame -> frame.source().rowCount())
                                .sum());
        Worker<Sink> worker = worker(compiler, having, List.of(), first == null ? all : first);
        groups.forEach(worker::run);
        return first == null ? List.copyOf(all.frames) : first.winners();
    }

    /** The digest of the rows at a timestamp, with the columns that a fragment reads. */
    long digest(Fragment fragment, ShardView view, long at) {
        List<Integer> columns =
                fragment.columnsRead().stream().map(Source::columnId).toList();
        return digestsTaken.computeIfAbsent(
                new Digested(Set.copyOf(columns), at),
                _ -> digests.of(view, columns.isEmpty() ? List.of(Block.KEY_HASH) : columns, at, workersFor(0)));
    }

    TimeIndexes indexes() {
        return indexes;
    }

    /** Notes that the query holds more memory, or less, and stops it if it is cancelled. */
    void charge(long bytes) {
        checkpoint.run();
        memory.add(bytes);
    }

    /** Does brief work that would lose a kept result if it stopped halfway. A cancel waits a second for it. */
    void finishing(Runnable work) {
        Runnable strict = checkpoint;
        strict.run();
        long endNanos = System.nanoTime() + GRACE.toNanos();
        checkpoint = () -> {
            if (System.nanoTime() - endNanos > 0) {
                strict.run();
            }
        };
        try {
            deriver.finishing(GRACE, work);
        } finally {
            checkpoint = strict;
        }
    }

    /** Makes the sink of one thread. */
    interface Sinks<S extends Sink> {
        S make(Compiler compiler, long expectedRows);
    }

    /** One thread's way from blocks to a sink. */
    final class Worker<S extends Sink> implements Consumer<Slice>, Sink {
        private final Compiler compiler;
        private final S sink;
        private final Pipeline pipeline;
        private Condition window = Condition.ALWAYS;
        private long accountedBytes;
        private boolean readsBlocks;

        private Worker(Compiler compiler, List<Scalar> filter, List<Step> steps, S sink) {
            this.compiler = compiler;
            this.sink = sink;
            this.pipeline = new Pipeline(compiler, filter, steps, deriver, this, Scan.this::charge);
        }

        /** For a sink whose present memory is counted elsewhere. */
        void chargeOnlyGrowth() {
            accountedBytes = sink.sizeBytes();
        }

        S sink() {
            return sink;
        }

        @Override
        public void accept(Slice slice) {
            long startNanos = System.nanoTime();
            run(slice, window);
            spentNanos.add(System.nanoTime() - startNanos);
        }

        @Nullable
        Source run(Slice slice, Condition only) {
            checkpoint.run();
            readsBlocks = true;
            return pipeline.run(slice, only);
        }

        void run(Frame frame) {
            checkpoint.run();
            pipeline.run(frame);
        }

        @Override
        public boolean accept(Selection rows) {
            Frame frame = rows.frame();
            if (readsBlocks) {
                rowsTaken.add(rows.count());
            }
            frame.setAccountant(this::account);
            boolean holds = sink.accept(rows);
            frame.setAccountant(null);
            account();
            checkpoint.run();
            return holds;
        }

        private void account() {
            long growth = compiler.sizeBytes() + sink.sizeBytes() - accountedBytes;
            accountedBytes += growth;
            memory.add(growth);
        }

        @Override
        public Condition demand(Block block) {
            return sink.demand(block);
        }

        @Override
        public long sizeBytes() {
            return accountedBytes;
        }
    }

    <S extends Sink> Worker<S> worker(Compiler compiler, List<Scalar> filter, List<Step> steps, S sink) {
        return new Worker<>(compiler, filter, steps, sink);
    }

    /** The slices whose blocks' bounds leave room for a row that passes a fragment's filter. */
    static List<Slice> notRuledOut(Fragment fragment, List<Slice> slices) {
        Condition filter = bounds(fragment);
        return slices.stream().filter(slice -> filter.mayKeep(slice.block())).toList();
    }

    /** A condition that {@linkplain Condition#mayKeep tells} the blocks whose bounds rule out a fragment's filter. */
    static Condition bounds(Fragment fragment) {
        Window window = Window.of(fragment.filter());
        return new Condition.All(Trees.append(new Compiler().conditions().all(window.rest(), true), window.condition())
                .reversed());
    }

    static long maxRows(List<Slice> slices) {
        return slices.stream().mapToLong(Slice::maxRows).sum();
    }

    /** The first block's dictionaries are adopted, and the last blocks should keep nobody waiting. */
    static List<Slice> largestFirst(List<Slice> slices) {
        return slices.stream()
                .sorted(Comparator.comparing(slice -> slice.maxRows() < Block.MAX_ROWS / 4))
                .toList();
    }

    /** The rows that have one of some values in a stored column. */
    List<Slice> within(List<Slice> slices, Variable column, ValueSet values) {
        Condition bounds = indexes.condition(column, 0, values);
        return slices.stream()
                .filter(slice -> bounds.mayKeep(slice.block()))
                .map(slice -> new Slice(slice.block(), slice.maxRows(), () -> {
                    var frame = new Frame(deriver.source(slice.block()), slice.block(), slice.rows());
                    var rows = new Selection();
                    frame.attach(rows);
                    indexes.condition(column, 0, values).keep(rows);
                    return frame.detach();
                }))
                .toList();
    }

    /** The groups of a fragment, without any outsiders. It throws {@link GroupLimit.Exceeded} if all are wanted, and they are too many. */
    Groups aggregate(Fragment fragment, ShardView view, WideCodes wideCodes, @Nullable Outsiders outsiders) {
        var layout = new GroupLayout(fragment);
        List<StringPool> pools = StringPool.forResultsOf(fragment);
        var limit = new GroupLimit(outsiders == null ? room.groupBytes : Long.MAX_VALUE, maxValues);
        try {
            return runAndMerge(
                            fragment,
                            largestFirst(view.slices()),
                            (compiler, rows) -> new Aggregator(
                                            compiler,
                                            new Groups(layout, pools, wideCodes).without(outsiders),
                                            layout,
                                            rows)
                                    .within(limit),
                            (largest, others) -> largest.groups()
                                    .merge(
                                            Lists.transform(others, Aggregator::groups),
                                            workersFor(others.stream()
                                                    .mapToLong(other ->
                                                            other.groups().size())
                                                    .sum())))
                    .groups();
        } catch (MinitableException failure) {
            boolean countsValues = fragment.aggregates().stream()
                    .anyMatch(aggregate -> aggregate.function() == PartialAggregate.Function.VALUE_COUNTS);
            throw countsValues && failure.is(SqlState.OUT_OF_MEMORY) ? ValueCounts.tooLarge() : failure;
        }
    }

    /** Puts the rows that pass a fragment's filter and steps into sinks, in parallel, and merges those into one. */
    <S extends Sink> S run(Fragment fragment, List<Slice> slices, Sinks<S> sinks, BiConsumer<S, S> merger) {
        return runAndMerge(
                fragment,
                slices,
                sinks,
                (largest, others) -> others.forEach(other -> {
                    checkpoint.run();
                    merger.accept(largest, other);
                }));
    }

    private <S extends Sink> S runAndMerge(
            Fragment fragment, List<Slice> slices, Sinks<S> sinks, BiConsumer<S, List<S>> merger) {
        List<Slice> units = notRuledOut(fragment, slices);
        long rows = maxRows(units);
        Window window = Window.of(fragment.filter());
        Variable time = window.column();
        boolean indexed = time != null && indexes.pay(units, time, window.times());
        Supplier<Worker<S>> workers = () -> {
            var compiler = new Compiler();
            Worker<S> worker = worker(compiler, window.rest(), fragment.steps(), sinks.make(compiler, rows));
            worker.window = indexed ? indexes.condition(requireNonNull(time), 0, window.times()) : window.condition();
            return worker;
        };
        List<Worker<S>> all = new ArrayList<>(pool.run(requester, units, workers.get(), workers));
        all.sort(Comparator.comparingLong(Worker::sizeBytes));
        Worker<S> largest = all.removeLast();
        if (!all.isEmpty()) {
            merger.accept(largest.sink, all.stream().map(Worker::sink).toList());
            all.forEach(other -> memory.add(-other.accountedBytes));
            largest.account();
        }
        return largest.sink;
    }

    /**
     * Writes out the rows that some frames want. It does so in parallel, as each row of a top list may lie in a compressed
     * page of its own.
     *
     * @param related whether several frames may come from one block, whose sources only one thread may use
     */
    Iterator<RowBatch> write(List<Frame> frames, List<? extends Scalar> outputs, boolean related) {
        Queue<RowBatch> written = new ConcurrentLinkedQueue<>();
        consume(
                frames,
                related,
                frame -> new Pieces(frame, outputs).forEachRemaining(piece -> {
                    charge(piece.getCells().size());
                    written.add(piece);
                }));
        return Iterators.consumingIterator(written.iterator());
    }

    /** Has each frame read for the last time, in parallel unless they are related. */
    void consume(List<Frame> frames, boolean related, Consumer<Frame> reader) {
        Consumer<Frame> last = frame -> {
            reader.accept(frame);
            frame.dropColumns();
            if (!related) {
                frame.source().release();
            }
        };
        if (related) {
            frames.forEach(last);
        } else {
            pool.run(requester, frames, last, () -> last);
        }
    }
}
