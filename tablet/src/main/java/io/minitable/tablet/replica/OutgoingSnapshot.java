package io.minitable.tablet.replica;

import com.google.protobuf.ByteString;
import io.minitable.core.SqlState;
import io.minitable.replication.SnapshotSource;
import io.minitable.rpc.Worker;
import io.minitable.tablet.state.FrozenTablet;
import io.minitable.tablet.storage.StoreCursor;
import io.minitable.tablet.storage.StoreException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads a frozen tablet one chunk at a time, off the loop. */
final class OutgoingSnapshot implements SnapshotSource {
    /** Small enough that the receiver's loop stores one in about a millisecond. */
    private static final int CHUNK_BYTES = 256 << 10;

    private final Worker worker;
    private final FrozenTablet tablet;
    private final Deque<FrozenTablet.Part> parts;
    private @Nullable StoreCursor cursor;

    OutgoingSnapshot(Worker worker, FrozenTablet tablet) {
        this.worker = worker;
        this.tablet = tablet;
        this.parts = new ArrayDeque<>(tablet.parts());
    }

    @Override
    public CompletableFuture<ByteString> header() {
        return CompletableFuture.completedFuture(tablet.header().toByteString());
    }

    @Override
    public CompletableFuture<Optional<ByteString>> next() {
        return worker.call(() -> {
            try {
                return read();
            } catch (StoreException e) {
                if (e.kind() == StoreException.Kind.UNREADABLE) {
                    throw e.forReader();
                }
                // A corrupt store is reset without waiting for its transfers, whose receivers then start again.
                throw e.kind() == StoreException.Kind.CLOSED
                        ? SqlState.UNAVAILABLE.error("the store was closed or reset under the snapshot")
                        : e;
            }
        });
    }

    private Optional<ByteString> read() {
        while (!parts.isEmpty()) {
            if (cursor == null) {
                cursor = parts.getFirst().open().get();
            }
            if (cursor.valid()) {
                return Optional.of(parts.getFirst().chunk(cursor, CHUNK_BYTES).toByteString());
            }
            cursor.close();
            cursor = null;
            parts.removeFirst();
        }
        return Optional.empty();
    }

    @Override
    public void close() {
        tablet.close();
    }
}
