package io.minitable.vector.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import io.minitable.engine.query.Requester;
import io.minitable.protocol.RowBatch;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Step;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.Slice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The parallel passes of one query over blocks, within its share of memory. */
final class Scan {
    private final ScanPool pool;
    private final TimeIndexes indexes;
    private final LongAdder spentNanos = new LongAdder();
    private final Requester requester;
    private final Deriver deriver;
    private final MemoryBudget.Account memory;
    private final Runnable checkpoint;

    /** {@code checkpoint} is called between units of work, on any thread, and throws to stop the query. */
    Scan(
            ScanPool pool,
            TimeIndexes indexes,
            Requester requester,
            Deriver deriver,
            MemoryBudget.Account memory,
            Runnable checkpoint) {
        this.pool = pool;
        this.indexes = indexes;
        this.requester = requester;
        this.deriver = deriver;
        this.memory = memory;
        this.checkpoint = checkpoint;
    }

    /** The time that its threads have spent on blocks. */
    long spentNanos() {
        return spentNanos.sum();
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

        private Worker(Compiler compiler, List<Scalar> filter, List<Step> steps, S sink) {
            this.compiler = compiler;
            this.sink = sink;
            this.pipeline = new Pipeline(compiler, filter, steps, deriver, this, memory::add);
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
            return pipeline.run(slice, only);
        }

        void run(Frame frame) {
            checkpoint.run();
            pipeline.run(frame);
        }

        @Override
        public boolean accept(Selection rows) {
            Frame frame = rows.frame();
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
        Condition filter = new Condition.All(new Compiler(true).conditions().all(fragment.filter(), true));
        return slices.stream().filter(slice -> filter.mayKeep(slice.block())).toList();
    }

    /** Puts the rows that pass a fragment's filter and steps into sinks, in parallel, and merges those into one. */
    <S extends Sink> S run(Fragment fragment, List<Slice> slices, Sinks<S> sinks, BiConsumer<S, S> merger) {
        List<Slice> units = notRuledOut(fragment, slices);
        long rows = units.stream().mapToLong(Slice::maxRows).sum();
        Window window = Window.of(fragment.filter());
        Variable time = window.column();
        boolean indexed = time != null && indexes.pay(units, time, window.times());
        Supplier<Worker<S>> workers = () -> {
            var compiler = new Compiler(true);
            Worker<S> worker = worker(
                    compiler,
                    indexed ? window.rest() : fragment.filter(),
                    fragment.steps(),
                    sinks.make(compiler, rows));
            if (indexed) {
                worker.window =
                        indexes.condition(requireNonNull(time), window.times(), window.condition(window.times()));
            }
            return worker;
        };
        List<Worker<S>> all = new ArrayList<>(pool.run(requester, units, workers.get(), workers));
        all.sort(Comparator.comparingLong(Worker::sizeBytes));
        Worker<S> largest = all.removeLast();
        while (!all.isEmpty()) {
            checkpoint.run();
            Worker<S> other = all.removeLast();
            merger.accept(largest.sink, other.sink);
            memory.add(-other.accountedBytes);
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
        Consumer<Frame> writer = frame -> {
            new Pieces(frame, outputs).forEachRemaining(piece -> {
                checkpoint.run();
                memory.add(piece.getCells().size());
                written.add(piece);
            });
            frame.dropColumns();
            if (!related) {
                frame.source().release();
            }
        };
        if (related) {
            frames.forEach(writer);
        } else {
            pool.run(requester, frames, writer, () -> writer);
        }
        return Iterators.consumingIterator(written.iterator());
    }
}
