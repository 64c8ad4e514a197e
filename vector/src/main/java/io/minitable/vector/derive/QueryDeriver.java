package io.minitable.vector.derive;

import io.minitable.core.MinitableException;
import io.minitable.scheduling.QuerySession;
import io.minitable.sql.fragment.Step;
import io.minitable.sql.tree.Scalar;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.CodedColumn;
import io.minitable.vector.block.PlainColumn;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.scan.Computed;
import io.minitable.vector.scan.Deriver;
import io.minitable.vector.scan.Source;
import io.minitable.vector.scan.Unsupported;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** One query's deriver, which chooses for each block between a look-up table and a result of the block's own. */
public final class QueryDeriver implements Deriver, QuerySession {
    /** How many of the largest dictionaries all running queries may hold together. */
    private static final int MAX_DICTIONARIES = 4;

    private static final int ENTRIES_A_WANTED_ROW = 4096;

    private final DerivedCache cache;
    private final Scratch.Pool scratch;
    private final LongResults longResults;
    private final Evaluator evaluator;
    private volatile Executor cancels = Runnable::run;

    /** So that an expression has one dictionary for the whole query, even if it is evicted meanwhile. */
    private final Map<Scalar, Derivation> derivations = new ConcurrentHashMap<>();

    private final Map<Step, Object> steps = new ConcurrentHashMap<>();

    QueryDeriver(DerivedCache cache, Scratch.Pool scratch, LongResults longResults, Evaluator evaluator) {
        this.longResults = longResults;
        this.cache = cache;
        this.scratch = scratch;
        this.evaluator = evaluator;
    }

    @Override
    public Source source(Block block) {
        return new BlockSource(this, block, new Scratch(scratch));
    }

    @Override
    public void apply(Step step, Source input, long[] rows, BiConsumer<Source, long[]> output) {
        DerivedSource source = (DerivedSource) input;
        BiConsumer<Source, long[]> unlessCancelled = (made, madeRows) -> {
            evaluator.throwIfCancelled();
            output.accept(made, madeRows);
        };
        switch (step) {
            case Step.Unnest unnest ->
                once(step, Unnesting.class, () -> new Unnesting(unnest, this, cache))
                        .apply(source, rows, unlessCancelled);
            case Step.Join join ->
                once(step, Joining.class, () -> new Joining(join, cache)).apply(source, rows, unlessCancelled);
            case Step.Filter _ -> throw new IllegalArgumentException("the executor applies filters");
        }
    }

    /** A step is prepared for the first block that reaches it. */
    private <T> T once(Step step, Class<T> kind, Supplier<T> maker) {
        return kind.cast(steps.computeIfAbsent(step, _ -> maker.get()));
    }

    /** Computes an expression that is not a variable from a source's variables. */
    Computed compute(Scalar expression, DerivedSource source, long[] wanted) {
        evaluator.throwIfCancelled();
        Derivation derivation = derivationOf(expression);
        List<BlockColumn> inputs = new ArrayList<>();
        derivation.variables.forEach(variable -> inputs.add(source.variable(variable, wanted)));
        Computed computed = compute(derivation, inputs, source, wanted);
        if (!longResults.hasRoomFor(this, derivations.values(), MAX_DICTIONARIES * cache.maxEntryBytes())) {
            throw new Unsupported("long results");
        }
        return computed;
    }

    /** The inputs are the derivation's variables at the source's rows. */
    Computed compute(Derivation derivation, List<BlockColumn> inputs, DerivedSource source, long[] wanted) {
        Derivation rest = derivation.ofExtracts;
        if (rest != null && inputs.stream().anyMatch(QueryDeriver::hasManyTexts)) {
            Extracts extracts = derivation.extracts.orElseThrow();
            List<Computed> parts = rest.variables.stream()
                    .map(variable -> source.column(extracts.meaningOf(variable), wanted))
                    .toList();
            if (parts.stream().allMatch(part -> part.failures() == null)) {
                return compute(rest, parts.stream().map(Computed::values).toList(), source, wanted);
            }
        }
        return lookUp(derivation, inputs, source, wanted).orElseGet(() -> byRow(derivation, inputs, source, wanted));
    }

    private static boolean hasManyTexts(BlockColumn column) {
        return column instanceof PlainColumn
                || (column instanceof CodedColumn coded && coded.dictionary().isLarge());
    }

    Derivation derivationOf(Scalar expression) {
        return derivations.computeIfAbsent(
                expression, _ -> cache.get(expression, Derivation.class, () -> new Derivation(expression)));
    }

    private Optional<Computed> lookUp(
            Derivation derivation, List<BlockColumn> inputs, DerivedSource source, long[] wanted) {
        List<Axis> axes = new ArrayList<>();
        for (int i = 0; i < inputs.size(); i++) {
            Axis.of(inputs.get(i), derivation.grains.get(i)).ifPresent(axes::add);
        }
        if (axes.isEmpty() || axes.size() < inputs.size() || !GrowingTable.fits(axes, cache.maxEntryBytes())) {
            return Optional.empty();
        }
        var key = new GrowingTable.Key(
                derivation.id, axes.stream().map(Axis::scale).toList());
        if (derivation.isInPlace && isTooLargeFor(axes, wanted) && !cache.has(key)) {
            return Optional.of(passing(derivation, inputs, source, wanted));
        }
        GrowingTable tables = cache.get(key, GrowingTable.class, () -> new GrowingTable(derivation));
        Runnable resized = () -> resized(derivation, key, tables);
        return Optional.ofNullable(tables.covering(axes, cache.maxEntryBytes(), resized))
                .map(table -> table.lookUp(inputs, wanted, evaluator, source.scratch, resized));
    }

    /** Whether clearing a table would take longer than computing so many rows in each of a shard's blocks. */
    private static boolean isTooLargeFor(List<Axis> axes, long[] wanted) {
        return LookupTable.entriesOf(axes)
                > Math.max(Block.MAX_ROWS, (double) ENTRIES_A_WANTED_ROW * Bitmaps.count(wanted));
    }

    /** Computes the wanted rows, and keeps nothing. */
    private Computed passing(Derivation derivation, List<BlockColumn> inputs, DerivedSource source, long[] wanted) {
        return new BlockResult(derivation, source.rowCount(), cache.maxEntryBytes(), source.scratch::allocate)
                .get(inputs, wanted, evaluator, () -> cache.resized(derivation.owner.expression, derivation.owner));
    }

    private Computed byRow(Derivation derivation, List<BlockColumn> inputs, DerivedSource source, long[] wanted) {
        if (inputs.isEmpty()) {
            throw new Unsupported("a constant that was not folded");
        }
        if (source.id() == DerivedSource.PASSING) {
            return passing(derivation, inputs, source, wanted);
        }
        var key = new BlockResult.Key(derivation.id, source.id());
        BlockResult result = cache.get(
                key,
                BlockResult.class,
                () -> new BlockResult(derivation, source.rowCount(), cache.maxEntryBytes(), Heap::bytes));
        BlockResult used = derivation.isInPlace ? result.orExcerpt(wanted, source.scratch::allocate) : result;
        return used.get(inputs, wanted, evaluator, () -> resized(derivation, key, result));
    }

    private void resized(Derivation derivation, Object key, DerivedCache.Entry entry) {
        cache.resized(key, entry);
        cache.resized(derivation.owner.expression, derivation.owner);
    }

    @Override
    public void finishing(Duration grace, Runnable work) {
        cancels = CompletableFuture.delayedExecutor(grace.toNanos(), TimeUnit.NANOSECONDS);
        try {
            work.run();
        } finally {
            cancels = Runnable::run;
        }
    }

    @Override
    public void cancel(MinitableException reason) {
        cancels.execute(() -> evaluator.cancel(reason));
    }

    /** Lets go of all that it has derived, for a query that is now run in another way. */
    public void forget() {
        longResults.forget(this);
        derivations.clear();
        steps.clear();
    }

    @Override
    public void close() {
        cancel();
        longResults.forget(this);
    }
}
