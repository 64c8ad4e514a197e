package io.minitable.sample.replica;

import io.minitable.core.CellSet;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.Sampling;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.AuditCount;
import io.minitable.protocol.AuditReply;
import io.minitable.protocol.AuditRequest;
import io.minitable.protocol.LocateRequest;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.SnapshotChunk;
import io.minitable.protocol.SourceRowsRequest;
import io.minitable.protocol.StoredRow;
import io.minitable.protocol.TabletRoute;
import io.minitable.rpc.Backoff;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.PackedRows;
import io.minitable.rpc.Throttle;
import io.minitable.rpc.Worker;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.methods.RoutingMethods;
import io.minitable.rpc.methods.ShardMethods;
import io.minitable.sample.replica.OpenReplica.Band;
import io.minitable.sql.sampling.SamplingHash;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One audit of one sampling in one replica. Band by band and chunk by chunk, it fetches the source's rows and reads its own at the same
 * timestamp. A band that differs anywhere is thrown away, and the source then fills it again.
 */
final class ReplicaAudit {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaAudit.class);
    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(20);

    private final Tools tools;
    private final ShardReplica replica;
    private final OpenReplica open;
    private final long tableId;
    private final CellSet unsampledCells;
    private final AuditRequest request;
    private final Throttle throttle;
    private final SamplingHash samplingHash;
    private final Deque<Band> bands;
    private final long[] rowsChecked;
    private final long[] mismatches;
    private final CompletableFuture<AuditReply> result = new CompletableFuture<>();
    private boolean bandDiffers;

    /** What all the audits of a server share. */
    record Tools(Environment environment, ControllerChannel controllers, Admission admission, Worker worker) {}

    private record Compared(SnapshotChunk chunk, List<Long> hashes, List<Key> mismatches) {}

    ReplicaAudit(Tools tools, ShardReplica replica, AuditRequest request, Throttle throttle) {
        OpenReplica opened = replica.open();
        ShardReplica.Assignment assignment = replica.assignment();
        if (opened == null || assignment == null) {
            throw notReady(replica);
        }
        this.tools = tools;
        this.replica = replica;
        this.open = opened;
        this.tableId = assignment.table().id();
        this.unsampledCells = assignment.unsampledCells();
        this.request = request;
        this.throttle = throttle;
        Sampling by = Messages.sampling(request.getBy());
        this.samplingHash = SamplingHash.by(by);
        this.rowsChecked = new long[request.getLastHashesCount()];
        this.mismatches = new long[request.getLastHashesCount()];
        this.bands = new ArrayDeque<>(opened.bandsCovering(
                        new HashBand(by, 0, request.getLastHashesList().getLast()))
                .filter(found -> found.stream().allMatch(Band::isComplete))
                .orElseThrow(() -> notReady(replica)));
    }

    private static MinitableException notReady(ShardReplica replica) {
        return SqlState.UNAVAILABLE.error("this replica of sample shard " + replica.shardId() + " is being built");
    }

    CompletableFuture<AuditReply> run() {
        nextBand();
        return result;
    }

    private void nextBand() {
        if (!bands.isEmpty()) {
            check(bands.remove(), open.keys());
            return;
        }
        AuditReply.Builder reply = AuditReply.newBuilder().setDone(true);
        for (int i = 0; i < rowsChecked.length; i++) {
            reply.addCounts(
                    AuditCount.newBuilder().setRowsChecked(rowsChecked[i]).setMismatches(mismatches[i]));
        }
        result.complete(reply.build());
    }

    private void check(Band band, KeyRange rest) {
        attempt(band, rest, new Backoff(tools.environment.loop(), CHUNK_TIMEOUT));
    }

    private void attempt(Band band, KeyRange rest, Backoff backoff) {
        fetch(band, rest).thenCompose(chunk -> compare(band, chunk)).whenComplete((compared, failure) -> {
            if (failure == null) {
                count(compared);
                throttle.pay(compared.chunk.getSerializedSize() + compared.chunk.getPassedBytes())
                        .thenRun(() -> rest.after(Messages.range(compared.chunk.getKeys()))
                                .ifPresentOrElse(
                                        next -> check(band, next),
                                        () -> repairIfDifferent(band).thenRun(this::nextBand)));
            } else if (!open.bands().contains(band) || !backoff.retry(() -> attempt(band, rest, backoff))) {
                repairIfDifferent(band).thenRun(() -> result.completeExceptionally(failure));
            }
        });
    }

    private CompletableFuture<SnapshotChunk> fetch(Band band, KeyRange rest) {
        LocateRequest locate = LocateRequest.newBuilder()
                .setTableId(tableId)
                .setStartKey(rest.start().toByteString())
                .setMaxRoutes(1)
                .build();
        boolean stillReadable = band.coverage().window().floor() <= request.getWatermark();
        SourceRowsRequest rows = SourceRowsRequest.newBuilder()
                .setTableId(tableId)
                .setKeys(Messages.of(rest))
                .setHashes(Messages.of(band.hashes()))
                .setUnsampledCells(unsampledCells.bits())
                .setTimestamp(stillReadable ? request.getWatermark() : Long.MAX_VALUE)
                .build();
        return tools.controllers
                .call(RoutingMethods.LOCATE, locate, STEP_TIMEOUT)
                .thenCompose(located -> tools.environment
                        .rpc()
                        .call(leader(located.getRoutes(0)), ShardMethods.SOURCE_ROWS, rows, STEP_TIMEOUT));
    }

    private static String leader(TabletRoute route) {
        return Messages.leader(route)
                .map(NodeRef::getAddress)
                .orElseThrow(() -> SqlState.UNAVAILABLE.error("tablet " + route.getTabletId() + " has no leader"));
    }

    private CompletableFuture<Compared> compare(Band band, SnapshotChunk chunk) {
        KeyRange keys = Messages.range(chunk.getKeys());
        if (!open.bands().contains(band) || !replica.admits(chunk.getKeys(), chunk.getLineage())) {
            throw notReady(replica);
        }
        Admission.Demand demand = new Admission.Demand(replica::equals, keys, band.hashes(), chunk.getAt(), 0);
        return tools.admission.pin(demand, STEP_TIMEOUT).thenCompose(pin -> {
            TableSchema schema = open.schema();
            return tools.worker.call(() -> {
                try (pin) {
                    if (!pin.bandIds().contains(band.id())) {
                        throw SqlState.UNAVAILABLE.error("the sample was dropped and made again during the audit");
                    }
                    List<StoredRow> rows = List.copyOf(new PackedRows(chunk));
                    RowComparison comparison = new RowComparison(schema, rows);
                    try {
                        pin.store().scan(band.id(), keys, chunk.getAt(), comparison::see);
                    } finally {
                        // If the band was dropped meanwhile, that explains whatever the scan threw.
                        pin.verify();
                    }
                    return new Compared(
                            chunk,
                            rows.stream()
                                    .map(row -> samplingHash.of(Key.from(row.getKey())))
                                    .toList(),
                            comparison.mismatches());
                }
            });
        });
    }

    private void count(Compared compared) {
        compared.hashes.forEach(hash -> count(hash, rowsChecked));
        replica.audited(compared.chunk.getRowCount(), compared.mismatches.size());
        if (!compared.mismatches.isEmpty()) {
            compared.mismatches.forEach(key -> count(hashOrZero(key), mismatches));
            bandDiffers = true;
            LOG.error(
                    "Sample shard {} differs from its source at {} in {} keys, the first being {}",
                    replica.shardId(),
                    compared.chunk.getAt(),
                    compared.mismatches.size(),
                    compared.mismatches.getFirst());
        }
    }

    /** A damaged key has no hash, and counts against every sample. */
    private long hashOrZero(Key key) {
        try {
            return samplingHash.of(key);
        } catch (RuntimeException malformed) {
            return 0;
        }
    }

    private void count(long hash, long[] counts) {
        for (int i = 0; i < counts.length; i++) {
            counts[i] += Long.compareUnsigned(hash, request.getLastHashes(i)) <= 0 ? 1 : 0;
        }
    }

    private CompletableFuture<Void> repairIfDifferent(Band band) {
        if (!bandDiffers) {
            return Futures.done();
        }
        bandDiffers = false;
        return replica.rebuild(band.id());
    }
}
