package io.minitable.vector.scan;

import com.google.common.base.Ticker;
import com.google.common.collect.Iterators;
import com.google.common.util.concurrent.AtomicLongMap;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.GroupChanges;
import io.minitable.protocol.RowBatch;
import io.minitable.protocol.Subscription;
import io.minitable.rpc.memory.CacheBudget;
import io.minitable.scheduling.Requester;
import io.minitable.scheduling.WorkClock;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.fragment.Shape;
import io.minitable.sql.function.Scalars;
import io.minitable.types.value.PgType;
import io.minitable.vector.block.RowDigests;
import io.minitable.vector.block.ShardView;
import io.minitable.vector.block.Slice;
import io.minitable.vector.heap.Claimant;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the fragments of a sample server's queries. Any thread may use it. */
public final class ScanExecutor {
    private final ScanPool pool;
    private final MemoryBudget memory;
    private final GroupCache cache;
    private final RowDigests digests;
    private final Scan.Room room;
    private final AtomicLongMap<Rescan.Reason> scans = AtomicLongMap.create();

    /** {@code workBytes} is for the queries that are running, and {@code reuseBytes} for the groups of earlier ones. The folder is for temporary files. */
    public ScanExecutor(ScanPool pool, long workBytes, long reuseBytes, Path folder) {
        this(pool, workBytes, reuseBytes, folder, CacheBudget.unlimited(), Ticker.systemTicker());
    }

    /** What it keeps is within the budget too. The clock is that of the kept results' {@link Lifetime}s. */
    public ScanExecutor(ScanPool pool, long workBytes, long reuseBytes, Path folder, CacheBudget budget, Ticker clock) {
        this.room = new Scan.Room(workBytes - workBytes / 4, folder);
        this.pool = pool;
        this.memory = new MemoryBudget(workBytes);
        this.cache = new GroupCache(reuseBytes, budget, clock);
        this.digests = new RowDigests(reuseBytes / 32);
    }

    /** With the system's folder for temporary files. */
    public ScanExecutor(ScanPool pool, long workBytes, long reuseBytes) {
        this(pool, workBytes, reuseBytes, Path.of(System.getProperty("java.io.tmpdir")));
    }

    public long workBytes() {
        return memory.usedBytes();
    }

    /** How many queries that would have used a kept result were scanned for this reason. */
    public long scans(Rescan.Reason reason) {
        return scans.get(reason);
    }

    public long reuseBytes() {
        return cache.sizeBytes();
    }

    /** {@code checkpoint} is called between units of work, on any thread, and throws to stop the query. */
    public Query open(ShardView view, Deriver deriver, Requester requester, Runnable checkpoint) {
        return new Query(view, deriver, requester, checkpoint);
    }

    /** Brings the kept results that are older than a timestamp to a view of the same keys, as long as each is worth that. */
    public void refreshIdle(ShardView view, long olderThan, Deriver deriver, Runnable checkpoint) {
        for (ShapeCache<Kept<?>>.Entry entry : cache.entriesOf(view)) {
            checkpoint.run();
            Kept<?> kept = entry.value();
            if (!entry.isWorthUpkeep() || !kept.tryLock()) {
                continue;
            }
            try (Query query = open(view, deriver, Requester.UNKNOWN, checkpoint)) {
                if (kept.isOlderThan(olderThan)) {
                    long startNanos = WorkClock.nanos();
                    long startBytes = kept.sizeBytes();
                    kept.keepUp(query.scan, view);
                    entry.weighUpkeep(kept.sizeBytes() - startBytes, WorkClock.nanos() - startNanos);
                }
            } finally {
                kept.unlock();
            }
        }
    }

    /** Builds anew, from a view of the same keys, the kept results that are in use and near the end of their {@link Lifetime}. */
    public void renewAging(ShardView view, Deriver deriver, Runnable checkpoint) {
        for (ShapeCache<Kept<?>>.Entry entry : cache.entriesOf(view)) {
            checkpoint.run();
            Kept<?> kept = entry.value();
            if (kept.wantsRenewal() && entry.isWorthUpkeep()) {
                try (Query query = open(view, deriver, Requester.UNKNOWN, checkpoint)) {
                    swap(entry, kept.renewal(query.scan, view), checkpoint);
                } catch (GroupLimit.Exceeded | Unsupported | MinitableException _) {
                    // Its lifetime runs out, and the next query scans.
                }
            }
        }
    }

    private static void swap(ShapeCache<Kept<?>>.Entry entry, Runnable renewal, Runnable checkpoint) {
        Kept<?> kept = entry.value();
        kept.lock(checkpoint);
        try {
            long startBytes = kept.sizeBytes();
            renewal.run();
            entry.weighUpkeep(kept.sizeBytes() - startBytes, 0);
        } finally {
            kept.unlock();
        }
    }

    /** About how many rows a fragment would read, which is none if it can start from a kept result. */
    public long rowsToScan(Fragment fragment, ShardView view) {
        return isKept(fragment, view) ? 0 : Scan.maxRows(slicesToRead(fragment, view));
    }

    /** Likewise for a subscriber. A signed difference needs nothing that is kept, and another only the totals. */
    public long rowsToScan(Fragment fragment, ShardView view, Subscription subscription) {
        if (!Difference.isWithinReach(subscription, view)) {
            return rowsToScan(fragment, view);
        }
        return subscription.getIsSigned() ? 0 : rowsToScan(keptForTotals(fragment, view), view);
    }

    /** What to keep for the sake of a fragment's totals. Counting its values would cost ten times as much. */
    private Fragment keptForTotals(Fragment fragment, ShardView view) {
        List<PartialAggregate> totals = fragment.totals();
        return totals.size() == fragment.aggregates().size() || isKept(fragment, view)
                ? fragment
                : fragment.withAggregates(totals);
    }

    private boolean isKept(Fragment fragment, ShardView view) {
        Shape shape = Shape.of(fragment);
        Kept<?> kept = cache.peek(shape, null, view);
        if (kept instanceof KeptGroups groups && groups.areTooMany()) {
            Fragment named = PartitionedGroups.withKeysTestedFirst(fragment);
            if (!named.equals(fragment)) {
                return isKept(named, view);
            }
            Leaders leaders = Leaders.of(fragment);
            kept = leaders == null || leaders.rank(fragment) == null ? null : cache.peek(shape, leaders, view);
        }
        return kept != null && kept.hasResult();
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
        private @Nullable PartitionedGroups streamed;
        private boolean isScanned;
        private long groupsTaken;

        private Query(ShardView view, Deriver deriver, Requester requester, Runnable checkpoint) {
            this.view = view;
            this.checkpoint = checkpoint;
            this.scan = new Scan(pool, cache.indexes(), digests, room, requester, deriver, account, checkpoint);
        }

        /**
         * Runs a fragment and keeps nothing. It throws {@link Unsupported} if there is no way to; so may the results, but
         * only if the deriver does.
         */
        public Results run(Fragment fragment) {
            check(fragment);
            try {
                return fragment.aggregated()
                        ? results(fragment, scan.aggregate(fragment, view, cache.wideCodes(), null), false)
                        : list(fragment);
            } catch (GroupLimit.Exceeded tooMany) {
                return ofManyGroups(
                        fragment,
                        this::run,
                        leaders -> results(fragment, leaders.find(scan, fragment, view, cache.wideCodes()), false));
            }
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
            check(fragment);
            scan.wantAtMost(subscription.getMaxValues());
            try {
                return differenceFor(fragment, queryBytes, subscription)
                        .orElseGet(() ->
                                fromKept(fragment, null, queryBytes, all -> results(fragment, all, subscription)));
            } catch (GroupLimit.Exceeded tooMany) {
                GroupLimit.requireWanted(Integer.MAX_VALUE, 0, subscription.getMaxValues());
                return ofManyGroups(
                        fragment,
                        named -> runWithReuse(named, queryBytes),
                        leaders ->
                                fromKept(fragment, leaders, queryBytes, some -> results(fragment, some, !isScanned)));
            }
        }

        /** Empty if the subscriber has to be sent everything. */
        private Optional<Results> differenceFor(Fragment fragment, long queryBytes, Subscription subscription) {
            if (!Difference.isWithinReach(subscription, view)) {
                return Optional.empty();
            }
            try {
                Shape shape = Shape.of(fragment);
                var difference = new Difference(scan, subscription.getBaseline(), shape, view, cache.wideCodes());
                var pages = new GroupPages(fragment, scan, header(fragment, subscription, true));
                if (subscription.getIsSigned()) {
                    cache.noteUse(shape, view);
                    return Optional.of(new Results(fragment.results(), pages.signed(difference), true));
                }
                boolean lacksTotals = subscription.getBaseline().getLacksTotals();
                return Optional.of(fromKept(
                        keptForTotals(fragment, view),
                        null,
                        queryBytes,
                        kept -> new Results(
                                fragment.results(), pages.replacing(difference, kept, lacksTotals), !isScanned)));
            } catch (Rescan | Unsupported | MinitableException failure) {
                Rescan.Reason _ = Rescan.reasonOf(failure);
                account.close();
                return Optional.empty();
            }
        }

        /** What begins an answer to a subscription: the digests of the rows that it leads to, and of those that it starts from. */
        private GroupChanges.Builder header(Fragment fragment, Subscription subscription, boolean isDifference) {
            var header = GroupChanges.newBuilder().setIsWhole(!isDifference);
            if (subscription.getWantsDigests()) {
                header.setDigest(scan.digest(fragment, view, view.scope().at()));
                if (isDifference) {
                    header.setBaselineDigest(scan.digest(
                            fragment, view, subscription.getBaseline().getWatermark()));
                }
            }
            return header;
        }

        /** Of groups that do not fit in memory, it computes only those that are named, or those that lead, or a part at a time. */
        private Results ofManyGroups(
                Fragment fragment, Function<Fragment, Results> ofNamed, Function<Leaders, Results> ofLeaders) {
            close();
            Fragment named = PartitionedGroups.withKeysTestedFirst(fragment);
            Leaders leaders = Leaders.of(fragment);
            if (!named.equals(fragment)) {
                return ofNamed.apply(named);
            } else if (leaders != null) {
                return ofLeaders.apply(leaders);
            }
            streamed = new PartitionedGroups(scan, fragment, view, cache.wideCodes());
            return new Results(fragment.results(), streamed.stream(fragment.having()), false);
        }

        private Results fromKept(
                Fragment fragment, @Nullable Leaders leaders, long queryBytes, Function<Groups, Results> writer) {
            Shape shape = Shape.of(fragment);
            ShapeCache<Kept<?>>.Entry claim = cache.claim(shape, leaders, view);
            claim.value().lock(checkpoint);
            try {
                isScanned = false;
                Supplier<Results> work = () -> switch (claim.value()) {
                    case KeptGroups kept -> {
                        Groups groups = kept.get(scan, shape, view, this::noteScan);
                        if (leaders == null && groups.size() >= GroupLimit.MANY_GROUPS && !cache.hasRoomFor(kept)) {
                            kept.noteTooMany();
                        }
                        yield writer.apply(groups);
                    }
                    case KeptRows kept ->
                        kept.get(scan, shape, view, this::noteScan)
                                .map(rows -> results(fragment, rows))
                                .orElseGet(() -> {
                                    account.close();
                                    return list(fragment);
                                });
                };
                return Claimant.run(work, () -> {
                    claim.value().forget();
                    return account.shortage();
                });
            } finally {
                claim.weigh(queryBytes + claim.value().sizeBytes(), scan.spentNanos());
                claim.value().unlock();
            }
        }

        private void noteScan(Rescan.Reason reason) {
            isScanned = true;
            scans.incrementAndGet(reason);
        }

        private Results results(Fragment fragment, Shortlist rows) {
            List<Frame> frames = CopiedRow.framesOf(rows.winners());
            return new Results(fragment.results(), scan.write(frames, fragment.results(), false), !isScanned);
        }

        private Results results(Fragment fragment, Groups groups, Subscription subscription) {
            if (subscription.getMaxValues() > 0) {
                GroupLimit.requireWanted(
                        groups.size(), groups.countedValues(scan.workersFor(0)), subscription.getMaxValues());
            }
            if (subscription.getMaxGroups() > 0
                    && groups.size() <= subscription.getMaxGroups()
                    && !groups.metNegativeZero()) {
                var pages = new GroupPages(fragment, scan, header(fragment, subscription, false));
                return new Results(fragment.results(), pages.whole(groups, subscription.getIsSigned()), !isScanned);
            }
            return results(fragment, groups, !isScanned);
        }

        /**
         * Does work that runs a fragment. If that runs short of memory, it is done again in its turn with the reserve. If the
         * reserve is too small as well, this throws {@link Unsupported}, since DuckDB can spill to disk.
         */
        public <T> T despiteShortage(Supplier<T> work) {
            Supplier<T> claiming = () -> Claimant.run(work, account::shortage);
            try {
                return claiming.get();
            } catch (MinitableException failure) {
                if (!account.ranShort()) {
                    throw failure;
                }
            }
            try {
                return account.withReserve(checkpoint, claiming);
            } catch (MinitableException failure) {
                throw account.ranShort() && failure.is(SqlState.OUT_OF_MEMORY) ? new Unsupported("memory") : failure;
            }
        }

        /** The rows that have passed its filters, in all its passes over blocks. */
        public long rowsTaken() {
            return scan.rowsTaken();
        }

        private static void check(Fragment fragment) {
            if (fragment.scalars().stream().anyMatch(Scalars::isVolatile)) {
                throw new Unsupported("volatile");
            }
            if (fragment.results().stream().anyMatch(result -> Domain.of(result) == Domain.UNSUPPORTED)) {
                throw Domain.unsupported();
            }
            // A day and 24 hours are two groups here. The gateway makes them one, so neither may be dropped by itself.
            if (fragment.aggregated()
                    && (fragment.top() != null || !fragment.having().isEmpty())
                    && fragment.outputs().stream()
                            .anyMatch(key -> key.type().is(PgType.INTERVAL) && !TimeCompiler.isElapsed(key))) {
                throw Domain.unsupported();
            }
        }

        /** Copies out the groups that pass {@code HAVING} and are among the top. */
        private Results results(Fragment fragment, Groups groups, boolean reused) {
            var cut = new Contenders.Cut(fragment.having(), fragment.top());
            try {
                List<Frame> frames = groups.contenders().choose(cut, this::choose, account);
                return new Results(fragment.results(), scan.write(frames, fragment.results(), false), reused);
            } finally {
                groups.trim();
            }
        }

        private List<Frame> choose(Contenders.Cut cut, List<Frame> groups) {
            groupsTaken += groups.stream()
                    .mapToLong(frame -> frame.source().rowCount())
                    .sum();
            return scan.choose(cut, groups);
        }

        /** The groups that it has tested or ranked. */
        public long groupsTaken() {
            return groupsTaken;
        }

        private Results list(Fragment whole) {
            var query = new RowQuery(whole);
            long count = whole.top() == null ? Long.MAX_VALUE : whole.top().count();
            Iterator<RowBatch> pieces = query.isRanked()
                    ? scan.write(query.ranked(scan, view.slices(), count, null), whole.outputs(), query.repeatsRows())
                    : Iterators.concat(Iterators.transform(
                            query.listed(scan, view.slices(), Condition.ALWAYS, count),
                            frame -> new Pieces(frame, whole.outputs())));
            return new Results(whole.results(), pieces, false);
        }

        @Override
        public void close() {
            account.close();
            if (streamed != null) {
                streamed.close();
            }
        }
    }
}
