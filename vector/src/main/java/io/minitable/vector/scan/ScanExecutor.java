package io.minitable.vector.scan;

import com.google.common.collect.Iterators;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.engine.query.Requester;
import io.minitable.protocol.Subscription;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.fragment.Step;
import io.minitable.sql.fragment.ValueCounts;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.ShardView;
import io.minitable.vector.block.Slice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Runs the fragments of a sample server's queries. Any thread may use it. */
public final class ScanExecutor {
    private final ScanPool pool;
    private final MemoryBudget memory;
    private final GroupCache cache;

    /** {@code workBytes} is for the queries that are running, and {@code reuseBytes} for the groups of earlier ones. */
    public ScanExecutor(ScanPool pool, long workBytes, long reuseBytes) {
        this.pool = pool;
        this.memory = new MemoryBudget(workBytes);
        this.cache = new GroupCache(reuseBytes);
    }

    public long workBytes() {
        return memory.usedBytes();
    }

    public long reuseBytes() {
        return cache.sizeBytes();
    }

    /** {@code checkpoint} is called between units of work, on any thread, and throws to stop the query. */
    public Query open(ShardView view, Deriver deriver, Requester requester, Runnable checkpoint) {
        return new Query(view, deriver, requester, checkpoint);
    }

    /** About how many rows a fragment would read, which is none if it can start from kept groups. */
    public long rowsToScan(Fragment fragment, ShardView view) {
        if (fragment.aggregated() && cache.has(fragment, view, Window.of(fragment.filter()))) {
            return 0;
        }
        return slicesToRead(fragment, view).stream().mapToLong(Slice::maxRows).sum();
    }

    /** Those of a view's slices that may have a row which passes a fragment's filter. */
    public static List<Slice> slicesToRead(Fragment fragment, ShardView view) {
        try {
            return Scan.notRuledOut(fragment, view.slices());
        } catch (Unsupported tooComplex) {
            return view.slices();
        }
    }

    /** One query. It holds its memory until it is closed. */
    public final class Query implements AutoCloseable {
        private final ShardView view;
        private final Runnable checkpoint;
        private final MemoryBudget.Account account = memory.new Account();
        private final Scan scan;

        private Query(ShardView view, Deriver deriver, Requester requester, Runnable checkpoint) {
            this.view = view;
            this.checkpoint = checkpoint;
            this.scan = new Scan(pool, cache.indexes(), requester, deriver, account, checkpoint);
        }

        /**
         * Runs a fragment and keeps nothing. It throws {@link Unsupported} if there is no way to; so may the results, but
         * only if the deriver does.
         */
        public Results run(Fragment fragment) {
            check(fragment);
            return fragment.aggregated() ? results(fragment, aggregate(fragment), false) : list(fragment);
        }

        /**
         * As {@link #run}, but starts from the groups of an earlier query if it can, and keeps these for a later one.
         *
         * @param queryBytes about what the fragment takes in memory
         */
        public Results runWithReuse(Fragment fragment, long queryBytes) {
            return runWithReuse(fragment, queryBytes, Subscription.getDefaultInstance());
        }

        /** As above, for a gateway that may want only what has changed. */
        public Results runWithReuse(Fragment fragment, long queryBytes, Subscription subscription) {
            if (!fragment.aggregated()) {
                return run(fragment);
            }
            check(fragment);
            Window window = Window.of(fragment.filter());
            GroupCache.Entry claim = cache.claim(fragment, view, window);
            KeptGroups kept = claim.kept();
            kept.lock(checkpoint);
            try {
                Groups earlier = kept.take(scan, fragment, view, window);
                Groups groups = earlier == null ? aggregate(fragment) : earlier;
                kept.keep(groups, view, window);
                if (ChangedGroups.areWanted(subscription, groups)) {
                    var changes = new ChangedGroups(fragment, groups, account, checkpoint);
                    return new Results(fragment.results(), changes.since(subscription.getKnown()), earlier != null);
                }
                return results(fragment, groups, earlier != null);
            } finally {
                claim.weigh(queryBytes, scan.spentNanos());
                kept.unlock();
            }
        }

        /**
         * Does work that runs a fragment. If that runs short of memory, it is done again in its turn with the reserve. If the
         * reserve is too small as well, this throws {@link Unsupported}, since DuckDB can spill to disk.
         */
        public <T> T despiteShortage(Supplier<T> work) {
            try {
                return work.get();
            } catch (MinitableException failure) {
                if (!account.ranShort()) {
                    throw failure;
                }
            }
            try {
                return account.withReserve(checkpoint, work);
            } catch (MinitableException failure) {
                throw account.ranShort() && failure.is(SqlState.OUT_OF_MEMORY) ? new Unsupported("memory") : failure;
            }
        }

        /** The time that its threads have spent on blocks. */
        public long spentNanos() {
            return scan.spentNanos();
        }

        private static void check(Fragment fragment) {
            if (fragment.scalars().stream().anyMatch(Scalars::isVolatile)) {
                throw new Unsupported("volatile");
            }
            if (fragment.results().stream().anyMatch(result -> Domain.of(result) == Domain.UNSUPPORTED)) {
                throw Domain.unsupported();
            }
        }

        private Groups aggregate(Fragment fragment) {
            List<StringPool> pools =
                    fragment.results().stream().map(_ -> new StringPool()).toList();
            try {
                return scan.run(
                                fragment,
                                largestFirst(view.slices()),
                                (compiler, rows) ->
                                        new Aggregator(compiler, new Groups(fragment, pools, cache.wideCodes()), rows),
                                (into, other) -> into.groups().merge(other.groups()))
                        .groups();
            } catch (MinitableException failure) {
                boolean countsValues = fragment.aggregates().stream()
                        .anyMatch(aggregate -> aggregate.function() == PartialAggregate.Function.VALUE_COUNTS);
                throw countsValues && failure.is(SqlState.OUT_OF_MEMORY) ? ValueCounts.tooLarge() : failure;
            }
        }

        /** The first block's dictionaries are adopted, and the last blocks should keep nobody waiting. */
        private static List<Slice> largestFirst(List<Slice> slices) {
            return slices.stream()
                    .sorted(Comparator.comparing(slice -> slice.maxRows() < Block.MAX_ROWS / 4))
                    .toList();
        }

        /** Copies out the groups that pass {@code HAVING} and are among the top. */
        private Results results(Fragment fragment, Groups groups, boolean reused) {
            var compiler = new Compiler(true);
            Fragment.Top top = fragment.top();
            var all = new Listing.Collector();
            TopRows first = top == null
                    ? null
                    : new TopRows(compiler, new TopRows.Shared(top, result -> result), groups.size());
            try {
                Scan.Worker<Sink> worker =
                        scan.worker(compiler, fragment.having(), List.of(), first == null ? all : first);
                groups.frames(account).forEach(worker::run);
                List<Frame> frames = first == null ? List.copyOf(all.frames) : first.winners();
                return new Results(fragment.results(), scan.write(frames, fragment.results(), false), reused);
            } finally {
                groups.trim();
            }
        }

        private Results list(Fragment whole) {
            Map<Variable, Scalar> outputs = new HashMap<>();
            whole.results()
                    .forEach(result -> outputs.put(result, whole.outputs().get(Columns.resultPosition(result))));
            UnaryOperator<Scalar> meaning = scalar -> Trees.substitute(scalar, outputs);
            List<Step> steps = new ArrayList<>(whole.steps());
            whole.having().forEach(condition -> steps.add(new Step.Filter(meaning.apply(condition))));
            var fragment = new Fragment(whole.filter(), steps, whole.outputs(), false, List.of(), List.of(), null);
            Fragment.Top top = whole.top();
            if (top == null || (top.order().isEmpty() && top.partition().isEmpty())) {
                var rows = new Listing(scan, fragment, view.slices(), top == null ? Long.MAX_VALUE : top.count());
                return new Results(whole.results(), Iterators.concat(rows), false);
            }
            var shared = new TopRows.Shared(top, meaning);
            List<Slice> slices = largestFirst(view.slices());
            if (top.partition().isEmpty()) {
                slices = slices.stream()
                        .sorted(Comparator.comparingLong(slice -> shared.bestRank(slice.block())))
                        .toList();
            }
            TopRows first =
                    scan.run(fragment, slices, (compiler, rows) -> new TopRows(compiler, shared, rows), TopRows::merge);
            boolean related = !steps.stream().allMatch(Step.Filter.class::isInstance);
            return new Results(whole.results(), scan.write(first.winners(), whole.outputs(), related), false);
        }

        @Override
        public void close() {
            account.close();
        }
    }
}
