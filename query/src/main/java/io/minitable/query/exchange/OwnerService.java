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
import io.minitable.protocol.RowBatch;
import io.minitable.protocol.SampleQueryRequest;
import io.minitable.protocol.WatermarkReply;
import io.minitable.query.fetch.Cancellation;
import io.minitable.query.fetch.SampleFetcher;
import io.minitable.query.fetch.SampleView;
import io.minitable.query.fetch.ShardWork;
import io.minitable.query.fetch.Spools;
import io.minitable.query.fetch.Trace;
import io.minitable.query.gather.StandingResults;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.WatermarkReading;
import io.minitable.scheduling.Requester;
import io.minitable.sql.fragment.Fragments;
import io.minitable.sql.tree.Table;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** A sample server's {@link PartitionOwner}, with its way to the shards of its cluster. Any thread may use it. */
public final class OwnerService {
    /** For so long it waits for a shard whose replicas are all silent. The gateway has its own limit, and cancels. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final Cluster cluster;
    private final SampleFetcher fetcher;
    private final PartitionOwner owner;
    private final Counter refreshes;
    private final Counter merges;

    /** The folder is for scratch files. */
    public OwnerService(Environment environment, Cluster cluster, Path folder) {
        // The parts that it shares with gateways name their meters for those.
        MeterRegistry unreported = new SimpleMeterRegistry();
        var standing = new StandingResults(
                environment.memory().setAside(environment.settings(), "sample.partition_memory", 8),
                environment.memory(),
                unreported);
        this.cluster = cluster;
        this.fetcher = new SampleFetcher(
                environment.rpc(),
                new Spools(folder, environment.memory(), environment.settings(), unreported),
                unreported);
        this.owner = new PartitionOwner(standing);
        this.refreshes = answeredBy("refresh", environment.meters());
        this.merges = answeredBy("merge", environment.meters());
        Gauge.builder("minitable.sample.partition.bytes", standing::sizeBytes)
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
        var work = new ShardWork(
                new ShardWork.Terms(
                        !request.getNoBuild(), Duration.ofMillis(request.getBeginWithinMillis()), Duration.ZERO),
                new AtomicBoolean(request.getIsSuspect()));
        PartitionOwner.Answer answer = owner.answer(
                readOf(request, catalog),
                request.getSubscription().getPartition(),
                fetcher.shards(viewOf(request, catalog, work), cancellation));
        (answer.isRefreshed() ? refreshes : merges).increment();

        ShardWork.Spent spent = work.spent();
        List<QueryPage> pages = new ArrayList<>();
        for (int i = 0; i < Math.max(1, answer.pages().size()); i++) {
            pages.add(QueryPage.newBuilder()
                    .setKeys(request.getKeys())
                    .setReadAt(request.getWatermark())
                    .setRows(RowBatch.newBuilder()
                            .addAllPages(
                                    answer.pages().stream().skip(i).limit(1).toList()))
                    .setMore(i + 1 < answer.pages().size())
                    .setRefreshed(answer.isRefreshed())
                    .setWorkNanos(spent.totalNanos())
                    .setBuilt(answer.isBuilt() || spent.hasBuilt())
                    .build());
        }
        return pages;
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
        watermarks
                .addTablesBuilder()
                .setTableId(request.getTableId())
                .setWatermark(request.getWatermark())
                .setWrongUntil(request.getSubscription().getPartition().getWrongUntil());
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
