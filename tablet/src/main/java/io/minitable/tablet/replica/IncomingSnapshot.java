package io.minitable.tablet.replica;

import com.google.protobuf.ByteString;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.TabletProgress;
import io.minitable.protocol.TabletRecord;
import io.minitable.protocol.TabletSnapshotChunk;
import io.minitable.protocol.TabletSnapshotHeader;
import io.minitable.replication.SnapshotSink;
import io.minitable.replication.StateMachine;
import io.minitable.rpc.Futures;
import io.minitable.tablet.state.Formats;
import io.minitable.tablet.state.FrozenTablet;
import io.minitable.tablet.state.StoredTablets;
import io.minitable.tablet.state.Tablet;
import io.minitable.tablet.state.TabletMemory;
import io.minitable.tablet.state.WriteResult;
import io.minitable.tablet.storage.Space;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Writes a snapshot's chunks straight into the store, under a record that marks them as incomplete until the end. */
final class IncomingSnapshot implements SnapshotSink<List<WriteResult>> {
    private final Replicas replicas;
    private final StoreKeeper keeper;
    private final TransferPace pace;
    private final TabletSnapshotHeader header;
    private final TabletMemory memory;
    private long logFrom;
    private long rowBytes;
    private @Nullable IncomingRows files;

    IncomingSnapshot(Replicas replicas, StoreKeeper keeper, TransferPace pace, TabletSnapshotHeader header) {
        this.replicas = replicas;
        this.keeper = keeper;
        this.pace = pace;
        this.header = header;
        this.memory = new TabletMemory(
                header.getRecord(), header.getProgress(), keeper.store().lockPages());
        this.logFrom = header.getRecord().getLogFrom();
    }

    TabletRecord record() {
        return header.getRecord();
    }

    /** The node's change log was cut, which may have dropped some of what has arrived. */
    void forgetChangesBefore(long timestamp) {
        logFrom = Math.max(logFrom, Math.min(timestamp - 1, header.getProgress().getLast()));
    }

    @Override
    public CompletableFuture<Void> write(ByteString bytes) {
        return pace.admit(bytes.size()).thenCompose(_ -> {
            requireWanted();
            TabletSnapshotChunk chunk = Formats.parse(TabletSnapshotChunk.parser(), bytes);
            Space space = Space.valueOf(chunk.getSpace());
            memory.add(chunk);
            rowBytes += space == Space.ROWS ? bytes.size() : 0;
            if (space == Space.ROWS && keeper.isWorthFiles(rowBytes)) {
                return files().add(chunk, bytes.size());
            }
            return pace.awaitStore().thenRun(() -> store(chunk));
        });
    }

    private void store(TabletSnapshotChunk chunk) {
        requireWanted();
        keeper.store().write(batch -> FrozenTablet.Part.write(chunk, batch));
    }

    private IncomingRows files() {
        if (files == null) {
            files = keeper.receiveInFiles(StoredTablets.rowSpans(record()), pace, this::requireWanted);
        }
        return files;
    }

    @Override
    public CompletableFuture<StateMachine<List<WriteResult>>> finish(long index) {
        return (files == null ? Futures.done() : files.finish())
                .thenCompose(_ -> pace.awaitStore())
                .thenCompose(_ -> {
                    requireWanted();
                    // A sender that met a corrupt file has not applied all that its group believes.
                    if (Math.max(1, header.getProgress().getAppliedIndex()) != index) {
                        throw abandoned();
                    }
                    TabletProgress progress = header.getProgress().toBuilder()
                            .setAppliedIndex(index)
                            .build();
                    Tablet tablet = StoredTablets.complete(
                            keeper.store(),
                            record().toBuilder().setLogFrom(logFrom).build(),
                            progress,
                            memory);
                    Replica replica = replicas.add(tablet);
                    return keeper.flush().thenApply(_ -> {
                        if (!replicas.holds(replica)) {
                            throw abandoned();
                        }
                        return replica;
                    });
                });
    }

    private void requireWanted() {
        if (!replicas.awaits(this)) {
            throw abandoned();
        }
    }

    private MinitableException abandoned() {
        return SqlState.UNAVAILABLE.error("the snapshot of tablet " + record().getTabletId() + " was abandoned");
    }

    @Override
    public void abort() {
        if (files != null) {
            files.abort();
        }
        if (replicas.awaits(this)) {
            replicas.destroy(record().getTabletId());
        }
    }
}
