package io.minitable.query.exchange;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.planner.Read;
import io.minitable.protocol.PartitionRequest;
import io.minitable.protocol.QueryPage;
import io.minitable.protocol.ReducedRows;
import io.minitable.protocol.RowBatch;
import io.minitable.protocol.SampleQueryRequest;
import io.minitable.protocol.WatermarkReply;
import io.minitable.query.fetch.Cancellation;
import io.minitable.query.fetch.SampleFetcher;
import io.minitable.query.fetch.SampleView;
import io.minitable.query.fetch.ShardWork;
import io.minitable.query.fetch.Spools;
import io.minitable.query.fetch.Trace;
import io.minitable.query.gather.StandingUpkeep;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Worker;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.WatermarkReader;
import io.minitable.rpc.cluster.WatermarkReading;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.scheduling.PageSource;
import io.minitable.scheduling.Requester;
import io.minitable.sql.fragment.Fragments;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Table;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/** A sample server's {@link PartitionOwner}, with its way to the shards of its cluster. Any thread may use it. */
public final class OwnerService {
    /** For so long it waits for a shard whose replicas are all silent. The gateway has its own limit, and cancels. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    /** It waits for another query's build of the same partition for as long as the gateway does, since nothing else would be quicker. */
    private static final Duration GRACE = Duration.ofDays(1);

    private final Cluster cluster;
    private final SampleFetcher fetcher;
    private final PartitionOwner owner;
    private final Worker background;
    private final AtomicBoolean isMergingAhead = new AtomicBoolean();
    private final Counter refreshes;
    private final Counter merges;

    /** The folder is for scratch files. */
    public OwnerService(Environment environment, Cluster cluster, Path folder) {
        // The parts that it shares with gateways name their meters for those.
        MeterRegistry unreported = new SimpleMeterRegistry();
        this.cluster = cluster;
        this.fetcher = new SampleFetcher(
                environment.rpc(),
                new Spools(folder, environment.memory(), environment.settings(), unreported),
                unreported);
        this.owner = new PartitionOwner(
                environment.memory().cacheBytes(environment.settings(), "sample.partition_memory", 5),
                environment.memory());
        this.background = environment.newBackgroundWorker("sample-standby", 1);
        new StandingUpkeep(environment, owner.standing(), fetcher, new WatermarkReader(environment, cluster)).start();
        this.refreshes = answeredBy("refresh", environment.meters());
        this.merges = answeredBy("merge", environment.meters());
        Gauge.builder("minitable.sample.partition.bytes", owner.standing()::sizeBytes)
                .description("Memory of the partitions of large results that this server owns")
                .register(environment.meters());
    }

    private static Counter answeredBy(String way, MeterRegistry meters) {
        return Counter.builder("minitable.sample.partitions")
                .tag("by", way)
                .description("Partitions of large results answered, by a refresh or by merging all their values")
                .register(meters);
    }

    /** The pages of the answer to a request for a partition. It blocks a platform thread, and must hold no turn that the shards' queries need. */
    public List<QueryPage> answer(SampleQueryRequest request, Cancellation cancellation) {
        Catalog catalog = cluster.catalog();
        Read.Partial read = readOf(request, catalog);
        if (request.getNoBuild() && !owner.keeps(read, request.getSubscription().getPartition())) {
            standBy(request, read, catalog);
            throw QueryMethods.DECLINED.error("this replica would have to merge the partition");
        }
        return answer(request, read, catalog, cancellation);
    }

    /**
     * Such a request is mostly a hedge, so the other owner pauses, and may do so again. This one then merges the partition in the
     * background, if the shards need no scan for it. It does so for one request at a time.
     */
    private void standBy(SampleQueryRequest request, Read.Partial read, Catalog catalog) {
        if (isMergingAhead.compareAndSet(false, true)) {
            var _ = background
                    .call(() -> new Cancellation()
                            .within(
                                    PATIENCE,
                                    SqlState.QUERY_CANCELED.error("a merge that nobody waits for has taken too long"),
                                    cancellation -> answer(request, read, catalog, cancellation)))
                    .whenComplete((_, _) -> isMergingAhead.set(false));
        }
    }

    private List<QueryPage> answer(
            SampleQueryRequest request, Read.Partial read, Catalog catalog, Cancellation cancellation) {
        var work = new ShardWork(
                new ShardWork.Terms(!request.getNoBuild(), Duration.ofMillis(request.getBeginWithinMillis()), GRACE),
                new AtomicBoolean(request.getIsSuspect()));
        PartitionOwner.Answer answer = owner.answer(
                read,
                request.getSubscription().getPartition(),
                fetcher.shards(viewOf(request, catalog, work), cancellation));
        (answer.isRefreshed() ? refreshes : merges).increment();

        ShardWork.Spent spent = work.spent();
        List<RowBatch> batches = inBatches(answer.rows());
        return IntStream.range(0, batches.size())
                .mapToObj(i -> QueryPage.newBuilder()
                        .setKeys(request.getKeys())
                        .setReadAt(request.getWatermark())
                        .setRows(batches.get(i))
                        .setMore(i + 1 < batches.size())
                        .setRefreshed(answer.isRefreshed())
                        .setWorkNanos(spent.totalNanos())
                        .setBuilt(answer.isBuilt() || spent.hasBuilt())
                        .build())
                .toList();
    }

    private static List<RowBatch> inBatches(List<ReducedRows> all) {
        List<RowBatch> batches = new ArrayList<>();
        var batch = RowBatch.newBuilder();
        long bytes = 0;
        for (ReducedRows rows : all) {
            if (bytes >= PageSource.PAGE_BYTES) {
                batches.add(batch.build());
                batch.clear();
                bytes = 0;
            }
            batch.addReduced(rows);
            bytes += rows.getSerializedSize();
        }
        return Trees.append(batches, batch.build());
    }

    /** Its catalog may be older or newer than the gateway's. Any shards that cover the keys will do, and each checks what it is asked. */
    private static Read.Partial readOf(SampleQueryRequest request, Catalog catalog) {
        PartitionRequest partition = request.getSubscription().getPartition();
        Catalog.Table table = catalog.table(request.getTableId())
                .filter(known -> known.schema().columns().size() >= request.getColumnCount())
                .orElseThrow(
                        () -> SqlState.UNAVAILABLE.error("a sample server has not heard of the table's columns yet"));
        return new Read.Partial(
                "partition",
                new Table.Stored(
                        table.name(), request.getTableId(), table.schema(), Messages.sampling(request.getBy())),
                Rate.parse(request.getRate()),
                List.of(Messages.range(partition.getKeys())),
                Fragments.decode(request.getQuery()),
                Read.Enough.ALL,
                null);
    }

    private SampleView viewOf(SampleQueryRequest request, Catalog catalog, ShardWork work) {
        var watermarks = WatermarkReply.newBuilder();
        watermarks.addTablesBuilder().setTableId(request.getTableId()).setWatermark(request.getWatermark());
        return new SampleView(
                new WatermarkReading(watermarks.build(), catalog, cluster.clock(), cluster.nearNodeIds()),
                request.getWatermark(),
                System.nanoTime() + PATIENCE.toNanos(),
                Requester.of(request),
                Trace.NONE,
                work,
                () -> {});
    }
}
