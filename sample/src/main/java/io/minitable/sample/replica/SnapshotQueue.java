package io.minitable.sample.replica;

import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.core.SqlState;
import io.minitable.protocol.SnapshotChunk;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The chunks of snapshots that wait for a replica's disk. Those that arrive during one write share the next, as every
 * tablet server sends at once. The {@link Intake} bounds their size.
 */
final class SnapshotQueue {
    private final ShardReplica replica;
    private List<Waiting> waiting = new ArrayList<>();
    private boolean storing;

    private record Waiting(SnapshotChunk chunk, CompletableFuture<Void> installed) {}

    SnapshotQueue(ShardReplica replica) {
        this.replica = replica;
    }

    CompletableFuture<Void> add(SnapshotChunk chunk) {
        var installed = new CompletableFuture<Void>();
        waiting.add(new Waiting(chunk, installed));
        storeNext();
        return installed;
    }

    private void storeNext() {
        if (storing || waiting.isEmpty()) {
            return;
        }
        storing = true;
        List<Waiting> batch = takeBatch();
        replica.withStore(open -> store(open, batch)).whenComplete((_, _) -> {
            batch.stream().filter(each -> !each.installed.isDone()).forEach(this::refuse);
            storing = false;
            storeNext();
        });
    }

    /** The oldest chunk, and those of its band that share no key with an earlier one. */
    private List<Waiting> takeBatch() {
        long bandId = waiting.getFirst().chunk.getBandId();
        KeyRangeMap<Boolean> taken = new KeyRangeMap<>();
        List<Waiting> batch = new ArrayList<>();
        List<Waiting> later = new ArrayList<>();
        for (Waiting each : waiting) {
            KeyRange keys = Messages.range(each.chunk.getKeys());
            if (each.chunk.getBandId() == bandId && taken.overlapping(keys).isEmpty()) {
                taken.put(keys, true);
                batch.add(each);
            } else {
                later.add(each);
            }
        }
        waiting = later;
        return batch;
    }

    private CompletableFuture<Void> store(OpenReplica open, List<Waiting> batch) {
        List<Waiting> fitting = batch.stream()
                .filter(each ->
                        open.canTake(each.chunk) && replica.admits(each.chunk.getKeys(), each.chunk.getLineage()))
                .toList();
        if (fitting.isEmpty() || open.isAbandoned()) {
            return Futures.done();
        }
        return open.install(
                        fitting.getFirst().chunk.getBandId(),
                        fitting.stream().map(Waiting::chunk).toList())
                .thenRun(() -> fitting.forEach(each -> Futures.complete(each.installed)));
    }

    private void refuse(Waiting refused) {
        refused.installed.completeExceptionally(
                SqlState.UNAVAILABLE.error("sample shard " + replica.shardId() + " cannot take a snapshot now"));
    }
}
