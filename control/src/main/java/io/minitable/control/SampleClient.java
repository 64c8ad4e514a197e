package io.minitable.control;

import io.minitable.control.shard.ShardPlanner;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.Sample;
import io.minitable.core.Sampling;
import io.minitable.core.SqlState;
import io.minitable.protocol.AuditCount;
import io.minitable.protocol.AuditReply;
import io.minitable.protocol.AuditRequest;
import io.minitable.protocol.MergeKeys;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.OperationRequest;
import io.minitable.protocol.ShardDescriptor;
import io.minitable.protocol.SplitAtKey;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.WatermarkReader;
import io.minitable.rpc.cluster.WatermarkReading;
import io.minitable.rpc.methods.ShardMethods;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Operators' commands on samples. Any thread may call. Cancelling a future ends the wait, not the work. */
public final class SampleClient {
    private static final Duration ATTEMPT = Duration.ofSeconds(5);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final Environment environment;
    private final Cluster cluster;
    private final ControlClient commands;
    private final WatermarkReader watermarks;

    /**
     * What an audit found in one sample.
     *
     * @param by the names of the sampling's columns, and empty for a row sample
     * @param rowsChecked the source's rows in the sample, each compared with every replica that could be reached
     * @param mismatches the keys that differed, summed over those replicas
     */
    public record Audited(Rate rate, String by, long watermark, long rowsChecked, long mismatches) {}

    public SampleClient(Environment environment, Cluster cluster, ControlClient commands) {
        this.environment = environment;
        this.cluster = cluster;
        this.commands = commands;
        this.watermarks = new WatermarkReader(environment, cluster);
    }

    /** Completes once a shard starts at the key. On a table with ready samples, that takes at least the retention. */
    public CompletableFuture<String> splitShard(String table, Key key) {
        SplitAtKey request = SplitAtKey.newBuilder()
                .setTable(table)
                .setKey(key.toByteString())
                .build();
        return commands.operate(OperationRequest.newBuilder().setSplitShard(request));
    }

    /** Merges the shard that holds the key into the one before it, which takes as long as a split. */
    public CompletableFuture<String> mergeShard(Catalog.Table table, Key key) {
        ShardDescriptor shard = ShardPlanner.servingAt(table.descriptor().getShardsList(), key);
        return commands.operate(OperationRequest.newBuilder()
                .setMergeShards(MergeKeys.newBuilder().setTableId(table.id()).setKeys(shard.getKeys())));
    }

    /**
     * Compares each ready sample with the source, in their order. Replicas that differ start to rebuild themselves. It
     * fails with 57P03 if some shard has no replica that can be audited.
     */
    public CompletableFuture<List<Audited>> audit(String tableName) {
        CompletableFuture<List<Audited>> result = new CompletableFuture<>();
        return settle(result, cluster.refreshCatalog().thenCompose(catalog -> {
            Catalog.Table table = catalog.requireTable(tableName);
            return watermarks
                    .read(List.of(table.id()), TIMEOUT)
                    .thenComposeAsync(reading -> audit(table, reading, result), environment.loop());
        }));
    }

    private CompletableFuture<List<Audited>> audit(
            Catalog.Table asked, WatermarkReading reading, CompletableFuture<?> caller) {
        Catalog.Table table = reading.catalog().table(asked.id()).orElse(asked);
        long watermark = reading.watermark(table.id());
        SortedMap<Sampling, List<Rate>> ready = table.samples().stream()
                .filter(sample -> reading.isReady(table.id(), sample))
                .collect(Collectors.groupingBy(
                        Sample::by, TreeMap::new, Collectors.mapping(Sample::rate, Collectors.toList())));
        List<Audited> audited = new ArrayList<>();
        // One sampling at a time, since a tablet server reads for only a few audits at once.
        CompletableFuture<Void> done = Futures.done();
        for (Map.Entry<Sampling, List<Rate>> each : ready.entrySet()) {
            done = done.thenCompose(_ -> audit(table, each.getKey(), each.getValue(), watermark, caller))
                    .thenAccept(audited::addAll);
        }
        return done.thenApply(_ -> audited);
    }

    private CompletableFuture<List<Audited>> audit(
            Catalog.Table table, Sampling by, List<Rate> rates, long watermark, CompletableFuture<?> caller) {
        AuditRequest.Builder request = AuditRequest.newBuilder()
                .setRequestId(environment.random().nextLong())
                .setWatermark(watermark)
                .setBy(Messages.of(by))
                .addAllLastHashes(rates.stream().map(Rate::lastHash).toList());
        List<CompletableFuture<List<AuditReply>>> shards = table.descriptor().getShardsList().stream()
                .filter(shard -> !shard.getBuilding())
                .map(shard -> audit(shard, request.setShardId(shard.getId()).build(), caller))
                .toList();
        return Futures.all(shards).thenApply(replies -> {
            List<Audited> audited = new ArrayList<>();
            for (int i = 0; i < rates.size(); i++) {
                audited.add(total(rates.get(i), by.describe(table.schema()), watermark, replies, i));
            }
            return audited;
        });
    }

    private static Audited total(Rate rate, String by, long watermark, List<List<AuditReply>> shards, int position) {
        long rows = 0;
        long mismatches = 0;
        for (List<AuditReply> replicas : shards) {
            List<AuditCount> counts =
                    replicas.stream().map(reply -> reply.getCounts(position)).toList();
            rows += counts.stream().mapToLong(AuditCount::getRowsChecked).max().orElseThrow();
            mismatches += counts.stream().mapToLong(AuditCount::getMismatches).sum();
        }
        return new Audited(rate, by, watermark, rows, mismatches);
    }

    private CompletableFuture<List<AuditReply>> audit(
            ShardDescriptor shard, AuditRequest request, CompletableFuture<?> caller) {
        List<AuditReply> replies = new ArrayList<>();
        List<String> failures = new ArrayList<>();
        List<CompletableFuture<Boolean>> audits = new ArrayList<>();
        for (NodeRef node : shard.getReplicasList()) {
            Supplier<CompletableFuture<AuditReply>> ask =
                    () -> environment.rpc().call(node.getAddress(), ShardMethods.AUDIT, request, ATTEMPT);
            audits.add(repeat(ask, AuditReply::getDone, caller)
                    .thenApply(replies::add)
                    .exceptionally(failure ->
                            failures.add(MinitableException.from(failure).getMessage())));
        }
        return Futures.all(audits).thenApply(_ -> {
            if (replies.isEmpty()) {
                throw SqlState.UNAVAILABLE.error(
                        "no replica of sample shard " + shard.getId() + " could be audited: " + failures);
            }
            return replies;
        });
    }

    /** Repeats a call that its server holds for a moment, until it is done or the caller has left. */
    private <R> CompletableFuture<R> repeat(
            Supplier<CompletableFuture<R>> call, Predicate<R> isDone, CompletableFuture<?> caller) {
        CompletableFuture<R> last = new CompletableFuture<>();
        repeat(call, isDone, caller, last);
        return last;
    }

    private <R> void repeat(
            Supplier<CompletableFuture<R>> call,
            Predicate<R> isDone,
            CompletableFuture<?> caller,
            CompletableFuture<R> last) {
        call.get().whenComplete((reply, failure) -> {
            if (failure != null || isDone.test(reply)) {
                Futures.settle(last, reply, failure);
            } else if (!caller.isDone()) {
                repeat(call, isDone, caller, last);
            }
        });
    }

    private static <T> CompletableFuture<T> settle(CompletableFuture<T> result, CompletableFuture<T> work) {
        work.whenComplete((value, failure) -> Futures.settle(result, value, failure));
        return result;
    }
}
