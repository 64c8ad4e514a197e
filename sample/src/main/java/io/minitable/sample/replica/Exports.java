package io.minitable.sample.replica;

import io.minitable.core.KeyRange;
import io.minitable.core.LiveSettings;
import io.minitable.core.SqlState;
import io.minitable.protocol.ExportReply;
import io.minitable.protocol.ExportRequest;
import io.minitable.protocol.ReadExportReply;
import io.minitable.protocol.ReadExportRequest;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Throttle;
import io.minitable.rpc.Worker;
import io.minitable.rpc.methods.CopyMethods;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Lets other replicas copy the files of this server's, at a pace that leaves room for its queries. */
final class Exports {
    private static final int THREADS = 2;

    /** Each is held open. */
    private static final int MAX_FILES = 16_384;

    private static final Duration IDLE_LIMIT = Duration.ofSeconds(30);

    private final Environment environment;
    private final Replicas replicas;
    private final Worker worker;
    private final Throttle throttle;
    private final Map<Long, Export> exports = new TreeMap<>();

    private static final class Export {
        final OpenReplica replica;
        final StoreExport store;
        boolean readLately = true;

        Export(OpenReplica replica, StoreExport store) {
            this.replica = replica;
            this.store = store;
        }
    }

    Exports(Environment environment, Replicas replicas) {
        this.environment = environment;
        this.replicas = replicas;
        this.worker = environment.newBackgroundWorker("sample-export", THREADS);
        this.throttle = new Throttle(environment, LiveSettings.COPY_PACE);
    }

    void start() {
        environment.rpc().serve(CopyMethods.EXPORT, this::export);
        environment.rpc().serve(CopyMethods.READ, this::read);
        environment.rpc().receive(CopyMethods.CLOSE, request -> close(request.getExportId()));
        environment.loop().every(IDLE_LIMIT, this::closeIdle);
    }

    private CompletableFuture<ExportReply> export(ExportRequest request) {
        ShardReplica replica = replicas.find(request.getShardId());
        if (replica == null) {
            throw SqlState.UNAVAILABLE.error("sample shard " + request.getShardId() + " is not here");
        }
        if (openFiles() >= MAX_FILES) {
            throw SqlState.OVERLOADED.error("too many replicas are being copied from this server");
        }
        KeyRange keys = Messages.range(request.getKeys());
        CompletableFuture<ExportReply> reply = new CompletableFuture<>();
        replica.withStore(open -> {
                    if (open.isAbandoned() || !replica.isWhole()) {
                        return Futures.done();
                    }
                    ExportReply.Builder history = open.history().export(keys);
                    return open.export(keys)
                            .thenAccept(made -> made.ifPresent(
                                    store -> reply.complete(register(new Export(open, store), history))));
                })
                .whenComplete((_, _) -> reply.completeExceptionally(
                        SqlState.UNAVAILABLE.error("sample shard " + request.getShardId() + " cannot be copied now")));
        return reply;
    }

    private int openFiles() {
        return exports.values().stream()
                .mapToInt(export -> export.store.files().size())
                .sum();
    }

    /** Its id is random, so that a request from before a restart reads no other export. */
    private ExportReply register(Export export, ExportReply.Builder history) {
        long id = environment.random().nextLong();
        exports.put(id, export);
        return history.setExportId(id).addAllFiles(export.store.files()).build();
    }

    private CompletableFuture<ReadExportReply> read(ReadExportRequest request) {
        Export export = exports.get(request.getExportId());
        // A replica that has been condemned may have been wrong at its checkpoint already.
        if (export == null || export.replica.isAbandoned()) {
            throw SqlState.UNAVAILABLE.error("the replica that was being copied is gone");
        }
        export.readLately = true;
        return worker.call(() -> export.store.read(request.getName(), request.getOffset()))
                .thenCompose(piece -> throttle.pay(piece.size())
                        .thenApply(_ ->
                                ReadExportReply.newBuilder().setPiece(piece).build()));
    }

    private void closeIdle() {
        for (long id : List.copyOf(exports.keySet())) {
            Export export = exports.get(id);
            if (export != null && export.readLately) {
                export.readLately = false;
            } else {
                close(id);
            }
        }
    }

    private void close(long id) {
        Export export = exports.remove(id);
        if (export != null) {
            var _ = worker.run(export.store::close);
        }
    }
}
