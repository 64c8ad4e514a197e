package io.minitable.sample.replica;

import com.google.protobuf.ByteString;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.CloseExportRequest;
import io.minitable.protocol.ExportReply;
import io.minitable.protocol.ExportRequest;
import io.minitable.protocol.ExportedFile;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.ReadExportRequest;
import io.minitable.protocol.TableDescriptor;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.Worker;
import io.minitable.rpc.methods.CopyMethods;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills a closed store that has no rows with another replica's checkpoint. It asks all donors and takes the first to
 * answer, then the others if that one fails. The store ends up whole or as it was, and the source sends whatever it lacks.
 */
final class ReplicaCopy {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaCopy.class);
    private static final Duration EXPORT_TIMEOUT = Duration.ofSeconds(5);
    private static final int FILES_AT_ONCE = 4;

    private final Tools tools;
    private final long shardId;
    private final TableDescriptor table;
    private final ShardHistory history;
    private final List<Donor> untried;
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private CompletableFuture<Offer> asking = new CompletableFuture<>();
    private boolean cancelled;
    private boolean succeeded;

    /** What a server's copies share. */
    record Tools(
            Rpc rpc,
            ShardStorage storage,
            Worker worker,
            SampleMeters meters,
            BiFunction<NodeRef, ReadExportRequest, CompletableFuture<ByteString>> reader) {}

    record Donor(NodeRef node, ExportRequest request) {}

    private record Offer(Donor donor, ExportReply export) {}

    ReplicaCopy(Tools tools, long shardId, TableDescriptor table, ShardHistory history, List<Donor> donors) {
        this.tools = tools;
        this.shardId = shardId;
        this.table = table;
        this.history = history;
        this.untried = new ArrayList<>(donors);
    }

    /** Completes once it will touch neither the files nor the history again. It never fails. */
    CompletableFuture<Void> ended() {
        return ended;
    }

    boolean hasSucceeded() {
        return succeeded;
    }

    void cancel() {
        cancelled = true;
        asking.cancel(false);
    }

    void start() {
        if (cancelled || untried.isEmpty()) {
            Futures.complete(ended);
            return;
        }
        asking = firstOffer();
        asking.whenComplete((offer, refusal) -> {
            if (refusal == null) {
                take(offer);
            } else {
                Futures.complete(ended);
            }
        });
    }

    private CompletableFuture<Offer> firstOffer() {
        var first = new CompletableFuture<Offer>();
        List<CompletableFuture<Void>> answers = new ArrayList<>();
        for (Donor donor : untried) {
            answers.add(tools.rpc
                    .call(donor.node.getAddress(), CopyMethods.EXPORT, donor.request, EXPORT_TIMEOUT)
                    .thenAccept(export -> {
                        var offer = new Offer(donor, export);
                        if (!history.canAdopt(export, table) || !first.complete(offer)) {
                            close(offer);
                        }
                    }));
        }
        afterAll(answers).whenComplete((_, _) -> first.cancel(false));
        return first;
    }

    private static CompletableFuture<Void> afterAll(List<CompletableFuture<Void>> tasks) {
        return CompletableFuture.allOf(tasks.toArray(CompletableFuture<?>[]::new));
    }

    private void close(Offer offer) {
        CloseExportRequest request = CloseExportRequest.newBuilder()
                .setExportId(offer.export.getExportId())
                .build();
        tools.rpc.send(offer.donor.node.getAddress(), CopyMethods.CLOSE, request);
    }

    private void take(Offer offer) {
        String from = offer.donor.node.getName();
        untried.remove(offer.donor);
        LOG.info("Sample shard {} is being copied from {}", shardId, from);
        tools.worker
                .call(() -> tools.storage.beginImport(shardId))
                .thenCompose(store -> {
                    CompletableFuture<Void> filled = fetch(offer, store).thenCompose(_ -> install(offer, store));
                    return filled.exceptionallyCompose(_ -> Futures.done())
                            .thenCompose(_ -> tools.worker.run(store::close))
                            .thenCompose(_ -> filled);
                })
                .whenComplete((_, failure) -> {
                    close(offer);
                    if (failure == null) {
                        LOG.info("Sample shard {} has been copied from {}", shardId, from);
                        tools.meters.copies().increment();
                        succeeded = true;
                        Futures.complete(ended);
                    } else {
                        String reason = MinitableException.from(failure).getMessage();
                        LOG.warn("Sample shard {} could not be copied from {}: {}", shardId, from, reason);
                        tools.meters.failedCopies().increment();
                        start();
                    }
                });
    }

    private CompletableFuture<Void> fetch(Offer offer, StoreImport store) {
        Queue<ExportedFile> files = new ArrayDeque<>(offer.export.getFilesList());
        return afterAll(Stream.generate(() -> {
                    var lane = new Lane(offer, store, files, new CompletableFuture<>());
                    fetchNext(lane);
                    return lane.done;
                })
                .limit(FILES_AT_ONCE)
                .toList());
    }

    /** Fetches one file after another, from a queue that it shares with the other lanes. */
    private record Lane(Offer offer, StoreImport store, Queue<ExportedFile> files, CompletableFuture<Void> done) {}

    private void fetchNext(Lane lane) {
        ExportedFile file = lane.files.poll();
        if (file == null) {
            Futures.complete(lane.done);
        } else {
            fetchFrom(lane, file, 0);
        }
    }

    private void fetchFrom(Lane lane, ExportedFile file, long offset) {
        ReadExportRequest request = ReadExportRequest.newBuilder()
                .setExportId(lane.offer.export.getExportId())
                .setName(file.getName())
                .setOffset(offset)
                .build();
        tools.reader
                .apply(lane.offer.donor.node, request)
                .thenCompose(piece -> {
                    if (cancelled) {
                        throw SqlState.QUERY_CANCELED.error("the replica is closing");
                    }
                    return tools.worker
                            .run(() -> lane.store.append(file, piece))
                            .thenApply(_ -> piece.size());
                })
                .whenComplete((bytes, failure) -> {
                    if (failure != null) {
                        lane.files.clear();
                        lane.done.completeExceptionally(failure);
                        return;
                    }
                    tools.meters.copiedBytes().increment(bytes);
                    if (offset + bytes < file.getSizeBytes()) {
                        fetchFrom(lane, file, offset + bytes);
                    } else {
                        fetchNext(lane);
                    }
                });
    }

    /** As in a checkpoint the history is saved first, so no crash leaves rows that are ahead of their witness. */
    private CompletableFuture<Void> install(Offer offer, StoreImport store) {
        history.adopt(offer.export, table);
        return tools.worker.run(history.saver()).thenCompose(_ -> tools.worker.run(store::install));
    }
}
