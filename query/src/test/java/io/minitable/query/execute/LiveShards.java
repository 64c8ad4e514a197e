package io.minitable.query.execute;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.AtomicLongMap;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.Build;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.Rate;
import io.minitable.duckdb.worker.EngineWorkers;
import io.minitable.duckdb.worker.WorkerOptions;
import io.minitable.planner.Read;
import io.minitable.protocol.BroadcastBatch;
import io.minitable.protocol.RowBatch;
import io.minitable.protocol.Subscription;
import io.minitable.query.fetch.Feed;
import io.minitable.query.fetch.Shards;
import io.minitable.rpc.KnownFields;
import io.minitable.rpc.memory.CacheBudget;
import io.minitable.scheduling.Requester;
import io.minitable.sql.fragment.Broadcast;
import io.minitable.sql.fragment.BroadcastCache;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Fragments;
import io.minitable.sql.fragment.Step;
import io.minitable.vector.block.ShardView;
import io.minitable.vector.derive.Derivations;
import io.minitable.vector.derive.QueryDeriver;
import io.minitable.vector.scan.Lifetime;
import io.minitable.vector.scan.Results;
import io.minitable.vector.scan.ScanExecutor;
import io.minitable.vector.scan.ScanPool;
import io.minitable.vector.scan.Unsupported;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The shards of a {@link LiveTable} on two servers, which run the real executor and count what they do. */
final class LiveShards implements Shards, AutoCloseable {
    private final ScanPool pool = new ScanPool(2, Thread::startVirtualThread);
    private final EngineWorkers workers;
    private final Derivations derivations;
    private final Path folder;
    final ManualClock clock = new ManualClock();
    private final ScanExecutor[] servers = new ScanExecutor[2];
    private final long[] floors = new long[servers.length];
    private final List<KeyRange> parts = new ArrayList<>();
    private final Set<KeyRange> onSecondServer = new HashSet<>();

    /** By name, in place of {@link #table}. */
    private Map<String, LiveTable> named = Map.of();

    LiveTable table;
    long watermark;

    /** Run between a shard's units of work, between the gateway's, and before the gateway gets its replies. Each may throw. */
    Runnable atShard = () -> {};

    Runnable atGateway = () -> {};
    Runnable atReply = () -> {};

    final AtomicLong scans = new AtomicLong();
    final AtomicLong requests = new AtomicLong();
    final AtomicLong rowsSent = new AtomicLong();
    final AtomicLong bytesSent = new AtomicLong();
    final AtomicLongMap<KeyRange> bytesByShard = AtomicLongMap.create();
    final AtomicLong rowsRead = new AtomicLong();
    final AtomicLong groupsRanked = new AtomicLong();
    final AtomicLong queued = new AtomicLong();

    LiveShards(Path folder) {
        this.folder = folder;
        Arrays.setAll(servers, _ -> newServer());
        workers = new EngineWorkers(
                folder,
                new WorkerOptions(256L << 20, 1, Duration.ofMinutes(10), true, List.of(Engines.Setup.class)),
                Thread::startVirtualThread,
                new SimpleMeterRegistry(),
                "sample");
        derivations = new Derivations(workers, 64 << 20, new SimpleMeterRegistry());
    }

    private ScanExecutor newServer() {
        return new ScanExecutor(pool, 256 << 20, 256 << 20, folder, CacheBudget.unlimited(), clock);
    }

    /** Starts again with one shard. */
    void load(LiveTable rows) {
        table = rows;
        watermark = rows.now();
        Arrays.fill(floors, 0);
        onSecondServer.clear();
        parts.clear();
        parts.add(KeyRange.ALL);
        restart(0);
        restart(1);
    }

    void load(Map<String, LiveTable> tables) {
        named = tables;
        load(tables.values().iterator().next());
    }

    /** Loses the kept groups, as an eviction does. */
    void restart(int server) {
        servers[server] = newServer();
    }

    /** The background work of the first server. */
    void renewAging() {
        try (QueryDeriver deriver = derivations.open()) {
            parts.forEach(keys ->
                    servers[0].renewAging(table.view(keys, Rate.WHOLE, watermark, floors[0]), deriver, atShard));
        }
    }

    /** Has a server forget all the changes so far. */
    void fold(int server) {
        floors[server] = table.now();
    }

    void mergeFirstTwo() {
        if (parts.size() > 1) {
            parts.addFirst(new KeyRange(
                    parts.removeFirst().start(), parts.removeFirst().end()));
        }
    }

    void split(double share) {
        Key key = table.keyAt(share);
        int shard = Iterables.indexOf(parts, part -> part.contains(key));
        if (!parts.get(shard).start().equals(key)) {
            parts.addAll(shard, parts.remove(shard).splitAt(key));
        }
    }

    /** Has the other replica answer for some shard, and gives that. */
    KeyRange failOver(RandomGenerator random) {
        KeyRange part = parts.get(random.nextInt(parts.size()));
        if (!onSecondServer.remove(part)) {
            onSecondServer.add(part);
        }
        return part;
    }

    /** The same, from the first server to the second, which has just started. Any other shard is back on the first. */
    KeyRange failOverToColdReplica(RandomGenerator random) {
        restart(1);
        onSecondServer.clear();
        return failOver(random);
    }

    void resetCounts() {
        Stream.of(scans, requests, rowsSent, bytesSent, rowsRead, groupsRanked, queued)
                .forEach(count -> count.set(0));
        bytesByShard.clear();
    }

    @Override
    public long watermark() {
        return watermark;
    }

    @Override
    public List<KeyRange> partsOf(Read.Partial read) {
        return List.copyOf(parts);
    }

    @Override
    public void check() {
        atGateway.run();
    }

    @Override
    public void queueFor(Lock lock) {
        queued.incrementAndGet();
        lock.lock();
    }

    @Override
    public List<Feed> ask(Read.Partial read, NavigableMap<Integer, Subscription> shards, List<Broadcast> earlierSides) {
        List<Feed> answers = new ArrayList<>();
        // A large side travels apart from its fragment.
        Iterator<Step.Join> joins = read.fragment().joins().iterator();
        Fragment sent = Fragments.decode(Fragments.encode(read.fragment()))
                .mapJoins(join -> join.withSide(joins.next().side()));
        var sides = new BroadcastCache(Long.MAX_VALUE, Lifetime.OF_SENT_SIDES, CacheBudget.unlimited());
        earlierSides.forEach(side -> IntStream.range(0, side.batches().size())
                .forEach(index -> sides.add(BroadcastBatch.newBuilder()
                        .setName(side.name())
                        .setIndex(index)
                        .setRows(side.batches().get(index))
                        .build())));
        shards.forEach((shard, subscription) -> {
            KnownFields.requireAllowed(subscription, Build.CURRENT.oldest());
            List<RowBatch> pages = run(read, parts.get(shard), atShard, query -> {
                Results results = query.runWithReuse(sent, 0, withSides(subscription, sides));
                scans.addAndGet(results.reused() ? 0 : 1);
                rowsRead.addAndGet(query.rowsTaken());
                groupsRanked.addAndGet(query.groupsTaken());
                return results;
            });
            requests.incrementAndGet();
            rowsSent.addAndGet(pages.stream().mapToLong(RowBatch::getRowCount).sum());
            long bytes = pages.stream().mapToLong(RowBatch::getSerializedSize).sum();
            bytesSent.addAndGet(bytes);
            bytesByShard.addAndGet(parts.get(shard), bytes);
            answers.add(feedOf(pages));
        });
        atReply.run();
        return answers;
    }

    private static Subscription withSides(Subscription subscription, BroadcastCache sides) {
        Subscription.Builder complete = subscription.toBuilder();
        if (subscription.getBaseline().hasQuery()) {
            complete.getBaselineBuilder()
                    .setQuery(sides.complete(subscription.getBaseline().getQuery()));
        }
        return complete.build();
    }

    /** The rows of one scan of the whole table, for which nothing is kept or reused. */
    Feed scan(Read.Partial read) {
        return feedOf(run(read, KeyRange.ALL, () -> {}, query -> query.run(read.fragment())));
    }

    private List<RowBatch> run(
            Read.Partial read, KeyRange keys, Runnable checkpoint, Function<ScanExecutor.Query, Results> start) {
        int server = onSecondServer.contains(keys) ? 1 : 0;
        ShardView view =
                named.getOrDefault(read.table().name(), table).view(keys, read.rate(), watermark, floors[server]);
        try (QueryDeriver deriver = derivations.open();
                ScanExecutor.Query query = servers[server].open(view, deriver, Requester.UNKNOWN, checkpoint)) {
            Results results = start.apply(query);
            List<RowBatch> pages = new ArrayList<>();
            do {
                pages.add(results.next(4096));
            } while (results.hasMore());
            return pages;
        } catch (Unsupported fallback) {
            throw new AssertionError("a shard would leave this to DuckDB: " + read.fragment(), fallback);
        }
    }

    private static Feed feedOf(List<RowBatch> pages) {
        return Feed.of(pages.stream()
                .map(page -> Feed.of(new Feed.Chunk.Encoded(page)))
                .toList());
    }

    @Override
    public void close() {
        pool.close();
        workers.close();
    }
}
