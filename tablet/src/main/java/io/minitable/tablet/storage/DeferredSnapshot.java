package io.minitable.tablet.storage;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of a store that has yet to be given some of the edits which it must show. Snapshots are asked for on the
 * loop, which must neither wait nor fail, and are read by workers, which may do both.
 */
final class DeferredSnapshot implements StoreSnapshot {
    private final Runnable catchUp;
    private @Nullable StoreSnapshot taken;
    private boolean closed;

    /** {@code catchUp} blocks until {@link #take} has been called, or never will be. */
    DeferredSnapshot(Runnable catchUp) {
        this.catchUp = catchUp;
    }

    /** To be called while the store holds exactly what this snapshot must show. */
    synchronized void take(Supplier<StoreSnapshot> store) {
        if (!closed && taken == null) {
            taken = store.get();
        }
    }

    private StoreSnapshot await() {
        catchUp.run();
        synchronized (this) {
            if (taken == null) {
                throw new StoreException(StoreException.Kind.CLOSED, "the snapshot or its store was closed", null);
            }
            return taken;
        }
    }

    @Override
    public byte @Nullable [] get(Space space, byte[] key) {
        return await().get(space, key);
    }

    @Override
    public StoreCursor cursor(Span span) {
        return await().cursor(span);
    }

    @Override
    public synchronized void close() {
        closed = true;
        if (taken != null) {
            taken.close();
        }
    }
}
