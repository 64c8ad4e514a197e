package io.minitable.replication.group;

import io.minitable.core.SqlState;
import io.minitable.protocol.FetchEntriesRequest;
import io.minitable.protocol.FetchEntriesResponse;
import io.minitable.protocol.GroupPosition;
import io.minitable.protocol.GroupSnapshotRequest;
import io.minitable.protocol.GroupSnapshotResponse;
import io.minitable.replication.SnapshotSource;
import io.minitable.replication.StateMachine;
import io.minitable.replication.exchange.Surroundings;
import io.minitable.replication.log.GroupLog;
import io.minitable.replication.log.LogEnd;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Serves entries and snapshots to the replicas of other nodes that are catching up. */
final class Sources {
    static final long CLOSE = -1;

    private static final int MAX_TRANSFERS = 8;
    private static final int IDLE_TICKS = 400;

    private final Surroundings surroundings;
    private final Function<Long, ? extends @Nullable Replica<?>> replicas;
    private final Map<Long, Transfer> transfers = new LinkedHashMap<>();

    Sources(Surroundings surroundings, Function<Long, ? extends @Nullable Replica<?>> replicas) {
        this.surroundings = surroundings;
        this.replicas = replicas;
    }

    CompletableFuture<FetchEntriesResponse> fetchEntries(FetchEntriesRequest request) {
        GroupLog log = replica(request.getGroupId(), request.getSourceId()).log();
        LogEnd readerEnd = LogEnd.of(request.getReaderEnd());
        return log.end().isAfter(readerEnd)
                ? read(log, request)
                : log.damage()
                        .salvage(readerEnd, readerEnd)
                        .or(() -> log.damage()
                                .salvage(new LogEnd(request.getAfterTerm(), request.getAfterIndex()), readerEnd))
                        .orElseGet(() -> CompletableFuture.completedFuture(FetchEntriesResponse.getDefaultInstance()));
    }

    private CompletableFuture<FetchEntriesResponse> read(GroupLog log, FetchEntriesRequest request) {
        long previousIndex = Math.clamp(request.getAfterIndex(), log.baseIndex(), log.lastIndex());
        surroundings.retention().claim(log.groupId(), request.getReaderId(), previousIndex);
        FetchEntriesResponse.Append.Builder append = FetchEntriesResponse.Append.newBuilder()
                .setPreviousIndex(previousIndex)
                .setPreviousTerm(log.termAt(previousIndex))
                .setCommitIndex(log.commitIndex())
                .setOldest(previousIndex == log.baseIndex());
        FetchEntriesResponse.Builder response = FetchEntriesResponse.newBuilder()
                .setTerm(log.term())
                .setLastTerm(log.end().term())
                .setLastIndex(log.lastIndex());
        CompletableFuture<FetchEntriesResponse> result = new CompletableFuture<>();
        log.read(
                previousIndex + 1,
                Math.min(log.lastIndex(), previousIndex + 4L * surroundings.maxPending()),
                GroupLog.READ_BYTES,
                entries -> result.complete(
                        response.setAppend(append.addAllEntries(entries)).build()));
        return result;
    }

    /** Gives the same answer again to a request that is repeated. */
    CompletableFuture<GroupSnapshotResponse> snapshot(GroupSnapshotRequest request) {
        if (request.getSequence() == CLOSE) {
            Optional.ofNullable(transfers.remove(request.getHandle())).ifPresent(Transfer::close);
            return CompletableFuture.completedFuture(GroupSnapshotResponse.getDefaultInstance());
        }
        Transfer transfer = transfers.get(request.getHandle());
        if (transfer == null && request.getSequence() == 0) {
            transfer = open(request);
        }
        if (transfer == null) {
            throw SqlState.UNAVAILABLE.error("the snapshot is no longer open");
        }
        if (request.getSequence() == transfer.sequence + 1 && transfer.response.isDone()) {
            transfer.advance();
        }
        if (request.getSequence() != transfer.sequence) {
            throw SqlState.UNAVAILABLE.error("the snapshot is at another chunk");
        }
        transfer.usedTick = surroundings.ticker().now();
        if (transfer.sequence > 0) {
            // The reader will need every entry after the snapshot, however long the transfer takes.
            surroundings.retention().claim(request.getGroupId(), request.getReaderId(), transfer.index);
        }
        return transfer.response;
    }

    void closeIdle() {
        close(transfer -> surroundings.ticker().since(transfer.usedTick) > IDLE_TICKS);
    }

    void close() {
        close(_ -> true);
    }

    private void close(Predicate<Transfer> which) {
        transfers.values().stream().filter(which).forEach(Transfer::close);
        transfers.values().removeIf(which);
    }

    private Transfer open(GroupSnapshotRequest request) {
        Replica<?> replica = replica(request.getGroupId(), request.getSourceId());
        StateMachine<?> machine = replica.applier().machine();
        // A reader has one transfer of a group at a time, so any other was abandoned.
        close(other -> other.request.getGroupId() == request.getGroupId()
                && other.request.getReaderId() == request.getReaderId());
        if (machine == null || replica.snapshotIndex() == 0 || transfers.size() >= MAX_TRANSFERS) {
            throw SqlState.OVERLOADED.error("no snapshot can be given now");
        }
        Transfer transfer =
                new Transfer(request, machine.snapshot(), replica.log().baseAt(replica.snapshotIndex()));
        transfers.put(request.getHandle(), transfer);
        return transfer;
    }

    private Replica<?> replica(long groupId, long sourceId) {
        Replica<?> replica = replicas.apply(groupId);
        if (replica == null || sourceId != surroundings.selfId()) {
            throw SqlState.UNAVAILABLE.error("this node has no replica of group " + groupId);
        }
        return replica;
    }

    private static final class Transfer {
        final GroupSnapshotRequest request;
        final SnapshotSource source;
        final long index;
        CompletableFuture<GroupSnapshotResponse> response;
        long sequence;
        long usedTick;

        Transfer(GroupSnapshotRequest request, SnapshotSource source, GroupPosition position) {
            this.request = request;
            this.source = source;
            this.index = position.getIndex();
            this.response = source.header()
                    .thenApply(header -> GroupSnapshotResponse.newBuilder()
                            .setPosition(position)
                            .setContent(header)
                            .build());
        }

        void advance() {
            sequence++;
            response = response.thenCompose(_ -> source.next()).thenApply(chunk -> {
                GroupSnapshotResponse.Builder next = GroupSnapshotResponse.newBuilder();
                chunk.ifPresent(next::setContent);
                return next.build();
            });
        }

        void close() {
            var _ = response.whenComplete((_, _) -> source.close());
        }
    }
}
