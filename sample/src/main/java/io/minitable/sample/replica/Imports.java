package io.minitable.sample.replica;

import com.google.protobuf.ByteString;
import io.minitable.protocol.BandDescriptor;
import io.minitable.protocol.ExportRequest;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.ReadExportReply;
import io.minitable.protocol.ReadExportRequest;
import io.minitable.protocol.ShardDescriptor;
import io.minitable.protocol.TableDescriptor;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.NoAnswerException;
import io.minitable.rpc.Patience;
import io.minitable.rpc.Worker;
import io.minitable.rpc.methods.CopyMethods;
import io.minitable.sample.replica.ReplicaCopy.Donor;
import io.minitable.sample.replica.ShardReplica.Assignment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Decides which of this server's empty replicas are copied from others, and bounds what those copies have under way. */
final class Imports {
    private static final int THREADS = 4;
    private static final int MAX_PIECES_IN_FLIGHT = 8;
    private static final int READ_ATTEMPTS = 2;
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);

    /** A replica that is empty again so soon is filled from the source, since its donor may have the same defect. */
    private static final Duration REST = Duration.ofMinutes(1);

    private final Environment environment;
    private final Patience patience;
    private final ReplicaCopy.Tools tools;
    private final Set<Long> restingShardIds = new HashSet<>();
    private final Queue<CompletableFuture<Void>> waitingReads = new ArrayDeque<>();
    private int reads;

    Imports(Environment environment, ShardStorage storage, SampleMeters meters) {
        Worker worker = environment.newBackgroundWorker("sample-import", THREADS);
        this.environment = environment;
        this.patience = new Patience(environment.loop(), READ_TIMEOUT);
        this.tools = new ReplicaCopy.Tools(environment.rpc(), storage, worker, meters, this::read);
    }

    /** A copy for a replica that has no rows, unless the source has to fill it. */
    Optional<ReplicaCopy> plan(long shardId, Assignment assignment, ShardHistory history) {
        List<Donor> donors = donors(shardId, assignment);
        if (donors.isEmpty() || !restingShardIds.add(shardId)) {
            return Optional.empty();
        }
        var copy = new ReplicaCopy(tools, shardId, assignment.table().descriptor(), history, donors);
        copy.ended().thenRun(() -> environment.loop().schedule(REST, () -> restingShardIds.remove(shardId)));
        return Optional.of(copy);
    }

    /** The shard's other replicas, and those of any shard that it is to replace and that has the same columns. */
    private List<Donor> donors(long shardId, Assignment assignment) {
        TableDescriptor table = assignment.table().descriptor();
        List<Donor> donors = new ArrayList<>();
        if (table.getBandsList().stream().noneMatch(BandDescriptor::getReady)) {
            return donors;
        }
        for (ShardDescriptor shard : table.getShardsList()) {
            assignment.keys().intersection(Messages.range(shard.getKeys())).ifPresent(shared -> {
                ExportRequest request = ExportRequest.newBuilder()
                        .setShardId(shard.getId())
                        .setKeys(Messages.of(shared))
                        .build();
                for (NodeRef node : shard.getReplicasList()) {
                    if (shard.getId() == shardId
                            ? node.getId() != environment.self().getId()
                            : !shard.getBuilding()
                                    && Messages.unsampledCells(shard).equals(assignment.unsampledCells())) {
                        donors.add(new Donor(node, request));
                    }
                }
            });
        }
        return donors;
    }

    private CompletableFuture<ByteString> read(NodeRef donor, ReadExportRequest request) {
        return turn().thenCompose(_ -> read(donor, request, READ_ATTEMPTS)).whenComplete((_, _) -> endTurn());
    }

    private CompletableFuture<ByteString> read(NodeRef donor, ReadExportRequest request, int attempts) {
        return patience.call(timeout -> environment.rpc().call(donor.getAddress(), CopyMethods.READ, request, timeout))
                .thenApply(ReadExportReply::getPiece)
                .exceptionallyCompose(failure -> attempts > 1 && failure.getCause() instanceof NoAnswerException
                        ? read(donor, request, attempts - 1)
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<Void> turn() {
        if (reads++ < MAX_PIECES_IN_FLIGHT) {
            return Futures.done();
        }
        var turn = new CompletableFuture<Void>();
        waitingReads.add(turn);
        return turn;
    }

    private void endTurn() {
        if (--reads >= MAX_PIECES_IN_FLIGHT) {
            Futures.complete(waitingReads.remove());
        }
    }
}
